package lfsrecord

import (
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
)

// ReadPendingRestore returns the zero value if no restore is pending.
func (r *Reader) ReadPendingRestore() (pending state.PendingRestore, err error) {
	err = r.state.Read(func(view *state.View) error {
		pending, _ = state.PendingRestoreKey.Get(view)
		return nil
	})
	return pending, err
}

// FindRestoring returns state.RepositoryKeys.IsRestoring for each of objects.
func (r *Reader) FindRestoring(repository string, objects []blobstore.Object) (isRestoring []bool, err error) {
	isRestoring = make([]bool, len(objects))
	err = r.state.Read(func(view *state.View) error {
		if state.PendingRestoreKey.GetVersion(view) != 0 {
			for index, object := range objects {
				isRestoring[index] = state.RepositoryKeys(repository).IsRestoring(view, object.ID)
			}
		}
		return nil
	})
	return isRestoring, err
}

// ListUnprovenLFS returns the objects for which no record proves a majority: the unrecorded and the restoring ones.
func (r *Reader) ListUnprovenLFS(repository string, objects []blobstore.Object) (unproven []blobstore.Object, err error) {
	keys := state.RepositoryKeys(repository)
	err = r.state.Read(func(view *state.View) error {
		unproven = SelectByIndex(objects, func(index int) bool {
			record, exists := keys.LFSObject(objects[index].ID).Get(view)
			return !exists || record.Size != objects[index].Size || keys.IsRestoring(view, record.OID)
		})
		return nil
	})
	return unproven, err
}
