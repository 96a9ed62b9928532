package blobdelta

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
)

// maxSkipBytes is the longest part of the base that is read and dropped in place of a seek, which in S3 takes a
// new request.
const maxSkipBytes = 256 << 10

// ErrMalformed reports a delta that ends within an instruction or refers to bytes outside the base.
var ErrMalformed = errors.New("malformed delta")

type reader struct {
	delta      *bufio.Reader
	base       io.ReadSeeker
	baseOffset int64
	// remainingBytes of the current instruction come from the base if isCopy, and otherwise from delta.
	remainingBytes int64
	isCopy         bool
}

// NewReader returns the object that delta describes. base must be at offset 0.
func NewReader(delta io.Reader, base io.ReadSeeker) io.Reader {
	return &reader{delta: bufio.NewReader(delta), base: base}
}

func (r *reader) Read(destination []byte) (byteCount int, err error) {
	for r.remainingBytes == 0 {
		if err := r.readInstruction(); err != nil {
			return 0, err
		}
	}
	destination = destination[:min(int64(len(destination)), r.remainingBytes)]
	if r.isCopy {
		byteCount, err = r.base.Read(destination)
		r.baseOffset += int64(byteCount)
	} else {
		byteCount, err = r.delta.Read(destination)
	}
	r.remainingBytes -= int64(byteCount)
	if errors.Is(err, io.EOF) && r.remainingBytes == 0 {
		return byteCount, nil
	}
	return byteCount, refuseEOF(err)
}

// readInstruction returns io.EOF at the end of the delta.
func (r *reader) readInstruction() error {
	header, err := binary.ReadUvarint(r.delta)
	if err != nil {
		return err
	}
	r.remainingBytes, r.isCopy = int64(header/2), header%2 == 1
	if !r.isCopy {
		return nil
	}
	offset, err := binary.ReadUvarint(r.delta)
	if err != nil {
		return refuseEOF(err)
	}
	if offset > math.MaxInt64 {
		return fmt.Errorf("%w: offset %d", ErrMalformed, offset)
	}
	skippedBytes := int64(offset) - r.baseOffset
	r.baseOffset = int64(offset)
	if skippedBytes >= 0 && skippedBytes <= maxSkipBytes {
		_, err = io.CopyN(io.Discard, r.base, skippedBytes)
	} else {
		_, err = r.base.Seek(r.baseOffset, io.SeekStart)
	}
	return refuseEOF(err)
}

func refuseEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return ErrMalformed
	}
	return err
}
