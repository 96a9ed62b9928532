package artist

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"al.essio.dev/pkg/shellescape"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

const mergeDroppedCure = "Keep both the pushed commits and yours:  git causal merge && "

// refuseRewrittenBranch refuses a request that would bring back pushed commits which the user has rewritten or dropped.
func (s *Session) refuseRewrittenBranch(
	ctx context.Context, branch api.Branch, isCutOff bool, request workcopy.PushRequest, options SubmitOptions,
) error {
	dropped, tip, err := s.findDroppedCommits(ctx, branch)
	if err == nil && (dropped.Tip.IsZero() || dropped.IsReset) {
		var landed, landedTip oid.ID
		if landed, landedTip, err = s.findDroppedSubmit(ctx, branch, isCutOff, request.Commit); !landed.IsZero() {
			dropped, tip = workcopy.DroppedCommits{Tip: cmp.Or(dropped.Tip, landed)}, landedTip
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
	mergeCure := mergeDroppedCure + options.formatCommand()
	if dropped.IsReset && isTrunk {
		s.notifyInfo(fmt.Sprintf("%s is a trunk, so it keeps the pushed commits that your reset dropped, up to %.12s.", name, dropped.Tip))
		return nil
	}
	switch paths, err := s.listAmendedEdits(ctx, branch.Scope, dropped.Tip, request.Commit); {
	case err != nil:
		return err
	case len(paths) > 0:
		return refuse(CodeLocalEdits, summary, "No push can replace the pushed edit of "+summarizePaths(paths)+" unless it is retracted.",
			fmt.Sprintf("Keep the pushed commits, and add your result as a new one:  %s && git causal lock %s && %s",
				explain.FormatFollowUpCommand(dropped.Tip.String()), explain.QuotePaths(paths...), options.formatCommand()))
	case isTrunk:
		return s.refuseDroppedCommit(ctx, branch, dropped.Tip, request.Commit, options, name+" is a trunk, so its commits cannot be replaced, only reverted.")
	case tip != dropped.Tip:
		return s.refuseDroppedCommit(ctx, branch, dropped.Tip, request.Commit, options, "The pushed branch also has newer commits that your branch never had.")
	}
	droppedPaths, err := s.listDroppedPaths(ctx, tip, request.Commit)
	if err != nil {
		return err
	}
	label := "Or replace the pushed branch:  "
	if len(droppedPaths) > 0 {
		label = "Or replace the pushed branch, which drops or overwrites its changes to " + formatDroppedPaths(droppedPaths) + ":  "
	}
	return refuse(CodeLocalEdits, summary, mergeCure, label+s.formatForcedPush(request, tip)+" && "+options.formatCommand())
}

// formatDroppedPaths names more paths than summarizePaths, because the user consents to their loss.
// maxNamedCount keeps the preceding, lossless advice on the screen.
func formatDroppedPaths(paths []string) string {
	const maxNamedCount = 50
	if len(paths) <= maxNamedCount {
		return explain.QuotePaths(paths...)
	}
	return fmt.Sprintf("%s and %d more", explain.QuotePaths(paths[:maxNamedCount]...), len(paths)-maxNamedCount)
}

// refuseSyncOfRewrittenBranch refuses a sync that would merge rewritten commits with their pushed originals.
// After a reset there are no copies, so the sync is an ordinary pull.
func (s *Session) refuseSyncOfRewrittenBranch(ctx context.Context, branch api.Branch, options LockOptions) error {
	if s.workingCopy.Head == s.base {
		return nil
	}
	dropped, _, err := s.findDroppedCommits(ctx, branch)
	if err != nil || dropped.Tip.IsZero() || dropped.IsReset {
		return err
	}
	summary, mergeCure := describeDroppedCommits(branch, dropped)+" Nothing was changed.", mergeDroppedCure+options.formatCommand()
	preview, err := s.previewPush(ctx, branch.Scope, s.base, s.workingCopy.Head)
	if err != nil {
		return err
	}
	amendedPaths, err := s.listAmendedEdits(ctx, branch.Scope, dropped.Tip, s.workingCopy.Head)
	if err != nil {
		return err
	}
	// A refused forced push advises a lock, which can need this sync.
	if len(preview.Refusals) > 0 && len(amendedPaths) == 0 {
		return refuse(CodeLocalEdits, summary, mergeCure)
	}
	return refuse(CodeLocalEdits, summary, mergeCure, "Or list the other choices:  git causal submit")
}

// findDroppedCommits also returns the server's tip of branch, if there are any.
func (s *Session) findDroppedCommits(ctx context.Context, branch api.Branch) (workcopy.DroppedCommits, oid.ID, error) {
	dropped, err := s.workingCopy.FindDroppedCommits(ctx, s.workingCopy.TrackingTip)
	if err != nil || dropped.Tip.IsZero() {
		return dropped, oid.Zero, err
	}
	// The server's branch may have been replaced or deleted since the last fetch.
	tip, err := s.fetchBranch(ctx, branch)
	if err == nil && tip != s.workingCopy.TrackingTip {
		dropped, err = s.workingCopy.FindDroppedCommits(ctx, tip)
	}
	return dropped, tip, err
}

func describeDroppedCommits(branch api.Branch, dropped workcopy.DroppedCommits) string {
	return fmt.Sprintf("You have rewritten or dropped pushed commits of %s, up to %.12s.", explain.FormatName(branch.Name), dropped.Tip)
}

// listAmendedEdits returns the unmergeable files of which commit replaces an edit in droppedTip. It returns none
// if a squash of HEAD onto droppedTip would publish a withheld carry, or copy the commits of another branch.
func (s *Session) listAmendedEdits(ctx context.Context, scope string, droppedTip, commit oid.ID) ([]string, error) {
	boundary, err := s.workingCopy.ListPushedBoundary(ctx, commit)
	if err != nil || commit != s.workingCopy.Head || !slices.Equal(boundary, []oid.ID{s.base}) {
		return nil, err
	}
	preview, err := s.previewPush(ctx, scope, s.base, commit)
	var paths []string
	for _, refusal := range preview.Refusals {
		revision, parseError := oid.Parse(refusal.MissingRevision)
		if refusal.Code != api.CodeBehind || parseError != nil {
			continue
		}
		if isDropped, err := s.workingCopy.IsAncestor(ctx, revision, droppedTip); err != nil || !isDropped {
			return nil, err
		}
		paths = append(paths, api.DecodePath(refusal.Path))
	}
	return paths, err
}

// listDroppedPaths returns the sorted paths whose changes in pushedTip replacement lacks or overwrites.
func (s *Session) listDroppedPaths(ctx context.Context, pushedTip, replacement oid.ID) ([]string, error) {
	differentPaths, err := s.workingCopy.ListDifferentPaths(ctx, replacement, pushedTip)
	if err != nil {
		return nil, err
	}
	base, err := s.workingCopy.FindMergeBase(ctx, replacement, pushedTip)
	if err != nil || base.IsZero() {
		return differentPaths, err
	}
	merge, err := s.workingCopy.MergeCommits(ctx, replacement, pushedTip)
	if err != nil {
		return nil, err
	}
	mergedPaths, err := s.workingCopy.ListDifferentPaths(ctx, replacement, merge.Tree)
	if err != nil {
		return nil, err
	}
	// A merge ignores a change and its revert, although replacement may have a copy of only the change.
	isReverted, err := s.findRevertedPaths(ctx, base, pushedTip)
	revertedPaths := slices.DeleteFunc(differentPaths, func(path string) bool { return !isReverted[path] })
	paths := slices.Concat(mergedPaths, merge.Conflicts, revertedPaths)
	slices.Sort(paths)
	return slices.Compact(paths), err
}

// findRevertedPaths returns the paths that a non-merge commit in base..tip changes, and that are equal in base and tip.
func (s *Session) findRevertedPaths(ctx context.Context, base, tip oid.ID) (map[string]bool, error) {
	commits, err := s.workingCopy.Git.Read(ctx, "rev-list", "--no-merges", base.String()+".."+tip.String())
	if err != nil {
		return nil, err
	}
	output, err := s.workingCopy.Git.WithInput(commits+"\n").Read(ctx,
		"diff-tree", "--stdin", "--no-commit-id", "--no-renames", "--name-only", "-r", "-z")
	if err != nil {
		return nil, err
	}
	isReverted := map[string]bool{}
	for _, path := range gitcli.SplitFields(output) {
		isReverted[path] = true
	}
	differentPaths, err := s.workingCopy.ListDifferentPaths(ctx, base, tip)
	for _, path := range differentPaths {
		delete(isReverted, path)
	}
	return isReverted, err
}

// formatForcedPush returns the command that replaces expectedTip with request.Commit, which has no withheld carry.
func (s *Session) formatForcedPush(request workcopy.PushRequest, expectedTip oid.ID) string {
	branch, source := s.workingCopy.Branch, "HEAD"
	if request.Commit != s.workingCopy.Head {
		source = fmt.Sprintf("%.12s", request.Commit)
	}
	arguments := []string{"git", "push", fmt.Sprintf("--force-with-lease=%s:%.12s", branch, expectedTip)}
	for _, option := range request.Options {
		arguments = append(arguments, "-o", option)
	}
	return shellescape.QuoteCommand(append(arguments, s.workingCopy.Remote, source+":"+branch))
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
