package lockledger

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/sliceutil"
)

// maxConcurrentBranchReads bounds the requests of RememberFollowedScopes.
const maxConcurrentBranchReads = 16

// RememberFollowedScopes prepares filestate.GuessScope for an offline switch. It stores the scopes of the fetched trunks
// and of the followed branches, and refreshes the views of the latter. Those are the upstreams of the local branches,
// and all fetched branches if there are at most maxFollowedCount.
func RememberFollowedScopes(
	ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, maxFollowedCount int,
) error {
	list, _, err := server.ListScopes(ctx)
	if err != nil || len(list.Scopes) < 2 {
		return err
	}
	trackingTips, err := repo.ListTrackingTips(ctx)
	if err != nil {
		return err
	}
	localTips, err := repo.ListRefs(ctx, api.BranchRefPrefix, api.BranchRefPrefix)
	if err != nil {
		return err
	}
	var names []string
	if len(trackingTips) <= maxFollowedCount {
		names = slices.Collect(maps.Keys(trackingTips))
	}
	for name := range localTips {
		if followed := cmp.Or(repo.GetUpstream(name), name); !trackingTips[followed].IsZero() {
			names = append(names, followed)
		}
	}
	followedScopes, err := readBranchScopes(ctx, server, sliceutil.ListDistinct(names))
	if err != nil {
		return err
	}
	err = store.UpdateLedger(func(ledger *localstate.Ledger) {
		for _, scope := range list.Scopes {
			if !trackingTips[scope.Trunk].IsZero() {
				ledger.Scopes[scope.Trunk] = scope.Name
			}
		}
		maps.Copy(ledger.Scopes, followedScopes)
	})
	if err != nil {
		return err
	}
	isRefreshed := map[string]bool{}
	for _, scope := range followedScopes {
		if isRefreshed[scope] {
			continue
		}
		isRefreshed[scope] = true
		if err := RefreshView(ctx, server, store, scope); err != nil && !errors.Is(err, connection.ErrStale) {
			return err
		}
	}
	return nil
}

// readBranchScopes returns the scope of each of the branches names that is pushed.
func readBranchScopes(ctx context.Context, server *connection.Connection, names []string) (map[string]string, error) {
	scopes := map[string]string{}
	var mutex sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentBranchReads)
	for _, name := range names {
		reads.Go(func() error {
			branch, _, err := server.GetBranch(ctx, name)
			if api.GetCode(err) == api.CodeUnknownBranch {
				return nil
			}
			if err != nil || branch.Tip == "" {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			scopes[name] = branch.Scope
			return nil
		})
	}
	return scopes, reads.Wait()
}
