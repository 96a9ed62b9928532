package protocol

import (
	"bytes"
	"crypto/sha1"
	"encoding/binary"
	"errors"
	"hash"
	"io"
	"sync"
)

const (
	windowSize = 32 << 10
	// packHeaderSize counts the signature, the version and the object count.
	packHeaderSize = 12
)

var windowBuffers = sync.Pool{New: func() any { return new([windowSize]byte) }}

// scanWindows passes consecutive parts of stream to visit until that reports isDone. They overlap by
// patternLength-1 bytes, so each occurrence of a pattern of that length is whole in exactly one.
func scanWindows(stream io.Reader, patternLength int, visit func(window []byte) (isDone bool)) error {
	buffer := windowBuffers.Get().(*[windowSize]byte)
	defer windowBuffers.Put(buffer)
	for keptCount := 0; ; {
		readCount, err := stream.Read(buffer[keptCount:])
		window := buffer[:keptCount+readCount]
		if visit(window) || errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		keptCount = copy(buffer[:], window[max(len(window)-patternLength+1, 0):])
	}
}

// packVerifier hashes a pack that is written to it in parts.
type packVerifier struct {
	hash   hash.Hash
	header []byte
	// trailer has the last bytes so far. They are not hashed, since they may be the checksum.
	trailer []byte
}

func (v *packVerifier) Write(part []byte) (int, error) {
	v.header = append(v.header, part[:min(len(part), packHeaderSize-len(v.header))]...)
	v.trailer = append(v.trailer, part...)
	if hashedCount := len(v.trailer) - sha1.Size; hashedCount > 0 {
		v.hash.Write(v.trailer[:hashedCount])
		v.trailer = append(v.trailer[:0], v.trailer[hashedCount:]...)
	}
	return len(part), nil
}

// verify returns the object count of a complete pack.
func (v *packVerifier) verify() (objectCount int, err error) {
	if len(v.header) < packHeaderSize || !bytes.Equal(v.hash.Sum(nil), v.trailer) {
		return 0, errors.New("the pack has a wrong checksum")
	}
	return int(binary.BigEndian.Uint32(v.header[packHeaderSize-4:])), nil
}
