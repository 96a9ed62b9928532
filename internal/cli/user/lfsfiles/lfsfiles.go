// Package lfsfiles finds the LFS files of commits, reads their contents and checks their attributes.
package lfsfiles

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/refdb"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/lfsstore"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/oid"
)

// GetLFSStore returns the store that lfs.storage names. With core.sharedRepository, it has the mode of Git's object directory.
func GetLFSStore(repo *gitrepo.Repository) lfsstore.Store {
	store := lfsstore.New(repo.CommonDirectory, repo.Config.Get("lfs.storage"))
	if sharing := repo.Config.Get("core.sharedrepository"); gitcli.IsTrue(sharing) && sharing != "umask" {
		if info, err := os.Stat(repo.Objects.GetDirectory()); err == nil {
			store.SharedMode = info.Mode() & (fs.ModePerm | fs.ModeSetgid)
		}
	}
	return store
}

// StartProgress is repo.StartProgress, or shows nothing if that is unset.
func StartProgress(repo *gitrepo.Repository, label string, totalSize int64) (counter io.Writer, finish func()) {
	if repo.StartProgress == nil {
		return io.Discard, func() {}
	}
	return repo.StartProgress(label, totalSize)
}

// PointerFile is a version of a file whose blob is an LFS pointer.
type PointerFile struct {
	trees.File
	Pointer lfspointer.Pointer
	// HasExtensions reports that Pointer.Size is not the size of the working file. See lfspointer.HasExtensions.
	HasExtensions bool
}

// SelectPointerFiles returns those of files whose blobs are in the clone and are pointers, in the same order.
func SelectPointerFiles(ctx context.Context, repo *gitrepo.Repository, files []trees.File) ([]PointerFile, error) {
	isSmall, err := repo.FindSmallBlobs(ctx, files, lfspointer.MaxSize)
	if err != nil {
		return nil, err
	}
	var selected []PointerFile
	for _, file := range files {
		if !isSmall[file.ID] || !file.Mode.IsRegular() {
			continue
		}
		content, err := repo.Objects.ReadBlob(file.ID)
		if err != nil {
			return nil, err
		}
		if pointer, isPointer := lfspointer.Parse(content); isPointer && pointer.Size > 0 {
			selected = append(selected, PointerFile{file, pointer, lfspointer.HasExtensions(content)})
		}
	}
	return selected, nil
}

// ListStagedFiles returns the versions in the index of the worktree with gitDirectory that differ from its HEAD. That of a delete or a conflict is absent.
func ListStagedFiles(ctx context.Context, repo *gitrepo.Repository, gitDirectory string) (files []trees.File, err error) {
	file, head := repo.Index, refdb.Head{Commit: repo.Head}
	if gitDirectory != repo.GitDirectory {
		file = gitindex.NewFile(filepath.Join(gitDirectory, "index"))
		refs := refdb.New(repo.Git.WithEnvironment("GIT_DIR="+gitDirectory), gitDirectory, repo.CommonDirectory, repo.Config.Get("extensions.refstorage") == "reftable")
		head, err = refs.ReadHead(ctx)
	}
	index, readError := file.Read()
	root, rootError := repo.Trees.GetRoot(head.Commit)
	if err := cmp.Or(err, readError, rootError); err != nil {
		return nil, err
	}
	differences, err := index.DiffTree(root, repo.Objects.ReadTree)
	for _, difference := range differences {
		if staged := difference.Staged; staged.Stage != 0 || !staged.Mode.IsBlob() && difference.Committed.Mode.IsBlob() {
			files = append(files, trees.File{Path: staged.Path})
		} else if staged.Mode.IsBlob() && !staged.IntentToAdd {
			files = append(files, trees.File{Path: staged.Path, Mode: staged.Mode, ID: staged.ID})
		}
	}
	return files, err
}

// ListPendingPointerFiles returns the versions that are staged, or that the commits after base add.
func ListPendingPointerFiles(ctx context.Context, repo *gitrepo.Repository, base oid.ID) ([]PointerFile, error) {
	files, err := ListStagedFiles(ctx, repo, repo.GitDirectory)
	if err != nil {
		return nil, err
	}
	if repo.Head != base {
		revisions := []string{repo.Head.String()}
		if !base.IsZero() {
			revisions = append(revisions, "^"+base.String())
		}
		committed, err := gitrepo.ListCommittedFiles(ctx, repo.Git, revisions...)
		if err != nil {
			return nil, err
		}
		files = append(files, committed...)
	}
	return SelectPointerFiles(ctx, repo, files)
}

// ListUnpushedPointerFiles returns the versions in every worktree's index, and in every commit that
// the remote's branches lack and that a ref, a worktree's HEAD, a reflog or a stash entry reaches.
func ListUnpushedPointerFiles(ctx context.Context, repo *gitrepo.Repository) ([]PointerFile, error) {
	files, err := gitrepo.ListCommittedFiles(ctx, repo.Git, "--all", "--reflog", "--not", "--remotes="+repo.Remote)
	if err != nil {
		return nil, err
	}
	worktrees, err := os.ReadDir(filepath.Join(repo.CommonDirectory, "worktrees"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	gitDirectories := []string{repo.CommonDirectory}
	for _, worktree := range worktrees {
		if worktree.IsDir() {
			gitDirectories = append(gitDirectories, filepath.Join(repo.CommonDirectory, "worktrees", worktree.Name()))
		}
	}
	for _, gitDirectory := range gitDirectories {
		staged, err := ListStagedFiles(ctx, repo, gitDirectory)
		if err != nil {
			return nil, err
		}
		files = append(files, staged...)
	}
	return SelectPointerFiles(ctx, repo, files)
}

// ListCheckoutPointers returns the LFS files that a checkout of target over source writes, and fetches its blobs.
func ListCheckoutPointers(ctx context.Context, repo *gitrepo.Repository, source, target oid.ID) ([]PointerFile, error) {
	cone, err := pathspec.ReadCone(repo)
	if err != nil {
		return nil, err
	}
	files, err := gittransfer.ListCheckoutFiles(repo, cone, source, target)
	if err != nil || len(files) == 0 {
		return nil, err
	}
	if err := gittransfer.FetchMissingBlobs(ctx, repo, files); err != nil {
		return nil, err
	}
	return SelectPointerFiles(ctx, repo, files)
}
