package artist

import (
	"context"
	"path"
	"slices"
	"strings"
	"sync"
	"unicode"

	"al.essio.dev/pkg/shellescape"

	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/oid"
)

func (s *Session) commitForSubmit(ctx context.Context, options SubmitOptions) error {
	if err := s.requireBranch(ctx, options.formatCommand()); err != nil {
		return err
	}
	if options.Message == "" {
		if len(options.Paths) > 0 && !options.Land {
			return refuse(CodeUsage, "Paths choose what to commit, which needs a message.",
				"Add one:  git causal submit -m \"Describe the change\" "+explain.QuotePaths(options.Paths...))
		}
		return s.refuseCorruptions(ctx, options, nil)
	}
	if err := s.undoSoftResetOfCarry(ctx); err != nil {
		return err
	}
	selectors, err := s.parseSelectors(options.Paths)
	if err == nil {
		err = s.refuseUnmatched(ctx, options.Paths, selectors)
	}
	if err != nil {
		return err
	}
	if err := s.refuseIgnoredFiles(ctx, selectors); err != nil {
		return err
	}
	filter, isOtherSpelling := newFilter(selectors), pathspec.MatchOtherSpellings(s.repo, selectors)
	isSelected := func(path string) bool { return filter.Match(path) && !isOtherSpelling(path) }
	changes, err := snapshot.ListChanges(ctx, s.repo)
	if err != nil {
		return err
	}
	if changes, err = s.removeUnchosenFlaggedEdits(changes, selectors); err != nil {
		return err
	}
	if changes, err = s.removeUneditedCarries(ctx, changes, selectors); err != nil {
		return err
	}
	if err := s.refuseUnchosenChanges(ctx, options, changes, selectors); err != nil {
		return err
	}
	if isSelected, err = s.selectDirectorySidecars(changes, isSelected); err != nil {
		return err
	}
	if err := s.refuseHalfMove(ctx, options, changes, isSelected); err != nil {
		return err
	}
	if err := s.refuseReplacedFiles(options, changes, isSelected); err != nil {
		return err
	}
	selectedChanges := slices.DeleteFunc(slices.Clone(changes), func(change snapshot.Change) bool { return !isSelected(change.Path) })
	if err := s.refuseUnseenEdits(ctx, options, mapSlice(selectedChanges, getChangedPath), oid.Zero); err != nil {
		return err
	}
	if err := s.refuseCorruptions(ctx, options, selectedChanges); err != nil {
		return err
	}
	if err := s.stageSubmodules(ctx, isSelected); err != nil {
		return err
	}
	return explainObstruction(checkout.CommitChanges(ctx, s.repo, changes, options.Message, isSelected))
}

// removeUnchosenFlaggedEdits removes the edits that the user has hidden from Git, unless the file is named or locked.
func (s *Session) removeUnchosenFlaggedEdits(changes []snapshot.Change, selectors []pathspec.Selector) ([]snapshot.Change, error) {
	if !slices.ContainsFunc(changes, func(change snapshot.Change) bool { return change.IsFlagged }) {
		return changes, nil
	}
	held, err := s.readHeldLocks()
	isNamed, isHeld := s.matchNamedFiles(selectors), matchHeldPaths(held)
	return slices.DeleteFunc(changes, func(change snapshot.Change) bool {
		return change.IsFlagged && !isNamed(change.Path) && !isHeld(change.Path)
	}), err
}

// refuseHalfMove refuses paths that select one half of an uncommitted move. Alone,
// the old path would remove the asset from the branch, and the new one would fork it.
func (s *Session) refuseHalfMove(
	ctx context.Context, options SubmitOptions, changes []snapshot.Change, isSelected func(path string) bool,
) error {
	if !slices.ContainsFunc(changes, func(change snapshot.Change) bool { return !isSelected(change.Path) }) {
		return nil
	}
	moves, err := snapshot.ListUncommittedMoves(ctx, s.repo)
	if err != nil {
		return err
	}
	omitted := slices.Compact(slices.Sorted(slices.Values(moves.ListConnected(isSelected))))
	omitted = slices.DeleteFunc(omitted, isSelected)
	if len(omitted) == 0 {
		return nil
	}
	options.Paths = slices.Concat(options.Paths, mapSlice(omitted, s.repo.GetRelativePath))
	return refuse(CodeLocalEdits,
		"These paths have half of a move, without "+describePaths(omitted)+". Nothing was committed.",
		"Submit both halves:  "+options.formatCommitCommand())
}

// refuseReplacedFiles refuses paths in a directory that has replaced a file whose delete is not selected.
// No commit can have both.
func (s *Session) refuseReplacedFiles(options SubmitOptions, changes []snapshot.Change, isSelected func(path string) bool) error {
	isSelectedDirectory := map[string]bool{}
	for _, change := range changes {
		for directory := path.Dir(change.Path); directory != "." && isSelected(change.Path); directory = path.Dir(directory) {
			isSelectedDirectory[directory] = true
		}
	}
	omitted := slices.DeleteFunc(mapSlice(changes, getChangedPath), func(path string) bool {
		return !isSelectedDirectory[path] || isSelected(path)
	})
	if len(omitted) == 0 {
		return nil
	}
	options.Paths = slices.Concat(options.Paths, mapSlice(omitted, s.repo.GetRelativePath))
	return refuse(CodeLocalEdits,
		"These paths need the delete of "+describePaths(omitted)+", which a directory has replaced. Nothing was committed.",
		"Submit that with the whole directory:  "+options.formatCommitCommand())
}

// formatCommitCommand returns the command that repeats a submit that may not have committed yet.
func (o SubmitOptions) formatCommitCommand() string {
	if o.Message == "" {
		return o.formatCommand()
	}
	paths := explain.QuotePaths(o.Paths...)
	o.Paths = nil
	// Advice is translated line by line, and cmd.exe cannot quote a line break.
	message := strings.Join(strings.FieldsFunc(o.Message, unicode.IsControl), " ")
	return strings.TrimSpace(o.formatCommand() + " -m " + shellescape.Quote(message) + " " + paths)
}

// stageSubmodules stages the selected submodules that the user has updated.
func (s *Session) stageSubmodules(ctx context.Context, isSelected func(path string) bool) error {
	changes, err := snapshot.ListSubmoduleChanges(ctx, s.repo)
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
		s.notifyInfo("Left out, because its checkout lacks the commit that the branch records: submodule "+describePaths(stale),
			"Update it:  git submodule update -- "+explain.QuotePathspecs(stale...),
			"To submit its current commit on purpose, stage it with git add first.")
	}
	return checkout.StageFiles(ctx, s.repo, updated)
}

// refuseUnmatched refuses a mistyped argument, which would leave a file out of
// the commit. selectors are the parsed arguments.
func (s *Session) refuseUnmatched(ctx context.Context, arguments []string, selectors []pathspec.Selector) error {
	scanChanges := sync.OnceValues(func() (localFiles, error) { return s.scanChanges(ctx) })
	for index, selector := range selectors {
		if selector.Kind == pathspec.KindFile || selector.Kind == pathspec.KindDirectory {
			continue
		}
		files, err := scanChanges()
		hasMatch := slices.ContainsFunc(files.listPaths(), pathspec.NewMatcher([]pathspec.Selector{selector}).Match)
		if err == nil && !hasMatch {
			err = pathspec.ExpandSelector(s.repo, s.repo.Head, selector, func(gitrepo.File) error { hasMatch = true; return nil })
		}
		if err != nil {
			return err
		}
		if !hasMatch {
			return refuse(CodeUsage, explain.FormatName(arguments[index])+" matches no file. Nothing was committed.", "List your changes:  git causal status")
		}
	}
	return nil
}
