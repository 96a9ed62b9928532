package recovery

import (
	"errors"
	"fmt"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/storage/datadir"
)

// ConfirmDisk records an admin's statement that the disk of a stopped replica was not rolled back.
// The cluster, its entries and its tokens stay as they are.
func ConfirmDisk(settings *config.Config) (err error) {
	directory, err := datadir.Open(settings.DataDirectory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	if err := consensus.ConfirmLog(consensus.Config{Directory: directory.GetPath(datadir.PartLog)}); err != nil {
		return fmt.Errorf("cannot confirm the disk of replica %s: %w. Start it and the voters that are down, "+
			`or run "causald recover" if their disks are gone for good`, settings.Name, err)
	}
	return nil
}
