package storage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"causal.example/causal/internal/consensus/core"
	"causal.example/causal/internal/consensus/wal"
	"causal.example/causal/internal/consensus/wire"
)

// maxSurvivorApplyCount limits the entries in one Apply of a Survivor.
const maxSurvivorApplyCount = 64

// Survivor is a stopped replica of a cluster that has lost its majority.
type Survivor struct {
	// LastIndex and LastTerm identify the last entry. If the log is unusable, LastIndex is the state's and
	// LastTerm is 0.
	LastIndex, LastTerm uint64
	// LastWrittenAt is when the last entry was stored. It is zero if that is unknown.
	LastWrittenAt time.Time
	// Table is the last member table, or nil if the log is unusable.
	Table *wire.MemberTable

	options   wal.Options
	machine   StateMachine
	random    *rand.Rand
	recovered core.Recovered
	// storage is nil while the log is unusable.
	storage *Storage
}

// OpenSurvivor reads the log. It accepts an unusable one if machine has any state.
func OpenSurvivor(options wal.Options, machine StateMachine, random *rand.Rand) (*Survivor, error) {
	s := &Survivor{LastIndex: machine.GetAppliedIndex(), options: options, machine: machine, random: random}
	var err error
	s.storage, s.recovered, err = Open(options, machine)
	if errors.Is(err, ErrUnusable) && s.LastIndex > 0 {
		return s, nil
	}
	if err != nil {
		return nil, err
	}
	s.LastIndex, s.LastTerm = s.recovered.Base.Index, s.recovered.Base.Term
	if count := len(s.recovered.Entries); count > 0 {
		s.LastIndex, s.LastTerm = s.recovered.Entries[count-1].GetIndex(), s.recovered.Entries[count-1].GetTerm()
	}
	if writtenAt := s.storage.lastEntryWrittenAt; writtenAt != 0 {
		s.LastWrittenAt = time.Unix(0, writtenAt)
	}
	if s.Table, err = s.recovered.FindLastTable(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// ListMembers returns the members in Table.
func (s *Survivor) ListMembers() []core.Member { return core.ListMembers(s.Table) }

// HasReplaced reports whether this replica's cluster is a successor of the one that has clusterID.
func (s *Survivor) HasReplaced(clusterID uint64) bool {
	return core.FindReplacedCluster(s.Table, clusterID) != nil
}

// StartSuccessor makes this replica, called name, the first voter of a new cluster of members. The initial state
// has every entry of the log, since the lost voters may have committed those that this one did not know to be.
// prepareState may change that state before the new log is written.
//
// After a crash at any step, the replica is an unchanged member of the old cluster, the first voter of the new
// one, or halted with core.ErrReplaced. In each case the call can be repeated.
func (s *Survivor) StartSuccessor(name string, members []core.Member, prepareState func() error) error {
	record, err := core.BuildSuccessorRecord(name, members, s.Table, s.LastIndex, s.LastTerm, s.random)
	if err != nil {
		return err
	}
	if s.storage == nil {
		s.storage, err = OpenEmpty(s.options, s.machine)
	} else {
		err = s.applyWholeLog()
	}
	if err != nil {
		return err
	}
	if err := prepareState(); err != nil {
		return err
	}
	if _, err := s.machine.Flush(); err != nil {
		return err
	}
	record.Base.Table.StateEpoch = s.machine.GetEpoch()
	return s.storage.log.Append(record)
}

func (s *Survivor) applyWholeLog() error {
	// A state with uncommitted entries must never return to the old cluster.
	state := proto.CloneOf(s.recovered.State)
	state.IsReplaced = true
	if err := s.storage.log.Append(&wire.LogRecord{State: state}); err != nil {
		return err
	}
	unapplied := s.recovered.Entries[s.recovered.AppliedIndex-s.recovered.Base.Index:]
	for entries := range slices.Chunk(unapplied, maxSurvivorApplyCount) {
		if _, err := s.storage.applyEntries(entries); err != nil {
			return fmt.Errorf("apply the entries from index %d: %w", entries[0].GetIndex(), err)
		}
	}
	return nil
}

// Close closes the log. The state machine stays open.
func (s *Survivor) Close() error {
	if s.storage == nil {
		return nil
	}
	return s.storage.Close()
}
