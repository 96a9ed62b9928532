package lfscache

import (
	"context"

	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/git/oid"
)

// DownloadCheckout downloads the LFS objects that a checkout of target over source writes.
// It leaves that to git-lfs if the user has limited what git-lfs downloads.
func (c Cache) DownloadCheckout(ctx context.Context, source, target oid.ID) error {
	if config := c.WorkingCopy.Config; c.isSmudgeSkipped() || config.Get("lfs.fetchinclude")+config.Get("lfs.fetchexclude") != "" {
		return nil
	}
	files, err := lfsfiles.ListCheckoutPointers(ctx, c.WorkingCopy, source, target)
	if err != nil {
		return err
	}
	_, err = c.downloadFiles(ctx, files)
	return err
}
