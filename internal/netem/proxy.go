package netem

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"causal.example/causal/internal/peer/wan"
)

const (
	// chunkBytes is the most that one connection transmits before another one
	// on the same link has a turn.
	chunkBytes = 32 << 10
	// windowBytes limits the bytes in flight per connection and direction, as
	// a TCP window does.
	windowBytes = 16 << 20
	// maxChunksInFlight limits the same for small writes.
	maxChunksInFlight = 8192
)

// Proxy relays the connections and datagrams of one port to a target address.
type Proxy struct {
	listener          net.Listener
	socket            *net.UDPConn
	targetAddress     string
	forward, backward *Link
	cancel            context.CancelFunc
	goroutines        sync.WaitGroup
}

// Listen starts a proxy on listenAddress. Bytes toward targetAddress cross the
// link forward, and replies cross backward.
func Listen(listenAddress, targetAddress string, forward, backward *Link) (*Proxy, error) {
	listener, socket, err := wan.BindPort(listenAddress)
	if err != nil {
		return nil, fmt.Errorf("start the proxy to %s: %w", targetAddress, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	p := &Proxy{listener: listener, socket: socket, targetAddress: targetAddress, forward: forward, backward: backward, cancel: cancel}
	p.goroutines.Go(p.relayDatagrams)
	p.goroutines.Go(func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			p.goroutines.Go(func() { p.relay(ctx, client.(*net.TCPConn)) })
		}
	})
	return p, nil
}

// GetAddress returns the HOST:PORT that the proxy is bound to.
func (p *Proxy) GetAddress() string { return p.listener.Addr().String() }

// Close closes the listener and all connections, and waits for their goroutines.
func (p *Proxy) Close() error {
	p.cancel()
	err := errors.Join(p.listener.Close(), p.socket.Close())
	p.goroutines.Wait()
	return err
}

func (p *Proxy) relay(ctx context.Context, client *net.TCPConn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { client.Close() })

	// The TCP handshake takes one round trip.
	for _, link := range []*Link{p.forward, p.backward} {
		_, arrival := link.reserve(0)
		sleepUntil(ctx, arrival)
		if link.waitUntilHealed(ctx) != nil {
			return
		}
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", p.targetAddress)
	if err != nil {
		return
	}
	target := conn.(*net.TCPConn)
	context.AfterFunc(ctx, func() { target.Close() })

	var directions sync.WaitGroup
	directions.Go(func() { copyThroughLink(ctx, target, client, p.forward) })
	copyThroughLink(ctx, client, target, p.backward)
	directions.Wait()
}

// chunk is a run of bytes in flight. A chunk without data is the end of the stream.
type chunk struct {
	data    []byte
	arrival time.Time
}

// copyThroughLink copies one direction of a connection until its source ends.
// If destination fails it closes source, so that the sender sees a reset.
func copyThroughLink(ctx context.Context, destination, source *net.TCPConn, link *Link) {
	ctx, cancel := context.WithCancel(ctx)
	var reader sync.WaitGroup
	defer reader.Wait()
	defer cancel()
	inFlight := make(chan *chunk, maxChunksInFlight)
	window := semaphore.NewWeighted(windowBytes)
	reader.Go(func() { readChunks(ctx, source, link, window, inFlight) })

	for next := range inFlight {
		sleepUntil(ctx, next.arrival)
		if link.waitUntilHealed(ctx) != nil {
			return
		}
		if len(next.data) == 0 {
			_ = destination.CloseWrite() // It fails only if destination is already closed.
			return
		}
		if _, err := destination.Write(next.data); err != nil {
			source.Close()
			return
		}
		window.Release(int64(len(next.data)))
	}
}

// readChunks sends what source yields to inFlight, then an empty chunk, and
// closes inFlight.
func readChunks(ctx context.Context, source net.Conn, link *Link, window *semaphore.Weighted, inFlight chan<- *chunk) {
	defer close(inFlight)
	buffer := make([]byte, chunkBytes)
	for {
		byteCount, _ := source.Read(buffer) // A TCP read yields no bytes exactly when it fails.
		if window.Acquire(ctx, int64(byteCount)) != nil {
			return
		}
		departure, arrival := link.reserve(byteCount)
		select {
		case inFlight <- &chunk{data: bytes.Clone(buffer[:byteCount]), arrival: arrival}:
		case <-ctx.Done():
			return
		}
		if byteCount == 0 {
			return
		}
		// Waking early keeps a rate-limited link busy between chunks.
		sleepUntil(ctx, departure.Add(-timerResolution))
	}
}
