package devcluster

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"

	"golang.org/x/sys/unix"
)

// PortCount is the size of a cluster's port range.
const PortCount = 50

// replicasPerHost replicas share one loopback address. Each further group has the same ports on the next address,
// since PortCount is under two ports for each of MaxReplicaCount. On macOS, only 127.0.0.1 exists by default.
const replicasPerHost = 9

// Offsets into the port range. A replica adds its index among those of its address to the first two.
const (
	httpPortOffset  = 0
	peerPortOffset  = 10
	proxyPortOffset = 20
	// guardPortOffset is bound for as long as the range is reserved, so that no
	// other cluster takes the ports of a replica that is down.
	guardPortOffset = replicasPerHost
)

// Free ranges are sought below the ephemeral ports, where no outgoing connection
// can take a port between the check and its use. On some hosts those start at 16384.
const (
	firstFreePort  = 10000
	freeRangeCount = 120
)

// PortRange is the first port of a range of PortCount loopback ports.
type PortRange int

func (r PortRange) getAddress(offset int) string { return fmt.Sprintf("127.0.0.1:%d", int(r)+offset) }

func (r PortRange) getReplicaAddress(offset, index int) string {
	return fmt.Sprintf("127.0.0.%d:%d", 1+index/replicasPerHost, int(r)+offset+index%replicasPerHost)
}

// GetHTTPAddress returns the client address of the replica with this index.
func (r PortRange) GetHTTPAddress(index int) string {
	return r.getReplicaAddress(httpPortOffset, index)
}

// GetPeerAddress returns the peer address of the replica with this index.
func (r PortRange) GetPeerAddress(index int) string {
	return r.getReplicaAddress(peerPortOffset, index)
}

// getProxyAddress returns where replica from dials replica to.
func (r PortRange) getProxyAddress(from, to int) string {
	if to > from {
		to--
	}
	return r.getAddress(proxyPortOffset + from*(MaxProxiedReplicaCount-1) + to)
}

// ReservePorts reserves the range at basePort, or a free one if basePort is 0,
// until guard is closed.
func ReservePorts(basePort int) (ports PortRange, guard io.Closer, err error) {
	if basePort < 0 || basePort+PortCount-1 > math.MaxUint16 {
		return 0, nil, fmt.Errorf("base port %d is outside 0 to %d", basePort, math.MaxUint16-PortCount+1)
	}
	if basePort != 0 {
		ports = PortRange(basePort)
		if guard, err = net.Listen("tcp", ports.getAddress(guardPortOffset)); err != nil {
			return 0, nil, fmt.Errorf("the ports from %d are in use, perhaps by another cluster; choose another base port: %w", basePort, err)
		}
		return ports, guard, nil
	}
	for _, index := range rand.Perm(freeRangeCount) {
		if ports, guard, err = ReservePorts(firstFreePort + index*PortCount); err != nil {
			continue
		}
		if ports.isFree() {
			return ports, guard, nil
		}
		guard.Close()
	}
	return 0, nil, errors.New("no range of loopback ports is free")
}

func (r PortRange) isFree() bool {
	for offset := range PortCount {
		if offset != guardPortOffset && probePort(int(r)+offset) != nil {
			return false
		}
	}
	return true
}

// probePort binds a loopback port without listening. A listener would keep the
// port after Close if a child process, between its fork and exec, had a copy of it.
func probePort(port int) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	unix.CloseOnExec(socket)
	return errors.Join(
		unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
		unix.Bind(socket, &unix.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}),
		unix.Close(socket))
}
