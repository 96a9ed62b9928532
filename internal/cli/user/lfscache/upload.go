package lfscache

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/oid"
)

// An upload within these limits is too short for a progress meter, and starting git-lfs would add half to its time.
const (
	maxDirectUploadCount = 8
	maxDirectUploadSize  = 4 << 20
	// directUploadTimeout leaves a slow or stalled upload to git-lfs.
	directUploadTimeout = 10 * time.Second
)

// Upload sends the LFS objects that a push of tips needs.
func (c Cache) Upload(ctx context.Context, tips ...oid.ID) error {
	pointers, err := lfsfiles.ListUnpushedObjects(ctx, c.WorkingCopy, tips...)
	if err != nil || len(pointers) == 0 {
		return err
	}
	var size int64
	for _, pointer := range pointers {
		size += pointer.Size
	}
	if len(pointers) <= maxDirectUploadCount && size <= maxDirectUploadSize {
		// Git LFS would repeat an upload to a full disk for half a minute.
		if err := c.uploadDirectly(ctx, pointers); err == nil || api.IsDiskFull(err) {
			return err
		}
	}
	return lfsfiles.UploadLFSObjects(ctx, c.WorkingCopy, pointers)
}

func (c Cache) uploadDirectly(ctx context.Context, pointers []lfspointer.Pointer) error {
	ctx, cancel := context.WithTimeout(ctx, directUploadTimeout)
	defer cancel()
	var uploads errgroup.Group
	for _, pointer := range pointers {
		uploads.Go(func() error {
			file, err := lfsfiles.GetLFSStore(c.WorkingCopy).OpenObject(pointer)
			if err != nil {
				return err
			}
			defer file.Close()
			return c.Server.UploadObject(ctx, client.Object(pointer), file)
		})
	}
	return uploads.Wait()
}
