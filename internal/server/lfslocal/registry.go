package lfslocal

import (
	"cmp"
	"slices"
	"sync"

	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/objectnotes"
	"causal.example/causal/internal/server/peerset"
)

// Copy is a replica's statement that it has an object durably.
type Copy struct {
	Address peer.Address
	StoreID string
	Size    int64
}

// Report is a replica's answer to a search for objects or to a forwarded upload.
type Report struct {
	StoreID string  `json:"store_id"`
	Sizes   []int64 `json:"sizes"`
	// VoterStoreIDs maps a voter's name to the store id that it last reported to the sender.
	VoterStoreIDs map[string]string `json:"voter_store_ids,omitempty"`
}

// Registry remembers which LFS store each replica last reported. It is kept on disk, because the size of a
// majority of stores depends on replicas that are down.
type Registry struct {
	name            string
	notes           *objectnotes.File
	peers           *peerset.Set
	relayedStoreIDs sync.Map // replica name -> its last Report.VoterStoreIDs
}

// NewRegistry returns the registry of the replica called name.
func NewRegistry(name string, notes *objectnotes.File, peers *peerset.Set) *Registry {
	return &Registry{name: name, notes: notes, peers: peers}
}

// GetStoreID returns the id of a replica's store, or "" if it is unknown.
func (r *Registry) GetStoreID(replica string) string { return r.notes.Get().StoreIDs[replica] }

// ListSharing returns the replicas, past members too, that use replica's store.
func (r *Registry) ListSharing(replica string) []string {
	names, storeIDs := []string{replica}, r.notes.Get().StoreIDs
	for name, storeID := range storeIDs {
		if name != replica && storeID == storeIDs[replica] {
			names = append(names, name)
		}
	}
	return names
}

// RecordStoreID records the id that replica has reported. A new id of this replica marks its store as replaced.
func (r *Registry) RecordStoreID(replica, storeID string) {
	if r.GetStoreID(replica) != storeID {
		r.notes.Update(func(next *objectnotes.Notes) {
			if replica == r.name && next.StoreIDs[replica] != storeID {
				next.ReplacedStoreID = cmp.Or(next.ReplacedStoreID, next.StoreIDs[replica])
				if lastID := next.StoreIDs[replica]; lastID != next.ReplacedStoreID && !slices.Contains(next.InterimStoreIDs, lastID) {
					next.InterimStoreIDs = append(slices.Clip(next.InterimStoreIDs), lastID)
				}
			}
			next.StoreIDs[replica] = storeID
		})
	}
}

// RecordStoreIDs records the ids in a reply of replica.
func (r *Registry) RecordStoreIDs(replica string, found Report) {
	r.RecordStoreID(replica, found.StoreID)
	r.relayedStoreIDs.Store(replica, found.VoterStoreIDs)
}

// ListVoterStoreIDs returns the ids that the voters themselves have reported to this replica.
func (r *Registry) ListVoterStoreIDs() map[string]string {
	storeIDs := map[string]string{}
	for name := range r.peers.GetCluster().Voters {
		if storeID := r.GetStoreID(name); storeID != "" {
			storeIDs[name] = storeID
		}
	}
	return storeIDs
}

// findStoreID returns the id that voter last reported to this replica, or else to its peers if they agree, or else "".
func (r *Registry) findStoreID(current peerset.Cluster, voter string) string {
	storeID := r.GetStoreID(voter)
	if storeID != "" {
		return storeID
	}
	for _, address := range current.Peers {
		value, _ := r.relayedStoreIDs.Load(address.Name)
		relayed, _ := value.(map[string]string)
		if storeID = cmp.Or(storeID, relayed[voter]); relayed[voter] != "" && relayed[voter] != storeID {
			return ""
		}
	}
	return storeID
}

// IsDurable reports whether copies are on a majority of the voters and in a
// majority of their distinct stores. A voter whose store is unknown is assumed
// to have its own.
func (r *Registry) IsDurable(current peerset.Cluster, copies []Copy) bool {
	hasCopy := make(map[string]bool, len(current.Voters)) // by store
	for name := range current.Voters {
		hasCopy[cmp.Or(r.findStoreID(current, name), name)] = false
	}
	voterCount, storeCount := 0, 0
	for _, stored := range copies {
		if !current.Voters[stored.Address.Name] || stored.StoreID != r.GetStoreID(stored.Address.Name) {
			continue
		}
		voterCount++
		if !hasCopy[stored.StoreID] {
			hasCopy[stored.StoreID] = true
			storeCount++
		}
	}
	return voterCount >= current.GetMajoritySize() && storeCount > len(hasCopy)/2
}
