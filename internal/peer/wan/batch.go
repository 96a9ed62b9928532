package wan

import (
	"net"
	"net/netip"
	"slices"
	"sync"
)

// maxBatchDatagramCount keeps a batch below the 64 KiB that one system call takes.
const maxBatchDatagramCount = 32

// datagramBatch holds consecutive datagrams for one address.
type datagramBatch struct {
	data    []byte
	lengths []int
}

var batchPool = sync.Pool{New: func() any {
	return &datagramBatch{data: make([]byte, 0, maxBatchDatagramCount*maxDatagramBytes)}
}}

func (b *datagramBatch) isFull() bool { return len(b.lengths) == maxBatchDatagramCount }

// getFreeBuffer returns the memory in which to build the argument of addDatagram.
func (b *datagramBatch) getFreeBuffer() []byte { return b.data[len(b.data):][:maxDatagramBytes] }

func (b *datagramBatch) addDatagram(datagram []byte) {
	b.data, b.lengths = b.data[:len(b.data)+len(datagram)], append(b.lengths, len(datagram))
}

// writeTo empties b, with one system call for each run of equal lengths. A failure is a loss.
func (b *datagramBatch) writeTo(socket *net.UDPConn, address netip.AddrPort) {
	for data, lengths := b.data, b.lengths; len(lengths) > 0; {
		length, count := lengths[0], 1
		for count < len(lengths) && lengths[count] == length {
			count++
		}
		run := data[:count*length]
		if count == 1 || !writeSegmented(socket, run, length, address) {
			for datagram := range slices.Chunk(run, length) {
				_, _ = socket.WriteToUDPAddrPort(datagram, address)
			}
		}
		data, lengths = data[len(run):], lengths[count:]
	}
	b.data, b.lengths = b.data[:0], b.lengths[:0]
}
