package wan

import (
	"encoding/binary"
	"net"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// writeSegmented sends data as datagrams of datagramBytes in one system call, and reports whether that is supported.
func writeSegmented(socket *net.UDPConn, data []byte, datagramBytes int, address netip.AddrPort) bool {
	const valueBytes = 2
	control := make([]byte, unix.CmsgSpace(valueBytes))
	header := (*unix.Cmsghdr)(unsafe.Pointer(&control[0]))
	header.Level, header.Type = unix.IPPROTO_UDP, unix.UDP_SEGMENT
	header.SetLen(unix.CmsgLen(valueBytes))
	binary.NativeEndian.PutUint16(control[unix.CmsgLen(0):], uint16(datagramBytes))
	_, _, err := socket.WriteMsgUDPAddrPort(data, control, address)
	return err == nil
}
