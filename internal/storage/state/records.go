package state

import (
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/oid"
)

// The numbers in the field tags below are the disk and log format. Never reuse
// one. File and Link are encoded in filecodec.go. Times are stored in whole seconds.

// Marker is a record without content, of which only the version matters.
type Marker struct{}

// Ref is a Git ref.
type Ref struct {
	Name string `cbor:"1,keyasint"`
	Tip  oid.ID `cbor:"2,keyasint"`
	// Peeled is the object that an annotated tag finally names.
	Peeled oid.ID `cbor:"3,keyasint,omitzero"`
	// Pusher is the user who set Tip. It is empty in a record of the first release.
	Pusher string `cbor:"4,keyasint,omitempty"`
	// MarkedSince, unless it is 0, is a version of this record after which every update
	// has rewritten the TrunkChange marker of each file that it changed.
	MarkedSince uint64 `cbor:"5,keyasint,omitempty"`
}

// Branch records a branch's scope. Its version is the branch's epoch: it is
// rewritten by creation and by a forced update, and not by a fast-forward.
type Branch struct {
	Scope string `cbor:"1,keyasint"`
	// Base stands for the tip of a branch that is registered but not pushed. State formats up to 3
	// stored a registration for all users, under the key of a pushed branch.
	Base oid.ID `cbor:"2,keyasint,omitzero"`
	// Parent is api.RegisterBranchRequest.Parent of a registration.
	Parent string `cbor:"3,keyasint,omitempty"`
}

// Scope is a set of branches that share locks and chains.
type Scope struct {
	Name string `cbor:"1,keyasint"`
	// Trunk is the full ref name of the scope's first branch.
	Trunk string `cbor:"2,keyasint"`
	// Base is the trunk's tip at creation. All its ancestors are in the scope.
	Base oid.ID `cbor:"3,keyasint"`
	// DeletedTip is the trunk's tip when the trunk was last deleted.
	DeletedTip oid.ID `cbor:"4,keyasint,omitzero"`
	IsArchived bool   `cbor:"5,keyasint,omitempty"`
	// IsIndexed means that each commit that the scope accepted first has an Acceptance.
	IsIndexed bool `cbor:"6,keyasint,omitempty"`
	// RecordsMoves is false until the moves among the links of state formats 1 and 2 are stored.
	RecordsMoves bool `cbor:"7,keyasint,omitempty"`
	// GroupsSidecars is false until the sidecars of state formats up to 4 have their links, and no locks of their own.
	GroupsSidecars bool `cbor:"12,keyasint,omitempty"`
}

// Membership records that a scope has a commit.
type Membership struct {
	Standing chain.Standing `cbor:"1,keyasint,omitempty"`
	// AllowsShortCheck is described at chain.Ledger.
	AllowsShortCheck bool `cbor:"2,keyasint,omitempty"`
}

// ScopePatterns assigns new branches to scopes by name.
type ScopePatterns struct {
	Patterns []api.ScopePattern `cbor:"1,keyasint"`
}

// AttributeFile is a .gitattributes file.
type AttributeFile struct {
	Path string `cbor:"1,keyasint"`
	Blob oid.ID `cbor:"2,keyasint"`
}

// File is the lock state and the head of one file in one scope.
type File struct {
	// Path is the latest known spelling.
	Path string
	// Lock is nil in a release marker.
	Lock *Lock
	Head Link
	// LinkCount includes link 0 and void links. While it is 1, Head is the
	// only copy of link 0.
	LinkCount int
	// ReleasedLockID is, in a release marker, the id of the last lock.
	ReleasedLockID string
	// HasMoves is described at chain.Record.
	HasMoves bool
}

// BuildReleaseMarker returns the record that the release of f's lock writes.
func (f File) BuildReleaseMarker() File {
	f.Lock, f.ReleasedLockID = nil, f.Lock.ID
	return f
}

// Lock is a grant. Its ID is never reused.
type Lock struct {
	ID     string
	Holder string
	Branch string
	Time   time.Time
	// WorkingCopy is zero if the client named none.
	WorkingCopy api.WorkingCopy
}

// Link is one entry of a file's chain.
type Link struct {
	chain.Link
	// Path is the spelling at Revision.
	Path string
}

// Queue lists the users who wait for a file, in order of Waiter.Ticket.
type Queue struct {
	Waiters []Waiter `cbor:"1,keyasint"`
}

// Waiter is an entry of a Queue. It is ignored after the deadline of its QueueLease.
type Waiter struct {
	User string `cbor:"1,keyasint"`
	// Deadline is set only in an entry of an earlier state format, which has no LeaseID.
	Deadline time.Time `cbor:"2,keyasint,omitzero"`
	// Ticket is equal in all entries of one wait, so any two waits have one order in all their queues.
	Ticket  uint64 `cbor:"4,keyasint,omitempty"`
	LeaseID string `cbor:"5,keyasint,omitempty"`
}

// QueueLease is what a poll renews. It is separate from the queues, so that a renewal conflicts with no other waiter's command.
type QueueLease struct {
	Deadline time.Time `cbor:"1,keyasint"`
	// PollID is random, and identifies the poll that last renewed the lease.
	PollID uint64 `cbor:"2,keyasint"`
}

// ForcedRelease tells a former holder who released their lock.
type ForcedRelease struct {
	Actor  string `cbor:"1,keyasint"`
	Reason string `cbor:"2,keyasint,omitempty"`
}

// LFSObject records that an accepted commit references an LFS object, which
// was durable on a majority at that time.
type LFSObject struct {
	// OID is the SHA-256 of the content.
	OID  [32]byte `cbor:"1,keyasint"`
	Size int64    `cbor:"2,keyasint"`
	// WasCorruptInBackup is set by a restore that skipped the object. Every backup then verifies its copy.
	WasCorruptInBackup bool `cbor:"3,keyasint,omitempty"`
}
