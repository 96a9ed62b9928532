package wan

import (
	"encoding/binary"
	"net"

	"golang.org/x/sys/unix"
)

// arrivalControlBytes holds the control message of SO_TIMESTAMPNS.
const arrivalControlBytes = 32

// requestArrivalTimes makes the kernel report when it has received each datagram. A failure leaves the time unknown.
func requestArrivalTimes(socket *net.UDPConn) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
		})
	}
}

// parseArrivalTime returns Unix nanoseconds, or 0 if control has no time.
func parseArrivalTime(control []byte) int64 {
	if len(control) < arrivalControlBytes {
		return 0
	}
	timespec := control[unix.CmsgLen(0):]
	return int64(binary.NativeEndian.Uint64(timespec)*1e9 + binary.NativeEndian.Uint64(timespec[8:]))
}
