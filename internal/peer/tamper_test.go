package peer_test

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/peer/peertest"
	"causal.example/causal/internal/peer/wan"
)

// datagramHandler sends datagram from socket to destination, or does something else with it.
type datagramHandler func(socket *net.UDPConn, datagram []byte, destination netip.AddrPort)

// startRelay returns the address of a long link to target for one connection, on which handle gets every datagram.
func startRelay(t *testing.T, target string, handle datagramHandler) string {
	listener, socket, err := wan.BindPort("127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close(); socket.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := net.Dial("tcp", target); err == nil {
				go func() { _, _ = io.Copy(server, client); server.Close() }()
				go func() { _, _ = io.Copy(client, server); client.Close() }()
			}
		}
	}()
	go func() {
		buffer, acceptor, dialer := make([]byte, 2048), netip.MustParseAddrPort(target), netip.AddrPort{}
		for {
			byteCount, source, err := socket.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			if source == acceptor {
				handle(socket, buffer[:byteCount], dialer)
			} else {
				dialer = source
				handle(socket, buffer[:byteCount], acceptor)
			}
		}
	}()
	var link netem.Link
	link.Update(func(conditions *netem.Conditions) { conditions.Delay = 4 * time.Millisecond })
	proxy, err := netem.Listen("127.0.0.1:0", listener.Addr().String(), &link, &link)
	require.NoError(t, err)
	t.Cleanup(func() { proxy.Close() })
	return proxy.GetAddress()
}

// exchangeDatagrams passes bytes both ways on a Raft stream through handle, until each end has sent 1 MB over UDP.
func exchangeDatagrams(t *testing.T, handle datagramHandler) {
	cluster := peertest.NewCluster(t)
	a, b := cluster.Listen("a"), cluster.Listen("b")
	relay := peer.Address{Name: "b", HostPort: startRelay(t, b.GetAddress().HostPort, handle)}
	dialed, err := a.DialRaft(t.Context(), relay)
	require.NoError(t, err)
	accepted, err := b.RaftListener().Accept()
	require.NoError(t, err)
	deadline := time.Now().Add(time.Minute)
	sent, received := make([]byte, 20_000), make([]byte, 20_000)
	for min(a.GetLinkStatistics("b").UDPBytes, b.GetLinkStatistics("a").UDPBytes) < 1e6 {
		for _, ends := range [][2]net.Conn{{dialed, accepted}, {accepted, dialed}} {
			rand.Read(sent)
			_, err := ends[0].Write(sent)
			require.NoError(t, err)
			require.NoError(t, ends[1].SetReadDeadline(deadline))
			_, err = io.ReadFull(ends[1], received)
			require.NoError(t, err)
			require.True(t, bytes.Equal(sent, received), "the received bytes differ")
		}
	}
}

func TestDatagramWithAWrongBitHasNoEffect(t *testing.T) {
	t.Parallel()
	const headerBits = 48 * 8
	bitIndex := 0
	exchangeDatagrams(t, func(socket *net.UDPConn, datagram []byte, destination netip.AddrPort) {
		damaged := bytes.Clone(datagram)
		bitIndex = (bitIndex + 1) % headerBits
		damaged[bitIndex/8%len(damaged)] ^= 1 << (bitIndex % 8)
		_, _ = socket.WriteToUDPAddrPort(damaged, destination)
		_, _ = socket.WriteToUDPAddrPort(datagram, destination)
	})
}

func TestRepeatedDatagramFromAnotherAddressGetsNoReply(t *testing.T) {
	t.Parallel()
	other, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort("127.0.0.1:0")))
	require.NoError(t, err)
	defer other.Close()
	var replyCount atomic.Int64
	go func() {
		for buffer := make([]byte, 2048); ; replyCount.Add(1) {
			if _, err := other.Read(buffer); err != nil {
				return
			}
		}
	}()
	// The copy is of the previous datagram, so that it cannot overtake its original.
	previous := map[netip.AddrPort][]byte{}
	exchangeDatagrams(t, func(socket *net.UDPConn, datagram []byte, destination netip.AddrPort) {
		_, _ = socket.WriteToUDPAddrPort(datagram, destination)
		_, _ = other.WriteToUDPAddrPort(previous[destination], destination)
		previous[destination] = bytes.Clone(datagram)
	})
	require.Zero(t, replyCount.Load())
}
