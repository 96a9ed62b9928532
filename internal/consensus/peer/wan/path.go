package wan

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// An interval is the unit of congestion control. Its lowest round trip gives the queueing delay, which a
	// single late sample therefore cannot raise.
	minIntervalDuration    = 20 * time.Millisecond
	minIntervalSampleCount = 3
	// baseWindow is the time in which a new route or another sender's standing queue comes to count as
	// propagation delay. Traffic of this package drains its own queue sooner.
	baseWindow   = 2 * time.Second
	peakHalfLife = time.Minute
	// Loss above congestionLossRate means congestion, and so does loss above overflowLossRate beside a queue.
	congestionLossRate, overflowLossRate = 0.05, 0.015
	// turnDuration is how long one connection sends before the others of its class have a turn.
	turnDuration = 250 * time.Microsecond
	// secondRepeatHold is how long segments are repeated twice after one ack has reported several losses.
	secondRepeatHold = 10 * time.Second
	// initialRoundTrip applies before the first sample.
	initialRoundTrip = 200 * time.Millisecond

	kibibyte = 1 << 10
	megabyte = 1e6
)

// The kinds of traffic, in the order in which they get the capacity.
const (
	urgentLimiter = iota
	repeatLimiter
	bulkLimiter
)

var limiterByClass = [...]int{Urgent: urgentLimiter, Bulk: bulkLimiter}

var settingsByLimiter = [...]limiterSettings{
	urgentLimiter: {
		initialRate: 16 * megabyte, minRate: 0.1 * megabyte, maxRate: 1250 * megabyte, minGain: 0.03, maxGain: 1,
		maxQueueDelay: 40 * time.Millisecond, minBurstBytes: 64 * kibibyte, maxGuessedReduction: 2,
	},
	repeatLimiter: {
		initialRate: 8 * megabyte, minRate: 0.01 * megabyte, maxRate: 8 * megabyte, minGain: 0.01, maxGain: 0.5,
		maxQueueDelay: 15 * time.Millisecond, minBurstBytes: 256 * kibibyte, maxGuessedReduction: 4,
	},
	bulkLimiter: {
		initialRate: 10 * megabyte, minRate: 0.1 * megabyte, maxRate: 1250 * megabyte, minGain: 0.004, maxGain: 0.25,
		maxQueueDelay: 2 * time.Millisecond, minBurstBytes: 4 * kibibyte, maxGuessedReduction: 2, minPeakShare: 0.125,
	},
}

// feedback is what one ack adds.
type feedback struct {
	// roundTrip is not positive if the ack has no new sample.
	roundTrip time.Duration
	// lostCount is negative if packets that counted as lost have arrived.
	sentCount, lostCount int64
	deliveredBytes       int64
}

// interval accumulates feedback.
type interval struct {
	startedAt, firstSampleAt time.Duration
	sampleCount              int
	minRoundTrip             time.Duration
	roundTripSum             time.Duration
	deliveredBytes           int64
}

// Path is the congestion state of all connections to one peer. It is safe for concurrent use.
type Path struct {
	// baseRoundTrip is the round trip without queueing in nanoseconds, or 0. Only holders of mutex write it.
	baseRoundTrip atomic.Int64
	// doesUDPPass is the last finding of a connection that this replica dialed.
	doesUDPPass atomic.Bool

	mutex    sync.Mutex
	limiters [len(settingsByLimiter)]limiter
	current  interval
	// windowMinRoundTrip is the lowest sample of the window that ends at windowEndsAt, or 0.
	windowMinRoundTrip, windowEndsAt time.Duration
	// deliveryRate is the bytes per second that the peer has received in the last intervals.
	deliveryRate float64
	// peakRate is the highest deliveryRate, and halves in peakHalfLife.
	peakRate float64
	// jitter is the usual excess of a sample over its interval's lowest.
	jitter time.Duration
	// recentSentCount and recentLostCount fade with each interval.
	recentSentCount, recentLostCount float64
	secondRepeatUntil                time.Duration
	statistics                       Statistics
	// nearAddress is the last HOST:PORT that answered an echo within minLongRoundTrip.
	nearAddress string
}

// NewPath returns the state of a link about which nothing is known.
func NewPath() *Path {
	p := &Path{}
	for index, settings := range settingsByLimiter {
		p.limiters[index] = newLimiter(settings)
	}
	return p
}

// IsLong reports whether the link is known to be long enough for new connections to use packets.
func (p *Path) IsLong() bool { return time.Duration(p.baseRoundTrip.Load()) >= minLongRoundTrip }

func (p *Path) getRoundTrip() time.Duration {
	if base := p.baseRoundTrip.Load(); base > 0 {
		return time.Duration(base)
	}
	return initialRoundTrip
}

// chargeOriginals records a packet's bytes other than repeats, and returns when the connection may send more.
// turnBytes counts what the connection has sent in its turn.
func (p *Path) chargeOriginals(now time.Duration, class Class, byteCount, retransmittedBytes int, turnBytes *int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.statistics.RetransmittedBytes += uint64(retransmittedBytes)
	l := &p.limiters[limiterByClass[class]]
	busyUntil := l.charge(now, byteCount)
	if *turnBytes += byteCount; l.getDuration(float64(*turnBytes)) < turnDuration {
		return now
	}
	*turnBytes = 0
	return busyUntil
}

// admitRepeat reports whether a segment may be repeated for the round with this index, and charges it if so.
func (p *Path) admitRepeat(now time.Duration, round, byteCount int, isOverTCP bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// TCP does not tell its losses, and one of them stalls many segments.
	if round > 0 && now >= p.secondRepeatUntil && !isOverTCP {
		return false
	}
	repeats := &p.limiters[repeatLimiter]
	// Second repeats leave half of the burst to first ones, which matter more.
	reserve := repeats.getDuration(float64(round) * repeats.minBurstBytes / 2)
	if repeats.busyUntil+reserve > now {
		repeats.wasLimited = true
		return false
	}
	repeats.charge(now, byteCount)
	p.statistics.RepeatedBytes += uint64(byteCount)
	return true
}

func (p *Path) addFeedback(now time.Duration, report feedback) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.statistics.addLosses(report.sentCount, report.lostCount)
	p.recentSentCount += float64(report.sentCount)
	p.recentLostCount += float64(report.lostCount)
	if report.lostCount > 1 {
		p.secondRepeatUntil = now + secondRepeatHold
	}
	current := &p.current
	current.deliveredBytes += report.deliveredBytes
	if report.roundTrip <= 0 {
		return
	}
	if base := p.baseRoundTrip.Load(); base == 0 || int64(report.roundTrip) < base {
		p.baseRoundTrip.Store(int64(report.roundTrip))
	}
	if current.sampleCount == 0 {
		current.firstSampleAt, current.minRoundTrip = now, report.roundTrip
	}
	current.sampleCount++
	current.minRoundTrip = min(current.minRoundTrip, report.roundTrip)
	current.roundTripSum += report.roundTrip
	if current.sampleCount >= minIntervalSampleCount && now-current.firstSampleAt >= minIntervalDuration {
		p.finishInterval(now)
	}
}

// finishInterval adjusts each rate, and starts the next interval.
func (p *Path) finishInterval(now time.Duration) {
	const jitterSmoothing, deliverySmoothing, lossRetention = 32, 2, 0.9
	finished, base := p.current, p.getRoundTrip()
	duration := now - finished.startedAt
	queueDelay := max(finished.minRoundTrip-base, 0)
	p.deliveryRate += (float64(finished.deliveredBytes)/duration.Seconds() - p.deliveryRate) / deliverySmoothing
	p.peakRate = max(p.deliveryRate, p.peakRate*math.Exp2(-float64(duration)/float64(peakHalfLife)))
	state := congestion{
		peakRate:      p.peakRate,
		feedbackDelay: finished.minRoundTrip + 2*minIntervalDuration,
		availableRate: p.deliveryRate,
		isLossy:       p.isLossAbove(congestionLossRate),
	}
	state.drainRate = state.availableRate * float64(queueDelay) / float64(2*state.feedbackDelay)
	standingDelay := queueDelay - 2*p.jitter
	for index := range p.limiters {
		l := &p.limiters[index]
		isQueued := standingDelay > l.maxQueueDelay
		switch index {
		case urgentLimiter:
			// Below its rate it gains nothing by yielding to a queue that others have built.
			isQueued = isQueued && l.wasLimited
		case repeatLimiter:
			// A small buffer overflows before its delay reaches maxQueueDelay.
			isQueued = isQueued || standingDelay > p.limiters[bulkLimiter].maxQueueDelay && p.isLossAbove(overflowLossRate)
		}
		if isQueued || state.isLossy {
			l.reduceRate(now, state)
		} else {
			l.raiseRate(min(float64(duration)/float64(max(base, minIntervalDuration)), 1))
		}
		state.availableRate -= l.sentBytes / duration.Seconds()
		l.sentBytes, l.wasLimited = 0, false
	}
	p.recentSentCount *= lossRetention
	p.recentLostCount *= lossRetention
	if state.isLossy {
		p.recentSentCount, p.recentLostCount = 0, 0
	}
	meanRoundTrip := finished.roundTripSum / time.Duration(finished.sampleCount)
	p.jitter += (meanRoundTrip - finished.minRoundTrip - p.jitter) / jitterSmoothing
	p.advanceBase(now, finished.minRoundTrip)
	p.statistics.QueueDelay = queueDelay
	p.current = interval{startedAt: now}
}

// isLossAbove reports whether the recent losses exceed lossRate by more than chance explains.
func (p *Path) isLossAbove(lossRate float64) bool {
	const chanceWeight = 300 // In packets: a few bursts among so many are no evidence.
	return p.recentLostCount > lossRate*(p.recentSentCount+chanceWeight)
}

// advanceBase lets the base round trip rise to the lowest sample of the last baseWindow or two.
func (p *Path) advanceBase(now, minRoundTrip time.Duration) {
	if p.windowMinRoundTrip == 0 || minRoundTrip < p.windowMinRoundTrip {
		p.windowMinRoundTrip = minRoundTrip
	}
	if now >= p.windowEndsAt {
		p.baseRoundTrip.Store(int64(p.windowMinRoundTrip))
		p.windowMinRoundTrip, p.windowEndsAt = 0, now+baseWindow
	}
}
