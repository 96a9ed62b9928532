//go:build !windows

package ui

import (
	"os/exec"
	"syscall"
)

// configureInterrupt makes the end of command's context act like one Ctrl-C. In a session of its own, command
// gets no second signal from the terminal, which would end it in the middle of a step, and cannot prompt there.
func configureInterrupt(command *exec.Cmd) {
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGINT) }
}
