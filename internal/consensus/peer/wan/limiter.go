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
	// maxQueueReductionCount reductions in a row drain any queue that this traffic has built. One that outlasts
	// them belongs to other traffic, and yielding further would only starve this.
	maxQueueReductionCount = 3

	// A rate grows fast while it is far below the last capacity, by approachGain of the distance per round trip.
	// It passes the capacity at minGain, which builds only a short queue before the news of it returns. Beyond
	// departureMargin the capacity has evidently grown, and the gain rises by departureGain of the distance.
	approachGain, departureGain = 0.15, 0.3
	departureMargin             = 0.05
)

// limiterSettings describe one kind of traffic. Rates are bytes per second.
type limiterSettings struct {
	initialRate, minRate, maxRate float64
	// minGain and maxGain bound the growth per round trip.
	minGain, maxGain float64
	// maxGuessedReduction replaces maxMeasuredReduction for traffic below its rate, which has not measured the capacity.
	maxGuessedReduction float64
	// minPeakShare of the link's recent peak rate is kept whatever the delay, which may be that of a busy machine.
	minPeakShare float64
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
	// episodeCapacity is the highest capacity seen in the current run of congested intervals, or 0. It counts from
	// the second of them: a real queue lasts for a round trip after the reduction, and the pause of a process does not.
	episodeCapacity float64
	// busyUntil is when the bytes charged so far have left at rate.
	busyUntil time.Duration
	// holdUntil is when the effect of the last reduction can be seen.
	holdUntil      time.Duration
	reductionCount int
	// sentBytes and wasLimited describe the current interval.
	sentBytes  float64
	wasLimited bool
}

func newLimiter(settings limiterSettings) limiter {
	return limiter{limiterSettings: settings, rate: settings.initialRate, capacity: settings.initialRate / 2, busyUntil: -time.Hour}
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

// congestion is what a limiter needs to know of a congested interval.
type congestion struct {
	// feedbackDelay is how long a change of rate takes to show.
	feedbackDelay time.Duration
	// availableRate is the capacity that more important traffic leaves.
	availableRate float64
	// drainRate is the unused capacity that empties the queue in two feedback delays.
	drainRate float64
	// peakRate is the highest recent delivery rate.
	peakRate float64
	isLossy  bool
}

// reduceRate reacts to congestion once per feedback delay.
func (l *limiter) reduceRate(now time.Duration, c congestion) {
	if l.episodeCapacity > 0 {
		l.episodeCapacity = max(l.episodeCapacity, c.availableRate)
		l.capacity = l.episodeCapacity
	}
	if now < l.holdUntil || l.sentBytes == 0 || !c.isLossy && l.reductionCount >= maxQueueReductionCount {
		return
	}
	lowestRate := l.rate / l.maxGuessedReduction
	if l.wasLimited {
		lowestRate = l.rate / maxMeasuredReduction
		l.episodeCapacity = max(l.episodeCapacity, c.availableRate, l.minRate)
		l.reductionCount++
	}
	if !c.isLossy && l.minPeakShare > 0 {
		lowestRate = max(lowestRate, min(l.rate, l.minPeakShare*c.peakRate))
	}
	l.rate = max(min(backoffFactor*min(c.availableRate, l.rate), c.availableRate-c.drainRate), lowestRate, l.minRate)
	l.holdUntil = now + c.feedbackDelay
}

// raiseRate reacts to roundTripCount round trips without congestion. A rate that is not used only recovers.
func (l *limiter) raiseRate(roundTripCount float64) {
	l.reductionCount, l.episodeCapacity = 0, 0
	ratio := l.rate / l.capacity
	if !l.wasLimited && ratio >= backoffFactor {
		return
	}
	gain := l.minGain + max(approachGain*(1-ratio), departureGain*(ratio-1-departureMargin), 0)
	l.rate = min(l.rate*math.Pow(1+min(gain, l.maxGain), roundTripCount), l.maxRate)
}
