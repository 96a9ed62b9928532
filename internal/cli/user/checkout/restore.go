package checkout

import (
	"context"
	"maps"
	"slices"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// RestoreFiles gives the index and the working tree the entries that tree has for the paths of
// replaced, and removes the paths that it lacks. It clears their conflicts.
func RestoreFiles(ctx context.Context, repo *gitrepo.Repository, tree oid.ID, replaced snapshot.Inventory) error {
	return restoreFilesWith(ctx, repo, tree, replaced, func(git gitcli.Runner) gitcli.Runner { return git })
}

// restoreFilesWith is RestoreFiles with the runner that ConfigureGit returns for the checkout.
func restoreFilesWith(ctx context.Context, repo *gitrepo.Repository, tree oid.ID, replaced snapshot.Inventory, configureGit func(gitcli.Runner) gitcli.Runner) error {
	var absent []gitrepo.File
	present := map[string]gitrepo.File{}
	for _, path := range snapshot.ListFilePaths(replaced.ListWorkingFiles()) {
		file, err := repo.LookUpInTree(tree, path)
		if err != nil {
			return err
		}
		if file.IsAbsent() || file.Path != path {
			absent = append(absent, gitrepo.File{Path: path})
		}
		if !file.IsAbsent() {
			present[file.Path] = file
			snapshot.AddFileStates(repo, replaced.Snapshot, file.Path)
		}
	}
	return applyWrite(ctx, repo, treeWrite{tree: tree, snapshot: replaced.Snapshot, checkOut: func(git gitcli.Runner) ([]gitrepo.File, error) {
		if err := snapshot.SetIndexEntries(ctx, git, absent); err != nil {
			return nil, err
		}
		return slices.AppendSeq(absent, maps.Values(present)), checkOutFiles(ctx, configureGit(git), slices.Collect(maps.Values(present)))
	}})
}

// checkOutFiles stages and writes files, also those outside a sparse checkout.
func checkOutFiles(ctx context.Context, git gitcli.Runner, files []gitrepo.File) error {
	if err := snapshot.SetIndexEntries(ctx, git, files); err != nil || len(files) == 0 {
		return err
	}
	return git.WithInput(gitcli.JoinFields(snapshot.ListFilePaths(files))).Run(ctx, "checkout-index", "--force", "--index", "-z", "--stdin")
}

// RestoreConflicts gives each unmerged file of replaced this branch's version, or the other side's if only that has one.
// The conflicts stay in the index.
func RestoreConflicts(ctx context.Context, repo *gitrepo.Repository, replaced snapshot.Inventory) error {
	unmerged, err := snapshot.ListUnmerged(ctx, repo)
	if err != nil {
		return err
	}
	return applyWrite(ctx, repo, treeWrite{snapshot: replaced.Snapshot, checkOut: func(git gitcli.Runner) (files []gitrepo.File, _ error) {
		for _, path := range snapshot.ListFilePaths(replaced.ListWorkingFiles()) {
			side, file := "--ours", unmerged[path].Ours
			if file.IsAbsent() {
				side, file = "--theirs", unmerged[path].Theirs
			}
			if err := git.Run(ctx, "checkout", "--quiet", side, "--", ":(literal)"+path); err != nil {
				return nil, err
			}
			files = append(files, file)
		}
		return files, nil
	}})
}

// MakeWritable undoes the read-only mode of those of paths that are on disk.
func MakeWritable(repo *gitrepo.Repository, paths []string) error {
	return repo.GetWorktree().MakeWritable(paths)
}

// WriteFiles gives the index and the working tree the entries of files in place of replaced, and makes them writable.
// It fails instead of writing a placeholder.
func WriteFiles(ctx context.Context, repo *gitrepo.Repository, files []gitrepo.File, replaced snapshot.Inventory) error {
	tree, err := repo.ReplaceInCommit(ctx, repo.Head, files)
	if err != nil {
		return err
	}
	if err := restoreFilesWith(ctx, repo, tree, replaced, lfsfiles.WithSmudge); err != nil {
		return err
	}
	return MakeWritable(repo, snapshot.ListFilePaths(files))
}
