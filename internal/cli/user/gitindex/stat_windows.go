package gitindex

import (
	"io/fs"
	"syscall"
	"time"
)

// readSystemStat follows Git for Windows, which records the creation time as the ctime, and no inode or owner.
func readSystemStat(info fs.FileInfo) Stat {
	return Stat{Changed: newTime(time.Unix(0, info.Sys().(*syscall.Win32FileAttributeData).CreationTime.Nanoseconds()))}
}
