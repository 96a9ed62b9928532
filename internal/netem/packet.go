package netem

import (
	"context"
	"math/rand/v2"
	"time"
)

type packet struct {
	arrival time.Time
	deliver func()
}

// SendPacket calls deliver when a packet of byteCount bytes arrives, or never if the link drops it.
func (l *Link) SendPacket(byteCount int, isUDP bool, deliver func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if arrival, isDelivered := l.admitPacketLocked(byteCount, isUDP); isDelivered {
		l.queuePacketLocked(packet{arrival, deliver})
	}
}

// Burst sends several packets while it holds the mutex of its Link.
type Burst struct{ link *Link }

// BeginBurst blocks all other use of l until Burst.End.
func (l *Link) BeginBurst() Burst {
	l.mutex.Lock()
	return Burst{l}
}

// AdmitDatagram charges the link for a datagram of byteCount bytes, headers included, and reports whether it arrives.
func (b Burst) AdmitDatagram(byteCount int) (arrival time.Time, isDelivered bool) {
	return b.link.admitPacketLocked(byteCount, true)
}

// QueueDelivery calls deliver at arrival, which is a result of AdmitDatagram.
func (b Burst) QueueDelivery(arrival time.Time, deliver func()) {
	b.link.queuePacketLocked(packet{arrival, deliver})
}

// End releases the link.
func (b Burst) End() { b.link.mutex.Unlock() }

// admitPacketLocked charges the link for a packet. Arrivals never decrease, so jitter reorders nothing.
func (l *Link) admitPacketLocked(byteCount int, isUDP bool) (arrival time.Time, isDelivered bool) {
	c := &l.conditions
	isTooLarge := c.MTU > 0 && byteCount > c.MTU
	if c.IsCut || isTooLarge || isUDP && !l.admitDatagram() || time.Until(l.busyUntil) > c.GetMaxQueueDelay() {
		return arrival, false
	}
	_, arrival = l.reserveLocked(byteCount)
	if l.drawLoss() {
		return arrival, false
	}
	if arrival.After(l.lastArrival) {
		l.lastArrival = arrival
	}
	return l.lastArrival, true
}

func (l *Link) queuePacketLocked(next packet) {
	l.inFlight = append(l.inFlight, next)
	if len(l.inFlight) == 1 {
		go l.deliverPackets(next)
	}
}

// admitDatagram applies the conditions that only UDP meets.
func (l *Link) admitDatagram() bool {
	c := &l.conditions
	if c.BlocksUDP || rand.Float64() < c.UDPLossRate {
		return false
	}
	if c.UDPPacketsPerSecond == 0 {
		return true
	}
	backlog := max(time.Until(l.udpBusyUntil), 0)
	if backlog > c.GetMaxQueueDelay() {
		return false
	}
	l.udpBusyUntil = time.Now().Add(backlog + time.Duration(float64(time.Second)/c.UDPPacketsPerSecond))
	return true
}

// drawLoss reports whether the next packet is lost.
func (l *Link) drawLoss() bool {
	burstLength := max(l.conditions.LossBurstLength, 1)
	if rand.Float64() < l.conditions.LossRate/float64(burstLength) {
		l.remainingLossCount += burstLength
	}
	if l.remainingLossCount == 0 {
		return false
	}
	l.remainingLossCount--
	return true
}

// deliverPackets delivers next, the first element of inFlight, and the others until none is left.
func (l *Link) deliverPackets(next packet) {
	for hasNext := true; hasNext; {
		sleepUntil(context.Background(), next.arrival)
		next.deliver()
		if l.OnDelivery != nil {
			l.OnDelivery(time.Since(next.arrival))
		}
		l.mutex.Lock()
		l.inFlight[0], l.inFlight = packet{}, l.inFlight[1:]
		hasNext = len(l.inFlight) > 0
		if hasNext {
			next = l.inFlight[0]
		}
		l.mutex.Unlock()
	}
}
