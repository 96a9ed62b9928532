package wan

import (
	"sync/atomic"
	"time"
)

const (
	// A period of measurement ends once it has both this duration and this many acks.
	minPeriodDuration, minPeriodAckCount = 500 * time.Millisecond, 20
	minPeriodPacketCount                 = 300
	// settlingPeriodCount periods after a change of carrier are ignored, for the old backlog and TCP's slow start.
	settlingPeriodCount = 2
	// UDP that has won is left early if it comes to cost maxCostGrowth times as much as TCP did.
	maxCostGrowth = 2
	// The time between two comparisons doubles while UDP stays lossy.
	minComparisonInterval, maxComparisonInterval = 15 * time.Second, 10 * time.Minute
)

// chooserSettings describe one Class.
type chooserSettings struct {
	// Above maxLossRate on UDP, TCP is tried. It is left early if it costs maxCostRatio times as much.
	maxLossRate, maxCostRatio float64
}

var chooserSettingsByClass = [...]chooserSettings{
	Urgent: {maxLossRate: 0.1, maxCostRatio: 1},
	// At a policer both carriers are as fast, and TCP's own probing would cause urgent bytes further losses.
	Bulk: {maxLossRate: congestionLossRate, maxCostRatio: 0.7},
}

// period accumulates the feedback of one class.
type period struct {
	startedAt              time.Duration
	ackCount               int
	costSeconds, costBytes float64
	sentCount, lostCount   float64
}

// carrierChooser decides whether one class of a path avoids UDP although datagrams pass, as on a link that throttles
// them. Once UDP is lossy it tries TCP, and compares the costs of the two. That of urgent bytes is the mean time from
// a write to its ack, by Little's law. That of a transfer is its time per byte.
type carrierChooser struct {
	chooserSettings
	// prefersTCP may be read without the path's mutex.
	prefersTCP    atomic.Bool
	current       period
	settlingCount int
	// udpCost and tcpCost are those of the last comparison.
	udpCost, tcpCost float64
	// isRetrying is true in the first period after TCP has won, which ends as soon as UDP proves lossy again.
	isRetrying                           bool
	comparisonInterval, nextComparisonAt time.Duration
}

// addFeedback reports whether the carrier has changed.
func (c *carrierChooser) addFeedback(now time.Duration, report feedback) bool {
	p := &c.current
	if p.ackCount == 0 {
		p.startedAt = now
	}
	p.ackCount++
	p.costSeconds += report.costSeconds
	p.costBytes += report.costBytes
	p.sentCount += float64(report.sentCount)
	p.lostCount += float64(report.lostCount)
	isLossy := isLossAbove(c.maxLossRate, p.lostCount, p.sentCount)
	if c.isRetrying && isLossy {
		c.preferTCP(now)
		return true
	}
	if now-p.startedAt < minPeriodDuration || p.ackCount < minPeriodAckCount || p.costBytes == 0 {
		return false
	}
	cost, isDue := p.costSeconds/p.costBytes, now >= c.nextComparisonAt
	switch {
	case c.settlingCount > 0:
		c.settlingCount--
	case c.prefersTCP.Load():
		if !isDue && cost < c.maxCostRatio*c.udpCost {
			return false // The period continues, so that a brief delay does not decide.
		}
		c.current, c.isRetrying, c.tcpCost = period{}, isDue, cost
		c.prefersTCP.Store(false)
		return true
	case isLossy && (isDue || cost > maxCostGrowth*c.tcpCost):
		c.udpCost = cost
		c.preferTCP(now)
		return true
	case p.lostCount > 0 && p.sentCount < minPeriodPacketCount:
		return false // The period continues until the losses are evidence.
	}
	c.current, c.isRetrying = period{}, false
	return false
}

func (c *carrierChooser) preferTCP(now time.Duration) {
	if now > c.nextComparisonAt+c.comparisonInterval {
		c.comparisonInterval = 0
	}
	c.comparisonInterval = min(max(2*c.comparisonInterval, minComparisonInterval), maxComparisonInterval)
	c.current, c.isRetrying = period{}, false
	c.settlingCount, c.nextComparisonAt = settlingPeriodCount, now+c.comparisonInterval
	c.prefersTCP.Store(true)
}
