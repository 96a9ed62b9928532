// Package localcarry reads the carries in the unpushed commits of a branch, and names the sources of their files in messages.
package localcarry

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// LocalCarries are the carries of a local branch that no shared branch has, and what the user does with their files.
type LocalCarries struct {
	*carry.History
	Branch api.Branch
	// Changes is empty for a branch that is not checked out.
	Changes changeset.LocalFiles
	// IsHeld has the files that this working copy has locked in the branch's scope.
	IsHeld map[filekey.Key]bool
	// IsMoved is the result of FindMovedDeletes. ReadCarries leaves it empty.
	IsMoved map[filekey.Key]bool
}

// ReadLocalCarries returns those of the current branch, with all of its local changes.
func ReadLocalCarries(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, branch api.Branch) (LocalCarries, error) {
	local, err := ReadCarries(ctx, repo, server, store, branch, repo.Head)
	if err != nil {
		return local, err
	}
	if local.Changes, err = changeset.ScanChanges(ctx, repo); err != nil {
		return local, err
	}
	local.IsMoved, err = local.FindMovedDeletes(ctx, repo, repo.SharedBase, true)
	return local, err
}

// ReadCarries returns the carries in the history of tip, without changes.
func ReadCarries(
	ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, branch api.Branch, tip oid.ID,
) (LocalCarries, error) {
	local := LocalCarries{Branch: branch, IsHeld: map[filekey.Key]bool{}}
	var err error
	local.History, err = carry.NewStore(repo).ReadHistory(ctx, tip, repo.SharedBase)
	if err != nil || len(local.Files) == 0 {
		return local, err
	}
	if history, err := local.OmitAccepted(ctx, func(ctx context.Context, tip oid.ID) ([]oid.ID, error) {
		return positions.ListRewritable(ctx, repo, server, tip)
	}); err == nil {
		local.History = history
	} else if !connection.IsOffline(err) {
		return local, err
	}
	ledger, err := store.ReadLedger()
	for _, lock := range ledger.Held {
		// A cut-off replica cannot tell the scope of an unpushed branch.
		if (lock.Scope == branch.Scope || branch.Scope == "") && lockset.IsOwnLock(server, &lock) {
			for _, path := range lockset.ListLockedPaths(lock) {
				local.IsHeld[filekey.FromPath(path)] = true
			}
		}
	}
	return local, err
}

// HasEdit reports whether the user has changed the carried file key, in a commit or on disk.
func (l LocalCarries) HasEdit(key filekey.Key) bool {
	return l.IsEdited[key] || l.Changes[key].Change == changeset.ChangeUncommitted
}

// WillBeEdited is what IsEdited has for the carried file key once all uncommitted changes are committed.
func (l LocalCarries) WillBeEdited(key filekey.Key) bool {
	isUncommitted := func(member filekey.Key) bool { return l.Changes[member].Change == changeset.ChangeUncommitted }
	return l.HasEdit(key) || slices.ContainsFunc(l.ListUncarriedMembers(key), isUncommitted)
}

// IsInUse reports whether the user holds, has changed or has moved the carried file key.
func (l LocalCarries) IsInUse(key filekey.Key) bool {
	return l.IsHeld[key] || l.HasEdit(key) || l.IsMoved[key]
}

// IsOnlyCarried reports a file whose only local change is its carry.
func (l LocalCarries) IsOnlyCarried(key filekey.Key) bool {
	_, isCarried := l.Files[key]
	return isCarried && !l.HasEdit(key)
}

// RemoveCarriedFiles deletes from edits the files of a local branch whose only change is a carry.
func RemoveCarriedFiles(
	ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, branch string, edits *UnpushedEdits,
) error {
	if len(edits.IsCommitted) == 0 {
		return nil
	}
	tip, err := repo.ResolveCommit(ctx, api.BranchRefPrefix+branch)
	if err != nil {
		return err
	}
	local, err := ReadCarries(ctx, repo, server, store, api.Branch{}, tip)
	if err != nil {
		return err
	}
	for key := range local.Files {
		if !local.IsEdited[key] {
			delete(edits.IsCommitted, key)
		}
		if !local.IsEdited[key] && edits.Changes[key].Change == changeset.ChangeUnpushed {
			delete(edits.Changes, key)
		}
	}
	return nil
}

// UnpushedEdits are the edits of one local branch that the server does not have.
type UnpushedEdits struct {
	Changes     changeset.LocalFiles
	IsCommitted map[filekey.Key]bool
	// SubmitCommand submits that branch from the current directory.
	SubmitCommand advice.Script
	// PathPrefix leads from the directory of submitCommand to the root.
	PathPrefix string
}

// GetRemedy returns the command that pushes the edit of path, or nil if it has none.
func (e UnpushedEdits) GetRemedy(path string) advice.Script {
	switch change := e.Changes.GetChange(path); {
	case change == changeset.ChangeUncommitted:
		return e.SubmitCommand.With("-m", advice.ExampleMessage, e.PathPrefix+path)
	case change == changeset.ChangeUnpushed || e.IsCommitted[filekey.FromPath(path)]:
		return e.SubmitCommand
	}
	return nil
}
