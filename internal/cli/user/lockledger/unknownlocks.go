package lockledger

import (
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/git/filekey"
)

// reportUnknownLocks names those of the user's live locks that no reply to this working copy has granted.
// The server keeps the lock of a failed request once it has listed it, so the user must hear of it.
func (r *Reconciler) reportUnknownLocks(locks []api.Lock, ledger localstate.Ledger) error {
	unknown := slices.DeleteFunc(slices.Clone(locks), func(lock api.Lock) bool {
		_, isHeld := ledger.Held[lock.ID]
		_, isReleasing := ledger.Releasing[lock.ID]
		isRequested := slices.ContainsFunc(lockset.ListLockedPaths(lock), func(path string) bool {
			_, isRequested := r.server.Early.RequestedKeys.Load(filekey.FromPath(path))
			return isRequested
		})
		return isHeld || isReleasing || isRequested || lockset.IsHeldElsewhere(r.server, &lock)
	})
	if len(unknown) == 0 {
		return nil
	}
	lfsLocks := lockset.ReadLFSLocks(r.repo, r.server)
	var paths, ids []string
	for _, lock := range unknown {
		if _, isKnown := lfsLocks[lock.ID]; !isKnown {
			paths, ids = append(paths, r.repo.GetRelativePath(lock.Path)), append(ids, lock.ID)
		}
	}
	if len(paths) == 0 {
		return nil
	}
	if epoch := r.server.Remote.GetEpoch(); epoch == "" || !IsEpochNew(r.repo.Config, epoch) {
		notice.NotifyInfo(r.reporter, "You also hold "+explain.FormatList(paths)+", from a failed request or another program.")
		return nil
	}
	notice.NotifyInfo(r.reporter, "You hold "+explain.FormatList(paths)+" again, because the server was restored to an earlier state.")
	return r.store.UpdatePushRecord(func(record *localstate.PushRecord) {
		record.RevivedLockIDs = append(record.RevivedLockIDs, ids...)
	})
}
