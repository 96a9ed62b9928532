// Package storage performs the disk work that package core asks for, on a log and a state machine,
// and reconciles the two after a restart.
//
// Invariant: the state machine's durable index is at least the log's base index and at most its last
// index. The exceptions are a crash during a snapshot installation, which Open completes, and a
// lost state, to which nothing is applied.
package storage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"causal.example/causal/internal/consensus/core"
	"causal.example/causal/internal/consensus/wal"
	"causal.example/causal/internal/consensus/wire"
	"causal.example/causal/internal/consensus/witness"
)

// ErrUnusable reports a log that is empty, corrupt or inconsistent with the state machine. The
// replica can continue through OpenEmpty.
var ErrUnusable = errors.New("no usable log")

// ErrStateLost is the ErrUnusable of an intact log whose state is missing or older. OpenWithoutState keeps that log.
var ErrStateLost = fmt.Errorf("%w: the state is missing, or older than the log's first entry", ErrUnusable)

var errEmptyLog = fmt.Errorf("%w: the log is empty", ErrUnusable)

// Storage is a replica's open log and its state machine. Write, Read and Apply may run concurrently
// with each other, but not with themselves.
type Storage struct {
	log       *wal.Log
	directory string
	machine   StateMachine
	// stateMutex is held while the state changes, and guards isStateLost.
	stateMutex  sync.Mutex
	isStateLost bool
	// witness is nil before AttachWitness. witnessRecord is its content between writes.
	witness       *witness.File
	witnessRecord witness.Record
	// lastEntryWrittenAt is wal.Contents.LastEntryWrittenAt as of Open.
	lastEntryWrittenAt int64
}

// Bootstrap writes the log of the first voter of a new cluster, whose initial state is machine's.
func Bootstrap(options wal.Options, machine StateMachine, name string, members []core.Member, random *rand.Rand) error {
	// The log starts above index 0, so every other member starts from a snapshot.
	index := machine.GetAppliedIndex() + 1
	record, err := core.BuildFirstRecord(name, members, index, random)
	if err != nil {
		return err
	}
	log, contents, err := wal.Open(options)
	if err != nil {
		return err
	}
	defer log.Close()
	if contents.Base != nil {
		return fmt.Errorf("directory %s already holds the log of a cluster", options.Directory)
	}
	if _, err := machine.Apply(index, nil); err != nil {
		return err
	}
	if _, err := machine.Flush(); err != nil {
		return err
	}
	record.Base.Table.StateEpoch = machine.GetEpoch()
	return log.Append(record)
}

// Open opens the log and checks it against machine.
func Open(options wal.Options, machine StateMachine) (*Storage, core.Recovered, error) {
	return openStorage(options, machine, false)
}

// OpenWithoutState opens a log for which Open has returned ErrStateLost. Apply skips the commands until a snapshot
// is installed.
func OpenWithoutState(options wal.Options, machine StateMachine) (*Storage, core.Recovered, error) {
	return openStorage(options, machine, true)
}

func openStorage(options wal.Options, machine StateMachine, isStateLost bool) (*Storage, core.Recovered, error) {
	log, contents, err := wal.Open(options)
	if errors.Is(err, wal.ErrCorrupt) {
		err = fmt.Errorf("%w: %w", ErrUnusable, err)
	}
	if err != nil {
		return nil, core.Recovered{}, err
	}
	appliedIndex := machine.GetAppliedIndex()
	if isStateLost {
		appliedIndex = contents.Base.GetIndex()
	} else if err := reconcileLog(log, contents, machine); err != nil {
		return nil, core.Recovered{}, errors.Join(fmt.Errorf("%s: %w", options.Directory, err), log.Close())
	}
	recovered := core.Recovered{
		State: contents.State, Base: contents.Base, Entries: contents.Entries, AppliedIndex: appliedIndex,
		ArchivedCount: contents.ArchivedCount, ArchivedBytes: contents.ArchivedBytes, IsStateLost: isStateLost,
	}
	return &Storage{
		log: log, directory: options.Directory, machine: machine, isStateLost: isStateLost, lastEntryWrittenAt: contents.LastEntryWrittenAt,
	}, recovered, nil
}

// reconcileLog establishes the package's invariant, or returns ErrUnusable.
func reconcileLog(log *wal.Log, contents *wal.Contents, machine StateMachine) error {
	if contents.Base == nil {
		return errEmptyLog
	}
	appliedIndex := machine.GetAppliedIndex()
	if appliedIndex < contents.Base.Index || machine.GetEpoch() < contents.Base.Table.GetStateEpoch() {
		return ErrStateLost
	}
	pending := contents.PendingSnapshot
	if pending.GetIndex() == appliedIndex && appliedIndex > contents.Base.Index && contents.GetTerm(appliedIndex) != pending.Term {
		state := proto.CloneOf(contents.State)
		if state.Term < pending.Term {
			state.Term, state.Vote = pending.Term, 0
		}
		state.Commit = appliedIndex
		*contents = wal.Contents{State: state, Base: pending}
		return log.Append(&wire.LogRecord{State: state, Base: pending, IsSnapshot: true})
	}
	if contents.GetTerm(appliedIndex) == 0 {
		return fmt.Errorf("%w: the state is at index %d, outside the log's range %d to %d",
			ErrUnusable, appliedIndex, contents.Base.Index, contents.Base.Index+uint64(len(contents.Entries)))
	}
	return nil
}

// OpenEmpty erases the log and opens an empty one. The first snapshot replaces machine's state.
func OpenEmpty(options wal.Options, machine StateMachine) (*Storage, error) {
	if err := wal.Erase(options); err != nil {
		return nil, err
	}
	log, _, err := wal.Open(options)
	if err != nil {
		return nil, err
	}
	return &Storage{log: log, directory: options.Directory, machine: machine}, nil
}

// Write performs core.Output.Write. If record.IsSnapshot, it consumes staged.
func (s *Storage) Write(record *wire.LogRecord, staged StagedSnapshot) error {
	if record.IsSnapshot {
		if err := s.log.Append(&wire.LogRecord{PendingSnapshot: record.Base}); err != nil {
			staged.Discard()
			return err
		}
		if err := s.installSnapshot(staged); err != nil {
			return fmt.Errorf("install the snapshot at index %d: %w", record.Base.Index, err)
		}
	}
	return s.appendRecord(record)
}

func (s *Storage) installSnapshot(staged StagedSnapshot) error {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	s.isStateLost = false
	return staged.Install()
}

// OpenSnapshot returns the state as of the last Apply. It may run concurrently with any method.
func (s *Storage) OpenSnapshot() (Snapshot, error) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	return s.machine.OpenSnapshot()
}

// Read performs core.Output.Read.
func (s *Storage) Read(task *core.ReadTask) ([]*raftpb.Entry, error) {
	return s.log.ReadEntries(task.FirstIndex, task.LastIndex)
}

// Apply performs core.Output.Apply. It returns a snapshot if the task asks for one.
func (s *Storage) Apply(task *core.ApplyTask) (batches []core.AppliedBatch, snapshot Snapshot, err error) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	if len(task.Entries) > 0 && !s.isStateLost {
		if batches, err = s.applyEntries(task.Entries); err != nil {
			return nil, nil, fmt.Errorf("apply the entries from index %d: %w", task.Entries[0].GetIndex(), err)
		}
	}
	if task.SnapshotRecipient != 0 {
		if snapshot, err = s.machine.OpenSnapshot(); err != nil {
			return nil, nil, fmt.Errorf("open a snapshot: %w", err)
		}
	}
	return batches, snapshot, nil
}

func (s *Storage) applyEntries(entries []*raftpb.Entry) ([]core.AppliedBatch, error) {
	payload := &wire.EntryPayload{}
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal {
			continue
		}
		if err := wire.MergePayload(payload, entry.Data); err != nil {
			return nil, err
		}
	}
	commands, commandCount := payload.Commands, 0
	for _, batch := range payload.Batches {
		commandCount += int(batch.CommandCount)
	}
	if commandCount != len(commands) {
		return nil, fmt.Errorf("the batch headers describe %d of %d commands", commandCount, len(commands))
	}
	results, err := s.machine.Apply(entries[len(entries)-1].GetIndex(), commands)
	if err != nil {
		return nil, err
	}
	if len(results) != len(commands) {
		return nil, fmt.Errorf("the state machine returned %d results for %d commands", len(results), len(commands))
	}
	batches := make([]core.AppliedBatch, len(payload.Batches))
	for i, batch := range payload.Batches {
		count := batch.CommandCount
		batches[i] = core.AppliedBatch{Incarnation: batch.Incarnation, Sequence: batch.Sequence, Results: results[:count]}
		results = results[count:]
	}
	return batches, nil
}

// Close closes the log. The state machine stays open.
func (s *Storage) Close() error {
	if s.witness == nil {
		return s.log.Close()
	}
	return errors.Join(s.log.Close(), s.witness.Close())
}
