// Package peer connects the replicas of one cluster.
//
// Each replica has one mutual-TLS listener. Both ends present a certificate
// that the cluster's authority signed and that names the replica, so every
// connection has an authenticated name at each end.
//
// ALPN separates three kinds of traffic, which never share a connection, so
// that a large transfer cannot delay a vote:
//
//   - raw streams for Raft (DialRaft, RaftListener);
//   - small requests, multiplexed over HTTP/2 (Call, HandleCall, DoUrgent);
//   - bulk transfers, one per pooled HTTP/1.1 connection (Do, Handle).
//
// TLS runs over the connections of package wan, in which the first two kinds
// are urgent and bulk transfers take the capacity that they leave.
package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"causal.example/causal/internal/peer/wan"
)

const (
	// raftProtocol is the ALPN name of Raft streams. The suffix is its version.
	raftProtocol = "causal-raft/1"
	// compressedRaftProtocol replaces raftProtocol on a long link, where bytes cost more than CPU.
	compressedRaftProtocol = "causal-raft-zstd/1"
	callProtocol           = "h2"
	bulkProtocol           = "http/1.1"

	// packetSecretLabel is the TLS exporter label of the secret that authenticates the packets of package wan.
	packetSecretLabel = "EXPERIMENTAL causal packet authentication"

	// handshakeTimeout bounds the handshakes of TCP, package wan and TLS together.
	handshakeTimeout = 5 * time.Second
	// shortLinkCheckInterval is how often a Raft stream on plain TCP measures its link again.
	shortLinkCheckInterval = 5 * time.Second
	// acceptRetryDelay is the pause after a failed accept, such as EMFILE.
	acceptRetryDelay = 50 * time.Millisecond
)

// Address identifies a replica and its peer listener.
type Address struct {
	Name     string `json:"name"`
	HostPort string `json:"host_port"`
}

// String returns the address as NAME@HOST:PORT.
func (a Address) String() string { return a.Name + "@" + a.HostPort }

// Config holds the parameters of Listen.
type Config struct {
	// ListenAddress is the HOST:PORT to bind, for TCP and UDP. Port 0 selects a free port.
	ListenAddress string
	// IsTCPOnly makes this replica neither send nor receive datagrams.
	IsTCPOnly bool
	// Credentials name this replica and the authority that it trusts.
	Credentials Credentials
	// AddressOverrides maps a replica name to the HOST:PORT to dial in place of
	// its Address.HostPort, for a replica behind NAT or a proxy.
	AddressOverrides map[string]string
	// IsMember, if set, selects the other replicas whose calls and bulk requests are
	// served. A removed replica still has a valid certificate.
	IsMember func(name string) bool
	// WasRemoved, if set, makes the refusal of a replica that is no member 410 instead of 403.
	WasRemoved func(name string) bool
	// Started, if set, is closed when all handlers are registered. Calls and bulk requests wait for that.
	Started <-chan struct{}
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Network is one replica's endpoint. Its methods are safe for concurrent use.
type Network struct {
	identity   *identity
	overrides  map[string]string
	isMember   func(name string) bool
	wasRemoved func(name string) bool
	started    <-chan struct{}
	logger     *slog.Logger
	// otherProtocolLog limits the log lines about a peer of another release, which redials many times a second.
	otherProtocolLog rate.Sometimes

	endpoint     *wan.Endpoint
	raftListener *channelListener
	httpListener *channelListener
	mux          *http.ServeMux
	httpServer   *http.Server

	ctx        context.Context // canceled by Close
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// handlerMutex is held for reading by each running handler.
	handlerMutex sync.RWMutex

	mutex      sync.Mutex
	transports map[transportKey]*http.Transport
	// paths is keyed by replica name.
	paths map[string]*wan.Path
}

// Listen binds the peer port and starts to accept connections. Without
// config.Started, a request for a path with no handler yet gets 404.
func Listen(config Config) (*Network, error) {
	identity, err := config.Credentials.parse()
	if err != nil {
		return nil, err
	}
	listen := wan.Listen
	if config.IsTCPOnly {
		listen = wan.ListenTCP
	}
	endpoint, err := listen(config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen for peers: %w", err)
	}
	n := &Network{
		identity:         identity,
		overrides:        config.AddressOverrides,
		isMember:         config.IsMember,
		wasRemoved:       config.WasRemoved,
		started:          config.Started,
		logger:           config.Logger,
		otherProtocolLog: rate.Sometimes{Interval: 5 * time.Second},
		endpoint:         endpoint,
		raftListener:     newChannelListener(endpoint.Addr()),
		httpListener:     newChannelListener(endpoint.Addr()),
		mux:              http.NewServeMux(),
		transports:       make(map[transportKey]*http.Transport),
		paths:            make(map[string]*wan.Path),
	}
	if n.logger == nil {
		n.logger = slog.Default()
	}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.httpServer = n.newHTTPServer()
	n.goroutines.Go(n.acceptConnections)
	n.goroutines.Go(func() { _ = n.httpServer.Serve(n.httpListener) }) // Only Close ends Serve.
	return n, nil
}

// GetName returns the replica name in this endpoint's certificate.
func (n *Network) GetName() string { return n.identity.name }

// GetAddress returns this replica's name and the address that it is bound to.
func (n *Network) GetAddress() Address {
	return Address{Name: n.identity.name, HostPort: n.endpoint.Addr().String()}
}

// RaftListener returns the listener of incoming Raft streams, whose handshakes
// are complete. The caller owns the connections that it accepts.
func (n *Network) RaftListener() net.Listener { return n.raftListener }

// DialRaft opens a Raft stream and verifies that the remote end is address.Name.
// The caller owns the connection.
func (n *Network) DialRaft(ctx context.Context, address Address) (net.Conn, error) {
	return n.dialRaft(ctx, address, wan.Urgent, compressionWindowBytes)
}

// DialControlRaft is DialRaft for a stream of small periodic messages, whose compression needs little memory.
func (n *Network) DialControlRaft(ctx context.Context, address Address) (net.Conn, error) {
	return n.dialRaft(ctx, address, wan.Urgent, controlWindowBytes)
}

// DialBulkRaft is DialRaft for a stream that takes only the capacity that urgent traffic leaves, but ahead of bulk
// requests. It is not compressed.
func (n *Network) DialBulkRaft(ctx context.Context, address Address) (net.Conn, error) {
	return n.dialRaft(ctx, address, wan.Bulk, 0)
}

func (n *Network) dialRaft(ctx context.Context, address Address, class wan.Class, windowBytes int) (net.Conn, error) {
	conn, err := n.dial(ctx, address, raftProtocol, class)
	if err != nil {
		return nil, err
	}
	wan.SetPrecedence(conn.NetConn())
	go n.reconnectWhenLong(address, conn.NetConn())
	return newRaftConn(conn, true, windowBytes)
}

// reconnectWhenLong ends the use of plain TCP on a link that has become long. It closes plain, whose owner then dials
// again, and gives new requests new connections.
func (n *Network) reconnectWhenLong(address Address, plain net.Conn) {
	if !wan.WaitUntilLong(n.ctx, plain, shortLinkCheckInterval) {
		return
	}
	n.logger.Info("reconnecting to a peer whose link has become long", "peer", address.Name)
	plain.Close()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for key, transport := range n.transports {
		if key.address == address {
			transport.CloseIdleConnections()
			delete(n.transports, key)
		}
	}
}

// Close stops the listener, cancels the requests being served, waits for their
// handlers and closes the idle outgoing HTTP connections.
func (n *Network) Close() error {
	n.cancel()
	err := errors.Join(n.endpoint.Close(), n.raftListener.Close(), n.httpServer.Close())
	n.goroutines.Wait()
	n.handlerMutex.Lock()
	defer n.handlerMutex.Unlock()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, transport := range n.transports {
		transport.CloseIdleConnections()
	}
	return err
}

func (n *Network) dial(ctx context.Context, address Address, protocol string, class wan.Class) (*tls.Conn, error) {
	hostPort := address.HostPort
	if override, ok := n.overrides[address.Name]; ok {
		hostPort = override
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	path := n.getPath(address.Name)
	plain, err := n.endpoint.Dial(ctx, hostPort, path, class)
	if protocol == raftProtocol && class == wan.Urgent && path.IsLong() {
		protocol = compressedRaftProtocol
	}
	if err == nil {
		conn := tls.Client(plain, n.identity.newClientConfig(address.Name, protocol))
		if err = n.completeHandshake(ctx, conn); err == nil {
			return conn, nil
		}
		plain.Close()
	}
	return nil, fmt.Errorf("connect to replica %s at %s: %w", address.Name, hostPort, err)
}

// completeHandshake runs the TLS handshake of conn, and gives the connection below it the secret for its packets.
func (n *Network) completeHandshake(ctx context.Context, conn *tls.Conn) error {
	if err := conn.HandshakeContext(ctx); err != nil {
		return err
	}
	state := conn.ConnectionState()
	secret, err := state.ExportKeyingMaterial(packetSecretLabel, nil, wan.SecretBytes)
	if err != nil {
		return err
	}
	wan.Authenticate(conn.NetConn(), n.getPath(getCertificateName(&state)), [wan.SecretBytes]byte(secret))
	return nil
}

func (n *Network) getPath(name string) *wan.Path {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.paths[name] == nil {
		n.paths[name] = wan.NewPath()
	}
	return n.paths[name]
}

// IsLinkLong reports whether the replica called name is known to be in another office.
func (n *Network) IsLinkLong(name string) bool { return n.getPath(name).IsLong() }

// GetLinkStatistics describes what this replica sends to the replica called name.
func (n *Network) GetLinkStatistics(name string) wan.Statistics {
	return n.getPath(name).GetStatistics()
}

func (n *Network) acceptConnections() {
	tlsConfig := n.identity.newServerConfig(raftProtocol, compressedRaftProtocol, callProtocol, bulkProtocol)
	for {
		conn, err := n.endpoint.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			n.logger.Warn("accept on the peer port failed", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		n.goroutines.Go(func() { n.routeConnection(conn, tlsConfig) })
	}
}

// routeConnection completes the handshakes and passes the connection to the
// listener of its ALPN protocol.
func (n *Network) routeConnection(tcp net.Conn, tlsConfig *tls.Config) {
	ctx, cancel := context.WithTimeout(n.ctx, handshakeTimeout)
	defer cancel()
	plain, err := n.endpoint.Negotiate(ctx, tcp)
	if errors.Is(err, wan.ErrOtherProtocol) {
		n.otherProtocolLog.Do(func() {
			n.logger.Error("refusing a peer connection", "remote", tcp.RemoteAddr().String(), "error", err)
		})
	}
	if err != nil || plain == nil {
		return
	}
	conn := tls.Server(plain, tlsConfig)
	if err := n.completeHandshake(ctx, conn); err != nil {
		level := slog.LevelDebug
		if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
			level = slog.LevelWarn
		}
		n.logger.Log(ctx, level, "peer handshake failed", "remote", conn.RemoteAddr().String(), "error", err)
		conn.Close()
		return
	}
	state := conn.ConnectionState()
	if state.NegotiatedProtocol != raftProtocol && state.NegotiatedProtocol != compressedRaftProtocol {
		n.httpListener.deliver(ctx, conn)
		return
	}
	raft, err := newRaftConn(conn, false, compressionWindowBytes)
	if err != nil {
		n.logger.Error("cannot decompress a Raft stream", "error", err)
		conn.Close()
		return
	}
	n.raftListener.deliver(ctx, raft)
}
