// Package lfstransfer moves LFS objects between a clone's store and the replicas, as compressed deltas that resume.
package lfstransfer

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/lfsstore"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/lfspointer"
)

const (
	concurrency       = 8
	downloadBatchSize = 10_000
	// The upload quota refuses a batch as a whole, so the objects of earlier commits get through only in small ones.
	uploadBatchSize = 100
	// maxBaseSizeRatio limits a base, which the sender may read whole, to a multiple of the object's size.
	maxBaseSizeRatio = 16
)

// Transfers connects one store with the server.
type Transfers struct {
	Store  lfsstore.Store
	Server *client.Client
	// StartProgress, if set, shows how much of totalSize bytes was written to counter, until finish is called.
	StartProgress func(label string, totalSize int64) (counter io.Writer, finish func())
	// Purged, if set, gets the refusal of each download of a purged object, by lfspointer.Pointer.
	Purged *sync.Map
}

// Request names an object to transfer.
type Request struct {
	Pointer lfspointer.Pointer
	// Base is another version of the same file, which the server probably has, or zero. It is used if the store has it.
	Base lfspointer.Pointer
	// WorkingPath is the file that an upload's object was made from. It may have changed since then.
	WorkingPath string
}

// ListRequests returns a request for each object, which are the keys of bases.
func ListRequests(bases map[lfspointer.Pointer]lfspointer.Pointer) []Request {
	requests := make([]Request, 0, len(bases))
	for pointer, base := range bases {
		requests = append(requests, Request{Pointer: pointer, Base: base})
	}
	return requests
}

// Upload sends those objects of the store that the server lacks, starting them in the order of requests.
func (t Transfers) Upload(ctx context.Context, requests []Request) error {
	requests = removeDuplicates(requests)
	counter, finish := t.startProgress("Uploading", requests)
	defer finish()
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(concurrency)
	for batch := range slices.Chunk(requests, uploadBatchSize) {
		results, err := t.requestBatch(ctx, client.OperationUpload, batch)
		if err != nil {
			return cmp.Or(uploads.Wait(), err)
		}
		for _, request := range batch {
			result, isAnswered := results[request.Pointer.OID]
			uploads.Go(func() error {
				action, err := result.GetAction(client.OperationUpload)
				if api.GetCode(err) == api.CodePurged {
					err = nil // History may have the object. The server refuses the push, by path, if a head or a trunk would.
				}
				if err != nil || isAnswered && action.Href == "" {
					addProgress(counter, request.Pointer.Size)
					return err
				}
				return t.uploadObject(ctx, request, action, counter)
			})
		}
	}
	return uploads.Wait()
}

// uploadObject replaces a corrupt object, which the server would refuse at every repetition, from its working file.
func (t Transfers) uploadObject(ctx context.Context, request Request, action client.Action, counter io.Writer) error {
	err := t.sendObject(ctx, request, action, counter)
	if err == nil || client.IsRetryable(err) {
		return err
	}
	objectPath := t.Store.GetPath(request.Pointer)
	if stored, hashError := lfsstore.HashFile(ctx, objectPath, nil); hashError != nil || stored.Pointer == request.Pointer {
		return err
	}
	if added, err := t.Store.AddFile(ctx, request.WorkingPath, nil); err != nil || added.IsPlaceholder || added.Pointer != request.Pointer {
		return fmt.Errorf("%w: %s does not have that SHA-256, and it cannot be restored from %q", lfsstore.ErrCorruptObject, objectPath, request.WorkingPath)
	}
	return t.sendObject(ctx, request, client.Action{}, counter)
}

func (t Transfers) sendObject(ctx context.Context, request Request, action client.Action, counter io.Writer) error {
	content, err := t.Store.OpenObject(request.Pointer)
	if err != nil {
		return err
	}
	defer content.Close()
	return t.runTransfer(request, action, counter, func(transfer client.Transfer) error { return t.Server.Upload(ctx, transfer, content) })
}

// Download stores those objects that the store lacks and the server offers, and returns their number.
func (t Transfers) Download(ctx context.Context, requests []Request) (downloadedCount int, err error) {
	downloadedCount, _, err = t.downloadOffered(ctx, requests)
	return downloadedCount, err
}

// DownloadAll is Download, and then returns the server's refusal if that does not offer one of the objects.
// It has api.CodePurged only if no object has another cause.
func (t Transfers) DownloadAll(ctx context.Context, requests []Request) error {
	_, refusal, err := t.downloadOffered(ctx, requests)
	return cmp.Or(err, refusal)
}

func (t Transfers) downloadOffered(ctx context.Context, requests []Request) (offeredCount int, refusal, err error) {
	absent := slices.DeleteFunc(removeDuplicates(requests), func(request Request) bool {
		return request.Pointer.Size == 0 || t.Store.HasObject(request.Pointer)
	})
	var purgeRefusal error
	defer func() { refusal = cmp.Or(refusal, purgeRefusal) }()
	var offered []Request
	var actions []client.Action
	for batch := range slices.Chunk(absent, downloadBatchSize) {
		results, err := t.requestBatch(ctx, client.OperationDownload, batch)
		if err != nil {
			return 0, nil, err
		}
		for _, request := range batch {
			switch action, err := results[request.Pointer.OID].GetAction(client.OperationDownload); {
			case api.GetCode(err) == api.CodePurged:
				if purgeRefusal = err; t.Purged != nil {
					t.Purged.Store(request.Pointer, err)
				}
			case err != nil:
				refusal = cmp.Or(refusal, err)
			case action.Href == "":
				refusal = cmp.Or(refusal, fmt.Errorf("the batch reply has no download of LFS object %s", request.Pointer.OID))
			default:
				offered, actions = append(offered, request), append(actions, action)
			}
		}
	}
	if len(offered) == 0 {
		return 0, refusal, nil
	}
	t.Store.RemoveExpiredDownloads()
	counter, finish := t.startProgress("Downloading", offered)
	defer finish()
	downloads, ctx := errgroup.WithContext(ctx)
	downloads.SetLimit(concurrency)
	for index, request := range offered {
		downloads.Go(func() error { return t.downloadObject(ctx, request, actions[index], counter) })
	}
	err = downloads.Wait()
	// The clean filter of Git LFS, and so "git status", fails on an object that a power loss has truncated.
	paths := sliceutil.MapSlice(offered, func(request Request) string { return t.Store.GetPath(request.Pointer) })
	return len(offered), refusal, cmp.Or(err, atomicfile.SyncFiles(paths))
}

func (t Transfers) downloadObject(ctx context.Context, request Request, action client.Action, counter io.Writer) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return t.Store.ReceiveObject(ctx, request.Pointer, func(file *os.File) error {
		return t.runTransfer(request, action, counter, func(transfer client.Transfer) error { return t.Server.Download(ctx, transfer, file) })
	})
}

// requestBatch returns the server's results by object id.
func (t Transfers) requestBatch(ctx context.Context, operation client.Operation, requests []Request) (map[string]client.BatchResult, error) {
	objects := sliceutil.MapSlice(requests, func(request Request) client.Object { return client.Object(request.Pointer) })
	results, err := t.Server.RequestBatch(ctx, operation, objects)
	resultsByID := make(map[string]client.BatchResult, len(results))
	for _, result := range results {
		resultsByID[result.OID] = result
	}
	return resultsByID, err
}

// runTransfer calls run with the transfer for request, and keeps its base open meanwhile.
func (t Transfers) runTransfer(request Request, action client.Action, counter io.Writer, run func(client.Transfer) error) error {
	var countedSize int64
	transfer := client.Transfer{Object: client.Object(request.Pointer), Action: action, OnProgress: func(offset int64) {
		addProgress(counter, offset-countedSize)
		countedSize = max(countedSize, offset)
	}}
	if base := request.Base; base.Size > 0 && base != request.Pointer && base.Size/maxBaseSizeRatio <= request.Pointer.Size {
		if content, err := t.Store.OpenObject(base); err == nil {
			defer content.Close()
			transfer.Base, transfer.BaseContent = client.Object(base), content
		}
	}
	return run(transfer)
}

func (t Transfers) startProgress(label string, requests []Request) (counter io.Writer, finish func()) {
	if t.StartProgress == nil {
		return io.Discard, func() {}
	}
	var totalSize int64
	for _, request := range requests {
		totalSize += request.Pointer.Size
	}
	return t.StartProgress(label, totalSize)
}

// filler stands in for the content of a transfer, of which a counter uses only the length.
var filler [1 << 20]byte

func addProgress(counter io.Writer, byteCount int64) {
	for ; byteCount > 0; byteCount -= int64(len(filler)) {
		_, _ = counter.Write(filler[:min(byteCount, int64(len(filler)))]) // A display cannot fail a transfer.
	}
}

// removeDuplicates returns a copy of requests with the first for each object.
func removeDuplicates(requests []Request) []Request {
	isListed := make(map[lfspointer.Pointer]bool, len(requests))
	return slices.DeleteFunc(slices.Clone(requests), func(request Request) bool {
		wasListed := isListed[request.Pointer]
		isListed[request.Pointer] = true
		return wasListed
	})
}
