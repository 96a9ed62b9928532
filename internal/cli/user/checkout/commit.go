package checkout

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// UnmergedError reports conflicts that are not marked as resolved, such as those
// that "git stash pop" leaves.
type UnmergedError struct {
	Paths []string
	// UnmergeablePaths are those of Paths that no text editor can resolve.
	UnmergeablePaths []string
}

// RefuseUnmergedPaths returns an *UnmergedError for paths, or nil if there are none.
func RefuseUnmergedPaths(ctx context.Context, repo *gitrepo.Repository, paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	hasAttribute, err := snapshot.FindUnmergeable(ctx, repo, paths)
	if err != nil {
		return err
	}
	isText := func(path string) bool { return !hasAttribute[path] && !snapshot.IsBinaryOnDisk(repo, path) }
	return &UnmergedError{Paths: paths, UnmergeablePaths: slices.DeleteFunc(slices.Clone(paths), isText)}
}

// Error lists the paths.
func (e *UnmergedError) Error() string {
	return "unresolved conflicts in " + strings.Join(e.Paths, ", ")
}

// CommitChanges commits those of changes that isSelected accepts, if there are any, or returns an *UnmergedError.
// Unless a hook may still refuse the commit, it passes the files that it has read to onStored, before it writes the index.
func CommitChanges(
	ctx context.Context, repo *gitrepo.Repository, changes []snapshot.Change, message string, isSelected func(path string) bool, onStored func([]trees.File),
) error {
	if err := RefuseUnmergedPaths(ctx, repo, snapshot.ListChangedPaths(changes, snapshot.Change.IsUnmerged)); err != nil {
		return err
	}
	// Git lists a nested repository as a directory, and it is never added.
	paths := snapshot.ListChangedPaths(changes, func(change snapshot.Change) bool {
		return change.IsUnstaged && isSelected(change.Path) && !strings.HasSuffix(change.Path, "/")
	})
	files, err := snapshot.ExamineFiles(ctx, repo, paths, true)
	if err != nil {
		return err
	}
	if !needsGitCommit(repo) {
		onStored(sliceutil.MapSlice(files, func(file snapshot.WorkingFile) trees.File { return file.File }))
	}
	if err := StageFiles(ctx, repo, files, oid.Zero); err != nil {
		return err
	}
	// Staging a file can also undo its change.
	index, err := repo.Index.Read()
	if err != nil {
		return err
	}
	staged, err := snapshot.DiffIndex(repo, index)
	staged = slices.DeleteFunc(staged, func(difference gitindex.Difference) bool { return difference.Staged.IntentToAdd })
	var selected []trees.File
	var unselected []gitindex.Entry
	for _, difference := range staged {
		if difference.Committed.SkipWorktree = false; isSelected(difference.Staged.Path) {
			selected = append(selected, snapshot.GetFile(difference.Staged))
		} else {
			unselected = append(unselected, difference.Committed)
		}
	}
	if err != nil || len(selected) == 0 {
		return err
	}
	if needsGitCommit(repo) {
		return runGitCommit(ctx, repo, index, unselected, message)
	}
	return writeCommit(ctx, repo, selected, message)
}

// StagePaths gives the index the working tree's version of each of paths.
func StagePaths(ctx context.Context, repo *gitrepo.Repository, paths []string) error {
	files, err := snapshot.ExamineFiles(ctx, repo, paths, true)
	if err != nil {
		return err
	}
	return StageFiles(ctx, repo, files, oid.Zero)
}

// StageFiles gives the index files, which snapshot.ExamineFiles has stored, and clears their flags. A file that was
// saved since then shows as modified. tree is the stored tree that the new index is most similar to, or zero for that of HEAD.
func StageFiles(ctx context.Context, repo *gitrepo.Repository, files []snapshot.WorkingFile, tree oid.ID) error {
	index, err := snapshot.ReadIndex(repo)
	if err != nil || len(files) == 0 {
		return err
	}
	var edits []gitindex.Entry
	var presentPaths, submodulePaths []string
	for _, file := range files {
		if name := object.FindGitDirectory(file.Path); name != "" && !file.IsAbsent() {
			return fmt.Errorf("cannot stage %q, because some file systems take %q for .git", file.Path, name)
		}
		if index.Find(file.Path).Mode == object.ModeGitlink && file.Info != nil && file.Info.IsDir() {
			submodulePaths = append(submodulePaths, file.Path)
		} else {
			edits = append(edits, snapshot.NewEntry(file.File))
		}
		if !file.IsAbsent() {
			presentPaths = append(presentPaths, file.Path)
		}
	}
	// Git 2.39 reads no attributes file that the sparse checkout omits, and would take an LFS file below it for modified.
	write := treeWrite{index: index}
	for _, path := range lfsfiles.ListAttributesPaths(presentPaths) {
		entry, err := index.LookUp(path, repo.Objects.ReadTree)
		if err != nil {
			return err
		}
		if entry.SkipWorktree && snapshot.IsSparse(repo) && !repo.IsOnDisk(path) {
			write.addFile(snapshot.GetFile(entry))
		}
	}
	if len(write.files) > 0 {
		if err := applyWrite(ctx, repo, write); err != nil {
			return err
		}
	}
	if err := snapshot.UpdateIndex(ctx, repo, edits, tree); err != nil || len(submodulePaths) == 0 {
		return err
	}
	return repo.Git.WithInput(gitcli.JoinFields(submodulePaths)).Run(ctx, "update-index", "-z", "--stdin")
}
