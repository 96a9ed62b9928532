package state

import (
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// LastRelease is rewritten whenever one of a user's locks ends. It outlives the
// file's release marker, which the next holder's grant replaces.
type LastRelease struct {
	// UnixMicroseconds is the time at Replica, which evaluated the release.
	UnixMicroseconds int64  `cbor:"1,keyasint"`
	Replica          string `cbor:"2,keyasint"`
	// SenderID and SenderMicroseconds are from the api.Sender of the release.
	SenderID           string `cbor:"3,keyasint,omitempty"`
	SenderMicroseconds int64  `cbor:"4,keyasint,omitempty"`
}

// LastRelease names user's last release of this file, or of another with the
// same hash. The hash bounds both the state and the size of a batch's command.
func (f FileID) LastRelease(user string) Key[LastRelease] {
	return Key[LastRelease]{f.getBucketKey(tableLastRelease, user)}
}

// LastCancellation names user's last cancellation of all their lock requests in scope.
func (r RepositoryKeys) LastCancellation(user, scope string) Key[LastRelease] {
	return Key[LastRelease]{joinKey(tableLastRelease, string(r), user, scope)}
}

// UserFence is in the read set of each grant to user. Rewriting it makes those in flight conflict.
func (r RepositoryKeys) UserFence(user string) Key[Marker] { return r.epoch("fence", user) }

// SubmitFence is in the read set of each submit by user that a replica has forwarded to the leader.
func (r RepositoryKeys) SubmitFence(user string) Key[Marker] { return r.epoch("submit-fence", user) }

// ReplicaFence is in the read set of each grant that replica evaluates, in any repository.
func ReplicaFence(replica string) Key[Marker] { return RepositoryKeys("").epoch(replica) }

// LastGrant is rewritten by each grant to user that replica evaluates.
func (r RepositoryKeys) LastGrant(user, replica string) Key[Marker] {
	return r.epoch("grant", user, replica)
}

// ScanLastGrants yields the version of user's LastGrant at each replica, including removed members, which can return.
func (r RepositoryKeys) ScanLastGrants(view *View, user string) iter.Seq2[string, uint64] {
	return func(yield func(string, uint64) bool) {
		for _, replica := range view.revision.memory.newest.grantingReplicas.listNames() {
			if version := r.LastGrant(user, replica).GetVersion(view); version != 0 && !yield(replica, version) {
				return
			}
		}
	}
}

// grantingReplicas has the name of each replica in any LastGrant. Every event of every watch calls ScanLastGrants,
// which thus takes a point read per replica and no scan. The zero value is empty.
//
// Invariant: a name is added before a view has its record, and is never removed.
type grantingReplicas struct {
	mutex sync.Mutex
	names atomic.Pointer[[]string]
}

func (g *grantingReplicas) listNames() []string {
	if names := g.names.Load(); names != nil {
		return *names
	}
	return nil
}

// noteKey adds the replica of key, if that is a LastGrant.
func (g *grantingReplicas) noteKey(key string) {
	if key[0] != tableEpoch {
		return
	}
	rest, isGrant := strings.CutPrefix(key[measureComponents(key, 1):], "grant\x00")
	_, rest, _ = strings.Cut(rest, "\x00")
	name, _, hasName := strings.Cut(rest, "\x00")
	if !isGrant || !hasName || slices.Contains(g.listNames(), name) {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if names := g.listNames(); !slices.Contains(names, name) {
		g.names.Store(new(append(slices.Clip(names), strings.Clone(name))))
	}
}

// LastListing is rewritten before a reply shows user their locks, if one of them may be unreported.
func (r RepositoryKeys) LastListing(user string) Key[Marker] { return r.epoch("listing", user) }

// LastReport is rewritten when a lock request returns user's existing lock of this file, or of another
// with the same hash.
func (f FileID) LastReport(user string) Key[Marker] {
	return Key[Marker]{f.getBucketKey(tableLastReport, user)}
}
