package state

import (
	"time"

	"causal.example/causal/api"
)

// Tombstone records that an LFS object was purged. It is never deleted, and the object has no other record.
type Tombstone struct {
	OID    [32]byte  `cbor:"1,keyasint"`
	Size   int64     `cbor:"2,keyasint"`
	Actor  string    `cbor:"3,keyasint,omitempty"`
	Reason string    `cbor:"4,keyasint,omitempty"`
	Time   time.Time `cbor:"5,keyasint"`
}

// Tombstone names the record of a purged LFS object.
func (r RepositoryKeys) Tombstone(hash [32]byte) Key[Tombstone] {
	return Key[Tombstone]{joinKey(tableTombstone, string(r)) + string(hash[:])}
}

// Tombstones is the range of the repository's purged LFS objects.
func (r RepositoryKeys) Tombstones() Range[Tombstone] {
	return newRange[Tombstone](joinKey(tableTombstone, string(r)))
}

// PurgeIntent names the marker that a purge is checking an LFS object. A command that makes the object a head or a
// trunk's version deletes it, so that the purge conflicts. One that an interrupted purge has left has no effect.
func (r RepositoryKeys) PurgeIntent(hash [32]byte) Key[Marker] {
	return Key[Marker]{joinKey(tablePurgeIntent, string(r)) + string(hash[:])}
}

// PurgeEpoch is rewritten with each new PurgeIntent or Tombstone, and so stands for all of them in a read set.
// While it is absent, the repository has neither.
func (r RepositoryKeys) PurgeEpoch() Key[Marker] { return r.epoch("purge") }

// FindTombstone returns the Tombstone of an LFS object. In a repository without purges it reads only memory.
func (r RepositoryKeys) FindTombstone(reader Reader, hash [32]byte) (Tombstone, bool) {
	if _, hasPurges := r.PurgeEpoch().Get(reader); !hasPurges {
		return Tombstone{}, false
	}
	return r.Tombstone(hash).Get(reader)
}

// WriteTombstone replaces the records of an LFS object, so that nothing repairs, verifies or backs it up. The new
// GCEpoch makes each push in flight list its objects again, or it would write those records once more.
func (r RepositoryKeys) WriteTombstone(txn *Txn, tombstone Tombstone) {
	r.Tombstone(tombstone.OID).Put(txn, tombstone)
	r.PurgeIntent(tombstone.OID).Delete(txn)
	r.LFSObject(tombstone.OID).Delete(txn)
	r.AwaitedLFSObject(tombstone.OID).Delete(txn)
	r.PurgeEpoch().Put(txn, Marker{})
	r.GCEpoch().Put(txn, Marker{})
}

// Refuse returns the refusal of a transfer of the object. It has no final period, since Git LFS appends text.
func (t Tombstone) Refuse() *api.Refusal {
	if t.Actor == "" { // A backup has learned of this purge only from a refused download.
		return api.Refusef(api.CodePurged, "The content was purged from the server")
	}
	return api.Refusef(api.CodePurged, "The content was purged from the server by %s on %s: %q", t.Actor, t.Time.UTC().Format(time.DateOnly), t.Reason)
}
