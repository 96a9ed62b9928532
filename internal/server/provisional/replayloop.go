package provisional

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/pushjournal"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/timing"
)

// IsReplayBlocked reports that the replay of one of entries keeps failing although there is a majority, so it may wait indefinitely.
// A transient failure does not count, because "git pull --rebase" drops the commits of an omitted tip from the local branch.
func (s *Service) IsReplayBlocked(entries []*pushjournal.Entry) bool {
	return slices.ContainsFunc(entries, func(entry *pushjournal.Entry) bool {
		failure, _ := s.replay.getFailure(entry)
		return failure.isSuspended || failure.retryDelay >= maxReplayRetryDelay
	}) && s.Evaluator.CanCommit()
}

const (
	replayInterval = 250 * time.Millisecond
	// replayPollInterval is how often a waiting request looks at the journal.
	replayPollInterval = 10 * time.Millisecond
	// maxReplayWait is for how long after the start of a replay fetches wait for its end.
	maxReplayWait = 10 * time.Second
	// maxReplayRetryDelay bounds the delay before the next attempt on an entry, which doubles with each failure.
	maxReplayRetryDelay = 10 * time.Second
	// damagedEntryDelay separates the attempts on an entry whose commits cannot be found.
	damagedEntryDelay = time.Minute
	// removalReportInterval separates the log records about one entry of a removed replica.
	removalReportInterval = 10 * time.Minute
)

// replayProgress is what waiting requests read of the replay loop, which alone writes it.
type replayProgress struct {
	// startTime is nil unless the loop is replaying.
	startTime atomic.Pointer[time.Time]
	// failures maps a push id to the replayFailure of its last attempt.
	failures sync.Map
	// removalReportTime is the time of the last reportRemoval that logged an entry.
	removalReportTime time.Time
}

// replayFailure is a failed attempt on one entry while the replica had a majority.
type replayFailure struct {
	time       time.Time
	retryDelay time.Duration
	// isDamaged reports that the entry's commits are lost. Such an entry delays no other.
	isDamaged bool
	// isSuspended reports errTokenSuspended.
	isSuspended bool
}

func (p *replayProgress) getFailure(entry *pushjournal.Entry) (failure replayFailure, hasFailed bool) {
	stored, hasFailed := p.failures.Load(entry.ID)
	failure, _ = stored.(replayFailure)
	return failure, hasFailed
}

func (p *replayProgress) hasFailures() bool {
	for range p.failures.Range {
		return true
	}
	return false
}

// selectDue returns the entries that can be replayed now, in order. It leaves out an entry that
// waits for its next attempt, and the later ones that depend on it.
func (p *replayProgress) selectDue(entries []*pushjournal.Entry) (due []*pushjournal.Entry) {
	type blockedRef struct{ repository, name string }
	isBlocked := map[blockedRef]bool{}
	for _, entry := range entries {
		failure, hasFailed := p.getFailure(entry)
		isWaiting := hasFailed && time.Since(failure.time) < failure.retryDelay
		// The empty name stands for every new branch, which may inherit the scope that an entry names.
		isDependent := slices.ContainsFunc(entry.Updates, func(update pushjournal.Update) bool {
			return isBlocked[blockedRef{entry.Repository, string(update.Ref)}] ||
				(update.OldTip.IsZero() && isBlocked[blockedRef{entry.Repository, ""}])
		})
		if !isWaiting && !isDependent {
			due = append(due, entry)
			continue
		}
		if failure.isDamaged {
			continue
		}
		for _, update := range entry.Updates {
			isBlocked[blockedRef{entry.Repository, string(update.Ref)}] = true
		}
		if entry.Scope != "" {
			isBlocked[blockedRef{entry.Repository, ""}] = true
		}
	}
	return due
}

func (s *Service) runReplayLoop() {
	s.Background.RunPeriodically(replayInterval, "replay provisional pushes", s.replayJournal)
}

// replayJournal replays the due entries in order while there is a majority.
func (s *Service) replayJournal() error {
	s.replay.startTime.Store(new(time.Now()))
	defer s.replay.startTime.Store(nil)
	defer s.pushers.Clear()
	for s.Evaluator.CanCommit() && s.Background.GetContext().Err() == nil {
		due := s.replay.selectDue(s.Journal.List())
		if len(due) == 0 {
			return nil
		}
		if err := s.replayAndRemove(due); err != nil {
			s.recordReplayFailure(due[0], err)
		}
	}
	s.replay.failures.Clear() // The loss of the majority may have caused them.
	s.reportRemoval()
	return nil
}

// reportRemoval logs the entries of a removed replica. It cannot hand them over, because no peer trusts its key any more.
func (s *Service) reportRemoval() {
	if !isRemovedReplica(s.GetStatus()) || time.Since(s.replay.removalReportTime) < removalReportInterval {
		return
	}
	for _, entry := range s.Journal.List() {
		s.replay.removalReportTime = time.Now()
		for _, update := range entry.Updates {
			s.Logger.Error(`a removed replica cannot replay a provisional push: stop it, and add the entries of its "provisional" `+
				"directory to that of a stopped member", "push", entry.ID, "repository", entry.Repository, "user", entry.User,
				"ref", string(update.Ref), "revision", update.NewTip.String())
		}
	}
}

// replayAndRemove replays due[0], and as many of the other entries as fit in its command.
func (s *Service) replayAndRemove(due []*pushjournal.Entry) error {
	resumeCollections, err := s.Objects.Collector.PostponeCollections(s.Background.GetContext())
	if err != nil {
		return err
	}
	defer resumeCollections()
	var replayed []*pushjournal.Entry
	// After a panic the entries go one at a time, so it recurs in the one that causes it.
	_ = panics.Catch(func() error {
		replayed = s.replayTogether(s.Background.GetContext(), due)
		return nil
	})
	if len(replayed) == 0 {
		replayed = due[:1]
		if err := panics.Catch(func() error { return s.replayEntry(s.Background.GetContext(), due[0]) }); err != nil {
			return err
		}
	}
	for _, entry := range replayed {
		for _, update := range entry.Updates {
			s.Objects.Git.RecordAcknowledgement(entry.Repository, string(update.Ref), update.NewTip)
		}
	}
	// Only the removal excludes provisional pushes: one that arrives after a second partition must not
	// wait for the replay. It may find an entry both committed and journaled, as after an unknown outcome.
	s.journalMutex.Lock()
	defer s.journalMutex.Unlock()
	if err := s.Journal.Remove(replayed...); err != nil {
		return err
	}
	for _, entry := range replayed {
		s.replay.failures.Delete(entry.ID)
	}
	return nil
}

// recordReplayFailure postpones entry, so that the entries which do not depend on it proceed.
func (s *Service) recordReplayFailure(entry *pushjournal.Entry, err error) {
	if !s.Evaluator.CanCommit() || s.Background.GetContext().Err() != nil {
		return
	}
	previous, _ := s.replay.getFailure(entry)
	failure := replayFailure{
		time:        time.Now(),
		retryDelay:  min(max(replayInterval, 2*previous.retryDelay), maxReplayRetryDelay),
		isSuspended: errors.Is(err, errTokenSuspended),
	}
	err = evaluation.ConvertError(err)
	message := "the replay of a provisional push failed and will be retried"
	if isPermanentRefusal(err) {
		failure.isDamaged, failure.retryDelay = true, damagedEntryDelay
		message = "a provisional push is damaged; its author must push it again"
	}
	s.Logger.Error(message, "push", entry.ID, "repository", entry.Repository, "user", entry.User, "error", err)
	s.replay.failures.Store(entry.ID, failure)
}

// waitForReplay returns once no entry of repository that isAwaited selects is due, or the replay cannot go on.
func (s *Service) waitForReplay(ctx context.Context, repository string, isAwaited func(*pushjournal.Entry) bool) {
	s.RestoreJournaledCommits(ctx, repository)
	isPending := func(entry *pushjournal.Entry) bool { return entry.Repository == repository && isAwaited(entry) }
	for slices.ContainsFunc(s.replay.selectDue(s.Journal.List()), isPending) && s.Evaluator.CanCommit() {
		if !timing.Sleep(ctx, replayPollInterval) {
			return
		}
	}
}

// WaitForShortReplay lets a fetch see this office's earlier pushes as committed.
func (s *Service) WaitForShortReplay(ctx context.Context, repository string) {
	s.waitForReplay(ctx, repository, func(*pushjournal.Entry) bool {
		startTime := s.replay.startTime.Load()
		return startTime == nil || time.Since(*startTime) < maxReplayWait
	})
}

// WaitForEarlierPushes orders a push after this office's provisional pushes to its branches.
// A new branch also waits for those that name a scope, which it may inherit, or whose name it clashes with.
//
// It refuses the push if one to the same branch cannot be replayed. This replica may advertise
// that push's tip, and the client could then not name the committed one.
func (s *Service) WaitForEarlierPushes(ctx context.Context, repository string, commands []gitproto.Command) error {
	if s.CountProvisionalPushes() > 0 {
		// Without a majority the push becomes provisional, which keeps the order too.
		if err := s.Evaluator.CompleteRecovery(ctx); err != nil && s.GetStatus().HasQuorum {
			return err
		}
	}
	sharesBranch := func(entry *pushjournal.Entry) bool {
		return slices.ContainsFunc(commands, func(command gitproto.Command) bool {
			return slices.ContainsFunc(entry.Updates, func(update pushjournal.Update) bool {
				return string(update.Ref) == refname.GetTarget(command)
			})
		})
	}
	s.waitForReplay(ctx, repository, func(entry *pushjournal.Entry) bool {
		return sharesBranch(entry) || slices.ContainsFunc(commands, func(command gitproto.Command) bool {
			return refname.IsBranchCreation(command) && affectsNewBranch(entry, command.Ref)
		})
	})
	failing := s.listFailingEntries(repository)
	// An entry that is left has failed, or depends on one that has.
	if len(failing) == 0 || !slices.ContainsFunc(s.Journal.List(), func(entry *pushjournal.Entry) bool {
		failure, _ := s.replay.getFailure(entry)
		return entry.Repository == repository && !failure.isDamaged && sharesBranch(entry)
	}) {
		return nil
	}
	return api.Refusef(
		api.CodeUnavailable,
		"%s\nNothing was changed. Push through another replica, or again once an admin has fixed the cause.",
		s.describeFailingEntry(failing[max(slices.IndexFunc(failing, sharesBranch), 0)]),
	)
}

func affectsNewBranch(entry *pushjournal.Entry, refName string) bool {
	return entry.Scope != "" || slices.ContainsFunc(entry.Updates, func(update pushjournal.Update) bool {
		return update.OldTip.IsZero() && push.AreRefsClashing(refName, string(update.Ref))
	})
}

// WaitForForkPoints orders a push after the whole replay if it creates a branch from a commit that is stored
// and not accepted. That may be a provisional one, whose branch then decides the new branch's scope.
func (s *Service) WaitForForkPoints(ctx context.Context, request evaluation.Request, commands []gitproto.Command, incoming *gitstore.Incoming) {
	if !slices.ContainsFunc(commands, refname.IsBranchCreation) || s.CountProvisionalPushes() == 0 {
		return
	}
	isIndependent := true
	err := s.Evaluator.ReadWithNeeds(ctx, request, func(current *evaluation.Session) error {
		rules, objects, err := current.OpenRules(incoming)
		if err != nil {
			return err
		}
		added, err := push.ListNewObjects(objects, rules, push.ListNewTips(commands))
		isIndependent = !slices.ContainsFunc(added.IDs, objects.Repository.HasObject)
		return err
	})
	if err != nil || !isIndependent {
		s.waitForReplay(ctx, request.Repository, func(*pushjournal.Entry) bool { return true })
	}
}

// listFailingEntries returns the entries of repository whose last replay failed for a cause that an admin can fix.
func (s *Service) listFailingEntries(repository string) []*pushjournal.Entry {
	return slices.DeleteFunc(s.Journal.List(), func(entry *pushjournal.Entry) bool {
		failure, hasFailed := s.replay.getFailure(entry)
		return entry.Repository != repository || !hasFailed || failure.isDamaged || !s.Evaluator.CanCommit()
	})
}

// describeFailingEntry leaves out the error, whose text may contain server paths.
func (s *Service) describeFailingEntry(entry *pushjournal.Entry) string {
	if failure, _ := s.replay.getFailure(entry); failure.isSuspended {
		return fmt.Sprintf("The provisional push of %s to %s waits at replica %s, because its token is suspended. "+
			"An admin revokes the token, or runs:  causald user resume %[1]s",
			entry.User, explain.FormatName(state.GetBranchName(string(entry.Updates[0].Ref))), s.GetStatus().Name)
	}
	return fmt.Sprintf("Replica %s failed to replay the provisional push of %s to %s, and keeps trying. "+
		"Its log has the cause, under push id %s.",
		s.GetStatus().Name, entry.User, explain.FormatName(state.GetBranchName(string(entry.Updates[0].Ref))), entry.ID)
}
