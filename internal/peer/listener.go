package peer

import (
	"context"
	"net"
	"sync"
)

// channelListener is a net.Listener of connections that were accepted elsewhere.
type channelListener struct {
	address     net.Addr
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func newChannelListener(address net.Addr) *channelListener {
	return &channelListener{address: address, connections: make(chan net.Conn), closed: make(chan struct{})}
}

// deliver passes conn to Accept, or closes it if ctx or the listener ends first.
func (l *channelListener) deliver(ctx context.Context, conn net.Conn) {
	select {
	case l.connections <- conn:
	case <-l.closed:
		conn.Close()
	case <-ctx.Done():
		conn.Close()
	}
}

func (l *channelListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.connections:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *channelListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *channelListener) Addr() net.Addr { return l.address }
