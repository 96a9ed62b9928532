package artist

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"os"
	"os/exec"
	"slices"
	"time"

	"al.essio.dev/pkg/shellescape"

	"causal.example/causal/api"
	"causal.example/causal/client"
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

// rememberScope stores the current branch's scope for use offline. branch is the result of findBranch.
// A pushed branch that the server no longer has keeps its scope, in which resend creates it again.
func (s *Session) rememberScope(branch api.Branch) error {
	name := s.repo.Branch
	isAbsent := branch.Name != name && s.repo.GetUpstream(name) == name
	return s.store.UpdateLedger(func(ledger *localstate.Ledger) {
		if !isAbsent || ledger.Scopes[name] == "" {
			ledger.Scopes[name] = branch.Scope
		}
	})
}

// guessScope returns the scope of the current branch without asking the server: the remembered one of the branch or of
// its upstream, or else that of the remembered branches that contain the base revision. It asks if those have several.
func (s *Session) guessScope(ctx context.Context, ledger localstate.Ledger) (string, error) {
	name := s.repo.GetOperationBranch()
	if scope := cmp.Or(ledger.Scopes[name], ledger.Scopes[s.repo.GetUpstream(name)]); scope != "" && name != "" {
		return scope, nil
	}
	var choices []api.Scope
	for _, branch := range slices.Sorted(maps.Keys(ledger.Scopes)) {
		scope := ledger.Scopes[branch]
		if s.repo.SharedBase.IsZero() || slices.ContainsFunc(choices, func(choice api.Scope) bool { return choice.Name == scope }) {
			continue
		}
		tip, err := s.repo.ResolveCommit(ctx, s.repo.GetTrackingRef(branch))
		hasBase := false
		if err == nil && !tip.IsZero() {
			hasBase, err = s.repo.IsAncestor(ctx, s.repo.SharedBase, tip)
		}
		if err != nil {
			return "", err
		}
		if hasBase {
			choices = append(choices, api.Scope{Name: scope, Trunk: branch})
		}
	}
	switch len(choices) {
	case 0:
		return api.DefaultScope, nil
	case 1:
		return choices[0].Name, nil
	}
	lines := []string{"You are offline, and this clone cannot tell the scope of this working copy."}
	for _, choice := range choices {
		command := []string{"git", "branch", "--set-upstream-to=" + s.repo.Remote + "/" + choice.Trunk}
		if name == "" {
			command = []string{"git", "switch", choice.Trunk}
		}
		lines = append(lines, "For scope "+choice.Name+":  "+shellescape.QuoteCommand(command))
	}
	return "", refuse(api.CodeAmbiguousScope, lines...)
}

// refreshPage applies one page of changes to the view of scope, and reports
// whether more may follow. A maxSize of zero means no limit.
func (s *Session) refreshPage(ctx context.Context, scope string, maxSize int64) (hasMore bool, err error) {
	checkpoint, err := s.store.ReadCheckpoint(scope)
	if err != nil {
		return false, err
	}
	currentAt := time.Now()
	changes, isStale, err := s.server.GetChanges(ctx, client.FeedQuery{Scope: scope, Cursor: checkpoint.Cursor, MaxSize: maxSize})
	if err != nil {
		return false, err
	}
	if isStale || changes.HasMore {
		currentAt = time.Time{}
	}
	err = s.store.ApplyChanges(scope, checkpoint.Cursor, changes, currentAt)
	if errors.Is(err, localstate.ErrCursorMoved) || (err == nil && changes.HasMore) {
		return true, nil
	}
	return false, requireCurrent(isStale, err)
}

// refreshView makes the view of scope current, however long that takes.
func (s *Session) refreshView(ctx context.Context, scope string) error {
	for hasMore := true; hasMore; {
		var err error
		if hasMore, err = s.refreshPage(ctx, scope, 0); err != nil {
			return err
		}
	}
	return s.store.CompactView(scope)
}

// refreshViewQuickly applies a few changes itself, and leaves a backlog to a
// process that outlives the command. A busy studio changes thousands of locks a
// second, which would otherwise delay the first command after every pause.
func (s *Session) refreshViewQuickly(ctx context.Context, scope string) error {
	hasMore, err := s.refreshPage(ctx, scope, maxInlineRefreshSize)
	if err != nil && api.GetCode(err) != api.CodeTooLarge {
		return err
	}
	if err == nil && !hasMore && !s.store.NeedsCompaction(scope) {
		return nil
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.Command(program, RefreshSubcommand, "--", scope)
	command.Dir = s.repo.Root
	command.Env = append(command.Environ(), remote.UserVariable+"="+s.credentials.User, remote.TokenVariable+"="+s.credentials.Token)
	if err := command.Start(); err != nil {
		return err
	}
	return command.Process.Release()
}

// RefreshInBackground finishes what a command left of a view's refresh.
func (s *Session) RefreshInBackground(ctx context.Context, scope string) error {
	return s.store.RunSingleRefresh(func() error { return s.refreshView(ctx, scope) })
}

// refreshBranchView runs refresh on the current branch's scope, and returns the scope.
func (s *Session) refreshBranchView(ctx context.Context, refresh func(context.Context, string) error) (string, error) {
	branch, _, err := s.findBranch(ctx)
	if err != nil {
		return "", err
	}
	return branch.Scope, cmp.Or(s.rememberScope(branch), refresh(ctx, branch.Scope))
}
