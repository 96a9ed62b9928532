package artist

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/git/oid"
)

// mergeLocksName is the file in a worktree's Git directory that has the JSON encoding of mergeLocks.
const mergeLocksName = "causal-merge-locks.json"

// mergeLocks are the locks that an unfinished "git causal merge" has taken, and that the user did not hold before.
type mergeLocks struct {
	// Head and MergeHead identify that merge, because stock Git can finish or cancel it without removing the file.
	Head      oid.ID   `json:"head"`
	MergeHead oid.ID   `json:"merge_head,omitzero"`
	LockIDs   []string `json:"lock_ids"`
}

func (s *Session) getMergeLocksPath() string {
	return filepath.Join(s.repo.GetGitDirectory(), mergeLocksName)
}

// recordMergeLocks follows the start of a merge that has conflicts. heldBefore is localstate.Ledger.Held from before it took locks.
func (s *Session) recordMergeLocks(locks []api.Lock, heldBefore map[string]api.Lock) error {
	record := mergeLocks{Head: s.repo.Head, MergeHead: s.repo.GetMergeHead()}
	for _, lock := range locks {
		if _, wasHeld := heldBefore[lock.ID]; !wasHeld {
			record.LockIDs = append(record.LockIDs, lock.ID)
		}
	}
	encoded, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return atomicfile.WriteFile(s.getMergeLocksPath(), encoded, 0o666)
}

// readMergeLocks returns the locks that recordMergeLocks has stored for the merge in progress, and that are still held.
func (s *Session) readMergeLocks() (locks []api.Lock, _ error) {
	encoded, err := os.ReadFile(s.getMergeLocksPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var record mergeLocks
	if err == nil {
		err = json.Unmarshal(encoded, &record)
	}
	if err != nil || record.Head != s.repo.Head || record.MergeHead != s.repo.GetMergeHead() {
		return nil, err
	}
	ledger, err := s.store.ReadLedger()
	for _, lockID := range record.LockIDs {
		if lock, isHeld := ledger.Held[lockID]; isHeld {
			locks = append(locks, lock)
		}
	}
	return locks, err
}

// releaseMergeLocks releases locks after their merge was canceled, except those of edited files. Offline it queues the releases.
func (s *Session) releaseMergeLocks(ctx context.Context, locks []api.Lock, result *AbortResult) error {
	if len(locks) == 0 {
		return nil
	}
	edits, err := s.findLockedEdits(ctx, locks)
	if err != nil {
		return err
	}
	locks = slices.DeleteFunc(locks, func(lock api.Lock) bool {
		_, isEdited := edits[lock.ID]
		if isEdited {
			result.KeptLocks = append(result.KeptLocks, lock)
		}
		return isEdited
	})
	if err = s.releaseOwnLocks(ctx, locks); err == nil {
		result.Released = locks
	} else if isOffline(err) {
		result.Queued = locks
	} else {
		return err
	}
	return os.Remove(s.getMergeLocksPath())
}
