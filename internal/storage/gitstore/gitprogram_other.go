//go:build !linux

package gitstore

import "syscall"

// newProcessAttributes puts git in a process group of its own. After a kill of
// the replica it ends at its next read or write of a pipe.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
