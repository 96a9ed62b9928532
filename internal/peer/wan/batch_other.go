//go:build !linux

package wan

import (
	"net"
	"net/netip"
)

// writeSegmented reports false, because only Linux has UDP segmentation offload.
func writeSegmented(*net.UDPConn, []byte, int, netip.AddrPort) bool { return false }
