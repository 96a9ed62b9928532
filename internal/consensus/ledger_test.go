package consensus_test

import (
	"context"
	"encoding/gob"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"causal.example/causal/internal/consensus"
)

// ledgerState lists the checksums of the applied commands.
type ledgerState struct {
	Index     uint64
	Checksums []uint32
}

// ledger is a state machine whose result is the number of commands applied so far.
type ledger struct {
	mutex            sync.Mutex
	current, durable ledgerState
	installCount     int
	// beforeStage, if set, runs at the start of StageSnapshot.
	beforeStage func(context.Context) error
	// applyMutex is held to stall Apply.
	applyMutex sync.Mutex
}

// cloneDurable returns what a crash would leave.
func (l *ledger) cloneDurable() *ledger {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := ledgerState{Index: l.durable.Index, Checksums: slices.Clone(l.durable.Checksums)}
	return &ledger{current: state, durable: state}
}

func (l *ledger) getState() ledgerState {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.current
}

func (l *ledger) getInstallCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.installCount
}

func (l *ledger) GetAppliedIndex() uint64 { return l.getState().Index }

func (l *ledger) GetEpoch() uint64 { return 1 }

func (l *ledger) Apply(index uint64, commands [][]byte) ([]uint64, error) {
	l.applyMutex.Lock()
	defer l.applyMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	results := make([]uint64, len(commands))
	for i, command := range commands {
		l.current.Checksums = append(l.current.Checksums, crc32.ChecksumIEEE(command))
		results[i] = uint64(len(l.current.Checksums))
	}
	l.current.Index = index
	return results, nil
}

func (l *ledger) Flush() (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.durable = l.current
	return l.durable.Index, nil
}

func (l *ledger) OpenSnapshot() (consensus.Snapshot, error) {
	return &ledgerSnapshot{state: l.getState()}, nil
}

func (l *ledger) StageSnapshot(ctx context.Context, source io.Reader) (consensus.StagedSnapshot, error) {
	if l.beforeStage != nil {
		if err := l.beforeStage(ctx); err != nil {
			return nil, err
		}
	}
	snapshot := &ledgerSnapshot{target: l}
	return snapshot, gob.NewDecoder(source).Decode(&snapshot.state)
}

type ledgerSnapshot struct {
	state  ledgerState
	target *ledger
}

func (s *ledgerSnapshot) GetIndex() uint64 { return s.state.Index }
func (s *ledgerSnapshot) Close() error     { return nil }
func (s *ledgerSnapshot) Discard()         {}

func (s *ledgerSnapshot) WriteTo(destination io.Writer) (int64, error) {
	return 0, gob.NewEncoder(destination).Encode(s.state)
}

func (s *ledgerSnapshot) Install() error {
	s.target.mutex.Lock()
	defer s.target.mutex.Unlock()
	s.target.current, s.target.durable = s.state, s.state
	s.target.installCount++
	return nil
}
