package peer

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	// compressionWindowBytes is the history in which a write can refer to earlier ones. It holds a few seconds of
	// the busiest log, so a release refers to its grant.
	compressionWindowBytes = 4 << 20
	// controlWindowBytes replaces it in a stream of pings, each of which resembles the previous one.
	controlWindowBytes = 32 << 10
	// maxCompressedWriteBytes bounds the compressed bytes that wait for one write to the connection.
	maxCompressedWriteBytes = 256 << 10
)

// raftConn is a Raft stream. With compressedRaftProtocol, the bytes from the dialing end form one Zstandard
// frame that is flushed after each write. Commands are small and resemble each other, so only a history that
// spans them makes them smaller.
type raftConn struct {
	net.Conn
	remoteName string
	reader     io.Reader

	writeMutex sync.Mutex
	// encoder is nil if writes are not compressed. It writes to compressed.
	encoder    *zstd.Encoder
	compressed bytes.Buffer
}

// newRaftConn wraps conn, whose handshake is complete. The accepting end allocates the dialer's window, up to windowBytes.
func newRaftConn(conn *tls.Conn, isDialer bool, windowBytes int) (_ net.Conn, err error) {
	state := conn.ConnectionState()
	c := &raftConn{Conn: conn, remoteName: getCertificateName(&state), reader: conn}
	switch {
	case state.NegotiatedProtocol != compressedRaftProtocol:
	case isDialer:
		c.encoder, err = zstd.NewWriter(&c.compressed, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(windowBytes), zstd.WithLowerEncoderMem(windowBytes <= controlWindowBytes),
			zstd.WithEncoderLevel(zstd.SpeedFastest))
	default:
		// Without concurrency the decoder starts no goroutine, and needs no Close.
		c.reader, err = zstd.NewReader(conn, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(false),
			zstd.WithDecoderMaxWindow(uint64(windowBytes)))
	}
	return c, err
}

func (c *raftConn) Read(destination []byte) (int, error) { return c.reader.Read(destination) }

func (c *raftConn) Write(data []byte) (writtenBytes int, err error) {
	if c.encoder == nil {
		return c.Conn.Write(data)
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	for writtenBytes < len(data) && err == nil {
		chunk := data[writtenBytes:min(writtenBytes+maxCompressedWriteBytes, len(data))]
		if err = c.writeCompressed(chunk); err == nil {
			writtenBytes += len(chunk)
		}
	}
	return writtenBytes, err
}

func (c *raftConn) writeCompressed(chunk []byte) error {
	c.compressed.Reset()
	if _, err := c.encoder.Write(chunk); err != nil {
		return err
	}
	if err := c.encoder.Flush(); err != nil {
		return err
	}
	_, err := c.Conn.Write(c.compressed.Bytes())
	return err
}

// GetRemoteName returns the authenticated replica name at the other end of a
// connection from DialRaft or RaftListener.
func GetRemoteName(conn net.Conn) string {
	if raft, ok := conn.(*raftConn); ok {
		return raft.remoteName
	}
	return ""
}
