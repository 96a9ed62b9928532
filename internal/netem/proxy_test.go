package netem_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/netem"
)

// connectThroughProxy returns both ends of a connection that crosses the links.
func connectThroughProxy(t testing.TB, forward, backward *netem.Link) (client, server net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	proxy, err := netem.Listen("127.0.0.1:0", listener.Addr().String(), forward, backward)
	require.NoError(t, err)
	t.Cleanup(func() { proxy.Close() })
	if client, err = net.Dial("tcp", proxy.GetAddress()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	if server, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	return client, server
}

func newLink(conditions netem.Conditions) *netem.Link {
	link := new(netem.Link)
	link.Update(func(current *netem.Conditions) { *current = conditions })
	return link
}

func writeByte(t testing.TB, conn net.Conn) {
	t.Helper()
	if _, err := conn.Write([]byte{1}); err != nil {
		t.Fatal(err)
	}
}

func readByte(conn net.Conn, timeout time.Duration) error {
	if err := conn.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	_, err := conn.Read(make([]byte, 1))
	return err
}

func TestStreamArrivesIntactAndNoSoonerThanTheLinkAllows(t *testing.T) {
	conditions := netem.Conditions{Delay: 30 * time.Millisecond, Jitter: 10 * time.Millisecond, BytesPerSecond: 10 << 20}
	client, server := connectThroughProxy(t, newLink(conditions), new(netem.Link))
	sent := make([]byte, 1<<20)
	rand.Read(sent)
	start := time.Now()
	go func() {
		_, _ = client.Write(sent) // The comparison below detects a failure.
		client.Close()
	}()
	received, err := io.ReadAll(server)
	if err != nil || !bytes.Equal(received, sent) {
		t.Fatalf("received %d bytes that differ from the %d sent, error %v", len(received), len(sent), err)
	}
	if elapsed, minimum := time.Since(start), 129*time.Millisecond; elapsed < minimum {
		t.Errorf("transfer took %v, expected at least %v", elapsed, minimum)
	}
}

func TestCutStallsOneDirectionUntilHealed(t *testing.T) {
	forward := new(netem.Link)
	client, server := connectThroughProxy(t, forward, new(netem.Link))
	forward.SetCut(true)
	writeByte(t, client)
	writeByte(t, server)
	if err := readByte(client, time.Minute); err != nil {
		t.Errorf("read in the uncut direction: %v", err)
	}
	if err := readByte(server, 100*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("read in the cut direction = %v, expected a timeout", err)
	}
	forward.SetCut(false)
	if err := readByte(server, time.Minute); err != nil {
		t.Errorf("read after healing: %v", err)
	}
}

// BenchmarkOneWayDelay shows the error of a 33 ms link as its excess over 33 ms/op.
func BenchmarkOneWayDelay(b *testing.B) {
	client, server := connectThroughProxy(b, newLink(netem.Conditions{Delay: 33 * time.Millisecond}), new(netem.Link))
	for b.Loop() {
		writeByte(b, client)
		if err := readByte(server, time.Minute); err != nil {
			b.Fatal(err)
		}
	}
}
