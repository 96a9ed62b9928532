package submit

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/guard"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/pathspec"
	submitplan "causal.example/causal/internal/cli/user/plan/submit"
	"causal.example/causal/internal/cli/user/privatebranch"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/cli/user/submission"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// planCommit scans the working tree once, and makes every refusal that precedes the commit. Its result is empty without options.Message.
func (s *submitter) planCommit(ctx context.Context, options commandline.SubmitOptions) (plan checkout.CommitPlan, _ error) {
	if err := branches.RequireBranch(ctx, s.repo, options.BuildCommand()); err != nil {
		return plan, err
	}
	if options.Message == "" {
		if len(options.Paths) > 0 && !options.Land {
			return plan, advice.Refuse(refusal.CodeUsage, "Paths choose what to commit, which needs a message.",
				advice.NewRemedy("Add one", advice.Run("git causal submit -m", advice.ExampleMessage).With("", options.Paths...)))
		}
		return plan, guard.RefuseCorruptions(ctx, s.repo, options, nil)
	}
	if err := privatebranch.UndoSoftResetOfCarry(ctx, s.repo); err != nil {
		return plan, err
	}
	selectors, err := pathspec.ParseSelectors(s.repo, options.Paths)
	if err == nil {
		err = refuseUnmatched(ctx, s.repo, options.Paths, selectors)
	}
	if err == nil {
		err = guard.RefuseIgnoredFiles(ctx, s.repo, selectors)
	}
	if err != nil {
		return plan, err
	}
	s.storeLikelyEdits(ctx, selectors)
	selection, err := s.scanSelection(ctx, options, selectors)
	if err != nil {
		return plan, err
	}
	selected := slices.DeleteFunc(slices.Clone(selection.Changes), func(change snapshot.Change) bool { return !selection.IsSelected(change.Path) })
	selection.States = snapshot.ReadChangeStates(s.repo, selected)
	if err := s.refuseUnsafeContent(ctx, options, selected); err != nil {
		return plan, err
	}
	if selection.Submodules, err = selectSubmodules(ctx, s.repo, s.reporter, selection.IsSelected); err != nil {
		return plan, err
	}
	if plan, err = checkout.PlanCommit(ctx, s.repo, selection); err != nil {
		return plan, checkout.ExplainError(err)
	}
	if len(plan.SavedPaths) > 0 {
		if err := s.refuseUnsafeContent(ctx, options, selected); err != nil {
			return plan, err
		}
	}
	return plan, nil
}

// scanSelection returns the changes that a submit may commit, and the user's choice among them.
func (s *submitter) scanSelection(ctx context.Context, options commandline.SubmitOptions, selectors []pathspec.Selector) (checkout.Selection, error) {
	index, err := snapshot.ReadIndex(s.repo)
	if err != nil {
		return checkout.Selection{}, err
	}
	// The other half of a move can be anywhere, so even one named file needs the whole scan.
	allChanges, err := snapshot.ListChanges(ctx, s.repo)
	if err != nil {
		return checkout.Selection{}, err
	}
	selection, err := s.selectChanges(ctx, options, allChanges, selectors)
	if err != nil {
		return selection, err
	}
	selection.Index = index
	if err := guard.CheckNestedRepositories(s.reporter, selection.Changes, selectors); err != nil {
		return selection, err
	}
	return selection, refuseIncompleteSelection(ctx, s.repo, options, allChanges, selection)
}

// refuseUnsafeContent makes the refusals that depend on the content of the selected working files.
func (s *submitter) refuseUnsafeContent(ctx context.Context, options commandline.SubmitOptions, selected []snapshot.Change) error {
	if err := guard.RefuseUnmaterializedEdits(ctx, s.repo, options, sliceutil.MapSlice(selected, guard.GetChangedPath), oid.Zero); err != nil {
		return err
	}
	if err := guard.RefuseIgnoredSidecars(ctx, s.repo, options, selected); err != nil {
		return err
	}
	if err := guard.RefuseOversizedFiles(ctx, s.repo, options, selected); err != nil {
		return err
	}
	return guard.RefuseCorruptions(ctx, s.repo, options, selected)
}

// selectChanges omits from allChanges what the user has not made, and refuses what the user may not have chosen.
func (s *submitter) selectChanges(
	ctx context.Context, options commandline.SubmitOptions, allChanges []snapshot.Change, selectors []pathspec.Selector,
) (plan checkout.Selection, err error) {
	if plan.Changes, err = privatebranch.SelectCommittableChanges(ctx, s.repo, s.server, s.store, allChanges, selectors); err != nil {
		return plan, err
	}
	if err := guard.RefuseUnchosenChanges(ctx, s.repo, options, plan.Changes, selectors); err != nil {
		return plan, err
	}
	if err := guard.RefuseDisplacingChanges(s.repo, plan.Changes, selectors); err != nil {
		return plan, err
	}
	filter, isOtherSpelling := pathspec.NewFilter(selectors), pathspec.MatchOtherSpellings(s.repo, selectors)
	plan.IsSelected, err = filestate.SelectDirectorySidecars(s.repo, plan.Changes, func(path string) bool { return filter.Match(path) && !isOtherSpelling(path) })
	return plan, err
}

func (s *submitter) applyCommit(ctx context.Context, plan checkout.CommitPlan, message string) error {
	message, err := submission.AddSquashTrailers(s.repo, message)
	if err != nil {
		return err
	}
	startUpload := func(files []trees.File) { s.pusher.StartEarlyUpload(ctx, files) }
	return checkout.ExplainError(checkout.CommitChanges(ctx, s.repo, plan, message, startUpload))
}

// storeLikelyEdits stores the named files, and the selected locked ones, so that the scan does not
// read a large one that staging must read again. Staging reports any error.
func (s *submitter) storeLikelyEdits(ctx context.Context, selectors []pathspec.Selector) {
	var paths []string
	for _, selector := range selectors {
		if selector.Kind == pathspec.KindFile {
			paths = append(paths, selector.Path)
		}
	}
	if len(paths) == 0 || len(paths) < len(selectors) {
		held, _ := lockset.ReadHeldLocks(s.repo, s.server, s.store)
		filter := pathspec.NewFilter(selectors)
		paths = append(paths, slices.DeleteFunc(slices.Collect(maps.Values(held)), func(path string) bool { return !filter.Match(path) })...)
	}
	snapshot.StoreLFSContent(ctx, s.repo, sliceutil.ListDistinct(paths))
}

// refuseIncompleteSelection refuses paths that select one half of an uncommitted move, or a directory without the delete of the file that it has replaced.
func refuseIncompleteSelection(
	ctx context.Context, repo *gitrepo.Repository, options commandline.SubmitOptions, allChanges []snapshot.Change, plan checkout.Selection,
) error {
	changedPaths := sliceutil.MapSlice(plan.Changes, guard.GetChangedPath)
	if !slices.ContainsFunc(changedPaths, func(path string) bool { return !plan.IsSelected(path) }) {
		return nil
	}
	moves, err := snapshot.ListMovesAmong(ctx, repo, allChanges)
	if err != nil {
		return err
	}
	refuse := func(omitted []string, factFormat, description string) error {
		options.Paths = slices.Concat(options.Paths, sliceutil.MapSlice(omitted, repo.GetRelativePath))
		return advice.Refuse(refusal.CodeLocalEdits, fmt.Sprintf(factFormat, refusal.DescribePaths(omitted))+" Nothing was committed.",
			advice.NewRemedy(description, options.BuildCommitCommand()))
	}
	if omitted := submitplan.ListOmittedHalves(moves, plan.IsSelected); len(omitted) > 0 {
		return refuse(omitted, "These paths have half of a move, without %s.", "Submit both halves")
	}
	if omitted := submitplan.ListReplacedFiles(changedPaths, plan.IsSelected); len(omitted) > 0 {
		return refuse(omitted, "These paths need the delete of %s, which a directory has replaced.", "Submit that with the whole directory")
	}
	return nil
}

// selectSubmodules returns the selected submodules that the user has updated.
func selectSubmodules(ctx context.Context, repo *gitrepo.Repository, reporter notice.Reporter, isSelected func(path string) bool) ([]trees.File, error) {
	changes, err := snapshot.ListSubmoduleChanges(ctx, repo)
	if err != nil {
		return nil, err
	}
	var updated []trees.File
	var stale []string
	for _, change := range changes {
		switch {
		case !isSelected(change.Path):
		case change.IsUpdate():
			updated = append(updated, trees.File{Path: change.Path, Mode: object.ModeGitlink, ID: change.Commit})
		case !change.Commit.IsZero():
			stale = append(stale, change.Path)
		}
	}
	if len(updated) > 0 {
		notice.NotifyInfo(reporter, "This submit records the checked-out commit of submodule "+refusal.DescribePaths(snapshot.ListFilePaths(updated))+".")
	}
	if len(stale) > 0 {
		notice.NotifyInfo(reporter, "Left out, because its checkout lacks the commit that the branch records: submodule "+refusal.DescribePaths(stale),
			advice.NewRemedy("Update it", advice.Run("git submodule update --").WithPathspecs(stale...)),
			"To submit its current commit on purpose, stage it with git add first.")
	}
	return updated, nil
}

// refuseUnmatched refuses a mistyped argument, or one in a submodule, which would leave a file out of
// the commit. selectors are the parsed arguments.
func refuseUnmatched(ctx context.Context, repo *gitrepo.Repository, arguments []string, selectors []pathspec.Selector) error {
	if err := guard.RefuseSubmodulePaths(repo, selectors); err != nil {
		return err
	}
	scanChanges := sync.OnceValues(func() (changeset.LocalFiles, error) { return changeset.ScanChanges(ctx, repo) })
	for index, selector := range selectors {
		if selector.Kind == pathspec.KindFile || selector.Kind == pathspec.KindDirectory {
			continue
		}
		files, err := scanChanges()
		hasMatch := slices.ContainsFunc(files.ListPaths(), pathspec.NewMatcher([]pathspec.Selector{selector}).Match)
		if err == nil && !hasMatch {
			err = pathspec.ExpandSelector(repo, repo.Head, selector, func(trees.File) error { hasMatch = true; return nil })
		}
		if err != nil {
			return err
		}
		if !hasMatch {
			return advice.Refuse(refusal.CodeUsage, explain.FormatName(arguments[index])+" matches no file. Nothing was committed.",
				advice.NewRemedy("List your changes", advice.Run("git causal status")))
		}
	}
	return nil
}
