package localstate

import (
	"path/filepath"
	"slices"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/git/oid"
)

const (
	// recordRetention is the age at which an entry of a PushRecord is deleted, unless it is lost.
	recordRetention = 90 * 24 * time.Hour
	// maxUpdatesPerRef bounds the recorded fast-forwards of one ref. Git's reflog usually has the earlier ones.
	maxUpdatesPerRef = 100
)

// PushRecord lists the clone's writes that a majority has acknowledged, oldest first.
type PushRecord struct {
	Version  int         `json:"version"`
	Updates  []RefUpdate `json:"updates"`
	Retracts []Retract   `json:"retracts"`
	// RevivedLockIDs are the locks that this clone had released, and that a restore has brought back.
	RevivedLockIDs []string `json:"revived_lock_ids,omitempty"`
}

// RefUpdate is the push of one ref.
type RefUpdate struct {
	// Ref is the full name of the branch, tag or other ref on the server.
	Ref string `json:"ref"`
	// Acknowledgement is zero in a record of an earlier release, and in one that was taken from a reflog.
	Acknowledgement api.Acknowledgement `json:"acknowledgement,omitzero"`
	// OldTip is valid if HasOldTip. It is zero for a creation.
	OldTip    oid.ID `json:"old_tip,omitzero"`
	HasOldTip bool   `json:"has_old_tip,omitempty"`
	// NewTip is zero for a deletion.
	NewTip oid.ID `json:"new_tip,omitzero"`
	// Submitted is the pushed commit, if the server made NewTip from it. The clone may lack NewTip then.
	Submitted oid.ID `json:"submitted,omitzero"`
	// RemovedTip is the old tip, if NewTip does not descend from it.
	RemovedTip oid.ID `json:"removed_tip,omitzero"`
	// Options are the push options that state a choice of the user, which a repetition needs again.
	Options []string `json:"options,omitempty"`
	// Scope is the scope of a branch, if the clone knew it.
	Scope        string    `json:"scope,omitempty"`
	CreatesScope bool      `json:"creates_scope,omitempty"`
	Time         time.Time `json:"time"`
	// IsLost reports that the server has lost the update, and that resend has yet to handle it.
	IsLost bool `json:"is_lost,omitempty"`
	// AfterSequence is set with IsLost. It is api.BranchRevision.AfterSequence for the update.
	AfterSequence uint64 `json:"after_sequence,omitempty"`
	// IsSettled reports that the update was lost and has been handled. It is never judged again.
	IsSettled bool `json:"is_kept,omitempty"`
}

// IsBranch reports whether u.Ref is a branch.
func (u RefUpdate) IsBranch() bool { return strings.HasPrefix(u.Ref, api.BranchRefPrefix) }

// GetBranch returns the short name of u.Ref, a branch.
func (u RefUpdate) GetBranch() string { return strings.TrimPrefix(u.Ref, api.BranchRefPrefix) }

// IsFastForward reports whether u has created or advanced a branch.
func (u RefUpdate) IsFastForward() bool { return u.IsBranch() && u.RemovedTip.IsZero() }

// IsSame reports whether other is the record of the same push.
func (u RefUpdate) IsSame(other RefUpdate) bool {
	return u.Ref == other.Ref && u.NewTip == other.NewTip && u.RemovedTip == other.RemovedTip && u.Time.Equal(other.Time)
}

// Retract is the result of one retract.
type Retract struct {
	Voided []api.VoidedEdits `json:"voided"`
	Reason string            `json:"reason,omitempty"`
	Time   time.Time         `json:"time"`
	// IsLost marks a retract that a restore has undone.
	IsLost bool `json:"is_lost,omitempty"`
}

// IsSame reports whether other is the record of the same retract.
func (r Retract) IsSame(other Retract) bool { return r.Time.Equal(other.Time) }

// AddUpdate appends update, and deletes the oldest fast-forwards of its ref beyond maxUpdatesPerRef.
func (r *PushRecord) AddUpdate(update RefUpdate) {
	if last := r.FindLastUpdate(update.Ref); last.Scope != "" && !last.NewTip.IsZero() && !update.CreatesScope {
		update.Scope, update.CreatesScope = last.Scope, last.CreatesScope
	}
	r.Updates = append(r.Updates, update)
	laterCount := 0
	for index, earlier := range slices.Backward(r.Updates) {
		if earlier.Ref == update.Ref && earlier.IsFastForward() && !earlier.IsLost {
			if laterCount++; laterCount > maxUpdatesPerRef {
				r.Updates = slices.Delete(r.Updates, index, index+1)
				return
			}
		}
	}
}

// SettleUpdates ends the reports of the lost updates that isSelected selects.
func (r *PushRecord) SettleUpdates(isSelected func(RefUpdate) bool) {
	for index, update := range r.Updates {
		if update.IsLost && isSelected(update) {
			r.Updates[index].IsLost, r.Updates[index].IsSettled = false, true
		}
	}
}

// FindLastUpdate returns the newest update of ref, or the zero value.
func (r *PushRecord) FindLastUpdate(ref string) RefUpdate {
	for _, update := range slices.Backward(r.Updates) {
		if update.Ref == ref {
			return update
		}
	}
	return RefUpdate{}
}

// CountLostManualSteps returns the number of lost entries other than fast-forwards.
func (r *PushRecord) CountLostManualSteps() (lostCount int) {
	for _, update := range r.Updates {
		if update.IsLost && !update.IsFastForward() {
			lostCount++
		}
	}
	for _, retract := range r.Retracts {
		if retract.IsLost {
			lostCount++
		}
	}
	return lostCount
}

func (s *Store) getPushRecordPath() string { return filepath.Join(s.directory, "pushes.json") }

// ReadPushRecord returns the record, which is empty in a new clone.
func (s *Store) ReadPushRecord() (PushRecord, error) {
	record := PushRecord{Version: formatVersion}
	err := readRecord(s.getPushRecordPath(), &record, &record.Version)
	return record, err
}

// UpdatePushRecord applies modify to the stored record atomically.
func (s *Store) UpdatePushRecord(modify func(*PushRecord)) error {
	return s.withFileLock(s.getPushRecordPath(), func() error {
		record, err := s.ReadPushRecord()
		if err != nil {
			return err
		}
		modify(&record)
		record.Updates = slices.DeleteFunc(record.Updates, func(update RefUpdate) bool {
			return !update.IsLost && time.Since(update.Time) > recordRetention
		})
		record.Retracts = slices.DeleteFunc(record.Retracts, func(retract Retract) bool {
			return !retract.IsLost && time.Since(retract.Time) > recordRetention
		})
		return atomicfile.WriteJSON(s.getPushRecordPath(), record)
	})
}
