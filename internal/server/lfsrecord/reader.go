// Package lfsrecord reads what the replicated state records about LFS objects.
package lfsrecord

import (
	"iter"
	"slices"

	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
)

const (
	// UnknownSize is the size of an absent object, and matches any size in a query.
	UnknownSize = -1
	// BatchSize is the number of objects in one read of the state or one call to a peer.
	BatchSize = 2048
)

// Reader reads the records in the local state.
type Reader struct{ state *state.Store }

// NewReader returns a reader of store.
func NewReader(store *state.Store) *Reader { return &Reader{state: store} }

// ListUnrecordedLFS returns the objects that have no record with their size.
func (r *Reader) ListUnrecordedLFS(repository string, objects []blobstore.Object) ([]blobstore.Object, error) {
	recorded, err := r.ReadLFSRecords(repository, objects)
	return SelectByIndex(objects, func(index int) bool { return recorded[index] != objects[index] }), err
}

// SelectByIndex returns the values whose index isSelected accepts.
func SelectByIndex[T any](values []T, isSelected func(index int) bool) []T {
	var selected []T
	for index, value := range values {
		if isSelected(index) {
			selected = append(selected, value)
		}
	}
	return selected
}

// ReadLFSRecords returns objects with the sizes that their records have, or
// UnknownSize where there is no record.
func (r *Reader) ReadLFSRecords(repository string, objects []blobstore.Object) ([]blobstore.Object, error) {
	recorded := slices.Clone(objects)
	err := r.state.Read(func(view *state.View) error {
		for index, object := range objects {
			recorded[index].Size = UnknownSize
			if record, ok := state.RepositoryKeys(repository).LFSObject(object.ID).Get(view); ok {
				recorded[index].Size = record.Size
			}
		}
		return nil
	})
	return recorded, err
}

// An object is awaited if a commit that was accepted without it refers to it. No later push gives it a record,
// and only recorded objects are repaired and backed up. So its upload succeeds only once it has the record, and
// RecordAwaitedLFS covers the copies that reach a store otherwise, as by an interrupted upload.

// SelectAwaitedLFS returns those of objects that are awaited.
func (r *Reader) SelectAwaitedLFS(repository string, objects ...blobstore.Object) (awaited []blobstore.Object, err error) {
	err = r.state.Read(func(view *state.View) error {
		awaited = SelectByIndex(objects, func(index int) bool {
			record, exists := state.RepositoryKeys(repository).AwaitedLFSObject(objects[index].ID).Get(view)
			return exists && record.Size == objects[index].Size
		})
		return nil
	})
	return awaited, err
}

// HasAwaitedLFS reports whether a repository has an awaited object.
func HasAwaitedLFS(view *state.View, repository string) bool {
	for range state.RepositoryKeys(repository).AwaitedLFSObjects().Scan(view) {
		return true
	}
	return false
}

// HasAnyLFSRecord reports whether an accepted commit of some repository refers to an object.
func (r *Reader) HasAnyLFSRecord() (hasRecord bool, err error) {
	err = r.state.Read(func(view *state.View) error {
		for repository := range state.Repositories.Scan(view) {
			for range state.RepositoryKeys(repository.Name).LFSObjects().Scan(view) {
				hasRecord = true
				return nil
			}
		}
		return nil
	})
	return hasRecord, err
}

// ScanLFSRecords yields the objects that a repository's accepted commits refer
// to and whose ids are above after, in id order and in batches. Each batch comes from the state of its moment,
// so that a slow caller does not hold a view.
func (r *Reader) ScanLFSRecords(repository string, after blobstore.ID) iter.Seq2[[]blobstore.Object, error] {
	return func(yield func([]blobstore.Object, error) bool) {
		keys := state.RepositoryKeys(repository)
		for remaining := keys.LFSObjects().After(keys.LFSObject(after)); ; {
			var batch []blobstore.Object
			err := r.state.Read(func(view *state.View) error {
				for record := range remaining.Scan(view) {
					if batch = append(batch, blobstore.Object{ID: record.OID, Size: record.Size}); len(batch) == BatchSize {
						break
					}
				}
				return nil
			})
			if (err == nil && len(batch) == 0) || !yield(batch, err) || err != nil {
				return
			}
			remaining = remaining.After(keys.LFSObject(batch[len(batch)-1].ID))
		}
	}
}

// ReadGCEpoch returns the version of the repository's GCEpoch key.
func (r *Reader) ReadGCEpoch(repository string) (gcEpoch uint64, err error) {
	err = r.state.Read(func(view *state.View) error {
		gcEpoch = state.RepositoryKeys(repository).GCEpoch().GetVersion(view)
		return nil
	})
	return gcEpoch, err
}

// IsReferenced reports whether an accepted commit refers to an object, which it may have been accepted without.
func (r *Reader) IsReferenced(repository string, id blobstore.ID) (isReferenced bool, err error) {
	keys := state.RepositoryKeys(repository)
	err = r.state.Read(func(view *state.View) error {
		isReferenced = keys.LFSObject(id).GetVersion(view) != 0 || keys.AwaitedLFSObject(id).GetVersion(view) != 0
		return nil
	})
	return isReferenced, err
}

// Key identifies an LFS object across repositories.
type Key struct {
	Repository string
	ID         blobstore.ID
}
