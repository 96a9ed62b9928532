package artist

import (
	"context"
	"fmt"
	"slices"

	"al.essio.dev/pkg/shellescape"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/oid"
)

// refuseRemovedCommits refuses to submit commit if that would bring back commits which a forced push removed from branch.
func (s *Session) refuseRemovedCommits(ctx context.Context, branch api.Branch, commit oid.ID, options SubmitOptions) error {
	if branch.Name == api.DefaultBranch || branch.Tip == "" || s.workingCopy.TrackingTip.IsZero() {
		return nil
	}
	tip, err := s.fetchTip(ctx, branch.Name, branch.Tip)
	if err != nil {
		return err
	}
	removed, err := s.workingCopy.ListRemovedCommits(ctx, commit, tip, api.DefaultBranch, branch.Scope)
	if err != nil {
		return err
	}
	// Nobody chose to remove a provisional push, or a commit that a restore has lost.
	isAccepted, err := s.findAcceptedCommits(ctx, removed)
	hasUnacceptedCommit := len(isAccepted) < len(removed)
	if removed = slices.DeleteFunc(removed, func(id oid.ID) bool { return !isAccepted[id] }); err != nil || len(removed) == 0 {
		return err
	}
	// A rebase excludes the ancestors of one commit, and HEAD may have merged tip already.
	excluded, err := s.workingCopy.JoinCommits(ctx, append([]oid.ID{tip}, removed...))
	if err != nil {
		return err
	}
	publishCommand := "git reflog expire --expire=all " + shellescape.Quote(s.workingCopy.GetTrackingRef(branch.Name)) +
		" && " + options.formatCommand()
	dropAdvice := fmt.Sprintf("Drop them, and submit only your later commits:  git rebase --autostash --onto %.12s %.12s && %s",
		tip, excluded, options.formatCommand())
	hasMergedEdits, err := s.workingCopy.HasMergeWithOwnChanges(ctx, excluded, commit)
	if err != nil {
		return err
	}
	if hasMergedEdits {
		// No command is advised: among removed are commits that the forced push has kept as copies.
		dropAdvice = "A rebase would drop what you changed in a merge. Undo those that must go with git revert, and publish the result."
	}
	if hasUnacceptedCommit {
		// No rebase is advised: the server would not recognize the copy of a push that diverged for lack of access.
		dropAdvice = "Or a provisional push that had them did not land. Undo those that must go with git revert, and publish the result."
	}
	return refuse(CodeLocalEdits,
		fmt.Sprintf("A forced push has removed commits from %s that your branch still has, up to %.12s. Nothing was pushed.",
			explain.FormatName(branch.Name), removed[len(removed)-1]),
		dropAdvice, "Or publish them again:  "+publishCommand)
}
