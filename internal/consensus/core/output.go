package core

import (
	"time"

	"causal.example/causal/internal/consensus/wire"

	"go.etcd.io/raft/v3/raftpb"
)

// Callback receives the outcome of a request. The result is 0 for anything but a command.
type Callback func(result uint64, err error)

// Reply is a finished request. The caller invokes Callback with Result and Err.
type Reply struct {
	Callback Callback
	Result   uint64
	Err      error
}

// Destination is a replica's name and peer address.
type Destination struct {
	Name    string
	Address string
}

// Stream selects one of the connections to a peer.
type Stream int

const (
	// ControlStream carries pings, heartbeats and votes, and whatever else is small and rare.
	ControlStream Stream = iota
	// EntryStream carries all that a request waits for, so that one write serves many requests.
	EntryStream
	// BulkStream carries bulk batches, with the capacity that the other two leave.
	BulkStream
	// StreamCount is the number of streams.
	StreamCount
)

// Message is an envelope to send. It may be lost, duplicated or reordered.
type Message struct {
	Destination Destination
	Stream      Stream
	Envelope    *wire.Envelope
	// OpensAllStreams reports that one end may come to lead, and should then not wait for a handshake.
	OpensAllStreams bool
	// WriteInterval is how long later messages on Stream may wait after the write of this one, to share one write.
	WriteInterval time.Duration
}

// ApplyTask asks for committed entries to be applied. FinishApply reports the result.
type ApplyTask struct {
	// Entries may be empty.
	Entries []*raftpb.Entry
	// SnapshotRecipient, if not 0, asks for a snapshot to be opened after the entries. The caller
	// passes the id to StartSnapshot right after FinishApply.
	SnapshotRecipient uint64
}

// ReadTask asks for consecutive entries from the disk, as many as are convenient. FinishRead reports them.
type ReadTask struct{ FirstIndex, LastIndex uint64 }

// AppliedBatch holds the results of one batch's commands.
type AppliedBatch struct {
	Incarnation uint64
	Sequence    uint64
	Results     []uint64
}

// Output is the work that the inputs since the last Drain have caused.
type Output struct {
	Messages []Message
	Replies  []Reply
	// Write asks for a record to be made durable, and if Write.IsSnapshot, for the staged snapshot to
	// be installed. FinishWrite reports it.
	Write *wire.LogRecord
	Apply *ApplyTask
	Read  *ReadTask
	// ShouldFlush asks for the state machine to be made durable. FinishFlush reports it.
	ShouldFlush bool
	// ShouldCatchUp asks for the data outside the state machine to be copied. FinishCatchUp reports it.
	ShouldCatchUp bool
	// DrainDelay, if not 0, asks for the next AdvanceClock and Drain after at most that time.
	DrainDelay time.Duration
}

func (c *Core) sendReply(callback Callback, result uint64, err error) {
	c.output.Replies = append(c.output.Replies, Reply{Callback: callback, Result: result, Err: err})
}
