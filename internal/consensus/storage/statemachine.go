package storage

import (
	"context"
	"io"
)

// StateMachine is the deterministic state that the log replicates. An error from Apply, Flush or
// Install stops the replica's writes until it is restarted.
type StateMachine interface {
	// GetAppliedIndex returns the index of the last Apply or installed snapshot, or 0 if the state
	// is empty. Replay starts after it.
	GetAppliedIndex() uint64
	// GetEpoch returns a number that no entry changes, and that rises when a recovery or a restore starts a new
	// cluster from the state.
	GetEpoch() uint64
	// Apply atomically applies the commands of a run of committed entries that ends at index, and
	// returns one result per command. commands may be empty. The state need not be durable.
	Apply(index uint64, commands [][]byte) (results []uint64, err error)
	// Flush makes applied state durable and returns an index up to which the log may be compacted.
	// It runs concurrently with Apply.
	Flush() (index uint64, err error)
	// OpenSnapshot returns the state as of the last Apply. It is called between Applies and must be
	// cheap.
	OpenSnapshot() (Snapshot, error)
	// StageSnapshot reads what Snapshot.WriteTo wrote, without changing the visible state. It runs
	// concurrently with Apply. At most one snapshot is staged at a time.
	StageSnapshot(ctx context.Context, source io.Reader) (StagedSnapshot, error)
}

// Snapshot is an immutable copy of the state at one index.
type Snapshot interface {
	GetIndex() uint64
	WriteTo(destination io.Writer) (int64, error)
	Close() error
}

// StagedSnapshot is a received snapshot. Exactly one of its methods is called.
type StagedSnapshot interface {
	// Install atomically and durably replaces the whole state, whatever its applied index. It never
	// runs concurrently with Apply or Flush.
	Install() error
	// Discard deletes the staged data.
	Discard()
}
