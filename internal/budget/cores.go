package budget

import (
	"context"
	"sync"
	"time"
)

const (
	// timeSlice is how long a core stays unavailable to other users. See invariant 2.
	timeSlice = 25 * time.Millisecond
	// maxResumeWait bounds the wait for a core after a Pause. The request may hold a
	// mutex for which its user's other requests wait inside Compute, so it then runs without one.
	maxResumeWait = time.Second
)

// Compute calls work on one of the budget's cores. It returns an *api.Refusal with a retry time if
// none becomes free. Calls may nest, and the goroutines of one request share one core.
//
// The caller must hold no mutex that other users' requests need.
func Compute(ctx context.Context, work func() error) error {
	found := getAccount(ctx)
	if found == nil {
		return work()
	}
	err := found.cores.adjust(1, 0, found.cores.timeout)
	defer found.cores.adjustWithoutRefusal(-1, 0)
	if err != nil {
		return err
	}
	return work()
}

// Pause frees the request's core, if it holds one, until resume is called. It belongs around
// every wait for a client, a peer, the log or another request that can occur inside Compute.
func Pause(ctx context.Context) (resume func()) {
	found := getAccount(ctx)
	if found == nil {
		return func() {}
	}
	found.cores.adjustWithoutRefusal(0, 1)
	return func() { found.cores.adjustWithoutRefusal(0, -1) }
}

// Yield separates the steps of long work inside Compute. The request waits for its next turn in the pool,
// so that it counts against all users again.
func Yield(ctx context.Context) { Pause(ctx)() }

// coreAccount is one request's use of the cores.
type coreAccount struct {
	budget *Budget
	// ctx has no account, so that a wait for a core does not itself call Pause.
	ctx     context.Context
	user    string
	timeout time.Duration

	mutex                    sync.Mutex
	computeCount, pauseCount int
	// releaseCore is nil unless the request holds a core.
	releaseCore func()
}

func (a *coreAccount) needsCore() bool { return a.computeCount > 0 && a.pauseCount == 0 }

// adjust changes the numbers of open Compute and Pause calls, and takes or frees the core accordingly.
func (a *coreAccount) adjust(computeChange, pauseChange int, timeout time.Duration) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	neededCore := a.needsCore()
	a.computeCount += computeChange
	a.pauseCount += pauseChange
	if a.needsCore() && !neededCore {
		return a.acquireCore(timeout)
	}
	if !a.needsCore() && a.releaseCore != nil {
		a.releaseCore()
		a.releaseCore = nil
	}
	return nil
}

func (a *coreAccount) adjustWithoutRefusal(computeChange, pauseChange int) {
	_ = a.adjust(computeChange, pauseChange, maxResumeWait) // Work that has begun continues without a core.
}

func (a *coreAccount) acquireCore(timeout time.Duration) error {
	deadline := time.Now().Add(timeout)
	a.budget.resizePool()
	userCores, cores := a.budget.userCores, a.budget.cores
	if err := userCores.Acquire(a.ctx, a.user, timeout); err != nil {
		return err
	}
	if err := cores.Acquire(a.ctx, a.user, time.Until(deadline)); err != nil {
		userCores.Release(a.user)
		return err
	}
	expiry := time.AfterFunc(timeSlice, func() { cores.Release(a.user) })
	a.releaseCore = func() {
		if expiry.Stop() {
			cores.Release(a.user)
		}
		userCores.Release(a.user)
	}
	return nil
}
