// Package buildinfo describes the running executable for version commands.
package buildinfo

import (
	"fmt"
	"runtime"
	"runtime/debug"
)

// FormatVersion returns the module version, the Go version and the platform.
func FormatVersion() string {
	version := "(unknown)"
	if info, ok := debug.ReadBuildInfo(); ok {
		version = info.Main.Version
	}
	return fmt.Sprintf("%s %s %s/%s", version, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
