// Package pushjournal stores the provisional pushes that a replica accepted
// while it had no majority.
//
// Each entry is one file, written atomically. An entry is durable when Append
// returns, and stays until Remove, across restarts. The journal is independent
// of the replica's member id and replicated state, and keeps the order of Append.
package pushjournal

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"causal.example/causal/internal/blobstore"
	"causal.example/causal/internal/durable"
	"causal.example/causal/internal/oid"
)

const entryFormat = 1

// Entry is one provisional push.
type Entry struct {
	// Format and Index are set by Append.
	Format int    `json:"format"`
	Index  uint64 `json:"index"`

	ID         string    `json:"id"`
	Repository string    `json:"repository"`
	User       string    `json:"user"`
	Time       time.Time `json:"time"`
	// Scope is the value of the push option "scope".
	Scope   string   `json:"scope,omitempty"`
	Updates []Update `json:"updates"`
	// LFSObjects may exist only in this replica's store.
	LFSObjects []blobstore.ID `json:"lfs_objects,omitempty"`
}

// Update is a fast-forward or the creation of a branch.
type Update struct {
	// Ref holds bytes because a ref name need not be UTF-8.
	Ref    []byte `json:"ref"`
	OldTip oid.ID `json:"old_tip"`
	NewTip oid.ID `json:"new_tip"`
	// BranchEpoch is 0 if the replicated state did not have the branch.
	BranchEpoch uint64 `json:"branch_epoch"`
}

// Journal is safe for concurrent use.
type Journal struct {
	directory string

	mutex   sync.Mutex
	entries []*Entry
}

// Open loads the journal in directory, which it creates if necessary.
func Open(directory string) (*Journal, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create push journal: %w", err)
	}
	files, err := os.ReadDir(directory) // sorted by name, and so by index
	if err != nil {
		return nil, fmt.Errorf("list push journal: %w", err)
	}
	journal := &Journal{directory: directory}
	for _, file := range files {
		if filepath.Ext(file.Name()) != ".json" {
			continue
		}
		entry, err := readEntry(filepath.Join(directory, file.Name()))
		if err != nil {
			return nil, err
		}
		journal.entries = append(journal.entries, entry)
	}
	return journal, durable.SyncPaths(filepath.Dir(directory))
}

func readEntry(path string) (*Entry, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read provisional push: %w", err)
	}
	var entry Entry
	if err := json.Unmarshal(content, &entry); err != nil {
		return nil, fmt.Errorf("provisional push %s is damaged; move it away to start without it: %w", path, err)
	}
	if entry.Format != entryFormat {
		return nil, fmt.Errorf("provisional push %s has format %d, and this causald reads %d; upgrade it", path, entry.Format, entryFormat)
	}
	return &entry, nil
}

// Append stores entry durably after all others.
func (j *Journal) Append(entry Entry) error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	entry.Format, entry.Index = entryFormat, 1
	if len(j.entries) > 0 {
		entry.Index = j.entries[len(j.entries)-1].Index + 1
	}
	content, err := json.Marshal(entry)
	if err == nil {
		err = renameio.WriteFile(j.getPath(&entry), content, 0o600, renameio.WithTempDir(j.directory))
	}
	if err == nil {
		err = durable.SyncPaths(j.directory)
	}
	if err != nil {
		return fmt.Errorf("store provisional push: %w", err)
	}
	j.entries = append(j.entries, &entry)
	return nil
}

// List returns the entries, oldest first. They must not be changed.
func (j *Journal) List() []*Entry {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return slices.Clone(j.entries)
}

// Remove deletes an entry that List returned.
func (j *Journal) Remove(entry *Entry) error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if err := os.Remove(j.getPath(entry)); err != nil {
		return fmt.Errorf("remove provisional push: %w", err)
	}
	j.entries = slices.DeleteFunc(j.entries, func(other *Entry) bool { return other == entry })
	return durable.SyncPaths(j.directory)
}

func (j *Journal) getPath(entry *Entry) string {
	return filepath.Join(j.directory, fmt.Sprintf("%020d-%s.json", entry.Index, entry.ID))
}
