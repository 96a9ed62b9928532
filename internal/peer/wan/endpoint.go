package wan

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

// A TCP connection begins with greetings, which tell it from TLS and from each other by their first byte.
//
//	greetingEcho                            returned unchanged, which measures the round trip; up to maxEchoCount
//	greetingDirect class[1]                 the stream follows as it is
//	greetingPackets class[1] connectionID   the primary lane of a new conn
//	greetingLane class[1] connectionID      another lane of that conn
const (
	greetingDirect  = 'D'
	greetingPackets = 'P'
	greetingLane    = 'L'
	// greetingEcho is as long as a TLS record header, so a replica that expects TLS refuses it at once.
	greetingEcho = "ECHO4"

	dialTimeout = 5 * time.Second
	// maxTCPSegmentBytes fits IPv6's minimum MTU, so TCP passes a tunnel that sends no ICMP. The dialing end
	// announces it, which limits both directions.
	maxTCPSegmentBytes = 1220
)

var dialer = net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(descriptor uintptr) {
		// A system that refuses the option discovers the MTU as usual.
		_ = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, maxTCPSegmentBytes)
	})
}}

// ErrOtherProtocol reports a peer that does not begin its connections with this package's greetings.
var ErrOtherProtocol = errors.New("the peer uses another version of the peer protocol; run the same release on all replicas")

// Endpoint is a TCP and UDP port, and the connections that it has dialed and accepted.
type Endpoint struct {
	// Listener yields TCP connections for Negotiate.
	net.Listener
	// socket is nil if the endpoint uses only TCP.
	socket *net.UDPConn
	// bulkSocket, unless it is nil, serves the Bulk connections, so that no urgent datagram queues behind theirs.
	bulkSocket *net.UDPConn
	reader     sync.WaitGroup

	mutex sync.RWMutex
	// conns is nil after Close.
	conns map[connKey]*conn
}

// connKey tells the two ends of a conn apart, since an endpoint can dial itself.
type connKey struct {
	id       connectionID
	isDialer bool
}

// Listen binds the TCP and the UDP port of address.
func Listen(address string) (*Endpoint, error) {
	listener, socket, err := BindPort(address)
	if err != nil {
		return nil, err
	}
	e := &Endpoint{Listener: listener, socket: socket, bulkSocket: bindBulkSocket(socket), conns: map[connKey]*conn{}}
	for _, socket := range e.listSockets() {
		e.reader.Go(func() {
			readDatagrams(socket, func(id connectionID) *conn { return e.findConn(connKey{id, false}) })
		})
	}
	return e, nil
}

func (e *Endpoint) listSockets() []*net.UDPConn {
	return slices.DeleteFunc([]*net.UDPConn{e.socket, e.bulkSocket}, func(socket *net.UDPConn) bool { return socket == nil })
}

// ListenTCP returns an endpoint that neither sends nor receives datagrams.
func ListenTCP(address string) (*Endpoint, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return &Endpoint{Listener: listener, conns: map[connKey]*conn{}}, nil
}

// Close closes the port and ends the connections that use packets.
func (e *Endpoint) Close() error {
	e.mutex.Lock()
	conns := e.conns
	e.conns = nil
	e.mutex.Unlock()
	for _, c := range conns {
		c.end()
	}
	err := e.Listener.Close()
	for _, socket := range e.listSockets() {
		err = errors.Join(err, socket.Close())
	}
	e.reader.Wait()
	return err
}

func (e *Endpoint) findConn(key connKey) *conn {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return e.conns[key]
}

// startConn registers c until it ends, and starts its primary lane.
func (e *Endpoint) startConn(c *conn) error {
	key := connKey{c.stream.id, c.udp.isDialer}
	c.onEnd = func() {
		e.mutex.Lock()
		delete(e.conns, key)
		e.mutex.Unlock()
		if key.isDialer && c.udp.socket != nil {
			c.udp.socket.Close()
		}
	}
	e.mutex.Lock()
	isRefused := e.conns == nil || e.conns[key] != nil
	if !isRefused {
		e.conns[key] = c
	}
	e.mutex.Unlock()
	if isRefused {
		c.timer.Stop() // It would keep c in memory.
		return net.ErrClosed
	}
	c.addLane(c.primary)
	return nil
}

// Dial opens a connection to the endpoint at hostPort. All connections to one peer must share path. The
// caller passes the connection to Authenticate once it has authenticated the peer.
func (e *Endpoint) Dial(ctx context.Context, hostPort string, path *Path, class Class) (_ net.Conn, err error) {
	tcp, err := dialer.DialContext(ctx, "tcp", hostPort)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { tcp.Close() })()
	defer func() {
		if err != nil {
			tcp.Close()
		}
	}()
	if !path.IsLong() {
		roundTrip, err := measureRoundTrip(tcp)
		if err != nil {
			return nil, errors.Join(ctx.Err(), err)
		}
		path.recordEchoes(hostPort, roundTrip)
	}
	if path.IsLong() {
		return e.dialPackets(tcp, path, class)
	}
	_, err = tcp.Write([]byte{greetingDirect, byte(class)})
	return &directConn{Conn: tcp, class: class, path: path, hostPort: hostPort}, err
}

// classMask selects the Class in the first byte of a connectionID.
const classMask = 1

func generateConnectionID(class Class) (id connectionID) {
	rand.Read(id[:])
	id[0] = id[0]&^classMask | byte(class)
	return id
}

func (e *Endpoint) dialPackets(tcp net.Conn, path *Path, class Class) (net.Conn, error) {
	id := generateConnectionID(class)
	if _, err := tcp.Write(append([]byte{greetingPackets, byte(class)}, id[:]...)); err != nil {
		return nil, err
	}
	local, remote := tcp.LocalAddr().(*net.TCPAddr), tcp.RemoteAddr().(*net.TCPAddr)
	c := newConn(tcp, newStream(id, class, path))
	c.stream.bindPath(path)
	c.udp = udpCarrier{address: remote.AddrPort(), isDialer: true, isBlocked: e.socket == nil, pingAt: never}
	c.lanes.dialMore = func() {
		for range maxLaneCount - 1 {
			go dialLane(c, append([]byte{greetingLane, byte(class)}, id[:]...))
		}
	}
	if e.socket == nil {
		return c, e.startConn(c)
	}
	// The socket is not connected, because a peer with several addresses may answer from another one.
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: local.IP, Zone: local.Zone})
	if err != nil {
		return nil, err
	}
	c.udp.socket = socket
	if err := e.startConn(c); err != nil {
		socket.Close()
		return nil, err
	}
	go readDatagrams(socket, func(received connectionID) *conn {
		if received != id {
			return nil
		}
		return c
	})
	return c, nil
}

// dialLane adds a lane to c. If that fails, c works with fewer.
func dialLane(c *conn, greeting []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	tcp, err := dialer.DialContext(ctx, "tcp", c.RemoteAddr().String())
	if err != nil {
		return
	}
	if _, err := tcp.Write(greeting); err != nil {
		tcp.Close()
		return
	}
	c.addLane(tcp)
}

// Negotiate reads the greetings of tcp, which Accept returned, and takes ownership of it. It returns the new
// connection, or nil if tcp belongs to an existing one. The caller passes the connection to Authenticate once it
// has authenticated the peer.
func (e *Endpoint) Negotiate(ctx context.Context, tcp net.Conn) (_ net.Conn, err error) {
	defer context.AfterFunc(ctx, func() { tcp.Close() })()
	defer func() {
		if err != nil {
			tcp.Close()
		}
	}()
	kind, class, err := readGreeting(tcp)
	if err != nil {
		return nil, err
	}
	if kind == greetingDirect {
		return &directConn{Conn: tcp, class: class, path: NewPath()}, nil
	}
	var id connectionID
	if _, err := io.ReadFull(tcp, id[:]); err != nil {
		return nil, err
	}
	if kind == greetingPackets {
		c := newConn(tcp, newStream(id, class, NewPath()))
		c.udp.socket = e.socket
		if class == Bulk && e.bulkSocket != nil {
			c.udp.socket = e.bulkSocket // Writes to one socket take turns.
		}
		return c, e.startConn(c)
	}
	c := e.findConn(connKey{id, false})
	if c == nil {
		return nil, fmt.Errorf("no connection has the id %x", id)
	}
	c.addLane(tcp)
	return nil, nil
}

// readGreeting answers up to maxEchoCount echoes, and returns the first two bytes of the greeting after them.
func readGreeting(tcp net.Conn) (kind byte, class Class, err error) {
	var greeting [len(greetingEcho)]byte
	start := greeting[:2]
	for echoCount := 0; ; echoCount++ {
		if _, err := io.ReadFull(tcp, start); err != nil {
			return 0, 0, err
		}
		kind, class = start[0], Class(start[1])
		if (kind == greetingDirect || kind == greetingPackets || kind == greetingLane) && class <= Bulk {
			return kind, class, nil
		}
		_, err := io.ReadFull(tcp, greeting[len(start):])
		if err != nil || string(greeting[:]) != greetingEcho || echoCount == maxEchoCount {
			return 0, 0, ErrOtherProtocol
		}
		if _, err := tcp.Write(greeting[:]); err != nil {
			return 0, 0, err
		}
	}
}

// Authenticate tells a connection the path of its authenticated peer, and a secret that only its two ends know.
// Until then it sends and accepts no datagram. The call must precede concurrent use.
func Authenticate(connection net.Conn, path *Path, secret [SecretBytes]byte) {
	switch c := connection.(type) {
	case *directConn:
		c.path = path
	case *conn:
		c.mutex.Lock()
		defer c.mutex.Unlock()
		now := readClock()
		c.stream.bindPath(path)
		c.authenticator = newAuthenticator(secret, c.udp.isDialer)
		c.udp.pingAt = now + firstPingDelay
		c.udp.recordActivity(now)
		c.scheduleSend(now)
	}
}
