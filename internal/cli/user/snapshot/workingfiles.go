package snapshot

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/attributes"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/lfsstore"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/gitattr"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// maxReadAttempts is the number of times that a file is read while it changes.
const maxReadAttempts = 3

// WorkingFile is the entry that staging a path would store, which is absent unless the path is a file or a symbolic link.
type WorkingFile struct {
	trees.File
	// Info is from before the file was read, and was unchanged after that. It is nil if nothing is at the path.
	Info fs.FileInfo

	staged gitindex.Entry
	// unwrittenBlob is the blob if it is known and the object database may lack it.
	unwrittenBlob []byte
	// mayHaveDroppedContent reports a file with a customConversion whose size has changed since it was staged.
	// Like Git, a scan takes it for modified even if its blob is the same.
	mayHaveDroppedContent bool
	err                   error
}

// ExamineFiles reads each of paths, whatever its flags in the index. With isStored it also stores the blobs and LFS objects.
// LFS content is read at most once per process and save, or twice if a call with isStored follows one without.
func ExamineFiles(ctx context.Context, repo *gitrepo.Repository, paths []string, isStored bool) ([]WorkingFile, error) {
	if len(paths) == 0 {
		return nil, nil
	}
	index, err := repo.Index.Read()
	if err != nil {
		return nil, err
	}
	for attempt := 1; ; attempt++ {
		files, err := hashFiles(ctx, repo, index, paths, isStored)
		if position := slices.IndexFunc(files, func(file WorkingFile) bool { return file.err != nil }); err == nil && position >= 0 {
			err = fmt.Errorf("read %q: %w", files[position].Path, files[position].err)
		}
		if !errors.Is(err, lfsstore.ErrFileChanged) || attempt == maxReadAttempts {
			return files, err
		}
	}
}

// StoreLFSContent stores the LFS objects of paths, so that no later call reads those files. It stores no
// blob, so the object database still shows whether a version is new. ExamineFiles reports any error.
func StoreLFSContent(ctx context.Context, repo *gitrepo.Repository, paths []string) {
	if len(paths) == 0 {
		return
	}
	index, err := repo.Index.Read()
	if err != nil {
		return
	}
	hasher, err := newFileHasher(repo, index, true)
	if err != nil {
		return
	}
	worktree.RunInParallel(len(paths), func(position int) {
		if conversion, _ := hasher.findConversion(paths[position]); conversion == LFSConversion {
			_ = hasher.hashFile(ctx, &WorkingFile{File: trees.File{Path: paths[position]}})
		}
	})
}

// ReadWorkingFiles returns only the entries of ExamineFiles.
func ReadWorkingFiles(ctx context.Context, repo *gitrepo.Repository, paths []string, isStored bool) ([]trees.File, error) {
	examined, err := ExamineFiles(ctx, repo, paths, isStored)
	if err != nil {
		return nil, err
	}
	return sliceutil.MapSlice(examined, func(file WorkingFile) trees.File { return file.File }), nil
}

// Conversion is how Git makes a blob of a file.
type Conversion int

const (
	noConversion Conversion = iota
	// lineEndConversion changes no content without a carriage return.
	lineEndConversion
	// LFSConversion is the standard filter of Git LFS, which package lfsstore implements.
	LFSConversion
	// customConversion is another filter than that of Git LFS. It may drop content, such as the outputs of a notebook.
	customConversion
	otherConversion
)

// NewConversionFinder returns a function that finds a path's conversion, given the attributes files that readFile supplies.
func NewConversionFinder(repo *gitrepo.Repository, readFile attributes.ReadFunc) (func(path string) (Conversion, error), error) {
	resolver, err := attributes.NewResolver(repo.Config, repo.Root, repo.CommonDirectory, readFile, "filter", "ident", "working-tree-encoding", "text", "crlf", "eol")
	hasStandardLFS := strings.TrimSuffix(repo.Config.Get("filter.lfs.process"), " --skip") == "git-lfs filter-process" && !lfsstore.HasExtensions(repo.Config)
	convertsByDefault := repo.Config.IsTrue("core.autocrlf")
	isSpecified := func(state gitattr.State) bool { return state != gitattr.Unspecified }
	return func(path string) (Conversion, error) {
		states, err := resolver.Lookup(path)
		if err != nil {
			return otherConversion, err
		}
		isUsed := func(state gitattr.State) bool { return isSpecified(state) && state != gitattr.Unset }
		switch filter, text := states[0], states[3]; {
		case filter == "=lfs" && hasStandardLFS && !isUsed(states[2]):
			return LFSConversion, nil
		case filter != "=lfs" && isUsed(filter):
			return customConversion, nil
		case slices.ContainsFunc(states[:3], isUsed):
			return otherConversion, nil
		case text != gitattr.Unset && (convertsByDefault || slices.ContainsFunc(states[3:], isSpecified)):
			return lineEndConversion, nil
		}
		return noConversion, nil
	}, err
}

// fileHasher computes the blobs that need no Git process.
type fileHasher struct {
	repo           *gitrepo.Repository
	index          *gitindex.Index
	findConversion func(path string) (Conversion, error)
	isStored       bool
	// hasExecutableBit and hasSymlinks are properties of the file system.
	hasExecutableBit, hasSymlinks bool
}

func newFileHasher(repo *gitrepo.Repository, index *gitindex.Index, isStored bool) (fileHasher, error) {
	findConversion, err := NewConversionFinder(repo, attributes.ReadFromDisk(repo.Root, ReadIndexedAttributes(repo, index)))
	isEnabled := func(key string) bool { return gitcli.IsTrue(cmp.Or(repo.Config.Get(key), "true")) }
	return fileHasher{repo, index, findConversion, isStored, isEnabled("core.filemode"), isEnabled("core.symlinks")}, err
}

// getMode returns the mode that Git stages for a file with info whose entry has stagedMode, or 0 if it stages none.
func (h fileHasher) getMode(info fs.FileInfo, stagedMode object.Mode) object.Mode {
	switch {
	case info.Mode()&fs.ModeSymlink != 0 || info.Mode().IsRegular() && stagedMode == object.ModeSymlink && !h.hasSymlinks:
		return object.ModeSymlink
	case !info.Mode().IsRegular():
		return 0
	case h.hasExecutableBit && info.Mode()&0o100 != 0 || !h.hasExecutableBit && stagedMode == object.ModeExecutable:
		return object.ModeExecutable
	}
	return object.ModeFile
}

// hashFiles reports a file that cannot be read, or that changes meanwhile, in that file's err.
func hashFiles(ctx context.Context, repo *gitrepo.Repository, index *gitindex.Index, paths []string, isStored bool) ([]WorkingFile, error) {
	hasher, err := newFileHasher(repo, index, isStored)
	if err != nil {
		return nil, err
	}
	files := make([]WorkingFile, len(paths))
	worktree.RunInParallel(len(paths), func(position int) {
		files[position].Path = paths[position]
		files[position].err = hasher.hashFile(ctx, &files[position])
	})
	var filtered []*WorkingFile
	var blobs [][]byte
	for position := range files {
		if file := &files[position]; file.err == nil && !file.IsAbsent() && file.ID.IsZero() {
			filtered = append(filtered, file)
		} else if file.err == nil && isStored && file.unwrittenBlob != nil {
			blobs = append(blobs, file.unwrittenBlob)
		}
	}
	if len(blobs) > 0 {
		_, err = repo.Objects.Write(object.TypeBlob, blobs...)
	}
	return files, cmp.Or(err, ctx.Err(), hasher.hashThroughGit(ctx, filtered))
}

// hashFile leaves the ID of a file zero if only Git can compute it.
func (h fileHasher) hashFile(ctx context.Context, file *WorkingFile) error {
	info, err := h.repo.GetWorktree().Lstat(file.Path)
	if worktree.MayExist(err) && err != nil {
		return err
	}
	if file.staged, err = h.index.LookUp(file.Path, h.repo.Objects.ReadTree); err != nil || info == nil {
		return err
	}
	if file.Info, file.Mode = info, h.getMode(info, file.staged.Mode); file.IsAbsent() {
		return nil
	}
	conversion := noConversion
	if file.Mode.IsRegular() {
		if conversion, err = h.findConversion(file.Path); err != nil {
			return err
		}
	}
	if conversion == LFSConversion && h.findKnownPointer(file) {
		return nil
	}
	worktree.WaitForNextTick(info)
	var pointer []byte
	switch absolutePath := h.repo.GetAbsolutePath(file.Path); {
	case conversion == otherConversion, conversion == customConversion:
		recordedSize := file.staged.Stat.Size
		file.mayHaveDroppedContent = conversion == customConversion && recordedSize != 0 && recordedSize != uint32(info.Size())
		return nil
	case conversion == LFSConversion:
		clean := lfsstore.HashFile
		if h.isStored {
			clean = lfsfiles.GetLFSStore(h.repo).AddFile
		}
		var cleaned lfsstore.CleanedFile
		progress, finish := lfsfiles.StartProgress(h.repo, "Reading "+explain.FormatName(file.Path), info.Size())
		cleaned, err = clean(ctx, absolutePath, progress)
		finish()
		if file.unwrittenBlob = append([]byte{}, cleaned.Blob...); !cleaned.IsPlaceholder {
			pointer = cleaned.Blob
		}
	case info.Mode()&fs.ModeSymlink != 0:
		var target string
		target, err = os.Readlink(absolutePath)
		file.unwrittenBlob = []byte(filepath.ToSlash(target))
	default:
		id, hasCarriageReturn, err := hashRawFile(absolutePath, info.Size())
		if err != nil || conversion == lineEndConversion && hasCarriageReturn || h.isStored && id != file.staged.ID {
			return err
		}
		file.ID = id
	}
	if err == nil && file.ID.IsZero() {
		file.ID, err = object.ComputeID(object.TypeBlob, file.unwrittenBlob)
	}
	if err != nil {
		return err
	}
	return h.recordUnlessChanged(file, pointer)
}

// findKnownPointer sets the ID of an LFS file that has not changed since this process or Git read it, and reports whether it did.
func (h fileHasher) findKnownPointer(file *WorkingFile) bool {
	known := h.repo.Observations.Find(file.Path, file.Info)
	if known.Pointer == nil && file.staged.Stat.Matches(gitindex.NewStat(file.Info)) && !h.index.IsRacy(file.staged) {
		known.ID, known.Pointer = file.staged.ID, ReadLocalPointer(h.repo, file.staged.ID)
	}
	pointer, isPointer := lfspointer.Parse(known.Pointer)
	if !isPointer || known.IsProvisional || pointer.Size != file.Info.Size() || h.isStored && !lfsfiles.GetLFSStore(h.repo).HasObject(pointer) {
		return false
	}
	if file.ID = known.ID; file.ID != file.staged.ID {
		file.unwrittenBlob = known.Pointer
	}
	return true
}

// ReadLocalPointer returns the content of blob if the clone has it and it is small enough for a pointer. It never fetches.
func ReadLocalPointer(repo *gitrepo.Repository, blob oid.ID) []byte {
	if !repo.Objects.Has(blob) {
		return nil
	}
	if prefix, size, err := repo.Objects.ReadBlobPrefix(blob, lfspointer.MaxSize); err == nil && size <= lfspointer.MaxSize {
		return prefix
	}
	return nil
}

func (h fileHasher) recordUnlessChanged(file *WorkingFile, pointer []byte) error {
	info, err := os.Lstat(h.repo.GetAbsolutePath(file.Path))
	if err != nil || gitindex.NewStat(info) != gitindex.NewStat(file.Info) {
		return lfsstore.ErrFileChanged
	}
	h.repo.Observations.Record(file.Path, info, worktree.Observation{ID: file.ID, Pointer: pointer})
	return nil
}

// carriageReturnFinder notes whether its input has a carriage return.
type carriageReturnFinder struct{ isFound bool }

func (f *carriageReturnFinder) Write(content []byte) (int, error) {
	f.isFound = f.isFound || bytes.IndexByte(content, '\r') >= 0
	return len(content), nil
}

// hashRawFile returns the blob with exactly the bytes of the file at absolutePath.
func hashRawFile(absolutePath string, size int64) (_ oid.ID, hasCarriageReturn bool, _ error) {
	input, err := os.Open(absolutePath)
	if err != nil {
		return oid.Zero, false, err
	}
	defer input.Close()
	hasher, finder := object.NewHasher(object.TypeBlob, size), &carriageReturnFinder{}
	if _, err := io.CopyN(io.MultiWriter(hasher, finder), input, size); errors.Is(err, io.EOF) {
		return oid.Zero, false, lfsstore.ErrFileChanged
	} else if err != nil {
		return oid.Zero, false, err
	}
	id, err := hasher.GetID()
	return id, finder.isFound, err
}

// hashThroughGit sets the IDs of files in one process. Unlike "git hash-object", that sees the staged versions, which text=auto depends on.
func (h fileHasher) hashThroughGit(ctx context.Context, files []*WorkingFile) error {
	if len(files) == 0 {
		return nil
	}
	directory, err := os.MkdirTemp("", "git-causal-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	staged := sliceutil.MapSlice(files, func(file *WorkingFile) trees.File { return GetFile(file.staged) })
	indexPath := filepath.Join(directory, "index")
	git, err := CreateFilterIndex(h.repo, h.repo.Git, indexPath, h.index, staged)
	if err != nil {
		return err
	}
	arguments := []string{"update-index", "--add", "--remove", "--replace", "--info-only", "-z", "--stdin"}
	if h.isStored {
		arguments = slices.DeleteFunc(arguments, func(argument string) bool { return argument == "--info-only" })
	}
	if err := git.WithInput(gitcli.JoinFields(ListFilePaths(staged))).Run(ctx, arguments...); err != nil {
		return err
	}
	hashed, err := gitindex.NewFile(indexPath).Read()
	for position := 0; err == nil && position < len(files); position++ {
		file := files[position]
		file.ID = hashed.Find(file.Path).ID
		if file.err = h.recordUnlessChanged(file, nil); file.err == nil && file.ID.IsZero() {
			file.err = errors.New("the path is not valid in Git")
		}
	}
	return err
}

// hasContentOf reports whether nobody has edited f since blob, although staging it may store another one. That happens if
// the file has exactly the bytes of blob, which a filter or a conversion would now change, or if blob is an LFS pointer
// in another spelling, or with other extensions, than the clean filter writes.
func (f WorkingFile) hasContentOf(repo *gitrepo.Repository, blob oid.ID) bool {
	if f.ID == blob || !f.Mode.IsRegular() || !repo.Objects.Has(blob) {
		return f.ID == blob
	}
	prefix, size, err := repo.Objects.ReadBlobPrefix(blob, lfspointer.MaxSize)
	if err == nil && size == f.Info.Size() {
		if id, _, _ := hashRawFile(repo.GetAbsolutePath(f.Path), size); id == blob {
			return true
		}
	}
	canonical := lfspointer.Canonicalize(prefix)
	if size > lfspointer.MaxSize || canonical == nil ||
		bytes.Equal(canonical, prefix) && lfspointer.HasExtensions(prefix) == lfsstore.HasExtensions(repo.Config) {
		return false
	}
	return testWorkingFile(repo, f.Path, func(content io.Reader) bool { return lfspointer.MatchesContent(prefix, content) })
}
