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
	"strconv"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/oid"
)

// LFSStore is the directory in which Git LFS keeps a clone's objects.
type LFSStore struct{ Directory string }

// GetLFSStore returns the store that lfs.storage names.
func GetLFSStore(repo *gitrepo.Repository) LFSStore {
	directory := cmp.Or(repo.Config.Get("lfs.storage"), "lfs")
	if !filepath.IsAbs(directory) {
		directory = filepath.Join(repo.CommonDirectory, directory)
	}
	return LFSStore{directory}
}

func (s LFSStore) GetPath(pointer lfspointer.Pointer) string {
	return filepath.Join(s.Directory, "objects", pointer.OID[:2], pointer.OID[2:4], pointer.OID)
}

// HasObject reports whether the store has pointer's object.
func (s LFSStore) HasObject(pointer lfspointer.Pointer) bool {
	_, err := os.Stat(s.GetPath(pointer))
	return err == nil
}

// OpenObject opens pointer's object for reading.
func (s LFSStore) OpenObject(pointer lfspointer.Pointer) (*os.File, error) {
	return os.Open(s.GetPath(pointer))
}

// ListObjects returns all objects in the store.
func (s LFSStore) ListObjects() ([]lfspointer.Pointer, error) {
	var pointers []lfspointer.Pointer
	err := filepath.WalkDir(filepath.Join(s.Directory, "objects"), func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || !lfspointer.IsValidOID(entry.Name()) {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			pointers = append(pointers, lfspointer.Pointer{OID: entry.Name(), Size: info.Size()})
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return pointers, err
}

// AddObject stores what write produces as pointer's object, unless write fails.
func (s LFSStore) AddObject(pointer lfspointer.Pointer, write func(io.Writer) error) error {
	path, temporaryDirectory := s.GetPath(pointer), filepath.Join(s.Directory, "tmp")
	if err := errors.Join(os.MkdirAll(temporaryDirectory, 0o777), os.MkdirAll(filepath.Dir(path), 0o777)); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(temporaryDirectory, pointer.OID+"-"+strconv.Itoa(os.Getpid())))
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(write(file), file.Close()); err != nil {
		return err
	}
	return atomicfile.Rename(file.Name(), path)
}

// RemoveObject deletes pointer's object.
func (s LFSStore) RemoveObject(pointer lfspointer.Pointer) error {
	return os.Remove(s.GetPath(pointer))
}

// PointerFile is a version of a file whose blob is an LFS pointer.
type PointerFile struct {
	gitrepo.File
	Pointer lfspointer.Pointer
	// BlobSize is the size of the pointer file itself.
	BlobSize int64
	// HasExtensions reports that Pointer.Size is not the size of the working file. See lfspointer.HasExtensions.
	HasExtensions bool
}

// AcceptsSize reports whether a checkout of the file's content can have size bytes.
func (f PointerFile) AcceptsSize(size int64) bool { return f.HasExtensions || size == f.Pointer.Size }

// SelectPointerFiles returns those of files whose blobs are in the clone and are pointers, in the same order.
func SelectPointerFiles(ctx context.Context, repo *gitrepo.Repository, files []gitrepo.File) ([]PointerFile, error) {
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
			selected = append(selected, PointerFile{file, pointer, int64(len(content)), lfspointer.HasExtensions(content)})
		}
	}
	return selected, nil
}

func ListStagedFiles(ctx context.Context, repo *gitrepo.Repository, gitDirectory string) ([]gitrepo.File, error) {
	git := repo.Git.WithEnvironment("GIT_DIR="+gitDirectory, "GIT_INDEX_FILE="+filepath.Join(gitDirectory, "index"))
	return gitrepo.ListNewFiles(ctx, git, append([]string{"diff", "--cached", "--ignore-submodules=all"}, gitrepo.RawDiffOptions...))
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
	cone, err := pathspec.ReadCone(ctx, repo)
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
