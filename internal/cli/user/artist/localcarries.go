package artist

import (
	"context"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// localCarries are the carries of a local branch that no shared branch has, and what the user does with their files.
type localCarries struct {
	*carry.History
	branch api.Branch
	// changes is empty for a branch that is not checked out.
	changes localFiles
	// isHeld has the files that this working copy has locked in the branch's scope.
	isHeld map[filekey.Key]bool
}

// readLocalCarries returns those of the current branch, with all of its local changes.
func (s *Session) readLocalCarries(ctx context.Context, branch api.Branch) (localCarries, error) {
	local, err := s.readCarries(ctx, branch, s.repo.Head)
	if err != nil {
		return local, err
	}
	local.changes, err = s.scanChanges(ctx)
	return local, err
}

// readCarries returns the carries in the history of tip, without changes.
func (s *Session) readCarries(ctx context.Context, branch api.Branch, tip oid.ID) (localCarries, error) {
	local := localCarries{branch: branch, isHeld: map[filekey.Key]bool{}}
	var err error
	local.History, err = carry.NewStore(s.repo).ReadHistory(ctx, tip, s.repo.SharedBase)
	if err != nil || len(local.Files) == 0 {
		return local, err
	}
	if history, err := local.OmitAccepted(ctx, s.listRewritable); err == nil {
		local.History = history
	} else if !isOffline(err) {
		return local, err
	}
	ledger, err := s.store.ReadLedger()
	for _, lock := range ledger.Held {
		// A cut-off replica cannot tell the scope of an unpushed branch.
		if (lock.Scope == branch.Scope || branch.Scope == "") && s.isOwnLock(&lock) {
			for _, path := range listLockedPaths(lock) {
				local.isHeld[filekey.FromPath(path)] = true
			}
		}
	}
	return local, err
}

func (l localCarries) isEdited(key filekey.Key) bool {
	return l.IsEdited[key] || l.changes[key].change == ChangeUncommitted
}

func (l localCarries) isInUse(key filekey.Key) bool { return l.isHeld[key] || l.isEdited(key) }

// isOnlyCarried reports a file whose only local change is its carry.
func (l localCarries) isOnlyCarried(key filekey.Key) bool {
	_, isCarried := l.Files[key]
	return isCarried && !l.isEdited(key)
}

// removeCarriedFiles deletes from edits the files of a local branch whose only change is a carry.
func (s *Session) removeCarriedFiles(ctx context.Context, branch string, edits *unpushedEdits) error {
	if len(edits.isCommitted) == 0 {
		return nil
	}
	tip, err := s.repo.ResolveCommit(ctx, api.BranchRefPrefix+branch)
	if err != nil {
		return err
	}
	local, err := s.readCarries(ctx, api.Branch{}, tip)
	if err != nil {
		return err
	}
	for key := range local.Files {
		if !local.IsEdited[key] {
			delete(edits.isCommitted, key)
		}
		if !local.IsEdited[key] && edits.changes[key].change == ChangeUnpushed {
			delete(edits.changes, key)
		}
	}
	return nil
}

// dropUnusedCarries removes from the current branch, and from the local branches on which
// released were taken, the carried files that the user neither holds nor has edited.
func (s *Session) dropUnusedCarries(ctx context.Context, scope string, released []api.Lock) error {
	if s.repo.Branch == "" || s.repo.GetOperationInProgress() != "" {
		return nil // The next sync, submit or unlock drops them.
	}
	isSelected := map[string]bool{s.repo.Branch: true}
	for _, lock := range released {
		isSelected[lock.Branch] = true
	}
	for _, name := range slices.Sorted(maps.Keys(isSelected)) {
		err := s.dropBranchCarries(ctx, api.Branch{Name: name, Scope: scope}, nil)
		if err != nil && !isOffline(err) && !isUnmerged(err) {
			return err
		}
	}
	return nil
}

// dropRetractedCarries follows the grant of locks. The base revision contains their heads,
// so a carried version that it lacks has been retracted, and no edit may start from it.
func (s *Session) dropRetractedCarries(ctx context.Context, locks []api.Lock) error {
	if len(locks) == 0 || s.repo.Head == s.base || s.repo.GetOperationInProgress() != "" {
		return nil
	}
	branch := api.Branch{Name: s.repo.Branch, Scope: locks[0].Scope}
	local, err := s.readCarries(ctx, branch, s.repo.Head)
	if err != nil {
		return err
	}
	var retracted []filekey.Key
	for _, lock := range expandLocks(locks) {
		file, isCarried := local.Files[filekey.FromPath(lock.Path)]
		if !isCarried {
			continue
		}
		head, err := s.repo.LookUpFile(s.base, file.Path)
		if err != nil {
			return err
		}
		if head.ID != file.ID {
			retracted = append(retracted, file.GetKey())
		}
	}
	if len(retracted) == 0 {
		return nil
	}
	return s.dropBranchCarries(ctx, branch, retracted)
}

// dropBranchCarries drops the unused carries of one branch. A lock does not keep those of retracted.
func (s *Session) dropBranchCarries(ctx context.Context, branch api.Branch, retracted []filekey.Key) error {
	tip, isCurrent := s.repo.Head, branch.Name == s.repo.Branch
	if !isCurrent {
		// The commands of another worktree manage its branch.
		worktree, err := s.repo.OpenWorktree(ctx, branch.Name)
		if worktree != nil {
			worktree.Close()
			return nil
		}
		if err != nil {
			return err
		}
		tip, err = s.repo.ResolveCommit(ctx, api.BranchRefPrefix+branch.Name)
		if err != nil || tip.IsZero() {
			return err
		}
	}
	local, err := s.readCarries(ctx, branch, tip)
	if err == nil && isCurrent && len(local.Files) > 0 {
		local.changes, err = s.scanChanges(ctx)
	}
	if err != nil {
		return err
	}
	for _, key := range retracted {
		delete(local.isHeld, key)
	}
	isKept := local.FindNeeded(local.isInUse)
	remaining, err := local.RemoveSeparable(ctx, isKept, s.newCarryResolver(ctx, local, oid.Zero))
	if err != nil {
		return err
	}
	switch {
	case isCurrent:
		err = s.moveToNewCommit(ctx, remaining)
	case remaining != tip:
		err = s.repo.Git.Run(ctx, "update-ref", "-m", "drop a carry",
			api.BranchRefPrefix+branch.Name, remaining.String(), tip.String())
	}
	if err != nil {
		return err
	}
	s.notifyInfo(describeDropped(local.ListFiles(func(key filekey.Key) bool { return !isKept[key] }))...)
	return s.updatePrivateBranch(ctx, local, remaining)
}

func (s *Session) moveToNewCommit(ctx context.Context, target oid.ID) error {
	if target == s.repo.Head {
		return nil
	}
	return s.moveBranch(ctx, target)
}

// hasPrivateBranch reports whether the private branch may belong to the branch of local.
func (s *Session) hasPrivateBranch(local localCarries) bool {
	return len(local.Files) > 0 || localstate.ReadPrivateBranch(s.repo).LocalBranch == local.branch.Name
}

// updatePrivateBranch makes the private branch match remaining, the new tip of the branch of local.
func (s *Session) updatePrivateBranch(ctx context.Context, local localCarries, remaining oid.ID) error {
	if !s.hasPrivateBranch(local) {
		return nil
	}
	if len(local.ListFiles(func(key filekey.Key) bool { return local.isHeld[key] })) == 0 {
		return s.dropPrivateBranch(ctx)
	}
	if remaining == local.Tip {
		return nil
	}
	history, err := carry.NewStore(s.repo).ReadHistory(ctx, remaining, s.repo.SharedBase)
	if err != nil {
		return err
	}
	commit, err := history.FindPushableCarry(ctx)
	if err != nil {
		return err
	}
	if commit.IsZero() || local.branch.Name != s.repo.Branch {
		return s.dropPrivateBranch(ctx)
	}
	err = s.pushPrivateBranch(ctx, local.branch.Scope, commit, history.Parent)
	if api.GetCode(err) == api.CodeBehind { // A carried edit was retracted. The next sync replaces it.
		return s.dropPrivateBranch(ctx)
	}
	return err
}

// pushPrivateBranch makes commit, a carry that HEAD descends from, the private branch and the base revision.
func (s *Session) pushPrivateBranch(ctx context.Context, scope string, commit, parent oid.ID) error {
	name := api.FormatPrivateBranchPrefix(s.credentials.GetAccountName(), s.remote.WorkingCopy.ID) + commit.String()
	_, err := s.push(ctx, gittransfer.PushRequest{
		Commit: commit, Ref: api.SubmitRefPrefix + name,
		Options: []string{api.PushOptionScope + "=" + scope}, IsCarry: true,
	})
	if err != nil {
		return err
	}
	s.base = commit
	private := localstate.PrivateBranch{Tip: commit, Parent: parent, LocalBranch: s.repo.Branch}
	return localstate.WritePrivateBranch(s.repo, private)
}

// dropPrivateBranch deletes the private branch, if there is one. Offline it leaves that to a later command.
func (s *Session) dropPrivateBranch(ctx context.Context) error {
	if localstate.ReadPrivateBranch(s.repo).Tip.IsZero() {
		return nil
	}
	err := s.server.DropPrivateBranch(ctx, api.DropPrivateBranchRequest{WorkingCopy: s.remote.WorkingCopy.ID})
	if isOffline(err) {
		return nil
	}
	if err != nil {
		return err
	}
	return localstate.ForgetPrivateBranch(s.repo)
}
