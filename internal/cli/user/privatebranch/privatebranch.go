// Package privatebranch keeps the private branch on the server, which has the carries of the current branch,
// and drops the carries that are no longer used.
package privatebranch

import (
	"context"
	"errors"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/localcarry"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/push"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// Manager updates the private branch.
type Manager struct {
	repo     *gitrepo.Repository
	server   *connection.Connection
	store    *localstate.Store
	reporter notice.Reporter

	tracker *branches.Tracker
	pusher  *push.Pusher
}

// NewManager does no I/O.
func NewManager(repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, reporter notice.Reporter) *Manager {
	return &Manager{
		repo: repo, server: server, store: store, reporter: reporter,
		tracker: branches.NewTracker(repo, server, reporter),
		pusher:  push.NewPusher(repo, server, store, reporter),
	}
}

// DropUnusedCarries removes from the current branch, and from the local branches on which
// released were taken, the carried files that the user neither holds nor has edited.
func (m *Manager) DropUnusedCarries(ctx context.Context, scope string, released []api.Lock) error {
	if m.repo.Branch == "" || m.repo.GetOperationInProgress() != "" {
		return nil // The next sync, submit or unlock drops them.
	}
	isSelected := map[string]bool{m.repo.Branch: true}
	for _, lock := range released {
		isSelected[lock.Branch] = true
	}
	for _, name := range slices.Sorted(maps.Keys(isSelected)) {
		err := m.dropBranchCarries(ctx, api.Branch{Name: name, Scope: scope}, released, nil)
		if m.isOfflineDownload(ctx, err) {
			notice.NotifyInfo(m.reporter, "The carried files stay until your next sync, submit or unlock, because only the server has this branch's versions.")
			continue
		}
		if err != nil && !connection.IsOffline(err) && !checkout.IsUnmerged(err) {
			return err
		}
	}
	return nil
}

// isOfflineDownload reports whether err is a failure of Git while no replica with a majority answers. Git and Git LFS
// report an unreachable server with the same exit code as any other failure.
func (m *Manager) isOfflineDownload(ctx context.Context, err error) bool {
	if _, isGitError := errors.AsType[*gitcli.Error](err); !isGitError {
		return false
	}
	_, isStale, err := m.server.ListScopes(ctx)
	return connection.IsOffline(connection.RequireCurrent(isStale, err))
}

// DropRetractedCarries follows the grant of locks. The base revision contains their heads,
// so a carried version that it lacks has been retracted, and no edit may start from it.
func (m *Manager) DropRetractedCarries(ctx context.Context, locks []api.Lock) error {
	if len(locks) == 0 || m.repo.Head == m.repo.BaseRevision || m.repo.GetOperationInProgress() != "" {
		return nil
	}
	branch := api.Branch{Name: m.repo.Branch, Scope: locks[0].Scope}
	local, err := localcarry.ReadCarries(ctx, m.repo, m.server, m.store, branch, m.repo.Head)
	if err != nil {
		return err
	}
	var retracted []filekey.Key
	for _, lock := range lockset.ExpandLocks(locks) {
		file, isCarried := local.Files[filekey.FromPath(lock.Path)]
		if !isCarried {
			continue
		}
		head, err := m.repo.Trees.LookUpFile(m.repo.BaseRevision, file.Path)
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
	return m.dropBranchCarries(ctx, branch, nil, retracted)
}

// dropBranchCarries drops the unused carries of one branch. A lock does not keep those of retracted.
func (m *Manager) dropBranchCarries(ctx context.Context, branch api.Branch, released []api.Lock, retracted []filekey.Key) error {
	tip, isCurrent := m.repo.Head, branch.Name == m.repo.Branch
	if !isCurrent {
		// The commands of another worktree manage its branch.
		worktree, err := m.repo.OpenWorktree(ctx, branch.Name)
		if worktree != nil {
			return nil
		}
		if err != nil {
			return err
		}
		tip, err = m.repo.ResolveCommit(ctx, api.BranchRefPrefix+branch.Name)
		if err != nil || tip.IsZero() {
			return err
		}
	}
	local, err := localcarry.ReadCarries(ctx, m.repo, m.server, m.store, branch, tip)
	if err == nil && isCurrent && len(local.Files) > 0 {
		local.Changes, err = changeset.ScanChanges(ctx, m.repo)
	}
	if err != nil {
		return err
	}
	base := local.Parent
	if isCurrent {
		base = m.repo.SharedBase
	}
	if local.IsMoved, err = local.FindMovedDeletes(ctx, m.repo, base, isCurrent); err != nil {
		return err
	}
	for _, key := range retracted {
		delete(local.IsHeld, key)
		delete(local.IsMoved, key)
	}
	isKept := local.FindNeeded(local.IsInUse)
	remaining, err := local.RemoveSeparable(ctx, isKept, NewCarryResolver(ctx, m.repo, m.server, local, oid.Zero))
	if err != nil {
		return err
	}
	switch {
	case isCurrent:
		err = m.moveToNewCommit(ctx, remaining)
	case remaining != tip:
		err = m.repo.Git.Run(ctx, "update-ref", "-m", "drop a carry",
			api.BranchRefPrefix+branch.Name, remaining.String(), tip.String())
	}
	if err != nil {
		return err
	}
	notice.NotifyInfo(m.reporter, localcarry.DescribeDropped(local.ListFiles(func(key filekey.Key) bool { return !isKept[key] })))
	notice.NotifyInfo(m.reporter, describeKeptCarries(local, isKept, released))
	return m.UpdatePrivateBranch(ctx, local, remaining)
}

// describeKeptCarries names the unedited carried files of released that stay for the sake of another file.
func describeKeptCarries(local localcarry.LocalCarries, isKept map[filekey.Key]bool, released []api.Lock) []string {
	isReleased := map[filekey.Key]bool{}
	for _, lock := range released {
		isReleased[filekey.FromPath(lock.Path)] = true
	}
	files := local.ListFiles(func(key filekey.Key) bool {
		return isReleased[key] && isKept[key] && !local.IsInUse(key) && !local.Files[key].IsOnBranch
	})
	return localcarry.GroupCarriedFiles(files).Describe("Kept, because a file that you hold or have edited needs it, and published with your edit of that file:")
}

func (m *Manager) moveToNewCommit(ctx context.Context, target oid.ID) error {
	if target == m.repo.Head {
		return nil
	}
	return m.tracker.MoveBranch(ctx, target)
}

// HasPrivateBranch reports whether the private branch may belong to the branch of local.
func HasPrivateBranch(repo *gitrepo.Repository, local localcarry.LocalCarries) bool {
	return len(local.Files) > 0 || localstate.ReadPrivateBranch(repo).LocalBranch == local.Branch.Name
}

// UpdatePrivateBranch makes the private branch match remaining, the new tip of the branch of local.
func (m *Manager) UpdatePrivateBranch(ctx context.Context, local localcarry.LocalCarries, remaining oid.ID) error {
	if !HasPrivateBranch(m.repo, local) {
		return nil
	}
	if len(local.ListFiles(func(key filekey.Key) bool { return local.IsHeld[key] })) == 0 {
		return DropPrivateBranch(ctx, m.repo, m.server)
	}
	if remaining == local.Tip {
		return nil
	}
	history, err := carry.NewStore(m.repo).ReadHistory(ctx, remaining, m.repo.SharedBase)
	if err != nil {
		return err
	}
	commit, err := history.FindPushableCarry()
	if err != nil {
		return err
	}
	if commit.IsZero() || local.Branch.Name != m.repo.Branch {
		return DropPrivateBranch(ctx, m.repo, m.server)
	}
	err = m.PushPrivateBranch(ctx, local.Branch.Scope, commit, history.Parent)
	if api.GetCode(err) == api.CodeBehind { // A carried edit was retracted. The next sync replaces it.
		return DropPrivateBranch(ctx, m.repo, m.server)
	}
	return err
}

// PushPrivateBranch makes commit, a carry that HEAD descends from, the private branch and the base revision.
func (m *Manager) PushPrivateBranch(ctx context.Context, scope string, commit, parent oid.ID) error {
	name := api.FormatPrivateBranchPrefix(m.server.Credentials.GetAccountName(), m.server.Remote.WorkingCopy.ID) + commit.String()
	_, err := m.pusher.Push(ctx, gittransfer.PushRequest{
		Commit: commit, Ref: api.SubmitRefPrefix + name,
		Options: []string{api.PushOptionScope + "=" + scope}, IsCarry: true,
	})
	if err != nil {
		return err
	}
	m.repo.BaseRevision = commit
	private := localstate.PrivateBranch{Tip: commit, Parent: parent, LocalBranch: m.repo.Branch}
	return localstate.WritePrivateBranch(m.repo, private)
}

// DropPrivateBranch deletes the private branch, if there is one. Offline it leaves that to a later command.
func DropPrivateBranch(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection) error {
	if localstate.ReadPrivateBranch(repo).Tip.IsZero() {
		return nil
	}
	err := server.DropPrivateBranch(ctx, api.DropPrivateBranchRequest{WorkingCopy: server.Remote.WorkingCopy.ID})
	if connection.IsOffline(err) {
		return nil
	}
	if err != nil {
		return err
	}
	return localstate.ForgetPrivateBranch(repo)
}
