package repo

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/storage/state"
)

// The queues are replicated, so a waiter keeps their turn across replicas and
// failovers. Their deadlines use the replicas' clocks, which therefore affect
// fairness and never who holds a lock.
const (
	// QueueLease is how long a queue entry lasts after its last poll.
	QueueLease = 12 * time.Second
	// disconnectedLease is how long it lasts after that poll's connection closed. It
	// lets a client that fails over keep its position.
	disconnectedLease = 3 * time.Second
	// queuePollTime is the longest wait of one poll.
	queuePollTime = 4 * time.Second
	// queueLapseInterval is how often a poll looks for entries that have lapsed.
	queueLapseInterval = 500 * time.Millisecond
	// maxMatchedChangeCount is the size of an event above which all polls may be woken.
	maxMatchedChangeCount = 2000
)

// WaitInQueue joins or renews the caller's entries in the queues of body.Paths,
// and waits a few seconds at most for their turn. One command joins all the
// queues, so overlapping requests are in the same order in each and cannot deadlock.
func (s *Service) WaitInQueue(ctx context.Context, request Request, body api.QueueRequest) (api.QueueReply, error) {
	paths, err := cleanPaths(body.Paths)
	if err != nil {
		return api.QueueReply{}, err
	}
	pollID := rand.Uint64()
	files, err := s.updateQueues(ctx, request, body.Branch, paths, func(current *session, id state.FileID, now time.Time) {
		if body.Leave {
			current.leaveQueue(id, now)
		} else {
			current.joinQueue(id, now, pollID)
		}
	})
	// A join that outlasted its client may have replaced the renewal of a later poll, so it keeps its lease.
	if err != nil || body.Leave || ctx.Err() != nil {
		return api.QueueReply{}, err
	}
	reply, err := s.waitForTurn(ctx, request, files)
	if ctx.Err() != nil {
		_, err = s.updateQueues(s.ctx, request, body.Branch, paths, func(current *session, id state.FileID, now time.Time) {
			current.shortenLease(id, now, pollID)
		})
	}
	return reply, err
}

// updateQueues calls edit for each of paths, in one command.
func (s *Service) updateQueues(ctx context.Context, request Request, branchName string, paths []string,
	edit func(current *session, id state.FileID, now time.Time),
) ([]state.FileID, error) {
	files := make([]state.FileID, len(paths))
	err := s.update(ctx, request, state.RoleWrite, func(current *session) error {
		branch, err := current.findBranch(getBranchRef(branchName))
		if err != nil {
			return err
		}
		now := time.Now()
		for index, path := range paths {
			files[index] = state.FileID{Repository: request.Repository, Scope: branch.Scope, Key: filekey.FromPath(path)}
			edit(current, files[index], now)
		}
		return nil
	})
	return files, err
}

// listLiveWaiters returns a copy of the queue without lapsed entries. A deadline
// that is too far away came from a wrong clock, and counts as lapsed too.
func (s *session) listLiveWaiters(id state.FileID, now time.Time) []state.Waiter {
	queue, _ := id.Queue().Get(s.reader)
	return slices.DeleteFunc(slices.Clone(queue.Waiters), func(waiter state.Waiter) bool {
		return waiter.Deadline.Before(now) || waiter.Deadline.After(now.Add(4*QueueLease))
	})
}

func (s *session) isCaller(waiter state.Waiter) bool { return waiter.User == s.request.Caller.Name }

func (s *session) joinQueue(id state.FileID, now time.Time, pollID uint64) {
	id.Queue().Require(s.txn)
	waiters := s.listLiveWaiters(id, now)
	entry := state.Waiter{User: s.request.Caller.Name, Deadline: now.Add(QueueLease), PollID: pollID}
	if index := slices.IndexFunc(waiters, s.isCaller); index >= 0 {
		waiters[index] = entry
	} else {
		waiters = append(waiters, entry)
	}
	id.Queue().Put(s.txn, state.Queue{Waiters: waiters})
}

// shortenLease changes the entry of a poll whose client is gone, unless a later poll has renewed it.
func (s *session) shortenLease(id state.FileID, now time.Time, pollID uint64) {
	id.Queue().Require(s.txn)
	waiters, deadline := s.listLiveWaiters(id, now), now.Add(disconnectedLease)
	if index := slices.IndexFunc(waiters, s.isCaller); index >= 0 && waiters[index].PollID == pollID && waiters[index].Deadline.After(deadline) {
		waiters[index].Deadline = deadline
		id.Queue().Put(s.txn, state.Queue{Waiters: waiters})
	}
}

// leaveQueue removes the caller's entry and any that have lapsed. It adds the queue to the read
// set even if it writes nothing, so that a grant cannot overtake a waiter whom its view lacks.
func (s *session) leaveQueue(id state.FileID, now time.Time) {
	queue, exists := id.Queue().Get(s.txn)
	if !exists {
		return
	}
	waiters := slices.DeleteFunc(s.listLiveWaiters(id, now), s.isCaller)
	if len(waiters) == len(queue.Waiters) {
		return
	}
	if len(waiters) == 0 {
		id.Queue().Delete(s.txn)
	} else {
		id.Queue().Put(s.txn, state.Queue{Waiters: waiters})
	}
}

func (s *Service) waitForTurn(ctx context.Context, request Request, files []state.FileID) (reply api.QueueReply, err error) {
	changed, stopWatching := s.watchers.watch(files)
	defer stopWatching()
	pollEnd := time.After(queuePollTime)
	for {
		err = s.database.Read(func(view *state.View) error {
			reply = s.newSession(ctx, request, view).getQueueStanding(files)
			return nil
		})
		if err != nil || reply.IsTurn {
			return reply, err
		}
		select {
		case <-changed:
		case <-time.After(queueLapseInterval):
		case <-pollEnd:
			return reply, nil
		case <-ctx.Done():
			return reply, nil
		}
	}
}

func (s *session) getQueueStanding(files []state.FileID) api.QueueReply {
	var reply api.QueueReply
	now := time.Now()
	for _, id := range files {
		file, _ := id.Record().Get(s.reader)
		if file.Lock != nil && file.Lock.Holder == s.request.Caller.Name {
			continue
		}
		waiters := s.listLiveWaiters(id, now)
		if index := slices.IndexFunc(waiters, s.isCaller); index >= 0 {
			waiters = waiters[:index]
		}
		reply.WaitersAhead = max(reply.WaitersAhead, len(waiters))
		if reply.Lock == nil {
			reply.Lock = file.RenderLock(id.Scope)
		}
	}
	reply.IsTurn = reply.Lock == nil && reply.WaitersAhead == 0
	return reply
}

// fileWatchers wakes polls when the lock or the queue of one of their files changes.
type fileWatchers struct {
	mutex    sync.Mutex
	channels map[state.FileID][]chan struct{}
}

func (w *fileWatchers) watch(files []state.FileID) (changed <-chan struct{}, stop func()) {
	channel := make(chan struct{}, 1)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.channels == nil {
		w.channels = map[state.FileID][]chan struct{}{}
	}
	for _, id := range files {
		w.channels[id] = append(w.channels[id], channel)
	}
	return channel, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		for _, id := range files {
			w.channels[id] = slices.DeleteFunc(w.channels[id], func(other chan struct{}) bool { return other == channel })
			if len(w.channels[id]) == 0 {
				delete(w.channels, id)
			}
		}
	}
}

func (w *fileWatchers) notify(event *state.Event) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.channels) == 0 {
		return
	}
	// Apply waits for this call, and a poll that is woken in vain only reads its files again.
	if changeCount := len(event.Files) + len(event.Queues); changeCount > max(maxMatchedChangeCount, len(w.channels)) {
		for id := range w.channels {
			w.wake(id)
		}
		return
	}
	for _, file := range event.Files {
		w.wake(file.FileID)
	}
	for _, id := range event.Queues {
		w.wake(id)
	}
}

func (w *fileWatchers) wake(id state.FileID) {
	for _, channel := range w.channels[id] {
		select {
		case channel <- struct{}{}:
		default:
		}
	}
}
