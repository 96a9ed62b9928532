package wan_test

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/consensus/peer/wan"
	"causal.example/causal/internal/testing/netem"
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
