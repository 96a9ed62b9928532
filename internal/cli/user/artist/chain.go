package artist

import (
	"cmp"
	"context"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// ChainResult is the result of GetLog. Offline, Links has at most
// the last head that the view knows.
type ChainResult struct {
	api.Chain
	Freshness
	// Earlier are the commits from before the chain, newest first: imported ones, and those at the file's earlier paths.
	Earlier []history.FileCommit `json:"earlier"`
}

// MaxEarlierCommits is the limit on the length of ChainResult.Earlier.
const MaxEarlierCommits = 20

func (s *Session) parseFile(argument string) (string, error) {
	selectors, err := s.parseSelectors([]string{argument})
	if err != nil {
		return "", err
	}
	if selectors[0].Kind == pathspec.KindDirectory {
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
	return s.early.getChain(ctx, client.ChainQuery{Scope: scope, Path: path})
}

// GetLog returns the chain of one file, across the branches of a scope, and the commits before it.
func (s *Session) GetLog(ctx context.Context, argument, scope string) (ChainResult, error) {
	path, err := s.parseFile(argument)
	if err != nil {
		return ChainResult{}, err
	}
	result, err := s.readChain(ctx, scope, path)
	if err != nil {
		return result, err
	}
	result.Earlier, err = s.listEarlierCommits(ctx, result)
	return result, err
}

// listEarlierCommits returns the commits that changed the file before its first link.
func (s *Session) listEarlierCommits(ctx context.Context, chain ChainResult) ([]history.FileCommit, error) {
	tip, path := s.repo.SharedBase, chain.Path
	isLink, sourcePaths := map[oid.ID]bool{}, map[oid.ID]string{}
	// The server sends only valid ids, and the zero id has no history.
	for _, link := range slices.Backward(chain.Links) {
		tip, _ = oid.Parse(link.Revision)
		isLink[tip], path = true, cmp.Or(link.Path, path)
		if link.Move != nil && len(link.Move.From) > 0 {
			sourcePaths[tip] = link.Move.From[0]
		}
	}
	if base := chain.Base; base != nil && base.Content != "" {
		tip, _ = oid.Parse(base.Revision)
		path = cmp.Or(base.Path, path)
	}
	if tip.IsZero() {
		return []history.FileCommit{}, nil
	}
	missing, err := s.repo.ListMissingCommits(ctx, tip)
	if err == nil && len(missing) > 0 && chain.IsOffline {
		return []history.FileCommit{}, nil
	}
	if err == nil {
		err = s.fetchCommits(ctx, nil, missing)
	}
	if err != nil {
		return nil, err
	}
	commits, err := history.ListFileCommits(ctx, s.repo, tip, path, sourcePaths, MaxEarlierCommits+1)
	commits = slices.DeleteFunc(commits, func(commit history.FileCommit) bool { return isLink[commit.Revision] })
	return append([]history.FileCommit{}, commits[:min(len(commits), MaxEarlierCommits)]...), err
}

func (s *Session) readChain(ctx context.Context, scope, path string) (_ ChainResult, err error) {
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
