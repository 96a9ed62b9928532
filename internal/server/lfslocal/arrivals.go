package lfslocal

import (
	"context"
	"io"
	"sync"

	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/storage/blobstore"
)

// BeginTransfer announces that an object is arriving, so that repair does not
// fetch it as well. If it is arriving already, other is closed when that ends.
func (s *Store) BeginTransfer(key lfsrecord.Key) (end func(), other <-chan struct{}) {
	done := make(chan struct{})
	if existing, isArriving := s.transfers.LoadOrStore(key, done); isArriving {
		return func() {}, existing.(chan struct{})
	}
	return func() {
		s.transfers.Delete(key)
		close(done)
	}, nil
}

// FindSpool returns the spool of a running Put of an object, or nil.
func (s *Store) FindSpool(key lfsrecord.Key) *blobstore.Spool {
	spool, _ := s.spools.running.Load(key)
	found, _ := spool.(*blobstore.Spool)
	return found
}

// spoolIndex is a store that knows the spool of the oldest running Put of each object.
type spoolIndex struct {
	blobstore.Store
	running sync.Map // lfsrecord.Key -> *blobstore.Spool
}

func (i *spoolIndex) Put(ctx context.Context, namespace string, spool *blobstore.Spool, body io.Reader) error {
	key := lfsrecord.Key{Repository: namespace, ID: spool.GetObject().ID}
	i.running.LoadOrStore(key, spool)
	defer i.running.CompareAndDelete(key, spool)
	return i.Store.Put(ctx, namespace, spool, body)
}
