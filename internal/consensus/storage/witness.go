package storage

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"causal.example/causal/internal/consensus/core"
	"causal.example/causal/internal/consensus/wal"
	"causal.example/causal/internal/consensus/wire"
	"causal.example/causal/internal/consensus/witness"
)

// confirmationName is a witness in the log's directory that ConfirmLog leaves for the next start, because the
// command that calls it may have another user and runtime directory than the replica.
const confirmationName = "confirmed"

// ErrLostWrites is the refusal of ConfirmLog for a log that is known to be old.
var ErrLostWrites = errors.New("the log has lost writes that this machine had stored")

// AttachWitness makes every later Write update the witness at path. Unless a witness proves that the log is
// current, it first marks a voter's log as a copy, on disk and in recovered, which is the result of opening s.
func (s *Storage) AttachWitness(path string, recovered core.Recovered) (err error) {
	confirmationPath := filepath.Join(s.directory, confirmationName)
	if recovered.Base != nil && !recovered.IsReader() {
		if err := s.checkWitness(path, confirmationPath, recovered.State); err != nil {
			return err
		}
	}
	if s.witness, err = witness.Open(path); err != nil {
		return err
	}
	if err := s.recordWriteCount(recovered.State); err != nil {
		return err
	}
	if err := os.Remove(confirmationPath); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (s *Storage) checkWitness(path, confirmationPath string, state *wire.ReplicaState) error {
	record, recordErr := witness.Read(path)
	confirmation, confirmationErr := witness.Read(confirmationPath)
	if err := errors.Join(recordErr, confirmationErr); err != nil {
		return err
	}
	// A rollback can bring a confirmation back, so the witness outside the volume decides first.
	if record.IsAhead(state.MemberId, state.WriteCount) {
		state.HasLostWrites = true
	} else if record.IsCurrent(state.MemberId, state.WriteCount) || confirmation.IsCurrent(state.MemberId, state.WriteCount) {
		return nil
	}
	state.IsCopy = true
	return s.log.Append(&wire.LogRecord{State: state})
}

// appendRecord appends record, so that the witness matches the log after a kill at any step.
func (s *Storage) appendRecord(record *wire.LogRecord) error {
	state := record.State
	if s.witness == nil || state.GetWriteCount() <= s.writeCount {
		return s.log.Append(record)
	}
	pending := witness.Record{MemberID: state.MemberId, MinWriteCount: s.writeCount, MaxWriteCount: state.WriteCount}
	if err := s.witness.Write(pending); err != nil {
		return err
	}
	if err := s.log.Append(record); err != nil {
		return err
	}
	return s.recordWriteCount(state)
}

func (s *Storage) recordWriteCount(state *wire.ReplicaState) error {
	s.writeCount = state.GetWriteCount()
	return s.witness.Write(buildWitnessRecord(state))
}

func buildWitnessRecord(state *wire.ReplicaState) witness.Record {
	return witness.Record{MemberID: state.GetMemberId(), MinWriteCount: state.GetWriteCount(), MaxWriteCount: state.GetWriteCount()}
}

// ConfirmLog declares that a log that is not open has every write that was ever made to it. Its next start
// before a reboot is then an ordinary restart.
func ConfirmLog(options wal.Options) (err error) {
	log, contents, err := wal.Open(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	state := contents.State
	switch {
	case contents.Base == nil:
		return errEmptyLog
	case state.HasLostWrites:
		return ErrLostWrites
	case state.IsCopy:
		state.IsCopy = false
		if err := log.Append(&wire.LogRecord{State: state}); err != nil {
			return err
		}
	}
	file, err := witness.Open(filepath.Join(options.Directory, confirmationName))
	if err != nil {
		return err
	}
	return errors.Join(file.Write(buildWitnessRecord(state)), file.Close())
}
