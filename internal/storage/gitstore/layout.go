package gitstore

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"

	"causal.example/causal/internal/storage/durable"
)

// Paths within a repository's directory.
const (
	packDirectory = "objects/pack"
	// temporaryDirectory is emptied at every start.
	temporaryDirectory = "tmp"
	// detachedDirectory holds packs that are waiting for objects that they reference.
	detachedDirectory = "detached"
	// corruptDirectory holds packs that failed verification or never became complete, until an operator deletes them.
	corruptDirectory = "corrupt"
	formatFile       = "causal-format"
	packedRefsFile   = "packed-refs"
)

// formatVersion covers the paths above and the names of packs.
const formatVersion = "1"

// initialFiles make a directory a bare repository. gc.auto is off because git would discard the numbering of the packs.
var initialFiles = map[string]string{
	"HEAD":   "ref: refs/heads/main\n",
	"config": "[core]\n\trepositoryformatversion = 0\n\tbare = true\n[gc]\n\tauto = 0\n",
}

// prepareDirectory creates a repository if there is none, rewrites damaged
// initial files, and removes temporary files.
func prepareDirectory(directory string) error {
	text, err := os.ReadFile(filepath.Join(directory, formatFile))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	version := strings.TrimSpace(string(text))
	_, parseErr := strconv.Atoi(version)
	if parseErr == nil && version != formatVersion {
		return fmt.Errorf("repository %s has format version %.20q; this program reads version %s", directory, version, formatVersion)
	}
	if err := os.RemoveAll(filepath.Join(directory, temporaryDirectory)); err != nil {
		return err
	}
	for _, name := range []string{packDirectory, "refs", temporaryDirectory, detachedDirectory, corruptDirectory} {
		if err := os.MkdirAll(filepath.Join(directory, name), directoryMode); err != nil {
			return err
		}
	}
	if parseErr == nil && hasInitialFiles(directory) {
		return nil
	}
	for name, content := range initialFiles {
		if err := replaceFile(directory, name, []byte(content)); err != nil {
			return err
		}
	}
	// The format file comes last: it marks the directory as complete.
	if err := replaceFile(directory, formatFile, []byte(formatVersion+"\n")); err != nil {
		return err
	}
	return durable.SyncPaths(filepath.Join(directory, "objects"), directory, filepath.Dir(directory))
}

func hasInitialFiles(directory string) bool {
	for name, expected := range initialFiles {
		if content, err := os.ReadFile(filepath.Join(directory, name)); err != nil || string(content) != expected {
			return false
		}
	}
	return true
}

// replaceFile atomically replaces a file of the repository in directory.
func replaceFile(directory, name string, content []byte) error {
	temporary := renameio.WithTempDir(filepath.Join(directory, temporaryDirectory))
	return renameio.WriteFile(filepath.Join(directory, name), content, fileMode, temporary)
}

// removeEntries deletes the entries of directory whose name isSelected accepts.
func removeEntries(directory string, isSelected func(name string) bool) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if isSelected(entry.Name()) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}

func (r *Repository) getPath(names ...string) string {
	return filepath.Join(r.directory, filepath.Join(names...))
}

// newTemporaryStem returns an unused path, without extension, that the next start cleans up.
func (r *Repository) newTemporaryStem() string { return r.getPath(temporaryDirectory, rand.Text()) }

// removePackFiles deletes a pack and its index, if they exist. A failure only
// wastes space until the next start, so it is logged.
func (r *Repository) removePackFiles(pathStem string) {
	for _, extension := range packExtensions {
		if err := os.Remove(pathStem + extension); err != nil && !errors.Is(err, os.ErrNotExist) {
			r.logger.Warn("cannot remove an obsolete pack file", "error", err)
		}
	}
}
