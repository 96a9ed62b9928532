//go:build unix

package gitindex

import (
	"io/fs"
	"syscall"
)

func readSystemStat(info fs.FileInfo) Stat {
	status := info.Sys().(*syscall.Stat_t)
	changed := getChangeTime(status)
	return Stat{
		Changed: Time{uint32(changed.Sec), uint32(changed.Nsec)},
		Device:  uint32(status.Dev), Inode: uint32(status.Ino), UserID: status.Uid, GroupID: status.Gid,
	}
}
