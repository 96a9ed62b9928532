//go:build !simulateddisk

// Package diskfault lets tests make a replica's disk slow, hung or full without privileges. It has an effect only
// with the build tag simulateddisk.
package diskfault

import "github.com/cockroachdb/pebble/v2/vfs"

// GetFS returns the file system of the log and the state.
func GetFS() vfs.FS { return vfs.Default }

// PrecedeSync is called before a sync of path that does not go through GetFS.
func PrecedeSync(string) error { return nil }
