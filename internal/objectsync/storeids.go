package objectsync

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/google/renameio/v2"
)

const (
	storeIDInterval    = 30 * time.Second
	storeIDFileName    = "stores.json"
	storeIDFileVersion = 1
)

// storeIDTable remembers which LFS store each replica last reported. It is kept
// on disk, because the size of a majority of stores depends on replicas that
// are down.
type storeIDTable struct {
	path     string
	mutex    sync.Mutex
	Version  int               `json:"version"`
	StoreIDs map[string]string `json:"store_ids"`
}

func loadStoreIDTable(directory string) (*storeIDTable, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(directory, storeIDFileName)
	empty := &storeIDTable{path: path, Version: storeIDFileVersion, StoreIDs: map[string]string{}}
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	loaded := &storeIDTable{path: path}
	isValid := json.Unmarshal(data, loaded) == nil && loaded.StoreIDs != nil
	switch {
	case loaded.Version > storeIDFileVersion:
		return nil, fmt.Errorf("%s has format version %d, but this program supports up to %d", path, loaded.Version, storeIDFileVersion)
	case isValid:
		return loaded, nil
	default:
		return empty, nil // The peers report their ids again.
	}
}

// get returns the id of a replica's store, or "" if it is unknown.
func (t *storeIDTable) get(replica string) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.StoreIDs[replica]
}

func (t *storeIDTable) set(replica, storeID string) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.StoreIDs[replica] == storeID {
		return nil
	}
	t.StoreIDs[replica] = storeID
	data, err := json.Marshal(t)
	if err != nil {
		return err
	}
	return renameio.WriteFile(t.path, data, 0o600)
}

// listSharing returns the replicas, past members too, that use replica's store.
func (t *storeIDTable) listSharing(replica string) []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	names := []string{replica}
	for name, storeID := range t.StoreIDs {
		if name != replica && storeID == t.StoreIDs[replica] {
			names = append(names, name)
		}
	}
	return names
}

func (s *Service) recordStoreID(replica, storeID string) {
	if err := s.storeIDs.set(replica, storeID); err != nil {
		s.logger.Warn("cannot save a store id", "replica", replica, "error", err)
	}
}

// refreshStoreIDs asks every member, and relies on each reply naming its store.
func (s *Service) refreshStoreIDs(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	drain(s.broadcastFindLFS(ctx, s.getCluster().peers, findLFSRequest{}))
	return nil
}

// isDurable reports whether copies are on a majority of the voters and in a
// majority of their distinct stores. A voter whose store is unknown is assumed
// to have its own.
func (s *Service) isDurable(current cluster, copies []lfsCopy) bool {
	hasCopy := make(map[string]bool, len(current.voters)) // by store
	for name := range current.voters {
		hasCopy[cmp.Or(s.storeIDs.get(name), name)] = false
	}
	voterCount, storeCount := 0, 0
	for _, stored := range copies {
		if !current.voters[stored.address.Name] || stored.storeID != s.storeIDs.get(stored.address.Name) {
			continue
		}
		voterCount++
		if !hasCopy[stored.storeID] {
			hasCopy[stored.storeID] = true
			storeCount++
		}
	}
	return voterCount >= current.getMajoritySize() && storeCount > len(hasCopy)/2
}
