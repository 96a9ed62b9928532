package devcluster

import (
	"context"
	"net"
	"os/exec"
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
