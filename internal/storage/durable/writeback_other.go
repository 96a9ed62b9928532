//go:build !linux

package durable

import "os"

func startWriteback(*os.File) {}

// AdvanceWriteback has an effect only on Linux.
func AdvanceWriteback(*os.File) error { return nil }
