package checkout

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"causal.example/causal/internal/chain/plans"
	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitcli"
)

// findOmittedFiles returns the paths of those of files that an update of index leaves out of a sparse checkout. It keeps a file on disk whose asset
// or sidecar stays there, outside the cone. An editor would otherwise generate another GUID for the asset, or delete the sidecar.
func findOmittedFiles(ctx context.Context, repo *gitrepo.Repository, index *gitindex.Index, files []trees.File) (map[string]bool, error) {
	if !snapshot.IsSparse(repo) {
		return nil, nil
	}
	isOmitted := map[string]bool{}
	cone, err := pathspec.ReadCone(repo)
	if errors.Is(err, pathspec.ErrSparsePatterns) {
		matched, err := runSparseCheckout(ctx, repo, repo.Git, files, "reapply")
		for position := 0; err == nil && position < len(files); position++ {
			isOmitted[files[position].Path] = matched.Find(files[position].Path).SkipWorktree
		}
		return isOmitted, err
	}
	isKept, hasKeptSidecar := map[string]bool{}, map[string]bool{}
	updated := snapshot.IndexByPath(files)
	for _, entry := range cone.ListEntriesOutside(index) {
		if _, isUpdated := updated[entry.Path]; !isUpdated && repo.IsOnDisk(entry.Path) {
			owner := filekey.GetGroupPath(entry.Path)
			isKept[entry.Path], hasKeptSidecar[owner] = true, hasKeptSidecar[owner] || plans.CanHaveGUID(entry.Path)
		}
	}
	for _, file := range files {
		isPartner := hasKeptSidecar[file.Path] || plans.CanHaveGUID(file.Path) && isKept[filekey.GetGroupPath(file.Path)]
		isOmitted[file.Path] = !cone.HasFile(file.Path) && (!isPartner || !file.Mode.IsRegular() || !repo.IsOnDisk(file.Path))
	}
	return isOmitted, err
}

// runSparseCheckout runs "git sparse-checkout" in an empty tree, with an index of files, and returns that index. In the
// working tree, Git would delete every tracked directory outside the cone that has only ignored files.
func runSparseCheckout(ctx context.Context, repo *gitrepo.Repository, git gitcli.Runner, files []trees.File, arguments ...string) (*gitindex.Index, error) {
	directory, err := os.MkdirTemp("", "git-causal-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	root, indexPath := filepath.Join(directory, "tree"), filepath.Join(directory, "index")
	git, err = snapshot.CreateFilterIndex(repo, inTemporaryTree(repo, git, root), indexPath, &gitindex.Index{}, files)
	if err := errors.Join(err, os.Mkdir(root, 0o777)); err != nil {
		return nil, err
	}
	if err := git.WithSetting("core.sparseCheckout", "true").Run(ctx, append([]string{"sparse-checkout"}, arguments...)...); err != nil {
		return nil, err
	}
	return gitindex.NewFile(indexPath).Read()
}
