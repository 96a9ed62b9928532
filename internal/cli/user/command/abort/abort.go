// Package abort is "git causal abort".
package abort

import (
	"context"
	"errors"
	"os"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lockledger"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/refusal"
)

// Result is the result of Abort.
type Result struct {
	// Operation is the canceled Git subcommand, or empty if none was unfinished.
	Operation string `json:"operation,omitempty"`
	// StashedPaths were edited on top of a version that only the operation had. Stash has those edits.
	StashedPaths []string `json:"stashed_paths,omitempty"`
	Stash        string   `json:"stash,omitempty"`
	// Released, Queued and KeptLocks divide the locks that the canceled "git causal merge" had taken. KeptLocks have edits.
	Released  []api.Lock `json:"released,omitempty"`
	Queued    []api.Lock `json:"queued,omitempty"`
	KeptLocks []api.Lock `json:"kept_locks,omitempty"`
}

// Abort cancels the unfinished Git operation, and keeps the uncommitted edits. It needs no server.
func Abort(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, reporter notice.Reporter) (Result, error) {
	result := Result{Operation: checkout.GetAbortableOperation(repo)}
	if result.Operation == "" {
		return result, nil
	}
	locks, err := lockledger.ReadMergeLocks(repo, store)
	if err != nil {
		return result, err
	}
	stashed, err := checkout.AbortOperation(ctx, repo)
	if errors.Is(err, checkout.ErrHeadMoved) {
		return result, advice.Refuse(refusal.CodeUsage, "The branch has moved since the git "+result.Operation+" stopped. Nothing was changed.",
			advice.NewRemedy("Keep the branch as it is, and skip the remaining commits", advice.Run("git", result.Operation).With("--quit")),
			advice.NewRemedy("Or apply them", branches.BuildContinueCommand(result.Operation, nil)))
	}
	if collision, isCollision := errors.AsType[*checkout.UntrackedCollisionError](err); isCollision {
		return result, advice.Refuse(refusal.CodeLocalEdits,
			"Canceling the git "+result.Operation+" would delete the untracked "+refusal.DescribePaths(collision.Paths)+". Nothing was changed.",
			advice.NewRemedy("Move that work out of the working copy, then run", advice.Run("git causal abort")))
	}
	if blocked, isBlocked := errors.AsType[*checkout.BlockedError](err); isBlocked {
		return result, advice.Refuse(refusal.CodeLocalEdits,
			"Canceling the git "+result.Operation+" would overwrite a new save of "+refusal.DescribePaths(blocked.Paths)+". Nothing was changed.",
			advice.NewRemedy("Try again", advice.Run("git causal abort")))
	}
	if !stashed.Autostash.IsZero() {
		notice.NotifyInfo(reporter, "Your edits from before the git "+result.Operation+" conflict with later ones, and are in a stash.",
			advice.NewRemedy("Commit or undo the later edits, then get them back", advice.Run("git stash apply", stashed.Autostash.String())))
	}
	if len(stashed.Paths) > 0 {
		result.StashedPaths, result.Stash = stashed.Paths, stashed.Stash.String()
	}
	if err != nil {
		return result, err
	}
	err = releaseMergeLocks(ctx, repo, server, store, reporter, locks, &result)
	return result, err
}

// releaseMergeLocks releases locks after their merge was canceled, except those of edited files. Offline it queues the releases.
func releaseMergeLocks(
	ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, reporter notice.Reporter, locks []api.Lock, result *Result,
) error {
	if len(locks) == 0 {
		return nil
	}
	edits, err := filestate.NewChecker(repo, server, store, reporter).FindLockedEdits(ctx, locks)
	if err != nil {
		return err
	}
	locks = slices.DeleteFunc(locks, func(lock api.Lock) bool {
		_, isEdited := edits[lock.ID]
		if isEdited {
			result.KeptLocks = append(result.KeptLocks, lock)
		}
		return isEdited
	})
	if err = lockledger.NewReconciler(repo, server, store, reporter).ReleaseOwnLocks(ctx, locks); err == nil {
		result.Released = locks
	} else if connection.IsOffline(err) {
		result.Queued = locks
	} else {
		return err
	}
	return os.Remove(lockledger.GetMergeLocksPath(repo))
}
