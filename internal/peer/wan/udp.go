package wan

import (
	"cmp"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"causal.example/causal/internal/probe"
)

const (
	// pingInterval separates pings until one is answered or UDP counts as blocked. It then grows to maxPingInterval.
	pingInterval, maxPingInterval = 100 * time.Millisecond, 10 * time.Second
	// firstPingDelay lets the accepting end finish its handshake before the first ping arrives.
	firstPingDelay = 10 * time.Millisecond
	// UDP counts as blocked after maxLostPingCount pings in a row have had no answer.
	maxLostPingCount = 3
	// activityTimeout ends the pings of a connection that carries no packets.
	activityTimeout = time.Second
	// socketBufferBytes is requested for each UDP socket. The kernel may grant less.
	socketBufferBytes = 4 << 20
	// maxCoalescedBytes is the most that the kernel returns in one read.
	maxCoalescedBytes = 64 << 10
)

// udpCarrier decides whether a conn sends datagrams. The dialing end finds out with pings, and the accepting end
// follows it. Pings are sent only when in doubt: at the start, during a stall, and after a packet over TCP.
//
// No tag covers the source of a datagram, and a NAT may change it at any time. So the accepting end reports that
// source in its answer to a ping, and uses it only once a later ping has named it.
type udpCarrier struct {
	// socket is nil if the endpoint uses only TCP.
	socket *net.UDPConn
	// address is invalid at the accepting end until a ping has named it.
	address netip.AddrPort
	// lastReceived is the ping, or at the dialing end the answer, with the highest number.
	lastReceived ping

	// The other fields belong to the dialing end.
	isDialer  bool
	pingCount uint64
	// isPassing is true if pings are answered. isBlocked is true if they are not. At first neither is known.
	isPassing, isBlocked bool
	unansweredCount      int
	// pingAt is never until the conn has keys, and after an answer.
	pingAt, lastPingAt, activeUntil time.Duration
}

func (u *udpCarrier) isUsable(now time.Duration, s *stream) bool {
	if !u.isDialer {
		// A stalled end probes over TCP, which makes an idle dialer ping again.
		return u.address.IsValid() && s.peerFlags&flagUDPPasses != 0 && !s.isStalled(now)
	}
	// A new connection relies on earlier ones.
	return u.isPassing || !u.isBlocked && s.path.doesUDPPass.Load()
}

func (u *udpCarrier) recordActivity(now time.Duration) { u.activeUntil = now + activityTimeout }

func (u *udpCarrier) getPingTime(s *stream) time.Duration {
	pingAt := u.pingAt
	if u.isPassing && u.unansweredCount == 0 {
		pingAt = min(pingAt, max(s.stallsAt, u.lastPingAt+pingInterval))
	}
	if !u.isDialer || u.socket == nil || pingAt >= u.activeUntil {
		return never
	}
	return pingAt
}

// recordTCPPacket schedules a ping, because the accepting end may have stalled or may lack this end's address.
func (u *udpCarrier) recordTCPPacket(s *stream) {
	if !u.isPassing {
		return // It pings already.
	}
	interval := pingInterval
	if s.peerFlags&flagPrefersTCP != 0 {
		interval = maxPingInterval
	}
	u.pingAt = min(u.pingAt, u.lastPingAt+interval)
}

// buildPing returns a ping in buffer, and gives up on UDP if too many have had no answer.
func (u *udpCarrier) buildPing(now time.Duration, s *stream, buffer []byte) []byte {
	if u.unansweredCount > maxLostPingCount+int(s.path.getRecentRoundTrip()/pingInterval) {
		u.isPassing, u.isBlocked = false, true
		s.path.doesUDPPass.Store(false)
	}
	u.unansweredCount++
	interval := pingInterval
	if u.isBlocked {
		interval = min(max(now-u.lastPingAt, pingInterval)*5/4, maxPingInterval)
	}
	u.pingAt, u.lastPingAt = now+interval, now
	u.pingCount++
	return ping{number: u.pingCount, address: u.lastReceived.address}.encode(s.id, buffer)
}

// readDatagrams passes each datagram of socket to the conn that findConn returns for its id, until socket is closed.
func readDatagrams(socket *net.UDPConn, findConn func(connectionID) *conn) {
	_ = socket.SetReadBuffer(socketBufferBytes) // A smaller buffer only limits the rate.
	_ = socket.SetWriteBuffer(socketBufferBytes)
	bufferBytes := maxDatagramBytes
	if enableCoalescing(socket) {
		bufferBytes = maxCoalescedBytes
	}
	buffer, control := make([]byte, bufferBytes), make([]byte, controlBytes)
	for hasArrivalTimes := false; ; {
		if probe.IsRecording() && !hasArrivalTimes {
			requestArrivalTimes(socket)
			hasArrivalTimes = true
		}
		byteCount, controlByteCount, _, source, err := socket.ReadMsgUDPAddrPort(buffer, control)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			continue
		}
		datagramBytes, arrivedAt := parseControl(control[:controlByteCount])
		for datagram := range slices.Chunk(buffer[:byteCount], cmp.Or(datagramBytes, bufferBytes)) {
			if len(datagram) < minDatagramBytes || len(datagram) > maxDatagramBytes {
				continue
			}
			if c := findConn(connectionID(datagram)); c != nil {
				c.receiveDatagram(datagram, source, arrivedAt)
			}
		}
	}
}

// receiveDatagram takes the kernel's arrivedAt for package probe, or 0.
func (c *conn) receiveDatagram(datagram []byte, source netip.AddrPort, arrivedAt int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch packet := c.openPacket(datagram, false); {
	case packet == nil:
	case packet[connectionIDBytes]&flagPing != 0:
		c.receivePing(packet, source)
	default:
		if c.stream.receiver.getReadyBytes() == 0 {
			c.readyAt = arrivedAt
		}
		c.receivePacket(packet)
	}
}

// receivePing processes a ping or an answer. The caller holds mutex.
func (c *conn) receivePing(data []byte, source netip.AddrPort) {
	u, now := &c.udp, readClock()
	received, isValid := parsePing(data)
	if !isValid || received.number <= u.lastReceived.number {
		return
	}
	if u.isDialer {
		u.pingAt = never
		if received.address != u.lastReceived.address {
			u.pingAt = now
		}
		u.isPassing, u.isBlocked, u.unansweredCount = true, false, 0
		c.stream.path.doesUDPPass.Store(true)
	} else {
		u.address = received.address
	}
	u.lastReceived = received
	c.scheduleSend(now)
	if !u.isDialer {
		answer := c.authenticator.appendTag(ping{number: received.number, address: source}.encode(c.stream.id, make([]byte, maxDatagramBytes)))
		_, _ = u.socket.WriteToUDPAddrPort(answer, source) // A failure is a loss.
	}
}
