package guard

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// maxCommandPaths is the number of paths up to which a printed command names each.
const maxCommandPaths = 5

// listUnchosenChanges returns the result of ListUnconfirmedChanges, without the deletes that the
// user has chosen: half of a move of theirs, and the sidecar of a file that they have deleted.
func listUnchosenChanges(
	ctx context.Context, repo *gitrepo.Repository, changes []snapshot.Change, isNamed func(path string) bool,
) ([]snapshot.UnconfirmedChange, error) {
	unconfirmed, err := snapshot.ListUnconfirmedChanges(ctx, repo, changes, isNamed)
	if err != nil || !slices.ContainsFunc(unconfirmed, func(change snapshot.UnconfirmedChange) bool { return change.IsUnstagedDelete }) {
		return unconfirmed, err
	}
	isUnconfirmed := pathspec.MatchFiles(listUnconfirmedPaths(unconfirmed))
	chosenPaths := slices.DeleteFunc(sliceutil.MapSlice(changes, GetChangedPath), isUnconfirmed)
	moves, err := snapshot.ListUncommittedMoves(ctx, repo)
	if err != nil {
		return nil, err
	}
	isRenamed, err := findRenamedAdditions(ctx, repo, unconfirmed, chosenPaths)
	isMoved := pathspec.MatchFiles(moves.ListConnected(pathspec.MatchFiles(chosenPaths)))
	isDeleted := pathspec.MatchFiles(slices.DeleteFunc(chosenPaths, repo.IsOnDisk))
	return slices.DeleteFunc(unconfirmed, func(change snapshot.UnconfirmedChange) bool {
		owner, isSidecar := filekey.GetSidecarOwner(filekey.FromPath(change.Path))
		return change.IsUnstagedDelete && (isMoved(change.Path) || isRenamed[change.Path] || (isSidecar && isDeleted(string(owner))))
	}), err
}

// findRenamedAdditions returns the absent files of unconfirmed that only the index has, and whose staged content one of chosenPaths has.
func findRenamedAdditions(
	ctx context.Context, repo *gitrepo.Repository, unconfirmed []snapshot.UnconfirmedChange, chosenPaths []string,
) (map[string]bool, error) {
	var addedPaths []string
	for _, change := range unconfirmed {
		if !change.IsUnstagedDelete || !change.IsStaged {
			continue
		}
		committed, err := repo.Trees.LookUpFile(repo.Head, change.Path)
		if err != nil {
			return nil, err
		}
		if committed.IsAbsent() {
			addedPaths = append(addedPaths, change.Path)
		}
	}
	if len(addedPaths) == 0 {
		return nil, nil
	}
	working, err := snapshot.ReadWorkingFiles(ctx, repo, chosenPaths, false)
	if err != nil {
		return nil, err
	}
	isOnDisk := sets.FromSlice(sliceutil.MapSlice(working, func(file trees.File) oid.ID { return file.ID }))
	staged, err := snapshot.ReadStagedFiles(repo, addedPaths)
	isRenamed := map[string]bool{}
	for _, file := range staged {
		isRenamed[file.Path] = isOnDisk[file.ID]
	}
	return isRenamed, err
}

func listUnconfirmedPaths(changes []snapshot.UnconfirmedChange) []string {
	return sliceutil.MapSlice(changes, func(change snapshot.UnconfirmedChange) string { return change.Path })
}

// GetChangedPath returns change.Path.
func GetChangedPath(change snapshot.Change) string { return change.Path }

// MatchNamedFiles accepts the files that selectors name one by one, and those of a named directory that is not on disk.
func MatchNamedFiles(repo *gitrepo.Repository, selectors []pathspec.Selector) func(path string) bool {
	return pathspec.NewMatcher(slices.DeleteFunc(slices.Clone(selectors), func(selector pathspec.Selector) bool {
		_, err := repo.GetWorktree().Lstat(selector.Path)
		return selector.Kind == pathspec.KindGlob || (selector.Kind == pathspec.KindDirectory && worktree.MayExist(err))
	})).Match
}

// buildGitCommand returns the Git command words, with the arguments that make it take exactly paths, however many they are.
func buildGitCommand(repo *gitrepo.Repository, words string, paths []string) advice.Script {
	if len(paths) > maxCommandPaths {
		if file, err := snapshot.StorePathspecs(repo, paths); err == nil {
			return advice.Run(words).WithArguments("--pathspec-file-nul", "--pathspec-from-file="+file)
		}
	}
	return advice.Run(words).With("--").WithPathspecs(paths...)
}

// removeNestedPaths omits the paths below another one of paths, as when a file replaces a directory.
// The outer pathspec covers them, and "git restore" fails for a pathspec that matches nothing afterwards.
func removeNestedPaths(paths []string) []string {
	isListed := sets.FromSlice(paths)
	return slices.DeleteFunc(slices.Clone(paths), func(listed string) bool {
		for parent := path.Dir(listed); parent != "."; parent = path.Dir(parent) {
			if isListed[parent] {
				return true
			}
		}
		return false
	})
}

// buildUndoCommand returns the command that gives changes the versions from before a checkout or a delete, and destroys no content.
func buildUndoCommand(repo *gitrepo.Repository, changes []snapshot.UnconfirmedChange) (advice.Script, error) {
	index, err := snapshot.ReadIndex(repo)
	if err != nil {
		return nil, err
	}
	cone, _ := pathspec.ReadCone(repo) // Without a cone, the entries show what is omitted.
	var presentPaths, omittedPaths, missingPaths, editedPaths []string
	for _, change := range changes {
		entry, err := index.LookUp(change.Path, repo.Objects.ReadTree)
		if err != nil {
			return nil, err
		}
		isOutsideCone := entry.Mode == 0 && cone != nil && !cone.HasFile(change.Path)
		switch {
		case repo.IsOnDisk(change.Path):
			presentPaths = append(presentPaths, change.Path)
		case entry.SkipWorktree || entry.Mode == object.ModeGitlink || isOutsideCone:
			omittedPaths = append(omittedPaths, change.Path)
		case change.IsStaged && !change.IsWritten:
			editedPaths = append(editedPaths, change.Path)
		default:
			missingPaths = append(missingPaths, change.Path)
		}
	}
	var command advice.Script
	for _, step := range []struct {
		words string
		paths []string
	}{
		// The stash saves a present file before it puts back the version of HEAD.
		{"git stash push --include-untracked", presentPaths},
		{"git reset --quiet", omittedPaths},
		{"git restore --staged --worktree", missingPaths},
		{"git restore", editedPaths},
	} {
		if len(step.paths) > 0 {
			command = command.Then(buildGitCommand(repo, step.words, removeNestedPaths(step.paths)))
		}
	}
	return command, nil
}

// describeUnchosenChanges returns the possible cause of changes, and both choices. submitCommand
// confirms them if staging cannot. If it is nil, a submit of only changes does.
func describeUnchosenChanges(repo *gitrepo.Repository, changes []snapshot.UnconfirmedChange, submitCommand advice.Script) (advice.Message, error) {
	paths := listUnconfirmedPaths(changes)
	obstacles, err := snapshot.ListRestoreObstacles(repo, paths)
	if err != nil {
		return nil, err
	}
	undoCommand, err := buildUndoCommand(repo, changes)
	if err != nil {
		return nil, err
	}
	var undoAdvice any = advice.NewRemedy("Get this branch's files back", undoCommand)
	if len(obstacles) > 0 {
		undoAdvice = "This branch's files would replace " + refusal.DescribePaths(obstacles) +
			". To get them back, first move that out of the working copy, and run this command again."
	}
	confirmCommand := buildGitCommand(repo, "git add --sparse", paths)
	// Staging confirms nothing that the interrupted command may have staged itself.
	if checkout.HasUnfinishedWrite(repo) {
		if confirmCommand = submitCommand; submitCommand == nil {
			confirmCommand = advice.Run("git causal submit -m", advice.ExampleMessage).With("", sliceutil.MapSlice(paths, repo.GetRelativePath)...)
		}
	}
	return advice.Message{
		"An interrupted switch, pull or update can leave changes such as those to " + refusal.DescribePaths(paths) +
			". If that happened, read git status too, since Git does not record which other files it replaced.",
		undoAdvice,
		advice.NewRemedy("Or, if you made these changes on purpose, confirm them", confirmCommand),
	}, nil
}

// buildConfirmedSubmit returns the submit of options that also names paths, and selects nothing more or less.
func buildConfirmedSubmit(repo *gitrepo.Repository, options commandline.SubmitOptions, paths []string) advice.Script {
	selection, suffix := options.Paths, advice.Script(nil)
	if len(selection) == 0 {
		selection = []string{repo.GetRelativePath(".")}
		if options.Land { // With that path, --land would also publish the carries of files that are not held.
			suffix = options.BuildCommand()
			options.Land, options.KeepLocks = false, true
		}
	}
	options.Paths = slices.Concat(selection, sliceutil.MapSlice(paths, repo.GetRelativePath))
	return options.BuildCommitCommand().Then(suffix)
}

// RefuseUnchosenChanges refuses to commit what an unfinished checkout may have left, unless selectors name it.
func RefuseUnchosenChanges(
	ctx context.Context, repo *gitrepo.Repository, options commandline.SubmitOptions, changes []snapshot.Change, selectors []pathspec.Selector,
) error {
	unchosen, err := listUnchosenChanges(ctx, repo, changes, MatchNamedFiles(repo, selectors))
	isSelected := pathspec.NewFilter(selectors).Match
	selectedPaths := slices.DeleteFunc(listUnconfirmedPaths(unchosen), func(path string) bool { return !isSelected(path) })
	if err != nil || len(selectedPaths) == 0 {
		return err
	}
	lines, err := describeUnchosenChanges(repo, unchosen, buildConfirmedSubmit(repo, options, selectedPaths))
	if err != nil {
		return err
	}
	lines[0] = fmt.Sprint(lines[0], " Nothing was committed.")
	return advice.Refuse(refusal.CodeLocalEdits, lines)
}

// RefuseUnchosenPaths precedes advice to commit paths, which would also commit what an unfinished checkout has left there.
func RefuseUnchosenPaths(ctx context.Context, repo *gitrepo.Repository, paths []string, alternatives ...any) error {
	unchosen, err := scanUnchosenChanges(ctx, repo)
	if err != nil || !slices.ContainsFunc(listUnconfirmedPaths(unchosen), pathspec.MatchFiles(paths)) {
		return err
	}
	lines, err := describeUnchosenChanges(repo, unchosen, nil)
	return cmp.Or[error](err, advice.Refuse(refusal.CodeLocalEdits, append(lines, alternatives...)))
}

func scanUnchosenChanges(ctx context.Context, repo *gitrepo.Repository) ([]snapshot.UnconfirmedChange, error) {
	changes, err := snapshot.ListChanges(ctx, repo)
	if err != nil {
		return nil, err
	}
	return listUnchosenChanges(ctx, repo, changes, MatchNamedFiles(repo, nil))
}

// MarkUnchosenChanges corrects the reports of the files that an unfinished checkout may have changed. changes are all uncommitted ones.
func MarkUnchosenChanges(ctx context.Context, repo *gitrepo.Repository, reporter notice.Reporter, changes []snapshot.Change, reports []filestate.FileReport) error {
	if !slices.ContainsFunc(reports, func(report filestate.FileReport) bool { return report.Change == changeset.ChangeUncommitted }) {
		return nil
	}
	if err := markDisplacingChanges(repo, reporter, changes, reports); err != nil {
		return err
	}
	unchosen, err := listUnchosenChanges(ctx, repo, changes, MatchNamedFiles(repo, nil))
	if err != nil || len(unchosen) == 0 {
		return err
	}
	isUnchosen := pathspec.MatchFiles(listUnconfirmedPaths(unchosen))
	for index := range reports {
		if report := &reports[index]; isUnchosen(report.Path) && report.State != filestate.StateBehind {
			report.IsSafeToEdit, report.IsSafeToPush = false, false
		}
	}
	lines, err := describeUnchosenChanges(repo, unchosen, nil)
	notice.NotifyInfo(reporter, lines)
	return err
}
