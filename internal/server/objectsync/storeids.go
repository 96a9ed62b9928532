package objectsync

import (
	"cmp"
	"context"
	"slices"
	"time"
)

const storeIDInterval = 30 * time.Second

// storeIDTable remembers which LFS store each replica last reported. It is kept
// on disk, because the size of a majority of stores depends on replicas that
// are down.
type storeIDTable struct{ file *notesFile }

// get returns the id of a replica's store, or "" if it is unknown.
func (t storeIDTable) get(replica string) string { return t.file.get().StoreIDs[replica] }

// listSharing returns the replicas, past members too, that use replica's store.
func (t storeIDTable) listSharing(replica string) []string {
	names, storeIDs := []string{replica}, t.file.get().StoreIDs
	for name, storeID := range storeIDs {
		if name != replica && storeID == storeIDs[replica] {
			names = append(names, name)
		}
	}
	return names
}

func (s *Service) recordStoreID(replica, storeID string) {
	if s.storeIDs.get(replica) != storeID {
		s.updateNotes(func(next *notes) {
			if replica == s.config.Name && next.StoreIDs[replica] != storeID {
				next.ReplacedStoreID = cmp.Or(next.ReplacedStoreID, next.StoreIDs[replica])
				if lastID := next.StoreIDs[replica]; lastID != next.ReplacedStoreID && !slices.Contains(next.InterimStoreIDs, lastID) {
					next.InterimStoreIDs = append(slices.Clip(next.InterimStoreIDs), lastID)
				}
			}
			next.StoreIDs[replica] = storeID
		})
	}
}

// recordStoreIDs records the ids in a reply of replica.
func (s *Service) recordStoreIDs(replica string, found findLFSReply) {
	s.recordStoreID(replica, found.StoreID)
	s.relayedStoreIDs.Store(replica, found.VoterStoreIDs)
}

// listVoterStoreIDs returns the ids that the voters themselves have reported to this replica.
func (s *Service) listVoterStoreIDs() map[string]string {
	storeIDs := map[string]string{}
	for name := range s.getCluster().voters {
		if storeID := s.storeIDs.get(name); storeID != "" {
			storeIDs[name] = storeID
		}
	}
	return storeIDs
}

// findStoreID returns the id that voter last reported to this replica, or else to its peers if they agree, or else "".
func (s *Service) findStoreID(current cluster, voter string) string {
	storeID := s.storeIDs.get(voter)
	if storeID != "" {
		return storeID
	}
	for _, address := range current.peers {
		value, _ := s.relayedStoreIDs.Load(address.Name)
		relayed, _ := value.(map[string]string)
		if storeID = cmp.Or(storeID, relayed[voter]); relayed[voter] != "" && relayed[voter] != storeID {
			return ""
		}
	}
	return storeID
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
		hasCopy[cmp.Or(s.findStoreID(current, name), name)] = false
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
