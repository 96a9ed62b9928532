package httpapi

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"causal.example/causal/api"
)

// gate bounds the running and the waiting requests of one class. Classes share
// no capacity, so a flood of one never makes another wait.
type gate struct {
	className    string
	slots        chan struct{}
	waitingCount atomic.Int64
	waitTimeout  time.Duration
}

// maxWaitingRequests is the length of each gate's queue.
const maxWaitingRequests = 10_000

// gates has one gate per class of request.
type gates struct {
	// small requests, such as locks, take microseconds of CPU and wait only for consensus.
	small *gate
	// batch requests may read many records or objects.
	batch *gate
	// idle requests are long polls and streams.
	idle                          *gate
	list, changes, page           *gate
	push, fetch, upload, download *gate

	// cloneTransfer requests copy a cached pack at the speed of the client.
	cloneTransfer *gate

	// Handlers enter the remaining gates around the part of a request that
	// takes a whole core or much memory.
	largeJSONBody, largeFetchBody *gate
	lockEncoding, refEncoding     *gate
	clone, rendering              *gate
}

func newGates() gates {
	const (
		// lfsTimeout is below the 30 s after which git-lfs abandons a request.
		lfsTimeout = 20 * time.Second
		// Git itself waits indefinitely.
		gitTimeout = 30 * time.Minute
	)
	quarterOfCores := max(1, runtime.GOMAXPROCS(0)/4)
	return gates{
		small:          newGate("lock", 32_768, lfsTimeout),
		batch:          newGate("batch", 4096, lfsTimeout),
		idle:           newGate("waiting", 65_536, time.Second),
		list:           newGate("lock list", 1024, lfsTimeout),
		changes:        newGate("change list", 128, lfsTimeout),
		page:           newGate("page", 1024, lfsTimeout),
		push:           newGate("push", 1024, gitTimeout),
		fetch:          newGate("fetch", 1024, gitTimeout),
		upload:         newGate("upload", 512, lfsTimeout),
		download:       newGate("download", 2048, lfsTimeout),
		cloneTransfer:  newGate("clone", 16, gitTimeout),
		largeJSONBody:  newGate("large JSON", 8, lfsTimeout),
		largeFetchBody: newGate("large fetch", 16, gitTimeout),
		lockEncoding:   newGate("lock list", quarterOfCores, lfsTimeout),
		refEncoding:    newGate("ref list", max(2, quarterOfCores), gitTimeout),
		rendering:      newGate("page", max(4, quarterOfCores), lfsTimeout),
		clone:          newGate("clone", max(2, quarterOfCores), gitTimeout),
	}
}

func newGate(className string, slotCount int, waitTimeout time.Duration) *gate {
	return &gate{className: className, slots: make(chan struct{}, slotCount), waitTimeout: waitTimeout}
}

// enter takes a slot, in order of arrival. After success, call leave.
func (g *gate) enter(ctx context.Context) error {
	select {
	case g.slots <- struct{}{}:
		return nil
	default:
	}
	defer g.waitingCount.Add(-1)
	if g.waitingCount.Add(1) <= maxWaitingRequests {
		select {
		case g.slots <- struct{}{}:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(g.waitTimeout):
		}
	}
	return api.Refusef(api.CodeUnavailable,
		"This replica is at its limit of %d concurrent %s requests. Nothing was changed; try again shortly.", cap(g.slots), g.className)
}

func (g *gate) leave() { <-g.slots }

// run calls work inside the gate. A nil gate has no limit.
func (g *gate) run(ctx context.Context, work func() error) error {
	if g == nil {
		return work()
	}
	if err := g.enter(ctx); err != nil {
		return err
	}
	defer g.leave()
	return work()
}
