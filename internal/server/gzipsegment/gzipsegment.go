// Package gzipsegment builds gzip streams from segments that are compressed
// once and then sent to many clients, in any order and combination.
//
// A segment is a run of non-final DEFLATE blocks that ends on a byte boundary
// and refers to no earlier data, so segments concatenate to a valid stream. A
// decoder can return all of a segment's text as soon as it has the segment.
// Concatenated gzip members lack that property: Go's reader waits for the next
// member's header.
package gzipsegment

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"

	"github.com/klauspost/compress/flate"

	"causal.example/causal/internal/freelist"
)

const (
	// gzipHeader selects DEFLATE and has no flags and no time (RFC 1952).
	gzipHeader = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"
	// finalBlock is an empty DEFLATE block with the final bit set (RFC 1951).
	finalBlock = "\x03\x00"
)

var fastCompressors, tightCompressors = newCompressorPool(2), newCompressorPool(6)

// compressor has a scratch buffer, so that a segment takes one allocation of its exact size.
type compressor struct {
	*flate.Writer
	blocks bytes.Buffer
}

func newCompressorPool(level int) *freelist.List[*compressor] {
	return freelist.New(func() *compressor {
		writer, _ := flate.NewWriter(nil, level) // Only an invalid level fails.
		return &compressor{Writer: writer}
	})
}

// Segment is immutable compressed text.
type Segment struct {
	blocks   []byte
	textSize int
	checksum uint32
	// shift is x^(8*textSize) modulo the CRC-32 polynomial. Multiplying the
	// checksum of preceding text by it extends that checksum over this segment.
	shift uint32
}

// Compress returns the segment of text.
func Compress(text []byte) *Segment { return compressWith(fastCompressors, text) }

// CompressTightly takes twice as long as Compress, and finds more of the repetitions in a long text.
func CompressTightly(text []byte) *Segment { return compressWith(tightCompressors, text) }

func compressWith(compressors *freelist.List[*compressor], text []byte) *Segment {
	scratch := compressors.Get()
	defer compressors.Put(scratch)
	scratch.blocks.Reset()
	scratch.Reset(&scratch.blocks)
	// Writes to a bytes.Buffer cannot fail.
	_, _ = scratch.Write(text)
	_ = scratch.Flush()
	return &Segment{
		blocks: bytes.Clone(scratch.blocks.Bytes()), textSize: len(text), checksum: crc32.ChecksumIEEE(text), shift: computeShift(len(text)),
	}
}

// Writer writes one gzip stream.
type Writer struct {
	destination io.Writer
	hasHeader   bool
	checksum    uint32
	textSize    int
}

// NewWriter returns a Writer that writes to destination without buffering.
func NewWriter(destination io.Writer) *Writer { return &Writer{destination: destination} }

// WriteSegment appends segment to the stream.
func (w *Writer) WriteSegment(segment *Segment) error {
	w.checksum = multiplyPolynomials(w.checksum, segment.shift) ^ segment.checksum
	w.textSize += segment.textSize
	return w.write(segment.blocks)
}

// Close ends the stream. It does not close the destination.
func (w *Writer) Close() error {
	trailer := binary.LittleEndian.AppendUint32([]byte(finalBlock), w.checksum)
	return w.write(binary.LittleEndian.AppendUint32(trailer, uint32(w.textSize)))
}

func (w *Writer) write(data []byte) error {
	if !w.hasHeader {
		w.hasHeader = true
		if _, err := io.WriteString(w.destination, gzipHeader); err != nil {
			return err
		}
	}
	_, err := w.destination.Write(data)
	return err
}

// polynomialOne is 1 in the reflected bit order of CRC-32, where a right shift
// multiplies by x.
const polynomialOne uint32 = 1 << 31

// multiplyPolynomials returns left*right modulo the CRC-32 polynomial.
func multiplyPolynomials(left, right uint32) (product uint32) {
	for ; left != 0; left <<= 1 {
		if left&polynomialOne != 0 {
			product ^= right
		}
		right = right>>1 ^ (right&1)*crc32.IEEE
	}
	return product
}

// computeShift returns x^(8*byteCount) by repeated squaring.
func computeShift(byteCount int) uint32 {
	shift := polynomialOne
	for power := polynomialOne >> 8; byteCount > 0; byteCount >>= 1 {
		if byteCount&1 != 0 {
			shift = multiplyPolynomials(shift, power)
		}
		power = multiplyPolynomials(power, power)
	}
	return shift
}
