package gitstore

import (
	"bytes"
	"errors"
	"io"
	"os"

	"causal.example/causal/internal/storage/diskspace"
)

// Spool is an unparsed pack in a temporary file.
type Spool struct {
	file *os.File
	size int64
	// rest is the part that did not fit on the disk, or nil.
	rest io.Reader
}

// SpoolPack stores as much of stream as fits on the disk. The caller must call Close on the result.
func (r *Repository) SpoolPack(stream io.Reader) (*Spool, error) {
	file, err := os.OpenFile(r.newTemporaryStem(), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, wrapStorageError(err)
	}
	spool, buffer := &Spool{file: file}, make([]byte, 256<<10)
	destination := io.MultiWriter(&diskspace.Meter{Directory: r.getPath(packDirectory)}, file)
	for {
		byteCount, readErr := stream.Read(buffer)
		if readErr != nil && !errors.Is(readErr, io.EOF) {
			return nil, errors.Join(readErr, spool.Close())
		}
		if storedCount, _ := destination.Write(buffer[:byteCount]); storedCount < byteCount {
			spool.rest = io.MultiReader(bytes.NewReader(buffer[:byteCount]), stream)
			return spool, nil
		}
		if spool.size += int64(byteCount); errors.Is(readErr, io.EOF) {
			return spool, nil
		}
	}
}

// IsComplete reports whether the whole pack is stored, so that it can be read more than once.
func (s *Spool) IsComplete() bool { return s.rest == nil }

// NewReader returns the pack from its start.
func (s *Spool) NewReader() io.Reader {
	stored := io.NewSectionReader(s.file, 0, s.size)
	if s.IsComplete() {
		return stored
	}
	return io.MultiReader(stored, s.rest)
}

// Close deletes the file.
func (s *Spool) Close() error { return errors.Join(s.file.Close(), os.Remove(s.file.Name())) }
