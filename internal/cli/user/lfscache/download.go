package lfscache

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/oid"
)

// Prefetch prepares a partial clone for switches without the server. It fetches the blobs of all branches
// and the LFS objects of the followed ones, within the sparse checkout, and returns the number of those objects.
// fetchedTips has the tips, by branch, of a fetch that has not updated the remote-tracking refs yet.
func (c Cache) Prefetch(ctx context.Context, fetchedTips map[string]oid.ID) (objectCount int, err error) {
	if c.WorkingCopy.Config.Get(lfsfiles.PlaceholderKey) == "" && gittransfer.IsBlobless(c.WorkingCopy) {
		if err := c.WorkingCopy.Git.WriteConfig(ctx, lfsfiles.PlaceholderKey, "true"); err != nil {
			return 0, err
		}
	}
	cone, err := pathspec.ReadCone(c.WorkingCopy)
	if err != nil {
		return 0, err
	}
	all, followed, err := c.listTips(ctx, fetchedTips)
	if err != nil {
		return 0, err
	}
	isPrefetched, err := gittransfer.PrefetchBlobs(ctx, c.WorkingCopy, cone, all)
	if err != nil || snapshot.IsSmudgeSkipped(c.WorkingCopy) {
		return 0, err
	}
	followed = slices.DeleteFunc(followed, func(tip oid.ID) bool { return !isPrefetched[tip] })
	files, err := c.listSwitchFiles(ctx, cone, followed)
	if err != nil {
		return 0, err
	}
	return c.downloadFiles(ctx, files)
}

// DownloadIncoming stores the LFS objects that a merge of tip checks out, or fails. It skips purged objects, and
// does nothing if the user's settings ask for placeholders or if the checkout's files are unknown.
func (c Cache) DownloadIncoming(ctx context.Context, tip oid.ID) error {
	repo := c.WorkingCopy
	cone, err := pathspec.ReadCone(repo)
	if errors.Is(err, pathspec.ErrSparsePatterns) || snapshot.IsSmudgeLimited(repo) {
		return nil
	}
	base, baseError := repo.Ancestry.FindMergeBase(repo.Head, tip)
	if err := cmp.Or(err, baseError); err != nil {
		return err
	}
	files, err := gittransfer.ListCheckoutFiles(repo, cone, base, tip)
	if err != nil {
		return err
	}
	pointerFiles, err := lfsfiles.SelectPointerFiles(ctx, repo, files)
	if err == nil {
		err = lfsfiles.DownloadFiles(ctx, repo, pointerFiles)
	}
	if api.GetCode(err) == api.CodePurged {
		return nil
	}
	return err
}

// DownloadResult is the result of Download.
type DownloadResult struct {
	ObjectCount int `json:"object_count"`
	// ReplacedPaths were placeholders, and now have their contents.
	ReplacedPaths []string `json:"replaced_paths"`
	// PlaceholderCount is the number of files whose objects the server lacks too.
	PlaceholderCount int `json:"placeholder_count"`
}

// Download replaces the placeholders in the working tree with their contents, and then does what Prefetch does.
func (c Cache) Download(ctx context.Context) (DownloadResult, error) {
	cone, err := pathspec.ReadCone(c.WorkingCopy)
	if err != nil {
		return DownloadResult{}, err
	}
	files, err := gittransfer.ListCheckoutFiles(c.WorkingCopy, cone, oid.Zero, c.WorkingCopy.Head)
	if err != nil {
		return DownloadResult{}, err
	}
	changes, err := snapshot.ListChanges(ctx, c.WorkingCopy)
	if err != nil {
		return DownloadResult{}, err
	}
	isListed := make(map[string]bool, len(files))
	for _, file := range files {
		isListed[file.Path] = true
	}
	for _, change := range changes {
		if !isListed[change.Path] {
			files, isListed[change.Path] = append(files, trees.File{Path: change.Path}), true
		}
	}
	result, err := c.ReplacePlaceholders(ctx, files)
	if err != nil {
		return result, err
	}
	prefetchedCount, err := c.Prefetch(ctx, nil)
	result.ObjectCount += prefetchedCount
	return result, err
}

// ReplacePlaceholders gives their contents to the placeholders at the paths of files, which are HEAD's or absent.
// If there is none, it starts no process and sends no request.
func (c Cache) ReplacePlaceholders(ctx context.Context, files []trees.File) (DownloadResult, error) {
	var result DownloadResult
	placeholders, err := snapshot.SelectPlaceholders(ctx, c.WorkingCopy, files)
	if err != nil {
		return result, err
	}
	if result.ObjectCount, err = c.downloadFiles(ctx, placeholders); err != nil {
		return result, err
	}
	result.ReplacedPaths, err = checkout.ReplacePlaceholders(ctx, c.WorkingCopy, placeholders)
	result.PlaceholderCount = len(placeholders) - len(result.ReplacedPaths)
	if err != nil {
		return result, err
	}
	return result, snapshot.RecordReplacedMoves(c.WorkingCopy, placeholders, result.ReplacedPaths)
}
