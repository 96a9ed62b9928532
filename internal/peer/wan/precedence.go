package wan

import (
	"net"
	"time"
)

// Bulk connections take turns, so each of a hundred gets a hundredth of the rate. One with precedence may also send
// out of turn, at up to precedenceShare of the rate. Its bytes count against the same limiter, so the others yield.
const (
	precedenceShare = 0.5
	// precedenceBurst makes up for a timer that fires late.
	precedenceBurst = 4 * time.Millisecond
	// A request waits for the bytes of such a connection, and at 0.1% loss a megabyte seldom arrives without a second
	// round trip. So while it has nothing else to send, it repeats them once on a lossy path whose bulk rate is at
	// least minBulkRepeatRate. The repeats may exceed that rate by maxBulkRepeatDebt.
	minBulkRepeatRate = 40 * megabyte
	maxBulkRepeatDebt = time.Millisecond
	// precedenceRepeatBytes of the burst of repeats are left to Urgent connections with precedence.
	precedenceRepeatBytes = 64 * kibibyte
)

// SetPrecedence lets a Bulk connection send ahead of the others on its path. A path should have only one such.
// An Urgent connection keeps its first repeats while a large message of another exhausts their rate.
func SetPrecedence(connection net.Conn) {
	if c, isPaced := connection.(*conn); isPaced {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.stream.precedence = &precedence{}
	}
}

// precedence paces what a stream sends out of turn.
type precedence struct{ busyUntil time.Duration }

// chargePacket records byteCount bytes, and returns when the stream may send more. nextTurnAt is that time without
// precedence.
func (p *precedence) chargePacket(now, nextTurnAt time.Duration, path *Path, byteCount int) time.Duration {
	path.mutex.Lock()
	defer path.mutex.Unlock()
	duration := path.limiters[bulkLimiter].getDuration(float64(byteCount) / precedenceShare)
	// Bytes that were sent in turn leave no debt.
	p.busyUntil = min(max(p.busyUntil, now-precedenceBurst), now+precedenceBurst) + duration
	return min(p.busyUntil, nextTurnAt)
}

// admitBulkRepeat reports whether a connection with precedence may repeat byteCount bytes, and charges them if so.
func (p *Path) admitBulkRepeat(now time.Duration, byteCount int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	bulk := &p.limiters[bulkLimiter]
	if now >= p.lossyUntil || p.hasQueue || bulk.rate < minBulkRepeatRate || bulk.busyUntil > now+maxBulkRepeatDebt {
		return false
	}
	bulk.charge(now, byteCount)
	p.statistics.RepeatedBytes += uint64(byteCount)
	return true
}
