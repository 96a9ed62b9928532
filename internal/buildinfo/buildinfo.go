// Package buildinfo describes the running executable for version commands.
package buildinfo

import (
	"fmt"
	"runtime"
	"runtime/debug"
)

// GetVersion returns the module version.
func GetVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "(unknown)"
}

// FormatVersion returns the module version, the Go version and the platform.
func FormatVersion() string {
	return fmt.Sprintf("%s %s %s/%s", GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
