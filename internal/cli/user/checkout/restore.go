package checkout

import (
	"context"
	"fmt"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/oid"
)

// RestoreFiles gives the index and the working tree the entries that tree has for the paths of
// replaced, whose blobs must be stored, and removes the paths that it lacks. It clears their conflicts.
func RestoreFiles(ctx context.Context, repo *gitrepo.Repository, tree oid.ID, replaced snapshot.Inventory) error {
	return restoreFiles(ctx, repo, treeWrite{tree: tree, stored: replaced}, snapshot.ListFilePaths(replaced.ListWorkingFiles()))
}

// restoreFiles adds the versions of paths in write.tree to write, also those outside a sparse checkout, and applies it.
func restoreFiles(ctx context.Context, repo *gitrepo.Repository, write treeWrite, paths []string) error {
	isAdded := map[string]bool{}
	for _, path := range paths {
		file, err := repo.Trees.LookUpInTree(write.tree, path)
		if err != nil {
			return err
		}
		if file.Path != path {
			write.addFile(trees.File{Path: path})
		}
		if !isAdded[file.Path] {
			isAdded[file.Path] = true
			write.addFile(file)
		}
	}
	return applyWrite(ctx, repo, write)
}

// RestoreConflicts gives each unmerged file of replaced this branch's version, or the other side's if only that has one.
// The conflicts stay in the index.
func RestoreConflicts(ctx context.Context, repo *gitrepo.Repository, replaced snapshot.Inventory) error {
	unmerged, err := snapshot.ListUnmerged(repo)
	if err != nil {
		return err
	}
	write := treeWrite{stored: replaced}
	for _, path := range snapshot.ListFilePaths(replaced.ListWorkingFiles()) {
		file := unmerged[path].Ours
		if file.IsAbsent() {
			file = unmerged[path].Theirs
		}
		if file.IsAbsent() {
			return fmt.Errorf("neither side of a conflict has a version of %q", path)
		}
		write.files = append(write.files, file)
	}
	return applyWrite(ctx, repo, write)
}

// WriteFiles gives the index and the working tree the entries of files. They are writable.
// It fails instead of writing a placeholder.
func WriteFiles(ctx context.Context, repo *gitrepo.Repository, files []trees.File) error {
	tree, err := repo.Trees.ReplaceInCommit(repo.Head, files)
	if err != nil {
		return err
	}
	return restoreFiles(ctx, repo, treeWrite{tree: tree, needsContent: true}, snapshot.ListFilePaths(files))
}
