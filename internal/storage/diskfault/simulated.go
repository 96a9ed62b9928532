//go:build simulateddisk

package diskfault

import (
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const pollInterval = 10 * time.Millisecond

// faultPath names a file that is absent, or holds "FAULT PREFIX". FAULT is "full" or the duration of each sync, and
// applies to the paths that start with PREFIX.
var faultPath = os.Getenv("CAUSAL_TEST_DISK_FAULT_FILE")

func readFault(path string) string {
	data, _ := os.ReadFile(faultPath) // An absent file means no fault.
	if fault, prefix, _ := strings.Cut(string(data), " "); strings.HasPrefix(path, prefix) {
		return fault
	}
	return ""
}

func checkSpace(path string) error {
	if readFault(path) == "full" {
		return &os.PathError{Op: "write", Path: path, Err: syscall.ENOSPC}
	}
	return nil
}

// GetFS returns the file system of the log and the state.
func GetFS() vfs.FS {
	if faultPath == "" {
		return vfs.Default
	}
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch operation.Kind {
		case errorfs.OpFileSync, errorfs.OpFileSyncData:
			delaySync(operation.Path)
		case errorfs.OpFileWrite, errorfs.OpFileWriteAt:
			return checkSpace(operation.Path)
		}
		return nil
	}))
}

// PrecedeSync is called before a sync of path that does not go through GetFS.
func PrecedeSync(path string) error {
	if faultPath == "" {
		return nil
	}
	delaySync(path)
	return checkSpace(path)
}

// delaySync reads the fault again while it waits, so that a hung sync ends with its fault.
func delaySync(path string) {
	for start := time.Now(); ; time.Sleep(pollInterval) {
		if delay, err := time.ParseDuration(readFault(path)); err != nil || time.Since(start) >= delay {
			return
		}
	}
}
