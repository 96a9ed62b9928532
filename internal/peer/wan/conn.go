package wan

import (
	"io"
	"net"
	"os"
	"sync"
	"time"

	"causal.example/causal/internal/probe"
)

const (
	// maxUnsentBytes is how far a writer may be ahead of the path.
	maxUnsentBytes = 512 << 10
	readBatchBytes = 64 << 10
	// lingerTimeout is how long a closed connection tries to deliver what was written.
	lingerTimeout = 10 * time.Second
)

var processStart = time.Now()

// readClock returns a monotonic time.
func readClock() time.Duration { return time.Since(processStart) }

// conn is a net.Conn that carries a stream in packets.
type conn struct {
	// primary is the first TCP connection. Its end is the end of the conn.
	primary net.Conn
	// onEnd is called once, without mutex.
	onEnd func()

	// sendMutex orders calls of sendPackets. It is taken before mutex, and lets packets arrive during a system call.
	sendMutex sync.Mutex

	mutex         sync.Mutex
	stream        *stream
	authenticator authenticator
	// doesPeerHaveKeys is true once a valid tag has arrived.
	doesPeerHaveKeys   bool
	readable, writable waiter
	udp                udpCarrier
	lanes              lanePool
	// timer calls sendPackets at timerAt.
	timer   *time.Timer
	timerAt time.Duration
	// readyAt is when the first of the unread bytes became readable, for package probe.
	readyAt int64
	// isClosed is set by Close, and hasEnded once no more packets pass.
	isClosed, hasEnded bool
}

// waiter blocks one direction of a conn until a signal or its deadline. The conn's mutex guards it.
type waiter struct {
	sync.Cond
	deadline time.Time
	timer    *time.Timer
}

func (w *waiter) isExpired() bool { return !w.deadline.IsZero() && time.Until(w.deadline) <= 0 }

func (w *waiter) setDeadline(deadline time.Time) {
	w.L.Lock()
	defer w.L.Unlock()
	if w.timer != nil {
		w.timer.Stop()
	}
	w.deadline = deadline
	if !deadline.IsZero() {
		w.timer = time.AfterFunc(time.Until(deadline), func() {
			w.L.Lock()
			defer w.L.Unlock()
			w.Broadcast()
		})
	}
}

func newConn(primary net.Conn, s *stream) *conn {
	c := &conn{primary: primary, stream: s, timerAt: never}
	c.readable.L, c.writable.L = &c.mutex, &c.mutex
	c.timer = time.AfterFunc(never, c.sendPackets)
	return c
}

func (c *conn) Read(destination []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for {
		switch {
		case c.isClosed:
			return 0, net.ErrClosed
		case c.readable.isExpired():
			return 0, os.ErrDeadlineExceeded
		case c.stream.receiver.getReadyBytes() > 0 || len(destination) == 0:
			if c.stream.class == Urgent {
				probe.Add(probe.StreamRead, 0, c.readyAt)
			}
			return c.stream.receiver.read(destination), nil
		case c.hasEnded:
			return 0, io.EOF
		}
		c.readable.Wait()
	}
}

func (c *conn) Write(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) {
		chunk := data[writtenBytes:min(writtenBytes+maxUnsentBytes, len(data))]
		if err := c.queueBytes(chunk); err != nil {
			return writtenBytes, err
		}
		writtenBytes += len(chunk)
		c.sendPackets()
	}
	return writtenBytes, nil
}

func (c *conn) queueBytes(data []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for sender := &c.stream.sender; ; c.writable.Wait() {
		switch {
		case c.isClosed:
			return net.ErrClosed
		case c.hasEnded:
			return io.ErrClosedPipe
		case c.writable.isExpired():
			return os.ErrDeadlineExceeded
		case sender.getUnsentBytes() < maxUnsentBytes:
			sender.writeBytes(readClock(), data)
			c.stream.path.countWritten(c.stream.class, len(data))
			return nil
		}
	}
}

// Close returns at once. The peer reads the end of the stream after the bytes that were written.
func (c *conn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	c.isClosed = true
	c.readable.Broadcast()
	c.writable.Broadcast()
	if c.stream.sender.isEmpty() {
		c.endLocked()
	} else {
		time.AfterFunc(lingerTimeout, c.end)
	}
	return nil
}

func (c *conn) end() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.endLocked()
}

func (c *conn) endLocked() {
	if c.hasEnded {
		return
	}
	c.hasEnded = true
	c.timer.Stop()
	c.readable.Broadcast()
	c.writable.Broadcast()
	c.lanes.closeAll()
	go c.onEnd()
}

// openPacket returns data without its tag, or nil if data must be ignored. The caller holds mutex.
func (c *conn) openPacket(data []byte, isOnPrimary bool) []byte {
	packet, isAuthentic := c.authenticator.checkTag(data)
	c.doesPeerHaveKeys = c.doesPeerHaveKeys || isAuthentic
	isHandshake := isOnPrimary && !c.doesPeerHaveKeys
	if c.hasEnded || !isAuthentic && !isHandshake {
		return nil
	}
	return packet
}

// selectCarrier decides whether the next packets are datagrams, and returns the flags that tell the peer why.
func (c *conn) selectCarrier(now time.Duration) (isUDP bool, flags byte) {
	switch {
	case !c.doesPeerHaveKeys || !c.udp.isUsable(now, c.stream):
		return false, 0
	case c.stream.prefersTCP():
		return false, flagUDPPasses | flagPrefersTCP
	default:
		return true, flagUDPPasses
	}
}

// receivePacket never blocks for long, because one goroutine reads the datagrams of all accepted connections.
// It reports whether data is a valid packet. The caller holds mutex.
func (c *conn) receivePacket(data []byte) bool {
	now := readClock()
	c.stream.isUntagged = !c.doesPeerHaveKeys
	if !c.stream.receivePacket(now, data) {
		return false
	}
	c.udp.recordActivity(now)
	// A full packet of a transfer is followed by others, so the reader sleeps until a batch is ready or an ack is sent.
	isBatched := c.stream.class == Bulk && len(data) > maxSegmentBytes
	if readyBytes := c.stream.receiver.getReadyBytes(); readyBytes >= readBatchBytes || readyBytes > 0 && !isBatched {
		c.readable.Broadcast()
	}
	if c.isClosed && c.stream.sender.isEmpty() {
		c.endLocked()
	}
	c.scheduleSend(now)
	return true
}

// scheduleSend makes the timer fire no later than the next packet is due.
func (c *conn) scheduleSend(now time.Duration) {
	dueAt := c.udp.getPingTime(c.stream)
	// A lane that becomes idle calls sendPackets itself.
	if isUDP, _ := c.selectCarrier(now); isUDP || c.lanes.hasIdleLane() {
		dueAt = min(dueAt, c.stream.getSendTime(now))
	}
	if dueAt < c.timerAt && !c.hasEnded {
		c.timerAt = dueAt
		c.timer.Reset(dueAt - now)
	}
}

// sendPackets sends every packet that is due, and sets the timer for the next one.
func (c *conn) sendPackets() {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	batch := batchPool.Get().(*datagramBatch)
	defer batchPool.Put(batch)
	for hasSent := true; hasSent && !c.hasEnded; {
		now := readClock()
		isUDP, flags := c.selectCarrier(now)
		c.stream.isOverTCP = !isUDP
		switch {
		case now >= c.udp.getPingTime(c.stream):
			batch.addDatagram(c.authenticator.appendTag(c.udp.buildPing(now, c.stream, batch.getFreeBuffer())))
			c.sendBatch(batch)
		case isUDP:
			hasSent = c.fillBatch(now, batch, flags)
			c.sendBatch(batch)
		default:
			hasSent = c.fillLane(now, batch.getFreeBuffer(), flags)
		}
	}
	if c.stream.sender.getUnsentBytes() <= maxUnsentBytes/2 {
		c.writable.Broadcast()
	}
	if c.stream.receiver.getReadyBytes() > 0 {
		c.readable.Broadcast()
	}
	now := readClock()
	if c.timerAt <= now {
		c.timerAt = never
	}
	c.scheduleSend(now)
}

// fillBatch adds the packets that are due to batch, and reports whether there were any.
func (c *conn) fillBatch(now time.Duration, batch *datagramBatch, flags byte) bool {
	for !batch.isFull() {
		packet := c.stream.buildPacket(now, batch.getFreeBuffer(), flags)
		if packet == nil {
			break
		}
		batch.addDatagram(c.authenticator.appendTag(packet))
		c.udp.recordActivity(now)
	}
	return len(batch.lengths) > 0
}

// sendBatch releases mutex during the system calls.
func (c *conn) sendBatch(batch *datagramBatch) {
	if len(batch.lengths) == 0 {
		return
	}
	socket, address := c.udp.socket, c.udp.address
	c.mutex.Unlock()
	defer c.mutex.Lock()
	batch.writeTo(socket, address)
}

func (c *conn) LocalAddr() net.Addr  { return c.primary.LocalAddr() }
func (c *conn) RemoteAddr() net.Addr { return c.primary.RemoteAddr() }

func (c *conn) SetDeadline(deadline time.Time) error {
	c.readable.setDeadline(deadline)
	c.writable.setDeadline(deadline)
	return nil
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.readable.setDeadline(deadline)
	return nil
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	c.writable.setDeadline(deadline)
	return nil
}
