//go:build !linux && !darwin

package atomicfile

import "os"

// syncOpenFlag has write access, without which Windows flushes no file.
const syncOpenFlag = os.O_WRONLY

// syncBatch syncs each of paths, because only an administrator can flush a volume on Windows.
func syncBatch(paths []string) error {
	return syncConcurrently(paths, (*os.File).Sync)
}
