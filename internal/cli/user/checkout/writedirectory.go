package checkout

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
)

// returnRecordSuffix follows the name of a backup in the name of the file that has its path in the working tree.
const returnRecordSuffix = ".return"

// recordReturn makes removeWriteDirectory, also in a later command, move b back if its path is vacant.
func (b backup) recordReturn() error {
	return os.WriteFile(b.location+returnRecordSuffix, []byte(b.path), 0o666)
}

// removeWriteDirectory deletes the new files and the backups of a write, which may be that of a killed command.
// It fails if it cannot return a backup that has a record. The caller must hold the write lock.
func (i *fileInstaller) removeWriteDirectory() error {
	entries, err := os.ReadDir(i.backupDirectory)
	if err != nil {
		return gitrepo.IgnoreAbsence(err)
	}
	for _, entry := range entries {
		location, isRecord := strings.CutSuffix(filepath.Join(i.backupDirectory, entry.Name()), returnRecordSuffix)
		if !isRecord {
			continue
		}
		path, err := os.ReadFile(location + returnRecordSuffix)
		if err != nil {
			return err
		}
		// The command was killed before it had written the record, or moved the file.
		if _, err := os.Lstat(location); len(path) == 0 || errors.Is(err, os.ErrNotExist) {
			continue
		}
		if _, err := i.moveIntoWorkingTree(location, string(path), 0); err != nil && !errors.As(err, new(*BlockedError)) {
			return fmt.Errorf("cannot move %s back to %q: %w", location, path, err)
		}
	}
	return os.RemoveAll(i.backupDirectory)
}
