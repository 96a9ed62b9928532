package blobstore

import (
	"crypto/sha256"
	"fmt"
	"io"
)

// NewVerifyingReader hashes content as it is read. If a read from offset 0 to
// the end does not match object, it calls onFailure and returns
// ErrInvalidContent in place of the last bytes, so that no consumer receives a
// complete corrupt object. Reads that start at another offset are not checked.
// It also calls onFailure after an error of content.
func NewVerifyingReader(object Object, content io.ReadSeekCloser, onFailure func()) io.ReadSeekCloser {
	return &verifyingReader{content: content, object: object, onFailure: onFailure}
}

type verifyingReader struct {
	content   io.ReadSeekCloser
	object    Object
	onFailure func()
	offset    int64
	hasher    *backgroundHasher // has the bytes before offset, or is nil
}

func (r *verifyingReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.content.Read(buffer[:min(len(buffer), copyBufferSize)])
	if err != nil && err != io.EOF { //nolint:errorlint // An error that wraps io.EOF is a broken connection.
		r.onFailure()
	}
	if byteCount == 0 {
		return 0, err
	}
	if r.offset == 0 {
		r.hasher = startHasher()
	}
	if r.offset += int64(byteCount); r.hasher == nil {
		return byteCount, err
	}
	r.hasher.add(buffer[:byteCount])
	if r.offset >= r.object.Size && r.stopHasher() != r.object.ID {
		r.onFailure()
		return 0, fmt.Errorf("%w: the stored copy of %s is corrupt", ErrInvalidContent, r.object.ID)
	}
	return byteCount, err
}

func (r *verifyingReader) stopHasher() (sum ID) {
	if r.hasher != nil {
		sum, r.hasher = r.hasher.finish(), nil
	}
	return sum
}

func (r *verifyingReader) Seek(offset int64, whence int) (int64, error) {
	offset, err := r.content.Seek(offset, whence)
	if err == nil && offset != r.offset {
		r.offset = offset
		r.stopHasher()
	}
	return offset, err
}

func (r *verifyingReader) Close() error {
	r.stopHasher()
	return r.content.Close()
}

// hashQueueLength is how many chunks a transfer may be ahead of its hash. With a
// shorter queue, the hashing goroutine spends its time waiting to be scheduled.
const hashQueueLength = 4

// backgroundHasher computes a SHA-256 on its own goroutine, so that hashing
// overlaps the reads and writes of a transfer.
type backgroundHasher struct {
	chunks chan []byte // slices of buffers from copyBuffers
	sum    chan ID
}

func startHasher() *backgroundHasher {
	hasher := &backgroundHasher{chunks: make(chan []byte, hashQueueLength), sum: make(chan ID)}
	go func() {
		hash := sha256.New()
		for chunk := range hasher.chunks {
			hash.Write(chunk)
			copyBuffers.Put(chunk[:copyBufferSize])
		}
		hasher.sum <- ID(hash.Sum(nil))
	}()
	return hasher
}

// add queues a copy of at most copyBufferSize bytes.
func (h *backgroundHasher) add(data []byte) {
	h.chunks <- append(copyBuffers.Get()[:0], data...)
}

func (h *backgroundHasher) finish() ID {
	close(h.chunks)
	return <-h.sum
}
