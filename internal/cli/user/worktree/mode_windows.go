package worktree

import "io/fs"

// The result of Lstat has neither a link count nor an owner.

func hasOtherLinks(fs.FileInfo) bool { return false }

func isOwned(fs.FileInfo) bool { return true }
