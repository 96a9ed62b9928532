package checkout

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/object"
)

// fileInstaller moves files from a temporary tree into the working tree, and can undo that.
type fileInstaller struct {
	repo            *gitrepo.Repository
	states          snapshot.FileStates
	source          worktree.Worktree
	backupDirectory string
	backups         []backup
	installed       snapshot.FileStates
	// copiedPaths has the files that a copy of their own replaces. Their backups must return after a kill.
	copiedPaths map[string]string
	// linkCounts has the number of states with each metadata, which is above 1 for the hard links of one file.
	linkCounts map[gitindex.Stat]int
}

// backup is a file that was moved out of the working tree.
type backup struct {
	path, location string
	// expected is from after the move. It is nil if the file was saved just before that.
	expected fs.FileInfo
	// isSame compares expected with the current metadata.
	isSame func(old, current fs.FileInfo) bool
}

// verify returns a *BlockedError if the file was saved just before its move, or since then through an open handle.
func (b backup) verify() error {
	if info, err := os.Lstat(b.location); err != nil || !b.isSame(b.expected, info) {
		return cmp.Or[error](err, &BlockedError{Paths: []string{b.path}})
	}
	return nil
}

func (i *fileInstaller) installFiles(files []preparedFile) error {
	i.installed = snapshot.FileStates{}
	i.linkCounts = map[gitindex.Stat]int{}
	for _, info := range i.states {
		if info != nil {
			i.linkCounts[gitindex.NewStat(info)]++
		}
	}
	// Removals come first, so that a file can replace a directory or another spelling.
	for _, file := range files {
		if !file.IsAbsent() {
			continue
		}
		if err := i.vacatePath(file.Path); err != nil {
			return err
		}
		i.removeEmptyDirectories(file.Path)
	}
	for _, file := range files {
		if file.IsAbsent() {
			continue
		}
		if err := i.installFile(file); err != nil {
			return err
		}
	}
	if err := injectFault(i.repo); err != nil {
		return err
	}
	for _, moved := range i.backups {
		if err := moved.verify(); err != nil {
			return err
		}
	}
	return nil
}

// vacatePath moves the file that checkReplacedFiles has accepted at path out of the working tree.
func (i *fileInstaller) vacatePath(path string) error {
	if err := injectFault(i.repo); err != nil {
		return err
	}
	if err := i.moveToBackup(path, i.states[path]); err != nil {
		return err
	}
	return injectFault(i.repo)
}

// moveToBackup returns a *BlockedError if the file at path differs from expected. It leaves a directory.
func (i *fileInstaller) moveToBackup(path string, expected fs.FileInfo) error {
	info, err := i.repo.GetWorktree().Lstat(path)
	if err != nil || info.IsDir() {
		return gitrepo.IgnoreAbsence(err)
	}
	moved := backup{path: path, location: filepath.Join(i.backupDirectory, strconv.Itoa(len(i.backups))), isSame: isUnchanged}
	// The move of one hard link changes the ctime of the others.
	if expected != nil && i.linkCounts[gitindex.NewStat(expected)] > 1 {
		moved.isSame = hasSameSizeAndMtime
	}
	if !moved.isSame(expected, info) {
		return &BlockedError{Paths: []string{path}}
	}
	if i.copiedPaths[path] != "" {
		if err := moved.recordReturn(); err != nil {
			return err
		}
	}
	if _, err = moveFile(i.repo.GetAbsolutePath(path), moved.location); err != nil {
		return fmt.Errorf("cannot replace %q, which another program may have open: %w", path, err)
	}
	moved.expected = statMovedFile(moved.location, expected)
	i.backups = append(i.backups, moved)
	return moved.verify()
}

// statMovedFile returns the metadata of the file that was moved to path, or nil if it was saved since original.
func statMovedFile(path string, original fs.FileInfo) fs.FileInfo {
	info, err := os.Lstat(path)
	if err != nil {
		return nil
	}
	// No program edits a symbolic link in place, and its copy has a new mtime.
	if !hasSameSizeAndMtime(original, info) && original.Mode()&info.Mode()&fs.ModeSymlink == 0 {
		return nil
	}
	return info
}

func (i *fileInstaller) installFile(file preparedFile) error {
	tree, destination := i.repo.GetWorktree(), i.repo.GetAbsolutePath(file.Path)
	if err := i.vacatePath(file.Path); err != nil {
		return err
	}
	if info, err := tree.Lstat(file.Path); err == nil && info.IsDir() {
		if file.Mode == object.ModeGitlink {
			return nil
		}
		if !removeEmptyTree(destination) {
			return &BlockedError{Paths: []string{file.Path}, IsDirectory: true}
		}
	}
	written, err := i.moveIntoWorkingTree(filepath.Join(i.source.Root, filepath.FromSlash(file.Path)), file.Path, file.getCreationMode())
	if err != nil {
		return err
	}
	// This follows the move, because Windows clears the read-only attribute of all links when it removes one.
	if file.isReadOnly {
		tree.MakeReadOnly(file.Path)
	}
	// The move has changed the ctime. The file may already have been saved.
	info := statMovedFile(destination, written)
	i.installed[file.Path] = info
	if info != nil {
		observation := worktree.Observation{ID: file.ID}
		if file.isLFS {
			observation.Pointer = file.pointerFile
		}
		i.repo.Observations.Record(file.Path, info, observation)
	}
	return nil
}

// moveIntoWorkingTree returns a *BlockedError if path exists, or if one of its parents is no directory.
// creationMode is zero for a file that keeps its permissions. Any other file gets those of a file created at path with that mode.
func (i *fileInstaller) moveIntoWorkingTree(source, path string, creationMode fs.FileMode) (fs.FileInfo, error) {
	if parent := i.repo.GetWorktree().FindNonDirectoryParent(path); parent != "" {
		return nil, &BlockedError{Paths: []string{parent}}
	}
	destination := i.repo.GetAbsolutePath(path)
	if err := os.MkdirAll(filepath.Dir(destination), 0o777); err != nil {
		return nil, err
	}
	info, err := os.Lstat(source)
	if err != nil {
		return nil, err
	}
	needsCopy := creationMode != 0 && readInheritance(filepath.Dir(source)) != readInheritance(filepath.Dir(destination))
	// Unlike a rename, a link never replaces a file. Some file systems have none.
	if !needsCopy && info.Mode().IsRegular() && os.Link(source, destination) == nil {
		_ = os.Remove(source) // If the removal of the temporary tree does it, Git only reads the file once more.
		return info, nil
	}
	if _, err := os.Lstat(destination); err == nil {
		return nil, &BlockedError{Paths: []string{path}}
	}
	if needsCopy {
		return moveByCopy(source, destination, creationMode)
	}
	return moveFile(source, destination)
}

// inheritance is what a new file gets from its directory. A link or a rename keeps that of the file's first directory.
type inheritance struct {
	groupID    int
	defaultACL string
}

// rollBack keeps each file that was saved since installFiles began.
func (i *fileInstaller) rollBack() (err error) {
	_ = os.RemoveAll(i.source.Root) // After a failed write, the disk may have no room for a directory.
	replacedCount := len(i.backups)
	for path, written := range i.installed {
		if moveError := i.moveToBackup(path, written); !errors.As(moveError, new(*BlockedError)) {
			err = errors.Join(err, moveError)
		}
		i.removeEmptyDirectories(path)
	}
	// The newest version of a path returns first, and then blocks the older ones.
	for position, moved := range slices.Backward(i.backups) {
		if position >= replacedCount && moved.verify() == nil {
			continue
		}
		if _, moveError := i.moveIntoWorkingTree(moved.location, moved.path, 0); moveError != nil && !i.repo.IsOnDisk(moved.path) {
			err = errors.Join(err, moveError, moved.recordReturn())
		}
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

// removeEmptyTree removes root if it contains only directories. Otherwise it removes nothing, because an empty
// directory can matter: a nested repository is invalid without its empty .git/refs.
func removeEmptyTree(root string) (isRemoved bool) {
	var directories []string
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			return fs.ErrExist
		}
		directories = append(directories, path)
		return err
	})
	if err != nil {
		return false
	}
	for _, directory := range slices.Backward(directories) {
		err = os.Remove(directory)
	}
	return err == nil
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
	return moveByCopy(source, destination, 0)
}

// moveByCopy is moveFile through a new file in the directory of destination. For creationMode, see copyFile.
func moveByCopy(source, destination string, creationMode fs.FileMode) (fs.FileInfo, error) {
	temporaryPath, remove, err := createIgnoredDirectory(filepath.Join(filepath.Dir(destination), "."+snapshot.WriteDirectoryName))
	defer remove()
	if err != nil {
		return nil, err
	}
	original, err := os.Lstat(source)
	if err := cmp.Or(err, copyFile(source, temporaryPath, creationMode)); err != nil {
		return nil, err
	}
	info, err := os.Lstat(source)
	if err != nil || !isUnchanged(original, info) {
		return nil, errors.Join(err, fmt.Errorf("%s changed during the copy", source))
	}
	if err := renameWithoutReplacing(temporaryPath, destination); err != nil {
		return nil, err
	}
	return info, os.Remove(source)
}

// createIgnoredDirectory creates directory with an ignore file, so that no Git program adds the partial copy that a kill
// leaves there. It returns an unused path in it. That file inherits the group and the ACL of the parent of directory.
func createIgnoredDirectory(directory string) (filePath string, remove func(), _ error) {
	filePath = filepath.Join(directory, "file")
	remove = func() {
		_ = os.Remove(filePath) // It must not outlast the ignore file.
		_ = os.RemoveAll(directory)
	}
	remove()
	if err := os.Mkdir(directory, 0o777); err != nil {
		return filePath, remove, err
	}
	return filePath, remove, os.WriteFile(filepath.Join(directory, ".gitignore"), []byte("*\n"), 0o666)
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

// copyFile copies and syncs a regular file with its modification time, a symbolic link or an empty directory.
// The file is created with creationMode, or with the mode of source if that is zero.
func copyFile(source, destination string, creationMode fs.FileMode) error {
	if target, err := os.Readlink(source); err == nil {
		return os.Symlink(target, destination)
	}
	input, err := os.Open(source)
	if err != nil {
		return err
	}
	defer input.Close()
	info, err := input.Stat()
	if err != nil {
		return err
	}
	if info.IsDir() {
		return os.Mkdir(destination, 0o777)
	}
	output, err := os.OpenFile(destination, os.O_WRONLY|os.O_CREATE|os.O_EXCL, cmp.Or(creationMode, info.Mode().Perm()))
	if err != nil {
		return err
	}
	_, err = io.Copy(output, input)
	return errors.Join(err, output.Sync(), output.Close(), os.Chtimes(destination, time.Time{}, info.ModTime()))
}
