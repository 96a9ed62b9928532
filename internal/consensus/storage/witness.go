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
	if s.witnessRecord, err = witness.Read(path); err != nil {
		return err
	}
	if recovered.Base != nil && !recovered.IsReader() {
		if err := s.checkWitness(confirmationPath, recovered.State); err != nil {
			return err
		}
	}
	if s.witness, err = witness.Open(path); err != nil {
		return err
	}
	if err := s.writeWitness(s.buildNextWitnessRecord(recovered.State)); err != nil {
		return err
	}
	if err := os.Remove(confirmationPath); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (s *Storage) checkWitness(confirmationPath string, state *wire.ReplicaState) error {
	confirmation, err := witness.Read(confirmationPath)
	switch {
	case err != nil:
		return err
	case s.witnessRecord.IsAhead(state.MemberId, state.WriteCount):
		// A rollback can bring a confirmation back, so the witness outside the volume decides first.
		state.HasLostWrites = true
	case confirmation.IsCurrent(state.MemberId, state.WriteCount):
		s.witnessRecord.TrackMemberID(s.witnessRecord.MemberID)
		s.witnessRecord.TrackMemberID(state.MemberId)
		return nil
	case s.witnessRecord.IsCurrent(state.MemberId, state.WriteCount):
		return nil
	}
	state.IsCopy = true
	return s.log.Append(&wire.LogRecord{State: state})
}

// appendRecord appends record. A witness that is current stays current after a kill at any step.
func (s *Storage) appendRecord(record *wire.LogRecord) error {
	next := s.buildNextWitnessRecord(record.State)
	if s.witness == nil || record.State == nil || next == s.witnessRecord {
		return s.log.Append(record)
	}
	pending := next
	if s.witnessRecord.MemberID == next.MemberID {
		pending.MinWriteCount = s.witnessRecord.MinWriteCount
	} else {
		pending.MinWriteCount = 0
	}
	if err := s.witness.Write(pending); err != nil {
		return err
	}
	if err := s.log.Append(record); err != nil {
		return err
	}
	return s.writeWitness(next)
}

func (s *Storage) writeWitness(record witness.Record) error {
	s.witnessRecord = record
	return s.witness.Write(record)
}

// buildNextWitnessRecord returns the witness of state. Another rollback would erase state.IsCopy and
// state.HasLostWrites, so the record lets checkWitness set them again.
func (s *Storage) buildNextWitnessRecord(state *wire.ReplicaState) witness.Record {
	previous, next := s.witnessRecord, buildWitnessRecord(state)
	next.TrackedMemberIDs = previous.TrackedMemberIDs
	if state.GetIsCopy() {
		next.MaxWriteCount = 0
		switch {
		case previous.MemberID == next.MemberID:
			next.MinWriteCount = max(next.MinWriteCount, previous.MinWriteCount)
		case previous.IsAhead(state.MemberId, state.WriteCount):
			// The log of previous.MemberID replaced this one, and is still the latest.
			next.MemberID, next.MinWriteCount = previous.MemberID, previous.MinWriteCount
		case state.HasLostWrites:
			next.MinWriteCount++
		}
	}
	return next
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
