//go:build simulateddisk

package diskspace

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// Mounting a small file system needs privileges that a container lacks. So in the programs that tests build,
// CAUSAL_TEST_DISK_SIZE_FILE may name a file that, while it exists, holds the total and the free bytes of every file system.
func init() {
	sizePath := os.Getenv("CAUSAL_TEST_DISK_SIZE_FILE")
	if sizePath == "" {
		return
	}
	readRealSize := readSize
	readSize = func(path string) (totalBytes, freeBytes uint64, err error) {
		data, err := os.ReadFile(sizePath)
		if errors.Is(err, fs.ErrNotExist) {
			return readRealSize(path)
		}
		if err == nil {
			_, err = fmt.Sscan(string(data), &totalBytes, &freeBytes)
		}
		return totalBytes, freeBytes, err
	}
}
