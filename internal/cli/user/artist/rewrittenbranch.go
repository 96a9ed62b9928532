package artist

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/git/oid"
)

const mergeDroppedCure = "Keep both the pushed commits and yours:  git causal merge && "

// refuseRewrittenBranch refuses a request that would bring back pushed commits which the user has rewritten or dropped.
func (s *Session) refuseRewrittenBranch(
	ctx context.Context, branch api.Branch, isCutOff bool, request gittransfer.PushRequest, options SubmitOptions,
) error {
	dropped, tip, err := s.findDroppedCommits(ctx, branch)
	if err == nil && (dropped.Tip.IsZero() || dropped.IsReset) {
		var landed, landedTip oid.ID
		if landed, landedTip, err = s.findDroppedSubmit(ctx, branch, isCutOff, request.Commit); !landed.IsZero() {
			dropped, tip = history.DroppedCommits{Tip: cmp.Or(dropped.Tip, landed)}, landedTip
		}
	}
	if err != nil || dropped.Tip.IsZero() {
		return err
	}
	isTrunk, err := s.isTrunk(ctx, branch.Name)
	if err != nil {
		return err
	}
	name := explain.FormatName(branch.Name)
	summary := describeDroppedCommits(branch, dropped) + " Nothing was pushed."
	if dropped.IsReset && isTrunk {
		s.notifyInfo(fmt.Sprintf("%s is a trunk, so it keeps the pushed commits that your reset dropped, up to %.12s.", name, dropped.Tip))
		return nil
	}
	switch paths, err := s.listAmendedEdits(ctx, branch.Scope, dropped.Tip, request.Commit); {
	case err != nil:
		return err
	case len(paths) > 0:
		followUpCommand, err := s.formatFollowUpCommand(ctx, dropped.Tip)
		if err != nil {
			return err
		}
		return refuse(CodeLocalEdits, summary, "No push can replace the pushed edit of "+summarizePaths(paths)+" unless it is retracted.",
			fmt.Sprintf("Keep the pushed commits, and add your result as a new one:  %s && git causal lock %s && %s",
				followUpCommand, explain.QuotePaths(paths...), options.formatCommand()))
	case isTrunk:
		return s.refuseDroppedCommit(ctx, branch, dropped.Tip, request.Commit, options, name+" is a trunk, so its commits cannot be replaced, only reverted.")
	case tip != dropped.Tip:
		return s.refuseDroppedCommit(ctx, branch, dropped.Tip, request.Commit, options, "The pushed branch also has newer commits that your branch never had.")
	}
	return s.refuseDroppedCommit(ctx, branch, dropped.Tip, request.Commit, options)
}

// formatFollowUpCommand stores the tree of HEAD as a child of parent, and returns the command that moves the branch
// there. "git commit" would add the user's staged changes, and cmd.exe cannot substitute the output of "git commit-tree".
func (s *Session) formatFollowUpCommand(ctx context.Context, parent oid.ID) (string, error) {
	head, err := s.repo.ReadCommit(s.repo.Head)
	if err != nil {
		return "", err
	}
	followUp, err := s.repo.CreateCommit(ctx, head.Tree, "Apply the rewritten commits\n", parent)
	return fmt.Sprintf("git reset --soft %.12s", followUp), err
}

// refuseSyncOfRewrittenBranch refuses a sync that would merge rewritten commits with their pushed originals.
// After a reset there are no copies, so the sync is an ordinary pull.
func (s *Session) refuseSyncOfRewrittenBranch(ctx context.Context, branch api.Branch, options LockOptions) error {
	if s.repo.Head == s.base {
		return nil
	}
	dropped, _, err := s.findDroppedCommits(ctx, branch)
	if err != nil || dropped.Tip.IsZero() || dropped.IsReset {
		return err
	}
	summary, mergeCure := describeDroppedCommits(branch, dropped)+" Nothing was changed.", mergeDroppedCure+options.formatCommand()
	amendedPaths, err := s.listAmendedEdits(ctx, branch.Scope, dropped.Tip, s.repo.Head)
	if err != nil {
		return err
	}
	if len(amendedPaths) == 0 {
		return refuse(CodeLocalEdits, summary, mergeCure)
	}
	return refuse(CodeLocalEdits, summary, mergeCure, "Or list the other choices:  git causal submit")
}

// findDroppedCommits also returns the server's tip of branch, if there are any.
func (s *Session) findDroppedCommits(ctx context.Context, branch api.Branch) (history.DroppedCommits, oid.ID, error) {
	dropped, err := history.FindDroppedCommits(ctx, s.repo, s.repo.TrackingTip)
	if err != nil || dropped.Tip.IsZero() {
		return dropped, oid.Zero, err
	}
	// The server's branch may have been replaced or deleted since the last fetch.
	tip, err := s.fetchBranch(ctx, branch)
	if err == nil && tip != s.repo.TrackingTip {
		dropped, err = history.FindDroppedCommits(ctx, s.repo, tip)
	}
	return dropped, tip, err
}

func describeDroppedCommits(branch api.Branch, dropped history.DroppedCommits) string {
	return fmt.Sprintf("You have rewritten or dropped pushed commits of %s, up to %.12s.", explain.FormatName(branch.Name), dropped.Tip)
}

// listAmendedEdits returns the unmergeable files of which commit replaces an edit in droppedTip. It returns none
// if a squash of HEAD onto droppedTip would publish a withheld carry, or copy the commits of another branch.
func (s *Session) listAmendedEdits(ctx context.Context, scope string, droppedTip, commit oid.ID) ([]string, error) {
	boundary, err := gittransfer.ListPushedBoundary(ctx, s.repo, commit)
	if err != nil || commit != s.repo.Head || !slices.Equal(boundary, []oid.ID{s.base}) {
		return nil, err
	}
	preview, err := s.previewPush(ctx, scope, s.base, commit)
	var paths []string
	for _, refusal := range preview.Refusals {
		revision, parseError := oid.Parse(refusal.MissingRevision)
		if refusal.Code != api.CodeBehind || parseError != nil {
			continue
		}
		if isDropped, err := s.repo.IsAncestor(ctx, revision, droppedTip); err != nil || !isDropped {
			return nil, err
		}
		paths = append(paths, api.DecodePath(refusal.Path))
	}
	return paths, err
}

// formatCommand returns the command that repeats the submit once its changes are committed.
func (o SubmitOptions) formatCommand() string {
	command := "git causal submit"
	if o.KeepLocks {
		command += " --keep-locks"
	}
	if o.Overwrite {
		command += " --overwrite"
	}
	if o.OverwriteUnseen {
		command += " --overwrite-unseen"
	}
	if o.Land {
		command += " --land"
	}
	if o.Land && len(o.Paths) > 0 {
		command += " " + explain.QuotePaths(o.Paths...)
	}
	return command
}
