//go:build !linux

package devcluster

import "syscall"

func newProcessAttributes() *syscall.SysProcAttr { return nil }

// isChildStopped assumes that SIGSTOP takes effect at once, because package unix has Waitid only on Linux.
func isChildStopped(int) bool { return true }
