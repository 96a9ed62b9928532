package wan

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxLaneCount is the TCP connections of a conn whose datagrams do not pass. Each has its own congestion
	// window and its own stalls, and a repeat takes another one than its original.
	maxLaneCount = 16
	// laneBatchBytes is the most that a lane takes at once, and that the kernel queues for it.
	laneBatchBytes = 16 << 10
	// minStripedBytes is how much a Bulk conn must have carried before more lanes are worth their handshakes.
	minStripedBytes = 1 << 20
	lengthBytes     = 2
)

// lane is a TCP connection that carries packets, each after its big-endian length.
type lane struct {
	tcp net.Conn
	// batches passes batch to the lane's writer, which owns it until the lane is idle again.
	batches chan struct{}
	batch   []byte
}

// lanePool holds the lanes of a conn.
type lanePool struct {
	all []*lane
	// idle is in the order of use.
	idle []*lane
	// dialMore opens the other lanes. It is nil at the accepting end, and after its one call.
	dialMore func()
}

func (p *lanePool) hasIdleLane() bool { return len(p.idle) > 0 }

func (p *lanePool) closeAll() {
	for _, l := range p.all {
		close(l.batches)
		go l.tcp.Close() // Close waits for the lane's reader, which may wait for the conn's mutex.
	}
	p.all, p.idle = nil, nil
}

// addLane takes ownership of tcp.
func (c *conn) addLane(tcp net.Conn) {
	limitUnsentBytes(tcp)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasEnded || len(c.lanes.all) == maxLaneCount {
		tcp.Close()
		return
	}
	l := &lane{tcp: tcp, batches: make(chan struct{}, 1)}
	c.lanes.all, c.lanes.idle = append(c.lanes.all, l), append(c.lanes.idle, l)
	go c.writeLane(l)
	go c.readLane(l)
	c.scheduleSend(readClock())
}

// limitUnsentBytes makes a write to a stalled lane block, so that the other lanes take the next packets.
func limitUnsentBytes(tcp net.Conn) {
	raw, err := tcp.(*net.TCPConn).SyscallConn()
	if err != nil {
		return
	}
	// Without the limit a lane only queues more.
	_ = raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, laneBatchBytes)
	})
}

// fillLane gives the packets that are due to the next idle lane, and reports whether there were any.
func (c *conn) fillLane(now time.Duration, buffer []byte, flags byte) bool {
	if !c.lanes.hasIdleLane() {
		return false
	}
	l := c.lanes.idle[0]
	l.batch = l.batch[:0]
	for len(l.batch) < laneBatchBytes {
		next := c.stream.buildPacket(now, buffer, flags)
		if next == nil {
			break
		}
		next = c.authenticator.appendTag(next)
		l.batch = append(binary.BigEndian.AppendUint16(l.batch, uint16(len(next))), next...)
	}
	if len(l.batch) == 0 {
		return false
	}
	c.lanes.idle = c.lanes.idle[1:]
	c.udp.recordActivity(now)
	l.batches <- struct{}{}
	return true
}

func (c *conn) writeLane(l *lane) {
	for range l.batches {
		if _, err := l.tcp.Write(l.batch); err != nil {
			return // The reader fails too.
		}
		c.mutex.Lock()
		if slices.Contains(c.lanes.all, l) {
			c.lanes.idle = append(c.lanes.idle, l)
		}
		c.mutex.Unlock()
		c.sendPackets()
	}
}

// readLane ends the conn with its primary lane. Another lane that fails is left out after its next write.
func (c *conn) readLane(l *lane) {
	defer l.tcp.Close()
	if l.tcp == c.primary {
		defer c.end()
	}
	source := bufio.NewReaderSize(l.tcp, laneBatchBytes)
	buffer := make([]byte, maxDatagramBytes)
	for {
		if _, err := io.ReadFull(source, buffer[:lengthBytes]); err != nil {
			return
		}
		length := int(binary.BigEndian.Uint16(buffer))
		if length < minDatagramBytes || length > maxDatagramBytes {
			return
		}
		if _, err := io.ReadFull(source, buffer[:length]); err != nil || !c.receiveOnLane(l, buffer[:length]) {
			return
		}
	}
}

// receiveOnLane reports whether l stays open. A packet without a valid tag counts as lost, since the last ones of
// the handshake can arrive late.
func (c *conn) receiveOnLane(l *lane, data []byte) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	packet := c.openPacket(data, l.tcp == c.primary)
	if packet == nil {
		return true
	}
	if !c.receivePacket(packet) {
		return false
	}
	c.dialLanesIfNeeded()
	c.udp.recordTCPPacket(c.stream)
	c.scheduleSend(readClock())
	return true
}

// dialLanesIfNeeded follows a packet over TCP, which tells a link that blocks UDP from one that is down.
// Only the primary lane carries packets without a valid tag, so the others wait until both ends have keys.
func (c *conn) dialLanesIfNeeded() {
	s := c.stream
	// A transfer that avoids lossy UDP keeps one lane: at a policer, more would take the share of other traffic.
	needsLanes := c.udp.isBlocked && s.sender.offset+s.receiver.offset >= minStripedBytes
	if s.class == Urgent {
		needsLanes = c.udp.isBlocked || s.prefersTCP() || s.peerFlags&flagPrefersTCP != 0
	}
	if c.lanes.dialMore != nil && c.doesPeerHaveKeys && needsLanes {
		c.lanes.dialMore()
		c.lanes.dialMore = nil
	}
}
