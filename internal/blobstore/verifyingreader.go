package blobstore

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
)

// NewVerifyingReader hashes content as it is read. If a read from offset 0 to
// the end does not match object, it calls onMismatch and returns
// ErrInvalidContent in place of the last bytes, so that no consumer receives a
// complete corrupt object. Reads that start at another offset are not checked.
func NewVerifyingReader(object Object, content io.ReadSeekCloser, onMismatch func()) io.ReadSeekCloser {
	return &verifyingReader{content: content, object: object, onMismatch: onMismatch, hash: sha256.New()}
}

type verifyingReader struct {
	content    io.ReadSeekCloser
	object     Object
	onMismatch func()
	hash       hash.Hash // of the bytes before offset, or nil if some were skipped
	offset     int64
}

func (r *verifyingReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.content.Read(buffer)
	r.offset += int64(byteCount)
	if r.hash == nil || byteCount == 0 {
		return byteCount, err
	}
	r.hash.Write(buffer[:byteCount])
	if r.offset >= r.object.Size && ID(r.hash.Sum(nil)) != r.object.ID {
		r.onMismatch()
		return 0, fmt.Errorf("%w: the stored copy of %s is corrupt", ErrInvalidContent, r.object.ID)
	}
	return byteCount, err
}

func (r *verifyingReader) Seek(offset int64, whence int) (int64, error) {
	offset, err := r.content.Seek(offset, whence)
	if err != nil || offset == r.offset {
		return offset, err
	}
	r.offset, r.hash = offset, nil
	if offset == 0 {
		r.hash = sha256.New()
	}
	return offset, nil
}

func (r *verifyingReader) Close() error { return r.content.Close() }
