package lfslocal

import (
	"context"
	"io"
	"sync"
	"time"

	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/storage/blobstore"
)

const (
	// ParallelVerificationCount is how many copies one request verifies at a time.
	ParallelVerificationCount = 4
	// verificationLifetime is how long a verification runs on without a caller, and how long its success counts.
	// A client that times out meanwhile and repeats its request, or that asks for the next range, shares it.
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
	jobs *background.Runner
	read func(context.Context, lfsrecord.Key) error

	mutex sync.Mutex
	byKey map[lfsrecord.Key]*verification
}

// VerifyLocalLFS hashes the local copy, as a whole download would, so a corrupt one is replaced.
func (s *Store) VerifyLocalLFS(ctx context.Context, repository string, id blobstore.ID) error {
	return s.verifications.verifyCopy(ctx, lfsrecord.Key{Repository: repository, ID: id})
}

func (v *verifications) verifyCopy(ctx context.Context, key lfsrecord.Key) error {
	current := v.joinVerification(key)
	defer time.AfterFunc(verificationLifetime, func() { v.leaveVerification(key, current) })
	select {
	case <-current.done:
		return current.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (v *verifications) joinVerification(key lfsrecord.Key) *verification {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	current := v.byKey[key]
	if current == nil {
		ctx, cancel := context.WithCancel(v.jobs.GetContext())
		current = &verification{done: make(chan struct{}), cancel: cancel}
		v.byKey[key] = current
		v.jobs.Spawn(func() {
			defer close(current.done)
			current.err = panics.Catch(func() error { return v.read(ctx, key) })
			if current.err != nil {
				v.forgetVerification(key, current)
			} else {
				time.AfterFunc(verificationLifetime, func() { v.forgetVerification(key, current) })
			}
		})
	}
	current.callerCount++
	return current
}

func (v *verifications) leaveVerification(key lfsrecord.Key, current *verification) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	current.callerCount--
	if current.callerCount > 0 {
		return
	}
	current.cancel()
	if v.byKey[key] == current {
		delete(v.byKey, key)
	}
}

// forgetVerification makes the next caller read the copy again, which may have decayed or been repaired.
func (v *verifications) forgetVerification(key lfsrecord.Key, ended *verification) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.byKey[key] == ended {
		delete(v.byKey, key)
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
