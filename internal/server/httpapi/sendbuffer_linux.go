package httpapi

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// limitUnsentBytes makes writes to socket block while the kernel has byteCount bytes that it has not sent.
func limitUnsentBytes(socket syscall.RawConn, byteCount int) {
	// Without the option, a slow client is only noticed later.
	_ = socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount)
	})
}
