package budget

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A replica is overloaded while it serves requests with priority, and uses overloadedCoreShare of its
	// cores over a sampleInterval. Above that share, those requests queue for a core at each handoff.
	overloadedCoreShare = 0.8
	sampleInterval      = 100 * time.Millisecond
	// recoveryDelay outlasts the dip in the load that the smaller pool itself causes.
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

// NotePriorityRequest records that a request without an account has arrived. Without any, the pool keeps its size.
func (b *Budget) NotePriorityRequest() {
	if !b.overload.hasPriorityRequests.Load() { // A load keeps the cache line shared.
		b.overload.hasPriorityRequests.Store(true)
	}
}

// resizePool halves the pool of cores while the replica is overloaded, and restores it afterwards.
func (b *Budget) resizePool() {
	if b.overload.isOverloaded() {
		b.cores.setSlotCount(max(1, b.coreCount/2))
	} else {
		b.cores.setSlotCount(b.coreCount)
	}
}
