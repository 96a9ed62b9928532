package repo

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/storage/pushjournal"
	"causal.example/causal/internal/timing"
)

const (
	replayInterval = 250 * time.Millisecond
	// replayPollInterval is how often a waiting request looks at the journal.
	replayPollInterval = 10 * time.Millisecond
	// maxReplayWait is for how long after the start of a replay fetches wait for its end.
	// A replay takes two trips per push, so that of a long partition takes minutes.
	maxReplayWait = 10 * time.Second
	// damagedEntryDelay separates the attempts on an entry whose commits cannot be found.
	damagedEntryDelay = time.Minute
)

// replayProgress is what waiting requests read of the replay loop, which alone writes it.
type replayProgress struct {
	// startTime is nil unless the loop is replaying.
	startTime    atomic.Pointer[time.Time]
	failureCount atomic.Uint64
	// retryTimes maps the push id of a damaged entry to the time.Time at which it is due again.
	retryTimes sync.Map
}

func (p *replayProgress) isDue(entry *pushjournal.Entry) bool {
	retryTime, isDamaged := p.retryTimes.Load(entry.ID)
	return !isDamaged || time.Now().After(retryTime.(time.Time))
}

func (s *Service) runReplayLoop() {
	s.runPeriodically(replayInterval, "replay provisional pushes", s.replayJournal)
}

func (s *Service) canReplay() bool {
	status := s.getStatus()
	return status.HasQuorum && status.IsCaughtUp
}

// replayJournal replays the journal in order while there is a majority.
func (s *Service) replayJournal() error {
	s.replay.startTime.Store(new(time.Now()))
	defer s.replay.startTime.Store(nil)
	for s.canReplay() {
		entries := s.journal.List()
		index := slices.IndexFunc(entries, s.replay.isDue)
		if index < 0 {
			break
		}
		if err := s.replayAndRemove(entries[index]); err != nil {
			s.replay.failureCount.Add(1)
			return fmt.Errorf("replay push %s: %w", entries[index].ID, err)
		}
	}
	return nil
}

// replayAndRemove postpones a damaged entry, so that it blocks no other.
func (s *Service) replayAndRemove(entry *pushjournal.Entry) error {
	s.journalMutex.Lock()
	defer s.journalMutex.Unlock()
	switch err := convertError(s.replayEntry(s.ctx, entry)); {
	case err == nil:
		s.replay.retryTimes.Delete(entry.ID)
		return s.journal.Remove(entry)
	case isPermanentRefusal(err):
		s.logger.Error("a provisional push is damaged; its author must push it again",
			"push", entry.ID, "repository", entry.Repository, "user", entry.User, "error", err)
		s.replay.retryTimes.Store(entry.ID, time.Now().Add(damagedEntryDelay))
		return nil
	default:
		return err
	}
}

// waitForReplay returns once no entry of repository that isAwaited selects is due, or the replay cannot go on.
func (s *Service) waitForReplay(ctx context.Context, repository string, isAwaited func(*pushjournal.Entry) bool) {
	isPending := func(entry *pushjournal.Entry) bool {
		return entry.Repository == repository && s.replay.isDue(entry) && isAwaited(entry)
	}
	failureCount := s.replay.failureCount.Load()
	for slices.ContainsFunc(s.journal.List(), isPending) && s.canReplay() && s.replay.failureCount.Load() == failureCount {
		if !timing.Sleep(ctx, replayPollInterval) {
			return
		}
	}
}

// waitForShortReplay lets a fetch see this office's earlier pushes as committed.
func (s *Service) waitForShortReplay(ctx context.Context, repository string) {
	s.waitForReplay(ctx, repository, func(*pushjournal.Entry) bool {
		startTime := s.replay.startTime.Load()
		return startTime == nil || time.Since(*startTime) < maxReplayWait
	})
}

// waitForEarlierPushes orders a push after this office's provisional pushes to its branches.
// A new branch waits for all, because it may inherit its scope from any of them.
func (s *Service) waitForEarlierPushes(ctx context.Context, repository string, commands []gitproto.Command) {
	s.waitForReplay(ctx, repository, func(entry *pushjournal.Entry) bool {
		return slices.ContainsFunc(commands, func(command gitproto.Command) bool {
			return isBranchCreation(command) || slices.ContainsFunc(entry.Updates, func(update pushjournal.Update) bool {
				return string(update.Ref) == getTargetRef(command)
			})
		})
	})
}
