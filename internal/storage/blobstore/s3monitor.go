package blobstore

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"
)

const (
	// probeVerdictTimeout is how long a probe may go unanswered before the bucket counts as down.
	probeVerdictTimeout = 1500 * time.Millisecond
	// probeRecoveryTimeout replaces it during an outage, so that callers are refused at once.
	probeRecoveryTimeout = 250 * time.Millisecond
	// probeTimeout ends a probe. A success after the verdict still ends the outage.
	probeTimeout = 3 * time.Second
	// probeValidity is how long a successful probe vouches for the bucket's existence.
	probeValidity = time.Second
)

// bucketMonitor is a circuit breaker: it tells a bucket that is down from one
// that is slow, by a small request of its own. An idle store sends none.
type bucketMonitor struct {
	sendProbe func(context.Context) error

	mu          sync.Mutex
	running     *probe    // nil if there is none
	outage      error     // wraps ErrUnavailable; nil while the bucket is up
	succeededAt time.Time // of the last successful probe
}

type probe struct {
	verdictDeadline time.Time
	done            chan struct{}
}

// checkAvailable returns nil at once unless the bucket is known to be down.
func (m *bucketMonitor) checkAvailable(ctx context.Context) error {
	m.mu.Lock()
	isDown := m.outage != nil
	m.mu.Unlock()
	if !isDown {
		return nil
	}
	return m.awaitProbe(ctx)
}

// checkRecentlyAvailable is checkAvailable, but needs a success within probeValidity.
func (m *bucketMonitor) checkRecentlyAvailable(ctx context.Context) error {
	m.mu.Lock()
	isRecent := time.Since(m.succeededAt) < probeValidity
	m.mu.Unlock()
	if isRecent {
		return m.checkAvailable(ctx)
	}
	return m.awaitProbe(ctx)
}

// awaitProbe returns the verdict of the running probe, or of a new one.
func (m *bucketMonitor) awaitProbe(ctx context.Context) error {
	current := m.startProbe()
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-current.done:
	case <-time.After(time.Until(current.verdictDeadline)):
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.running == current && m.outage == nil {
		m.outage = fmt.Errorf("%w: no response within %v", ErrUnavailable, probeVerdictTimeout)
	}
	return m.outage
}

func (m *bucketMonitor) startProbe() *probe {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.running == nil {
		timeout := probeVerdictTimeout
		if m.outage != nil {
			timeout = probeRecoveryTimeout
		}
		m.running = &probe{verdictDeadline: time.Now().Add(timeout), done: make(chan struct{})}
		go m.runProbe(m.running)
	}
	return m.running
}

func (m *bucketMonitor) runProbe(current *probe) {
	ctx, cancel := context.WithTimeoutCause(context.Background(), probeTimeout, fmt.Errorf("no response within %v", probeTimeout))
	defer cancel()
	err := m.sendProbe(ctx)
	m.mu.Lock()
	defer m.mu.Unlock()
	if err == nil {
		m.outage, m.succeededAt = nil, time.Now()
	} else {
		m.outage = fmt.Errorf("%w: %w", ErrUnavailable, cmp.Or(context.Cause(ctx), err))
	}
	m.running = nil
	close(current.done)
}
