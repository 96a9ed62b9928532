package repo

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/filekey"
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
// and waits a few seconds at most for their turn.
func (s *Service) WaitInQueue(ctx context.Context, request Request, body api.QueueRequest) (api.QueueReply, error) {
	paths, err := cleanPaths(body.Paths)
	if err != nil {
		return api.QueueReply{}, err
	}
	pollID, files, isRenewal := rand.Uint64(), make([]state.FileID, len(paths)), false
	evaluate := func(current *session) error {
		branch, err := current.findBranch(getBranchRef(body.Branch))
		if err != nil {
			return err
		}
		now := time.Now()
		for index, path := range paths {
			files[index], _ = current.findLockRecord(state.FileID{Repository: request.Repository, Scope: branch.Scope, Key: filekey.FromPath(path)})
			if body.Leave {
				current.leaveQueue(files[index], now)
			}
		}
		if body.Leave {
			return nil
		}
		if err := current.checkWaitQuota(files); err != nil {
			return err
		}
		isRenewal = current.isWaitingForAll(files, now)
		current.joinQueues(files, now, pollID)
		return nil
	}
	if body.Leave {
		return api.QueueReply{}, s.update(ctx, request, state.RoleWrite, evaluate)
	}
	err = s.runWithReservation(ctx, request, state.ResourceWaits, paths, func(request Request) error {
		return s.update(ctx, request, state.RoleWrite, evaluate)
	})
	// A join that outlasted its client may have replaced the renewal of a later poll, so it keeps its lease.
	if err != nil || ctx.Err() != nil {
		return api.QueueReply{}, err
	}
	if err := s.leaveWaitCycle(ctx, request, files, isRenewal); err != nil {
		return api.QueueReply{}, err
	}
	reply, err := s.waitForTurn(ctx, request, files)
	if ctx.Err() != nil {
		err = s.update(s.ctx, request, state.RoleWrite, func(current *session) error {
			current.shortenLease(files, pollID)
			return nil
		})
	}
	return reply, err
}

// isLapsed also counts a deadline that is too far away, which came from a wrong clock.
func isLapsed(reader state.Reader, waiter state.Waiter, now time.Time) bool {
	deadline := waiter.Deadline
	if lease, exists := state.QueueLeaseKey(waiter.LeaseID).Get(reader); exists {
		deadline = lease.Deadline
	}
	return deadline.Before(now) || deadline.After(now.Add(4*QueueLease))
}

// listLiveWaiters returns a copy of the queue without lapsed entries.
func (s *session) listLiveWaiters(id state.FileID, now time.Time) []state.Waiter {
	queue, _ := id.Queue().Get(s.reader)
	return slices.DeleteFunc(slices.Clone(queue.Waiters), func(waiter state.Waiter) bool { return isLapsed(s.reader, waiter, now) })
}

// requireLiveWaiters is listLiveWaiters that adds the queue and the lapsed leases to the
// read set, so that no command overtakes a waiter whose entry or renewal its view lacks.
func (s *session) requireLiveWaiters(id state.FileID, now time.Time) []state.Waiter {
	queue, _ := id.Queue().Get(s.txn)
	return slices.DeleteFunc(slices.Clone(queue.Waiters), func(waiter state.Waiter) bool {
		return isLapsed(s.reader, waiter, now) && isLapsed(s.txn, waiter, now)
	})
}

// writeQueue writes nothing if the queue already consists of waiters.
func (s *session) writeQueue(id state.FileID, waiters []state.Waiter) {
	switch queue, _ := id.Queue().Get(s.reader); {
	case slices.Equal(queue.Waiters, waiters):
	case len(waiters) == 0:
		id.Queue().Delete(s.txn)
	default:
		id.Queue().Put(s.txn, state.Queue{Waiters: waiters})
	}
}

func (s *session) isCaller(waiter state.Waiter) bool { return waiter.User == s.request.Caller.Name }

// getLeaseID identifies the caller's wait for files, which are in one scope and in any order.
func (s *session) getLeaseID(files []state.FileID) string {
	return computeLeaseID(s.request.Caller.Name, files)
}

func computeLeaseID(user string, files []state.FileID) string {
	const idSize = 12
	keys := make([]string, len(files))
	for index, id := range files {
		keys[index] = string(id.Key)
	}
	slices.Sort(keys)
	parts := append([]string{files[0].Repository, files[0].Scope, user}, keys...)
	hash := sha256.Sum256([]byte(strings.Join(parts, "\x00")))
	return base64.RawStdEncoding.EncodeToString(hash[:idSize])
}

// joinQueues gives the caller one ticket in the queues of all files, so overlapping waits cannot deadlock.
func (s *session) joinQueues(files []state.FileID, now time.Time, pollID uint64) {
	entry := state.Waiter{User: s.request.Caller.Name, Ticket: s.selectTicket(files, now), LeaseID: s.getLeaseID(files)}
	for _, id := range files {
		waiters := slices.DeleteFunc(s.requireLiveWaiters(id, now), s.isCaller)
		index, _ := slices.BinarySearchFunc(waiters, entry, func(left, right state.Waiter) int {
			return cmp.Or(cmp.Compare(left.Ticket, right.Ticket), cmp.Compare(left.User, right.User))
		})
		s.writeQueue(id, slices.Insert(waiters, index, entry))
	}
	state.QueueLeaseKey(entry.LeaseID).Put(s.txn, state.QueueLease{Deadline: now.Add(QueueLease), PollID: pollID})
}

// selectTicket returns the earliest ticket with which the caller overtakes nobody: their latest one,
// or a new one if they neither hold nor wait for one of files.
func (s *session) selectTicket(files []state.FileID, now time.Time) uint64 {
	var ownTicket uint64
	lastTicket, isComplete := s.view.GetSequence(), true
	for _, id := range files {
		waiters := s.listLiveWaiters(id, now)
		if len(waiters) > 0 {
			lastTicket = max(lastTicket, waiters[len(waiters)-1].Ticket)
		}
		if index := slices.IndexFunc(waiters, s.isCaller); index >= 0 {
			ownTicket = max(ownTicket, waiters[index].Ticket)
		} else if isComplete {
			file, _ := id.Record().Get(s.reader)
			isComplete = file.Lock != nil && file.Lock.Holder == s.request.Caller.Name
		}
	}
	if isComplete && ownTicket != 0 {
		return ownTicket
	}
	return lastTicket + 1
}

// shortenLease changes the lease of a poll whose client is gone, unless a later poll has renewed it.
func (s *session) shortenLease(files []state.FileID, pollID uint64) {
	key, deadline := state.QueueLeaseKey(s.getLeaseID(files)), time.Now().Add(disconnectedLease)
	if lease, _ := key.Get(s.txn); lease.PollID == pollID && lease.Deadline.After(deadline) {
		key.Put(s.txn, state.QueueLease{Deadline: deadline, PollID: pollID})
	}
}

// leaveQueue removes the caller's entry and any that have lapsed.
func (s *session) leaveQueue(id state.FileID, now time.Time) {
	if _, exists := id.Queue().Get(s.txn); exists {
		s.writeQueue(id, slices.DeleteFunc(s.requireLiveWaiters(id, now), s.isCaller))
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
		reply.WaitersAhead = max(reply.WaitersAhead, len(s.listWaitersAhead(id, now)))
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
