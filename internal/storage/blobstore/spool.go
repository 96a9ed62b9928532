package blobstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"causal.example/causal/internal/freelist"
	"causal.example/causal/internal/storage/diskspace"
)

const copyBufferSize = 256 << 10

var copyBuffers = freelist.New(func() []byte { return make([]byte, copyBufferSize) })

// CopyBuffered is io.Copy with a large pooled buffer. It hides ReadFrom and
// WriteTo, whose fallbacks allocate small buffers of their own.
func CopyBuffered(destination io.Writer, source io.Reader) (int64, error) {
	buffer := copyBuffers.Get()
	defer copyBuffers.Put(buffer)
	return io.CopyBuffer(struct{ io.Writer }{destination}, struct{ io.Reader }{source}, buffer)
}

// Spool is the temporary file that receives one object. Readers follow the
// writer, each at its own speed, so hashing, storing and forwarding to other
// replicas overlap and a slow reader delays nobody.
type Spool struct {
	object Object
	file   *os.File

	mu             sync.Mutex
	size           int64         // bytes written so far
	err            error         // why the content will never be complete and valid
	isVerified     bool          // the content is complete and has the right hash
	changed        chan struct{} // closed and replaced when size or err changes
	referenceCount int           // the owner and open readers
}

// resetSpoolDirectory creates directory and removes the spools that an earlier
// process left in it.
func resetSpoolDirectory(directory string) error {
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	return os.MkdirAll(directory, directoryMode)
}

func createSpool(directory string, object Object) (*Spool, error) {
	if object.Size < 0 || object.Size > MaxObjectSize {
		return nil, fmt.Errorf("%w: size %d is not between 0 and %d", ErrInvalidContent, object.Size, int64(MaxObjectSize))
	}
	if err := diskspace.Check(directory, diskspace.Bulk, object.Size); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(directory, "upload-")
	if err != nil {
		return nil, err
	}
	return &Spool{object: object, file: file, changed: make(chan struct{}), referenceCount: 1}, nil
}

// GetObject returns the object that the spool is for.
func (s *Spool) GetObject() Object { return s.object }

// GetError returns the reason why the spool did not receive the whole, valid
// object. After Put, nil means that any error was the store's. A spool without
// readers may also report the store's error, which stopped the copy.
func (s *Spool) GetError() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.err
}

// NewReader returns a reader of the object from offset 0, whose Read blocks
// until bytes arrive or ctx ends. The bytes are not verified. Call it before
// Put; the reader stays usable after Close.
func (s *Spool) NewReader(ctx context.Context) io.ReadSeekCloser {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.referenceCount++
	return &spoolReader{ctx: ctx, spool: s, release: sync.OnceFunc(s.release)}
}

// Follow returns a reader from offset on that withholds the object's last byte until the hash is verified. So whoever
// reads to the end has only right bytes. It may be called at any time, and returns nil once the file is closed.
func (s *Spool) Follow(ctx context.Context, offset int64) io.ReadCloser {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.referenceCount == 0 {
		return nil
	}
	s.referenceCount++
	return &spoolReader{ctx: ctx, spool: s, offset: offset, awaitsVerdict: true, release: sync.OnceFunc(s.release)}
}

// GetProgress returns the number of bytes written so far, and whether they are the whole, valid object.
func (s *Spool) GetProgress() (size int64, isVerified bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.size, s.isVerified
}

func (s *Spool) hasReaders() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.referenceCount > 1
}

// Close gives up the owner's reference. The file's disk space is freed when
// the last reader closes too.
func (s *Spool) Close() {
	s.mu.Lock()
	isIncomplete := s.size < s.object.Size
	s.mu.Unlock()
	if isIncomplete {
		s.recordProgress(0, io.ErrUnexpectedEOF)
	}
	_ = os.Remove(s.file.Name()) // Absent if a Directory has renamed it.
	s.release()
}

func (s *Spool) release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.referenceCount--; s.referenceCount == 0 {
		_ = s.file.Close() // Write errors were reported by Sync.
	}
}

func (s *Spool) recordProgress(byteCount int, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.size += int64(byteCount)
	if s.err == nil {
		s.err = err
	}
	close(s.changed)
	s.changed = make(chan struct{})
}

// fill copies body to the file and verifies it. It calls onSegment after each
// segmentSize bytes and after the remainder, at least once and before the
// verdict; onSegment may block to slow the copy, and its error ends it.
func (s *Spool) fill(ctx context.Context, body io.Reader, segmentSize int64, onSegment func(*io.SectionReader) error) error {
	if observe, isObserved := ctx.Value(spoolObserverKey{}).(func(*Spool)); isObserved {
		observe(s)
	}
	verdict := make(chan error, 1)
	reader := s.NewReader(ctx)
	go func() {
		defer reader.Close()
		verdict <- VerifyContent(s.object, reader)
	}()
	err := s.copySegments(body, segmentSize, onSegment)
	if err == nil {
		err = <-verdict
	}
	s.mu.Lock()
	s.isVerified = err == nil
	s.mu.Unlock()
	s.recordProgress(0, err)
	return err
}

func (s *Spool) copySegments(body io.Reader, segmentSize int64, onSegment func(*io.SectionReader) error) error {
	body = &exactReader{source: body, size: s.object.Size}
	for offset := int64(0); offset == 0 || offset < s.object.Size; offset += segmentSize {
		length := min(segmentSize, s.object.Size-offset)
		copied, err := CopyBuffered(spoolWriter{s}, coalescingReader{io.LimitReader(body, length)})
		if err != nil {
			return err
		}
		if copied < length {
			return fmt.Errorf("%w: body ends after %d of %d bytes", ErrInvalidContent, offset+copied, s.object.Size)
		}
		if err := onSegment(io.NewSectionReader(s.file, offset, length)); err != nil {
			return err
		}
	}
	if extraCount, _ := io.ReadFull(body, make([]byte, 1)); extraCount > 0 {
		return newLongBodyError(s.object.Size) // An empty object has no last byte for exactReader to withhold.
	}
	return nil
}

func newLongBodyError(size int64) error {
	return fmt.Errorf("%w: body is longer than %d bytes", ErrInvalidContent, size)
}

// exactReader withholds the last of size bytes if more follow. Otherwise a reader of the spool could complete
// the object, and a peer could store it, before the upload is refused.
type exactReader struct {
	source       io.Reader
	offset, size int64
}

func (r *exactReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	r.offset += int64(byteCount)
	if byteCount > 0 && r.offset == r.size && err == nil {
		if extraCount, _ := io.ReadFull(r.source, make([]byte, 1)); extraCount > 0 {
			return 0, newLongBodyError(r.size)
		}
	}
	return byteCount, err
}

// coalescingReader joins small reads, such as TLS records of 16 KiB. Each write
// to a spool costs a system call and wakes all its readers.
type coalescingReader struct{ source io.Reader }

func (r coalescingReader) Read(buffer []byte) (int, error) {
	byteCount, err := io.ReadAtLeast(r.source, buffer, len(buffer)/2)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = io.EOF // The caller compares the size.
	}
	return byteCount, err
}

type spoolWriter struct{ spool *Spool }

func (w spoolWriter) Write(data []byte) (int, error) {
	// Concurrent uploads may have taken the space that createSpool found.
	if err := diskspace.Check(filepath.Dir(w.spool.file.Name()), diskspace.Bulk, int64(len(data))); err != nil {
		return 0, err
	}
	byteCount, err := w.spool.file.Write(data)
	w.spool.recordProgress(byteCount, err)
	return byteCount, err
}

type spoolReader struct {
	ctx     context.Context
	spool   *Spool
	offset  int64
	release func()
	// awaitsVerdict withholds the last byte until Spool.isVerified.
	awaitsVerdict bool
}

func (r *spoolReader) Read(buffer []byte) (int, error) {
	for {
		r.spool.mu.Lock()
		available, err, changed := r.spool.size-r.offset, r.spool.err, r.spool.changed
		if r.awaitsVerdict && !r.spool.isVerified {
			available = min(available, r.spool.object.Size-1-r.offset)
		}
		r.spool.mu.Unlock()
		switch {
		case err != nil:
			return 0, err
		case r.offset == r.spool.object.Size:
			return 0, io.EOF
		case available > 0:
			byteCount, err := r.spool.file.ReadAt(buffer[:min(int64(len(buffer)), available)], r.offset)
			r.offset += int64(byteCount)
			return byteCount, err
		}
		select {
		case <-changed:
		case <-r.ctx.Done():
			return 0, context.Cause(r.ctx)
		}
	}
}

func (r *spoolReader) Seek(offset int64, whence int) (int64, error) {
	offset += [...]int64{io.SeekStart: 0, io.SeekCurrent: r.offset, io.SeekEnd: r.spool.object.Size}[whence]
	if offset < 0 || offset > r.spool.object.Size {
		return 0, fmt.Errorf("seek to offset %d of %d bytes", offset, r.spool.object.Size)
	}
	r.offset = offset
	return offset, nil
}

func (r *spoolReader) Close() error {
	r.release()
	return nil
}
