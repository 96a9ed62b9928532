package state

import "iter"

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
	const replicaIndex = 3
	start := r.epoch("grant", user).raw
	return func(yield func(string, uint64) bool) {
		for key, found := range view.scan(start, getPrefixEnd(start)) {
			if !yield(splitKey(key, replicaIndex+1)[replicaIndex], found.version) {
				return
			}
		}
	}
}

// LastListing is rewritten before a reply shows user their locks, if one of them may be unreported.
func (r RepositoryKeys) LastListing(user string) Key[Marker] { return r.epoch("listing", user) }

// LastReport is rewritten when a lock request returns user's existing lock of this file, or of another
// with the same hash.
func (f FileID) LastReport(user string) Key[Marker] {
	return Key[Marker]{f.getBucketKey(tableLastReport, user)}
}
