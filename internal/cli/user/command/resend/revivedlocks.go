package resend

import (
	"context"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lostwork"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// releaseRevivedLocks releases those of the locks with ids whose files missing changes. The clone had released them before
// the restore, and they would refuse another user's resend. A file with an edit that was never pushed keeps its lock.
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
	modified, err := s.listNeverPushedPaths(ctx, missing)
	if err != nil {
		return err
	}
	for _, path := range modified {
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

// listNeverPushedPaths returns the files with an uncommitted or stashed change, or one in an unpushed commit that missing lacks.
func (s *sender) listNeverPushedPaths(ctx context.Context, missing []lostwork.MissingWork) ([]string, error) {
	uncommitted, err := s.repo.Git.Read(ctx, "diff", "--name-only", "--no-renames", "--no-relative", "-z", "HEAD")
	if err != nil {
		return nil, err
	}
	branchTips, err := s.repo.Git.Read(ctx, "rev-parse", "--branches")
	if err != nil {
		return nil, err
	}
	stashes, err := s.repo.Git.Read(ctx, "stash", "list", "--format=%H")
	if err != nil {
		return nil, err
	}
	tips, err := oid.ParseEach(strings.Fields(branchTips + " " + stashes))
	if err != nil {
		return nil, err
	}
	pushedTips, err := s.repo.ListPushedTips(ctx)
	if err != nil {
		return nil, err
	}
	lostTips := sliceutil.MapSlice(missing, func(work lostwork.MissingWork) oid.ID { return work.Commit })
	paths, err := s.listCommitPaths(tips, slices.Concat(pushedTips, lostTips))
	return append(paths, strings.Split(uncommitted, "\x00")...), err
}

// listCommitPaths returns the files that the commits change which tips reach and excludedTips do not.
func (s *sender) listCommitPaths(tips, excludedTips []oid.ID) (paths []string, _ error) {
	commits, err := s.repo.Ancestry.ListCommits(tips, excludedTips)
	if err != nil {
		return nil, err
	}
	for _, commit := range commits {
		differences, err := s.repo.DiffWithFirstParent(commit)
		if err != nil {
			return nil, err
		}
		paths = append(paths, trees.ListPaths(differences)...)
	}
	return sliceutil.ListDistinct(paths), nil
}

func getGroupKey(path string) filekey.Key { return filekey.FromPath(filekey.GetGroupPath(path)) }
