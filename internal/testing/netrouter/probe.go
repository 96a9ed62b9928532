package netrouter

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"time"

	"causal.example/causal/internal/netem"
)

const probeInterval = 10 * time.Millisecond

// StartProbe sends a datagram to itself across a perfect link every probeInterval, and passes its delay to observe.
// That is the wait in the device's queue, which no Link sees, because a packet enters a Link only once it is read.
func (r *Router) StartProbe(observe func(lateness time.Duration)) (io.Closer, error) {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	link := new(netem.Link)
	alias, err := r.AddRoute(socket.LocalAddr().String(), link, link)
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	address, err := net.ResolveUDPAddr("udp", alias)
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	start := time.Now()
	go func() {
		for range time.Tick(probeInterval) {
			sentAt := binary.NativeEndian.AppendUint64(nil, uint64(time.Since(start)))
			if _, err := socket.WriteTo(sentAt, address); errors.Is(err, net.ErrClosed) {
				return
			}
		}
	}()
	go func() {
		for sentAt := make([]byte, 8); ; {
			if _, _, err := socket.ReadFrom(sentAt); err != nil {
				return
			}
			observe(time.Since(start) - time.Duration(binary.NativeEndian.Uint64(sentAt)))
		}
	}()
	return socket, nil
}
