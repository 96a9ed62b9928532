package wan

import (
	"errors"
	"net"
	"net/netip"
	"time"
)

const (
	pingInterval = 100 * time.Millisecond
	// UDP counts as blocked after maxLostPingCount pings in a row have had no answer.
	maxLostPingCount = 3
	// activityTimeout ends the pings of a connection that carries no packets.
	activityTimeout = time.Second
	// socketBufferBytes is requested for each UDP socket. The kernel may grant less.
	socketBufferBytes = 4 << 20
)

// udpCarrier decides whether a conn sends datagrams. The dialing end finds out with pings, which have the size
// of the largest packet, and the accepting end follows it.
type udpCarrier struct {
	socket *net.UDPConn
	// address is invalid at the accepting end until an authenticated connection has received a datagram.
	address netip.AddrPort

	// The other fields belong to the dialing end.
	isDialer bool
	// isPassing is true if pings are answered. isBlocked is true if they are not. At first neither is known.
	isPassing, isBlocked bool
	unansweredCount      int
	pingAt, activeUntil  time.Duration
}

func (u *udpCarrier) isUsable(now time.Duration, s *stream) bool {
	if !u.isDialer {
		// A stalled end probes over TCP, which makes an idle dialer ping again.
		return u.address.IsValid() && s.doesPeerPreferUDP && !s.isStalled(now)
	}
	// A new connection relies on earlier ones, once a packet shows that the peer knows its id.
	return u.isPassing || !u.isBlocked && s.nextAck.packetCount > 0 && s.path.doesUDPPass.Load()
}

func (u *udpCarrier) recordActivity(now time.Duration) { u.activeUntil = now + activityTimeout }

func (u *udpCarrier) getPingTime() time.Duration {
	if !u.isDialer || u.pingAt >= u.activeUntil {
		return never
	}
	return u.pingAt
}

// buildPing returns a ping in buffer, and gives up on UDP if too many have had no answer.
func (u *udpCarrier) buildPing(now time.Duration, s *stream, buffer []byte) []byte {
	if u.unansweredCount > maxLostPingCount+int(s.path.getRoundTrip()/pingInterval) {
		u.isPassing, u.isBlocked = false, true
		s.path.doesUDPPass.Store(false)
	}
	u.unansweredCount++
	u.pingAt = now + pingInterval
	clear(buffer)
	copy(buffer, s.id[:])
	buffer[connectionIDBytes] = flagPing
	return buffer
}

// readDatagrams passes each datagram of socket to the conn that findConn returns for its id, until socket is closed.
func readDatagrams(socket *net.UDPConn, findConn func(connectionID) *conn) {
	_ = socket.SetReadBuffer(socketBufferBytes) // A smaller buffer only limits the rate.
	buffer := make([]byte, maxPacketBytes)
	for {
		byteCount, source, err := socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil || byteCount < prefixBytes {
			continue
		}
		if c := findConn(connectionID(buffer)); c != nil {
			c.receiveDatagram(buffer[:byteCount], source)
		}
	}
}

func (c *conn) receiveDatagram(datagram []byte, source netip.AddrPort) {
	isPing := datagram[connectionIDBytes]&flagPing != 0
	if !isPing && !c.receivePacket(datagram) {
		return
	}
	c.mutex.Lock()
	u := &c.udp
	shouldAnswer := isPing && !u.isDialer && c.stream.isBound
	switch {
	case u.isDialer && isPing:
		u.isPassing, u.isBlocked, u.unansweredCount = true, false, 0
		c.stream.path.doesUDPPass.Store(true)
	case !u.isDialer && c.stream.isBound:
		u.address = source // It changes when a NAT renews its mapping.
	}
	c.scheduleSend(readClock())
	c.mutex.Unlock()
	if shouldAnswer {
		_, _ = u.socket.WriteToUDPAddrPort(datagram, source) // A failure is a loss.
	}
}
