package checkout

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"

	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
)

// ReadOnlyKey is the setting that keeps unmergeable files read-only until they are locked. Package filemode has the rule.
// "git causal clone" turns it on. Other clones keep it off, because their scripts may write such files without a lock.
// See journal/read-only-files.md.
const ReadOnlyKey = "causal.readonly"

// UsesReadOnlyFiles reports whether ReadOnlyKey is on, and the command knows the working copy's locks. A hook does not.
func UsesReadOnlyFiles(repo *gitrepo.Repository) bool {
	return repo.ListHeldPaths != nil && repo.Config.IsTrue(ReadOnlyKey) && os.Getenv("GIT_INDEX_FILE") == ""
}

// markReadOnlyFiles selects the files that write creates read-only. It predicts the rule of package filemode, which corrects
// a wrong prediction at the end of the command, at the cost of reading the file. settingsIndex has the new attributes files.
func markReadOnlyFiles(repo *gitrepo.Repository, write treeWrite, settingsIndex *gitindex.Index, files []preparedFile) error {
	if !UsesReadOnlyFiles(repo) || write.needsContent {
		return nil
	}
	heldPaths, err := repo.ListHeldPaths()
	if err != nil {
		return nil //nolint:nilerr // An unreadable ledger must not stop a checkout. The files are writable.
	}
	hasAttribute, err := snapshot.NewUnmergeableFinder(repo, snapshot.ReadIndexedAttributes(repo, settingsIndex))
	if err != nil {
		return err
	}
	isEditable, isStaged := pathspec.MatchFiles(slices.Concat(heldPaths, repo.RequestedPaths)), map[string]bool{}
	for _, entry := range write.entries {
		isStaged[entry.Path] = entry.Stage == 0
	}
	for position := range files {
		file := &files[position]
		if file.Mode.IsRegular() && !file.isCopy && isStaged[file.Path] && filekey.GetGroupPath(file.Path) == file.Path && !isEditable(file.Path) {
			if file.isReadOnly, err = hasAttribute(file.Path); err != nil {
				return err
			}
		}
	}
	return nil
}

// MakeWritable undoes the read-only mode of those of paths that are on disk. It leaves their entries in the index unchanged,
// so Git examines the files again, and a save that follows at once cannot be hidden.
func MakeWritable(ctx context.Context, repo *gitrepo.Repository, paths []string) error {
	recordModeChanges := snapshot.TrackModeChanges(repo, paths)
	return errors.Join(setWriteBits(ctx, repo, paths), recordModeChanges(ctx))
}

func setWriteBits(ctx context.Context, repo *gitrepo.Repository, paths []string) error {
	tree, foreign := repo.GetWorktree(), map[string]string{}
	for _, path := range paths {
		if err := tree.MakeWritable(path); errors.Is(err, fs.ErrPermission) {
			foreign[path] = repo.GetAbsolutePath(path)
		} else if err != nil {
			return err
		}
	}
	if len(foreign) == 0 {
		return nil
	}
	// Only a file's owner can change its mode. Another account of a shared clone replaces the file by its own copy.
	inventory, err := snapshot.ReadInventory(ctx, repo, slices.Sorted(maps.Keys(foreign)), true)
	if err == nil {
		err = applyWrite(ctx, repo, treeWrite{files: inventory.ListWorkingFiles(), stored: inventory, sourcePaths: foreign, inheritsMode: true})
	}
	return err
}
