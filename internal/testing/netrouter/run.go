package netrouter

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"causal.example/causal/internal/netem"
)

// A frame of the TUN device is a struct virtio_net_hdr and an IP packet. With UDP segmentation offload, the
// packet is a run: the payloads of several datagrams of one size after a single IP and UDP header.
const (
	segmentTypeOffset  = 1
	segmentBytesOffset = 4
	virtioHeaderBytes  = 10
	segmentTypeUDP     = 5
	runHeaderBytes     = virtioHeaderBytes + netem.UDPHeaderBytes
	maxFrameBytes      = virtioHeaderBytes + 1<<16
)

// maxRunDuration bounds how long a datagram waits for the later ones of its run, as a receiver's interrupt
// coalescing does. It is the time of 62 KB at 1 Gbit/s.
const maxRunDuration = 500 * time.Microsecond

var frameBuffers = sync.Pool{New: func() any { return new([]byte) }}

// sendRun admits, charges and loses each datagram of frame by itself, and passes the others to write in runs again.
// A system call per datagram cannot keep up with a replica that sends at 1 Gbit/s to two peers.
func sendRun(link *netem.Link, frame []byte, write func(frame []byte)) {
	segmentBytes := int(binary.NativeEndian.Uint16(frame[segmentBytesOffset:]))
	burst := link.BeginBurst()
	defer burst.End()
	var run *[]byte
	var firstArrival, lastArrival time.Time
	for payload := range slices.Chunk(frame[runHeaderBytes:], segmentBytes) {
		arrival, isDelivered := burst.AdmitDatagram(netem.UDPHeaderBytes + len(payload))
		if !isDelivered {
			continue
		}
		if run != nil && arrival.Sub(firstArrival) > maxRunDuration {
			queueRun(burst, run, segmentBytes, lastArrival, write)
			run = nil
		}
		if run == nil {
			run, firstArrival = frameBuffers.Get().(*[]byte), arrival
			*run = append((*run)[:0], frame[:runHeaderBytes]...)
		}
		*run, lastArrival = append(*run, payload...), arrival
	}
	if run != nil {
		queueRun(burst, run, segmentBytes, lastArrival, write)
	}
}

func queueRun(burst netem.Burst, run *[]byte, segmentBytes int, arrival time.Time, write func(frame []byte)) {
	if len(*run) <= runHeaderBytes+segmentBytes {
		clear((*run)[segmentTypeOffset : segmentBytesOffset+2]) // The kernel refuses a run of one datagram.
	}
	setDatagramLength((*run)[virtioHeaderBytes:])
	burst.QueueDelivery(arrival, func() {
		write(*run)
		frameBuffers.Put(run)
	})
}

// setDatagramLength updates both lengths and the IP checksum. The kernel verifies no offloaded UDP checksum.
func setDatagramLength(datagram []byte) {
	const udpLengthOffset = ipv4HeaderBytes + 4
	binary.BigEndian.PutUint16(datagram[lengthOffset:], uint16(len(datagram)))
	binary.BigEndian.PutUint16(datagram[udpLengthOffset:], uint16(len(datagram)-ipv4HeaderBytes))
	clear(datagram[checksumOffset : checksumOffset+2])
	var sum uint32
	for word := range slices.Chunk(datagram[:ipv4HeaderBytes], 2) {
		sum += uint32(binary.BigEndian.Uint16(word))
	}
	sum = sum&0xffff + sum>>16
	binary.BigEndian.PutUint16(datagram[checksumOffset:], ^uint16(sum+sum>>16))
}
