package history

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"
)

const formatVersion = 2

// Entry is one line of a history file. Exactly one field is set.
type Entry struct {
	Header    *Header    `json:"header,omitempty"`
	Operation *Operation `json:"operation,omitempty"`
	Probe     *Probe     `json:"probe,omitempty"`
	Profile   *Profile   `json:"profile,omitempty"`
	Stream    *Stream    `json:"stream,omitempty"`
	Event     *Event     `json:"event,omitempty"`
	Fault     *Fault     `json:"fault,omitempty"`
	Audit     *Audit     `json:"audit,omitempty"`
	Restore   *Restore   `json:"restore,omitempty"`
}

// Recorder streams a history to a file. It is safe for concurrent use.
type Recorder struct {
	origin time.Time
	file   *os.File

	mutex  sync.Mutex
	writer *bufio.Writer
}

// Create starts a history file. It sets header.Version and header.Origin.
func Create(path string, header Header) (*Recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	recorder := &Recorder{origin: time.Now(), file: file, writer: bufio.NewWriterSize(file, 1<<16)}
	header.Version, header.Origin = formatVersion, recorder.origin
	recorder.Add(Entry{Header: &header})
	return recorder, nil
}

// GetTime returns the current time.
func (r *Recorder) GetTime() Time { return time.Since(r.origin) }

// Add appends an entry. Close reports a failed write.
func (r *Recorder) Add(entry Entry) {
	line, _ := json.Marshal(entry) // Every field of Entry has an encoding.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, _ = r.writer.Write(append(line, '\n')) // A bufio.Writer keeps its first error for Flush.
}

// Close completes the file.
func (r *Recorder) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return errors.Join(r.writer.Flush(), r.file.Close())
}

// Read loads a history file.
func Read(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	var first Entry
	if err := decoder.Decode(&first); err != nil || first.Header == nil {
		return nil, fmt.Errorf("%s does not start with the header of a history", path)
	}
	if first.Header.Version != formatVersion {
		return nil, fmt.Errorf("%s has format version %d; this program reads version %d", path, first.Header.Version, formatVersion)
	}
	history := &History{Header: *first.Header}
	for lineNumber := 2; ; lineNumber++ {
		var entry Entry
		if err := decoder.Decode(&entry); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, lineNumber, err)
		}
		appendIfSet(&history.Operations, entry.Operation)
		appendIfSet(&history.Probes, entry.Probe)
		appendIfSet(&history.Streams, entry.Stream)
		appendIfSet(&history.Events, entry.Event)
		appendIfSet(&history.Faults, entry.Fault)
		appendIfSet(&history.Audits, entry.Audit)
		history.Restore = cmp.Or(entry.Restore, history.Restore)
	}
	slices.SortStableFunc(history.Operations, func(left, right *Operation) int { return cmp.Compare(left.End, right.End) })
	return history, nil
}

func appendIfSet[T any](values *[]*T, value *T) {
	if value != nil {
		*values = append(*values, value)
	}
}
