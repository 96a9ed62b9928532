package workload

import (
	"context"
	"fmt"
	"sync"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/faults/history"
)

const (
	// waiterCount is the length of the queue in one round.
	waiterCount = 3
	// pollTimeout exceeds the time for which a replica holds a poll.
	pollTimeout = 7 * time.Second
	// renewalInterval is the time between the polls of a waiter whose turn it is.
	renewalInterval = time.Second
	// roundTimeout ends a round whose lock was granted with an unknown outcome, and so is never released.
	roundTimeout = 30 * time.Second
	// firstQueueSessionNumber separates the random choices of the waiters from those of all other sessions.
	firstQueueSessionNumber = 1 << 20
)

func formatQueuePath(generation int) string { return fmt.Sprintf("queue/%04d.bin", generation) }

// pollQueue polls the queue of a file once.
func (s *session) pollQueue(ctx context.Context, branch *branch, filePath string) *history.Operation {
	template := history.Operation{Kind: history.KindQueue, Branch: branch.name, Files: newFiles(filePath)}
	return s.attempt(ctx, request{template, func(ctx context.Context, operation *history.Operation) error {
		reply, err := s.getClient().WaitInQueue(ctx, api.QueueRequest{Branch: branch.name, Paths: []string{filePath}})
		operation.IsTurn, operation.WaitersAhead = reply.IsTurn, reply.WaitersAhead
		setLock(&operation.Files[0], reply.Lock)
		return err
	}})
}

func (s *session) leaveQueue(ctx context.Context, branch *branch, filePath string) {
	template := history.Operation{Kind: history.KindLeave, Branch: branch.name, Files: newFiles(filePath)}
	s.attempt(ctx, request{template, func(ctx context.Context, _ *history.Operation) error {
		_, err := s.getClient().WaitInQueue(ctx, api.QueueRequest{Branch: branch.name, Paths: []string{filePath}, Leave: true})
		return err
	}})
}

// queueRound is the queue of one file. Each waiter joins after the previous one has
// had a reply, so that the history shows their order, and all requests go to random replicas.
type queueRound struct {
	path  string
	trunk *branch
	// isOver reports that the waiters must leave.
	isOver func() bool
	// filled is closed when the last waiter has joined. The first one does not lock before that.
	filled chan struct{}
}

// runQueueRounds starts a round every generationDuration until isStopped. The last of users never joins a queue.
func (w *Workload) runQueueRounds(ctx context.Context, users []*user, isStopped func() bool) {
	var rounds sync.WaitGroup
	defer rounds.Wait()
	for index := 0; !isStopped(); index++ {
		sessions := make([]*session, len(users))
		for userIndex, user := range users {
			sessions[userIndex] = w.newSession(user, api.DefaultScope, firstQueueSessionNumber+index*len(users)+userIndex)
			sessions[userIndex].attemptTimeout = pollTimeout
		}
		deadline := time.Now().Add(roundTimeout)
		round := &queueRound{
			path: formatQueuePath(index % w.generationCount), trunk: &branch{name: api.DefaultBranch, tip: w.root},
			isOver: func() bool { return isStopped() || time.Now().After(deadline) }, filled: make(chan struct{}),
		}
		rounds.Go(func() { round.run(ctx, sessions[:waiterCount], sessions[waiterCount]) })
		_ = load.Sleep(ctx, generationDuration) // isStopped reports that ctx has ended.
	}
}

// run has outsider, who is in no queue, request the lock right after each join and at the end.
func (r *queueRound) run(ctx context.Context, waiters []*session, outsider *session) {
	var group sync.WaitGroup
	for _, waiter := range waiters {
		joined := make(chan struct{})
		group.Go(func() { r.waitAndLock(ctx, waiter, sync.OnceFunc(func() { close(joined) })) })
		<-joined
		r.lockAndRelease(ctx, outsider)
	}
	close(r.filled)
	group.Wait()
	r.lockAndRelease(ctx, outsider)
}

// waitAndLock polls until the waiter has had the lock. It calls onJoined after each answered poll, and when it returns.
func (r *queueRound) waitAndLock(ctx context.Context, waiter *session, onJoined func()) {
	defer onJoined()
	// Some waiters vanish at their turn, as a sleeping laptop does, and their entries must lapse.
	isVanishing := waiter.isDrawn(0.1)
	for !r.isOver() {
		waiter.replicaIndex = waiter.random.IntN(len(waiter.replicas))
		poll := waiter.pollQueue(ctx, r.trunk, r.path)
		if poll.Code != history.Accepted {
			_ = load.Sleep(ctx, maxThinkTime) // r.isOver reports that ctx has ended.
			continue
		}
		onJoined()
		if poll.IsTurn && !r.waitUntilFilled() {
			continue
		}
		// A waiter whose turn it is not requests the lock too.
		if poll.IsTurn && isVanishing || r.lockAndRelease(ctx, waiter) {
			return
		}
	}
	waiter.leaveQueue(ctx, r.trunk, r.path)
}

// waitUntilFilled reports whether the last waiter joins within renewalInterval.
func (r *queueRound) waitUntilFilled() bool {
	select {
	case <-r.filled:
		return true
	case <-time.After(renewalInterval):
		return false
	}
}

func (r *queueRound) lockAndRelease(ctx context.Context, s *session) (isGranted bool) {
	s.replicaIndex = s.random.IntN(len(s.replicas))
	grant := s.perform(ctx, s.newLockRequest(r.trunk, r.path))
	if grant.Code == history.Accepted {
		s.perform(ctx, s.newReleaseRequest(grant.Files...))
	}
	return grant.Code == history.Accepted
}
