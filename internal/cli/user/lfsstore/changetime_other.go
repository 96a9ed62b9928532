//go:build !linux && !darwin

package lfsstore

import "io/fs"

// getChangeTime is constant, because the stat data of Windows has no change time.
func getChangeTime(fs.FileInfo) int64 { return 0 }
