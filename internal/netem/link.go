// Package netem emulates wide-area links between processes on one machine, for "causald dev --rtt" and for tests.
//
// A Link is one direction of a path. It delays packets, limits their rate, loses
// them or is cut, and never reorders them.
//
// A Proxy passes traffic through a pair of Links, and needs no privileges. It loses
// datagrams, but terminates TCP, whose bytes it never loses: a cut stalls the connections
// without closing them, and what was in flight arrives when the cut ends.
package netem

import (
	"cmp"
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
	// AlternateBytesPerSecond, unless it is 0, replaces BytesPerSecond in every second AlternationPeriod.
	AlternateBytesPerSecond int64
	// MaxQueueDelay is the size of the buffer: a packet that would wait longer is dropped. 0 means 100 ms.
	MaxQueueDelay time.Duration
	// IsPoliced drops the same packets, but delays none. That is a token bucket of the buffer's size.
	IsPoliced bool
	// MTU, unless it is 0, drops larger IP packets without an ICMP message.
	MTU int
	// LossRate is the fraction of packets that is lost, from 0 to 1.
	LossRate float64
	// LossBurstLength is the number of consecutive packets in each loss. 0 means 1.
	LossBurstLength int
	// BlocksUDP drops all datagrams, as a firewall may.
	BlocksUDP bool
	// UDPLossRate is the fraction of datagrams that is lost before LossRate applies.
	UDPLossRate float64
	// UDPPacketsPerSecond, unless it is 0, drops the datagrams above this rate.
	UDPPacketsPerSecond float64
	// IsCut stops all delivery.
	IsCut bool
}

// AlternationPeriod is how long each of a link's two rates lasts.
const AlternationPeriod = 5 * time.Second

// DefaultMaxQueueDelay applies if Conditions.MaxQueueDelay is 0.
const DefaultMaxQueueDelay = 100 * time.Millisecond

// GetMaxQueueDelay returns c.MaxQueueDelay or its default.
func (c *Conditions) GetMaxQueueDelay() time.Duration {
	return cmp.Or(c.MaxQueueDelay, DefaultMaxQueueDelay)
}

func (c *Conditions) getRate(now time.Time) int64 {
	if c.AlternateBytesPerSecond > 0 && now.UnixNano()/int64(AlternationPeriod)%2 == 1 {
		return c.AlternateBytesPerSecond
	}
	return c.BytesPerSecond
}

// Link is one direction of a network path, which several proxies may share.
// The zero value is a perfect link. Its methods are safe for concurrent use.
type Link struct {
	// OnDelivery, if set before the first use, receives how long after its arrival time each packet was delivered.
	// That delay is the emulator's own error.
	OnDelivery func(lateness time.Duration)

	mutex      sync.Mutex
	conditions Conditions
	busyUntil  time.Time     // when the last reserved byte has been transmitted
	healed     chan struct{} // non-nil during a cut, and closed at its end

	udpBusyUntil       time.Time // busyUntil of Conditions.UDPPacketsPerSecond
	lastArrival        time.Time // of the last packet
	sentBytes          int64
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

// GetSentBytes returns the bytes that have entered the link, with the IP and transport headers of packets.
func (l *Link) GetSentBytes() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.sentBytes
}

// reserve schedules byteCount bytes, and returns when the last of them has left
// the sender and when it reaches the receiver.
func (l *Link) reserve(byteCount int) (departure, arrival time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.reserveLocked(byteCount)
}

func (l *Link) reserveLocked(byteCount int) (departure, arrival time.Time) {
	l.sentBytes += int64(byteCount)
	now := time.Now()
	departure = now
	if rate := l.conditions.getRate(departure); rate > 0 {
		if l.busyUntil.After(departure) {
			departure = l.busyUntil
		}
		departure = departure.Add(time.Duration(int64(byteCount) * int64(time.Second) / rate))
		l.busyUntil = departure
	}
	if l.conditions.IsPoliced {
		departure = now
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
