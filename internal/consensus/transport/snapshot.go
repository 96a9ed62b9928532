package transport

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"time"

	"causal.example/causal/internal/consensus/core"
)

// SendSnapshot streams message and then snapshot on a new connection. It returns nil once the peer's
// handler has consumed both.
func (t *Transport) SendSnapshot(ctx context.Context, message core.Message, snapshot io.WriterTo) error {
	header, err := appendEnvelope(nil, message.Envelope)
	if err != nil {
		return err
	}
	stream, err := t.dialStream(ctx, message.Destination, snapshotStream)
	if err != nil {
		return err
	}
	if err := writeSnapshot(timedConnection{stream}, header, snapshot); err != nil {
		stream.cancel(err)
	}
	<-stream.ctx.Done()
	if err := context.Cause(stream.ctx); !errors.Is(err, errSnapshotStaged) {
		return err
	}
	return nil
}

func writeSnapshot(destination io.Writer, header []byte, snapshot io.WriterTo) error {
	if _, err := destination.Write(header); err != nil {
		return err
	}
	chunks := chunkWriter{destination}
	buffered := bufio.NewWriterSize(chunks, bufferBytes)
	if _, err := snapshot.WriteTo(buffered); err != nil {
		return err
	}
	if err := buffered.Flush(); err != nil {
		return err
	}
	return chunks.writeFrame(nil)
}

func (t *Transport) readSnapshot(ctx context.Context, abort context.CancelFunc, senderName string, conn net.Conn) error {
	frames := &frameReader{source: timedConnection{conn}}
	envelope, err := frames.readEnvelope()
	if err != nil {
		return err
	}
	data := &chunkReader{frames: frames}
	if err := t.handler.ReceiveSnapshot(ctx, abort, senderName, envelope, data); err != nil {
		return err
	}
	// Closing a connection with unread data would reset it and lose the reply.
	if _, err := io.Copy(io.Discard, data); err != nil {
		return err
	}
	_, err = conn.Write([]byte{snapshotStagedByte})
	return err
}

// timedConnection fails a read or a write that takes longer than snapshotTimeout.
type timedConnection struct{ conn net.Conn }

func (c timedConnection) Read(data []byte) (int, error) {
	if err := c.conn.SetReadDeadline(time.Now().Add(snapshotTimeout)); err != nil {
		return 0, err
	}
	return c.conn.Read(data)
}

func (c timedConnection) Write(data []byte) (int, error) {
	if err := c.conn.SetWriteDeadline(time.Now().Add(snapshotTimeout)); err != nil {
		return 0, err
	}
	return c.conn.Write(data)
}
