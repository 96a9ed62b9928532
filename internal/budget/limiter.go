package budget

import (
	"container/list"
	"context"
	"sync"
	"time"

	"causal.example/causal/api"
)

const (
	// maxWaitingCount bounds a Limiter's queue, and maxUserWaitingCount one user's part of it.
	maxWaitingCount     = 20_000
	maxUserWaitingCount = 4096

	minRetryDelay = time.Second
	maxRetryDelay = time.Minute
)

// Limits configures a Limiter.
type Limits struct {
	// Name completes "the limit for ..." in refusals, and labels metrics.
	Name string
	// SlotCount is the number of slots, and UserSlotCount the number that one user may hold.
	SlotCount, UserSlotCount int
}

// Limiter is a counting semaphore that is fair among users. A free slot goes to the
// waiting user who holds the fewest, and users who hold equally many take turns.
// The user "" stands for all unauthenticated callers, so UserSlotCount does not apply to it.
//
// Invariant: while a slot is free, every waiting user holds UserSlotCount slots.
type Limiter struct {
	limits Limits

	mutex      sync.Mutex
	statistics Statistics
	heldCounts map[string]int
	queues     map[string]*userQueue
	// turns has the values of queues, least recently served first.
	turns list.List
}

// Statistics describes the load on a Limiter.
type Statistics struct {
	Limits
	HeldCount, WaitingCount      int
	AdmissionCount, RefusalCount uint64
}

// userQueue holds one user's waiters in order of arrival.
type userQueue struct {
	user string
	turn *list.Element
	// waiters has one chan struct{} per request, which is closed when it has a slot.
	waiters list.List
}

// NewLimiter returns a Limiter whose slots are all free.
func NewLimiter(limits Limits) *Limiter {
	return &Limiter{
		limits: limits, statistics: Statistics{Limits: limits},
		heldCounts: map[string]int{}, queues: map[string]*userQueue{},
	}
}

// Acquire takes a slot for user. After timeout, or if the queue is full, it returns
// an *api.Refusal with a retry time. After success, call Release.
func (l *Limiter) Acquire(ctx context.Context, user string, timeout time.Duration) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.statistics.HeldCount < l.limits.SlotCount && !l.isAtUserLimit(user) {
		l.takeSlot(user)
		return nil
	}
	if l.statistics.WaitingCount >= maxWaitingCount || l.countWaiters(user) >= maxUserWaitingCount {
		return l.refuse(user)
	}
	granted := make(chan struct{})
	queue, waiter := l.enqueue(user, granted)
	l.mutex.Unlock()
	resume := Pause(ctx)
	select {
	case <-granted:
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	resume()
	l.mutex.Lock()
	select {
	case <-granted:
		return nil
	default:
	}
	l.dequeue(queue, waiter)
	if err := ctx.Err(); err != nil {
		return err
	}
	return l.refuse(user)
}

// Release frees a slot that user holds.
func (l *Limiter) Release(user string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.statistics.HeldCount--
	l.heldCounts[user]--
	if l.heldCounts[user] == 0 {
		delete(l.heldCounts, user)
	}
	l.admitWaiter()
}

// setSlotCount changes the number of slots. Requests above a lower count keep theirs.
func (l *Limiter) setSlotCount(slotCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.limits.SlotCount, l.statistics.SlotCount = slotCount, slotCount
	for l.admitWaiter() {
	}
}

// admitWaiter gives a free slot to the next waiter, and reports whether there were both.
func (l *Limiter) admitWaiter() bool {
	if l.statistics.HeldCount >= l.limits.SlotCount {
		return false
	}
	next := l.selectQueue()
	if next == nil {
		return false
	}
	l.takeSlot(next.user)
	l.turns.MoveToBack(next.turn)
	waiter := next.waiters.Front()
	close(waiter.Value.(chan struct{}))
	l.dequeue(next, waiter)
	return true
}

// GetStatistics returns the current load.
func (l *Limiter) GetStatistics() Statistics {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.statistics
}

func (l *Limiter) isAtUserLimit(user string) bool {
	return user != "" && l.heldCounts[user] >= l.limits.UserSlotCount
}

func (l *Limiter) takeSlot(user string) {
	l.statistics.AdmissionCount++
	l.statistics.HeldCount++
	l.heldCounts[user]++
}

func (l *Limiter) countWaiters(user string) int {
	if queue := l.queues[user]; queue != nil {
		return queue.waiters.Len()
	}
	return 0
}

func (l *Limiter) enqueue(user string, granted chan struct{}) (queue *userQueue, waiter *list.Element) {
	queue = l.queues[user]
	if queue == nil {
		queue = &userQueue{user: user}
		queue.turn = l.turns.PushBack(queue)
		l.queues[user] = queue
	}
	l.statistics.WaitingCount++
	return queue, queue.waiters.PushBack(granted)
}

func (l *Limiter) dequeue(queue *userQueue, waiter *list.Element) {
	l.statistics.WaitingCount--
	queue.waiters.Remove(waiter)
	if queue.waiters.Len() == 0 {
		l.turns.Remove(queue.turn)
		delete(l.queues, queue.user)
	}
}

// selectQueue returns the queue that gets the next slot, or nil. It passes
// only users who hold a slot, so it takes at most SlotCount steps.
func (l *Limiter) selectQueue() (selected *userQueue) {
	for turn := l.turns.Front(); turn != nil; turn = turn.Next() {
		queue := turn.Value.(*userQueue)
		heldCount := l.heldCounts[queue.user]
		if heldCount == 0 {
			return queue
		}
		if !l.isAtUserLimit(queue.user) && (selected == nil || heldCount < l.heldCounts[selected.user]) {
			selected = queue
		}
	}
	return selected
}

// refuse asks for a delay that grows with the queue: minRetryDelay for each round of waiters.
func (l *Limiter) refuse(user string) *api.Refusal {
	l.statistics.RefusalCount++
	cause, roundCount := "This replica is at its", l.statistics.WaitingCount/l.limits.SlotCount
	if l.isAtUserLimit(user) {
		cause, roundCount = "Your other requests are at one user's", l.countWaiters(user)/l.limits.UserSlotCount
	}
	delay := min(time.Duration(1+roundCount)*minRetryDelay, maxRetryDelay)
	refusal := api.Refusef(api.CodeUnavailable, "%s limit for %s. Nothing was changed. "+api.RetryAfterFormat,
		cause, l.limits.Name, int(delay.Seconds()))
	refusal.RetryAfterSeconds = int(delay.Seconds())
	return refusal
}
