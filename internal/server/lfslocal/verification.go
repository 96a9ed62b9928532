package lfslocal

import (
	"context"
	"io"
	"sync"
	"time"

	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/storage/blobstore"
)

const (
	// ParallelVerificationCount is how many copies one request verifies at a time.
	ParallelVerificationCount = 4
	// verificationLifetime is how long a verification outlives its last caller. A client that times out meanwhile and
	// repeats its request, or that asks for the next range, shares it.
	verificationLifetime = 15 * time.Second
)

// verification is one read of a whole copy.
type verification struct {
	done chan struct{}
	err  error
	// callerCount requires verifications.mutex, and includes the callers of the last verificationLifetime.
	callerCount int
	cancel      context.CancelFunc
}

type verifications struct {
	mutex sync.Mutex
	byKey map[lfsrecord.Key]*verification
}

// VerifyLocalLFS hashes the local copy, as a whole download would, so a corrupt one is replaced.
func (s *Store) VerifyLocalLFS(ctx context.Context, repository string, id blobstore.ID) error {
	key := lfsrecord.Key{Repository: repository, ID: id}
	current := s.joinVerification(key)
	defer time.AfterFunc(verificationLifetime, func() { s.leaveVerification(key, current) })
	select {
	case <-current.done:
		return current.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (s *Store) joinVerification(key lfsrecord.Key) *verification {
	s.verifications.mutex.Lock()
	defer s.verifications.mutex.Unlock()
	current := s.verifications.byKey[key]
	if current == nil {
		ctx, cancel := context.WithCancel(s.jobs.GetContext())
		current = &verification{done: make(chan struct{}), cancel: cancel}
		s.verifications.byKey[key] = current
		s.jobs.Spawn(func() {
			defer close(current.done)
			current.err = panics.Catch(func() error { return s.readWholeCopy(ctx, key) })
			if current.err != nil {
				s.forgetVerification(key, current)
			}
		})
	}
	current.callerCount++
	return current
}

func (s *Store) leaveVerification(key lfsrecord.Key, current *verification) {
	s.verifications.mutex.Lock()
	defer s.verifications.mutex.Unlock()
	current.callerCount--
	if current.callerCount > 0 {
		return
	}
	current.cancel()
	if s.verifications.byKey[key] == current {
		delete(s.verifications.byKey, key)
	}
}

// forgetVerification makes the next caller read the copy again, since a repair may replace it.
func (s *Store) forgetVerification(key lfsrecord.Key, failed *verification) {
	s.verifications.mutex.Lock()
	defer s.verifications.mutex.Unlock()
	if s.verifications.byKey[key] == failed {
		delete(s.verifications.byKey, key)
	}
}

func (s *Store) readWholeCopy(ctx context.Context, key lfsrecord.Key) error {
	content, _, err := s.OpenStoredLFS(ctx, key.Repository, key.ID)
	if err != nil {
		return err
	}
	defer content.Close()
	_, err = blobstore.CopyBuffered(io.Discard, checkedReader{content, ctx.Err})
	return err
}
