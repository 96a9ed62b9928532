package checkout

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/lfsstore"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/gitattr"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// preparedFile is a file of a write. Unless it is absent, the temporary tree has it.
type preparedFile struct {
	trees.File
	// pointerFile is the blob, if that is an LFS pointer.
	pointerFile []byte
	// isLFS reports that the standard filter of Git LFS would write the file's content.
	isLFS     bool
	isWritten bool
	// isCopy reports a file of treeWrite.sourcePaths that keeps its mode.
	isCopy     bool
	isReadOnly bool
}

// getCreationMode returns the mode that Git passes to open(2) for the file, or zero if it is a copy or no regular file.
func (f preparedFile) getCreationMode() os.FileMode {
	if f.isCopy {
		return 0
	}
	return map[object.Mode]os.FileMode{object.ModeFile: 0o666, object.ModeExecutable: 0o777}[f.Mode]
}

// prepareFiles writes the files of write to the empty tree destination. It copies LFS content from the
// store, and leaves every other file, and each object that it could not download, to one run of Git's filters.
func prepareFiles(ctx context.Context, repo *gitrepo.Repository, write treeWrite, destination worktree.Worktree) ([]preparedFile, error) {
	files, settingsIndex, err := describeFiles(ctx, repo, write)
	if err != nil {
		return nil, err
	}
	var contentFiles []lfsfiles.PointerFile
	var contentSize int64
	for _, file := range files {
		if pointer, _ := lfspointer.Parse(file.pointerFile); file.isLFS {
			contentFiles = append(contentFiles, lfsfiles.PointerFile{File: file.File, Pointer: pointer})
			contentSize += pointer.Size
		}
	}
	_ = lfsfiles.DownloadFiles(ctx, repo, contentFiles) // Git LFS tries the rest, and then fails or writes placeholders, as it is configured.
	progress, finish := lfsfiles.StartProgress(repo, "Writing files", contentSize)
	failures := make([]error, len(files))
	worktree.RunInParallel(len(files), func(position int) {
		failures[position] = writeWithoutGit(ctx, repo, &files[position], write.sourcePaths, destination, progress)
	})
	finish()
	if position := slices.IndexFunc(failures, func(err error) bool { return err != nil }); position >= 0 {
		return nil, fmt.Errorf("write %q: %w", files[position].Path, failures[position])
	}
	if err := writePurgedFiles(repo, files, destination, write.needsContent); err != nil {
		return nil, err
	}
	unwritten := slices.DeleteFunc(slices.Clone(files), func(file preparedFile) bool { return file.IsAbsent() || file.isWritten })
	if len(unwritten) == 0 {
		return files, nil
	}
	git := gittransfer.WithProgress(repo)
	if write.needsContent {
		git = lfsfiles.WithSmudge(git)
	}
	return files, writeThroughGit(ctx, repo, git, settingsIndex, unwritten, destination)
}

// describeFiles fetches the blobs of write. It also returns an index with the attributes files that apply after write.
func describeFiles(ctx context.Context, repo *gitrepo.Repository, write treeWrite) (files []preparedFile, settingsIndex *gitindex.Index, err error) {
	var blobs []oid.ID
	settings := slices.Clone(write.entries)
	for _, file := range write.files {
		// The server refuses such a path, but a commit can also come from another remote.
		isLocal := filepath.IsLocal(file.Path) && path.Clean(filepath.ToSlash(file.Path)) == file.Path
		if !isLocal || !file.IsAbsent() && object.FindGitDirectory(file.Path) != "" {
			return nil, nil, fmt.Errorf("cannot check out %q, which is not a valid path in a working tree", file.Path)
		}
		if file.Mode.IsBlob() && write.sourcePaths[file.Path] == "" {
			blobs, settings = append(blobs, file.ID), append(settings, snapshot.NewEntry(file))
		}
	}
	settings = slices.DeleteFunc(settings, func(entry gitindex.Entry) bool {
		return entry.Stage != 0 || path.Base(entry.Path) != gitattr.FileName && entry.Path != object.LFSConfigName
	})
	untracked, err := readUntrackedAttributes(ctx, repo, write)
	if err != nil {
		return nil, nil, err
	}
	if settings, settingsIndex = append(untracked, settings...), write.index; len(settings) > 0 {
		settingsIndex, err = write.index.Replace(settings, repo.Objects.ReadTree)
	}
	if err := errors.Join(err, repo.Objects.Prefetch(blobs)); err != nil {
		return nil, nil, err
	}
	findConversion, err := snapshot.NewConversionFinder(repo, snapshot.ReadIndexedAttributes(repo, settingsIndex))
	if err != nil {
		return nil, nil, err
	}
	writesContent := write.needsContent || !snapshot.IsSmudgeLimited(repo)
	for _, file := range write.files {
		prepared := preparedFile{File: file, isCopy: write.sourcePaths[file.Path] != "" && !write.inheritsMode}
		if content := snapshot.ReadLocalPointer(repo, file.ID); file.Mode.IsRegular() && content != nil && write.sourcePaths[file.Path] == "" {
			conversion, err := findConversion(file.Path)
			if err != nil {
				return nil, nil, err
			}
			pointer, _ := lfspointer.Parse(content)
			prepared.pointerFile = content
			prepared.isLFS = writesContent && conversion == snapshot.LFSConversion && pointer.Size > 0 && !lfspointer.HasExtensions(content)
		}
		files = append(files, prepared)
	}
	return files, settingsIndex, markReadOnlyFiles(repo, write, settingsIndex, files)
}

// readUntrackedAttributes stores the attributes files above the files of write that are only on disk. Git applies them to a checkout too.
func readUntrackedAttributes(ctx context.Context, repo *gitrepo.Repository, write treeWrite) (entries []gitindex.Entry, _ error) {
	paths := snapshot.ListFilePaths(write.files)
	isWritten := pathspec.MatchFiles(paths)
	files, err := snapshot.ReadWorkingFiles(ctx, repo, slices.DeleteFunc(lfsfiles.ListAttributesPaths(paths), func(path string) bool {
		return write.index.Find(path).Mode != 0 || isWritten(path) || !repo.IsOnDisk(path)
	}), true)
	for _, file := range files {
		entries = append(entries, snapshot.NewEntry(file))
	}
	return entries, err
}

// writeWithoutGit sets file.isWritten if it writes the file. It creates no symbolic link, so no later write can leave destination.
func writeWithoutGit(
	ctx context.Context, repo *gitrepo.Repository, file *preparedFile, sourcePaths map[string]string, destination worktree.Worktree, progress io.Writer,
) error {
	store, absolutePath := lfsfiles.GetLFSStore(repo), filepath.Join(destination.Root, filepath.FromSlash(file.Path))
	pointer, _ := lfspointer.Parse(file.pointerFile)
	source := sourcePaths[file.Path]
	if file.isWritten = source != "" && file.Mode.IsRegular() || file.isLFS && store.HasObject(pointer); !file.isWritten {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(absolutePath), 0o777); err != nil {
		return err
	}
	if source != "" {
		return copyFile(source, absolutePath, file.getCreationMode())
	}
	output, err := os.OpenFile(absolutePath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, file.getCreationMode())
	if err != nil {
		return err
	}
	created, err := output.Stat()
	if err = errors.Join(err, store.WriteObject(ctx, pointer, output, progress), output.Close()); errors.Is(err, lfsstore.ErrCorruptObject) || errors.Is(err, fs.ErrNotExist) {
		// Git LFS downloads it again. The write of another file with that object may have removed it already.
		file.isWritten = false
		return errors.Join(os.Remove(absolutePath), gitrepo.IgnoreAbsence(store.RemoveObject(pointer)))
	} else if err != nil {
		return err
	}
	// Git hashes a file whose mtime is in the same second as the index's, which for 2 GiB takes Git LFS 20 s.
	return os.Chtimes(absolutePath, time.Time{}, created.ModTime())
}

// filterPrologue gives a filter's shell command the real working tree, where its script or key file is.
const filterPrologue = `cd "$GIT_CAUSAL_WORK_TREE" || exit; GIT_WORK_TREE="$GIT_CAUSAL_WORK_TREE"; `

// inTemporaryTree returns a runner whose working tree is the directory root. The user's filters still run in repo.Root:
// if one that is not required fails, Git writes the unfiltered blob and exits with 0. Git LFS must see the new .lfsconfig instead.
func inTemporaryTree(repo *gitrepo.Repository, git gitcli.Runner, root string) gitcli.Runner {
	git = git.WithEnvironment("GIT_DIR="+repo.GitDirectory, "GIT_WORK_TREE="+root, "GIT_CAUSAL_WORK_TREE="+repo.Root)
	git.Directory = root
	for _, setting := range repo.Config {
		name, isFilter := strings.CutPrefix(setting.Key, "filter.")
		isCommand := slices.Contains([]string{".smudge", ".clean", ".process"}, path.Ext(name))
		if command := repo.Config.Get(setting.Key); isFilter && isCommand && command != "" && name != "lfs"+path.Ext(name) {
			git = git.WithSetting(setting.Key, filterPrologue+command)
		}
	}
	return git
}

// writeThroughGit checks that Git has written each of files, and all bytes of each LFS object.
func writeThroughGit(
	ctx context.Context, repo *gitrepo.Repository, git gitcli.Runner, settingsIndex *gitindex.Index, files []preparedFile, destination worktree.Worktree,
) error {
	entries := sliceutil.MapSlice(files, func(file preparedFile) trees.File { return file.File })
	git, err := snapshot.CreateFilterIndex(repo, inTemporaryTree(repo, git, destination.Root), destination.Root+".index", settingsIndex, entries)
	if err != nil {
		return err
	}
	if err := git.WithInput(gitcli.JoinFields(snapshot.ListFilePaths(entries))).Run(ctx, "checkout-index", "-z", "--stdin"); err != nil {
		return err
	}
	for _, file := range files {
		info, err := destination.Lstat(file.Path)
		if err != nil {
			return fmt.Errorf("git did not write %q: %w", file.Path, err)
		}
		pointer, isPointer := lfspointer.Parse(file.pointerFile)
		if isPointer && !lfspointer.HasExtensions(file.pointerFile) && info.Size() != pointer.Size && !isPointerFile(destination, file.Path, info, pointer) {
			return fmt.Errorf("git wrote %d bytes of %q; expected %d", info.Size(), file.Path, pointer.Size)
		}
	}
	return nil
}

// isPointerFile reports whether the file at path in tree, which has info, spells pointer. Git may have converted its line ends.
func isPointerFile(tree worktree.Worktree, path string, info fs.FileInfo, pointer lfspointer.Pointer) bool {
	if info.Size() > lfspointer.MaxSize {
		return false
	}
	content, _ := os.ReadFile(filepath.Join(tree.Root, filepath.FromSlash(path))) // A failure gives no pointer.
	written, isPointer := lfspointer.Parse(content)
	return isPointer && written == pointer
}
