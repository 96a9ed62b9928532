package privatebranch

import (
	"context"
	"slices"

	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/guard"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/snapshot"
)

// SelectCommittableChanges returns those of changes that a submit with selectors takes for the user's edits. Status predicts a submit by it.
func SelectCommittableChanges(
	ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store,
	changes []snapshot.Change, selectors []pathspec.Selector,
) ([]snapshot.Change, error) {
	changes, err := removeUnchosenFlaggedEdits(repo, server, store, slices.Clone(changes), selectors)
	if err != nil {
		return nil, err
	}
	return RemoveUneditedCarries(ctx, repo, changes, selectors)
}

// removeUnchosenFlaggedEdits removes the edits that the user has hidden from Git, unless the file is named or locked.
func removeUnchosenFlaggedEdits(
	repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, changes []snapshot.Change, selectors []pathspec.Selector,
) ([]snapshot.Change, error) {
	if !slices.ContainsFunc(changes, func(change snapshot.Change) bool { return change.IsFlagged }) {
		return changes, nil
	}
	held, err := lockset.ReadHeldLocks(repo, server, store)
	isNamed, isHeld := guard.MatchNamedFiles(repo, selectors), lockset.MatchHeldPaths(held)
	return slices.DeleteFunc(changes, func(change snapshot.Change) bool {
		return change.IsFlagged && !isNamed(change.Path) && !isHeld(change.Path)
	}), err
}
