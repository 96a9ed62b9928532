package wan

import "time"

// Statistics describe what this replica sends on one Path. Counts never decrease.
type Statistics struct {
	// RoundTrip excludes QueueDelay.
	RoundTrip, QueueDelay time.Duration
	// BulkRate is the bytes per second that bulk transfers may take.
	BulkRate float64
	// WrittenBytes counts what connections were given to send, by Class.
	WrittenBytes [Bulk + 1]uint64
	// RepeatedBytes were sent again in advance, and RetransmittedBytes after a loss.
	RepeatedBytes, RetransmittedBytes uint64
	// These count packets and their bytes, without the headers of IP, UDP and TCP. A short link has none.
	UDPPacketCount, UDPBytes uint64
	TCPPacketCount, TCPBytes uint64
	// LostCount of ReportedCount datagrams did not arrive. Those of an outage count in neither.
	ReportedCount, LostCount uint64
	// lateCount datagrams are in LostCount although they arrived. They offset later losses.
	lateCount int64
}

func (s *Statistics) addLosses(sentCount, lostCount int64) {
	s.ReportedCount += uint64(max(sentCount, 0))
	s.LostCount += uint64(max(lostCount-s.lateCount, 0))
	s.lateCount = max(s.lateCount-lostCount, 0)
}

// GetStatistics returns the path's current figures.
func (p *Path) GetStatistics() Statistics {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	statistics := p.statistics
	statistics.RoundTrip, statistics.BulkRate = time.Duration(p.baseRoundTrip.Load()), p.limiters[bulkLimiter].rate
	return statistics
}

func (p *Path) countWritten(class Class, byteCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.statistics.WrittenBytes[class] += uint64(byteCount)
}

func (p *Path) countPacket(byteCount int, isOverTCP bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isOverTCP {
		p.statistics.TCPPacketCount++
		p.statistics.TCPBytes += uint64(byteCount)
	} else {
		p.statistics.UDPPacketCount++
		p.statistics.UDPBytes += uint64(byteCount)
	}
}
