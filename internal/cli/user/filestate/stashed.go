package filestate

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
)

// FindStashedEdits returns the locks whose files have an edit in the stash that can still land.
func FindStashedEdits(ctx context.Context, repo *gitrepo.Repository, locks []api.Lock) (LockedEdits, error) {
	edits := LockedEdits{}
	if len(locks) == 0 {
		return edits, nil
	}
	stashes, err := snapshot.ListStashes(ctx, repo)
	if err != nil {
		return nil, err
	}
	locksByKey := make(map[filekey.Key]api.Lock, len(locks))
	for _, lock := range lockset.ExpandLocks(locks) {
		locksByKey[filekey.FromPath(lock.Path)] = lock
	}
	// The newest entry is last, so that its advice replaces any other.
	for _, stash := range slices.Backward(stashes) {
		if err := addStashedEdits(repo, stash, locksByKey, edits); err != nil {
			return nil, err
		}
	}
	return edits, nil
}

// addStashedEdits leaves out an edit that was applied and committed, and one that
// a later edit has superseded. Otherwise a forgotten entry would block every unlock.
func addStashedEdits(
	repo *gitrepo.Repository, stash snapshot.Stash, locksByKey map[filekey.Key]api.Lock, edits LockedEdits,
) error {
	changes := slices.DeleteFunc(stash.Changes, func(change trees.Difference) bool {
		_, isLocked := locksByKey[filekey.FromPath(change.New.Path)]
		return !isLocked || change.Old.ID == change.New.ID
	})
	if len(changes) == 0 || repo.Head.IsZero() {
		return nil
	}
	isFromThisBranch, err := repo.Ancestry.IsAncestor(stash.Parent, repo.Head)
	if err != nil {
		return err
	}
	for _, change := range changes {
		lock := locksByKey[filekey.FromPath(change.New.Path)]
		committed, err := repo.Trees.LookUpFile(repo.Head, lock.Path)
		if err != nil {
			return err
		}
		switch name := stash.Name; {
		case change.New.ID == committed.ID:
		case stash.Name == "":
			edits[lock.ID] = advice.NewRemedy("Git has stashed them until its unfinished operation ends. See how to finish that", advice.Run("git status"))
		case change.Old.ID == committed.ID:
			edits[lock.ID] = advice.NewRemedy("They are stashed. Bring them back, then submit them", advice.Run("git stash pop", name))
		case !isFromThisBranch && stash.Time.After(lock.LockedAt.Add(-clockTolerance)):
			edits[lock.ID] = advice.NewRemedy("They were stashed on another branch. See which", advice.Run("git log -1 --format=%s", name))
		}
	}
	return nil
}
