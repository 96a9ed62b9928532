package client

import (
	"crypto/sha256"
	"errors"
	"io"
)

const (
	hashChunkSize = 1 << 20
	// hashChunkCount lets the copy run ahead of the hash.
	hashChunkCount = 4
)

// copyAndHash copies up to maxSize bytes and returns their SHA-256. Hashing
// takes about as long as reading and writing together, so another core does it.
func copyAndHash(destination io.Writer, source io.Reader, maxSize int64) (digest []byte, err error) {
	source = io.LimitReader(source, maxSize)
	free, filled := make(chan []byte, hashChunkCount), make(chan []byte, hashChunkCount)
	for range min(hashChunkCount, maxSize/hashChunkSize+1) {
		free <- make([]byte, min(hashChunkSize, max(maxSize, 1)))
	}
	digests := make(chan []byte)
	go func() {
		hash := sha256.New()
		for chunk := range filled {
			hash.Write(chunk)
			free <- chunk[:cap(chunk)]
		}
		digests <- hash.Sum(nil)
	}()
	for err == nil {
		chunk := <-free
		byteCount, readError := source.Read(chunk)
		filled <- chunk[:byteCount]
		if _, err = destination.Write(chunk[:byteCount]); err == nil {
			err = readError
		}
	}
	close(filled)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return <-digests, err
}
