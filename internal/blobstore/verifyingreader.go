package blobstore

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"sync"
)

// NewVerifyingReader hashes content as it is read. If a read from offset 0 to
// the end does not match object, it calls onMismatch and returns
// ErrInvalidContent in place of the last bytes, so that no consumer receives a
// complete corrupt object. Reads that start at another offset are not checked.
//
// One chunk is hashed while the consumer takes it and the next one is read, so a
// transfer runs at the speed of the slowest of the three.
func NewVerifyingReader(object Object, content io.ReadSeekCloser, onMismatch func()) io.ReadSeekCloser {
	return &verifyingReader{content: content, object: object, onMismatch: onMismatch, hash: sha256.New()}
}

type verifyingReader struct {
	content    io.ReadSeekCloser
	object     Object
	onMismatch func()

	offset  int64     // of content, which is ahead of the consumer by len(unread)
	unread  []byte    // the rest of the current chunk
	hash    hash.Hash // of the bytes before offset, or nil if some were skipped
	hashing sync.WaitGroup
	// buffers[0] holds the current chunk. They come from copyBuffers on demand.
	buffers [2]*[copyBufferSize]byte
}

func (r *verifyingReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		if err := r.readChunk(); err != nil {
			return 0, err
		}
	}
	byteCount := copy(buffer, r.unread)
	r.unread = r.unread[byteCount:]
	return byteCount, nil
}

func (r *verifyingReader) readChunk() error {
	if r.offset >= r.object.Size {
		return io.EOF
	}
	if r.buffers[0], r.buffers[1] = r.buffers[1], r.buffers[0]; r.buffers[0] == nil {
		r.buffers[0] = copyBuffers.Get().(*[copyBufferSize]byte)
	}
	chunk := r.buffers[0][:min(copyBufferSize, r.object.Size-r.offset)]
	_, err := io.ReadFull(r.content, chunk)
	r.hashing.Wait()
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	} else if err != nil {
		return err
	}
	r.offset += int64(len(chunk))
	switch {
	case r.hash == nil:
	case r.offset < r.object.Size:
		r.hashing.Go(func() { r.hash.Write(chunk) })
	default:
		if r.hash.Write(chunk); ID(r.hash.Sum(nil)) != r.object.ID {
			r.onMismatch()
			return fmt.Errorf("%w: the stored copy of %s is corrupt", ErrInvalidContent, r.object.ID)
		}
	}
	r.unread = chunk
	return nil
}

func (r *verifyingReader) Seek(offset int64, whence int) (int64, error) {
	if whence == io.SeekCurrent {
		offset -= int64(len(r.unread))
	}
	offset, err := r.content.Seek(offset, whence)
	if err != nil {
		return 0, err
	}
	r.hashing.Wait()
	r.offset, r.unread, r.hash = offset, nil, nil
	if offset == 0 {
		r.hash = sha256.New()
	}
	return offset, nil
}

func (r *verifyingReader) Close() error {
	r.hashing.Wait()
	for _, buffer := range r.buffers {
		if buffer != nil {
			copyBuffers.Put(buffer)
		}
	}
	r.buffers, r.unread = [2]*[copyBufferSize]byte{}, nil
	return r.content.Close()
}
