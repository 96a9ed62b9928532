package lfslocal

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"sync"
	"syscall"

	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/storage/blobstore"
)

// damageFilter is a store in which a copy that failed a check is absent until it is stored again, so that it
// counts toward no majority and is read from a peer. An S3 server can neither return nor move a copy that fails
// its own checksum, although it still lists it.
type damageFilter struct {
	blobstore.Store
	damaged sync.Map // Key -> struct{}
}

func (f *damageFilter) isDamaged(namespace string, id blobstore.ID) bool {
	_, isDamaged := f.damaged.Load(lfsrecord.Key{Repository: namespace, ID: id})
	return isDamaged
}

func (f *damageFilter) Put(ctx context.Context, namespace string, spool *blobstore.Spool, body io.Reader) error {
	err := f.Store.Put(ctx, namespace, spool, body)
	if err == nil {
		f.damaged.Delete(lfsrecord.Key{Repository: namespace, ID: spool.GetObject().ID})
	}
	return err
}

func (f *damageFilter) PutGroup(ctx context.Context, namespace string, contents [][]byte) error {
	if err := f.Store.PutGroup(ctx, namespace, contents); err != nil {
		return err
	}
	for _, content := range contents {
		f.damaged.Delete(lfsrecord.Key{Repository: namespace, ID: sha256.Sum256(content)})
	}
	return nil
}

func (f *damageFilter) Stat(ctx context.Context, namespace string, id blobstore.ID) (blobstore.Info, error) {
	if f.isDamaged(namespace, id) {
		return blobstore.Info{}, fmt.Errorf("%w: %s", blobstore.ErrNotFound, id)
	}
	return f.Store.Stat(ctx, namespace, id)
}

func (f *damageFilter) Open(ctx context.Context, namespace string, id blobstore.ID) (io.ReadSeekCloser, int64, error) {
	if f.isDamaged(namespace, id) {
		return nil, 0, fmt.Errorf("%w: %s", blobstore.ErrNotFound, id)
	}
	return f.Store.Open(ctx, namespace, id)
}

func (f *damageFilter) List(ctx context.Context, namespace string) iter.Seq2[blobstore.Info, error] {
	return func(yield func(blobstore.Info, error) bool) {
		for info, err := range f.Store.List(ctx, namespace) {
			if (err != nil || !f.isDamaged(namespace, info.ID)) && !yield(info, err) {
				return
			}
		}
	}
}

// errUnreadable reports a copy that the store describes but does not return.
var errUnreadable = errors.New("the store does not return the copy")

func isCorruption(err error) bool {
	return errors.Is(err, blobstore.ErrInvalidContent) || errors.Is(err, syscall.EIO)
}

// verifyCopy hashes a copy, also a damaged one. throttle may be nil.
func (f *damageFilter) verifyCopy(ctx context.Context, namespace string, id blobstore.ID, throttle *Throttle) error {
	const attemptCount = 2
	var readErr error
	for attempt := 0; ; attempt++ {
		// Opening it again tells a damaged copy from an outage of the store.
		content, size, err := f.Store.Open(ctx, namespace, id)
		if err != nil {
			return err
		}
		if attempt == attemptCount {
			return errors.Join(fmt.Errorf("%w: %w", errUnreadable, readErr), content.Close())
		}
		readErr = blobstore.VerifyContent(blobstore.Object{ID: id, Size: size}, &throttledReader{ctx: ctx, source: content, throttle: throttle})
		_ = content.Close() // It was only read.
		if readErr == nil || isCorruption(readErr) || ctx.Err() != nil {
			return readErr
		}
	}
}

// recheckCopy makes a damaged copy present again if it is valid now, as after a fault of the store that has passed.
func (f *damageFilter) recheckCopy(ctx context.Context, namespace string, id blobstore.ID) (isRestored bool) {
	if isRestored = f.isDamaged(namespace, id) && f.verifyCopy(ctx, namespace, id, nil) == nil; isRestored {
		f.damaged.Delete(lfsrecord.Key{Repository: namespace, ID: id})
	}
	return isRestored
}

func formatCorruptNamespace(repository string) string { return repository + "@corrupt" }

// CheckCopy hashes the local copy. A corrupt or unreadable one counts as absent afterwards, and the error describes
// its damage. throttle may be nil.
func (s *Store) CheckCopy(ctx context.Context, repository string, id blobstore.ID, throttle *Throttle) (isDamaged bool, err error) {
	err = s.damageFilter.verifyCopy(ctx, repository, id, throttle)
	if isDamaged = isCorruption(err) || errors.Is(err, errUnreadable); isDamaged {
		s.damageFilter.damaged.Store(lfsrecord.Key{Repository: repository, ID: id}, struct{}{})
	}
	return isDamaged, err
}

// QuarantineCopy moves a copy to the corrupt namespace if damage, the error of CheckCopy, shows wrong bytes, and
// nothing has replaced the copy since.
func (s *Store) QuarantineCopy(ctx context.Context, repository string, id blobstore.ID, damage error) error {
	if !isCorruption(damage) || !s.damageFilter.isDamaged(repository, id) {
		return nil
	}
	if err := s.damageFilter.Move(ctx, repository, formatCorruptNamespace(repository), id); !errors.Is(err, blobstore.ErrNotFound) {
		return err
	}
	return nil
}
