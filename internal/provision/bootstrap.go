package provision

import (
	"context"
	"errors"
	"os"

	"causal.example/causal/api"
	"causal.example/causal/internal/accounts"
	"causal.example/causal/internal/config"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/datadir"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/state"
)

const adminTokenPath = "/provision/v1/admin-token"

// CreateCluster writes a new cluster directory at root and bootstraps the first
// replica of configs. If that fails, it removes the authority's key, so that the
// call can be repeated.
func CreateCluster(root string, configs []*config.Config, members []consensus.Member) (_ *Directory, err error) {
	directory, err := Create(root)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, os.Remove(directory.GetAuthorityKeyPath()))
		}
	}()
	for _, settings := range configs {
		if err := directory.WriteReplica(settings); err != nil {
			return nil, err
		}
	}
	first, err := config.Load(directory.GetConfigPath(configs[0].Name))
	if err != nil {
		return nil, err
	}
	return directory, Bootstrap(first, members)
}

// Bootstrap starts the log of a new cluster of members in the data directory of
// one voter, with the state that is already there. The other members join with
// empty data directories.
func Bootstrap(settings *config.Config, members []consensus.Member) (err error) {
	directory, err := datadir.Open(settings.DataDirectory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	store, err := state.Open(directory.GetPath(datadir.PartState), state.Options{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	if err := consensus.Bootstrap(consensus.Config{Name: settings.Name, Directory: directory.GetPath(datadir.PartLog), StateMachine: store}, members); err != nil {
		return err
	}
	_, err = store.Flush()
	return err
}

// ServeAdminTokens answers RequestAdminToken. It grants nothing new: whoever
// has a peer key can already write to the replicated log.
func ServeAdminTokens(network *peer.Network, service *accounts.Service) {
	peer.HandleCall(network, adminTokenPath, func(ctx context.Context, _, userName string) (api.Token, error) {
		return service.BootstrapAdmin(ctx, userName)
	})
}

// RequestAdminToken asks the running replica that settings describe to make
// userName a cluster admin, and returns a new token. It authenticates with that
// replica's own peer key, so it works before any user exists.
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
	var token api.Token
	err = network.Call(ctx, peer.Address{Name: settings.Name, HostPort: settings.Peer.Listen}, adminTokenPath, userName, &token)
	return token, err
}
