package lfsfetch

import (
	"context"
	"sync"

	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/lfslocal"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/storage/blobstore"
)

// fetch is the copying of one object into the local store.
type fetch struct {
	key    lfsrecord.Key
	object blobstore.Object
	copies []lfslocal.Copy

	// done is closed when the fetch has ended. err and fallback are valid from then on.
	done chan struct{}
	err  error
	// fallback is a peer that has the object, if the local store could not take it.
	fallback peer.Address

	mutex sync.Mutex
	// attempt is the latest one, or nil. changed is closed and replaced with it.
	attempt *attempt
	changed chan struct{}
	// referenceCount counts the readers, and 1 until the fetch has ended.
	referenceCount int
}

// attempt is one spool that may come to hold the object.
type attempt struct {
	spool *blobstore.Spool
	// abandoned ends when readers must stop waiting for spool.
	abandoned context.Context
	// abandon ends abandoned, and lets the spool's file be closed.
	abandon func()
}

func newFetch(repository string, object blobstore.Object, copies []lfslocal.Copy) *fetch {
	return &fetch{
		key: lfsrecord.Key{Repository: repository, ID: object.ID}, object: object, copies: copies,
		done: make(chan struct{}), changed: make(chan struct{}), referenceCount: 1,
	}
}

// shareSpool makes spool the readers' source. It stays open for them, also if the store fails or evicts the object.
func (f *fetch) shareSpool(spool *blobstore.Spool) {
	f.abandonSpool()
	abandoned, cancel := context.WithCancel(context.Background())
	reference := spool.Follow(abandoned, 0)
	if reference == nil {
		cancel()
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.attempt = &attempt{spool: spool, abandoned: abandoned, abandon: func() {
		cancel()
		_ = reference.Close() // It was never read.
	}}
	close(f.changed)
	f.changed = make(chan struct{})
}

func (f *fetch) abandonSpool() {
	f.mutex.Lock()
	abandoned := f.attempt
	f.attempt = nil
	f.mutex.Unlock()
	if abandoned != nil {
		abandoned.abandon()
	}
}

// awaitAttempt returns an attempt other than failed, or nil if the fetch has ended without one or ctx has ended.
func (f *fetch) awaitAttempt(ctx context.Context, failed *attempt) *attempt {
	defer budget.Pause(ctx)()
	for hasEnded := false; ctx.Err() == nil; {
		f.mutex.Lock()
		latest, changed := f.attempt, f.changed
		f.mutex.Unlock()
		if latest != nil && latest != failed {
			return latest
		}
		if hasEnded {
			break
		}
		select {
		case <-changed:
		case <-f.done:
			hasEnded = true
		case <-ctx.Done():
		}
	}
	return nil
}

func (f *fetch) addReference() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.referenceCount++
}

func (f *fetch) releaseReference() {
	f.mutex.Lock()
	f.referenceCount--
	isUnused := f.referenceCount == 0
	f.mutex.Unlock()
	if isUnused {
		f.abandonSpool()
	}
}

// hasReaders is valid until the fetch has ended.
func (f *fetch) hasReaders() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.referenceCount > 1
}
