package blobstore

import (
	"fmt"
	"io"
)

// NewRangeReader adapts a remote object of known size to io.ReadSeekCloser.
// openAt must return the content from offset to the end. Seeking is free:
// openAt is called by the first Read at a new offset.
func NewRangeReader(size int64, openAt func(offset int64) (io.ReadCloser, error)) io.ReadSeekCloser {
	return &rangeReader{size: size, openAt: openAt}
}

type rangeReader struct {
	size   int64
	openAt func(offset int64) (io.ReadCloser, error)
	offset int64
	body   io.ReadCloser // positioned at offset, or nil
}

func (r *rangeReader) Read(buffer []byte) (int, error) {
	if r.offset >= r.size {
		return 0, io.EOF
	}
	if r.body == nil {
		body, err := r.openAt(r.offset)
		if err != nil {
			return 0, err
		}
		r.body = body
	}
	byteCount, err := r.body.Read(buffer)
	r.offset += int64(byteCount)
	if err == io.EOF && r.offset < r.size {
		err = io.ErrUnexpectedEOF
	}
	return byteCount, err
}

func (r *rangeReader) Seek(offset int64, whence int) (int64, error) {
	switch whence {
	case io.SeekCurrent:
		offset += r.offset
	case io.SeekEnd:
		offset += r.size
	}
	if offset < 0 {
		return 0, fmt.Errorf("seek to negative offset %d", offset)
	}
	if offset == r.offset {
		return offset, nil
	}
	r.offset = offset
	return offset, r.Close()
}

func (r *rangeReader) Close() error {
	if r.body == nil {
		return nil
	}
	body := r.body
	r.body = nil
	return body.Close()
}
