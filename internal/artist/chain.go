package artist

import (
	"cmp"
	"context"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/explain"
	"causal.example/causal/internal/filekey"
	"causal.example/causal/internal/workcopy"
)

// ChainResult is the result of GetLog and Retract. Offline, Links has at most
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

// RetractOptions are the arguments of Retract.
type RetractOptions struct {
	Path string
	// Revision, which may be abbreviated, is the oldest link to void. It defaults to the head.
	Revision string
	Scope    string
	Reason   string
}

// Retract voids the trailing links of a file's chain.
func (s *Session) Retract(ctx context.Context, options RetractOptions) (ChainResult, error) {
	result := ChainResult{Freshness: newFreshness(time.Now(), false)}
	path, err := s.parseFile(options.Path)
	if err != nil {
		return result, err
	}
	if _, err := s.connect(ctx); err != nil {
		return result, err
	}
	chain, _, err := s.fetchChain(ctx, options.Scope, path)
	if err != nil {
		return result, err
	}
	request := api.RetractRequest{Scope: chain.Scope, Path: path, Reason: options.Reason}
	matchCount := 0
	for _, link := range chain.Links {
		if link.Void {
			continue
		}
		request.ExpectedHead = link.Revision
		if options.Revision != "" && strings.HasPrefix(link.Revision, strings.ToLower(options.Revision)) {
			request.Revision = cmp.Or(request.Revision, link.Revision)
			matchCount++
		}
	}
	if options.Revision != "" && matchCount != 1 {
		return result, refuse(CodeUsage, explain.FormatName(options.Revision)+" does not name exactly one edit of "+explain.FormatName(path)+".",
			"List its edits:  git causal log "+explain.QuotePaths(path))
	}
	result.Chain, err = s.server.Retract(ctx, request)
	return result, err
}
