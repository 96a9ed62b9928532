package lfscache

import (
	"context"
	"errors"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/git/oid"
)

// AddDirectories adds the directories of the path arguments to the sparse checkout.
func AddDirectories(ctx context.Context, repo *gitrepo.Repository, arguments []string) error {
	if len(arguments) == 0 {
		return nil
	}
	if repo.GetOperationInProgress() != "" || checkout.IsCheckoutUnfinished(ctx, repo) {
		return branches.RequireBranch(ctx, repo, advice.Run("git causal download", arguments...))
	}
	selectors, err := pathspec.ParseSelectors(repo, arguments)
	if err != nil {
		return err
	}
	var directories []string
	for index, selector := range selectors {
		if selector.Kind != pathspec.KindDirectory || selector.Path == "" {
			return advice.Refuse(refusal.CodeUsage, "The repository has no subdirectory "+explain.FormatName(arguments[index])+".")
		}
		directories = append(directories, selector.Path)
	}
	return checkout.ExplainError(checkout.ExtendCone(ctx, repo, directories))
}

// DownloadContents is Cache.Prefetch after a clone or a fetch, which has succeeded whatever happens here.
func DownloadContents(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, reporter notice.Reporter, fetchedTips map[string]oid.ID) {
	if !gittransfer.IsBlobless(repo) || repo.Head.IsZero() || checkout.IsCheckoutUnfinished(ctx, repo) {
		return
	}
	_, err := New(repo, server).Prefetch(ctx, fetchedTips)
	if err != nil && !errors.Is(err, pathspec.ErrSparsePatterns) {
		notice.NotifyInfo(reporter, "The files of other branches were not downloaded: "+err.Error(),
			advice.NewRemedy("Before you work offline, run", advice.Run("git causal download")))
	}
}
