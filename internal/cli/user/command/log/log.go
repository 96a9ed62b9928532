// Package log is "git causal log".
package log

import (
	"cmp"
	"context"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lockledger"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// ChainResult is the result of GetLog. Offline, Links has at most
// the last head that the view knows.
type ChainResult struct {
	api.Chain
	filestate.Freshness
	// Earlier are the commits from before the chain, newest first: imported ones, and those at the file's earlier paths.
	Earlier []history.FileCommit `json:"earlier"`
}

// MaxEarlierCommits is the limit on the length of ChainResult.Earlier.
const MaxEarlierCommits = 20

func parseFile(repo *gitrepo.Repository, argument string) (string, error) {
	selectors, err := pathspec.ParseSelectors(repo, []string{argument})
	if err != nil {
		return "", err
	}
	if selectors[0].Kind == pathspec.KindDirectory {
		return "", advice.Refuse(refusal.CodeUsage, explain.FormatName(argument)+" is a directory. Name one file.")
	}
	return selectors[0].Path, nil
}

// GetLog returns the chain of one file, across the branches of a scope, and the commits before it.
func GetLog(
	ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, reporter notice.Reporter, argument, scope string,
) (ChainResult, error) {
	path, err := parseFile(repo, argument)
	if err != nil {
		return ChainResult{}, err
	}
	result, err := readChain(ctx, repo, server, store, reporter, scope, path)
	if err != nil {
		return result, err
	}
	result.Earlier, err = listEarlierCommits(ctx, repo, server, result)
	return result, err
}

// listEarlierCommits returns the commits that changed the file before its first link.
func listEarlierCommits(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, chain ChainResult) ([]history.FileCommit, error) {
	tip, path := repo.SharedBase, chain.Path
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
	missing := repo.Objects.ListMissing([]oid.ID{tip})
	if len(missing) > 0 && chain.IsOffline {
		return []history.FileCommit{}, nil
	}
	if err := server.FetchCommits(ctx, nil, missing); err != nil {
		return nil, err
	}
	commits, err := history.ListFileCommits(ctx, repo, tip, path, sourcePaths, MaxEarlierCommits+1)
	commits = slices.DeleteFunc(commits, func(commit history.FileCommit) bool { return isLink[commit.Revision] })
	return append([]history.FileCommit{}, commits[:min(len(commits), MaxEarlierCommits)]...), err
}

func readChain(
	ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, reporter notice.Reporter, scope, path string,
) (_ ChainResult, err error) {
	result := ChainResult{Freshness: filestate.NewFreshness(time.Now(), false)}
	isStale := false
	if _, err = lockledger.NewReconciler(repo, server, store, reporter).Connect(ctx); err == nil || api.GetCode(err) == api.CodeNoQuorum {
		result.Chain, isStale, err = branches.FetchChain(ctx, repo, server, scope, path)
	}
	if !isStale && !connection.IsOffline(err) {
		return result, err
	}
	view, err := filestate.NewChecker(repo, server, store, reporter).ReadLocalView(ctx, scope)
	if result.Freshness = filestate.NewFreshness(view.UpdatedAt, true); isStale {
		return result, err
	}
	key := filekey.FromPath(path)
	result.Chain = api.Chain{Path: path, Scope: view.Scope, Links: []api.Link{}}
	if record := view.Records[key]; record.HeadRevision != "" {
		result.Links = []api.Link{{Revision: record.HeadRevision, Path: record.Path, Content: record.HeadContent}}
	}
	if lock, isLocked := view.Locks[key]; isLocked {
		result.Lock = &lock
	}
	return result, err
}
