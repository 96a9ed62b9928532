package wan

import (
	"math"
	"time"
)

const (
	// A limiter that meets congestion takes backoffFactor of the capacity that is left for it.
	backoffFactor = 0.9
	// maxMeasuredReduction is the most that one reduction divides the rate of traffic that was limited.
	maxMeasuredReduction = 8

	// A rate grows fast while it is far below the last capacity, by approachGain of the distance per round trip.
	// It passes the capacity at minGain, which builds only a short queue before the news of it returns. Beyond
	// departureMargin the capacity has evidently grown, and the gain rises by departureGain of the distance.
	approachGain, departureGain = 0.15, 0.3
	departureMargin             = 0.05
	// An older capacity may be that of a busy machine, so minGain grows by each capacityLifetime of its age.
	capacityLifetime, maxAgeFactor = 2 * time.Second, 8
	// A transfer that is shorter than shortTransferDuration ends before the news of an excessive rate can return.
	// For capacityHold after a measurement of the capacity, such transfers take at most heldShare of it.
	shortTransferDuration, capacityHold = time.Second, 5 * time.Minute
	heldShare                           = 0.92
	// maxTransferPause covers the wait for a retransmission that has closed the window.
	maxTransferPause = 300 * time.Millisecond
	// The queue of an overshoot grows with the gain. From fastRate on, a higher rate saves a short transfer little
	// time, so its gain is at most maxFastGain.
	fastRate, maxFastGain = 50 * megabyte, 0.06
)

// limiterSettings describe one kind of traffic. Rates are bytes per second.
type limiterSettings struct {
	initialRate, minRate, maxRate float64
	// minGain and maxGain bound the growth per round trip.
	minGain, maxGain float64
	// maxGuessedReduction replaces maxMeasuredReduction for traffic below its rate, which has not measured the capacity.
	maxGuessedReduction float64
	// maxQueueDelay is the queueing delay above which this traffic yields.
	maxQueueDelay time.Duration
	// minBurstBytes may be sent at once after a pause.
	minBurstBytes float64
}

// limiter paces one kind of traffic on a path. Its rate does not decay while it is idle.
type limiter struct {
	limiterSettings
	rate float64
	// capacity is what the link left for this traffic when it last was both limited and congested.
	capacity float64
	// capacityAt is when that was, or 0 while capacity is only a guess.
	capacityAt time.Duration
	// episodeCapacity is the highest capacity seen in the current run of congested intervals, or 0. It counts from
	// the second of them: a real queue lasts for a round trip after the reduction, and the pause of a process does not.
	episodeCapacity float64
	// busyUntil is when the bytes charged so far have left at rate.
	busyUntil time.Duration
	// holdUntil is when the effect of the last reduction can be seen.
	holdUntil time.Duration
	// The last transfer used the rate from transferStart to transferEnd. Small objects between transfers do not.
	transferStart, transferEnd time.Duration
	// sentBytes and wasLimited describe the current interval.
	sentBytes  float64
	wasLimited bool
}

func newLimiter(settings limiterSettings) limiter {
	return limiter{limiterSettings: settings, rate: settings.initialRate, capacity: settings.initialRate, busyUntil: -time.Hour, transferEnd: -time.Hour}
}

func (l *limiter) getDuration(byteCount float64) time.Duration {
	return time.Duration(byteCount / l.rate * float64(time.Second))
}

// charge records byteCount bytes, and returns when more may be sent.
func (l *limiter) charge(now time.Duration, byteCount int) time.Duration {
	// A timer fires up to a millisecond late, and the burst makes up for that.
	const timerSlack = 2 * time.Millisecond
	burstDuration := max(timerSlack, l.getDuration(l.minBurstBytes))
	l.busyUntil = max(l.busyUntil, now-burstDuration) + l.getDuration(float64(byteCount))
	l.sentBytes += float64(byteCount)
	l.wasLimited = l.wasLimited || l.busyUntil > now
	return l.busyUntil
}

// isUsed reports whether the traffic has used its rate in the current interval, which has lasted for duration.
func (l *limiter) isUsed(duration time.Duration) bool {
	// Bursts are limited at any rate, and would raise it without bound.
	const minUtilization = 0.75
	return l.wasLimited && l.sentBytes >= minUtilization*l.rate*duration.Seconds()
}

// trackTransfer is called at the end of each interval.
func (l *limiter) trackTransfer(now, duration time.Duration) {
	if !l.isUsed(duration) {
		return
	}
	if now-l.transferEnd > maxTransferPause {
		l.transferStart = now - duration
	}
	l.transferEnd = now
}

func (l *limiter) isInLongTransfer(now time.Duration) bool {
	return now-l.transferEnd <= maxTransferPause && l.transferEnd-l.transferStart >= shortTransferDuration
}

// congestion is what a limiter needs to know of a congested interval.
type congestion struct {
	// feedbackDelay is how long a change of rate takes to show.
	feedbackDelay time.Duration
	// availableRate is the capacity that more important traffic leaves.
	availableRate float64
	// drainRate is the unused capacity that empties the queue in two feedback delays.
	drainRate float64
	isLossy   bool
}

// reduceRate reacts to congestion once per feedback delay.
func (l *limiter) reduceRate(now time.Duration, c congestion) {
	if l.episodeCapacity > 0 {
		l.episodeCapacity = max(l.episodeCapacity, c.availableRate)
		l.capacity, l.capacityAt = l.episodeCapacity, now
	}
	// Heavy loss at twice the available rate needs no confirmation.
	isOverflowing := c.isLossy && l.wasLimited && l.rate > 2*c.availableRate
	// A transfer can end before the news of its queue returns, and the next one would repeat its rate.
	hasCausedQueue := l.wasLimited || now < l.transferEnd+c.feedbackDelay
	if now < l.holdUntil && !isOverflowing || l.sentBytes == 0 && !hasCausedQueue {
		return
	}
	lowestRate := l.rate / l.maxGuessedReduction
	if l.wasLimited {
		lowestRate = l.rate / maxMeasuredReduction
	}
	if hasCausedQueue {
		l.episodeCapacity = max(l.episodeCapacity, c.availableRate, l.minRate)
	}
	l.rate = max(min(backoffFactor*min(c.availableRate, l.rate), c.availableRate-c.drainRate), lowestRate, l.minRate)
	l.holdUntil = now + c.feedbackDelay
}

// hasYielded reports whether the limiter has no traffic, or none that a reduction would remove.
func (l *limiter) hasYielded(fairRate float64) bool {
	const tolerance = 1.15
	return l.sentBytes == 0 || l.rate <= tolerance*max(fairRate, l.minRate)
}

// holdShortTransfer keeps a short transfer from building a queue. peakRate is the highest delivery rate of the link.
func (l *limiter) holdShortTransfer(now time.Duration, peakRate float64) {
	if l.capacityAt != 0 && now-l.capacityAt < capacityHold && !l.isInLongTransfer(now) {
		l.rate = min(l.rate, heldShare*max(l.capacity, peakRate))
	}
}

// raiseRate reacts to an interval of duration, which is roundTripCount round trips, without congestion.
// A rate that is not used only recovers.
func (l *limiter) raiseRate(now, duration time.Duration, roundTripCount float64) {
	l.episodeCapacity = 0
	ratio := l.rate / l.capacity
	if !l.isUsed(duration) && ratio >= backoffFactor {
		return
	}
	ageFactor := min(max(float64(now-l.capacityAt)/float64(capacityLifetime), 1), maxAgeFactor)
	gain := ageFactor*l.minGain + max(approachGain*(1-ratio), departureGain*(ratio-1-departureMargin), 0)
	if l.capacityAt == 0 {
		gain = l.maxGain
	}
	if l.rate >= fastRate && !l.isInLongTransfer(now) {
		gain = min(gain, maxFastGain)
	}
	l.rate = min(l.rate*math.Pow(1+min(gain, l.maxGain), roundTripCount), l.maxRate)
}
