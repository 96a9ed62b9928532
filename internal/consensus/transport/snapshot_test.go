package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/consensus/core"
	"causal.example/causal/internal/consensus/wire"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/peer/peertest"
)

// snapshotHandler passes the data of each snapshot to the function.
type snapshotHandler func(data io.Reader) error

func (snapshotHandler) ReceiveEnvelopes(string, []*wire.Envelope) {}
func (snapshotHandler) ReportDisconnect(string)                   {}
func (snapshotHandler) ReportLargeEnvelope(string, int)           {}

func (h snapshotHandler) ReceiveSnapshot(
	_ context.Context, _ context.CancelFunc, _ string, _ *wire.Envelope, data io.Reader,
) error {
	return h(data)
}

// startPair returns the transport of a and the address of b.
func startPair(t *testing.T, handler snapshotHandler) (sender *Transport, address string) {
	authority := peertest.NewCluster(t)
	start := func(name string) *Transport {
		config := authority.NewConfig(name)
		config.Logger = slog.New(slog.DiscardHandler)
		network, err := peer.Listen(config)
		require.NoError(t, err)
		started := Start(network, handler, config.Logger)
		t.Cleanup(func() { require.NoError(t, errors.Join(started.Close(), network.Close())) })
		return started
	}

	return start("a"), start("b").network.GetAddress().HostPort
}

func buildAnnouncement(address string) core.Message {
	return core.Message{Destination: core.Destination{Name: "b", Address: address}, Envelope: &wire.Envelope{}}
}

// startBreakingProxy relays connections to target, and closes one each time that all together have passed limit more
// bytes. A link that a busy machine has made look long spreads its bytes over many connections.
func startBreakingProxy(t *testing.T, target string, limit int64, breakCount *atomic.Int64) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	var totalBytes atomic.Int64
	relayConnection := func(client net.Conn) {
		defer client.Close()
		server, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		defer server.Close()
		go func() { _, _ = io.Copy(client, server) }()
		buffer := make([]byte, 16<<10)
		for byteCount, err := client.Read(buffer); err == nil; byteCount, err = client.Read(buffer) {
			if totalBytes.Add(int64(byteCount))%limit < int64(byteCount) {
				breakCount.Add(1)
				return
			}
			if _, err := server.Write(buffer[:byteCount]); err != nil {
				return
			}
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relayConnection(client)
		}
	}()
	return listener.Addr().String()
}

func TestSnapshotResumesAfterItsConnectionsBreak(t *testing.T) {
	t.Parallel()
	snapshot := make([]byte, 3*chunkWindow*chunkBytes+1)
	rand.Read(snapshot)
	received := make(chan []byte, 2)
	sender, address := startPair(t, func(data io.Reader) error {
		content, err := io.ReadAll(data)
		received <- content
		return err
	})
	var breakCount atomic.Int64
	address = startBreakingProxy(t, address, 5*chunkBytes/2, &breakCount)
	require.NoError(t, sender.SendSnapshot(t.Context(), buildAnnouncement(address), bytes.NewReader(snapshot)))
	require.Len(t, received, 1)
	require.True(t, bytes.Equal(snapshot, <-received))
	require.Positive(t, breakCount.Load())
}

func TestRefusedSnapshotEndsTheTransfer(t *testing.T) {
	t.Parallel()
	sender, address := startPair(t, func(io.Reader) error { return errors.New("no space") })
	err := sender.SendSnapshot(t.Context(), buildAnnouncement(address), bytes.NewReader(make([]byte, 2*chunkBytes)))
	require.ErrorContains(t, err, "no space")
}

// failingSnapshot fails after two chunks.
type failingSnapshot struct{}

func (failingSnapshot) WriteTo(destination io.Writer) (int64, error) {
	count, err := destination.Write(make([]byte, 2*chunkBytes))
	return int64(count), errors.Join(err, io.ErrNoProgress)
}

func TestAbandonedSnapshotNeverEndsWithEOF(t *testing.T) {
	t.Parallel()
	results := make(chan error, 2)
	sender, address := startPair(t, func(data io.Reader) error {
		_, err := io.Copy(io.Discard, data)
		results <- err
		return err
	})
	err := sender.SendSnapshot(t.Context(), buildAnnouncement(address), failingSnapshot{})
	require.ErrorIs(t, err, io.ErrNoProgress)
	require.NoError(t, sender.SendSnapshot(t.Context(), buildAnnouncement(address), bytes.NewReader([]byte("state"))))
	require.ElementsMatch(t, []error{errUnknownTransfer, nil}, []error{<-results, <-results})
}
