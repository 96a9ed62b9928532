// Package edit is "git causal edit".
package edit

import (
	"context"
	"slices"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filemode"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/locking"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/refusal"
)

// Result is the result of Edit.
type Result struct {
	// Paths are the files that are now writable.
	Paths []string `json:"paths"`
	// UnlockedPaths are those of Paths whose lock the working copy does not hold, as far as the clone knows.
	UnlockedPaths []string `json:"unlocked_paths"`
}

// Edit makes files writable without locking them. It needs no server.
func Edit(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, arguments []string) (Result, error) {
	result := Result{Paths: []string{}}
	request, err := locking.BuildLockRequest(repo, arguments)
	if err != nil {
		return result, err
	}
	if err := filemode.Open(ctx, repo, request.Paths); err != nil {
		return result, err
	}
	for _, path := range request.Paths {
		if repo.IsOnDisk(path) {
			result.Paths = append(result.Paths, path)
		}
	}
	if len(result.Paths) == 0 {
		return result, advice.Refuse(refusal.CodeUsage, "This working copy has no file "+explain.QuotePaths(arguments...)+".",
			advice.NewRemedy("If its directory is not checked out, add that while you are online", advice.Run("git causal download DIRECTORY")))
	}
	held, err := lockset.ReadHeldLocks(repo, server, store)
	result.UnlockedPaths = slices.DeleteFunc(slices.Clone(result.Paths), lockset.MatchHeldPaths(held))
	return result, err
}
