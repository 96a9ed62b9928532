package checkout

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitcli"
)

// keepEntriesOutsideCone makes each checked-out file outside the cone, except those in updated, look edited in the temporary
// tree of git. Git would otherwise set its bit skip-worktree, which hides a delete and drops the file's status.
func keepEntriesOutsideCone(ctx context.Context, repo *gitrepo.Repository, git gitcli.Runner, updated snapshot.FileStates) (keptPaths []string, _ error) {
	if !snapshot.IsSparse(repo) {
		return nil, nil
	}
	cone, err := pathspec.ReadCone(ctx, repo)
	if errors.Is(err, pathspec.ErrSparsePatterns) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	indexed, err := repo.GetWorktree().ListIndexedFiles(func(file worktree.IndexedFile) bool {
		_, isUpdated := updated[file.Path]
		return file.HasFileStatus() && !isUpdated && !cone.HasFile(file.Path)
	})
	if err != nil || len(indexed) == 0 {
		return nil, err
	}
	// A file at the path of an omitted entry would clear that bit.
	files, err := listCheckedOutFiles(ctx, git)
	for index := 0; index < len(files) && err == nil; index++ {
		if _, isKept := indexed[files[index].Path]; isKept {
			keptPaths = append(keptPaths, files[index].Path)
			err = os.MkdirAll(filepath.Join(git.Directory, filepath.FromSlash(files[index].Path)), 0o777)
		}
	}
	return keptPaths, err
}

// checkOutPartners writes, in the temporary tree of git, those of files that are on disk as the asset or the sidecar of one of
// keptPaths. Git omits them, and an editor would then generate another GUID for the asset, or delete the sidecar.
func checkOutPartners(ctx context.Context, repo *gitrepo.Repository, git gitcli.Runner, files []gitrepo.File, keptPaths []string) error {
	isKept, hasKeptSidecar := map[string]bool{}, map[string]bool{}
	for _, path := range keptPaths {
		if repo.IsOnDisk(path) {
			isKept[path] = true
			hasKeptSidecar[filekey.GetGroupPath(path)] = hasKeptSidecar[filekey.GetGroupPath(path)] || chain.CanHaveGUID(path)
		}
	}
	var paths []string
	for _, file := range files {
		isPartner := hasKeptSidecar[file.Path] || chain.CanHaveGUID(file.Path) && isKept[filekey.GetGroupPath(file.Path)]
		if isPartner && file.Mode.IsRegular() && repo.IsOnDisk(file.Path) {
			paths = append(paths, file.Path)
		}
	}
	if len(paths) == 0 {
		return nil
	}
	// The setting keeps the attributes files, which are written only for the filters, from counting as checked out.
	git = git.WithSetting("sparse.expectFilesOutsideOfPatterns", "true")
	if err := checkOutIndexedFiles(ctx, git, lfsfiles.ListAttributesPaths(paths), "--force"); err != nil {
		return err
	}
	git = git.WithInput(gitcli.JoinFields(paths))
	if err := git.Run(ctx, "update-index", "--no-skip-worktree", "-z", "--stdin"); err != nil {
		return err
	}
	return git.Run(ctx, "checkout-index", "--index", "--force", "-z", "--stdin")
}

// checkOutOmittedAttributes writes the attributes files that apply to paths and that the sparse checkout
// omits. Git 2.39 does not read those from the index, and would store an LFS file as a plain blob.
func checkOutOmittedAttributes(ctx context.Context, repo *gitrepo.Repository, paths []string) error {
	if !snapshot.IsSparse(repo) {
		return nil
	}
	cone, err := pathspec.ReadCone(ctx, repo)
	if errors.Is(err, pathspec.ErrSparsePatterns) {
		return nil
	}
	if err != nil {
		return err
	}
	paths = slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return cone.HasFile(path) || !repo.IsOnDisk(path) })
	files, err := repo.LookUpFiles(repo.Head, lfsfiles.ListAttributesPaths(paths))
	files = slices.DeleteFunc(files, func(file gitrepo.File) bool {
		return file.IsAbsent() || cone.HasFile(file.Path) || repo.IsOnDisk(file.Path)
	})
	if err != nil || len(files) == 0 {
		return err
	}
	// The index may have lost one to a staged move.
	return checkOutIndexedFiles(ctx, repo.Git, snapshot.ListFilePaths(files))
}

// checkOutIndexedFiles writes those of paths that the index has, also outside the cone, and leaves the index unchanged.
func checkOutIndexedFiles(ctx context.Context, git gitcli.Runner, paths []string, options ...string) error {
	staged, err := git.Read(ctx, append([]string{"--literal-pathspecs", "ls-files", "-z", "--"}, paths...)...)
	if err != nil {
		return err
	}
	return git.WithInput(staged).Run(ctx, append([]string{"checkout-index", "--ignore-skip-worktree-bits", "-z"}, append(options, "--stdin")...)...)
}
