package submit

import (
	"context"
	"maps"
	"path"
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
	"causal.example/causal/internal/cli/user/privatebranch"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/selection"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/oid"
)

func (s *submitter) commitForSubmit(ctx context.Context, options commandline.SubmitOptions) error {
	if err := branches.RequireBranch(ctx, s.repo, options.BuildCommand()); err != nil {
		return err
	}
	if options.Message == "" {
		if len(options.Paths) > 0 && !options.Land {
			return advice.Refuse(refusal.CodeUsage, "Paths choose what to commit, which needs a message.",
				advice.NewRemedy("Add one", advice.Run("git causal submit -m", advice.ExampleMessage).With("", options.Paths...)))
		}
		return guard.RefuseCorruptions(ctx, s.repo, options, nil)
	}
	if err := privatebranch.UndoSoftResetOfCarry(ctx, s.repo); err != nil {
		return err
	}
	selectors, err := selection.ParseSelectors(s.repo, options.Paths)
	if err == nil {
		err = refuseUnmatched(ctx, s.repo, options.Paths, selectors)
	}
	if err != nil {
		return err
	}
	if err := guard.RefuseIgnoredFiles(ctx, s.repo, selectors); err != nil {
		return err
	}
	filter, isOtherSpelling := selection.NewFilter(selectors), pathspec.MatchOtherSpellings(s.repo, selectors)
	isSelected := func(path string) bool { return filter.Match(path) && !isOtherSpelling(path) }
	s.storeLikelyEdits(ctx, selectors)
	// The other half of a move can be anywhere, so even one named file needs the whole scan.
	allChanges, err := snapshot.ListChanges(ctx, s.repo)
	if err != nil {
		return err
	}
	changes, err := s.removeUnchosenFlaggedEdits(slices.Clone(allChanges), selectors)
	if err != nil {
		return err
	}
	if changes, err = privatebranch.RemoveUneditedCarries(ctx, s.repo, changes, selectors); err != nil {
		return err
	}
	if err := guard.RefuseUnchosenChanges(ctx, s.repo, options, changes, selectors); err != nil {
		return err
	}
	if isSelected, err = filestate.SelectDirectorySidecars(s.repo, changes, isSelected); err != nil {
		return err
	}
	if err := refuseHalfMove(ctx, s.repo, options, allChanges, changes, isSelected); err != nil {
		return err
	}
	if err := refuseReplacedFiles(s.repo, options, changes, isSelected); err != nil {
		return err
	}
	selectedChanges := slices.DeleteFunc(slices.Clone(changes), func(change snapshot.Change) bool { return !isSelected(change.Path) })
	if err := guard.RefuseUnmaterializedEdits(ctx, s.repo, options, sliceutil.MapSlice(selectedChanges, guard.GetChangedPath), oid.Zero); err != nil {
		return err
	}
	if err := guard.RefuseCorruptions(ctx, s.repo, options, selectedChanges); err != nil {
		return err
	}
	if err := stageSubmodules(ctx, s.repo, s.reporter, isSelected); err != nil {
		return err
	}
	return refusal.ExplainError(checkout.CommitChanges(ctx, s.repo, changes, options.Message, isSelected))
}

// storeLikelyEdits stores the named files, or without selectors the locked ones, so that the scan does not
// read a large one that staging must read again. Staging reports any error.
func (s *submitter) storeLikelyEdits(ctx context.Context, selectors []pathspec.Selector) {
	var paths []string
	for _, selector := range selectors {
		if selector.Kind == pathspec.KindFile {
			paths = append(paths, selector.Path)
		}
	}
	if len(selectors) == 0 {
		held, _ := lockset.ReadHeldLocks(s.repo, s.server, s.store)
		paths = slices.Collect(maps.Values(held))
	}
	_, _ = snapshot.ExamineFiles(ctx, s.repo, paths, true)
}

// removeUnchosenFlaggedEdits removes the edits that the user has hidden from Git, unless the file is named or locked.
func (s *submitter) removeUnchosenFlaggedEdits(changes []snapshot.Change, selectors []pathspec.Selector) ([]snapshot.Change, error) {
	if !slices.ContainsFunc(changes, func(change snapshot.Change) bool { return change.IsFlagged }) {
		return changes, nil
	}
	held, err := lockset.ReadHeldLocks(s.repo, s.server, s.store)
	isNamed, isHeld := guard.MatchNamedFiles(s.repo, selectors), lockset.MatchHeldPaths(held)
	return slices.DeleteFunc(changes, func(change snapshot.Change) bool {
		return change.IsFlagged && !isNamed(change.Path) && !isHeld(change.Path)
	}), err
}

// refuseHalfMove refuses paths that select one half of an uncommitted move. Alone,
// the old path would remove the asset from the branch, and the new one would fork it.
func refuseHalfMove(
	ctx context.Context, repo *gitrepo.Repository, options commandline.SubmitOptions,
	allChanges, eligibleChanges []snapshot.Change, isSelected func(path string) bool,
) error {
	if !slices.ContainsFunc(eligibleChanges, func(change snapshot.Change) bool { return !isSelected(change.Path) }) {
		return nil
	}
	moves, err := snapshot.ListMovesAmong(ctx, repo, allChanges)
	if err != nil {
		return err
	}
	omitted := slices.Compact(slices.Sorted(slices.Values(moves.ListConnected(isSelected))))
	omitted = slices.DeleteFunc(omitted, isSelected)
	if len(omitted) == 0 {
		return nil
	}
	options.Paths = slices.Concat(options.Paths, sliceutil.MapSlice(omitted, repo.GetRelativePath))
	return advice.Refuse(refusal.CodeLocalEdits,
		"These paths have half of a move, without "+refusal.DescribePaths(omitted)+". Nothing was committed.",
		advice.NewRemedy("Submit both halves", options.BuildCommitCommand()))
}

// refuseReplacedFiles refuses paths in a directory that has replaced a file whose delete is not selected.
// No commit can have both.
func refuseReplacedFiles(repo *gitrepo.Repository, options commandline.SubmitOptions, changes []snapshot.Change, isSelected func(path string) bool) error {
	isSelectedDirectory := map[string]bool{}
	for _, change := range changes {
		for directory := path.Dir(change.Path); directory != "." && isSelected(change.Path); directory = path.Dir(directory) {
			isSelectedDirectory[directory] = true
		}
	}
	omitted := slices.DeleteFunc(sliceutil.MapSlice(changes, guard.GetChangedPath), func(path string) bool {
		return !isSelectedDirectory[path] || isSelected(path)
	})
	if len(omitted) == 0 {
		return nil
	}
	options.Paths = slices.Concat(options.Paths, sliceutil.MapSlice(omitted, repo.GetRelativePath))
	return advice.Refuse(refusal.CodeLocalEdits,
		"These paths need the delete of "+refusal.DescribePaths(omitted)+", which a directory has replaced. Nothing was committed.",
		advice.NewRemedy("Submit that with the whole directory", options.BuildCommitCommand()))
}

// stageSubmodules stages the selected submodules that the user has updated.
func stageSubmodules(ctx context.Context, repo *gitrepo.Repository, reporter notice.Reporter, isSelected func(path string) bool) error {
	changes, err := snapshot.ListSubmoduleChanges(ctx, repo)
	if err != nil {
		return err
	}
	var updated, stale []string
	for _, change := range changes {
		switch {
		case !isSelected(change.Path):
		case change.IsStale:
			stale = append(stale, change.Path)
		default:
			updated = append(updated, change.Path)
		}
	}
	if len(stale) > 0 {
		notice.NotifyInfo(reporter, "Left out, because its checkout lacks the commit that the branch records: submodule "+refusal.DescribePaths(stale),
			advice.NewRemedy("Update it", advice.Run("git submodule update --").WithPathspecs(stale...)),
			"To submit its current commit on purpose, stage it with git add first.")
	}
	return checkout.StagePaths(ctx, repo, updated)
}

// refuseUnmatched refuses a mistyped argument, which would leave a file out of
// the commit. selectors are the parsed arguments.
func refuseUnmatched(ctx context.Context, repo *gitrepo.Repository, arguments []string, selectors []pathspec.Selector) error {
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
