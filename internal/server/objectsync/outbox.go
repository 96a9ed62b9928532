package objectsync

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

const (
	// outboxFlushInterval is how long ingested packs collect in the Git store's
	// memory before they become one pack file.
	outboxFlushInterval = 5 * time.Second
	// A request that waits behind a backlog checks less and less often whether its objects
	// have arrived. Waking thousands after each pack would take the CPU from the ingestion.
	minRecheckDelay = time.Millisecond
	maxRecheckDelay = 200 * time.Millisecond
	// maxShortBacklog is the number of packs for which a cut-off replica waits before it uses older tips.
	maxShortBacklog = 8
)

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

	// slot is a mutex that a select can wait for. It guards the fields below.
	slot chan struct{}
	// cursor is the sequence number up to which every pack was attempted. A read needs no lock.
	cursor atomic.Uint64
	// firstFailures maps a repository to the sequence number of its oldest pack
	// that is not in the Git store.
	firstFailures map[string]uint64
	hasUntrimmed  bool
}

func newOutbox() *outbox {
	return &outbox{arrivals: newSignal(), slot: make(chan struct{}, 1), firstFailures: map[string]uint64{}}
}

func (o *outbox) lock()   { o.slot <- struct{}{} }
func (o *outbox) unlock() { <-o.slot }

// ingestOutbox returns once every pack that was in local state at the call has been attempted.
func (s *Service) ingestOutbox(ctx context.Context) error {
	return s.ingestOutboxUntil(ctx, func() bool { return false })
}

// ingestOutboxUntil is ingestOutbox that also returns as soon as isSatisfied holds. The caller
// does the work if nobody else is, and never waits for a pack that came after the call.
func (s *Service) ingestOutboxUntil(ctx context.Context, isSatisfied func() bool) error {
	box, target := s.outbox, s.config.State.GetSequence()
	isDone := func() bool { return !box.needsRewind.Load() && box.cursor.Load() >= target || isSatisfied() }
	for startTime := time.Now(); !isDone(); {
		if err := ctx.Err(); err != nil {
			return fmt.Errorf("%w: this replica is still storing the Git objects of recent pushes: %w", ErrUnavailable, err)
		}
		select {
		case box.slot <- struct{}{}:
			err := s.ingestOutboxLocked(func() bool { return isDone() || ctx.Err() != nil })
			if box.unlock(); err != nil {
				return err
			}
		case <-time.After(minRecheckDelay + min(time.Since(startTime)/8, maxRecheckDelay)):
		case <-ctx.Done():
		}
	}
	return nil
}

// hasLongBacklog reports whether more than maxShortBacklog packs remain to be attempted.
func (s *Service) hasLongBacklog() bool {
	cursor, packCount := s.outbox.cursor.Load(), 0
	if s.outbox.needsRewind.Load() {
		cursor = 0
	}
	_ = s.config.State.Read(func(view *state.View) error { // The ingestion reports a failed read.
		for range view.ScanOutbox(cursor) {
			if packCount++; packCount > maxShortBacklog {
				break
			}
		}
		return nil
	})
	return packCount > maxShortBacklog
}

// ingestOutboxLocked attempts packs from the cursor on, until isDone holds or none is left.
func (s *Service) ingestOutboxLocked(isDone func() bool) error {
	box := s.outbox
	if box.needsRewind.Load() {
		// In this order, a reader without the lock never takes the old cursor for valid.
		box.cursor.Store(0)
		box.needsRewind.Store(false)
	}
	var sequence uint64
	err := s.config.State.Read(func(view *state.View) error {
		for pack := range view.ScanOutbox(box.cursor.Load()) {
			sequence = pack.Sequence - 1 // One command may have several packs.
			box.cursor.Store(sequence)
			if isDone() || s.ctx.Err() != nil {
				return s.ctx.Err()
			}
			s.ingestPackLocked(pack)
		}
		sequence = view.GetSequence()
		return nil
	})
	if err == nil {
		box.cursor.Store(sequence)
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
	s.outbox.lock()
	defer s.outbox.unlock()
	_, hasFailed := s.outbox.firstFailures[repository]
	return hasFailed
}

// retryFailedPacks attempts a repository's packs again from its first failure.
// It skips those up to completeSequence, as of which the Git store has everything.
func (s *Service) retryFailedPacks(repository string, completeSequence uint64) error {
	box := s.outbox
	box.lock()
	defer box.unlock()
	first, hasFailed := box.firstFailures[repository]
	if !hasFailed {
		return nil
	}
	delete(box.firstFailures, repository)
	box.cursor.Store(min(box.cursor.Load(), max(first-1, completeSequence)))
	box.hasUntrimmed = true
	return s.ingestOutboxLocked(func() bool { return false })
}

// trimOutbox makes the ingested packs durable and then drops them from the state.
func (s *Service) trimOutbox(context.Context) error {
	box := s.outbox
	box.trimMutex.Lock()
	defer box.trimMutex.Unlock()
	box.lock()
	sequence, hasUntrimmed := box.cursor.Load(), box.hasUntrimmed
	if box.needsRewind.Load() {
		sequence = 0
	}
	for _, first := range box.firstFailures {
		sequence = min(sequence, first-1)
	}
	box.hasUntrimmed = false
	box.unlock()
	if !hasUntrimmed {
		return nil
	}
	var err error
	s.repositories.Range(func(_, repository any) bool {
		err = errors.Join(err, repository.(*gitRepository).Flush())
		return true
	})
	if err != nil {
		box.lock()
		defer box.unlock()
		box.hasUntrimmed = true
		return err
	}
	s.config.State.TrimOutbox(sequence)
	return nil
}
