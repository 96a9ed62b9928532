package protocol

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"

	"causal.example/causal/client"
)

const (
	// segmentedHeader is the gzip header of package gzipsegment. That of the server's other streams names a compression level.
	segmentedHeader = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"
	// finalBlock is an empty DEFLATE block with the final bit set.
	finalBlock = "\x03\x00"
	// segmentCacheGenerationBytes holds several lists of all locks at the scale "studio".
	segmentCacheGenerationBytes = 128 << 20
)

// flushMarker ends the empty stored block that ends a segment.
var flushMarker = []byte("\x00\x00\xff\xff")

// segmentReader decompresses a gzip stream of package gzipsegment. Hundreds of clients get the same segments,
// and each real client has a processor of its own, so this process inflates each distinct segment once.
type segmentReader struct {
	segments *bufio.Scanner
	// unread is the rest of the current segment's text.
	unread             []byte
	checksum, textSize uint32
}

// newGzipReader returns a segmentReader, or an ordinary reader if stream does not start with segmentedHeader.
func newGzipReader(stream io.Reader) (io.Reader, error) {
	header := make([]byte, len(segmentedHeader))
	if _, err := io.ReadFull(stream, header); err != nil {
		return nil, err
	}
	if string(header) != segmentedHeader {
		return gzip.NewReader(io.MultiReader(bytes.NewReader(header), stream))
	}
	segments := bufio.NewScanner(stream)
	segments.Buffer(nil, client.MaxReplySize)
	segments.Split(splitAfterFlushMarker)
	return &segmentReader{segments: segments}, nil
}

func splitAfterFlushMarker(data []byte, isAtEOF bool) (advance int, token []byte, err error) {
	if index := bytes.Index(data, flushMarker); index >= 0 {
		return index + len(flushMarker), data[:index+len(flushMarker)], nil
	}
	if isAtEOF && len(data) > 0 {
		return len(data), data, nil
	}
	return 0, nil, nil
}

func (r *segmentReader) Read(buffer []byte) (byteCount int, err error) {
	for len(r.unread) == 0 {
		if r.unread, err = r.readSegment(); err != nil {
			return 0, err
		}
		r.checksum = crc32.Update(r.checksum, crc32.IEEETable, r.unread)
		r.textSize += uint32(len(r.unread))
	}
	byteCount = copy(buffer, r.unread)
	r.unread = r.unread[byteCount:]
	return byteCount, nil
}

// readSegment returns the next segment's text, or io.EOF after a correct trailer.
func (r *segmentReader) readSegment() ([]byte, error) {
	trailer := binary.LittleEndian.AppendUint32([]byte(finalBlock), r.checksum)
	trailer = binary.LittleEndian.AppendUint32(trailer, r.textSize)
	// One in 4 billion positions of compressed data equals flushMarker, so a part that fails gets one more.
	var failedPart []byte
	for r.segments.Scan() {
		segment := r.segments.Bytes()
		if failedPart != nil {
			segment = slices.Concat(failedPart, segment)
		}
		if bytes.Equal(segment, trailer) {
			return nil, io.EOF
		}
		if !bytes.HasSuffix(segment, flushMarker) {
			break
		}
		text, err := inflatedSegments.getText(segment)
		if err == nil || failedPart != nil {
			return text, err
		}
		failedPart = bytes.Clone(segment)
	}
	return nil, cmp.Or(r.segments.Err(), errors.New("the gzip stream is truncated or has a wrong trailer"))
}

// segmentCache maps compressed segments to their text. It keeps those that were used in the last two generations.
type segmentCache struct {
	mutex             sync.Mutex
	current, previous map[string]func() ([]byte, error)
	currentBytes      int
}

var inflatedSegments = segmentCache{current: map[string]func() ([]byte, error){}}

// getText returns a shared slice.
func (c *segmentCache) getText(segment []byte) ([]byte, error) {
	c.mutex.Lock()
	inflate, isCurrent := c.current[string(segment)]
	if !isCurrent {
		key := string(segment)
		if inflate = c.previous[key]; inflate == nil {
			inflate = sync.OnceValues(func() ([]byte, error) { return inflateSegment(key) })
		}
		c.current[key] = inflate
	}
	c.mutex.Unlock()
	text, err := inflate()
	if !isCurrent {
		c.addBytes(len(segment) + len(text))
	}
	return text, err
}

func (c *segmentCache) addBytes(byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.currentBytes += byteCount; c.currentBytes > segmentCacheGenerationBytes {
		c.previous, c.current, c.currentBytes = c.current, map[string]func() ([]byte, error){}, 0
	}
}

// inflater is the reusable state of inflateSegment.
type inflater struct {
	reader      io.Reader
	input, text bytes.Buffer
}

var inflaters = sync.Pool{New: func() any { return &inflater{reader: flate.NewReader(nil)} }}

func inflateSegment(segment string) ([]byte, error) {
	state := inflaters.Get().(*inflater)
	defer inflaters.Put(state)
	state.input.Reset()
	state.input.WriteString(segment)
	state.input.WriteString(finalBlock)
	state.text.Reset()
	_ = state.reader.(flate.Resetter).Reset(&state.input, nil) // Reset never fails.
	if _, err := state.text.ReadFrom(state.reader); err != nil {
		return nil, fmt.Errorf("inflate a gzip segment of %d bytes: %w", len(segment), err)
	}
	return bytes.Clone(state.text.Bytes()), nil
}
