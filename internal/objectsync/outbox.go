package objectsync

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"causal.example/causal/internal/gitstore"
	"causal.example/causal/internal/state"
)

// outboxFlushInterval is how long ingested packs collect in the Git store's
// memory before they become one pack file.
const outboxFlushInterval = 5 * time.Second

// outbox tracks the ingestion of the packs that rode in the log.
//
// A pack fails if this replica missed the large push that it builds on. Later
// packs are still ingested, but the outbox is not trimmed past the failure
// until repair has fetched the base.
type outbox struct {
	arrivals    signal
	needsRewind atomic.Bool // every pack must be ingested again

	// trimMutex is held by a trim, and by a prune to keep trims out.
	trimMutex sync.Mutex

	mutex sync.Mutex
	// cursor is the sequence number up to which every pack was attempted.
	cursor uint64
	// firstFailures maps a repository to the sequence number of its oldest pack
	// that is not in the Git store.
	firstFailures map[string]uint64
	hasUntrimmed  bool
}

// ingestOutbox returns once every pack in local state has been attempted.
// Requests call it too, instead of waiting for the background job.
func (s *Service) ingestOutbox(context.Context) error {
	s.outbox.mutex.Lock()
	defer s.outbox.mutex.Unlock()
	return s.ingestOutboxLocked()
}

func (s *Service) ingestOutboxLocked() error {
	box := &s.outbox
	if box.needsRewind.Swap(false) {
		box.cursor = 0
	}
	var sequence uint64
	err := s.config.State.Read(func(view *state.View) error {
		sequence = view.GetSequence()
		for pack := range view.ScanOutbox(box.cursor) {
			if err := s.ctx.Err(); err != nil {
				return err
			}
			s.ingestPackLocked(pack)
		}
		return nil
	})
	if err == nil {
		box.cursor = sequence
	}
	return err
}

func (s *Service) ingestPackLocked(pack state.InlinePack) {
	s.outbox.hasUntrimmed = true
	repository, err := s.openGitRepository(pack.Repository)
	if err == nil {
		err = ReceivePack(s.ctx, repository.Repository, bytes.NewReader(pack.Data))
	}
	if err == nil {
		return
	}
	first, hasFailed := s.outbox.firstFailures[pack.Repository]
	if hasFailed && first <= pack.Sequence {
		return
	}
	s.outbox.firstFailures[pack.Repository] = pack.Sequence
	if !errors.Is(err, gitstore.ErrMissingObject) && s.ctx.Err() == nil {
		s.logger.Error("cannot ingest a pack from the log", "repository", pack.Repository, "sequence", pack.Sequence, "error", err)
	}
}

// ReceivePack checks a pack of accepted objects and adds its objects to repository.
func ReceivePack(ctx context.Context, repository *gitstore.Repository, pack io.Reader) error {
	incoming, err := repository.ReceiveAccepted(ctx, pack)
	if err != nil {
		return err
	}
	defer incoming.Discard()
	return incoming.Commit()
}

func (s *Service) hasFailedPacks(repository string) bool {
	s.outbox.mutex.Lock()
	defer s.outbox.mutex.Unlock()
	_, hasFailed := s.outbox.firstFailures[repository]
	return hasFailed
}

// retryFailedPacks attempts a repository's packs again from its first failure.
// It skips those up to completeSequence, as of which the Git store has everything.
func (s *Service) retryFailedPacks(repository string, completeSequence uint64) error {
	box := &s.outbox
	box.mutex.Lock()
	defer box.mutex.Unlock()
	first, hasFailed := box.firstFailures[repository]
	if !hasFailed {
		return nil
	}
	delete(box.firstFailures, repository)
	box.cursor, box.hasUntrimmed = min(box.cursor, max(first-1, completeSequence)), true
	return s.ingestOutboxLocked()
}

// trimOutbox makes the ingested packs durable and then drops them from the state.
func (s *Service) trimOutbox(context.Context) error {
	box := &s.outbox
	box.trimMutex.Lock()
	defer box.trimMutex.Unlock()
	box.mutex.Lock()
	sequence, hasUntrimmed := box.cursor, box.hasUntrimmed
	if box.needsRewind.Load() {
		sequence = 0
	}
	for _, first := range box.firstFailures {
		sequence = min(sequence, first-1)
	}
	box.hasUntrimmed = false
	box.mutex.Unlock()
	if !hasUntrimmed {
		return nil
	}
	var err error
	s.repositories.Range(func(_, repository any) bool {
		err = errors.Join(err, repository.(*gitRepository).Flush())
		return true
	})
	if err != nil {
		box.mutex.Lock()
		defer box.mutex.Unlock()
		box.hasUntrimmed = true
		return err
	}
	s.config.State.TrimOutbox(sequence)
	return nil
}
