// Package objectnotes is the file in which object replication keeps its progress across restarts.
package objectnotes

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/renameio/v2"

	"causal.example/causal/internal/storage/blobstore"
)

const (
	// FileName is the name of the file in its directory.
	FileName     = "objectsync.json"
	notesVersion = 1
)

// Notes is what the service remembers across restarts. Losing it costs time, and hides a change of the LFS store.
type Notes struct {
	Version int `json:"version"`
	// StoreIDs maps a replica's name to the id of its LFS store.
	StoreIDs       map[string]string `json:"store_ids"`
	NextCollection time.Time         `json:"next_collection"`
	NextScrub      time.Time         `json:"next_scrub"`
	// LastBackupAt is when a backup through this replica last completed.
	LastBackupAt time.Time `json:"last_backup_at,omitzero"`
	// StoreLocation is the location of the local LFS store at the last start.
	StoreLocation string `json:"store_location"`
	// ReplacedStoreID is the id of the store that the local one has replaced, until that one is filled.
	ReplacedStoreID string `json:"replaced_store_id"`
	// InterimStoreIDs are those of the stores that were in use after that one. They may have accepted uploads.
	InterimStoreIDs []string `json:"interim_store_ids,omitempty"`
	// Generation is the last one that every object directory has stored.
	Generation uint64 `json:"generation"`
	// ScrubRepository and ScrubbedID are how far an unfinished scrub has come.
	ScrubRepository string       `json:"scrub_repository"`
	ScrubbedID      blobstore.ID `json:"scrubbed_id"`
}

// File holds the Notes in memory and on disk.
type File struct {
	Path        string
	logger      *slog.Logger
	updateMutex sync.Mutex
	current     atomic.Pointer[Notes]
	// isPending reports that the last write failed. It requires updateMutex.
	isPending bool
}

// Load reads the notes in directory, which it creates if it is missing.
func Load(directory string, logger *slog.Logger) (*File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file := &File{Path: filepath.Join(directory, FileName), logger: logger}
	data, err := os.ReadFile(file.Path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var loaded Notes
	isValid := json.Unmarshal(data, &loaded) == nil && loaded.StoreIDs != nil
	if loaded.Version > notesVersion {
		return nil, fmt.Errorf("%s has format version %d, but this program supports up to %d", file.Path, loaded.Version, notesVersion)
	}
	if !isValid {
		// Random first times keep the replicas from doing heavy work together.
		const minDelay, maxJitter = 24 * time.Hour, 7 * 24 * time.Hour
		loaded = Notes{
			Version: notesVersion, StoreIDs: map[string]string{},
			NextCollection: time.Now().Add(minDelay + rand.N(maxJitter)),
			NextScrub:      time.Now().Add(minDelay + rand.N(maxJitter)),
		}
	}
	file.current.Store(&loaded)
	return file, nil
}

// Get returns the notes, which must not be changed.
func (f *File) Get() *Notes { return f.current.Load() }

// Update applies edit to a copy of the notes and saves it. A failed write is logged, and left to SaveIfPending.
func (f *File) Update(edit func(*Notes)) {
	f.updateMutex.Lock()
	defer f.updateMutex.Unlock()
	next := *f.Get()
	next.StoreIDs = maps.Clone(next.StoreIDs)
	edit(&next)
	f.current.Store(&next)
	if err := f.save(); err != nil {
		f.logger.Warn("cannot save notes", "path", f.Path, "error", err)
	}
}

// SaveIfPending repeats a failed write. No later Update need come, because callers compare with Get first.
func (f *File) SaveIfPending() error {
	f.updateMutex.Lock()
	defer f.updateMutex.Unlock()
	if !f.isPending {
		return nil
	}
	return f.save()
}

// save requires updateMutex.
func (f *File) save() error {
	data, err := json.Marshal(f.Get())
	if err == nil {
		err = renameio.WriteFile(f.Path, data, 0o600)
	}
	f.isPending = err != nil
	return err
}
