package budget

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A replica is overloaded while it serves requests with priority, and uses overloadedCoreShare of its
	// cores over a sampleInterval. Above that share, those requests queue for a core at each handoff.
	overloadedCoreShare = 0.8
	sampleInterval      = 100 * time.Millisecond
	// recoveryDelay outlasts the dip in the load that the throttling itself causes.
	recoveryDelay = 500 * time.Millisecond
)

// overloadDetector samples the load when it is asked, so an idle replica does nothing.
type overloadDetector struct {
	coreCount   int
	readCPUTime func() time.Duration
	// hasPriorityRequests is set by each such request, and cleared by each sample.
	hasPriorityRequests atomic.Bool

	mutex           sync.Mutex
	sampleTime      time.Time
	sampledCPUTime  time.Duration
	overloadedUntil time.Time
}

func (d *overloadDetector) isOverloaded() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if elapsed := now.Sub(d.sampleTime); elapsed >= sampleInterval {
		cpuTime := d.readCPUTime()
		share := (cpuTime - d.sampledCPUTime).Seconds() / elapsed.Seconds() / float64(d.coreCount)
		if hasPriorityRequests := d.hasPriorityRequests.Swap(false); hasPriorityRequests && share >= overloadedCoreShare {
			d.overloadedUntil = now.Add(recoveryDelay)
		}
		d.sampleTime, d.sampledCPUTime = now, cpuTime
	}
	return now.Before(d.overloadedUntil)
}

// NotePriorityRequest records that a request without an account has arrived. Without any, bulk work may use all cores.
func (b *Budget) NotePriorityRequest() {
	if !b.overload.hasPriorityRequests.Load() { // A load keeps the cache line shared.
		b.overload.hasPriorityRequests.Store(true)
	}
}

// Throttle precedes each step of bulk work. While the replica is overloaded, such steps take turns,
// fairly among users, and the next one starts interval after this one. It returns an *api.Refusal with a
// retry time if the turn does not come within the account's timeout.
//
// The caller must hold no mutex that other users' requests need.
func Throttle(ctx context.Context, interval time.Duration) error {
	found := getAccount(ctx)
	if found == nil || !found.cores.budget.overload.isOverloaded() {
		return nil
	}
	turns, user := found.cores.budget.bulkTurns, found.cores.user
	if err := turns.Acquire(ctx, user, found.cores.timeout); err != nil {
		return err
	}
	time.AfterFunc(interval, func() { turns.Release(user) })
	return nil
}
