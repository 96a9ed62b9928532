package worktree

import "io/fs"

// ChmodSetsCtime is false, because Git for Windows records the creation time as the ctime.
const ChmodSetsCtime = false

// The result of Lstat has neither a link count nor an owner.

func hasOtherLinks(fs.FileInfo) bool { return false }

func isOwned(fs.FileInfo) bool { return true }
