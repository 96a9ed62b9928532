package httpapi

import (
	"bufio"
	"context"
	"io"
	"sync"

	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/freelist"
	"causal.example/causal/internal/server/gzipsegment"
)

// listBufferSize is the number of bytes of a long list per system call.
const listBufferSize = 64 << 10

var listBuffers = freelist.New(func() *bufio.Writer { return bufio.NewWriterSize(nil, listBufferSize) })

// fragment is a part of a long reply, encoded when it is written.
type fragment struct {
	encode func() ([]byte, error)
	// isShared keeps each form, plain or compressed, for later replies.
	isShared bool

	mutex   sync.Mutex
	text    []byte
	segment *gzipsegment.Segment
}

func newTextFragment(text string) *fragment {
	return &fragment{isShared: true, encode: func() ([]byte, error) { return []byte(text), nil }}
}

// getForm returns the text or, if isCompressed, the segment. With isLong, it does any work inside budget.Compute.
func (f *fragment) getForm(ctx context.Context, isLong, isCompressed bool) (text []byte, segment *gzipsegment.Segment, err error) {
	// loadForm leaves text and segment as they are stored, and reports whether they have the form.
	loadForm := func() bool {
		text, segment = f.text, f.segment
		return isCompressed && segment != nil || !isCompressed && text != nil
	}
	f.mutex.Lock()
	hasForm := loadForm()
	f.mutex.Unlock()
	if hasForm {
		return text, segment, nil
	}
	// Other users need the mutex, so it is not held during the wait for a core.
	encodeForm := func() error {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if loadForm() {
			return nil
		}
		encoded, err := f.encode()
		if isCompressed {
			segment = gzipsegment.Compress(encoded)
		} else {
			text = encoded
		}
		if err == nil && f.isShared {
			f.text, f.segment = text, segment
		}
		return err
	}
	if isLong {
		err = budget.Compute(ctx, encodeForm)
	} else {
		err = encodeForm()
	}
	return text, segment, err
}

// fragmentWriter streams a reply. It discards everything after the first error, which finish returns.
type fragmentWriter struct {
	ctx         context.Context
	destination io.Writer
	err         error

	// These are nil for a short reply, and compressor also for a client without gzip.
	buffer     *bufio.Writer
	compressor *gzipsegment.Writer
}

// newFragmentWriter waits for the budget only if isLong, so that a lookup of one path
// or ref never waits behind long lists.
func newFragmentWriter(call *exchange, isLong bool) *fragmentWriter {
	writer := &fragmentWriter{ctx: call.ctx, destination: call}
	if isLong {
		writer.buffer = listBuffers.Get()
		writer.buffer.Reset(call)
		writer.destination = writer.buffer
		if call.negotiateGzip() {
			writer.compressor = gzipsegment.NewWriter(writer.buffer)
		}
	}
	return writer
}

// writeText writes a few bytes that no other reply shares.
func (w *fragmentWriter) writeText(text string) {
	w.writeEncoded([]byte(text), func() *gzipsegment.Segment { return gzipsegment.Compress([]byte(text)) })
}

func (w *fragmentWriter) writeFragment(next *fragment) {
	if w.err != nil {
		return
	}
	text, segment, err := next.getForm(w.ctx, w.buffer != nil, w.compressor != nil)
	w.err = err
	w.writeEncoded(text, func() *gzipsegment.Segment { return segment })
}

// writeEncoded writes the one of the two forms that the client gets.
func (w *fragmentWriter) writeEncoded(text []byte, getSegment func() *gzipsegment.Segment) {
	switch {
	case w.err != nil:
	case w.compressor != nil:
		w.err = w.compressor.WriteSegment(getSegment())
	default:
		_, w.err = w.destination.Write(text)
	}
}

func (w *fragmentWriter) finish() error {
	if w.err == nil && w.compressor != nil {
		w.err = w.compressor.Close()
	}
	if w.buffer != nil {
		if w.err == nil {
			w.err = w.buffer.Flush()
		}
		w.buffer.Reset(nil)
		listBuffers.Put(w.buffer)
	}
	return w.err
}
