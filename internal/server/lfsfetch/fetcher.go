// Package lfsfetch copies absent LFS objects from peers, once each, and serves them while they arrive.
//
// Invariants:
//
//  1. An object has at most one fetch at a time. It writes a spool file, which every reader follows at its own speed,
//     and belongs to none of them.
//  2. A reader gets an object's last byte only after the hash is verified, and only if all its earlier bytes were right.
package lfsfetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/lfslocal"
	"causal.example/causal/internal/server/lfspeer"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/diskspace"
)

// maxRequestedCount bounds the fetches for clients, which go on after their readers have left.
const maxRequestedCount = 512

// Config configures a Fetcher.
type Config struct {
	Local    *lfslocal.Store
	Endpoint *lfspeer.Endpoint
	Peers    *peerset.Set
	Jobs     *background.Runner
	Logger   *slog.Logger
}

// Fetcher runs the fetches of one replica. Its methods are safe for concurrent use.
type Fetcher struct {
	// FetchedBytes counts the objects that were copied from a peer.
	FetchedBytes atomic.Uint64
	// CopiedBytes and CopiedCount also count those from a source on this machine.
	CopiedBytes, CopiedCount atomic.Int64

	local    *lfslocal.Store
	endpoint *lfspeer.Endpoint
	peers    *peerset.Set
	jobs     *background.Runner
	logger   *slog.Logger

	slots          slotPool
	requestedSlots *semaphore.Weighted
	mutex          sync.Mutex
	running        map[lfsrecord.Key]*fetch
}

// New returns a fetcher.
func New(config Config) *Fetcher {
	return &Fetcher{
		local: config.Local, endpoint: config.Endpoint, peers: config.Peers, jobs: config.Jobs, logger: config.Logger,
		requestedSlots: semaphore.NewWeighted(maxRequestedCount), running: map[lfsrecord.Key]*fetch{},
	}
}

// FetchLocated stores each of absent, given its copies. It returns the objects that have no source, and the first failure
// among the others. The fetches that have begun go on after ctx has ended.
func (f *Fetcher) FetchLocated(
	ctx context.Context, priority Priority, repository string, absent []blobstore.Object, copies [][]lfslocal.Copy,
) (unlocated []blobstore.Object, _ error) {
	failures, finished := make([]error, len(absent)), make(chan struct{}, len(absent))
	for index, object := range absent {
		if err := f.slots.acquire(ctx, priority, countSlots(object.Size)); err != nil {
			return nil, err
		}
		f.jobs.Spawn(func() {
			defer f.slots.release(countSlots(object.Size))
			// Another caller's fetch may have known fewer copies, so only the result of its own counts.
			own := newFetch(repository, object, copies[index])
			for other := f.register(own); other != own; other = f.register(own) {
				<-other.done
			}
			f.runFetch(own)
			failures[index] = own.err
			finished <- struct{}{}
		})
	}
	for range absent {
		if _, ok := background.ReceiveBefore(ctx, finished, nil); !ok {
			return nil, context.Cause(ctx)
		}
	}
	unlocated = lfsrecord.SelectByIndex(absent, func(index int) bool { return errors.Is(failures[index], lfslocal.ErrNoSource) })
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil || errors.Is(err, lfslocal.ErrNoSource) }); len(failures) > 0 {
		return unlocated, fmt.Errorf("fetch %d of %d LFS objects: %w", len(failures), len(absent), failures[0])
	}
	return unlocated, nil
}

// IsRunning reports whether an object is being fetched from a peer that has reported a copy.
func (f *Fetcher) IsRunning(key lfsrecord.Key) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	running := f.running[key]
	return running != nil && len(running.copies) > 0
}

// OpenRunning returns the content and size of an object that is being fetched from a peer, or nil.
func (f *Fetcher) OpenRunning(ctx context.Context, key lfsrecord.Key) (io.ReadSeekCloser, int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if running := f.running[key]; running != nil && len(running.copies) > 0 {
		return f.newReader(ctx, running), running.object.Size
	}
	return nil, 0
}

// OpenLocated returns the content and size of an absent object that has copies, and fetches it unless that has begun.
func (f *Fetcher) OpenLocated(ctx context.Context, key lfsrecord.Key, copies []lfslocal.Copy) (io.ReadSeekCloser, int64, error) {
	if err := f.requestedSlots.Acquire(ctx, 1); err != nil {
		return nil, 0, err
	}
	own := newFetch(key.Repository, blobstore.Object{ID: key.ID, Size: copies[0].Size}, copies)
	content := f.newReader(ctx, own)
	for other := f.register(own); other != own; other = f.register(own) {
		shared, size := f.OpenRunning(ctx, key)
		if shared == nil {
			background.ReceiveBefore(ctx, other.done, nil)
		}
		if shared != nil || ctx.Err() != nil {
			f.requestedSlots.Release(1)
			_ = content.Close() // It has opened nothing.
			if shared == nil {
				return nil, 0, context.Cause(ctx)
			}
			return shared, size, nil
		}
	}
	f.slots.addRequested(countSlots(own.object.Size))
	f.jobs.Spawn(func() {
		defer f.requestedSlots.Release(1)
		defer f.slots.addRequested(-countSlots(own.object.Size))
		if f.runFetch(own); own.err != nil && f.jobs.GetContext().Err() == nil {
			f.logger.Warn("cannot store a requested LFS object", "repository", key.Repository, "oid", key.ID, "error", own.err)
		}
	})
	return content, own.object.Size, nil
}

// register returns the running fetch of the object of candidate. If that is candidate, the caller must pass it to runFetch.
func (f *Fetcher) register(candidate *fetch) *fetch {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.running[candidate.key] == nil {
		f.running[candidate.key] = candidate
	}
	return f.running[candidate.key]
}

func (f *Fetcher) runFetch(current *fetch) {
	current.err = panics.Catch(func() error { return f.storeObject(f.jobs.GetContext(), current) })
	f.mutex.Lock()
	delete(f.running, current.key)
	f.mutex.Unlock()
	close(current.done)
	current.releaseReference()
}

// storeObject takes the object from a transfer that is under way, from this machine, or from the nearest peer with a valid copy.
func (f *Fetcher) storeObject(ctx context.Context, current *fetch) error {
	repository, object := current.key.Repository, current.object
	defer f.awaitOtherTransfers(ctx, current)()
	if info, err := f.local.GetBlobs().Stat(ctx, repository, object.ID); err == nil && info.Object == object {
		return nil
	}
	if err := f.copyObject(ctx, current); err != nil {
		return err
	}
	f.CopiedBytes.Add(object.Size)
	f.CopiedCount.Add(1)
	return nil
}

func (f *Fetcher) copyObject(ctx context.Context, current *fetch) error {
	repository, object := current.key.Repository, current.object
	if len(current.copies) == 0 {
		return f.local.RestoreLocalCopy(ctx, repository, object.ID)
	}
	if f.local.CopyFromPreviousStore(ctx, repository, object.ID) == nil {
		return nil
	}
	failures := fmt.Errorf("no peer supplied LFS object %s", object.ID)
	for _, source := range listSources(f.peers.GetCluster(), current.copies) {
		var storeErr error
		err := f.endpoint.PullLFS(ctx, source, repository, object, func(ctx context.Context, content io.Reader) (err error) {
			if storeErr == nil {
				storeErr, err = f.putContent(ctx, current, content)
			}
			return cmp.Or(storeErr, err)
		})
		if storeErr != nil {
			current.fallback = source
			return storeErr
		}
		if err == nil {
			f.FetchedBytes.Add(uint64(object.Size))
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// putContent stores content and shares its spool with the readers. storeErr is a failure that no other peer would avoid.
func (f *Fetcher) putContent(ctx context.Context, current *fetch, content io.Reader) (storeErr, contentErr error) {
	spool, err := f.local.GetBlobs().CreateSpool(current.object)
	if err != nil {
		return err, nil
	}
	defer spool.Close()
	current.shareSpool(spool)
	err = f.local.GetBlobs().Put(ctx, current.key.Repository, spool, content)
	if spool.GetError() == nil || diskspace.IsFull(err) {
		return err, nil
	}
	return nil, err
}

const (
	arrivalPollInterval = 50 * time.Millisecond
	// maxArrivalStall is how long readers wait for the next bytes of a transfer that a peer or a client is sending.
	maxArrivalStall = 2 * time.Second
)

// awaitOtherTransfers waits while the object arrives by an upload, and shares that spool with the readers. It gives up
// on a stalled upload only for their sake, since a second transfer would otherwise just add to a congested link.
func (f *Fetcher) awaitOtherTransfers(ctx context.Context, current *fetch) (endTransfer func()) {
	var followed *blobstore.Spool
	lastSize, progressAt := int64(0), time.Now()
	for {
		endTransfer, other := f.local.BeginTransfer(current.key)
		if other == nil || ctx.Err() != nil {
			return endTransfer
		}
		if spool := f.local.FindSpool(current.key); spool != nil && spool != followed && spool.GetObject() == current.object {
			followed, lastSize = spool, 0
			current.shareSpool(spool)
		}
		if followed != nil {
			if size, isVerified := followed.GetProgress(); size > lastSize || isVerified {
				lastSize, progressAt = size, time.Now()
			}
		}
		if time.Since(progressAt) > maxArrivalStall && current.hasReaders() {
			current.abandonSpool()
			return endTransfer
		}
		background.ReceiveBefore(ctx, other, time.After(arrivalPollInterval))
	}
}

// listSources returns the peers that have reported copies, nearest first, and then the others that store every
// object. A search ends at the first copy, which may be corrupt or evicted since.
func listSources(current peerset.Cluster, copies []lfslocal.Copy) (sources []peer.Address) {
	for _, stored := range copies {
		if slices.Contains(current.Peers, stored.Address) {
			sources = append(sources, stored.Address)
		}
	}
	for _, address := range current.Peers {
		if !current.IsCache(address.Name) && !slices.Contains(sources, address) {
			sources = append(sources, address)
		}
	}
	return sources
}
