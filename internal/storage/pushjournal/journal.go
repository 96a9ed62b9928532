// Package pushjournal stores the provisional pushes that a replica accepted
// while it had no majority.
//
// Each entry is one directory, which appears and disappears atomically. It holds
// the description of the push and, as attachments, the objects that no other
// replica has, so the journal can move to an otherwise empty disk. An entry stays
// until Remove. The journal is independent of the replica's member id and replicated
// state, and keeps the order of Enqueue.
//
// Entries that are queued together become durable together, in two rounds of syncs.
// An entry may build on those before it, so it never becomes durable without them.
package pushjournal

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/durable"
)

// temporarySuffix marks the directory of an unfinished Enqueue or Remove.
const temporarySuffix = ".tmp"

// Entry is one provisional push.
type Entry struct {
	// Format and Index are set by Enqueue.
	Format int    `json:"format"`
	Index  uint64 `json:"index"`

	ID         string    `json:"id"`
	Repository string    `json:"repository"`
	User       string    `json:"user"`
	Time       time.Time `json:"time"`
	// TokenID is that of the token that authenticated the push. Entries of earlier releases have none.
	TokenID string `json:"token_id,omitempty"`
	// Scope is the value of the push option "scope".
	Scope   string   `json:"scope,omitempty"`
	Updates []Update `json:"updates"`
	// ScopeSequence is the sequence number of the state from which each NewBranchScope was inferred.
	// It is 0 if the push had the option "parent-scope".
	ScopeSequence uint64 `json:"scope_sequence,omitempty"`
	// LandedCommits are the arguments of the push option "land".
	LandedCommits []oid.ID `json:"landed_commits,omitempty"`
	// LFSObjects are referenced by neither the replicated state nor an earlier entry.
	LFSObjects []blobstore.Object `json:"lfs_objects,omitempty"`
}

// Update is a fast-forward or the creation of a branch.
type Update struct {
	// Ref holds bytes because a ref name need not be UTF-8.
	Ref    []byte `json:"ref"`
	OldTip oid.ID `json:"old_tip"`
	NewTip oid.ID `json:"new_tip"`
	// BranchEpoch is 0 if the replicated state did not have the branch.
	BranchEpoch uint64 `json:"branch_epoch"`
	// DeletionVersion is the version of the branch's last deletion or forced update that the replica knew of, or 0.
	DeletionVersion uint64 `json:"deletion_version,omitempty"`
	// BranchScope is the branch's scope in the replicated state, or "".
	BranchScope string `json:"branch_scope,omitempty"`
	// NewBranchScope is the planned scope of a branch that this entry or an earlier one creates, or "".
	NewBranchScope string `json:"new_branch_scope,omitempty"`
	// IsSubmit reports that NewTip is a submitted commit, or its merge into OldTip.
	IsSubmit bool `json:"is_submit,omitempty"`
	// SubmittedTip is the commit that the client submitted, or zero. NewTip's parents cannot tell, since a client can submit a merge.
	SubmittedTip oid.ID `json:"submitted_tip,omitzero"`
	// SubmittedCommits is set only in entries of releases that rebased submits. It has the original ids of the commits that NewTip adds.
	SubmittedCommits []oid.ID `json:"submitted_commits,omitempty"`
}

// Attachment is a file to store with an entry.
type Attachment struct {
	Name  string
	Write func(destination io.Writer) error
}

// Journal is safe for concurrent use.
type Journal struct {
	directory string
	// damage has an error for each entry that Open skipped.
	damage []error

	// enqueueMutex serializes Enqueue, and syncMutex the syncs and Remove. List takes neither.
	enqueueMutex, syncMutex sync.Mutex
	lastIndex               uint64

	mutex   sync.Mutex
	entries []*Entry
	queue   []*queuedEntry
	// generation counts the times that the queue was dropped.
	generation uint64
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
		path := filepath.Join(directory, file.Name())
		switch {
		case filepath.Ext(path) == temporarySuffix:
			err = os.RemoveAll(path)
		case file.IsDir():
			err = journal.loadEntry(path)
		}
		if err != nil {
			return nil, err
		}
	}
	return journal, durable.SyncPaths(directory, filepath.Dir(directory))
}

func (j *Journal) loadEntry(path string) error {
	entry, err := j.readEntry(path)
	if errors.Is(err, errDamaged) {
		j.damage = append(j.damage, err)
		return nil
	}
	if err == nil {
		j.entries, j.lastIndex = append(j.entries, entry), entry.Index
	}
	return err
}

// ListDamage describes the entries without an intact description, which stay on disk and are otherwise ignored.
func (j *Journal) ListDamage() []error { return j.damage }

// removeDirectories deletes those of paths that exist, each atomically, with one sync for all.
func (j *Journal) removeDirectories(paths ...string) error {
	for _, path := range paths {
		if err := os.Rename(path, path+temporarySuffix); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	if err := durable.SyncPaths(j.directory); err != nil {
		return err
	}
	for _, path := range paths {
		if err := os.RemoveAll(path + temporarySuffix); err != nil {
			return err
		}
	}
	return nil
}

// List returns the durable entries, oldest first. They must not be changed.
func (j *Journal) List() []*Entry {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return slices.Clone(j.entries)
}

// OpenAttachment opens a file that was appended with entry.
func (j *Journal) OpenAttachment(entry *Entry, name string) (io.ReadCloser, error) {
	return os.Open(filepath.Join(j.getPath(entry), name))
}

// Remove deletes entries that List returned. A crash may leave any of them.
func (j *Journal) Remove(entries ...*Entry) error {
	j.syncMutex.Lock()
	defer j.syncMutex.Unlock()
	paths, isRemoved := make([]string, len(entries)), map[*Entry]bool{}
	for index, entry := range entries {
		paths[index], isRemoved[entry] = j.getPath(entry), true
	}
	if err := j.removeDirectories(paths...); err != nil {
		return fmt.Errorf("remove provisional push: %w", err)
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.entries = slices.DeleteFunc(j.entries, func(entry *Entry) bool { return isRemoved[entry] })
	return nil
}

func (j *Journal) getPath(entry *Entry) string {
	return filepath.Join(j.directory, fmt.Sprintf("%020d-%s", entry.Index, entry.ID))
}
