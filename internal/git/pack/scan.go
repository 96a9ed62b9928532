package pack

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"

	"causal.example/causal/internal/freelist"
	"causal.example/causal/internal/git/delta"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

const (
	// MaxPackSize is the limit in bytes on a received pack.
	MaxPackSize = 256 << 30
	// MaxObjectCount is the limit on the objects of a received pack. Each takes about 60 bytes of memory.
	MaxObjectCount = 50_000_000
	// maxMemorySpoolSize is the length in bytes above which a received pack goes to disk.
	maxMemorySpoolSize = 4 << 20
)

// StreamError wraps an error of the stream given to Scan.
type StreamError struct{ Err error }

// Error implements error.
func (e *StreamError) Error() string { return "read pack: " + e.Err.Error() }

// Unwrap returns the error of the stream.
func (e *StreamError) Unwrap() error { return e.Err }

// spool is a reader that keeps a copy of what it reads: in memory, then in a file.
type spool struct {
	ctx    context.Context
	source io.Reader
	// path is empty if no copy is kept.
	path   string
	memory []byte
	file   *os.File
	length int64
	// err is the failure of the source or of the copy. It takes precedence over the parse error that it causes.
	err error
}

func (s *spool) Read(buffer []byte) (int, error) {
	if s.err = cmp.Or(s.err, s.ctx.Err()); s.err != nil {
		return 0, s.err
	}
	length, err := s.source.Read(buffer)
	if s.length += int64(length); s.length > MaxPackSize && s.path != "" {
		s.err = newFormatError(s.length, "pack exceeds the limit of %d bytes", int64(MaxPackSize))
	} else {
		s.err = s.write(buffer[:length])
	}
	if s.err != nil {
		return 0, s.err
	}
	if err != nil && !errors.Is(err, io.EOF) {
		s.err = &StreamError{Err: err}
	}
	return length, err
}

func (s *spool) write(data []byte) (err error) {
	if s.path == "" {
		return nil
	}
	if s.file == nil {
		if s.memory = append(s.memory, data...); len(s.memory) <= maxMemorySpoolSize {
			return nil
		}
		if s.file, err = os.OpenFile(s.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode); err != nil {
			return err
		}
		data, s.memory = s.memory, nil
	}
	_, err = s.file.Write(data)
	return err
}

// scanner holds the reusable state of Scan.
type scanner struct {
	spool    *spool
	buffered *bufio.Reader
	inflater inflater
	chunk    []byte
}

var scanners = freelist.New(func() *scanner {
	return &scanner{buffered: bufio.NewReaderSize(nil, ioBufferSize), chunk: make([]byte, ioBufferSize)}
})

// Scan reads one pack from stream, checks its framing and its checksum, and
// hashes the objects that are not deltas. An empty stream is an empty pack.
//
// A large pack is copied to the file pathStem+DataExtension, which the caller removes.
func Scan(ctx context.Context, stream io.Reader, pathStem string) (*Received, error) {
	return scanStream(ctx, stream, &Received{pathStem: pathStem})
}

// ScanAccepted is Scan for objects that a replica has accepted before. The pack may expand without limit, also in
// Resolve: a replica joins many pushes, and may encode them more compactly than their authors did.
func ScanAccepted(ctx context.Context, stream io.Reader, pathStem string) (*Received, error) {
	return scanStream(ctx, stream, &Received{pathStem: pathStem, isAccepted: true})
}

// scanEntries returns the length of the pack that source yields.
func (r *Received) scanEntries(source *spool) (int64, error) {
	scanner := scanners.Get()
	scanner.spool = source
	scanner.buffered.Reset(source)
	r.refChildren = make(map[oid.ID]entryNumber)
	length, err := scanner.scanPack(r)
	scanner.spool = nil
	scanner.buffered.Reset(nil)
	scanners.Put(scanner)
	if err != nil {
		return 0, cmp.Or(source.err, err)
	}
	return length, nil
}

func scanStream(ctx context.Context, stream io.Reader, received *Received) (_ *Received, err error) {
	copied := &spool{ctx: ctx, source: stream, path: received.pathStem + DataExtension}
	length, err := received.scanEntries(copied)
	received.source, received.isOnDisk = &mapping{data: copied.memory}, copied.file != nil
	if received.isOnDisk {
		if err = cmp.Or(err, copied.file.Close()); err == nil {
			received.source, err = mapFile(copied.path)
		}
	}
	if err != nil {
		return nil, err
	}
	if length == 0 {
		return received, nil
	}
	defer endAccess(received, beginAccess(), &err)
	received.data = received.source.data[:length]
	return received, verifyChecksum(ctx, received.data)
}

func (s *scanner) getOffset() int64 { return s.spool.length - int64(s.buffered.Buffered()) }

// scanPack returns the length of the pack.
func (s *scanner) scanPack(received *Received) (int64, error) {
	header, err := s.buffered.Peek(packHeaderLength)
	if len(header) == 0 && errors.Is(err, io.EOF) {
		return 0, nil
	}
	objectCount, err := parsePackHeader(header)
	if err != nil {
		return 0, err
	}
	if objectCount > MaxObjectCount && !received.isAccepted {
		return 0, newFormatError(0, "pack has %d objects; the limit is %d", objectCount, MaxObjectCount)
	}
	_, _ = s.buffered.Discard(packHeaderLength) // The bytes are buffered.
	for range objectCount {
		if err := s.scanEntry(received); err != nil {
			return 0, err
		}
	}
	if _, err := s.buffered.Discard(checksumLength); err != nil {
		return 0, newFormatError(s.getOffset(), "pack is truncated in its checksum")
	}
	return s.getOffset(), nil
}

func (s *scanner) scanEntry(received *Received) error {
	offset := s.getOffset()
	prefix, _ := s.buffered.Peek(maxEntryHeaderLength + zlibHeaderLength) // A short prefix fails to parse.
	header, err := parseEntryHeader(prefix, offset)
	if err != nil {
		return err
	}
	if err := checkGitCanRead(&header, prefix); err != nil {
		return err
	}
	_, _ = s.buffered.Discard(int(header.dataOffset - offset)) // The bytes are buffered.
	id, err := s.hashEntry(&header)
	if errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) {
		return newFormatError(offset, "entry is truncated before the %d bytes that it declares", header.size)
	} else if err != nil {
		return &FormatError{Offset: offset, Err: err}
	}

	var state entryState
	number := entryNumber(len(received.entries) + 1)
	switch header.entryType {
	case typeOffsetDelta:
		baseIndex, isFound := slices.BinarySearchFunc(received.entries, header.baseOffset,
			func(entry indexEntry, offset int64) int { return cmp.Compare(entry.offset, offset) })
		if !isFound {
			return newFormatError(offset, "no entry starts at the delta base offset %d", header.baseOffset)
		}
		base := &received.states[baseIndex]
		state.nextSibling, base.firstChild = base.firstChild, number
	case typeRefDelta:
		state.nextSibling, received.refChildren[header.baseID] = received.refChildren[header.baseID], number
	default:
		state.objectType = header.entryType
	}
	state.isDelta = header.isDelta()
	received.entries = append(received.entries, indexEntry{id: id, offset: offset})
	received.states = append(received.states, state)
	received.inflatedByteCount += header.size
	if !received.isAccepted && received.inflatedByteCount > getExpansionLimit(s.getOffset()) {
		return newExpansionError(offset, s.getOffset())
	}
	return nil
}

// checkGitCanRead refuses the encodings that this package decodes and Git does
// not. Entries are stored as they arrive, so one would fail every later clone.
// prefix is the start of the entry.
func checkGitCanRead(header *entryHeader, prefix []byte) error {
	_, sizeLength := binary.Uvarint(prefix)
	stream := prefix[header.dataOffset-header.offset:]
	switch {
	case sizeLength <= 0 || sizeLength > maxSizeLength:
		return newFormatError(header.offset, "entry size is padded to more than %d bytes", maxSizeLength)
	case header.isDelta() && header.size < delta.MinLength:
		return newFormatError(header.offset, "delta has %d bytes; the minimum is %d", header.size, delta.MinLength)
	case len(stream) >= zlibHeaderLength && stream[1]&presetDictionaryFlag != 0:
		return newFormatError(header.offset, "zlib stream needs a preset dictionary")
	}
	return nil
}

// hashEntry consumes the data of an entry and returns its ID, which is zero for a delta.
func (s *scanner) hashEntry(header *entryHeader) (oid.ID, error) {
	if err := s.inflater.reset(s.buffered); err != nil {
		return oid.Zero, err
	}
	var hasher object.Hasher
	if !header.isDelta() {
		hasher = object.NewHasher(header.entryType, header.size)
	}
	for remaining := header.size; remaining > 0; remaining -= int64(len(s.chunk)) {
		chunk := s.chunk[:min(remaining, int64(len(s.chunk)))]
		if _, err := io.ReadFull(s.inflater.decoder, chunk); err != nil {
			return oid.Zero, err
		}
		if !header.isDelta() {
			_, _ = hasher.Write(chunk) // A hash never fails.
		}
	}
	if err := s.inflater.expectEnd(); err != nil || header.isDelta() {
		return oid.Zero, err
	}
	return hasher.GetID()
}
