package snapshot

import (
	"cmp"
	"context"
	"io/fs"
	"os"
	"time"

	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/oid"
)

// LocalVersions are the versions of one path in HEAD, in the index and on disk. Staged is absent for a conflict.
type LocalVersions struct {
	Committed, Staged, Working trees.File
	// MayHaveDroppedContent reports that Working may lack bytes of the file, because its clean filter can drop them.
	MayHaveDroppedContent bool
}

// HasOnlyFilteredEdit reports a working file whose only change from HEAD is content that its clean filter drops.
func (v LocalVersions) HasOnlyFilteredEdit() bool {
	return v.MayHaveDroppedContent && v.Working == v.Committed && v.Staged == v.Committed
}

// HasStagedOnlyEdit reports content that only the index has.
func (v LocalVersions) HasStagedOnlyEdit() bool {
	return !v.Staged.IsAbsent() && v.Staged.ID != v.Committed.ID && v.Staged.ID != v.Working.ID
}

// Inventory is the local work at some paths, by content. A write that takes it replaces only these versions.
type Inventory struct {
	Files    []LocalVersions
	Snapshot FileStates
}

// FileStates has the metadata of working files at one moment, by path. It is nil for a path without a file.
type FileStates map[string]fs.FileInfo

// AddFileStates keeps the entries that states already has.
func AddFileStates(repo *gitrepo.Repository, states FileStates, paths ...string) {
	for _, path := range paths {
		if _, isKnown := states[path]; !isKnown {
			states[path], _ = repo.GetWorktree().Lstat(path) // After an error, any file at path counts as changed.
		}
	}
}

// ReadInventory reads each of paths, whatever Git assumes about it. With isStored it also stores the blobs.
func ReadInventory(ctx context.Context, repo *gitrepo.Repository, paths []string, isStored bool) (Inventory, error) {
	inventory := Inventory{Snapshot: FileStates{}}
	working, err := ExamineFiles(ctx, repo, paths, isStored)
	if err != nil {
		return inventory, err
	}
	committed, err := repo.Trees.LookUpFiles(repo.Head, paths)
	if err != nil {
		return inventory, err
	}
	for position, file := range working {
		versions := LocalVersions{committed[position], GetFile(file.staged), file.File, file.mayHaveDroppedContent}
		// The index of a file system that ignores letter case has the spelling of HEAD.
		if file.staged.IntentToAdd || file.staged.Mode == 0 && committed[position].Path != file.Path {
			versions.Staged = committed[position]
		}
		if versions.Staged.Mode.IsRegular() && file.hasContentOf(repo, versions.Staged.ID) {
			versions.Working.ID = versions.Staged.ID
		}
		inventory.Files, inventory.Snapshot[file.Path] = append(inventory.Files, versions), file.Info
	}
	if !isStored {
		return inventory, nil
	}
	return inventory, storeUnconvertedFiles(ctx, repo, inventory.Files)
}

// ListWorkingFiles returns the versions on disk.
func (i Inventory) ListWorkingFiles() []trees.File {
	return sliceutil.MapSlice(i.Files, func(versions LocalVersions) trees.File { return versions.Working })
}

// CommitInventory stores the versions of inventory on top of HEAD, without moving any ref. An edit that only
// the index has precedes the working file's. The result is the same until HEAD or one of the files changes.
func CommitInventory(ctx context.Context, repo *gitrepo.Repository, inventory Inventory, message string) (oid.ID, error) {
	head, err := repo.Objects.ReadCommit(repo.Head)
	if err != nil {
		return oid.Zero, err
	}
	var staged, final []trees.File
	savedAt := head.Committer.Time
	for _, versions := range inventory.Files {
		if versions.HasStagedOnlyEdit() {
			staged = append(staged, versions.Staged)
		}
		if !versions.HasStagedOnlyEdit() || versions.Working.ID != versions.Committed.ID {
			final = append(final, versions.Working)
		}
		if info := inventory.Snapshot[versions.Working.Path]; info != nil && info.ModTime().After(savedAt) && time.Since(info.ModTime()) > 0 {
			savedAt = info.ModTime()
		}
	}
	date := cmp.Or(os.Getenv("GIT_COMMITTER_DATE"), savedAt.Format(time.RFC3339))
	commit, tree := repo.Head, head.Tree
	for _, files := range [][]trees.File{staged, final} {
		newTree, err := repo.Trees.ReplaceFiles(tree, files)
		if err == nil && newTree != tree {
			commit, err = repo.GetCommitWriter().CreateDated(ctx, date, newTree, message, commit)
		}
		if tree = newTree; err != nil {
			return oid.Zero, err
		}
	}
	return commit, nil
}

// IndexByPath returns the last of files at each path.
func IndexByPath(files []trees.File) map[string]trees.File {
	filesByPath := make(map[string]trees.File, len(files))
	for _, file := range files {
		filesByPath[file.Path] = file
	}
	return filesByPath
}

// ListFilePaths returns the paths of files, in their order.
func ListFilePaths(files []trees.File) []string {
	return sliceutil.MapSlice(files, func(file trees.File) string { return file.Path })
}

// ReadStagedFiles returns the version that the index has of each of paths.
func ReadStagedFiles(repo *gitrepo.Repository, paths []string) ([]trees.File, error) {
	index, err := repo.Index.Read()
	files := make([]trees.File, len(paths))
	for position := 0; err == nil && position < len(paths); position++ {
		var entry gitindex.Entry
		entry, err = index.LookUp(paths[position], repo.Objects.ReadTree)
		files[position] = GetFile(entry)
	}
	return files, err
}
