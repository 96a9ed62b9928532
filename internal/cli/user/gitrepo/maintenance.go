package gitrepo

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"causal.example/causal/internal/git/pack"
)

const (
	// maxPackCount and maxLooseCount are the defaults of gc.autoPackLimit and gc.auto.
	maxPackCount  = 50
	maxLooseCount = 6700
	// Like Git, needsMaintenance estimates the loose objects from one of their looseDirectoryCount directories.
	looseDirectoryCount, sampledDirectory = 256, "17"
)

// StartMaintenance starts Git's automatic housekeeping if it may be due, and does not wait for it. Git starts it
// after its own commits and fetches, but not after this program's, and every command opens every pack.
func (repo *Repository) StartMaintenance() {
	// After a failure, the next command repeats the attempt.
	if command := repo.newMaintenanceCommand(); command != nil && command.Start() == nil {
		_ = command.Process.Release()
	}
}

// newMaintenanceCommand returns nil unless maintenance may be due.
func (repo *Repository) newMaintenanceCommand() *exec.Cmd {
	isDisabled := func(key string) bool { return repo.Config.Get(key) != "" && !repo.Config.IsTrue(key) }
	if isDisabled("gc.auto") || isDisabled("maintenance.auto") || !needsMaintenance(repo.Objects.GetDirectory()) {
		return nil
	}
	return NewRunner(repo.Root).NewCommand("maintenance", "run", "--auto", "--quiet")
}

func needsMaintenance(objectDirectory string) bool {
	// Either directory may be absent.
	looseFiles, _ := os.ReadDir(filepath.Join(objectDirectory, sampledDirectory))
	packFiles, _ := os.ReadDir(filepath.Join(objectDirectory, "pack"))
	packCount := 0
	for _, file := range packFiles {
		if strings.HasSuffix(file.Name(), pack.IndexExtension) {
			packCount++
		}
	}
	return packCount > maxPackCount || len(looseFiles) > maxLooseCount/looseDirectoryCount+1
}
