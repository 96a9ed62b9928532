package lockview

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
)

const (
	// recordRetention is the age at which an entry of a PushRecord is deleted, unless it is lost.
	recordRetention = 90 * 24 * time.Hour
	// maxUpdatesPerRef bounds the recorded fast-forwards of one ref. A later one usually contains them.
	maxUpdatesPerRef = 100
)

// PushRecord lists the clone's writes that a majority has acknowledged, oldest first.
type PushRecord struct {
	Version  int         `json:"version"`
	Updates  []RefUpdate `json:"updates"`
	Retracts []Retract   `json:"retracts"`
	// LostCommits are missing commits that this clone pushed, although they have another committer address.
	LostCommits []oid.ID `json:"lost_commits,omitempty"`
	// LandedCommits has, by branch, the missing commits of other users that this clone brought from another branch.
	LandedCommits map[string][]oid.ID `json:"landed_commits,omitempty"`
	// Omissions are left for a resend that includes other users' commits.
	Omissions []Omission `json:"omissions,omitempty"`
}

// Omission lists the missing ancestors of Tip that a resend to Branch omitted in Epoch.
type Omission struct {
	Epoch   string   `json:"epoch"`
	Branch  string   `json:"branch"`
	Tip     oid.ID   `json:"tip"`
	Commits []oid.ID `json:"commits"`
}

// RefUpdate is the push of one ref.
type RefUpdate struct {
	// Ref is the full name of the branch, tag or other ref on the server.
	Ref string `json:"ref"`
	// NewTip is zero for a deletion.
	NewTip oid.ID `json:"new_tip,omitzero"`
	// RemovedTip is the old tip, if NewTip does not descend from it.
	RemovedTip oid.ID `json:"removed_tip,omitzero"`
	// Scope is the scope of a branch, if the clone knew it.
	Scope        string    `json:"scope,omitempty"`
	CreatesScope bool      `json:"creates_scope,omitempty"`
	Time         time.Time `json:"time"`
	// IsKept reports that a restore took NewTip off a branch, and that a kept ref has stood for it since.
	IsKept bool `json:"is_kept,omitempty"`
	// IsLost reports that a restore has undone the removal of RemovedTip, or the update of a ref that is no branch.
	IsLost bool `json:"is_lost,omitempty"`
	// MayBeUndone reports that the clone had fetched the removed commits again when it learned of the restore.
	MayBeUndone bool `json:"may_be_undone,omitempty"`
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

// ClearLostUpdate ends the reports of update. The entry of a branch stays for its scope.
func (r *PushRecord) ClearLostUpdate(update RefUpdate) {
	index := slices.IndexFunc(r.Updates, func(other RefUpdate) bool {
		return other.IsLost && other.Ref == update.Ref && other.RemovedTip == update.RemovedTip
	})
	switch {
	case index < 0:
	case update.Scope == "":
		r.Updates = slices.Delete(r.Updates, index, index+1)
	default:
		r.Updates[index].IsLost, r.Updates[index].RemovedTip = false, oid.Zero
	}
}

// AddUpdate appends update. A forced update or a deletion supersedes the earlier tips of its ref.
func (r *PushRecord) AddUpdate(update RefUpdate) {
	updates := make([]RefUpdate, 1, len(r.Updates)+1) // They are newest first.
	laterCount := 0
	for _, earlier := range slices.Backward(r.Updates) {
		if earlier.Ref == update.Ref {
			if laterCount++; laterCount == 1 && earlier.Scope != "" && !earlier.NewTip.IsZero() && !update.CreatesScope {
				update.Scope, update.CreatesScope = earlier.Scope, earlier.CreatesScope
			}
			if !earlier.RemovedTip.IsZero() {
				earlier.NewTip = update.NewTip // The new tip may have the removed commits again.
			} else if !update.RemovedTip.IsZero() || laterCount >= maxUpdatesPerRef {
				continue
			}
		}
		updates = append(updates, earlier)
	}
	updates[0] = update
	slices.Reverse(updates)
	r.Updates = updates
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

// CountLost returns the number of entries that a restore has undone.
func (r *PushRecord) CountLost() (lostCount int) {
	for _, update := range r.Updates {
		if update.IsLost {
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
	path, record := s.getPushRecordPath(), PushRecord{Version: formatVersion}
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return record, nil
	}
	if err != nil {
		return record, err
	}
	err = json.Unmarshal(encoded, &record)
	if record.Version > formatVersion {
		return record, fmt.Errorf("%s: %w", path, errNewerFormat)
	}
	if err != nil {
		return record, fmt.Errorf("%s is corrupt; delete it: %w", path, err)
	}
	return record, nil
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
		encoded, err := json.Marshal(record)
		if err != nil {
			return err
		}
		return replaceFile(s.getPushRecordPath(), encoded)
	})
}
