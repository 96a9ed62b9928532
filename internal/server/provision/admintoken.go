package provision

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/accounts"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/timing"
)

const (
	adminTokenPath       = "/provision/v1/admin-token"
	adminTokenRetryDelay = 250 * time.Millisecond
)

// adminTokenReply has a token or a refusal.
type adminTokenReply struct {
	Token   api.Token
	Refusal *api.Refusal
}

// ServeAdminTokens answers RequestAdminToken. It grants nothing new: whoever
// has a peer key can already write to the replicated log.
func ServeAdminTokens(network *peer.Network, service *accounts.Service) {
	peer.HandleCall(network, adminTokenPath, func(ctx context.Context, _, userName string) (adminTokenReply, error) {
		token, err := service.BootstrapAdmin(ctx, userName)
		if refusal, ok := errors.AsType[*api.Refusal](err); ok {
			return adminTokenReply{Refusal: refusal}, nil
		}
		return adminTokenReply{Token: token}, err
	})
}

// RequestAdminToken asks the replica that settings describe to make userName a
// cluster admin, and returns a new token. It authenticates with that replica's own
// peer key, so it works before any user exists. Until ctx ends, it waits for the
// replica to start and to reach a majority.
func RequestAdminToken(ctx context.Context, settings *config.Config, userName string) (api.Token, error) {
	credentials, err := settings.Peer.ReadCredentials()
	if err != nil {
		return api.Token{}, err
	}
	network, err := peer.Listen(peer.Config{ListenAddress: "127.0.0.1:0", Credentials: credentials})
	if err != nil {
		return api.Token{}, err
	}
	defer network.Close()
	for {
		var reply adminTokenReply
		err := network.Call(ctx, peer.Address{Name: settings.Name, HostPort: settings.Peer.Listen}, adminTokenPath, userName, &reply)
		if reply.Refusal != nil {
			err = reply.Refusal
		}
		isTimeout := errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded)
		if !isTimeout && !errors.Is(err, syscall.ECONNREFUSED) && !client.IsRetryable(err) {
			return reply.Token, err
		}
		if !timing.Sleep(ctx, adminTokenRetryDelay) {
			return api.Token{}, err
		}
	}
}
