package wan

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// stepDuration is the resolution of virtual time.
const stepDuration = 250 * time.Microsecond

// linkModel is one direction of a simulated link.
type linkModel struct {
	delay time.Duration
	// jitter keeps the order of packets, and reorderDelay does not.
	jitter, reorderDelay    time.Duration
	rate                    float64
	maxQueueDelay           time.Duration
	lossRate, duplicateRate float64
	burstLength             int
	isCut                   bool
	// isPoliced makes the buffer a token bucket, which delays nothing.
	isPoliced bool
	// foreignQueueDelay is the queue that other traffic keeps filled.
	foreignQueueDelay time.Duration
	// udpLossRate and udpPacketsPerSecond, unless 0, drop only the packets that are not sent over TCP.
	udpLossRate, udpPacketsPerSecond float64
}

var officeLink = linkModel{delay: 40 * time.Millisecond, rate: 125e6, maxQueueDelay: 100 * time.Millisecond, burstLength: 1}

type simulatedLink struct {
	linkModel
	busyUntil, lastArrival time.Duration
	udpBusyUntil           time.Duration
	remainingLossCount     int
	sentBytes              int
}

// renoFlow is an endless TCP transfer in the first direction of the link.
type renoFlow struct {
	window, threshold            float64
	inFlightCount, receivedBytes int
	recoveryUntil                time.Duration
	// outcomes holds, by step, whether each packet that is reported then has arrived.
	outcomes map[time.Duration][]bool
}

// flow is a connection whose first end writes a known byte sequence to its second.
type flow struct {
	ends [2]*stream
	// Each interval, messageBytes are written. Without an interval the writer is always ahead, up to totalBytes.
	interval, nextWriteAt    time.Duration
	messageBytes, totalBytes int
	writtenBytes, readBytes  int
	isReaderPaused           bool
	pending                  []pendingMessage
	latencies                []time.Duration
}

type pendingMessage struct {
	end       int
	writtenAt time.Duration
}

type delivery struct {
	recipient *stream
	data      []byte
}

// simulation runs flows over one link in virtual time.
type simulation struct {
	t          *testing.T
	random     *rand.Rand
	now        time.Duration
	links      [2]simulatedLink
	paths      [2]*Path
	flows      []*flow
	reno       *renoFlow
	readBuffer []byte
	// deliveries is keyed by step.
	deliveries map[time.Duration][]delivery
}

// pattern is the content of every flow, repeated. Its length is prime, so a misplaced segment does not match.
var pattern = func() []byte {
	content := make([]byte, 65521)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}()

func newSimulation(t *testing.T, seed uint64, model linkModel) *simulation {
	s := &simulation{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Second, deliveries: map[time.Duration][]delivery{},
		links: [2]simulatedLink{{linkModel: model}, {linkModel: model}}, paths: [2]*Path{NewPath(), NewPath()},
		readBuffer: make([]byte, len(pattern)),
	}
	// A simulation stays on UDP unless it calls enableTCP.
	for class := range s.paths[0].choosers {
		s.paths[0].choosers[class].maxLossRate = 1
	}
	return s
}

// enableTCP lets the first end choose its carrier. TCP is modelled only for a link without lossRate.
func (s *simulation) enableTCP() {
	for class, settings := range chooserSettingsByClass {
		s.paths[0].choosers[class].chooserSettings = settings
	}
}

func (s *simulation) addFlow(class Class, f *flow) *flow {
	for side, path := range s.paths {
		f.ends[side] = newStream(connectionID{}, class, path)
		f.ends[side].bindPath(path)
	}
	f.nextWriteAt, s.flows = s.now, append(s.flows, f)
	return f
}

// addMessages adds the log of a busy cluster: 2,000 messages and 1 MB a second.
func (s *simulation) addMessages() *flow {
	return s.addFlow(Urgent, &flow{interval: 500 * time.Microsecond, messageBytes: 500})
}

// addHeartbeats adds the traffic of an idle cluster.
func (s *simulation) addHeartbeats() *flow {
	return s.addFlow(Urgent, &flow{interval: 50 * time.Millisecond, messageBytes: 80})
}

func (s *simulation) addTransfer(class Class, totalBytes int) *flow {
	return s.addFlow(class, &flow{totalBytes: totalBytes})
}

func (s *simulation) runFor(duration time.Duration) {
	for end := s.now + duration; s.now < end; {
		s.runStep()
	}
}

// runUntilRead returns how long the transfer f took.
func (s *simulation) runUntilRead(f *flow) time.Duration {
	s.t.Helper()
	start := s.now
	for f.readBytes < f.totalBytes {
		if s.runStep(); s.now-start > 2*time.Minute {
			s.t.Fatalf("only %d of %d bytes arrived", f.readBytes, f.totalBytes)
		}
	}
	return s.now - start
}

func (s *simulation) runStep() {
	s.now += stepDuration
	for _, arrived := range s.deliveries[s.now] {
		if !arrived.recipient.receivePacket(s.now, arrived.data) {
			s.t.Fatalf("a packet was refused: %x", arrived.data)
		}
	}
	delete(s.deliveries, s.now)
	if s.reno != nil {
		s.runReno(s.reno)
	}
	var buffer [maxPacketBytes]byte
	for _, f := range s.flows {
		s.writeFlow(f)
		s.readFlow(f)
		for side, end := range f.ends {
			end.isOverTCP = end.prefersTCP()
			for data := end.buildPacket(s.now, buffer[:], 0); data != nil; data = end.buildPacket(s.now, buffer[:], 0) {
				if link := &s.links[side]; end.isOverTCP || s.admitDatagram(link) {
					s.sendPacket(link, delivery{f.ends[1-side], slices.Clone(data)})
				}
			}
		}
	}
}

func (s *simulation) writeFlow(f *flow) {
	sender := &f.ends[0].sender
	end := min(f.totalBytes, f.writtenBytes+maxUnsentBytes-sender.getUnsentBytes())
	if f.interval > 0 && s.now >= f.nextWriteAt {
		end, f.nextWriteAt = f.writtenBytes+f.messageBytes, f.nextWriteAt+f.interval
		f.pending = append(f.pending, pendingMessage{end, s.now})
	}
	for f.writtenBytes < end {
		chunk := pattern[f.writtenBytes%len(pattern):]
		chunk = chunk[:min(len(chunk), end-f.writtenBytes)]
		sender.writeBytes(s.now, chunk)
		f.writtenBytes += len(chunk)
	}
}

func (s *simulation) readFlow(f *flow) {
	for receiver := &f.ends[1].receiver; receiver.getReadyBytes() > 0 && !f.isReaderPaused; {
		expected := pattern[f.readBytes%len(pattern):]
		byteCount := receiver.read(s.readBuffer[:len(expected)])
		if string(s.readBuffer[:byteCount]) != string(expected[:byteCount]) {
			s.t.Fatalf("wrong bytes after offset %d", f.readBytes)
		}
		f.readBytes += byteCount
	}
	for len(f.pending) > 0 && f.pending[0].end <= f.readBytes {
		f.latencies, f.pending = append(f.latencies, s.now-f.pending[0].writtenAt), f.pending[1:]
	}
}

// admitDatagram reports whether the next datagram passes link.udpLossRate and link.udpPacketsPerSecond.
func (s *simulation) admitDatagram(link *simulatedLink) bool {
	if link.udpLossRate > 0 && s.random.Float64() < link.udpLossRate || link.udpBusyUntil-s.now > link.maxQueueDelay {
		return false
	}
	if link.udpPacketsPerSecond > 0 {
		link.udpBusyUntil = max(link.udpBusyUntil, s.now) + time.Duration(float64(time.Second)/link.udpPacketsPerSecond)
	}
	return true
}

func (s *simulation) sendPacket(link *simulatedLink, sent delivery) {
	const headerBytes = 28 + tagBytes
	if len(sent.data) > maxPacketBytes {
		s.t.Fatalf("a packet has %d bytes", len(sent.data))
	}
	if !s.transmitBytes(link, headerBytes+len(sent.data)) {
		return
	}
	for isCopied := true; isCopied; isCopied = s.random.Float64() < link.duplicateRate {
		step := (link.lastArrival + s.drawDuration(link.reorderDelay)).Truncate(stepDuration) + stepDuration
		s.deliveries[step] = append(s.deliveries[step], sent)
	}
}

// transmitBytes reports whether a packet arrives, which it then does at link.lastArrival.
func (s *simulation) transmitBytes(link *simulatedLink, byteCount int) bool {
	link.sentBytes += byteCount
	if link.isCut || link.busyUntil-s.now > link.maxQueueDelay {
		return false
	}
	link.busyUntil = max(link.busyUntil, s.now) + time.Duration(float64(byteCount)/link.rate*1e9)
	if s.random.Float64() < link.lossRate/float64(link.burstLength) {
		link.remainingLossCount += link.burstLength
	}
	if link.remainingLossCount > 0 {
		link.remainingLossCount--
		return false
	}
	departure := link.busyUntil
	if link.isPoliced {
		departure = s.now
	}
	link.lastArrival = max(link.lastArrival, departure+link.delay+link.foreignQueueDelay+s.drawDuration(link.jitter))
	return true
}

func (s *simulation) addReno() {
	s.reno = &renoFlow{window: 10, threshold: 1e9, outcomes: map[time.Duration][]bool{}}
}

func (s *simulation) runReno(f *renoFlow) {
	const packetBytes = 1500
	link := &s.links[0]
	reportAt := func() time.Duration {
		return (max(link.lastArrival, s.now+link.delay) + link.delay).Truncate(stepDuration) + stepDuration
	}
	for _, hasArrived := range f.outcomes[s.now] {
		f.inFlightCount--
		switch {
		case hasArrived && f.window < f.threshold:
			f.window, f.receivedBytes = f.window+1, f.receivedBytes+packetBytes
		case hasArrived:
			f.window, f.receivedBytes = f.window+1/f.window, f.receivedBytes+packetBytes
		case s.now >= f.recoveryUntil:
			f.window = max(f.window/2, 2)
			f.threshold, f.recoveryUntil = f.window, reportAt()
		}
	}
	delete(f.outcomes, s.now)
	for ; f.inFlightCount < int(f.window); f.inFlightCount++ {
		hasArrived := s.transmitBytes(link, packetBytes)
		f.outcomes[reportAt()] = append(f.outcomes[reportAt()], hasArrived)
	}
}

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

// takeP99 returns the 99th percentile of the delay above the link's since the last call. A message that has not
// arrived counts with its age.
func (s *simulation) takeP99(f *flow) time.Duration {
	latencies := f.latencies
	for _, message := range f.pending {
		latencies = append(latencies, s.now-message.writtenAt)
	}
	f.latencies = nil
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100] - s.links[0].delay
}

// measureRate returns the bytes per second that f reads during duration.
func (s *simulation) measureRate(f *flow, duration time.Duration) float64 {
	before := f.readBytes
	s.runFor(duration)
	return float64(f.readBytes-before) / duration.Seconds()
}
