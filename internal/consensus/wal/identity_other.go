//go:build !linux && !darwin

package wal

import "github.com/cockroachdb/pebble/v2/vfs"

// getFileIdentity returns 0: on this platform only the peers detect a log that was replaced by a copy.
func getFileIdentity(vfs.File) uint64 { return 0 }
