package blobcodec

import (
	"encoding/binary"
	"fmt"
	"io"
	"runtime"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
)

const (
	// minMeasuredSize is the output that socket buffers can absorb, before which a write says nothing about the link.
	minMeasuredSize = 4 << 20
	// retrialFactor limits compression that is not worthwhile to about 1/retrialFactor of the elapsed time.
	retrialFactor = 16
	// headerCapacity is the space for its header before a frame's payload.
	headerCapacity = binary.MaxVarintLen32
)

// getCompressor leaves half of the cores to other work. A wait for it counts as the cost of compression, so a busy
// replica stops compressing for its fast links first.
var getCompressor = sync.OnceValue(func() *zstd.Encoder {
	compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithWindowSize(windowSize), // The options are valid.
		zstd.WithEncoderConcurrency(min(max(runtime.GOMAXPROCS(0)/2, 1), 4)))
	return compressor
})

// Encode writes the stream for the bytes from offset to size of a target, which content yields. It makes one Write
// per frame. A base that cannot be read only makes the stream longer.
func Encode(encoded io.Writer, content io.Reader, base Base, offset, size int64) error {
	differ := differ{base: baseCache{base: base}}
	frames := frameWriter{destination: encoded, getTime: time.Now}
	buffer := make([]byte, min(windowSize, size-offset))
	frame := make([]byte, headerCapacity, headerCapacity+len(buffer)+binary.MaxVarintLen32)
	for ; offset < size; offset += windowSize {
		window := buffer[:min(windowSize, size-offset)]
		if _, err := io.ReadFull(content, window); err != nil {
			return fmt.Errorf("read %d bytes at offset %d: %w", len(window), offset, refuseEOF(err))
		}
		frame = differ.appendInstructions(frame[:headerCapacity], window, offset)
		if err := frames.writeFrame(frame); err != nil {
			return err
		}
	}
	return nil
}

// frameWriter compresses while that saves more time on the link than it takes. Content that is compressed already
// saves nothing, and a local link can be faster than the compressor.
type frameWriter struct {
	destination io.Writer
	getTime     func() time.Time
	compressed  []byte

	writtenSize int64
	// recentSize bytes took recentDuration to write. Both decay by an eighth with each frame.
	recentSize     float64
	recentDuration time.Duration
	// nextTrialTime is when a frame is compressed again, after one for which that was not worthwhile.
	nextTrialTime time.Time
}

// writeFrame writes the instructions that follow the first headerCapacity bytes of frame.
func (w *frameWriter) writeFrame(frame []byte) error {
	var compressionFlag uint64
	if start := w.getTime(); !start.Before(w.nextTrialTime) {
		w.compressed = getCompressor().EncodeAll(frame[headerCapacity:], append(w.compressed[:0], frame[:headerCapacity]...))
		end, savedSize := w.getTime(), len(frame)-len(w.compressed)
		if w.writtenSize >= minMeasuredSize && float64(savedSize)*float64(w.recentDuration)/w.recentSize < float64(end.Sub(start)) {
			w.nextTrialTime = end.Add(retrialFactor * end.Sub(start))
		}
		if savedSize > 0 {
			frame, compressionFlag = w.compressed, 1
		}
	}
	header := binary.AppendUvarint(make([]byte, 0, headerCapacity), 2*uint64(len(frame)-headerCapacity)+compressionFlag)
	frame = frame[headerCapacity-len(header):]
	copy(frame, header)
	start := w.getTime()
	_, err := w.destination.Write(frame)
	w.writtenSize += int64(len(frame))
	w.recentSize, w.recentDuration = w.recentSize*7/8+float64(len(frame)), w.recentDuration*7/8+w.getTime().Sub(start)
	return err
}
