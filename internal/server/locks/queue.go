package locks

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
	"causal.example/causal/internal/server/access"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/input"
	"causal.example/causal/internal/server/quota"
	"causal.example/causal/internal/server/refname"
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
func (s *Service) WaitInQueue(ctx context.Context, request evaluation.Request, body api.QueueRequest) (api.QueueReply, error) {
	paths, err := input.CleanPaths(body.Paths)
	if err != nil {
		return api.QueueReply{}, err
	}
	pollID, files, isRenewal := rand.Uint64(), make([]state.FileID, len(paths)), false
	evaluate := func(current *evaluation.Session) error {
		branch, err := current.FindBranch(refname.GetBranchRef(body.Branch))
		if err != nil {
			return err
		}
		now := time.Now()
		for index, path := range paths {
			files[index], _ = current.FindLockRecord(state.FileID{Repository: request.Repository, Scope: branch.Scope, Key: filekey.FromPath(path)})
			if body.Leave {
				leaveQueue(current, files[index], now)
			} else if refusal := access.CheckLock(current, body.Branch, path); refusal != nil {
				return refusal
			}
		}
		if body.Leave {
			return nil
		}
		if err := checkWaitQuota(current, files); err != nil {
			return err
		}
		isRenewal = isWaitingForAll(current, files, now)
		joinQueues(current, files, now, pollID)
		return nil
	}
	if body.Leave {
		return api.QueueReply{}, s.Evaluator.Update(ctx, request, state.RoleWrite, evaluate)
	}
	err = s.Reservations.RunWithReservation(ctx, request, state.ResourceWaits, paths, func(request evaluation.Request) error {
		return s.Evaluator.Update(ctx, request, state.RoleWrite, evaluate)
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
		err = s.Evaluator.Update(s.Background.GetContext(), request, state.RoleWrite, func(current *evaluation.Session) error {
			shortenLease(current, files, pollID)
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
func listLiveWaiters(current *evaluation.Session, id state.FileID, now time.Time) []state.Waiter {
	queue, _ := id.Queue().Get(current.Reader)
	return slices.DeleteFunc(slices.Clone(queue.Waiters), func(waiter state.Waiter) bool { return isLapsed(current.Reader, waiter, now) })
}

// requireLiveWaiters is listLiveWaiters that adds the queue and the lapsed leases to the
// read set, so that no command overtakes a waiter whose entry or renewal its view lacks.
func requireLiveWaiters(current *evaluation.Session, id state.FileID, now time.Time) []state.Waiter {
	queue, _ := id.Queue().Get(current.Txn)
	return slices.DeleteFunc(slices.Clone(queue.Waiters), func(waiter state.Waiter) bool {
		return isLapsed(current.Reader, waiter, now) && isLapsed(current.Txn, waiter, now)
	})
}

// writeQueue writes nothing if the queue already consists of waiters.
func writeQueue(current *evaluation.Session, id state.FileID, waiters []state.Waiter) {
	switch queue, _ := id.Queue().Get(current.Reader); {
	case slices.Equal(queue.Waiters, waiters):
	case len(waiters) == 0:
		id.Queue().Delete(current.Txn)
	default:
		id.Queue().Put(current.Txn, state.Queue{Waiters: waiters})
	}
}

// getLeaseID identifies the caller's wait for files, which are in one scope and in any order.
func getLeaseID(current *evaluation.Session, files []state.FileID) string {
	return computeLeaseID(current.Request.Caller.Name, files)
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
func joinQueues(current *evaluation.Session, files []state.FileID, now time.Time, pollID uint64) {
	entry := state.Waiter{User: current.Request.Caller.Name, Ticket: selectTicket(current, files, now), LeaseID: getLeaseID(current, files)}
	for _, id := range files {
		waiters := slices.DeleteFunc(requireLiveWaiters(current, id, now), matchCaller(current))
		index, _ := slices.BinarySearchFunc(waiters, entry, func(left, right state.Waiter) int {
			return cmp.Or(cmp.Compare(left.Ticket, right.Ticket), cmp.Compare(left.User, right.User))
		})
		writeQueue(current, id, slices.Insert(waiters, index, entry))
	}
	state.QueueLeaseKey(entry.LeaseID).Put(current.Txn, state.QueueLease{Deadline: now.Add(QueueLease), PollID: pollID})
}

// selectTicket returns the earliest ticket with which the caller overtakes nobody: their latest one,
// or a new one if they neither hold nor wait for one of files.
func selectTicket(current *evaluation.Session, files []state.FileID, now time.Time) uint64 {
	var ownTicket uint64
	var unqueued []state.FileID
	lastTicket := current.View.GetSequence()
	for _, id := range files {
		waiters := listLiveWaiters(current, id, now)
		if len(waiters) > 0 {
			lastTicket = max(lastTicket, waiters[len(waiters)-1].Ticket)
		}
		if index := slices.IndexFunc(waiters, matchCaller(current)); index >= 0 {
			ownTicket = max(ownTicket, waiters[index].Ticket)
		} else {
			unqueued = append(unqueued, id)
		}
	}
	isNotHeld := func(id state.FileID) bool {
		file, _ := id.Record().Get(current.Txn)
		return file.Lock == nil || file.Lock.Holder != current.Request.Caller.Name
	}
	if ownTicket == 0 || slices.ContainsFunc(unqueued, isNotHeld) {
		return lastTicket + 1
	}
	return ownTicket
}

// shortenLease changes the lease of a poll whose client is gone, unless a later poll has renewed it.
func shortenLease(current *evaluation.Session, files []state.FileID, pollID uint64) {
	key, deadline := state.QueueLeaseKey(getLeaseID(current, files)), time.Now().Add(disconnectedLease)
	if lease, _ := key.Get(current.Txn); lease.PollID == pollID && lease.Deadline.After(deadline) {
		key.Put(current.Txn, state.QueueLease{Deadline: deadline, PollID: pollID})
	}
}

// leaveQueue removes the caller's entry and any that have lapsed.
func leaveQueue(current *evaluation.Session, id state.FileID, now time.Time) {
	if _, exists := id.Queue().Get(current.Txn); exists {
		writeQueue(current, id, slices.DeleteFunc(requireLiveWaiters(current, id, now), matchCaller(current)))
	}
}

func (s *Service) waitForTurn(ctx context.Context, request evaluation.Request, files []state.FileID) (reply api.QueueReply, err error) {
	changed, stopWatching := s.watchers.watch(files)
	defer stopWatching()
	pollEnd := time.After(queuePollTime)
	for {
		err = s.Database.Read(func(view *state.View) error {
			reply = getQueueStanding(s.Evaluator.NewSession(ctx, request, view), files)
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

func getQueueStanding(current *evaluation.Session, files []state.FileID) api.QueueReply {
	var reply api.QueueReply
	now := time.Now()
	for _, id := range files {
		file, _ := id.Record().Get(current.Reader)
		if file.Lock != nil && file.Lock.Holder == current.Request.Caller.Name {
			continue
		}
		reply.WaitersAhead = max(reply.WaitersAhead, len(listWaitersAhead(current, id, now)))
		if reply.Lock == nil {
			reply.Lock = file.RenderLock(id.Scope)
		}
		if reply.Lock == nil {
			reply.Lock = findForeignSidecarLock(current, id)
		}
	}
	reply.IsTurn = reply.Lock == nil && reply.WaitersAhead == 0
	return reply
}

// findForeignSidecarLock returns another user's lock of a sidecar of id, which prevents the grant of id, or nil.
func findForeignSidecarLock(current *evaluation.Session, id state.FileID) *api.Lock {
	if id.SidecarChange().GetVersion(current.Reader) == 0 {
		return nil
	}
	for _, id.Key = range filekey.ListGroupKeys(id.Key)[1:] {
		if file, _ := id.Record().Get(current.Reader); file.Lock != nil && file.Lock.Holder != current.Request.Caller.Name {
			return file.RenderLock(id.Scope)
		}
	}
	return nil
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

// matchCaller returns the predicate that selects the entries of the caller of current.
func matchCaller(current *evaluation.Session) func(state.Waiter) bool {
	return func(waiter state.Waiter) bool { return waiter.User == current.Request.Caller.Name }
}

// checkWaitQuota counts the files in whose queues the caller has no entry, live or lapsed.
func checkWaitQuota(current *evaluation.Session, files []state.FileID) error {
	var added state.Usage
	isCounted := map[state.FileID]bool{}
	for _, id := range files {
		if queue, _ := id.Queue().Get(current.Reader); !isCounted[id] && !slices.ContainsFunc(queue.Waiters, matchCaller(current)) {
			added, isCounted[id] = added.Add(state.GetPathUsage(string(id.Key)), 1), true
		}
	}
	return quota.Check(current, state.ResourceWaits, added)
}
