//go:build !linux

package httpapi

import "syscall"

func limitUnsentBytes(syscall.RawConn, int) {}
