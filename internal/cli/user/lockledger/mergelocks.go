package lockledger

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/localstate"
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

// GetMergeLocksPath returns the file that lists the locks of an unfinished merge.
func GetMergeLocksPath(repo *gitrepo.Repository) string {
	return filepath.Join(repo.GitDirectory, mergeLocksName)
}

// RecordMergeLocks follows the start of a merge that has conflicts. heldBefore is localstate.Ledger.Held from before it took locks.
func RecordMergeLocks(repo *gitrepo.Repository, locks []api.Lock, heldBefore map[string]api.Lock) error {
	record := mergeLocks{Head: repo.Head, MergeHead: repo.GetMergeHead()}
	for _, lock := range locks {
		if _, wasHeld := heldBefore[lock.ID]; !wasHeld {
			record.LockIDs = append(record.LockIDs, lock.ID)
		}
	}
	return atomicfile.WriteJSON(GetMergeLocksPath(repo), record)
}

// ReadMergeLocks returns the locks that RecordMergeLocks has stored for the merge in progress, and that are still held.
func ReadMergeLocks(repo *gitrepo.Repository, store *localstate.Store) (locks []api.Lock, _ error) {
	encoded, err := os.ReadFile(GetMergeLocksPath(repo))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var record mergeLocks
	if err == nil {
		err = json.Unmarshal(encoded, &record)
	}
	if err != nil || record.Head != repo.Head || record.MergeHead != repo.GetMergeHead() {
		return nil, err
	}
	ledger, err := store.ReadLedger()
	for _, lockID := range record.LockIDs {
		if lock, isHeld := ledger.Held[lockID]; isHeld {
			locks = append(locks, lock)
		}
	}
	return locks, err
}
