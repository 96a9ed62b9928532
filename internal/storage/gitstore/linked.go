package gitstore

import (
	"errors"
	"os"
	"path/filepath"

	"causal.example/causal/internal/git/pack"
)

// OpenLinkedRepository creates the repository name from symbolic links to the packs of that repository in the store
// at sourceDirectory, and opens it. Packs are never modified in place, so the source is only read, even by a Scrub.
// The packs that the source has set aside are tried again. A repository that the source lacks is empty.
func (s *Store) OpenLinkedRepository(sourceDirectory, name string) (*Repository, error) {
	directory, err := s.getRepositoryDirectory(name)
	if err != nil {
		return nil, err
	}
	source, err := filepath.Abs(filepath.Join(sourceDirectory, filepath.Base(directory)))
	if err != nil {
		return nil, err
	}
	err = errors.Join(
		linkFiles(filepath.Join(source, packDirectory), filepath.Join(directory, packDirectory)),
		linkFiles(filepath.Join(source, detachedDirectory), filepath.Join(directory, detachedDirectory)),
		linkFiles(filepath.Join(source, corruptDirectory), filepath.Join(directory, detachedDirectory)),
		os.Symlink(filepath.Join(source, formatFile), filepath.Join(directory, formatFile)))
	if err != nil {
		return nil, wrapStorageError(err)
	}
	return s.OpenRepository(name)
}

// linkFiles adds to destination a symbolic link to each file in source, which may not exist.
func linkFiles(source, destination string) error {
	entries, err := os.ReadDir(source)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := os.MkdirAll(destination, directoryMode); err != nil {
		return err
	}
	for _, entry := range entries {
		err := os.Symlink(filepath.Join(source, entry.Name()), filepath.Join(destination, entry.Name()))
		if err != nil && !errors.Is(err, os.ErrExist) {
			return err
		}
	}
	return nil
}

// ListCorruptPacks returns the paths of the packs that were set aside as corrupt, with symbolic links resolved.
func (r *Repository) ListCorruptPacks() ([]string, error) {
	paths, err := listPackStems(r.getPath(corruptDirectory))
	for index := 0; index < len(paths) && err == nil; index++ {
		paths[index], err = filepath.EvalSymlinks(paths[index] + pack.DataExtension)
	}
	return paths, wrapStorageError(err)
}
