package lockledger

import (
	"cmp"
	"context"
	"errors"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/remote"
)

const (
	// RefreshSubcommand runs RefreshInBackground.
	RefreshSubcommand = "refresh-view"

	// maxInlineRefreshSize is the size in bytes of the largest page of changes,
	// about 1,000 records, that a command which does not show the view applies itself.
	maxInlineRefreshSize = 256 << 10
)

// RememberScope stores the current branch's scope for use offline. branch is the result of FindBranch.
// A pushed branch that the server no longer has keeps its scope, in which resend creates it again.
func RememberScope(repo *gitrepo.Repository, store *localstate.Store, branch api.Branch) error {
	name := repo.Branch
	isAbsent := branch.Name != name && repo.GetUpstream(name) == name
	return store.UpdateLedger(func(ledger *localstate.Ledger) {
		if !isAbsent || ledger.Scopes[name] == "" {
			ledger.Scopes[name] = branch.Scope
		}
	})
}

// refreshPage applies one page of changes to the view of scope, and reports
// whether more may follow. A maxSize of zero means no limit.
func refreshPage(ctx context.Context, server *connection.Connection, store *localstate.Store, scope string, maxSize int64) (hasMore bool, err error) {
	checkpoint, err := store.ReadCheckpoint(scope)
	if err != nil {
		return false, err
	}
	currentAt := time.Now()
	changes, isStale, err := server.GetChanges(ctx, client.FeedQuery{Scope: scope, Cursor: checkpoint.Cursor, MaxSize: maxSize})
	if err != nil {
		return false, err
	}
	if isStale || changes.HasMore {
		currentAt = time.Time{}
	}
	err = store.ApplyChanges(scope, checkpoint.Cursor, changes, currentAt)
	if errors.Is(err, localstate.ErrCursorMoved) || (err == nil && changes.HasMore) {
		return true, nil
	}
	return false, connection.RequireCurrent(isStale, err)
}

// RefreshView makes the view of scope current, however long that takes.
func RefreshView(ctx context.Context, server *connection.Connection, store *localstate.Store, scope string) error {
	for hasMore := true; hasMore; {
		var err error
		if hasMore, err = refreshPage(ctx, server, store, scope, 0); err != nil {
			return err
		}
	}
	return store.CompactView(scope)
}

// RefreshViewQuickly applies a few changes itself, and leaves a backlog to a
// process that outlives the command. A busy studio changes thousands of locks a
// second, which would otherwise delay the first command after every pause.
func (r *Reconciler) RefreshViewQuickly(ctx context.Context, scope string) error {
	hasMore, err := refreshPage(ctx, r.server, r.store, scope, maxInlineRefreshSize)
	if err != nil && api.GetCode(err) != api.CodeTooLarge {
		return err
	}
	if err == nil && !hasMore && !r.store.NeedsCompaction(scope) {
		return nil
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.Command(program, RefreshSubcommand, "--", scope)
	command.Dir = r.repo.Root
	command.Env = append(command.Environ(), remote.UserVariable+"="+r.server.Credentials.User, remote.TokenVariable+"="+r.server.Credentials.Token)
	if err := command.Start(); err != nil {
		return err
	}
	return command.Process.Release()
}

// RefreshInBackground finishes what a command left of a view's refresh.
func RefreshInBackground(ctx context.Context, server *connection.Connection, store *localstate.Store, scope string) error {
	return store.RunSingleRefresh(func() error { return RefreshView(ctx, server, store, scope) })
}

// RefreshBranchView runs refresh on the current branch's scope, and returns the scope.
func (r *Reconciler) RefreshBranchView(ctx context.Context, refresh func(context.Context, string) error) (string, error) {
	branch, _, err := branches.FindBranch(ctx, r.repo, r.server)
	if err != nil {
		return "", err
	}
	return branch.Scope, cmp.Or(RememberScope(r.repo, r.store, branch), refresh(ctx, branch.Scope))
}

// ViewRefresh says how ConnectAndRefresh refreshes a view.
type ViewRefresh struct {
	// Scope defaults to that of the current branch.
	Scope string
	Run   func(ctx context.Context, scope string) error
	// AcceptsStale also refreshes from a replica without a majority, which still has newer records than the view.
	AcceptsStale bool
}

// ConnectAndRefresh is Connect, followed by refresh. It returns the view's scope, or refresh.Scope after a failure to connect.
// All three reads share one round trip if the branch is still in the scope that the ledger remembers.
func (r *Reconciler) ConnectAndRefresh(ctx context.Context, refresh ViewRefresh) (own Contact, scope string, err error) {
	ledger, err := r.store.ReadLedger()
	if err != nil {
		return own, refresh.Scope, err
	}
	expectedScope := cmp.Or(refresh.Scope, ledger.Scopes[r.repo.Branch])
	if len(ledger.Releasing) > 0 {
		expectedScope = "" // The view must show the releases that Connect sends.
	}
	earlyContext, cancel := context.WithCancel(ctx)
	var earlyRefresh errgroup.Group
	defer func() { cancel(); _ = earlyRefresh.Wait() }() // Only a result that was needed counts.
	if expectedScope != "" {
		earlyRefresh.Go(func() error { return refresh.Run(earlyContext, expectedScope) })
	}
	if refresh.Scope == "" && r.repo.Branch != "" {
		r.server.Early.StartBranch(earlyContext, r.repo.Branch)
		defer r.server.Early.Discard()
	}
	if own, err = r.Connect(ctx); err != nil && (!refresh.AcceptsStale || !errors.Is(err, connection.ErrStale)) {
		return own, refresh.Scope, err
	}
	finishRefresh := func(ctx context.Context, scope string) error {
		if scope == expectedScope {
			return earlyRefresh.Wait()
		}
		return refresh.Run(ctx, scope)
	}
	if refresh.Scope != "" {
		return own, refresh.Scope, finishRefresh(ctx, refresh.Scope)
	}
	scope, err = r.RefreshBranchView(ctx, finishRefresh)
	return own, scope, err
}
