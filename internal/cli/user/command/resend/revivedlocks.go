package resend

import (
	"context"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lostwork"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/git/filekey"
)

// releaseRevivedLocks releases those of the locks with ids whose files missing changes. The clone had released them before
// the restore, and they would refuse another user's resend. A file with an uncommitted change keeps its lock.
func (s *sender) releaseRevivedLocks(ctx context.Context, ids []string, missing []lostwork.MissingWork) error {
	if len(ids) == 0 {
		return nil
	}
	isReleased := map[filekey.Key]bool{}
	for _, work := range missing {
		paths, err := history.ListPathsChangedByUnpushed(ctx, s.repo, work.Commit)
		if err != nil {
			return err
		}
		for _, path := range paths {
			isReleased[getGroupKey(path)] = true
		}
	}
	modified, err := s.repo.Git.Read(ctx, "diff", "--name-only", "--no-renames", "--no-relative", "-z", "HEAD")
	if err != nil {
		return err
	}
	for path := range strings.SplitSeq(modified, "\x00") {
		delete(isReleased, getGroupKey(path))
	}
	ledger, err := s.store.ReadLedger()
	if err != nil {
		return err
	}
	var locks []api.Lock
	var paths []string
	for id, lock := range ledger.Held {
		if slices.Contains(ids, id) && isReleased[getGroupKey(lock.Path)] {
			locks, paths = append(locks, lock), append(paths, s.repo.GetRelativePath(lock.Path))
		}
	}
	if len(locks) > 0 {
		if err := s.reconciler.ReleaseOwnLocks(ctx, locks); err != nil {
			return err
		}
		slices.Sort(paths)
		notice.NotifyInfo(s.reporter, "Unlocked "+explain.FormatList(paths)+", as you had before the restore.")
	}
	// The user may work under the others from now on.
	return s.store.UpdatePushRecord(func(record *localstate.PushRecord) { record.RevivedLockIDs = nil })
}

func getGroupKey(path string) filekey.Key { return filekey.FromPath(filekey.GetGroupPath(path)) }
