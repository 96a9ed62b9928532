package wan_test

import (
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"

	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/peer/wan"
)

const testTimeout = time.Minute

var testSecret = [wan.SecretBytes]byte(generateBytes(wan.SecretBytes))

// testLink is two endpoints, of which the dialer reaches the acceptor across a link.
type testLink struct {
	t                        testing.TB
	dialer, acceptor         *wan.Endpoint
	dialerPath, acceptorPath *wan.Path
	forward, backward        netem.Link
	address                  string
	accepted                 chan net.Conn
}

func listen(t testing.TB) *wan.Endpoint {
	endpoint, err := wan.Listen("127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { endpoint.Close() })
	return endpoint
}

// newTestLink carries the link through the router if there is one, and through a proxy otherwise.
func newTestLink(t testing.TB, conditions netem.Conditions) *testLink {
	return linkEndpoints(t, listen(t), listen(t), conditions)
}

func linkEndpoints(t testing.TB, dialer, acceptor *wan.Endpoint, conditions netem.Conditions) *testLink {
	l := &testLink{
		t: t, dialer: dialer, acceptor: acceptor, dialerPath: wan.NewPath(), acceptorPath: wan.NewPath(),
		accepted: make(chan net.Conn, 1),
	}
	l.updateLink(func(current *netem.Conditions) { *current = conditions })
	if router != nil {
		var err error
		l.address, err = router.AddRoute(l.acceptor.Addr().String(), &l.forward, &l.backward)
		require.NoError(t, err)
	} else {
		proxy, err := netem.Listen("127.0.0.1:0", l.acceptor.Addr().String(), &l.forward, &l.backward)
		require.NoError(t, err)
		t.Cleanup(func() { proxy.Close() })
		l.address = proxy.GetAddress()
	}
	go func() {
		for tcp, err := l.acceptor.Accept(); err == nil; tcp, err = l.acceptor.Accept() {
			go func() {
				if conn, err := l.acceptor.Negotiate(t.Context(), tcp); err == nil && conn != nil {
					l.accepted <- conn
				}
			}()
		}
	}()
	return l
}

func (l *testLink) updateLink(edit func(*netem.Conditions)) {
	l.forward.Update(edit)
	l.backward.Update(edit)
}

func (l *testLink) connectUnbound(class wan.Class) (dialed, accepted net.Conn) {
	dialed, err := l.dialer.Dial(l.t.Context(), l.address, l.dialerPath, class)
	require.NoError(l.t, err)
	return dialed, <-l.accepted
}

func (l *testLink) connect(class wan.Class) (dialed, accepted net.Conn) {
	dialed, accepted = l.connectUnbound(class)
	wan.Authenticate(dialed, l.dialerPath, testSecret)
	wan.Authenticate(accepted, l.acceptorPath, testSecret)
	return dialed, accepted
}

func generateBytes(byteCount int) []byte {
	content := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func requireTransfer(t testing.TB, source, destination net.Conn, content []byte) {
	t.Helper()
	written := make(chan error, 1)
	go func() {
		_, err := source.Write(content)
		written <- err
	}()
	require.NoError(t, destination.SetReadDeadline(time.Now().Add(testTimeout)))
	received := make([]byte, len(content))
	_, err := io.ReadFull(destination, received)
	require.NoError(t, err)
	require.NoError(t, <-written)
	require.True(t, bytes.Equal(content, received), "the received bytes differ")
}

// transferUntil sends bytes in both directions until isDone.
func transferUntil(t *testing.T, dialed, accepted net.Conn, isDone func() bool) {
	t.Helper()
	content := generateBytes(100_000)
	for deadline := time.Now().Add(testTimeout); !isDone(); {
		require.True(t, time.Now().Before(deadline), "the condition did not become true")
		requireTransfer(t, dialed, accepted, content)
		requireTransfer(t, accepted, dialed, content)
	}
}

var longLink = netem.Conditions{Delay: 4 * time.Millisecond}

func TestConnBehavesAsANetConn(t *testing.T) {
	for name, blocksUDP := range map[string]bool{"over UDP": false, "over TCP": true} {
		t.Run(name, func(t *testing.T) {
			link := newTestLink(t, netem.Conditions{Delay: 3 * time.Millisecond, LossRate: 0.01, BlocksUDP: blocksUDP})
			nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
				dialed, accepted := link.connect(wan.Urgent)
				return dialed, accepted, func() { dialed.Close(); accepted.Close() }, nil
			})
		})
	}
}

func TestConnMovesToTCPWhileUDPIsBlockedAndBack(t *testing.T) {
	link := newTestLink(t, longLink)
	dialed, accepted := link.connect(wan.Urgent)
	for _, blocksUDP := range []bool{false, true, false} {
		link.updateLink(func(conditions *netem.Conditions) { conditions.BlocksUDP = blocksUDP })
		countBytes := func(path *wan.Path) uint64 {
			if blocksUDP {
				return path.GetStatistics().TCPBytes
			}
			return path.GetStatistics().UDPBytes
		}
		dialerBytes, acceptorBytes := countBytes(link.dialerPath), countBytes(link.acceptorPath)
		transferUntil(t, dialed, accepted, func() bool {
			return countBytes(link.dialerPath) > dialerBytes+500_000 && countBytes(link.acceptorPath) > acceptorBytes+500_000
		})
	}
}

func TestAcceptingEndReachesAnIdleDialerAfterUDPStops(t *testing.T) {
	link := newTestLink(t, longLink)
	dialed, accepted := link.connect(wan.Bulk)
	transferUntil(t, dialed, accepted, func() bool { return link.acceptorPath.GetStatistics().UDPBytes > 100_000 })
	time.Sleep(1500 * time.Millisecond) // The dialer's pings end after a second.
	link.updateLink(func(conditions *netem.Conditions) { conditions.BlocksUDP = true })
	requireTransfer(t, accepted, dialed, generateBytes(2<<20))
}

func TestEndpointWithoutUDPUsesTCPInBothRoles(t *testing.T) {
	for _, isDialer := range []bool{true, false} {
		tcpOnly, err := wan.ListenTCP("127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { tcpOnly.Close() })
		dialer, acceptor := tcpOnly, listen(t)
		if !isDialer {
			dialer, acceptor = acceptor, dialer
		}
		link := linkEndpoints(t, dialer, acceptor, longLink)
		dialed, accepted := link.connect(wan.Urgent)
		transferUntil(t, dialed, accepted, func() bool { return link.acceptorPath.GetStatistics().TCPBytes > 1e6 })
		require.Zero(t, link.dialerPath.GetStatistics().UDPBytes+link.acceptorPath.GetStatistics().UDPBytes)
	}
}

// Which carrier wins depends on measured rates, and so here on the CPU time that the proxy gets.
// TestTransferMovesToTCPWhileUDPIsThrottledOrLossy checks the shares of the carriers in virtual time.
func TestConnMovesToTCPWhileUDPIsThrottledOrLossy(t *testing.T) {
	for name, conditions := range map[string]netem.Conditions{
		// This rate is below the minRate of bulkLimiter, so a sender that lacks CPU time exceeds it too.
		"throttled": {Delay: 20 * time.Millisecond, UDPPacketsPerSecond: 60},
		"lossy":     {Delay: 20 * time.Millisecond, UDPLossRate: 0.3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			link := newTestLink(t, conditions)
			dialed, accepted := link.connect(wan.Bulk)
			content, path := generateBytes(500_000), link.dialerPath
			// The chooser prefers TCP only after losses on UDP. Unanswered pings do not set that preference.
			for deadline, hasUsedOnlyTCP := time.Now().Add(2*testTimeout), false; !hasUsedOnlyTCP; {
				require.True(t, time.Now().Before(deadline), "no transfer ran while the path preferred TCP")
				wasTCPPreferred, before := path.PrefersTCP(wan.Bulk), path.GetStatistics()
				requireTransfer(t, dialed, accepted, content)
				after := path.GetStatistics()
				hasUsedOnlyTCP = wasTCPPreferred && after.UDPBytes == before.UDPBytes && after.TCPBytes > before.TCPBytes+uint64(len(content))
			}
		})
	}
}

func TestCloseDeliversWhatWasWrittenAndThenEOF(t *testing.T) {
	link := newTestLink(t, netem.Conditions{Delay: 4 * time.Millisecond, LossRate: 0.03})
	dialed, accepted := link.connect(wan.Bulk)
	content := generateBytes(1 << 20)
	go func() {
		defer dialed.Close()
		_, _ = dialed.Write(content) // The reader notices a failure.
	}()
	received, err := io.ReadAll(accepted)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, received), "received %d of %d bytes", len(received), len(content))
}

func TestEndOfThePeerEndsTheConn(t *testing.T) {
	link := newTestLink(t, longLink)
	dialed, _ := link.connect(wan.Urgent)
	require.NoError(t, link.acceptor.Close())
	require.NoError(t, dialed.SetReadDeadline(time.Now().Add(testTimeout)))
	_, err := dialed.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	_, err = dialed.Write([]byte{1})
	require.ErrorIs(t, err, io.ErrClosedPipe)
}

func TestUnauthenticatedPeerGetsNoDatagrams(t *testing.T) {
	link := newTestLink(t, longLink)
	dialed, accepted := link.connectUnbound(wan.Urgent)
	wan.Authenticate(dialed, link.dialerPath, testSecret)
	// By the end of these round trips the dialer would use UDP after one answer, and has given up on it.
	for range 150 {
		requireTransfer(t, dialed, accepted, []byte("question"))
		requireTransfer(t, accepted, dialed, []byte("answer"))
	}
	require.Zero(t, link.dialerPath.GetStatistics().UDPBytes)
	wan.Authenticate(accepted, link.acceptorPath, testSecret)
	transferUntil(t, dialed, accepted, func() bool { return link.dialerPath.GetStatistics().UDPBytes > 0 })
}

func TestReplicaThatStartsWithTLSIsRefusedAsAnotherVersion(t *testing.T) {
	endpoint := listen(t)
	go func() {
		if conn, err := tls.Dial("tcp", endpoint.Addr().String(), &tls.Config{ServerName: "a"}); err == nil {
			conn.Close()
		}
	}()
	tcp, err := endpoint.Accept()
	require.NoError(t, err)
	_, err = endpoint.Negotiate(t.Context(), tcp)
	require.ErrorIs(t, err, wan.ErrOtherProtocol)
}
