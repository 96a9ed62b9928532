package netrouter

import (
	"errors"
	"net"
	"sync/atomic"

	"causal.example/causal/internal/netem"
)

// Flow is an endless TCP transfer, which stands for the other traffic of an office.
type Flow struct {
	source, destination net.Conn
	receivedBytes       atomic.Int64
}

// StartFlow starts a transfer across the link forward, whose acknowledgements cross backward.
func (r *Router) StartFlow(forward, backward *netem.Link) (*Flow, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	address, err := r.AddRoute(listener.Addr().String(), forward, backward)
	if err != nil {
		return nil, err
	}
	f := &Flow{}
	if f.source, err = net.Dial("tcp", address); err != nil {
		return nil, err
	}
	if f.destination, err = listener.Accept(); err != nil {
		return nil, errors.Join(err, f.source.Close())
	}
	const bufferBytes = 256 << 10
	go repeatUntilError(f.source.Write, make([]byte, bufferBytes), new(atomic.Int64))
	go repeatUntilError(f.destination.Read, make([]byte, bufferBytes), &f.receivedBytes)
	return f, nil
}

// StartFlows starts flowCount transfers in each direction of a pair of links, which last until the process ends.
func (r *Router) StartFlows(flowCount int, forward, backward *netem.Link) error {
	for range flowCount {
		_, forwardErr := r.StartFlow(forward, backward)
		_, backwardErr := r.StartFlow(backward, forward)
		if err := errors.Join(forwardErr, backwardErr); err != nil {
			return err
		}
	}
	return nil
}

func repeatUntilError(transfer func([]byte) (int, error), buffer []byte, totalBytes *atomic.Int64) {
	for byteCount, err := transfer(buffer); err == nil; byteCount, err = transfer(buffer) {
		totalBytes.Add(int64(byteCount))
	}
}

// GetReceivedBytes returns how much has arrived so far.
func (f *Flow) GetReceivedBytes() int64 { return f.receivedBytes.Load() }

// Close ends the transfer.
func (f *Flow) Close() error { return errors.Join(f.destination.Close(), f.source.Close()) }
