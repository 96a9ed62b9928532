package wan

import "time"

const (
	// fairShare of a link's capacity is kept whatever the queue. The rest is left to other traffic, and lets a queue
	// of this path's own drain.
	fairShare = 0.6
	// The time constants of the averages in share.
	shortSmoothing, passSmoothing, longSmoothing = 60 * time.Millisecond, 150 * time.Millisecond, time.Second

	// The capacity has fallen if lossRate is above collapsedLossRate, or longPassRatio below overloadedPassRatio. The
	// probes of a competing BBR flow cause neither.
	collapsedLossRate, overloadedPassRatio = 0.6, 0.75

	// A queue or a loss that remains after contentionTimeout of yielding belongs to other traffic.
	contentionTimeout = 400 * time.Millisecond
	// drainingPassRatio is the pass ratio above which the queue counts as draining.
	drainingPassRatio = 1.1
	// contentionHold is how long that finding lasts.
	contentionHold = 10 * time.Second

	// The time between two searches triples, until the capacity falls.
	minSearchInterval, maxSearchInterval = 5 * time.Second, 2 * time.Minute
	// searchMargin times the highest delivery rate of a search is the capacity, since other traffic has kept a part.
	// That traffic can end a search early, so a search divides the estimate by maxSearchReduction at most.
	searchMargin, maxSearchReduction = 1.15, 1.4

	// Heavy loss without a queue, twice within policerWindow, means a policer. It gives no sign of other traffic, so
	// the path keeps to its fair share for policerHold.
	policerWindow, policerHold = 10 * time.Second, 30 * time.Second
)

// searchSettings describe a search for the capacity, which sends gain times the delivery rate until the pass ratio is
// below passRatio or an interval's loss above lossRate.
type searchSettings struct{ gain, passRatio, lossRate float64 }

var (
	// A loss-based competitor yields at the first loss, and more would delay urgent bytes by a round trip.
	gentleSearch = searchSettings{gain: 1.8, passRatio: 0.62, lossRate: overflowLossRate}
	// A competitor that overflows the queue anyway, as BBR does, would end a gentle search at once.
	strongSearch = searchSettings{gain: 2.2, passRatio: 0.58, lossRate: 1}
)

// observation is what one interval shows of the link.
type observation struct {
	duration time.Duration
	// roundTripGrowth is the change of the round trip since the previous interval.
	roundTripGrowth time.Duration
	deliveryRate    float64
	lossRate        float64
	// feedbackDelay is how long a change of rate takes to show.
	feedbackDelay     time.Duration
	hasQueue, isLossy bool
	isBulkLimited     bool
	// hasYielded is true if a limiter holds back traffic, and all that can yield are at their lowest rates.
	hasYielded bool
}

// share estimates a link's capacity, and so the rate below which a path does not yield.
//
// A controller that yields to every queue starves beside TCP, which keeps one filled. And from a low rate it cannot
// tell that queue from the one of a narrow link. But only its own queue drains when it yields.
type share struct {
	// capacity is the highest deliveryRate since the last search or reduction.
	capacity     float64
	deliveryRate float64
	// passRatio is the bytes that leave the link per byte that enters it. It is below 1 while the queue grows.
	passRatio, longPassRatio float64
	lossRate, longLossRate   float64

	contentionDuration time.Duration
	// contendedUntil is in the future while other traffic is known to fill the queue.
	contendedUntil time.Duration

	// limitedAt is when a transfer was last limited.
	limitedAt        time.Duration
	isSearching      bool
	search           searchSettings
	searchedCapacity float64
	// searchFeedbackUntil is when the effect of the start or the end of a search has shown.
	searchFeedbackUntil, nextSearchAt time.Duration
	searchInterval                    time.Duration
	// lossAt is the start of the last heavy loss without a queue, or the end of the last policerHold.
	lossAt, policedUntil time.Duration
}

func newShare() share { return share{passRatio: 1, longPassRatio: 1, lossAt: -time.Hour} }

func (s *share) getFairRate() float64 { return fairShare * s.capacity }

func (s *share) addObservation(now time.Duration, o observation) {
	addSample := func(average *float64, sample float64, smoothing time.Duration) {
		*average += (sample - *average) * float64(o.duration) / float64(o.duration+smoothing)
	}
	sendDuration := max(o.duration-o.roundTripGrowth, 0)
	addSample(&s.deliveryRate, o.deliveryRate, shortSmoothing)
	passRatio := (1 - o.lossRate) * float64(sendDuration) / float64(o.duration)
	addSample(&s.passRatio, passRatio, passSmoothing)
	addSample(&s.longPassRatio, passRatio, longSmoothing)
	addSample(&s.lossRate, o.lossRate, shortSmoothing)
	addSample(&s.longLossRate, o.lossRate, longSmoothing)
	s.capacity = max(s.capacity, s.deliveryRate)
	if o.isBulkLimited {
		s.limitedAt = now
	}
	if s.isSearching || now < s.searchFeedbackUntil {
		s.advanceSearch(now, o)
		return
	}
	s.detectOverload(now, o)
	s.detectPolicer(now, o)
	s.detectContention(now, o)
}

func (s *share) advanceSearch(now time.Duration, o observation) {
	s.longPassRatio = 1
	// A policer passes a burst above its rate, so only a saturated link shows its capacity.
	if o.hasQueue || o.isLossy {
		s.searchedCapacity = max(s.searchedCapacity, searchMargin*s.deliveryRate)
	}
	switch {
	case !s.isSearching:
		s.capacity = max(s.capacity, s.searchedCapacity)
	case now-s.limitedAt > o.feedbackDelay:
		s.isSearching, s.nextSearchAt = false, now+minSearchInterval
	case (s.passRatio < s.search.passRatio || o.lossRate > s.search.lossRate) && now >= s.searchFeedbackUntil:
		s.capacity = max(s.searchedCapacity, s.capacity/maxSearchReduction)
		s.searchInterval = min(max(3*s.searchInterval, minSearchInterval), maxSearchInterval)
		s.isSearching, s.nextSearchAt, s.searchFeedbackUntil = false, now+s.searchInterval, now+2*o.feedbackDelay
	}
}

func (s *share) detectOverload(now time.Duration, o observation) {
	// Between transfers, a growing queue is that of other traffic and says nothing of the capacity.
	if !o.isBulkLimited && s.longLossRate < congestionLossRate {
		s.longPassRatio = 1
	}
	hasCollapsed := o.isBulkLimited && s.lossRate > collapsedLossRate
	if hasCollapsed || s.longPassRatio < overloadedPassRatio {
		s.capacity, s.longPassRatio = s.deliveryRate, 1
		s.nextSearchAt = min(s.nextSearchAt, now+minSearchInterval)
		s.searchInterval = min(s.searchInterval, minSearchInterval/3)
	}
}

func (s *share) detectPolicer(now time.Duration, o observation) {
	if !o.isLossy || o.hasQueue || !o.isBulkLimited || o.hasYielded {
		return
	}
	// The policer's initial burst has passed above its rate.
	s.capacity = min(s.capacity, s.deliveryRate)
	if age := now - s.lossAt; age > policerWindow {
		s.lossAt = now
	} else if age > 2*o.feedbackDelay {
		s.lossAt, s.policedUntil = now+policerHold-2*o.feedbackDelay, now+policerHold
	}
}

func (s *share) detectContention(now time.Duration, o observation) {
	if !o.hasYielded || !o.hasQueue && o.lossRate < overflowLossRate || s.passRatio > drainingPassRatio {
		s.contentionDuration = max(s.contentionDuration-o.duration/2, 0)
		return
	}
	// The queue answers to the lower rate only after feedbackDelay.
	if s.contentionDuration += o.duration; s.contentionDuration < contentionTimeout+o.feedbackDelay {
		return
	}
	s.contentionDuration = 0
	if now >= s.contendedUntil {
		s.contendedUntil = now + contentionHold
	}
	if o.isBulkLimited && now >= s.nextSearchAt {
		s.isSearching, s.searchedCapacity, s.searchFeedbackUntil = true, 0, now+o.feedbackDelay
		s.search = gentleSearch
		if s.longLossRate > secondRepeatLossRate {
			s.search = strongSearch
		}
	}
}
