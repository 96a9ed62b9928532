package checkout

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/object"
)

// TrackSaves returns a function that reports whether one of paths may have been saved since this call. It starts no process.
func TrackSaves(repo *gitrepo.Repository, paths []string) (isSaved func(path string) bool) {
	states := snapshot.FileStates{}
	snapshot.AddFileStates(repo, states, paths...)
	return func(path string) bool {
		info, err := repo.GetWorktree().Lstat(path)
		return worktree.MayExist(err) && (err != nil || !isSameVersion(states[path], info))
	}
}

func isSameVersion(old, current fs.FileInfo) bool {
	return old != nil && old.Mode().Type() == current.Mode().Type() && old.Size() == current.Size() && old.ModTime().Equal(current.ModTime())
}

// fileInstaller moves files from a temporary tree into the working tree, and can undo that.
type fileInstaller struct {
	repo            *gitrepo.Repository
	snapshot        snapshot.FileStates
	source          worktree.Worktree
	backupDirectory string
	// removedPaths were moved to backupDirectory, each with its index as the name.
	removedPaths []string
	installed    snapshot.FileStates
}

// installFiles removes each of files that source lacks: it is deleted, or outside the sparse checkout.
func (i *fileInstaller) installFiles(files []gitrepo.File) error {
	i.installed = snapshot.FileStates{}
	var written []gitrepo.File
	// Removals come first, so that a file can replace a directory or another spelling.
	for _, file := range files {
		if _, err := i.source.Lstat(file.Path); err == nil && !file.IsAbsent() {
			written = append(written, file)
			continue
		} else if err != nil && worktree.MayExist(err) {
			return err
		}
		if err := i.moveToBackup(file.Path); err != nil {
			return err
		}
		i.removeEmptyDirectories(file.Path)
	}
	for _, file := range written {
		if err := i.installFile(file); err != nil {
			return err
		}
	}
	return nil
}

func (i *fileInstaller) getBackupPath(index int) string {
	return filepath.Join(i.backupDirectory, strconv.Itoa(index))
}

// moveToBackup returns a *BlockedError if the file at path differs from the snapshot. It leaves a directory.
func (i *fileInstaller) moveToBackup(path string) error {
	info, err := i.repo.GetWorktree().Lstat(path)
	if err != nil || info.IsDir() {
		return gitrepo.IgnoreAbsence(err)
	}
	if isSameVersion(i.snapshot[path], info) {
		if info, err = moveFile(i.repo.GetAbsolutePath(path), i.getBackupPath(len(i.removedPaths))); err != nil {
			return fmt.Errorf("cannot replace %q, which another program may have open: %w", path, err)
		}
		i.removedPaths = append(i.removedPaths, path)
	}
	// A save can also fall between the first comparison and the move.
	if !isSameVersion(i.snapshot[path], info) {
		return &BlockedError{Paths: []string{path}}
	}
	return nil
}

func (i *fileInstaller) installFile(file gitrepo.File) error {
	worktree, destination := i.repo.GetWorktree(), i.repo.GetAbsolutePath(file.Path)
	if err := i.moveToBackup(file.Path); err != nil {
		return err
	}
	if info, err := worktree.Lstat(file.Path); err == nil && info.IsDir() {
		if file.Mode == object.ModeGitlink {
			return nil
		}
		removeEmptyTree(destination)
	}
	info, err := i.moveIntoWorkingTree(filepath.Join(i.source.Root, filepath.FromSlash(file.Path)), file.Path)
	if err == nil {
		i.installed[file.Path] = info
	}
	return err
}

// moveIntoWorkingTree returns a *BlockedError if path exists, or if one of its parents is no directory.
func (i *fileInstaller) moveIntoWorkingTree(source, path string) (fs.FileInfo, error) {
	if parent := i.repo.GetWorktree().FindNonDirectoryParent(path); parent != "" {
		return nil, &BlockedError{Paths: []string{parent}}
	}
	destination := i.repo.GetAbsolutePath(path)
	if err := os.MkdirAll(filepath.Dir(destination), 0o777); err != nil {
		return nil, err
	}
	info, err := os.Lstat(source)
	// Unlike a rename, a link never replaces a file. Some file systems have none.
	if err != nil || (info.Mode().IsRegular() && os.Link(source, destination) == nil) {
		return info, err
	}
	if _, err := os.Lstat(destination); err == nil {
		return nil, &BlockedError{Paths: []string{path}}
	}
	return moveFile(source, destination)
}

// rollBack keeps a file that was saved after its installation.
func (i *fileInstaller) rollBack() (err error) {
	for path := range i.installed {
		if info, statError := i.repo.GetWorktree().Lstat(path); statError == nil && isSameVersion(i.installed[path], info) {
			err = errors.Join(err, os.Remove(i.repo.GetAbsolutePath(path)))
			i.removeEmptyDirectories(path)
		}
	}
	for index, path := range i.removedPaths {
		_, moveError := i.moveIntoWorkingTree(i.getBackupPath(index), path)
		err = errors.Join(err, moveError)
	}
	return err
}

// removeEmptyDirectories removes path and its ancestors while they are empty directories. Like Git, it keeps the current one.
func (i *fileInstaller) removeEmptyDirectories(path string) {
	for ; path != "" && path+"/" != i.repo.Prefix; path = gitrepo.GetParent(path) {
		info, err := i.repo.GetWorktree().Lstat(path)
		if err == nil && (!info.IsDir() || os.Remove(i.repo.GetAbsolutePath(path)) != nil) {
			return
		}
	}
}

// removeEmptyTree removes directory if it contains only directories.
func removeEmptyTree(directory string) {
	entries, _ := os.ReadDir(directory) // The caller notices a directory that remains.
	for _, entry := range entries {
		if entry.IsDir() {
			removeEmptyTree(filepath.Join(directory, entry.Name()))
		}
	}
	_ = os.Remove(directory)
}

// moveFile returns the metadata of what it has moved. It also works between file systems, as for a worktree on another disk.
func moveFile(source, destination string) (fs.FileInfo, error) {
	err := renameWithoutReplacing(source, destination)
	if err == nil {
		return os.Lstat(destination)
	}
	if !errors.Is(err, gitrepo.ErrCrossDevice) {
		return nil, err
	}
	temporaryPath := filepath.Join(filepath.Dir(destination), "."+snapshot.WriteDirectoryName)
	_ = os.Remove(temporaryPath) // Only a killed command leaves it.
	defer os.Remove(temporaryPath)
	original, err := os.Lstat(source)
	if err := cmp.Or(err, snapshot.CopyFile(source, temporaryPath)); err != nil {
		return nil, err
	}
	info, err := os.Lstat(source)
	if err != nil || !isSameVersion(original, info) {
		return nil, errors.Join(err, fmt.Errorf("%s changed during the copy", source))
	}
	if err := renameWithoutReplacing(temporaryPath, destination); err != nil {
		return nil, err
	}
	return info, os.Remove(source)
}

// renameWithoutReplacing examines destination before each attempt, since an editor can save it between two of them.
func renameWithoutReplacing(source, destination string) error {
	return atomicfile.Retry(func() error {
		if _, err := os.Lstat(destination); worktree.MayExist(err) {
			return cmp.Or[error](err, &fs.PathError{Op: "rename", Path: destination, Err: fs.ErrExist})
		}
		return os.Rename(source, destination)
	})
}

// copyIntoTree copies source to path in the temporary tree at root.
func copyIntoTree(source, root, path string) error {
	destination := filepath.Join(root, filepath.FromSlash(path))
	if err := os.MkdirAll(filepath.Dir(destination), 0o777); err != nil {
		return err
	}
	return snapshot.CopyFile(source, destination)
}
