// Package blobcodec streams an LFS object, the target, as its compressed differences from a base that both sides have.
// Clients and replicas use it in every direction. Memory use does not depend on the size of either object.
//
// Nothing in a stream identifies the base or verifies the result, so the receiver must check the target's hash.
//
// A stream is a sequence of frames, each of which yields from 1 to windowSize bytes. Its numbers are varints:
//
//	length*2    bytes[length]   instructions
//	length*2+1  bytes[length]   instructions, compressed with Zstandard
//
// The instructions of a frame are complete, and their lengths are positive:
//
//	length*2    bytes[length]   append these bytes
//	length*2+1  change          add the signed number change to the displacement, and append length bytes of the base
//
// The displacement is a byte's offset in the base minus its offset in the target. It is 0 at the start of a stream,
// also of one that resumes the target at an offset above 0.
package blobcodec

import (
	"errors"
	"fmt"
	"io"
)

const (
	windowSize = 1 << 20
	// maxFrameSize limits a frame's instructions, before and after compression.
	maxFrameSize = windowSize + 1024

	pageSize  = 64 << 10
	pageCount = 128
	cacheSize = pageSize * pageCount
)

// ErrMalformed reports a stream that breaks the format, exceeds its size or refers to bytes outside the base.
var ErrMalformed = errors.New("malformed encoding of an LFS object")

// Base is the object that a stream copies from. With the zero value a stream is only compressed, and suits any base.
type Base struct {
	// Content must be at offset 0.
	Content io.ReadSeeker
	Size    int64
}

// EstimateMemory returns about how many bytes Encode or a reader holds for a target of size bytes.
func EstimateMemory(base Base, size int64) int64 {
	return min(base.Size, cacheSize) + min(base.Size, maxIndexSize) + 3*min(size, maxFrameSize)
}

// baseCache is a direct-mapped cache of a base's pages. It makes short copies cheap, also in S3, where a seek takes a request.
type baseCache struct {
	base  Base
	pages [pageCount]page
	// position is the offset of base.Content.
	position int64
	// loadedSize counts the bytes read from base.Content. Once it has reached maxLoadedSize, which the owner raises
	// with the target's length, a miss is an error. Otherwise a short stream of scattered copies could keep a disk busy for days.
	loadedSize, maxLoadedSize int64
	// readError is the first failure of base.Content, after which position is unknown.
	readError error
}

type page struct {
	offset int64
	data   []byte
}

var (
	errOutsideBase = fmt.Errorf("%w: a copy is outside the base", ErrMalformed)
	errScattered   = fmt.Errorf("%w: the copies are too scattered", ErrMalformed)
)

// getPage returns the page that contains offset. Its data is valid until the next call.
func (c *baseCache) getPage(offset int64) (*page, error) {
	if offset < 0 || offset >= c.base.Size {
		return nil, errOutsideBase
	}
	cached, start := &c.pages[offset/pageSize%pageCount], offset-offset%pageSize
	switch {
	case cached.data != nil && cached.offset == start:
		return cached, nil
	case c.readError != nil:
		return nil, c.readError
	case c.loadedSize >= c.maxLoadedSize:
		return nil, errScattered
	}
	data := resizeBuffer(cached.data, int(min(pageSize, c.base.Size-start)))
	*cached = page{}
	var err error
	if c.position != start {
		_, err = c.base.Content.Seek(start, io.SeekStart)
	}
	if err == nil {
		_, err = io.ReadFull(c.base.Content, data)
	}
	if err != nil {
		// The sender sees this error, and the cause may name a server's paths.
		c.readError = fmt.Errorf("%w: cannot read the base at offset %d", ErrMalformed, start)
		return nil, c.readError
	}
	*cached = page{start, data}
	c.position, c.loadedSize = start+int64(len(data)), c.loadedSize+pageSize
	return cached, nil
}

// getBytesFrom returns the bytes from offset to the end of its page, or nil if they are unavailable.
func (c *baseCache) getBytesFrom(offset int64) []byte {
	found, err := c.getPage(offset)
	if err != nil {
		return nil
	}
	return found.data[offset-found.offset:]
}

// resizeBuffer returns a slice of size bytes with undefined content, which is in buffer if that is large enough.
func resizeBuffer(buffer []byte, size int) []byte {
	if cap(buffer) < size {
		return make([]byte, size, max(size, min(2*cap(buffer), maxFrameSize)))
	}
	return buffer[:size]
}
