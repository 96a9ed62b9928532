// Package netem emulates wide-area links between processes on one machine.
//
// A Link is one direction of a path. It delays packets, limits their rate, loses
// them or is cut, and never reorders them. Traffic enters a pair of Links in one
// of two ways:
//
//   - A Router carries IP packets, so the kernel's own TCP sees the delay and the
//     loss. It needs a private network namespace on Linux.
//   - A Proxy needs no privileges. It treats UDP as a Router does, but terminates
//     TCP, whose bytes it never loses: a cut stalls the connections without closing
//     them, and what was in flight arrives when the cut ends.
package netem

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// timerResolution bounds how late a Go timer fires in an idle process, whose
// poller sleeps in whole milliseconds.
const timerResolution = 1500 * time.Microsecond

// Conditions describe one direction of a link. The zero value is a perfect link.
type Conditions struct {
	// Delay is the one-way latency.
	Delay time.Duration
	// Jitter is the maximum of a uniformly distributed extra delay.
	Jitter time.Duration
	// BytesPerSecond is shared by all connections on the link. 0 is unlimited.
	BytesPerSecond int64
	// LossRate is the fraction of packets that is lost, from 0 to 1.
	LossRate float64
	// LossBurstLength is the number of consecutive packets in each loss. 0 means 1.
	LossBurstLength int
	// BlocksUDP drops all datagrams, as a firewall may.
	BlocksUDP bool
	// IsCut stops all delivery.
	IsCut bool
}

// Link is one direction of a network path, which several proxies may share.
// The zero value is a perfect link. Its methods are safe for concurrent use.
type Link struct {
	mutex      sync.Mutex
	conditions Conditions
	busyUntil  time.Time     // when the last reserved byte has been transmitted
	healed     chan struct{} // non-nil during a cut, and closed at its end

	remainingLossCount int // of the current burst
	// inFlight is in order of arrival. A goroutine delivers it while it is not empty.
	inFlight []packet
}

// Update edits the conditions. Bytes in flight keep their arrival time.
func (l *Link) Update(edit func(*Conditions)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	edit(&l.conditions)
	switch {
	case l.conditions.IsCut && l.healed == nil:
		l.healed = make(chan struct{})
	case !l.conditions.IsCut && l.healed != nil:
		close(l.healed)
		l.healed = nil
	}
}

// SetCut cuts or heals the link and keeps its other conditions.
func (l *Link) SetCut(isCut bool) {
	l.Update(func(conditions *Conditions) { conditions.IsCut = isCut })
}

// reserve schedules byteCount bytes, and returns when the last of them has left
// the sender and when it reaches the receiver.
func (l *Link) reserve(byteCount int) (departure, arrival time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.reserveLocked(byteCount)
}

func (l *Link) reserveLocked(byteCount int) (departure, arrival time.Time) {
	departure = time.Now()
	if rate := l.conditions.BytesPerSecond; rate > 0 {
		if l.busyUntil.After(departure) {
			departure = l.busyUntil
		}
		departure = departure.Add(time.Duration(int64(byteCount) * int64(time.Second) / rate))
		l.busyUntil = departure
	}
	return departure, departure.Add(l.conditions.Delay + rand.N(l.conditions.Jitter+1))
}

// waitUntilHealed blocks while the link is cut.
func (l *Link) waitUntilHealed(ctx context.Context) error {
	l.mutex.Lock()
	healed := l.healed
	l.mutex.Unlock()
	if healed != nil {
		select {
		case <-healed:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// sleepUntil returns at deadline, or early when ctx ends. A Go timer alone can be
// 1 ms late, so the kernel times the last part.
func sleepUntil(ctx context.Context, deadline time.Time) {
	if coarse := time.Until(deadline) - timerResolution; coarse > 0 {
		select {
		case <-time.After(coarse):
		case <-ctx.Done():
			return
		}
	}
	for remaining := time.Until(deadline); remaining > 0; remaining = time.Until(deadline) {
		timeout := unix.NsecToTimeval(remaining.Nanoseconds())
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // The loop retries after EINTR.
	}
}
