package client_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"causal.example/causal/client"
)

// pipeNetwork serves replicas without sockets, so that the time of a synctest bubble advances while they wait.
type pipeNetwork struct {
	t                  *testing.T
	listenersByAddress map[string]*pipeListener
}

func newPipeNetwork(t *testing.T) *pipeNetwork {
	return &pipeNetwork{t: t, listenersByAddress: map[string]*pipeListener{}}
}

// startReplica returns the replica's URL. Call it before the first request.
func (n *pipeNetwork) startReplica(handler http.HandlerFunc) string {
	address := fmt.Sprintf("replica%d.example:80", len(n.listenersByAddress))
	listener := &pipeListener{conns: make(chan net.Conn), closed: make(chan struct{})}
	n.listenersByAddress[address] = listener
	server := &http.Server{Handler: handler}
	go func() { _ = server.Serve(listener) }() // Close ends it.
	n.t.Cleanup(func() { server.Close() })
	return "http://" + address
}

// stopReplica refuses new connections to replicaURL.
func (n *pipeNetwork) stopReplica(replicaURL string) {
	n.listenersByAddress[strings.TrimPrefix(replicaURL, "http://")].Close()
}

func (n *pipeNetwork) newClient(config client.Config) *client.Client {
	config.HTTPClient = &http.Client{Transport: &http.Transport{DialContext: n.dialReplica}}
	return newClient(n.t, config)
}

func (n *pipeNetwork) dialReplica(_ context.Context, _, address string) (net.Conn, error) {
	listener := n.listenersByAddress[address]
	dialed, accepted := net.Pipe()
	select {
	case listener.conns <- accepted:
		return dialed, nil
	case <-listener.closed:
		return nil, net.ErrClosed
	}
}

type pipeListener struct {
	conns     chan net.Conn
	closed    chan struct{}
	closeOnce sync.Once
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{} }
