package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/durable"
	"causal.example/causal/internal/storage/state"
)

// tombstonesName is the file of all purges that a backup directory has seen. It is outside the
// snapshots, so that the restore of an older one neither revives an object nor reports it as lost.
const tombstonesName = "purged.json"

// Tombstone is a purged LFS object. Actor and Reason are empty if only a refused download has shown the purge.
type Tombstone struct {
	Repository string       `json:"repository"`
	ID         blobstore.ID `json:"oid"`
	Size       int64        `json:"size"`
	Actor      string       `json:"actor,omitempty"`
	Reason     string       `json:"reason,omitempty"`
	Time       time.Time    `json:"time"`
}

func readTombstones(root string) (tombstones []Tombstone, _ error) {
	path := filepath.Join(root, tombstonesName)
	text, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, &tombstones); err != nil {
		return nil, fmt.Errorf("parse %s: %w\nIf it is damaged, delete it. The next backup writes it again, and the newest snapshot has the same purges", path, err)
	}
	return tombstones, nil
}

// recordPurges adds to root the tombstones of store, and those that downloads have met since that snapshot, which
// leave summary.LostLFSObjects. It then deletes their objects from lfs, so an interruption never leaves one merely absent.
func recordPurges(ctx context.Context, root string, store *state.Store, lfs blobstore.Store, summary *Summary) error {
	earlier, err := readTombstones(root)
	if err != nil {
		return err
	}
	var tombstones []Tombstone
	summary.RevivedLFSObjects = nil
	err = store.Read(func(view *state.View) error {
		for _, known := range earlier {
			keys := state.RepositoryKeys(known.Repository)
			if keys.Tombstone(known.ID).GetVersion(view) == 0 {
				tombstones = append(tombstones, known)
			}
			if keys.LFSObject(known.ID).GetVersion(view) != 0 {
				summary.RevivedLFSObjects = append(summary.RevivedLFSObjects, known)
			}
		}
		for repository := range state.Repositories.Scan(view) {
			for stored := range state.RepositoryKeys(repository.Name).Tombstones().Scan(view) {
				tombstones = append(tombstones, Tombstone{repository.Name, stored.OID, stored.Size, stored.Actor, stored.Reason, stored.Time.UTC()})
			}
		}
		return nil
	})
	summary.LostLFSObjects = slices.DeleteFunc(summary.LostLFSObjects, func(lost LostObject) bool {
		isPurged := api.GetCode(lost.Cause) == api.CodePurged
		if isPurged {
			tombstones = append(tombstones, Tombstone{Repository: lost.Repository, ID: lost.ID, Size: lost.Size, Time: time.Now().UTC()})
		}
		return isPurged
	})
	if err != nil || len(tombstones) == 0 {
		return err
	}
	if err := writeTombstones(root, tombstones); err != nil {
		return err
	}
	for _, tombstone := range tombstones {
		if err := lfs.Delete(ctx, tombstone.Repository, tombstone.ID); err != nil {
			return fmt.Errorf("delete purged LFS object %s: %w", tombstone.ID, err)
		}
	}
	return nil
}

func writeTombstones(root string, tombstones []Tombstone) error {
	text, err := json.MarshalIndent(tombstones, "", "\t")
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(filepath.Join(root, tombstonesName), append(text, '\n'), 0o600); err != nil {
		return err
	}
	return durable.SyncPaths(root)
}

// restoreTombstones adds to store the purges that root has seen since its snapshot, and returns those of its repositories.
func restoreTombstones(root string, store *state.Store) (added []Tombstone, _ error) {
	const batchSize = 10_000
	tombstones, err := readTombstones(root)
	if err != nil {
		return nil, err
	}
	for batch := range slices.Chunk(tombstones, batchSize) {
		err := store.EditInitialState(func(txn *state.Txn) {
			for _, purged := range batch {
				keys := state.RepositoryKeys(purged.Repository)
				if keys.Tombstone(purged.ID).GetVersion(txn) != 0 {
					continue
				}
				keys.WriteTombstone(txn, state.Tombstone{OID: purged.ID, Size: purged.Size, Actor: purged.Actor, Reason: purged.Reason, Time: purged.Time})
				if keys.Settings().GetVersion(txn) != 0 {
					added = append(added, purged)
				}
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return added, nil
}
