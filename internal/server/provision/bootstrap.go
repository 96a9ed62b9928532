package provision

import (
	"errors"
	"os"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/storage/datadir"
	"causal.example/causal/internal/storage/state"
)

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
