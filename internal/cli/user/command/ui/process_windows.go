package ui

import "os/exec"

// configureInterrupt keeps the default, which kills the process: Windows cannot interrupt a single one.
func configureInterrupt(*exec.Cmd) {}
