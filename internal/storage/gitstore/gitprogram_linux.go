package gitstore

import "syscall"

// newProcessAttributes puts git in a process group of its own, and makes the kernel signal it when the
// thread that started it ends. SIGTERM, unlike SIGKILL, lets upload-pack end its pack-objects.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
}
