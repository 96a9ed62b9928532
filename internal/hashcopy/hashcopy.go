// Package hashcopy copies a stream and hashes it in one pass, on two cores.
package hashcopy

import (
	"hash"
	"io"
)

const (
	chunkSize = 1 << 20
	// chunkCount lets the copy run ahead of the hash.
	chunkCount = 4
)

// Copy copies up to maxSize bytes from source to destination, adds them to digest, and returns their number.
// Hashing takes about as long as reading and writing together, so another goroutine does it.
// After an error of source, destination and digest have received the same bytes.
func Copy(destination io.Writer, digest hash.Hash, source io.Reader, maxSize int64) (size int64, err error) {
	source = io.LimitReader(source, maxSize)
	free, filled := make(chan []byte, chunkCount), make(chan []byte, chunkCount)
	for range min(chunkCount, maxSize/chunkSize+1) {
		free <- make([]byte, min(chunkSize, max(maxSize, 1)))
	}
	hashed := make(chan struct{})
	go func() {
		defer close(hashed)
		for chunk := range filled {
			digest.Write(chunk)
			free <- chunk[:cap(chunk)]
		}
	}()
	for err == nil {
		chunk := <-free
		byteCount, readError := source.Read(chunk)
		filled <- chunk[:byteCount]
		size += int64(byteCount)
		if _, err = destination.Write(chunk[:byteCount]); err == nil {
			err = readError
		}
	}
	close(filled)
	<-hashed
	if err == io.EOF { //nolint:errorlint // An error that wraps io.EOF is a broken connection.
		err = nil
	}
	return size, err
}
