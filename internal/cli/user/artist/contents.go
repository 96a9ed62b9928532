package artist

import (
	"context"
	"errors"
	"path/filepath"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/lfscache"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/git/oid"
)

func (s *Session) getCache() lfscache.Cache {
	return lfscache.Cache{WorkingCopy: s.repo, Server: s.server, StartTransfer: s.reporter.StartTransfer}
}

// Download checks out the directories that arguments name, replaces placeholders, and downloads what a switch to a followed branch needs.
// It fails if a placeholder remains, so that a build can rely on its exit code.
func (s *Session) Download(ctx context.Context, arguments []string) (lfscache.DownloadResult, error) {
	if _, err := s.connect(ctx); err != nil {
		return lfscache.DownloadResult{}, err
	}
	if err := s.addDirectories(ctx, arguments); err != nil {
		return lfscache.DownloadResult{}, err
	}
	result, err := s.getCache().Download(ctx)
	if err == nil && result.PlaceholderCount > 0 {
		err = api.Refusef(api.CodeMissingObject, "Placeholders whose content the server lacks: %d. Tell an admin. Placeholders replaced: %d.",
			result.PlaceholderCount, len(result.ReplacedPaths))
	}
	return result, err
}

func (s *Session) addDirectories(ctx context.Context, arguments []string) error {
	if len(arguments) == 0 {
		return nil
	}
	if s.repo.GetOperationInProgress() != "" || checkout.IsCheckoutUnfinished(ctx, s.repo) {
		return s.requireBranch(ctx, "git causal download "+explain.QuotePaths(arguments...))
	}
	selectors, err := s.parseSelectors(arguments)
	if err != nil {
		return err
	}
	var directories []string
	for index, selector := range selectors {
		if selector.Kind != pathspec.KindDirectory || selector.Path == "" {
			return refuse(CodeUsage, "The repository has no subdirectory "+explain.FormatName(arguments[index])+".")
		}
		directories = append(directories, selector.Path)
	}
	return explainObstruction(checkout.CheckOutDirectories(ctx, s.repo, directories))
}

// Prune frees the disk space of LFS objects that the server can supply again.
func (s *Session) Prune(ctx context.Context) (lfscache.PruneResult, error) {
	if lfsfiles.GetLFSStore(s.repo).Directory != filepath.Join(s.repo.CommonDirectory, "lfs") {
		return lfscache.PruneResult{}, refuse(CodeUsage,
			"Nothing was deleted: other clones may keep unpushed edits in the directory of lfs.storage.")
	}
	// A remote-tracking ref counts as pushed, which is wrong after a provisional push or a restore.
	if _, err := s.connect(ctx); err != nil {
		return lfscache.PruneResult{}, err
	}
	missing, _, err := s.findMissingWork(ctx)
	if err != nil {
		return lfscache.PruneResult{}, err
	}
	kept, err := history.ListKeptRefs(ctx, s.repo.Git)
	if err != nil {
		return lfscache.PruneResult{}, err
	}
	if len(missing) > 0 || len(kept) > 0 {
		return lfscache.PruneResult{}, refuse(CodeLocalEdits,
			"Nothing was deleted: this clone has pushed commits that a majority of the replicas lacks.",
			"See which:  git causal status")
	}
	return s.getCache().Prune(ctx)
}

// prefetchContents is lfscache.Cache.Prefetch after a clone or a fetch, which has succeeded whatever happens here.
func (s *Session) prefetchContents(ctx context.Context, fetchedTips map[string]oid.ID) {
	if !gittransfer.IsBlobless(s.repo) || s.repo.Head.IsZero() || checkout.IsCheckoutUnfinished(ctx, s.repo) {
		return
	}
	_, err := s.getCache().Prefetch(ctx, fetchedTips)
	if err != nil && !errors.Is(err, pathspec.ErrSparsePatterns) {
		s.notifyInfo("The files of other branches were not downloaded: "+err.Error(),
			"Before you work offline, run:  git causal download")
	}
}

// markLostContents corrects the reports of files that cannot be pushed, because an LFS object of theirs is gone.
func (s *Session) markLostContents(ctx context.Context, result StatusResult) error {
	if !slices.ContainsFunc(result.Files, func(file FileReport) bool { return file.Change != ChangeNone }) {
		return nil
	}
	isLost, err := s.getCache().ListLostPaths(ctx, s.base, !result.IsOffline)
	for index := range result.Files {
		// The server has a carried version, even if it cannot be asked.
		if file := &result.Files[index]; isLost[file.Path] && file.State != StateCarried {
			file.IsSafeToEdit, file.IsSafeToPush = false, false
			file.Problem = "The content of a staged or committed version is no longer in this clone, " +
				"so it cannot be pushed. Stage the file again, or amend that commit."
		}
	}
	return err
}
