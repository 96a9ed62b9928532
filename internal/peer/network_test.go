package peer_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/peer/peertest"
	"causal.example/causal/internal/peer/wan"
)

func handleGreeting(network *peer.Network) {
	peer.HandleCall(network, "/greet", func(_ context.Context, callerName, greeting string) (string, error) {
		if greeting == "" {
			return "", errors.New("greeting is empty")
		}
		return greeting + " " + callerName, nil
	})
}

func TestRaftStreamNamesBothEnds(t *testing.T) {
	cluster := peertest.NewCluster(t)
	a, b := cluster.Listen("a"), cluster.Listen("b")
	outgoing, err := a.DialRaft(t.Context(), b.GetAddress())
	require.NoError(t, err)
	incoming, err := b.RaftListener().Accept()
	require.NoError(t, err)
	defer incoming.Close()
	if dialed, dialer := peer.GetRemoteName(outgoing), peer.GetRemoteName(incoming); dialed != "b" || dialer != "a" {
		t.Errorf("remote names are %q and %q, expected b and a", dialed, dialer)
	}
	if _, err := io.WriteString(outgoing, "vote"); err != nil {
		t.Fatal(err)
	}
	var expectedErr error
	if peer.IsStreamCompressed(outgoing) {
		expectedErr = io.ErrUnexpectedEOF // A busy machine makes loopback look long. A compressed stream ends inside its frame.
	}
	outgoing.Close()
	received, err := io.ReadAll(incoming)
	require.ErrorIs(t, err, expectedErr)
	require.Equal(t, "vote", string(received))
}

func TestCallReturnsReplyOrHandlerError(t *testing.T) {
	cluster := peertest.NewCluster(t)
	a, b := cluster.Listen("a"), cluster.Listen("b")
	handleGreeting(b)
	var reply string
	if err := a.Call(t.Context(), b.GetAddress(), "/greet", "hello", &reply); err != nil || reply != "hello a" {
		t.Errorf("Call = %q, %v", reply, err)
	}
	err := a.Call(t.Context(), b.GetAddress(), "/greet", "", &reply)
	if remote, ok := errors.AsType[*peer.RemoteError](err); !ok || remote.Message != "greeting is empty" {
		t.Errorf("Call error = %v, expected the handler's error", err)
	}
}

func TestCallsAndBulkRequestsUseSeparateProtocols(t *testing.T) {
	cluster := peertest.NewCluster(t)
	a, b := cluster.Listen("a"), cluster.Listen("b")
	b.Handle("/protocol", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, `"`+request.Proto+" "+peer.GetCallerName(request)+`"`)
	}))
	var callReply string
	if err := a.Call(t.Context(), b.GetAddress(), "/protocol", nil, &callReply); err != nil || callReply != "HTTP/2.0 a" {
		t.Errorf("Call = %q, %v", callReply, err)
	}
	response, err := a.Do(t.Context(), b.GetAddress(), http.MethodPut, "/protocol", strings.NewReader("bytes"))
	require.NoError(t, err)
	defer response.Body.Close()
	if bulkReply, err := io.ReadAll(response.Body); err != nil || string(bulkReply) != `"HTTP/1.1 a"` {
		t.Errorf("Do = %s, %v", bulkReply, err)
	}
}

func TestCloseWaitsForRunningHandlers(t *testing.T) {
	cluster := peertest.NewCluster(t)
	a, b := cluster.Listen("a"), cluster.Listen("b")
	started := make(chan struct{})
	var hasReturned atomic.Bool
	b.Handle("/slow", http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		close(started)
		<-request.Context().Done()
		time.Sleep(50 * time.Millisecond)
		hasReturned.Store(true)
	}))
	go func() { _ = a.Call(t.Context(), b.GetAddress(), "/slow", "", nil) }() // Close fails the call.
	<-started
	if b.Close(); !hasReturned.Load() {
		t.Error("Close returned before the handler did")
	}
}

func TestDialRefusesAnotherReplicaAtTheAddress(t *testing.T) {
	cluster := peertest.NewCluster(t)
	a, b := cluster.Listen("a"), cluster.Listen("b")
	if conn, err := a.DialRaft(t.Context(), peer.Address{Name: "c", HostPort: b.GetAddress().HostPort}); err == nil {
		conn.Close()
		t.Error("replica b was accepted as replica c")
	}
}

func TestListenerRefusesAReplicaOfAnotherCluster(t *testing.T) {
	cluster := peertest.NewCluster(t)
	b := cluster.Listen("b")
	handleGreeting(b)
	// The caller trusts both authorities, so only the listener can refuse.
	otherCluster := peertest.NewCluster(t)
	config := otherCluster.NewConfig("a")
	config.Credentials.AuthorityCertificate = append(config.Credentials.AuthorityCertificate, cluster.NewConfig("a").Credentials.AuthorityCertificate...)
	if err := otherCluster.ListenWithConfig(config).Call(t.Context(), b.GetAddress(), "/greet", "hello", nil); err == nil {
		t.Error("a call with another cluster's certificate succeeded")
	}
}

func TestAddressOverrideReplacesHostPort(t *testing.T) {
	cluster := peertest.NewCluster(t)
	b, c := cluster.Listen("b"), cluster.Listen("c")
	handleGreeting(b)
	config := cluster.NewConfig("a")
	config.AddressOverrides = map[string]string{"b": b.GetAddress().HostPort}
	staleAddress := peer.Address{Name: "b", HostPort: c.GetAddress().HostPort}
	if err := cluster.ListenWithConfig(config).Call(t.Context(), staleAddress, "/greet", "hello", nil); err != nil {
		t.Error(err)
	}
}

func TestValidateName(t *testing.T) {
	for name, isValid := range map[string]bool{"a": true, "new-york-2": true, "": false, "A": false, "a-": false, "1a": false, "a/b": false} {
		if err := peer.ValidateName(name); (err == nil) != isValid {
			t.Errorf("ValidateName(%q) = %v", name, err)
		}
	}
}

func TestRaftStreamOnALongLinkDeliversEachWriteAtOnceInFewerBytes(t *testing.T) {
	t.Run("entries", func(t *testing.T) { checkCompressedStream(t, (*peer.Network).DialRaft) })
	t.Run("control", func(t *testing.T) { checkCompressedStream(t, (*peer.Network).DialControlRaft) })
}

// checkCompressedStream also writes a message that exceeds the compression window of every stream.
func checkCompressedStream(t *testing.T, dial func(*peer.Network, context.Context, peer.Address) (net.Conn, error)) {
	cluster := peertest.NewCluster(t)
	a, b := cluster.Listen("a"), cluster.Listen("b")
	link := new(netem.Link)
	link.Update(func(conditions *netem.Conditions) { conditions.Delay = 4 * time.Millisecond })
	proxy, err := netem.Listen("127.0.0.1:0", b.GetAddress().HostPort, link, link)
	require.NoError(t, err)
	defer proxy.Close()
	outgoing, err := dial(a, t.Context(), peer.Address{Name: "b", HostPort: proxy.GetAddress()})
	require.NoError(t, err)
	defer outgoing.Close()
	incoming, err := b.RaftListener().Accept()
	require.NoError(t, err)
	defer incoming.Close()
	require.Equal(t, "a", peer.GetRemoteName(incoming))

	// Random bytes shrink only by reference to an earlier write.
	const copyCount = 20
	message := make([]byte, 1000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(message)
	bytesBefore := a.GetLinkStatistics("b").WrittenBytes[wan.Urgent]
	requireDelivery := func(source, destination net.Conn, content []byte) {
		go func() { _, _ = source.Write(content) }() // The read notices a failure.
		received := make([]byte, 2*len(content))
		require.NoError(t, destination.SetReadDeadline(time.Now().Add(time.Minute)))
		byteCount, err := io.ReadAtLeast(destination, received, len(content))
		require.NoError(t, err)
		require.Equal(t, content, received[:byteCount])
	}
	for range copyCount {
		requireDelivery(outgoing, incoming, message)
	}
	require.Less(t, int(a.GetLinkStatistics("b").WrittenBytes[wan.Urgent]-bytesBefore), 3*len(message))
	requireDelivery(outgoing, incoming, bytes.Repeat(message, 5000))
	requireDelivery(incoming, outgoing, message)
}
