//go:build !linux

package wan

import "net"

// Only Linux coalesces datagrams, reports arrival times in nanoseconds and divides a port by content.
const controlBytes = 0

func enableCoalescing(*net.UDPConn) bool { return false }

func requestArrivalTimes(*net.UDPConn) {}

func parseControl([]byte) (datagramBytes int, arrivedAt int64) { return 0, 0 }

func bindBulkSocket(*net.UDPConn) *net.UDPConn { return nil }
