package wan

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// controlBytes holds the control messages of UDP_GRO and SO_TIMESTAMPNS.
const controlBytes = 64

func controlSocket(socket syscall.RawConn, change func(descriptor int) error) (err error) {
	return errors.Join(socket.Control(func(descriptor uintptr) { err = change(int(descriptor)) }), err)
}

func enableOption(socket *net.UDPConn, level, option int) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	return controlSocket(raw, func(descriptor int) error { return unix.SetsockoptInt(descriptor, level, option, 1) })
}

// enableCoalescing lets one read return consecutive datagrams of one sender and size, and reports whether it does.
func enableCoalescing(socket *net.UDPConn) bool {
	return enableOption(socket, unix.IPPROTO_UDP, unix.UDP_GRO) == nil
}

// requestArrivalTimes makes the kernel report when it has received each datagram. A failure leaves the time unknown.
func requestArrivalTimes(socket *net.UDPConn) {
	_ = enableOption(socket, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS)
}

// parseControl returns the size of coalesced datagrams and the arrival in Unix nanoseconds. Each is 0 if absent.
func parseControl(control []byte) (datagramBytes int, arrivedAt int64) {
	for len(control) >= unix.SizeofCmsghdr {
		header, data, remainder, err := unix.ParseOneSocketControlMessage(control)
		switch {
		case err != nil:
			return datagramBytes, arrivedAt
		case header.Level == unix.IPPROTO_UDP && header.Type == unix.UDP_GRO && len(data) >= 4:
			datagramBytes = int(binary.NativeEndian.Uint32(data))
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SO_TIMESTAMPNS && len(data) >= 16:
			arrivedAt = int64(binary.NativeEndian.Uint64(data)*1e9 + binary.NativeEndian.Uint64(data[8:]))
		}
		control = remainder
	}
	return datagramBytes, arrivedAt
}

// bindBulkSocket returns a second socket on the port of urgent, which gets the datagrams of Bulk connections. It
// returns nil if the kernel refuses, and urgent then gets all.
func bindBulkSocket(urgent *net.UDPConn) *net.UDPConn {
	// urgent was bound without SO_REUSEPORT, so it shares its port with no other process.
	if enableOption(urgent, unix.SOL_SOCKET, unix.SO_REUSEPORT) != nil {
		return nil
	}
	settings := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return controlSocket(raw, func(descriptor int) error {
			return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
		})
	}}
	listener, err := settings.ListenPacket(context.Background(), "udp", urgent.LocalAddr().String())
	if err != nil {
		return nil
	}
	bulk := listener.(*net.UDPConn)
	// The program returns the index of a socket in the order of binding, which is the Class.
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 0},
		{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: classMask},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
	raw, err := bulk.SyscallConn()
	if err == nil {
		err = controlSocket(raw, func(descriptor int) error {
			filter := unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}
			return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &filter)
		})
	}
	if err != nil {
		bulk.Close()
		return nil
	}
	return bulk
}
