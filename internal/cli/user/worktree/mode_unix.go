//go:build unix

package worktree

import (
	"io/fs"
	"os"
	"syscall"
)

// ChmodSetsCtime reports whether a mode change alters the ctime that Git records.
const ChmodSetsCtime = true

func hasOtherLinks(info fs.FileInfo) bool { return info.Sys().(*syscall.Stat_t).Nlink > 1 }

func isOwned(info fs.FileInfo) bool { return int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid() }
