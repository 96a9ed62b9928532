// Package lfscache decides which file contents a clone keeps: it downloads what
// a switch of branches needs offline, and deletes what the server can supply again.
//
// Invariants:
//   - An LFS object is deleted only if no unpushed work refers to it, and a majority of the replicas has it.
//   - Prune keeps what Prefetch downloads.
package lfscache

import (
	"context"
	"maps"
	"slices"

	"causal.example/causal/client"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/lfstransfer"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/remote"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/oid"
)

const (
	// MaxFollowedBranches is the number of server branches up to which a clone follows
	// all of them. Above it, other teams' LFS objects would dominate every fetch.
	MaxFollowedBranches = 16

	batchSize = 10_000
)

// Cache is the contents of one working copy's files.
type Cache struct {
	WorkingCopy *gitrepo.Repository
	Server      *client.Client
}

// New returns the cache of repo, which server fills.
func New(repo *gitrepo.Repository, server *connection.Connection) Cache {
	return Cache{WorkingCopy: repo, Server: server.Client}
}

type pointerSet map[lfspointer.Pointer]bool

func (p pointerSet) addFiles(files []lfsfiles.PointerFile) {
	for _, file := range files {
		p[file.Pointer] = true
	}
}

// listTips returns the tips of all branches, and of those that the clone follows.
// fetchedTips has the tips of a fetch that has not updated the remote-tracking refs yet.
func (c Cache) listTips(ctx context.Context, fetchedTips map[string]oid.ID) (all, followed []oid.ID, err error) {
	followed, err = gittransfer.ListLocalTips(ctx, c.WorkingCopy)
	if err != nil {
		return nil, nil, err
	}
	serverTips, err := c.WorkingCopy.ListTrackingTips(ctx)
	if err != nil {
		return nil, nil, err
	}
	maps.Copy(serverTips, fetchedTips)
	all = slices.AppendSeq(slices.Clone(followed), maps.Values(serverTips))
	if len(serverTips) <= MaxFollowedBranches && !remote.IsFollowingSome(c.WorkingCopy.Config, c.WorkingCopy.Remote) {
		followed = slices.Clone(all)
	}
	return all, followed, nil
}

// listSwitchFiles returns the versions that a switch from HEAD to any of tips, and back, checks out.
func (c Cache) listSwitchFiles(ctx context.Context, cone pathspec.Cone, tips []oid.ID) ([]lfsfiles.PointerFile, error) {
	files, err := gittransfer.ListCheckoutFiles(c.WorkingCopy, cone, c.WorkingCopy.Head, tips...)
	if err != nil {
		return nil, err
	}
	for _, tip := range tips {
		replaced, err := gittransfer.ListCheckoutFiles(c.WorkingCopy, cone, tip, c.WorkingCopy.Head)
		if err != nil {
			return nil, err
		}
		files = append(files, replaced...)
	}
	return lfsfiles.SelectPointerFiles(ctx, c.WorkingCopy, files)
}

// findOnServer returns those of pointers whose objects the server offers for download.
func (c Cache) findOnServer(ctx context.Context, pointers []lfspointer.Pointer) (pointerSet, error) {
	return selectInBatches(ctx, pointers, func(ctx context.Context, objects []client.Object) (offered []client.Object, err error) {
		results, err := c.Server.RequestBatch(ctx, client.OperationDownload, objects)
		for _, result := range results {
			if result.Error == nil {
				offered = append(offered, result.Object)
			}
		}
		return offered, err
	})
}

// selectInBatches returns those of pointers that selectObjects returns.
func selectInBatches(
	ctx context.Context, pointers []lfspointer.Pointer, selectObjects func(context.Context, []client.Object) ([]client.Object, error),
) (pointerSet, error) {
	isSelected := pointerSet{}
	for batch := range slices.Chunk(pointers, batchSize) {
		objects := sliceutil.MapSlice(batch, func(pointer lfspointer.Pointer) client.Object { return client.Object(pointer) })
		selected, err := selectObjects(ctx, objects)
		if err != nil {
			return nil, err
		}
		for _, object := range selected {
			isSelected[lfspointer.Pointer(object)] = true
		}
	}
	return isSelected, nil
}

// downloadFiles stores those objects of files that the clone lacks and the server has, and returns their number.
func (c Cache) downloadFiles(ctx context.Context, files []lfsfiles.PointerFile) (int, error) {
	bases, err := lfsfiles.FindDownloadBases(ctx, c.WorkingCopy, files)
	if err != nil {
		return 0, err
	}
	return c.GetTransfers().Download(ctx, lfstransfer.ListRequests(bases))
}

// Upload sends the LFS objects that a push of tips needs, except those of uploaded.
func (c Cache) Upload(ctx context.Context, uploaded []lfstransfer.Request, tips ...oid.ID) error {
	requests, err := lfsfiles.ListUnpushedObjects(ctx, c.WorkingCopy, tips...)
	if err != nil {
		return err
	}
	isUploaded := pointerSet{}
	for _, request := range uploaded {
		isUploaded[request.Pointer] = true
	}
	return c.GetTransfers().Upload(ctx, slices.DeleteFunc(requests, func(request lfstransfer.Request) bool { return isUploaded[request.Pointer] }))
}

// GetTransfers connects the working copy's store with the server.
func (c Cache) GetTransfers() lfstransfer.Transfers {
	return lfstransfer.Transfers{
		Store: lfsfiles.GetLFSStore(c.WorkingCopy), Server: c.Server, StartProgress: c.WorkingCopy.StartProgress, Purged: &c.WorkingCopy.PurgedLFS,
	}
}
