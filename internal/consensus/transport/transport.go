// Package transport carries envelopes and snapshots between replicas.
//
// Data flows from the dialing end to the accepting end. A replica keeps one connection per core.Stream to
// each peer, so that entries never delay a heartbeat or a vote, and bulk batches delay neither.
// Snapshots travel as bulk requests. The
// accepting end writes only keepalives, by which the dialing end notices a dead path long before TCP
// would, and a connection that delivers nothing although keepalives still arrive.
// Envelopes are dropped when a connection fails or its queue is full.
//
// Package peer authenticates names, this package checks the protocol version, and package core checks
// the cluster id and the member id in each ping.
package transport

import (
	"bufio"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"causal.example/causal/internal/consensus/core"
	"causal.example/causal/internal/consensus/wire"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/timing"
)

// protocolErrorDelay slows the reconnects, and so the log lines, of an incompatible peer.
const protocolErrorDelay = 5 * time.Second

// Handler receives what peers send. Its methods are called concurrently.
type Handler interface {
	// ReceiveEnvelopes takes the envelopes that have arrived together.
	ReceiveEnvelopes(senderName string, envelopes []*wire.Envelope)
	// ReportDisconnect follows the last envelope of a connection that has carried a ping.
	ReportDisconnect(senderName string)
	// ReportLargeEnvelope precedes the transfer of an envelope above core.LargeEnvelopeBytes.
	ReportLargeEnvelope(senderName string, byteCount int)
	// ReceiveSnapshot consumes the snapshot that envelope announces. abort ends ctx and the transfer.
	ReceiveSnapshot(ctx context.Context, abort context.CancelFunc, senderName string, envelope *wire.Envelope, data io.Reader) error
}

// Transport is one replica's endpoint. Its methods are safe for concurrent use.
type Transport struct {
	network *peer.Network
	handler Handler
	logger  *slog.Logger
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	mutex sync.Mutex
	links map[core.Destination]*link
	// incoming holds the last snapshot transfer of each sender.
	incoming map[string]*incomingSnapshot
}

// Start accepts Raft streams from network until Close.
func Start(network *peer.Network, handler Handler, logger *slog.Logger) *Transport {
	t := &Transport{network: network, handler: handler, logger: logger, links: map[core.Destination]*link{}}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.incoming = map[string]*incomingSnapshot{}
	network.Handle("PUT "+snapshotPath+"{id}/{index}", http.HandlerFunc(t.serveChunk))
	t.workers.Go(t.acceptConnections)
	t.workers.Go(t.closeIdleLinks)
	return t
}

// Close closes the Raft listener and all connections, and waits for the calls of the handler.
func (t *Transport) Close() error {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	err := t.network.RaftListener().Close()
	t.workers.Wait()
	return err
}

func (t *Transport) acceptConnections() {
	for {
		conn, err := t.network.RaftListener().Accept()
		if err != nil {
			return
		}
		t.workers.Go(func() { t.serveConnection(conn) })
	}
}

func (t *Transport) serveConnection(conn net.Conn) {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	source := &countingReader{source: conn}
	t.workers.Go(func() {
		defer cancel()
		writeKeepalives(ctx, conn, &source.readBytes)
	})
	if err := t.readStream(conn, source); errors.Is(err, errProtocol) {
		t.logger.Error("refusing a peer connection", "peer", peer.GetRemoteName(conn), "error", err)
		timing.Sleep(ctx, protocolErrorDelay)
	}
}

// readStream reads the preamble from conn, and the frames through frameSource.
func (t *Transport) readStream(conn net.Conn, frameSource io.Reader) error {
	senderName := peer.GetRemoteName(conn)
	if err := readPreamble(conn); err != nil {
		return err
	}
	// The end of a bulk stream says nothing about its sender, since a busy link may starve its keepalives.
	hasPing := false
	defer func() {
		if hasPing {
			t.handler.ReportDisconnect(senderName)
		}
	}()
	buffered := bufio.NewReaderSize(frameSource, bufferBytes)
	frames := &frameReader{source: buffered}
	frames.reportLargeFrame = func(byteCount int) { t.handler.ReportLargeEnvelope(senderName, byteCount) }
	var envelopes []*wire.Envelope
	for {
		envelope, err := frames.readEnvelope()
		if err != nil {
			return err
		}
		hasPing = hasPing || envelope.GetPing() != nil
		envelopes = append(envelopes, envelope)
		if !hasWholeFrame(buffered) {
			t.handler.ReceiveEnvelopes(senderName, envelopes)
			envelopes = nil
		}
	}
}
