package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"

	"causal.example/causal/internal/consensus/core"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/timing"
)

const (
	keepaliveInterval = 500 * time.Millisecond
	// keepaliveTimeout also limits a dial.
	keepaliveTimeout = 2 * time.Second
	keepaliveBytes   = 8
	// stalledKeepaliveCount keepalives in a row that report none of the outstanding bytes end a stream. A count
	// ignores the time in which the accepting process did not run.
	stalledKeepaliveCount = 6
)

var errStalled = errors.New("the connection has stopped delivering, although the peer answers")

// stream is the dialing end of a connection.
type stream struct {
	net.Conn
	// ctx ends, and the connection closes, when the peer's keepalives stop or show a stall, or cancel is called.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// writtenBytes counts the bytes of frames, including those of a Write that has not returned.
	writtenBytes atomic.Uint64
}

// dialStream opens a stream, which keeps isStalled up to date until it ends.
func (t *Transport) dialStream(ctx context.Context, to core.Destination, kind core.Stream, isStalled *atomic.Bool) (*stream, error) {
	dialContext, cancelDial := context.WithTimeout(ctx, keepaliveTimeout)
	defer cancelDial()
	dial := t.network.DialRaft
	switch kind {
	case core.BulkStream:
		dial = t.network.DialBulkRaft
	case core.ControlStream:
		dial = t.network.DialControlRaft
	}
	conn, err := dial(dialContext, peer.Address{Name: to.Name, HostPort: to.Address})
	if err != nil {
		return nil, err
	}
	s := &stream{Conn: conn}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	context.AfterFunc(s.ctx, func() { conn.Close() })
	go func() { s.cancel(s.readKeepalives(isStalled)) }()
	if _, err := conn.Write(buildPreamble()); err != nil {
		s.cancel(err)
		return nil, err
	}
	return s, nil
}

// readKeepalives returns the reason why s is over.
func (s *stream) readKeepalives(isStalled *atomic.Bool) error {
	var keepalive [keepaliveBytes]byte
	var previousBytes uint64
	for unchangedCount := 0; unchangedCount < stalledKeepaliveCount; {
		if err := s.SetReadDeadline(time.Now().Add(keepaliveTimeout)); err != nil {
			return err
		}
		if _, err := io.ReadFull(s, keepalive[:]); err != nil {
			return err
		}
		readBytes := binary.BigEndian.Uint64(keepalive[:])
		unchangedCount++
		if readBytes > previousBytes || readBytes == s.writtenBytes.Load() {
			previousBytes, unchangedCount = readBytes, 0
			isStalled.Store(false)
		}
	}
	isStalled.Store(true)
	return errStalled
}

type countingReader struct {
	source    io.Reader
	readBytes atomic.Uint64
}

func (r *countingReader) Read(destination []byte) (int, error) {
	byteCount, err := r.source.Read(destination)
	r.readBytes.Add(uint64(byteCount))
	return byteCount, err
}

func writeKeepalives(ctx context.Context, conn net.Conn, readBytes *atomic.Uint64) {
	for timing.Sleep(ctx, keepaliveInterval) {
		if _, err := conn.Write(binary.BigEndian.AppendUint64(nil, readBytes.Load())); err != nil {
			return
		}
	}
}
