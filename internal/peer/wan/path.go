package wan

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// An interval is the unit of congestion control. Its lowest round trip gives the queueing delay, which a
	// single late sample therefore cannot raise.
	minIntervalDuration    = 20 * time.Millisecond
	minIntervalSampleCount = 3
	// baseWindow is the time in which a new route comes to count as propagation delay. While traffic is limited the
	// queue may be its own, and busyBaseWindow applies.
	baseWindow, busyBaseWindow = 2 * time.Second, time.Minute
	// maxIdleJitter keeps a queue of other traffic from passing for jitter.
	maxIdleJitter = 20 * time.Millisecond
	// Loss above congestionLossRate means congestion, and so does loss above overflowLossRate beside a queue.
	congestionLossRate, overflowLossRate = 0.05, 0.015
	// turnDuration is how long one connection sends before the others of its class have a turn.
	turnDuration = 250 * time.Microsecond
	// Segments are repeated twice above secondRepeatLossRate, or once one ack has reported several losses.
	secondRepeatLossRate, lossSmoothing = 0.005, 1000
	// lossHold is how long that lasts, and how long any loss ends a quiet state.
	lossHold = 10 * time.Second
	// A path without losses is quiet while it stays below quietRate, apart from quietBurstBytes. Its heartbeats then
	// get no repeats and fewer acks.
	quietRate, quietBurstBytes = 8 * kibibyte, 2 * kibibyte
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
		maxQueueDelay: 2 * time.Millisecond, minBurstBytes: 4 * kibibyte, maxGuessedReduction: 2,
	},
}

// feedback is what one ack adds.
type feedback struct {
	// roundTrip is not positive if the ack has no new sample. sentAt is when the packet of that sample left.
	roundTrip, sentAt time.Duration
	// lostCount is negative if packets that counted as lost have arrived.
	sentCount, lostCount int64
	deliveredBytes       int64
	// costSeconds divided by costBytes compares carriers: see carrierChooser.
	costSeconds, costBytes float64
}

// interval accumulates feedback.
type interval struct {
	startedAt, firstSampleAt time.Duration
	// The interval has the acks of about the packets that left from firstSentAt to lastSentAt.
	firstSentAt, lastSentAt time.Duration
	sampleCount             int
	minRoundTrip            time.Duration
	roundTripSum            time.Duration
	deliveredBytes          int64
	sentCount, lostCount    int64
}

// getDeliveryRate returns at most the rate at which the bytes were sent. Acks that a pause of either process has
// bunched together would otherwise show a capacity that the link does not have.
func (i *interval) getDeliveryRate(now time.Duration) float64 {
	return float64(i.deliveredBytes) / max(now-i.startedAt, i.lastSentAt-i.firstSentAt).Seconds()
}

// Path is the congestion state of all connections to one peer. It is safe for concurrent use.
type Path struct {
	// baseRoundTrip is the round trip without queueing in nanoseconds, or 0. Only holders of mutex write it.
	baseRoundTrip atomic.Int64
	// recentRoundTrip is the mean of the last interval in nanoseconds, or 0.
	recentRoundTrip atomic.Int64
	// doesUDPPass is the last finding of a connection that this replica dialed.
	doesUDPPass atomic.Bool

	mutex    sync.Mutex
	limiters [len(settingsByLimiter)]limiter
	choosers [Bulk + 1]carrierChooser
	share    share
	current  interval
	// otherShare and otherBulkLimiter belong to the carrier that bulk transfers are not using.
	otherShare       share
	otherBulkLimiter limiter
	// lastMinRoundTrip and hasQueue describe the previous interval.
	lastMinRoundTrip time.Duration
	hasQueue         bool
	// windowMinRoundTrip is the lowest sample since windowStartedAt, or 0.
	windowMinRoundTrip, windowStartedAt time.Duration
	// limitedAt is the end of the last interval in which a limiter held back traffic.
	limitedAt time.Duration
	// deliveryRate is the bytes per second that the peer has received in the last intervals.
	deliveryRate float64
	// jitter is the usual excess of a sample over its interval's lowest.
	jitter time.Duration
	// idleJitter is the usual excess of a sample over the base while no limiter holds back traffic. On a link that
	// keeps packets in order, a transfer turns that much jitter into a steady delay.
	idleJitter time.Duration
	// recentSentCount and recentLostCount fade with each interval.
	recentSentCount, recentLostCount float64
	// lossRate is that of about the last lossSmoothing packets.
	lossRate          float64
	secondRepeatUntil time.Duration
	// lossyUntil is lossHold after the last loss.
	lossyUntil time.Duration
	// quietAt is when the path is quiet again if it sends nothing more.
	quietAt    time.Duration
	statistics Statistics
	// nearAddress is the last HOST:PORT that answered an echo within minLongRoundTrip.
	nearAddress string
}

// NewPath returns the state of a link about which nothing is known.
func NewPath() *Path {
	p := &Path{share: newShare(), otherShare: newShare(), otherBulkLimiter: newLimiter(settingsByLimiter[bulkLimiter])}
	for index, settings := range settingsByLimiter {
		p.limiters[index] = newLimiter(settings)
	}
	for class, settings := range chooserSettingsByClass {
		p.choosers[class].chooserSettings = settings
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

// getRecentRoundTrip includes the queueing delay, for timeouts.
func (p *Path) getRecentRoundTrip() time.Duration {
	return max(p.getRoundTrip(), time.Duration(p.recentRoundTrip.Load()))
}

// chargeOriginals records a packet's bytes other than repeats, and returns when the connection may send more.
// turnBytes counts what the connection has sent in its turn.
func (p *Path) chargeOriginals(now time.Duration, class Class, byteCount, retransmittedBytes int, turnBytes *int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.statistics.RetransmittedBytes += uint64(retransmittedBytes)
	const quietBurstDuration = quietBurstBytes * time.Second / quietRate
	if p.quietAt < now+time.Second {
		p.quietAt = max(p.quietAt, now-quietBurstDuration) + time.Duration(byteCount)*time.Second/quietRate
	}
	l := &p.limiters[limiterByClass[class]]
	if roundTrip := p.getRecentRoundTrip(); now-l.busyUntil > roundTrip {
		// After a pause, the delivery rate says nothing of the link until these bytes have been acknowledged.
		l.holdUntil = now + roundTrip + minIntervalDuration
	}
	busyUntil := l.charge(now, byteCount)
	if *turnBytes += byteCount; l.getDuration(float64(*turnBytes)) < turnDuration {
		return now
	}
	*turnBytes = 0
	return busyUntil
}

func (p *Path) isQuiet(now time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return now >= p.quietAt
}

// admitRepeat reports whether a segment may be repeated for the round with this index, and charges it if so.
func (p *Path) admitRepeat(now time.Duration, round, byteCount int, isOverTCP, hasPrecedence bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// TCP does not tell its losses, and one of them stalls many segments.
	if now >= p.quietAt || round > 0 && now >= p.secondRepeatUntil && !isOverTCP {
		return false
	}
	repeats := &p.limiters[repeatLimiter]
	// Second repeats leave half of the burst to first ones, which matter more.
	reservedBytes := float64(round) * repeats.minBurstBytes / 2
	if !hasPrecedence {
		reservedBytes = max(reservedBytes, precedenceRepeatBytes)
	}
	if repeats.busyUntil+repeats.getDuration(reservedBytes) > now {
		repeats.wasLimited = true
		return false
	}
	repeats.charge(now, byteCount)
	p.statistics.RepeatedBytes += uint64(byteCount)
	return true
}

func (p *Path) addFeedback(now time.Duration, class Class, report feedback) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.chooseCarrier(now, class, report)
	p.statistics.addLosses(report.sentCount, report.lostCount)
	p.recentSentCount += float64(report.sentCount)
	p.recentLostCount += float64(report.lostCount)
	if report.lostCount > 0 {
		p.quietAt, p.lossyUntil = now+lossHold, now+lossHold
	}
	p.lossRate += (float64(report.lostCount) - p.lossRate*float64(report.sentCount)) / float64(lossSmoothing+max(report.sentCount, 0))
	if report.lostCount > 1 || p.lossRate > secondRepeatLossRate {
		p.secondRepeatUntil = now + lossHold
	}
	current := &p.current
	current.deliveredBytes += report.deliveredBytes
	current.sentCount += report.sentCount
	current.lostCount += report.lostCount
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
	current.lastSentAt = max(current.lastSentAt, report.sentAt)
	current.minRoundTrip = min(current.minRoundTrip, report.roundTrip)
	current.roundTripSum += report.roundTrip
	if current.sampleCount >= minIntervalSampleCount && now-current.firstSampleAt >= minIntervalDuration {
		p.finishInterval(now)
	}
}

func (p *Path) chooseCarrier(now time.Duration, class Class, report feedback) {
	// TCP would suffer the same losses at a full queue. Those of urgent bytes may be the fault of a transfer.
	bulk := &p.limiters[bulkLimiter]
	if p.hasQueue || class == Urgent && bulk.wasLimited && !p.choosers[Bulk].prefersTCP.Load() {
		report.lostCount = 0
	}
	if hasChanged := p.choosers[class].addFeedback(now, report); hasChanged && class == Bulk {
		p.share, p.otherShare = p.otherShare, p.share
		*bulk, p.otherBulkLimiter = p.otherBulkLimiter, *bulk
	}
}

// finishInterval adjusts each rate, and starts the next interval.
func (p *Path) finishInterval(now time.Duration) {
	const jitterSmoothing, deliverySmoothing, lossRetention = 32, 2, 0.9
	finished := p.current
	queueDelay := max(finished.minRoundTrip-p.getRoundTrip(), 0)
	p.hasQueue = queueDelay-2*p.jitter > p.limiters[bulkLimiter].maxQueueDelay
	o := observation{
		duration:        now - finished.startedAt,
		roundTripGrowth: finished.minRoundTrip - cmp.Or(p.lastMinRoundTrip, finished.minRoundTrip),
		deliveryRate:    finished.getDeliveryRate(now),
		lossRate:        min(max(float64(finished.lostCount)/float64(max(finished.sentCount, 1)), 0), 1),
		feedbackDelay:   finished.minRoundTrip + 2*minIntervalDuration,
		hasQueue:        p.hasQueue,
		isLossy:         isLossAbove(congestionLossRate, p.recentLostCount, p.recentSentCount),
		isBulkLimited:   p.limiters[bulkLimiter].wasLimited,
	}
	p.deliveryRate += (o.deliveryRate - p.deliveryRate) / deliverySmoothing
	fairRates := p.divideFairRate(o.duration)
	repeats, bulk := &p.limiters[repeatLimiter], &p.limiters[bulkLimiter]
	if repeats.wasLimited || bulk.wasLimited {
		p.limitedAt = now
		o.hasYielded = !p.limiters[urgentLimiter].wasLimited && (bulk.wasLimited && bulk.hasYielded(fairRates[bulkLimiter]) ||
			!bulk.wasLimited && repeats.hasYielded(fairRates[repeatLimiter]))
	}
	p.share.addObservation(now, o)
	p.adjustRates(now, o, queueDelay)

	p.recentSentCount *= lossRetention
	p.recentLostCount *= lossRetention
	if o.isLossy {
		p.recentSentCount, p.recentLostCount = 0, 0
	}
	meanRoundTrip := finished.roundTripSum / time.Duration(finished.sampleCount)
	p.recentRoundTrip.Store(int64(meanRoundTrip))
	p.jitter += (meanRoundTrip - finished.minRoundTrip - p.jitter) / jitterSmoothing
	if now-p.limitedAt > 2*o.feedbackDelay {
		excess := min(meanRoundTrip-p.getRoundTrip(), maxIdleJitter)
		p.idleJitter += time.Duration(float64(excess-p.idleJitter) * float64(o.duration) / float64(o.duration+longSmoothing))
	}
	p.advanceBase(now, finished.minRoundTrip)
	p.statistics.QueueDelay = queueDelay
	p.current, p.lastMinRoundTrip = interval{startedAt: now, firstSentAt: finished.lastSentAt, lastSentAt: finished.lastSentAt}, finished.minRoundTrip
}

// divideFairRate returns, for each limiter, what more important traffic has left of the fair rate in the last duration.
func (p *Path) divideFairRate(duration time.Duration) (fairRates [len(settingsByLimiter)]float64) {
	remainingRate := p.share.getFairRate()
	for index := range p.limiters {
		fairRates[index] = remainingRate
		remainingRate -= p.limiters[index].sentBytes / duration.Seconds()
	}
	return fairRates
}

func (p *Path) adjustRates(now time.Duration, o observation, queueDelay time.Duration) {
	state := congestion{feedbackDelay: o.feedbackDelay, availableRate: p.deliveryRate, isLossy: o.isLossy}
	state.drainRate = state.availableRate * float64(queueDelay) / float64(2*state.feedbackDelay)
	roundTripCount := min(float64(o.duration)/float64(max(p.getRoundTrip(), minIntervalDuration)), 1)
	for index, fairRate := range p.divideFairRate(o.duration) {
		l := &p.limiters[index]
		l.trackTransfer(now, o.duration)
		isCongested := queueDelay-2*max(p.jitter, p.idleJitter) > l.maxQueueDelay
		switch index {
		case urgentLimiter:
			// Below its rate it gains nothing by yielding to a queue or a loss that others have caused.
			isCongested = (isCongested || o.isLossy) && l.wasLimited
		case repeatLimiter:
			// A small buffer overflows before its delay reaches maxQueueDelay.
			isOverflowing := o.hasQueue && isLossAbove(overflowLossRate, p.recentLostCount, p.recentSentCount)
			isCongested = (isCongested || isOverflowing || o.isLossy) && now >= p.share.contendedUntil
		case bulkLimiter:
			isCongested = isCongested || o.isLossy
		}
		switch {
		case index == bulkLimiter && p.share.isSearching:
			l.rate = max(l.rate, p.share.search.gain*p.share.deliveryRate)
			if p.share.searchInterval == 0 {
				// Before the first search, small transfers may have yielded to other traffic down to any rate.
				l.rate = max(l.rate, l.initialRate/2)
			}
		case index == bulkLimiter && now < p.share.policedUntil:
			l.rate = l.minRate
		case isCongested:
			l.reduceRate(now, state)
		default:
			l.raiseRate(now, o.duration, roundTripCount)
			if index == bulkLimiter {
				l.holdShortTransfer(now, p.share.capacity)
			}
		}
		l.rate = min(max(l.rate, fairRate), l.maxRate)
		state.availableRate -= l.sentBytes / o.duration.Seconds()
		l.sentBytes, l.wasLimited = 0, false
	}
}

// isLossAbove reports whether lostCount of sentCount packets exceed lossRate by more than chance explains.
func isLossAbove(lossRate, lostCount, sentCount float64) bool {
	const chanceWeight = 300 // In packets: a few bursts among so many are no evidence.
	return lostCount > lossRate*(sentCount+chanceWeight)
}

// advanceBase lets the base round trip rise to the lowest sample of the last window or two.
func (p *Path) advanceBase(now, minRoundTrip time.Duration) {
	if p.windowMinRoundTrip == 0 || minRoundTrip < p.windowMinRoundTrip {
		p.windowMinRoundTrip = minRoundTrip
	}
	if age := now - p.windowStartedAt; age >= busyBaseWindow || age >= baseWindow && now-p.limitedAt >= baseWindow {
		p.baseRoundTrip.Store(int64(p.windowMinRoundTrip))
		p.windowMinRoundTrip, p.windowStartedAt = 0, now
	}
}
