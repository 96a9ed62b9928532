package consensus_test

import (
	"crypto/rand"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/consensus"
)

// startStallingRelay relays connections to target. While isStalling, a connection that carries a large write
// passes nothing more toward target, but stays open and passes the replies.
func startStallingRelay(t *testing.T, target string, isStalling *atomic.Bool) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	relayConnection := func(client net.Conn) {
		defer client.Close()
		server, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		defer server.Close()
		go func() { _, _ = io.Copy(client, server); client.Close() }()
		buffer, destination := make([]byte, 16<<10), io.Writer(server)
		for byteCount, err := client.Read(buffer); err == nil; byteCount, err = client.Read(buffer) {
			if byteCount == len(buffer) && isStalling.Load() {
				destination = io.Discard
			}
			_, _ = destination.Write(buffer[:byteCount]) // The other direction ends the connection.
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relayConnection(client)
		}
	}()
	return listener.Addr().String()
}

func TestStalledConnectionIsReportedAndReplaced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "a", "b")
	var isStalling atomic.Bool
	address := c.replicas["b"].peerConfig.ListenAddress
	c.replicas["a"].peerConfig.AddressOverrides["b"] = startStallingRelay(t, address, &isStalling)
	c.formCluster("a")
	require.NoError(t, c.addMember("a", c.getMember("b", consensus.RoleReader)))
	c.startReplicas("b")
	c.waitUntilReady("a", "b")
	isReachable := func() bool {
		return slices.ContainsFunc(c.getNode("a").GetStatus().Members, func(member consensus.MemberStatus) bool {
			return member.Name == "b" && member.IsReachable
		})
	}

	isStalling.Store(true)
	command := make([]byte, 512<<10)
	c.waitUntil("a command commits", func() bool {
		rand.Read(command)
		return c.proposeCommand(c.newContext(), c.getNode("a"), command)
	})
	c.waitUntil("the leader reports b as unreachable", func() bool { return !isReachable() })
	isStalling.Store(false)
	c.requireEqualLedgers()
	c.waitUntil("the leader reports b as reachable", isReachable)
}
