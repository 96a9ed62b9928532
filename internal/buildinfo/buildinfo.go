// Package buildinfo describes the running executable for version commands.
package buildinfo

import (
	"fmt"
	"runtime"
	"runtime/debug"
)

// release is the number of the newest release in CHANGELOG.md.
const release = "0.6.0"

// GetVersion returns release, followed by the commit if the build recorded one. The alert for version mismatches
// compares this value, so it must differ between two builds of one release.
func GetVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return fmt.Sprintf("%s+%.8s", release, setting.Value)
			}
		}
	}
	return release
}

// FormatVersion returns GetVersion, the Go version and the platform.
func FormatVersion() string {
	return fmt.Sprintf("%s %s %s/%s", GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
