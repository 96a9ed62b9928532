//go:build !linux

package wan

import "net"

// Only Linux reports arrival times in nanoseconds.
const arrivalControlBytes = 0

func requestArrivalTimes(*net.UDPConn) {}

func parseArrivalTime([]byte) int64 { return 0 }
