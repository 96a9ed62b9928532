package core

import (
	"fmt"
	"slices"
	"time"
)

// A replica is degraded while its own disk or CPU delays requests and a majority of the voters would serve them much
// faster. It then gives up leadership, and its caller sends clients elsewhere. The core itself refuses nothing.
//
// Invariant: the fastest majority is never degraded, because a degraded replica needs a majority of other voters whose
// slowness is at most a fraction of its own. So a cluster that is slow everywhere keeps serving everywhere.

// Cause is the resource that makes a replica slow.
type Cause string

// The causes of degradation.
const (
	CauseStarved   Cause = "starved"
	CauseSlowLog   Cause = "slow_log"
	CauseSlowApply Cause = "slow_apply"
	CauseHungStore Cause = "hung_store"
)

// Causes lists every Cause.
var Causes = []Cause{CauseStarved, CauseSlowLog, CauseSlowApply, CauseHungStore}

const (
	// An operation is slow if it takes longer than its limit.
	loopDelayLimit     = 50 * time.Millisecond
	writeDurationLimit = 100 * time.Millisecond
	applyDurationLimit = time.Second
	storeProbeLimit    = 2 * time.Second
	// degradationDelay is by how much a resource's slow time must exceed its other time. A shorter stall has no effect.
	degradationDelay = 2 * time.Second
	// maxCountedPause keeps one pause of the process, however long, from counting as starvation.
	maxCountedPause = degradationDelay / 3
	// smoothingPeriod is the time constant of delayMeter.delay.
	smoothingPeriod = time.Second
	// A replica becomes degraded at degradedRatio times the majority's slowness, and recovers below recoveredRatio times.
	degradedRatio  = 4
	recoveredRatio = 2
)

// Degradation says why a replica is degraded. The zero value means that it is not.
type Degradation struct {
	Cause Cause
	// Description is a clause for users and admins, such as "its log syncs take 800ms". It has no path.
	Description string
}

// delayMeter judges one resource.
type delayMeter struct {
	// delay is the duration of the resource's operations, averaged over time. It is kept while the resource is idle.
	delay time.Duration
	// slowTime rises while an operation is slow and otherwise falls, between 0 and degradationDelay.
	slowTime time.Duration
	// isSlow is true from when slowTime reaches degradationDelay until it is 0 again.
	isSlow bool
}

// recordInterval accounts for interval, in which operations took delay.
func (m *delayMeter) recordInterval(interval, delay time.Duration, wasSlow bool) {
	m.delay += time.Duration(float64(delay-m.delay) * float64(interval) / float64(smoothingPeriod))
	if !wasSlow {
		interval = -interval
	}
	m.slowTime = min(max(m.slowTime+interval, 0), degradationDelay)
	m.isSlow = m.slowTime == degradationDelay || m.isSlow && m.slowTime > 0
}

type healthState struct {
	loop, write, apply, store delayMeter
	// lastWriteDuration is that of the last finished log write.
	lastWriteDuration time.Duration
	// storeName and storeProbeDuration are the arguments of the last ReportStoreProbe.
	storeName          string
	storeProbeDuration time.Duration
	degradation        Degradation
}

// ReportStoreProbe reports the store outside the log, such as "git", whose current or last probe is the longest.
func (c *Core) ReportStoreProbe(storeName string, duration time.Duration) {
	c.health.storeName, c.health.storeProbeDuration = storeName, duration
}

// measureDelays follows a gap of elapsed between two turns of the event loop, in which the clock advanced by step.
func (c *Core) measureDelays(elapsed, step time.Duration) {
	health := &c.health
	pause := min(elapsed, maxCountedPause)
	health.loop.recordInterval(pause, pause, elapsed > loopDelayLimit)
	writeDuration, applyDuration := health.lastWriteDuration, time.Duration(0)
	if c.writer.running != nil {
		writeDuration = max(writeDuration, c.now-c.writer.running.startedAt)
	}
	if c.applier.running != nil {
		applyDuration = c.now - c.applier.startedAt
	}
	health.write.recordInterval(step, writeDuration, c.writer.running != nil && writeDuration > writeDurationLimit)
	health.apply.recordInterval(step, applyDuration, applyDuration > applyDurationLimit)
	health.store.recordInterval(step, health.storeProbeDuration, health.storeProbeDuration > storeProbeLimit)
}

// recordWriteDuration follows each log write. If only this replica's writes are slow, it starts another, so that an
// idle replica also finds out whether they stay slow. Without a leader that write would delay the election.
func (c *Core) recordWriteDuration(duration time.Duration) {
	c.health.lastWriteDuration = duration
	if duration > writeDurationLimit && c.leaderID != 0 && c.exceedsMajority(getPercentage(duration, writeDurationLimit), recoveredRatio) {
		c.scheduleStateWrite()
	}
}

func getPercentage(delay, limit time.Duration) uint64 { return uint64(100 * delay / limit) }

// getSlowness returns the highest delay of a resource, as a percentage of its limit, and at least 1.
func (h *healthState) getSlowness() uint64 {
	return max(1, getPercentage(h.loop.delay, loopDelayLimit), getPercentage(h.write.delay, writeDurationLimit),
		getPercentage(h.apply.delay, applyDurationLimit), getPercentage(h.store.delay, storeProbeLimit))
}

// getReportedSlowness returns Ping.Slowness.
func (c *Core) getReportedSlowness() uint64 {
	if !c.hasQuorum() || !c.isCaughtUp() || c.placement.isRetiring {
		return 0
	}
	return c.health.getSlowness()
}

// exceedsMajority reports whether slowness is at least ratio times that of other voters that serve and are a majority.
func (c *Core) exceedsMajority(slowness, ratio uint64) bool {
	voterIDs, fasterCount := getVoterIDs(c.table), 0
	for _, memberID := range voterIDs {
		reported := c.getRecentPing(memberID, recentContactTimeout).GetSlowness()
		if reported > 0 && reported <= slowness/ratio {
			fasterCount++
		}
	}
	return fasterCount >= getMajority(len(voterIDs))
}

// findSlowResource returns the first resource that is slow. Starvation comes first, because it delays the others too.
func (h *healthState) findSlowResource() (Cause, *delayMeter) {
	for index, meter := range [...]*delayMeter{&h.loop, &h.write, &h.apply, &h.store} {
		if meter.isSlow {
			return Causes[index], meter
		}
	}
	return "", nil
}

func (h *healthState) describeCause(cause Cause, delay time.Duration) string {
	switch delay = delay.Round(10 * time.Millisecond); cause {
	case CauseStarved:
		return fmt.Sprintf("its process is starved of CPU, and waits about %v at a time", delay)
	case CauseSlowLog:
		return fmt.Sprintf("its disk is slow, and a sync of its log takes about %v", delay)
	case CauseSlowApply:
		return "its state store hangs while it applies the log"
	default:
		return fmt.Sprintf("its %s volume hangs", h.storeName)
	}
}

// refreshWriteDuration makes a replica write while a peer is slow and much slower than itself. An idle replica would
// otherwise count as fast during a stall of a disk that they share.
func (c *Core) refreshWriteDuration() {
	minSlowness := max(100, recoveredRatio*c.health.getSlowness())
	isSlower := func(peer *peerState) bool {
		return c.isReachable(peer, recentContactTimeout) && peer.ping.GetSlowness() >= minSlowness
	}
	if c.leaderID != 0 && c.writer.running == nil && slices.ContainsFunc(c.peers, isSlower) {
		c.scheduleLazyWrite()
	}
}

func (c *Core) updateHealth() {
	c.refreshWriteDuration()
	health, ratio := &c.health, uint64(degradedRatio)
	previousCause := health.degradation.Cause
	if previousCause != "" {
		ratio = recoveredRatio
	}
	cause, meter := health.findSlowResource()
	if cause == "" || !c.exceedsMajority(health.getSlowness(), ratio) {
		if previousCause != "" {
			c.logger.Info("this replica is no longer degraded", "cause", previousCause)
		}
		health.degradation = Degradation{}
		return
	}
	health.degradation = Degradation{Cause: cause, Description: health.describeCause(cause, meter.delay)}
	if cause != previousCause {
		c.logger.Error("this replica is degraded, so it refuses locks and does not lead", "cause", cause, "reason", health.degradation.Description)
	}
}
