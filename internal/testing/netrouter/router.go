// Package netrouter carries IP packets across the links of package netem, so that the kernel's own TCP sees their
// delay and loss. It needs a private network namespace on Linux. It also has the link options of tests and benchmarks.
package netrouter

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"sync"
	"syscall"

	"causal.example/causal/internal/netem"
)

// routedPrefix holds the aliases. It is part of the range that RFC 2544 reserves for benchmarks.
var routedPrefix = netip.MustParsePrefix("198.18.0.0/16")

// Offsets into an IPv4 header.
const (
	lengthOffset      = 2
	protocolOffset    = 9
	checksumOffset    = 10
	sourceOffset      = 12
	destinationOffset = 16
	ipv4HeaderBytes   = 20
)

// Router carries IP packets between loopback ports across Links.
//
// Each route has an alias address, whose packets the kernel sends to a TUN device. The router swaps a
// packet's source and destination address, which keeps its checksums valid, and writes it back. So a packet
// from 127.0.0.1 to the alias arrives at 127.0.0.1 from the alias, and the reply takes the same way.
type Router struct {
	device *os.File
	// rawDevice writes without the mutex of device, which would serialize all links.
	rawDevice syscall.RawConn
	done      chan struct{}

	mutex     sync.Mutex
	lastAlias netip.Addr
	routes    map[netip.Addr]route
}

type route struct {
	targetPort        uint16
	forward, backward *netem.Link
}

// StartRouter starts the only router of the namespace that RunInNamespace created.
func StartRouter() (*Router, error) {
	device, err := openDevice()
	if err != nil {
		return nil, fmt.Errorf("create the device for packet-level links: %w", err)
	}
	rawDevice, err := device.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, device.Close())
	}
	r := &Router{device: device, rawDevice: rawDevice, done: make(chan struct{}), lastAlias: routedPrefix.Addr(), routes: map[netip.Addr]route{}}
	go r.routePackets()
	return r, nil
}

// StartRouterInNamespace calls RunInNamespace and StartRouter. If congestionControl is empty, it returns nil.
func StartRouterInNamespace(congestionControl string) (*Router, error) {
	if congestionControl == "" {
		return nil, nil
	}
	if err := RunInNamespace(congestionControl); err != nil {
		return nil, err
	}
	return StartRouter()
}

// AddRoute returns a HOST:PORT that leads to targetAddress, a TCP and UDP port of 127.0.0.1. Packets toward
// it cross the link forward, and replies cross backward.
func (r *Router) AddRoute(targetAddress string, forward, backward *netem.Link) (string, error) {
	target, err := netip.ParseAddrPort(targetAddress)
	if err != nil {
		return "", err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastAlias = r.lastAlias.Next()
	r.routes[r.lastAlias] = route{target.Port(), forward, backward}
	return netip.AddrPortFrom(r.lastAlias, target.Port()).String(), nil
}

// Close removes the device.
func (r *Router) Close() error {
	err := r.device.Close()
	<-r.done
	return err
}

func (r *Router) routePackets() {
	defer close(r.done)
	buffer := make([]byte, maxFrameBytes)
	for {
		byteCount, err := r.device.Read(buffer)
		if err != nil {
			return
		}
		r.routePacket(buffer[:byteCount])
	}
}

// routePacket drops all but TCP and UDP over IPv4 without options. It modifies frame.
func (r *Router) routePacket(frame []byte) {
	const ipv4WithoutOptions = 0x45
	received := frame[virtioHeaderBytes:]
	if len(received) < netem.UDPHeaderBytes || received[0] != ipv4WithoutOptions {
		return
	}
	protocol := received[protocolOffset]
	r.mutex.Lock()
	found, exists := r.routes[netip.AddrFrom4([4]byte(received[destinationOffset:]))]
	r.mutex.Unlock()
	if !exists || protocol != syscall.IPPROTO_TCP && protocol != syscall.IPPROTO_UDP {
		return
	}
	link := found.backward
	if destinationPort := binary.BigEndian.Uint16(received[ipv4HeaderBytes+2:]); destinationPort == found.targetPort {
		link = found.forward
	}
	source := [4]byte(received[sourceOffset:])
	copy(received[sourceOffset:destinationOffset], received[destinationOffset:])
	copy(received[destinationOffset:ipv4HeaderBytes], source[:])
	if frame[segmentTypeOffset] == segmentTypeUDP {
		sendRun(link, frame, r.writeFrame)
		return
	}
	swapped := bytes.Clone(frame)
	link.SendPacket(len(received), protocol == syscall.IPPROTO_UDP, func() { r.writeFrame(swapped) })
}

// writeFrame loses the frame if the device is closed.
func (r *Router) writeFrame(frame []byte) {
	_ = r.rawDevice.Control(func(descriptor uintptr) { _, _ = syscall.Write(int(descriptor), frame) })
}
