package artist

import (
	"cmp"
	"context"
	"path"
	"slices"
	"strings"

	"al.essio.dev/pkg/shellescape"

	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/filekey"
)

// maxCommandPaths is the number of paths up to which a printed command names each.
const maxCommandPaths = 5

// listUnchosenChanges returns the result of ListUnconfirmedChanges, other than those that isNamed accepts.
// The user has also chosen a delete that is half of a move of theirs, and the sidecar of a file that they have changed.
func (s *Session) listUnchosenChanges(
	ctx context.Context, changes []snapshot.Change, isNamed func(path string) bool,
) ([]snapshot.Change, error) {
	unconfirmed, err := snapshot.ListUnconfirmedChanges(ctx, s.repo, changes)
	unconfirmed = slices.DeleteFunc(unconfirmed, func(change snapshot.Change) bool { return isNamed(change.Path) })
	if err != nil || !slices.ContainsFunc(unconfirmed, func(change snapshot.Change) bool { return change.IsMissing }) {
		return unconfirmed, err
	}
	isUnconfirmed := pathspec.MatchFiles(mapSlice(unconfirmed, getChangedPath))
	chosenPaths := slices.DeleteFunc(mapSlice(changes, getChangedPath), isUnconfirmed)
	moves, err := snapshot.ListUncommittedMoves(ctx, s.repo)
	isMoved := pathspec.MatchFiles(moves.ListConnected(pathspec.MatchFiles(chosenPaths)))
	isDeleted := pathspec.MatchFiles(slices.DeleteFunc(chosenPaths, s.repo.IsOnDisk))
	return slices.DeleteFunc(unconfirmed, func(change snapshot.Change) bool {
		owner, isSidecar := filekey.GetSidecarOwner(filekey.FromPath(change.Path))
		return change.IsMissing && (isMoved(change.Path) || (isSidecar && isDeleted(string(owner))))
	}), err
}

func getChangedPath(change snapshot.Change) string { return change.Path }

// matchNamedFiles accepts the files that selectors name one by one, and those of a named directory that is not on disk.
func (s *Session) matchNamedFiles(selectors []pathspec.Selector) func(path string) bool {
	return pathspec.NewMatcher(slices.DeleteFunc(slices.Clone(selectors), func(selector pathspec.Selector) bool {
		_, err := s.repo.GetWorktree().Lstat(selector.Path)
		return selector.Kind == pathspec.KindGlob || (selector.Kind == pathspec.KindDirectory && worktree.MayExist(err))
	})).Match
}

// formatPathspecs returns the arguments that make a Git command take exactly paths, however many they are.
func (s *Session) formatPathspecs(paths []string) string {
	if len(paths) > maxCommandPaths {
		if file, err := snapshot.StorePathspecs(s.repo, paths); err == nil {
			return "--pathspec-file-nul --pathspec-from-file=" + shellescape.Quote(file)
		}
	}
	return "-- " + explain.QuotePathspecs(paths...)
}

// removeNestedPaths omits the paths below another one of paths, as when a file replaces a directory.
// The outer pathspec covers them, and "git restore" fails for a pathspec that matches nothing afterwards.
func removeNestedPaths(paths []string) []string {
	isListed := make(map[string]bool, len(paths))
	for _, listed := range paths {
		isListed[listed] = true
	}
	return slices.DeleteFunc(slices.Clone(paths), func(listed string) bool {
		for parent := path.Dir(listed); parent != "."; parent = path.Dir(parent) {
			if isListed[parent] {
				return true
			}
		}
		return false
	})
}

// describeUnchosenChanges returns the possible cause of changes, and both choices. submitCommand
// confirms them if staging cannot. If it is "", a submit of only changes does.
func (s *Session) describeUnchosenChanges(changes []snapshot.Change, submitCommand string) ([]string, error) {
	obstacles, err := snapshot.ListRestoreObstacles(s.repo, changes)
	if err != nil {
		return nil, err
	}
	// Only a missing file is restored. The stash saves each other one before it puts back the version of HEAD.
	paths := mapSlice(changes, getChangedPath)
	var undoCommands []string
	if present := slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !s.repo.IsOnDisk(path) }); len(present) > 0 {
		undoCommands = append(undoCommands, "git stash push --include-untracked "+s.formatPathspecs(removeNestedPaths(present)))
	}
	if missing := slices.DeleteFunc(slices.Clone(paths), s.repo.IsOnDisk); len(missing) > 0 {
		undoCommands = append(undoCommands, "git restore --staged --worktree "+s.formatPathspecs(removeNestedPaths(missing)))
	}
	undoCommand := strings.Join(undoCommands, " && ")
	undoAdvice := "Get this branch's files back:  " + undoCommand
	if len(obstacles) > 0 {
		undoAdvice = "This branch's files would replace " + describePaths(obstacles) +
			". To get them back, first move that out of the working copy, and run this command again."
	}
	confirmCommand := "git add --sparse " + s.formatPathspecs(paths)
	// Staging confirms nothing that the interrupted command may have staged itself.
	if checkout.HasUnfinishedWrite(s.repo) {
		confirmCommand = cmp.Or(submitCommand,
			`git causal submit -m "Describe the change" `+explain.QuotePaths(mapSlice(paths, s.repo.GetRelativePath)...))
	}
	return []string{
		"An interrupted switch, pull or update can leave changes such as those to " + describePaths(paths) +
			". If that happened, read git status too, since Git does not record which other files it replaced.",
		undoAdvice,
		"Or, if you made these changes on purpose, confirm them:  " + confirmCommand,
	}, nil
}

// formatConfirmedSubmit returns the submit of options that also names paths, and selects nothing more or less.
func (s *Session) formatConfirmedSubmit(options SubmitOptions, paths []string) string {
	selection, suffix := options.Paths, ""
	if len(selection) == 0 {
		selection = []string{s.repo.GetRelativePath(".")}
		if options.Land { // With that path, --land would also publish the carries of files that are not held.
			suffix = " && " + options.formatCommand()
			options.Land, options.KeepLocks = false, true
		}
	}
	options.Paths = slices.Concat(selection, mapSlice(paths, s.repo.GetRelativePath))
	return options.formatCommitCommand() + suffix
}

// refuseUnchosenChanges refuses to commit what an unfinished checkout may have left, unless selectors name it.
func (s *Session) refuseUnchosenChanges(
	ctx context.Context, options SubmitOptions, changes []snapshot.Change, selectors []pathspec.Selector,
) error {
	unchosen, err := s.listUnchosenChanges(ctx, changes, s.matchNamedFiles(selectors))
	isSelected := newFilter(selectors).Match
	selectedPaths := slices.DeleteFunc(mapSlice(unchosen, getChangedPath), func(path string) bool { return !isSelected(path) })
	if err != nil || len(selectedPaths) == 0 {
		return err
	}
	lines, err := s.describeUnchosenChanges(unchosen, s.formatConfirmedSubmit(options, selectedPaths))
	if err != nil {
		return err
	}
	lines[0] += " Nothing was committed."
	return refuse(CodeLocalEdits, lines...)
}

// refuseUnchosenPaths precedes advice to commit paths, which would also commit what an unfinished checkout has left there.
func (s *Session) refuseUnchosenPaths(ctx context.Context, paths []string, alternatives ...string) error {
	unchosen, err := s.scanUnchosenChanges(ctx)
	if err != nil || !slices.ContainsFunc(mapSlice(unchosen, getChangedPath), pathspec.MatchFiles(paths)) {
		return err
	}
	lines, err := s.describeUnchosenChanges(unchosen, "")
	return cmp.Or[error](err, refuse(CodeLocalEdits, append(lines, alternatives...)...))
}

func (s *Session) scanUnchosenChanges(ctx context.Context) ([]snapshot.Change, error) {
	changes, err := snapshot.ListChanges(ctx, s.repo)
	if err != nil {
		return nil, err
	}
	return s.listUnchosenChanges(ctx, changes, s.matchNamedFiles(nil))
}

// markUnchosenChanges corrects the reports of the files that an unfinished checkout may have changed.
func (s *Session) markUnchosenChanges(ctx context.Context, reports []FileReport) error {
	if !slices.ContainsFunc(reports, func(report FileReport) bool { return report.Change == ChangeUncommitted }) {
		return nil
	}
	unchosen, err := s.scanUnchosenChanges(ctx)
	if err != nil || len(unchosen) == 0 {
		return err
	}
	isUnchosen := pathspec.MatchFiles(mapSlice(unchosen, getChangedPath))
	for index := range reports {
		if report := &reports[index]; isUnchosen(report.Path) && report.State != StateBehind {
			report.IsSafeToEdit, report.IsSafeToPush = false, false
		}
	}
	lines, err := s.describeUnchosenChanges(unchosen, "")
	s.notifyInfo(lines...)
	return err
}
