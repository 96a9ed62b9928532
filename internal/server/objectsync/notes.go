package objectsync

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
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
	notesFileName = "objectsync.json"
	notesVersion  = 1
)

// notes is what the service remembers across restarts. Losing it costs time, and hides a change of the LFS store.
type notes struct {
	Version int `json:"version"`
	// StoreIDs maps a replica's name to the id of its LFS store.
	StoreIDs       map[string]string `json:"store_ids"`
	NextCollection time.Time         `json:"next_collection"`
	NextScrub      time.Time         `json:"next_scrub"`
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

type notesFile struct {
	path        string
	updateMutex sync.Mutex
	current     atomic.Pointer[notes]
}

func loadNotesFile(directory string) (*notesFile, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file := &notesFile{path: filepath.Join(directory, notesFileName)}
	data, err := os.ReadFile(file.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var loaded notes
	isValid := json.Unmarshal(data, &loaded) == nil && loaded.StoreIDs != nil
	if loaded.Version > notesVersion {
		return nil, fmt.Errorf("%s has format version %d, but this program supports up to %d", file.path, loaded.Version, notesVersion)
	}
	if !isValid {
		// Random first times keep the replicas from doing heavy work together.
		loaded = notes{
			Version: notesVersion, StoreIDs: map[string]string{},
			NextCollection: time.Now().Add(DefaultGracePeriod + rand.N(collectionInterval)),
			NextScrub:      time.Now().Add(DefaultGracePeriod + rand.N(scrubInterval)),
		}
	}
	file.current.Store(&loaded)
	return file, nil
}

// get returns the notes, which must not be changed.
func (f *notesFile) get() *notes { return f.current.Load() }

func (s *Service) updateNotes(edit func(*notes)) {
	file := s.notes
	file.updateMutex.Lock()
	defer file.updateMutex.Unlock()
	next := *file.get()
	next.StoreIDs = maps.Clone(next.StoreIDs)
	edit(&next)
	file.current.Store(&next)
	data, err := json.Marshal(next)
	if err == nil {
		err = renameio.WriteFile(file.path, data, 0o600)
	}
	if err != nil {
		s.logger.Warn("cannot save notes", "path", file.path, "error", err)
	}
}
