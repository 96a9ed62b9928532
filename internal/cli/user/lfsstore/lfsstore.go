// Package lfsstore is the directory in which Git LFS keeps a clone's objects, and does the work of its clean and
// smudge filters without a process.
//
// Invariants:
//   - An object gets its name only once it is complete and has that hash. Git LFS can use the store at the same time.
//   - A working file never shares an inode with an object, so a save in place cannot change the store.
//   - Memory use does not depend on the size of a file.
package lfsstore

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/lfspointer"
)

// Store is the LFS storage of one clone, or of several that share it.
type Store struct {
	Directory string
	// SharedMode, unless it is zero, is the mode of each new directory, whatever the umask. A new file gets its read and write bits.
	SharedMode fs.FileMode
}

// New returns the store of the repository in commonDirectory. storageSetting is the value of lfs.storage.
func New(commonDirectory, storageSetting string) Store {
	directory := cmp.Or(storageSetting, "lfs")
	if !filepath.IsAbs(directory) {
		directory = filepath.Join(commonDirectory, directory)
	}
	return Store{Directory: directory}
}

// HasExtensions reports whether config registers a Git LFS extension. Only the clean filter of Git LFS
// runs those, so AddFile and HashFile would then compute another pointer than "git add".
func HasExtensions(config gitcli.Config) bool {
	return config.HasSection("lfs.extension")
}

// GetPath returns the name of the file that holds pointer's object.
func (s Store) GetPath(pointer lfspointer.Pointer) string {
	return filepath.Join(s.Directory, "objects", pointer.OID[:2], pointer.OID[2:4], pointer.OID)
}

// HasObject reports whether the store has pointer's object. As in Git LFS, a file of another size, which a power loss can leave, does not count.
func (s Store) HasObject(pointer lfspointer.Pointer) bool {
	info, err := os.Stat(s.GetPath(pointer))
	return err == nil && info.Size() == pointer.Size
}

// OpenObject opens pointer's object for reading.
func (s Store) OpenObject(pointer lfspointer.Pointer) (*os.File, error) {
	return os.Open(s.GetPath(pointer))
}

// ListObjects returns all objects in the store.
func (s Store) ListObjects() ([]lfspointer.Pointer, error) {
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

// RemoveObject deletes pointer's object.
func (s Store) RemoveObject(pointer lfspointer.Pointer) error {
	return os.Remove(s.GetPath(pointer))
}

// createTemporaryFile returns a new file in the directory from which Git LFS deletes abandoned ones after an hour.
func (s Store) createTemporaryFile() (*os.File, error) {
	directory := filepath.Join(s.Directory, "tmp")
	if err := s.createDirectories(directory); err != nil {
		return nil, err
	}
	return s.openFile(filepath.Join(directory, rand.Text()), os.O_EXCL)
}

// openFile opens path for reading and writing, and creates it if it is absent.
func (s Store) openFile(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|flags, 0o666)
	if err == nil && s.SharedMode != 0 {
		_ = file.Chmod(s.SharedMode & 0o666) // The file may be another user's, or its file system may have no modes.
	}
	return file, err
}

// createDirectories is os.MkdirAll with SharedMode.
func (s Store) createDirectories(path string) error {
	if _, err := os.Stat(path); s.SharedMode == 0 || !errors.Is(err, fs.ErrNotExist) || path == filepath.Dir(path) {
		return os.MkdirAll(path, 0o777)
	}
	err := cmp.Or(s.createDirectories(filepath.Dir(path)), os.MkdirAll(path, 0o777))
	_ = os.Chmod(path, s.SharedMode) // See openFile.
	return err
}

// moveIntoStore makes the closed file at sourcePath pointer's object. That replaces an earlier copy, which may be corrupt.
func (s Store) moveIntoStore(sourcePath string, pointer lfspointer.Pointer) error {
	path := s.GetPath(pointer)
	if err := s.createDirectories(filepath.Dir(path)); err != nil {
		return err
	}
	return atomicfile.Rename(sourcePath, path)
}
