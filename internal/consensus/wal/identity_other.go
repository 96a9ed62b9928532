//go:build !linux && !darwin

package wal

import "github.com/cockroachdb/pebble/v2/vfs"

// getFileStatus returns nothing: on this platform only the peers detect a restored log.
func getFileStatus(vfs.File) fileStatus { return fileStatus{} }
