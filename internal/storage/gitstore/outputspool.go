package gitstore

import (
	"cmp"
	"io"
	"os"
	"sync"

	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/storage/diskspace"
)

const spoolCopyBufferSize = 256 << 10

// SpoolOutput calls generate with a writer that does not wait for output, and returns when output has all that was written.
// So a git process ends at its own speed, and a slow client holds neither its slot nor its memory. All spools together take
// at most half of the free space above the disk's reserve. Beyond that, a write waits for output.
func (r *Repository) SpoolOutput(output io.Writer, generate func(io.Writer) error) error {
	directory := r.getPath(temporaryDirectory)
	file, err := os.CreateTemp(directory, "output-")
	if err != nil {
		return generate(output) // A full or failing disk still serves fetches.
	}
	defer file.Close()
	_ = os.Remove(file.Name()) // The next start empties the directory.
	spool := &outputSpool{store: r.store, directory: directory, file: file, output: output}
	spool.changed.L = &spool.mutex
	defer func() { r.store.spooledBytes.Add(-spool.writtenSize) }()

	copied := make(chan error, 1)
	go func() {
		err := panics.Catch(spool.copyToOutput)
		spool.update(func() { spool.err = err })
		copied <- err
	}()
	generateError := panics.Catch(func() error { return generate(spool) })
	spool.update(func() { spool.isComplete = true })
	return cmp.Or(<-copied, generateError)
}

// outputSpool is a queue of bytes in a file, with one writer and one reader.
type outputSpool struct {
	store     *Store
	directory string
	file      *os.File
	output    io.Writer

	mutex   sync.Mutex
	changed sync.Cond
	// The bytes of file from sentSize to writtenSize wait for output.
	sentSize, writtenSize int64
	isComplete            bool
	// err is the error that has ended copyToOutput.
	err error
}

func (s *outputSpool) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	s.changed.Broadcast()
}

// waitUntil returns s.err once that is set, or isReady holds. isReady runs under the mutex.
func (s *outputSpool) waitUntil(isReady func() bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.err == nil && !isReady() {
		s.changed.Wait()
	}
	return s.err
}

func (s *outputSpool) Write(data []byte) (int, error) {
	size := int64(len(data))
	err := diskspace.Check(s.directory, diskspace.Bulk, s.store.spooledBytes.Load()+size)
	if err == nil {
		_, err = s.file.WriteAt(data, s.writtenSize)
	}
	isSpooled := err == nil
	if err := s.waitUntil(func() bool { return isSpooled || s.sentSize == s.writtenSize }); err != nil {
		return 0, err
	}
	if !isSpooled {
		return s.output.Write(data)
	}
	s.store.spooledBytes.Add(size)
	s.update(func() { s.writtenSize += size })
	return len(data), nil
}

func (s *outputSpool) copyToOutput() error {
	buffer := make([]byte, spoolCopyBufferSize)
	for {
		var pendingSize int64
		_ = s.waitUntil(func() bool { // Only this goroutine sets s.err.
			pendingSize = s.writtenSize - s.sentSize
			return pendingSize > 0 || s.isComplete
		})
		if pendingSize == 0 {
			return nil
		}
		chunk := buffer[:min(pendingSize, spoolCopyBufferSize)]
		if _, err := s.file.ReadAt(chunk, s.sentSize); err != nil {
			return wrapStorageError(err)
		}
		if _, err := s.output.Write(chunk); err != nil {
			return err
		}
		s.update(func() { s.sentSize += int64(len(chunk)) })
	}
}
