package peer

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"causal.example/causal/internal/peer/wan"
)

const (
	// MaxCallBytes limits the JSON body of a call and of its reply.
	MaxCallBytes = 64 << 20

	maxErrorBytes          = 4 << 10
	maxConcurrentCalls     = 4096
	maxIdleBulkConnections = 64
	bulkBufferBytes        = 64 << 10
	// The client closes an idle connection before the server does, so that it
	// never sends a request on one that the server is closing.
	clientIdleTimeout = 10 * time.Minute
	serverIdleTimeout = 15 * time.Minute
	// A call connection that is silent for pingInterval and then does not answer
	// a ping within pingTimeout is closed, which fails the calls on it.
	pingInterval = 2 * time.Second
	pingTimeout  = 5 * time.Second
)

// RemoteError is a peer's reply with a status outside 200 to 299.
type RemoteError struct {
	StatusCode int
	Message    string
}

func (e *RemoteError) Error() string {
	return fmt.Sprintf("peer replied with status %d: %s", e.StatusCode, e.Message)
}

// CheckResponse returns nil for a 2xx response. Otherwise it reads the start of
// the body into a *RemoteError. The caller closes the body in both cases.
func CheckResponse(response *http.Response) error {
	if response.StatusCode/100 == 2 {
		return nil
	}
	message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // A partial message is enough.
	return &RemoteError{StatusCode: response.StatusCode, Message: strings.TrimSpace(string(message))}
}

// Handle registers handler for an http.ServeMux pattern on the peer port.
func (n *Network) Handle(pattern string, handler http.Handler) { n.mux.Handle(pattern, handler) }

// GetCallerName returns the authenticated name of the replica that sent request.
func GetCallerName(request *http.Request) string { return getCertificateName(request.TLS) }

// Do sends a bulk request on a connection of its own. path may have a query.
// Only ctx limits its duration. As with http.Client, any status is a success
// (see CheckResponse) and the caller closes the response body.
func (n *Network) Do(ctx context.Context, address Address, method, path string, body io.Reader) (*http.Response, error) {
	request, err := NewRequest(ctx, method, path, body)
	if err != nil {
		return nil, err
	}
	return n.DoRequest(address, request)
}

// DoUrgent is Do for a small request that a user waits for. It shares the connection of Call.
func (n *Network) DoUrgent(ctx context.Context, address Address, method, path string, body io.Reader) (*http.Response, error) {
	request, err := NewRequest(ctx, method, path, body)
	if err != nil {
		return nil, err
	}
	return n.getTransport(address, callProtocol).RoundTrip(request)
}

// NewRequest builds a request for DoRequest.
func NewRequest(ctx context.Context, method, path string, body io.Reader) (*http.Request, error) {
	// The transport of the peer's address does the dialing, so the host is unused.
	return http.NewRequestWithContext(ctx, method, "https://peer"+path, body)
}

// DoRequest is Do for a request from NewRequest that needs headers or a length.
func (n *Network) DoRequest(address Address, request *http.Request) (*http.Response, error) {
	return n.getTransport(address, bulkProtocol).RoundTrip(request)
}

// Call posts input as JSON to a path that the peer registered with HandleCall,
// and decodes the reply into output unless that is nil. An error from the
// handler arrives as a *RemoteError.
func (n *Network) Call(ctx context.Context, address Address, path string, input, output any) error {
	if err := n.call(ctx, address, path, input, output); err != nil {
		return fmt.Errorf("call %s on replica %s: %w", path, address.Name, err)
	}
	return nil
}

func (n *Network) call(ctx context.Context, address Address, path string, input, output any) error {
	body, err := json.Marshal(input)
	if err != nil {
		return err
	}
	response, err := n.DoUrgent(ctx, address, http.MethodPost, path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if err := CheckResponse(response); err != nil || output == nil {
		return err
	}
	return json.NewDecoder(io.LimitReader(response.Body, MaxCallBytes)).Decode(output)
}

// HandleCall registers handler as the receiver of Call at path.
func HandleCall[Input, Output any](n *Network, path string, handler func(ctx context.Context, callerName string, input Input) (Output, error)) {
	n.mux.HandleFunc("POST "+path, func(writer http.ResponseWriter, request *http.Request) {
		var input Input
		if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, MaxCallBytes)).Decode(&input); err != nil {
			http.Error(writer, "decode call body: "+err.Error(), http.StatusBadRequest)
			return
		}
		output, err := handler(request.Context(), GetCallerName(request), input)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
		if err := json.NewEncoder(writer).Encode(output); err != nil {
			n.logger.Debug("reply to a peer call failed", "path", path, "error", err)
		}
	})
}

// serveMember checks each request, because a connection can outlast a membership.
func (n *Network) serveMember(writer http.ResponseWriter, request *http.Request) {
	n.handlerMutex.RLock()
	defer n.handlerMutex.RUnlock()
	if n.started != nil {
		select {
		case <-n.started:
		case <-request.Context().Done():
			panic(http.ErrAbortHandler)
		}
	}
	if n.ctx.Err() != nil {
		panic(http.ErrAbortHandler)
	}
	if name := GetCallerName(request); n.isMember != nil && name != n.identity.name && !n.isMember(name) {
		status := http.StatusForbidden
		if n.wasRemoved != nil && n.wasRemoved(name) {
			status = http.StatusGone
		}
		http.Error(writer, fmt.Sprintf("replica %s is not in the member table of replica %s", name, n.identity.name), status)
		return
	}
	n.mux.ServeHTTP(writer, request)
}

func (n *Network) newHTTPServer() *http.Server {
	return &http.Server{
		Handler:           http.HandlerFunc(n.serveMember),
		BaseContext:       func(net.Listener) context.Context { return n.ctx },
		ReadHeaderTimeout: serverIdleTimeout, // A pooled connection may wait this long for its first request.
		IdleTimeout:       serverIdleTimeout,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxConcurrentCalls},
		ErrorLog:          slog.NewLogLogger(n.logger.Handler(), slog.LevelWarn),
	}
}

type transportKey struct {
	address  Address
	protocol string
}

// getTransport returns the connection pool for one peer and ALPN protocol.
func (n *Network) getTransport(address Address, protocol string) *http.Transport {
	key := transportKey{address, protocol}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if transport, ok := n.transports[key]; ok {
		return transport
	}
	transport := &http.Transport{
		DialTLSContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			class := wan.Urgent
			if protocol == bulkProtocol {
				class = wan.Bulk
			}
			conn, err := n.dial(ctx, address, protocol, class)
			if err != nil {
				return nil, err
			}
			return conn, nil
		},
		Protocols:           new(http.Protocols),
		HTTP2:               &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: pingTimeout},
		DisableCompression:  true,
		MaxIdleConnsPerHost: maxIdleBulkConnections,
		IdleConnTimeout:     clientIdleTimeout,
		ReadBufferSize:      bulkBufferBytes,
		WriteBufferSize:     bulkBufferBytes,
	}
	transport.Protocols.SetHTTP1(protocol == bulkProtocol)
	transport.Protocols.SetHTTP2(protocol == callProtocol)
	n.transports[key] = transport
	return transport
}
