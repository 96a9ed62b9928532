package wan_test

import (
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/peer/wan"
)

func TestOneSlowEchoDoesNotMakeALinkLong(t *testing.T) {
	const firstEchoDelay = time.Second
	dialer, acceptor, path := listen(t), listen(t), wan.NewPath()
	go func() {
		if tcp, err := acceptor.Accept(); err == nil {
			defer tcp.Close()
			time.Sleep(firstEchoDelay)
			_, _ = acceptor.Negotiate(t.Context(), tcp) // Dial reports a failure.
		}
	}()
	dialed, err := dialer.Dial(t.Context(), acceptor.Addr().String(), path, wan.Urgent)
	require.NoError(t, err)
	defer dialed.Close()
	require.Less(t, path.GetStatistics().RoundTrip, firstEchoDelay/2)
}

func TestShortLinkStaysShortWhileItsEchoesAreSlow(t *testing.T) {
	link := newTestLink(t, netem.Conditions{})
	// On a busy machine, the first measurement can itself be slow.
	require.Eventually(t, func() bool {
		link.dialerPath = wan.NewPath()
		link.connect(wan.Bulk)
		return !link.dialerPath.IsLong()
	}, testTimeout, time.Millisecond)
	link.updateLink(func(conditions *netem.Conditions) { *conditions = longLink })
	link.connect(wan.Bulk)
	require.False(t, link.dialerPath.IsLong())

	// The peer moves to another office.
	moved := newTestLink(t, longLink)
	moved.dialerPath = link.dialerPath
	moved.connect(wan.Bulk)
	require.True(t, moved.dialerPath.IsLong())
}

func TestShortLinkThatStaysSlowBecomesLong(t *testing.T) {
	link := newTestLink(t, netem.Conditions{})
	var dialed net.Conn
	require.Eventually(t, func() bool {
		link.dialerPath = wan.NewPath()
		dialed, _ = link.connect(wan.Urgent)
		return !link.dialerPath.IsLong()
	}, testTimeout, time.Millisecond)
	link.updateLink(func(conditions *netem.Conditions) { *conditions = longLink })
	require.True(t, wan.WaitUntilLong(t.Context(), dialed, time.Millisecond))
	dialed, accepted := link.connect(wan.Urgent)
	transferUntil(t, dialed, accepted, func() bool { return link.dialerPath.GetStatistics().UDPBytes > 0 })
}

func TestEndlessEchoesAreRefused(t *testing.T) {
	endpoint := listen(t)
	dialed, err := net.Dial("tcp", endpoint.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	_, err = io.WriteString(dialed, strings.Repeat("ECHO4", 100)+"D\x00")
	require.NoError(t, err)
	tcp, err := endpoint.Accept()
	require.NoError(t, err)
	_, err = endpoint.Negotiate(t.Context(), tcp)
	require.ErrorIs(t, err, wan.ErrOtherProtocol)
}

func TestTCPSegmentsOfTheAcceptingEndFitTheMinimumMTU(t *testing.T) {
	const minMTU, headerBytes = 1280, 60
	dialer, acceptor := listen(t), listen(t)
	go func() {
		if dialed, err := dialer.Dial(t.Context(), acceptor.Addr().String(), wan.NewPath(), wan.Urgent); err == nil {
			dialed.Close()
		}
	}()
	tcp, err := acceptor.Accept()
	require.NoError(t, err)
	defer tcp.Close()
	raw, err := tcp.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	var segmentBytes int
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		segmentBytes, err = syscall.GetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG)
	}))
	require.NoError(t, err)
	require.LessOrEqual(t, segmentBytes, minMTU-headerBytes)
}
