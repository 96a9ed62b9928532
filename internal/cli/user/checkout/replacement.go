package checkout

import (
	"context"
	"io/fs"
	"os"
	"slices"

	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/filekey"
)

// checkReplacedFiles is the check that every write passes: it may replace or remove a working file only if that file's
// content is in HEAD, is the new content, or is in write.stored. It returns a *BlockedError for any other file, whether
// tracked, ignored or hidden. Otherwise it returns the metadata that each file must still have when it is moved.
func checkReplacedFiles(ctx context.Context, repo *gitrepo.Repository, write treeWrite) (snapshot.FileStates, error) {
	states, unknownPaths, err := readKnownStates(repo, write)
	if err != nil || len(unknownPaths) == 0 {
		return states, err
	}
	inventory, err := snapshot.ReadInventory(ctx, repo, unknownPaths, false)
	if err != nil {
		return nil, err
	}
	newFiles := snapshot.IndexByPath(write.files)
	storedFiles := snapshot.IndexByPath(write.stored.ListWorkingFiles())
	var unstored []snapshot.LocalVersions
	for _, local := range inventory.Files {
		path := local.Working.Path
		copies := []trees.File{local.Committed, newFiles[path], storedFiles[path]}
		isStored := slices.ContainsFunc(copies, func(file trees.File) bool { return file.ID == local.Working.ID })
		if local.Working.IsAbsent() || isStored && !local.MayHaveDroppedContent {
			states[path] = inventory.Snapshot[path]
		} else {
			unstored = append(unstored, local)
		}
	}
	return states, refuseUnstoredFiles(omitOtherSpellings(unstored, inventory.Snapshot, states))
}

// readKnownStates divides the working files that write replaces into those whose metadata proves that they are stored, and the others.
func readKnownStates(repo *gitrepo.Repository, write treeWrite) (states snapshot.FileStates, unknownPaths []string, _ error) {
	states = snapshot.FileStates{}
	isIndexed := map[string]bool{}
	for _, file := range write.files {
		info, err := repo.GetWorktree().Lstat(file.Path)
		switch {
		case !worktree.MayExist(err):
		case err != nil:
			return nil, nil, err
		case info.IsDir():
		case isUnchanged(write.stored.Snapshot[file.Path], info):
			states[file.Path] = info
		case hasIndexedContent(repo, write.index, file.Path, info):
			states[file.Path], isIndexed[file.Path] = info, true
		default:
			unknownPaths = append(unknownPaths, file.Path)
		}
	}
	if len(isIndexed) == 0 {
		return states, unknownPaths, nil
	}
	staged, err := snapshot.DiffIndex(repo, write.index)
	for _, difference := range staged {
		if path := difference.Staged.Path; isIndexed[path] {
			delete(states, path)
			unknownPaths = append(unknownPaths, path)
		}
	}
	return states, unknownPaths, err
}

// hasIndexedContent reports whether info proves that the file at path has the version of index, without a read of the file.
func hasIndexedContent(repo *gitrepo.Repository, index *gitindex.Index, path string, info fs.FileInfo) bool {
	entry := index.Find(path)
	stat := gitindex.NewStat(info)
	if !entry.Mode.IsBlob() || entry.IntentToAdd || entry.Stat.Size != stat.Size {
		return false
	}
	if observed := repo.Observations.Find(path, info); observed.ID == entry.ID && !observed.IsProvisional {
		return true
	}
	// Size 0 can be the mark of a racy entry.
	return stat.Size != 0 && entry.Stat.Matches(stat) && !index.IsRacy(entry)
}

// omitOtherSpellings removes from files those that the file system also finds at a path of states. infos has their metadata.
func omitOtherSpellings(files []snapshot.LocalVersions, infos, states snapshot.FileStates) []snapshot.LocalVersions {
	statesByKey := map[filekey.Key]fs.FileInfo{}
	for path, info := range states {
		statesByKey[filekey.FromPath(path)] = info
	}
	return slices.DeleteFunc(files, func(local snapshot.LocalVersions) bool {
		return os.SameFile(infos[local.Working.Path], statesByKey[filekey.FromPath(local.Working.Path)])
	})
}

// refuseUnstoredFiles returns a *BlockedError for files, or nil if there are none.
func refuseUnstoredFiles(files []snapshot.LocalVersions) error {
	var editedPaths, filteredPaths []string
	for _, local := range files {
		if local.HasOnlyFilteredEdit() {
			filteredPaths = append(filteredPaths, local.Working.Path)
		} else {
			editedPaths = append(editedPaths, local.Working.Path)
		}
	}
	switch {
	case len(editedPaths) > 0:
		return &BlockedError{Paths: editedPaths}
	case len(filteredPaths) > 0:
		return &BlockedError{Paths: filteredPaths, IsFiltered: true}
	}
	return nil
}

// CheckReplacement returns the *BlockedError that a write of files would get now. It changes nothing.
func CheckReplacement(ctx context.Context, repo *gitrepo.Repository, files []trees.File) error {
	index, err := repo.Index.Read()
	if err != nil {
		return err
	}
	_, err = checkReplacedFiles(ctx, repo, treeWrite{index: index, files: files})
	return err
}

// isUnchanged reports whether the file with the metadata old, which may be nil, has not been written or replaced since.
// It compares the inode and the ctime too, because a program can restore the mtime after a save.
func isUnchanged(old, current fs.FileInfo) bool {
	return hasSameSizeAndMtime(old, current) && gitindex.NewStat(old) == gitindex.NewStat(current)
}

// hasSameSizeAndMtime is what remains of isUnchanged across a move, which changes the ctime.
func hasSameSizeAndMtime(old, current fs.FileInfo) bool {
	return old != nil && old.Mode().Type() == current.Mode().Type() && old.Size() == current.Size() && old.ModTime().Equal(current.ModTime())
}

// TrackSaves returns a function that reports whether one of paths may have been saved since this call. It starts no process.
func TrackSaves(repo *gitrepo.Repository, paths []string) (isSaved func(path string) bool) {
	states := snapshot.FileStates{}
	snapshot.AddFileStates(repo, states, paths...)
	return func(path string) bool {
		info, err := repo.GetWorktree().Lstat(path)
		return worktree.MayExist(err) && (err != nil || !isUnchanged(states[path], info))
	}
}
