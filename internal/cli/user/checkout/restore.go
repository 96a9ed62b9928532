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
// replaced, and removes the paths that it lacks. It clears their conflicts.
func RestoreFiles(ctx context.Context, repo *gitrepo.Repository, tree oid.ID, replaced snapshot.Inventory) error {
	return restoreFiles(ctx, repo, tree, replaced, false)
}

// restoreFiles also writes files outside a sparse checkout. For needsContent, see treeWrite.
func restoreFiles(ctx context.Context, repo *gitrepo.Repository, tree oid.ID, replaced snapshot.Inventory, needsContent bool) error {
	write, isAdded := treeWrite{tree: tree, states: replaced.Snapshot, needsContent: needsContent}, map[string]bool{}
	for _, path := range snapshot.ListFilePaths(replaced.ListWorkingFiles()) {
		file, err := repo.Trees.LookUpInTree(tree, path)
		if err != nil {
			return err
		}
		if file.Path != path {
			write.addFile(trees.File{Path: path})
		}
		if !isAdded[file.Path] {
			isAdded[file.Path] = true
			write.addFile(file)
			snapshot.AddFileStates(repo, write.states, file.Path)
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
	write := treeWrite{states: replaced.Snapshot}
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

// WriteFiles gives the index and the working tree the entries of files in place of replaced. They are writable.
// It fails instead of writing a placeholder.
func WriteFiles(ctx context.Context, repo *gitrepo.Repository, files []trees.File, replaced snapshot.Inventory) error {
	tree, err := repo.Trees.ReplaceInCommit(repo.Head, files)
	if err != nil {
		return err
	}
	return restoreFiles(ctx, repo, tree, replaced, true)
}
