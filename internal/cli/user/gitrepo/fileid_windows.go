package gitrepo

import (
	"os"
	"syscall"

	"golang.org/x/sys/windows"
)

// getFileID returns the index of path within its volume.
func getFileID(path string) (uint64, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	var information windows.ByHandleFileInformation
	err = windows.GetFileInformationByHandle(windows.Handle(file.Fd()), &information)
	return uint64(information.FileIndexHigh)<<32 | uint64(information.FileIndexLow), err
}

// getChangeTime returns 0 for unknown, because a copy on Windows can keep all of a file's times.
func getChangeTime(string) int64 { return 0 }

// ErrCrossDevice is ERROR_NOT_SAME_DEVICE, the error of a rename to another volume.
const ErrCrossDevice = syscall.Errno(17)
