// Package witness keeps a log's write count outside the log's volume.
//
// A rollback of a volume leaves no trace in its files. One of a running machine leaves the witness ahead of the log,
// and one of a whole machine needs a reboot, after which no witness is valid. So a witness needs no sync.
package witness

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
)

// formatVersion must change with the layout of content. A file of another version counts as absent.
const formatVersion = 3

// maxTrackedMemberIDs keeps content within one page.
const maxTrackedMemberIDs = 64

// Record describes the current log of one member id. The zero value is an absent witness.
type Record struct {
	MemberID uint64
	// The log's write count is from MinWriteCount to MaxWriteCount, which differ only during a write.
	// While the log is marked as a copy, MaxWriteCount is 0, so that no log is current.
	MinWriteCount, MaxWriteCount uint64
	// TrackedMemberIDs has, newest first, the member ids that started with a confirmation in their log's directory,
	// and those that such a start replaced, as after a recovery.
	TrackedMemberIDs [maxTrackedMemberIDs]uint64
}

// TrackMemberID adds a nonzero memberID to TrackedMemberIDs, and drops the oldest id if the array is full.
func (r *Record) TrackMemberID(memberID uint64) {
	if ids := r.TrackedMemberIDs[:]; memberID != 0 && !slices.Contains(ids, memberID) {
		copy(ids[1:], ids)
		ids[0] = memberID
	}
}

// IsAhead reports whether r proves that the log of memberID has had more than writeCount writes, or that the log
// of a new member id has replaced it.
func (r *Record) IsAhead(memberID, writeCount uint64) bool {
	if r.MemberID != memberID {
		return slices.Contains(r.TrackedMemberIDs[:], memberID) && r.MinWriteCount > 0
	}
	return r.MinWriteCount > writeCount
}

// IsCurrent reports whether r proves that the log of memberID ends at writeCount.
func (r *Record) IsCurrent(memberID, writeCount uint64) bool {
	return r.MemberID == memberID && r.MinWriteCount <= writeCount && writeCount <= r.MaxWriteCount
}

type header struct {
	Version    uint64
	BootIDHash [sha256.Size]byte
}

type content struct {
	Header header
	Record Record
}

func buildHeader() (header, error) {
	bootID, err := readBootID()
	if err != nil {
		return header{}, fmt.Errorf("read the boot id: %w", err)
	}
	return header{Version: formatVersion, BootIDHash: sha256.Sum256(bootID)}, nil
}

// Read returns the record at path, or the zero value unless it was written since the last boot.
func Read(path string) (Record, error) {
	expected, err := buildHeader()
	if err != nil {
		return Record{}, err
	}
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Record{}, err
	}
	var stored content
	if _, err := binary.Decode(data, binary.LittleEndian, &stored); err == nil && stored.Header == expected {
		return stored.Record, nil
	}
	return Record{}, nil
}

// File is a witness that is open for writing.
type File struct {
	file   *os.File
	header header
}

// Open creates the file at path if it is missing, and leaves its record unchanged.
func Open(path string) (*File, error) {
	current, err := buildHeader()
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	return &File{file: file, header: current}, nil
}

// Write replaces the record with one write within a page, which a kill cannot tear.
func (f *File) Write(record Record) error {
	data, err := binary.Append(nil, binary.LittleEndian, content{Header: f.header, Record: record})
	if err == nil {
		_, err = f.file.WriteAt(data, 0)
	}
	return err
}

// Close closes the file, which stays for the next start.
func (f *File) Close() error { return f.file.Close() }
