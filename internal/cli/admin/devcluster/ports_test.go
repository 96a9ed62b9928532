package devcluster

import (
	"context"
	"net"
	"net/netip"
	"os/exec"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// A child process holds copies of all sockets from its fork until its exec.
func TestReservedPortsCanBeBoundWhileOtherProgramsStart(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var starters sync.WaitGroup
	defer starters.Wait()
	defer cancel()
	for range 4 {
		starters.Go(func() {
			for ctx.Err() == nil {
				_ = exec.CommandContext(ctx, "true").Run() // The last one is killed.
			}
		})
	}
	for range 20 {
		ports, guard, err := ReservePorts(0)
		require.NoError(t, err)
		// The range stays reserved, since a child may inherit the next listener too.
		t.Cleanup(func() { guard.Close() })
		listener, err := net.Listen("tcp", ports.getAddress(PortCount-1))
		require.NoError(t, err)
		listener.Close()
	}
}

func TestEveryReplicaHasItsOwnNameAndAddressesWithinThePortRange(t *testing.T) {
	const ports PortRange = 7400
	values := []string{ports.getAddress(guardPortOffset)}
	for index := range MaxReplicaCount {
		values = append(values, getReplicaName(index))
		for _, address := range []string{ports.GetHTTPAddress(index), ports.GetPeerAddress(index)} {
			parsed := netip.MustParseAddrPort(address)
			if offset := int(parsed.Port()) - int(ports); !parsed.Addr().IsLoopback() || offset < 0 || offset >= proxyPortOffset {
				t.Errorf("replica %d has the address %s; expected a loopback port from %d that is no proxy's", index, address, ports)
			}
			values = append(values, address)
		}
	}
	if slices.Sort(values); len(slices.Compact(slices.Clone(values))) != len(values) {
		t.Errorf("a name or address repeats in %v", values)
	}
}
