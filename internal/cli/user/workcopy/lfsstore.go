package workcopy

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// LFSStore is the directory in which Git LFS keeps a clone's objects.
type LFSStore struct{ Directory string }

// GetLFSStore returns the store that lfs.storage names.
func (c *Copy) GetLFSStore() LFSStore {
	directory := cmp.Or(c.Config.Get("lfs.storage"), "lfs")
	if !filepath.IsAbs(directory) {
		directory = filepath.Join(c.CommonDirectory, directory)
	}
	return LFSStore{directory}
}

func (s LFSStore) getPath(pointer lfspointer.Pointer) string {
	return filepath.Join(s.Directory, "objects", pointer.OID[:2], pointer.OID[2:4], pointer.OID)
}

// HasObject reports whether the store has pointer's object.
func (s LFSStore) HasObject(pointer lfspointer.Pointer) bool {
	_, err := os.Stat(s.getPath(pointer))
	return err == nil
}

// OpenObject opens pointer's object for reading.
func (s LFSStore) OpenObject(pointer lfspointer.Pointer) (*os.File, error) {
	return os.Open(s.getPath(pointer))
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
	path, temporaryDirectory := s.getPath(pointer), filepath.Join(s.Directory, "tmp")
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
	return os.Remove(s.getPath(pointer))
}

// PointerFile is a version of a file whose blob is an LFS pointer.
type PointerFile struct {
	File
	Pointer lfspointer.Pointer
	// blobSize is the size of the pointer file itself.
	blobSize int64
	// hasExtensions reports that Pointer.Size is not the size of the working file. See lfspointer.HasExtensions.
	hasExtensions bool
}

// acceptsSize reports whether a checkout of the file's content can have size bytes.
func (f PointerFile) acceptsSize(size int64) bool { return f.hasExtensions || size == f.Pointer.Size }

// SelectPointerFiles returns those of files whose blobs are in the clone and are pointers, in the same order.
func (c *Copy) SelectPointerFiles(ctx context.Context, files []File) ([]PointerFile, error) {
	isSmall, err := c.findSmallBlobs(ctx, files, lfspointer.MaxSize)
	if err != nil {
		return nil, err
	}
	var selected []PointerFile
	for _, file := range files {
		if !isSmall[file.ID] || !file.Mode.IsRegular() {
			continue
		}
		content, err := c.objects.read(c.Git, file.ID, object.TypeBlob)
		if err != nil {
			return nil, err
		}
		if pointer, isPointer := lfspointer.Parse(content); isPointer && pointer.Size > 0 {
			selected = append(selected, PointerFile{file, pointer, int64(len(content)), lfspointer.HasExtensions(content)})
		}
	}
	return selected, nil
}

// findSmallBlobs returns the blobs of regular files that are in the clone and have at most maxSize bytes.
func (c *Copy) findSmallBlobs(ctx context.Context, files []File, maxSize int) (map[oid.ID]bool, error) {
	var blobs []oid.ID
	for _, file := range files {
		if file.Mode.IsRegular() {
			blobs = append(blobs, file.ID)
		}
	}
	filter := "--filter=blob:limit=" + strconv.Itoa(maxSize+1)
	return c.findLocalObjects(ctx, blobs, "--objects", filter, "--filter-provided-objects")
}

// findLocalObjects returns those of ids that are in the clone and that rev-list prints with options. It fetches none.
func (c *Copy) findLocalObjects(ctx context.Context, ids []oid.ID, options ...string) (map[oid.ID]bool, error) {
	isLocal := map[oid.ID]bool{}
	if len(ids) == 0 {
		return isLocal, nil
	}
	arguments := []string{"rev-list", "--no-object-names", "--missing=allow-any", "--ignore-missing"}
	arguments = append(append(arguments, options...), "--stdin")
	found, err := readIDs(ctx, c.Git.WithInput(formatIDLines(ids)), arguments...)
	for _, id := range found {
		isLocal[id] = true
	}
	return isLocal, err
}

func formatIDLines(ids []oid.ID) string {
	var lines strings.Builder
	for _, id := range ids {
		lines.WriteString(id.String() + "\n")
	}
	return lines.String()
}

// listCommittedFiles returns the versions that the commits of revisions add, with the oldest commit's first.
func listCommittedFiles(ctx context.Context, git gitcli.Runner, revisions ...string) ([]File, error) {
	arguments := append([]string{"log", "--format=", "--topo-order", "--reverse", "--no-show-signature",
		"--diff-merges=first-parent"}, rawDiffOptions...)
	return listNewFiles(ctx, git.WithSetting("log.showRoot", "true"), append(append(arguments, revisions...), "--"))
}

var rawDiffOptions = []string{"--raw", "-z", "--no-abbrev", "--no-renames"}

// listNewFiles runs a command that prints a raw diff, and returns its new side.
func listNewFiles(ctx context.Context, git gitcli.Runner, arguments []string) ([]File, error) {
	output, err := git.Read(ctx, arguments...)
	if err != nil {
		return nil, err
	}
	differences, err := parseRawDiff(output)
	files := make([]File, len(differences))
	for index, difference := range differences {
		files[index] = difference.New
	}
	return files, err
}

func (c *Copy) listStagedFiles(ctx context.Context, gitDirectory string) ([]File, error) {
	git := c.Git.WithEnvironment("GIT_DIR="+gitDirectory, "GIT_INDEX_FILE="+filepath.Join(gitDirectory, "index"))
	return listNewFiles(ctx, git, append([]string{"diff", "--cached", "--ignore-submodules=all"}, rawDiffOptions...))
}

// ListPendingPointerFiles returns the versions that are staged, or that the commits after base add.
func (c *Copy) ListPendingPointerFiles(ctx context.Context, base oid.ID) ([]PointerFile, error) {
	files, err := c.listStagedFiles(ctx, c.gitDirectory)
	if err != nil {
		return nil, err
	}
	if c.Head != base {
		revisions := []string{c.Head.String()}
		if !base.IsZero() {
			revisions = append(revisions, "^"+base.String())
		}
		committed, err := listCommittedFiles(ctx, c.Git, revisions...)
		if err != nil {
			return nil, err
		}
		files = append(files, committed...)
	}
	return c.SelectPointerFiles(ctx, files)
}

// ListUnpushedPointerFiles returns the versions in every worktree's index, and in every commit that
// the remote's branches lack and that a ref, a worktree's HEAD, a reflog or a stash entry reaches.
func (c *Copy) ListUnpushedPointerFiles(ctx context.Context) ([]PointerFile, error) {
	files, err := listCommittedFiles(ctx, c.Git, "--all", "--reflog", "--not", "--remotes="+c.Remote)
	if err != nil {
		return nil, err
	}
	worktrees, err := os.ReadDir(filepath.Join(c.CommonDirectory, "worktrees"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	gitDirectories := []string{c.CommonDirectory}
	for _, worktree := range worktrees {
		if worktree.IsDir() {
			gitDirectories = append(gitDirectories, filepath.Join(c.CommonDirectory, "worktrees", worktree.Name()))
		}
	}
	for _, gitDirectory := range gitDirectories {
		staged, err := c.listStagedFiles(ctx, gitDirectory)
		if err != nil {
			return nil, err
		}
		files = append(files, staged...)
	}
	return c.SelectPointerFiles(ctx, files)
}
