package localstate

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/git/filekey"
)

// A view file is a log of batches. A batch is a line with a JSON array of
// records and a line with a Checkpoint. Applying changes reads only the last
// line and appends, so its cost does not depend on the number of locks.
const (
	// maxCheckpointSize is an upper bound on the length of a checkpoint line.
	maxCheckpointSize = 4096
	// minCompactionSize is the file size below which a log is never compacted.
	minCompactionSize = 1 << 20
)

// ErrCursorMoved reports that another process updated the view in the meantime.
var ErrCursorMoved = errors.New("the view's cursor has moved")

// Checkpoint is the position of a view in the feed.
type Checkpoint struct {
	Version int    `json:"version"`
	Cursor  string `json:"cursor"`
	// UpdatedAt is when the view was last known to be current, or zero if never.
	UpdatedAt time.Time `json:"updated_at"`
	// SnapshotSize is the length in bytes of the file's first line.
	SnapshotSize int64 `json:"snapshot_size"`
}

// View is the newest known record of each file in a scope.
type View struct {
	Checkpoint
	Records map[filekey.Key]api.Record
}

// Merge adds the records that are newer than the view's.
func (v *View) Merge(records []api.Record) {
	if v.Records == nil {
		v.Records = make(map[filekey.Key]api.Record, len(records))
	}
	for _, record := range records {
		key := filekey.FromPath(record.Path)
		if known, isKnown := v.Records[key]; !isKnown || record.Version >= known.Version {
			v.Records[key] = record
		}
	}
}

// getViewPath hashes the scope, whose name may not be a valid or distinct file name.
func (s *Store) getViewPath(scope string) string {
	digest := sha256.Sum256([]byte(scope))
	return filepath.Join(s.directory, fmt.Sprintf("view-%x.jsonl", digest[:12]))
}

// ReadView returns a scope's view as of its last complete batch.
func (s *Store) ReadView(scope string) (View, error) {
	var view View
	content, err := os.ReadFile(s.getViewPath(scope))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return view, err
	}
	for batch := range slices.Chunk(slices.Collect(bytes.Lines(content)), 2) {
		var records []api.Record
		var checkpoint Checkpoint
		if len(batch) < 2 || json.Unmarshal(batch[1], &checkpoint) != nil {
			break
		}
		if checkpoint.Version > formatVersion {
			return view, fmt.Errorf("%s: %w", s.getViewPath(scope), errNewerFormat)
		}
		if api.UnmarshalJSON(batch[0], &records) != nil {
			break
		}
		view.Merge(records)
		view.Checkpoint = checkpoint
	}
	return view, nil
}

// ReadCheckpoint returns where a scope's view resumes. A missing or torn file
// has no cursor, so that the view is downloaded again.
func (s *Store) ReadCheckpoint(scope string) (Checkpoint, error) {
	checkpoint, _, err := readLastLine(s.getViewPath(scope))
	return checkpoint, err
}

func readLastLine(path string) (checkpoint Checkpoint, fileSize int64, err error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return checkpoint, 0, nil
	}
	if err != nil {
		return checkpoint, 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return checkpoint, 0, err
	}
	tail := make([]byte, min(info.Size(), maxCheckpointSize))
	if _, err := file.ReadAt(tail, info.Size()-int64(len(tail))); err != nil {
		return checkpoint, 0, err
	}
	tail, isComplete := bytes.CutSuffix(tail, []byte("\n"))
	if isComplete && json.Unmarshal(tail[bytes.LastIndexByte(tail, '\n')+1:], &checkpoint) == nil {
		if checkpoint.Version > formatVersion {
			return Checkpoint{}, 0, fmt.Errorf("%s: %w", path, errNewerFormat)
		}
		return checkpoint, info.Size(), nil
	}
	return Checkpoint{}, 0, nil
}

// ApplyChanges stores the changes that followed fromCursor. currentAt is when
// they made the view current; if it is zero, the view keeps its age.
func (s *Store) ApplyChanges(scope, fromCursor string, changes api.Changes, currentAt time.Time) error {
	path := s.getViewPath(scope)
	return s.withFileLock(path, func() error {
		checkpoint, _, err := readLastLine(path)
		if err != nil {
			return err
		}
		if checkpoint.Cursor != fromCursor {
			return ErrCursorMoved
		}
		checkpoint.Version, checkpoint.Cursor = formatVersion, changes.Cursor
		if !currentAt.IsZero() {
			checkpoint.UpdatedAt = currentAt
		}
		if changes.Reset || fromCursor == "" {
			return writeSnapshot(path, changes.Records, checkpoint)
		}
		return appendBatch(path, changes.Records, checkpoint)
	})
}

// NeedsCompaction reports whether a view's log has outgrown its snapshot.
func (s *Store) NeedsCompaction(scope string) bool {
	checkpoint, fileSize, _ := readLastLine(s.getViewPath(scope)) // An unreadable file has size 0.
	return fileSize > 2*checkpoint.SnapshotSize+minCompactionSize
}

// CompactView rewrites a view as one batch if NeedsCompaction. That costs as
// much as reading the view.
func (s *Store) CompactView(scope string) error {
	if !s.NeedsCompaction(scope) {
		return nil
	}
	return s.withFileLock(s.getViewPath(scope), func() error {
		// The view ends before any corrupt batch, so the feed supplies that again.
		view, err := s.ReadView(scope)
		if err != nil {
			return err
		}
		return writeSnapshot(s.getViewPath(scope), slices.Collect(maps.Values(view.Records)), view.Checkpoint)
	})
}

func writeSnapshot(path string, records []api.Record, checkpoint Checkpoint) error {
	var content bytes.Buffer
	encoder := json.NewEncoder(&content)
	recordsError := writeRecords(&content, records)
	checkpoint.SnapshotSize = int64(content.Len())
	if err := errors.Join(recordsError, encoder.Encode(checkpoint)); err != nil {
		return err
	}
	return atomicfile.WriteFile(path, content.Bytes(), 0o666)
}

func writeRecords(writer io.Writer, records []api.Record) error {
	encoded, err := api.MarshalJSON(records)
	if err == nil {
		_, err = writer.Write(append(encoded, '\n'))
	}
	return err
}

// appendBatch does not sync, because a lost batch is downloaded again.
func appendBatch(path string, records []api.Record, checkpoint Checkpoint) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(file)
	if err := writeRecords(file, records); err != nil {
		return errors.Join(err, file.Close())
	}
	return errors.Join(encoder.Encode(checkpoint), file.Close())
}
