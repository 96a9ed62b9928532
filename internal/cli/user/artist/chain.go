package artist

import (
	"context"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/cli/user/workcopy"
)

// ChainResult is the result of GetLog. Offline, Links has at most
// the last head that the view knows.
type ChainResult struct {
	api.Chain
	Freshness
}

func (s *Session) parseFile(argument string) (string, error) {
	selectors, err := s.parseSelectors([]string{argument})
	if err != nil {
		return "", err
	}
	if selectors[0].Kind == workcopy.KindDirectory {
		return "", refuse(CodeUsage, explain.FormatName(argument)+" is a directory. Name one file.")
	}
	return selectors[0].Path, nil
}

// fetchChain reads a file's chain in scope, or in the current branch's if scope is empty.
func (s *Session) fetchChain(ctx context.Context, scope, path string) (chain api.Chain, isStale bool, err error) {
	if scope == "" {
		branch, _, err := s.findBranch(ctx)
		if err != nil {
			return chain, false, err
		}
		scope = branch.Scope
	}
	return s.server.GetChain(ctx, client.ChainQuery{Scope: scope, Path: path})
}

// GetLog returns the chain of one file, across the branches of a scope.
func (s *Session) GetLog(ctx context.Context, argument, scope string) (ChainResult, error) {
	path, err := s.parseFile(argument)
	if err != nil {
		return ChainResult{}, err
	}
	result := ChainResult{Freshness: newFreshness(time.Now(), false)}
	isStale := false
	if _, err = s.connect(ctx); err == nil || api.GetCode(err) == api.CodeNoQuorum {
		result.Chain, isStale, err = s.fetchChain(ctx, scope, path)
	}
	if !isStale && !isOffline(err) {
		return result, err
	}
	view, err := s.readLocalView(ctx, scope)
	if result.Freshness = newFreshness(view.UpdatedAt, true); isStale {
		return result, err
	}
	key := filekey.FromPath(path)
	result.Chain = api.Chain{Path: path, Scope: view.scope, Links: []api.Link{}}
	if record := view.Records[key]; record.HeadRevision != "" {
		result.Links = []api.Link{{Revision: record.HeadRevision, Path: record.Path, Content: record.HeadContent}}
	}
	if lock, isLocked := view.locks[key]; isLocked {
		result.Lock = &lock
	}
	return result, err
}
