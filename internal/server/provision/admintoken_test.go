package provision

import (
	"context"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/server/config"
)

func TestAdminTokenRequestIsRepeatedAfterAHandshakeTimeout(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	directory, err := Create(t.TempDir())
	require.NoError(t, err)
	settings := config.NewDefault()
	settings.Name, settings.DataDirectory, settings.Peer.Listen = "a", t.TempDir(), listener.Addr().String()
	require.NoError(t, directory.WriteReplica(settings))
	settings, err = config.Load(directory.GetConfigPath("a"))
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		if first, err := listener.Accept(); err == nil {
			defer first.Close()
			_, _ = io.Copy(io.Discard, first) // It ends when the dialer times out.
		}
		if second, err := listener.Accept(); err == nil {
			cancel()
			second.Close()
		}
	}()

	_, err = RequestAdminToken(ctx, settings, "admin")

	require.Error(t, ctx.Err(), "no second connection followed the error %v", err)
}
