package artist

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/remote"
	"causal.example/causal/internal/git/filekey"
)

// describeSender returns what the credential helper tells the server about repo.
func describeSender(ctx context.Context, repo *gitrepo.Repository, origin *remote.Remote) (api.Sender, error) {
	// A ledger that cannot be read sends no release either, and must not stop a fetch.
	ledger, _ := localstate.NewStore(repo.CommonDirectory).ReadLedger()
	sender := api.Sender{WorkingCopy: origin.WorkingCopy, RenewsLocks: len(ledger.Releasing) > 0, UnixMicroseconds: time.Now().UnixMicro()}
	sender.ReplicaMicroseconds = origin.ReplicaMicroseconds.Load()
	name := repo.GetOperationBranch()
	sender.Upstream = cmp.Or(repo.GetUpstream(name), name)
	isConnected, err := isConnectedBranch(ctx, repo, name, "")
	switch {
	case repo.Branch == "":
		sender.NewBranch = "HEAD"
		if isConnected {
			sender.Upstream = name
		}
	case !isConnected:
		sender.NewBranch = name
	}
	if repo.Branch != "" && repo.GetUpstream(name) != name && (isConnected || !repo.TrackingTip.IsZero()) {
		sender.Branch = name
	}
	if err == nil && !isConnected && repo.GetUpstream(name) == "" {
		sender.BranchesAtBase, err = history.ListBranchesAt(ctx, repo, repo.SharedBase, name)
	}
	return sender, err
}

// isUsersLock reports a lock of the user, in any working copy.
func (s *Session) isUsersLock(lock *api.Lock) bool {
	return lock != nil && lock.Owner.Name == s.credentials.GetAccountName()
}

// isHeldElsewhere reports a lock of the user that belongs to another working copy.
func (s *Session) isHeldElsewhere(lock *api.Lock) bool {
	return s.isUsersLock(lock) && lock.WorkingCopy.IsOtherThan(s.remote.WorkingCopy)
}

// isOwnLock reports a lock that permits an edit in this working copy.
func (s *Session) isOwnLock(lock *api.Lock) bool {
	return s.isUsersLock(lock) && !s.isHeldElsewhere(lock)
}

// isRefusedAsHeldElsewhere reports whether err refuses a file that another of the user's working copies holds.
func (s *Session) isRefusedAsHeldElsewhere(err error) bool {
	files := listRefusedFiles(err)
	return slices.ContainsFunc(files, func(file *api.Refusal) bool { return s.isHeldElsewhere(file.Lock) })
}

// refuseEditsHeldElsewhere refuses a submit of edits whose locks belong to another
// working copy, because the server checks only the user of a push. locks are the
// user's in the branch's scope. It reports whether the submit may carry such a
// file, in which case the push option that releases locks would release that one.
func (s *Session) refuseEditsHeldElsewhere(ctx context.Context, locks []api.Lock, changes localFiles) (bool, error) {
	locks = slices.DeleteFunc(slices.Clone(locks), func(lock api.Lock) bool { return !s.isHeldElsewhere(&lock) })
	if len(locks) == 0 {
		return false, nil
	}
	isUnpushed, err := s.findUnpushedFiles(ctx, s.repo.Branch)
	if err != nil {
		return false, err
	}
	files := localFiles{}
	for _, lock := range expandLocks(locks) {
		if key := filekey.FromPath(lock.Path); isUnpushed[key] || changes.getChange(lock.Path) == ChangeUnpushed {
			files[key] = localFile{path: lock.Path, change: ChangeUnpushed}
		}
	}
	if len(files) == 0 {
		return true, nil // A merge of pushed commits can carry any file.
	}
	branch, _, err := s.findBranch(ctx)
	if err != nil {
		return false, err
	}
	reports, err := s.assessOnline(ctx, branch, files)
	if errors.Is(err, errStale) {
		return true, nil // A replica without a majority refuses every edit itself.
	}
	if err != nil {
		return false, err
	}
	var refusals []*api.Refusal
	var paths []string
	for _, report := range reports {
		// An edit and its revert leave no change, but each appends a link.
		isEdit := !report.IsSafeToPush || changes.getChange(report.Path) == ChangeNone
		if report.State == StateElsewhere && isEdit {
			refusals = append(refusals, explain.RefuseLockHeldElsewhere(report.Lock, s.repo.Branch, nil))
			paths = append(paths, report.Path)
		}
	}
	if len(refusals) == 0 {
		return true, nil
	}
	return false, addCommonCure(explain.CombineFiles(refusals, "Nothing was pushed."), formatMoveRemedy(paths))
}

func formatMoveRemedy(paths []string) string {
	return "If none is edited there, move them all here:  git causal lock --move " + explain.QuotePaths(paths...)
}
