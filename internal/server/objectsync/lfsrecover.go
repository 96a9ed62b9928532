package objectsync

import (
	"context"

	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
)

// recordRecoveredLFS gives an uploaded object its record if a commit that was
// accepted without it refers to it. No later push would, and only recorded
// objects are repaired and backed up.
func (s *Service) recordRecoveredLFS(ctx context.Context, repository string, object blobstore.Object) error {
	keys := state.RepositoryKeys(repository)
	record := state.LFSObject{OID: object.ID, Size: object.Size}
	var awaited state.LFSObject
	err := s.config.State.Read(func(view *state.View) error {
		awaited, _ = keys.AwaitedLFSObject(object.ID).Get(view)
		return nil
	})
	if err != nil || awaited != record {
		return err
	}
	database, err := s.waitForDatabase(ctx)
	if err != nil {
		return err
	}
	_, err = database.Update(ctx, func(txn *state.Txn) error {
		missing, err := s.ConfirmLFS(ctx, repository, keys.GCEpoch().GetVersion(txn), []blobstore.Object{object})
		if len(missing) == 0 {
			keys.LFSObject(object.ID).Put(txn, record)
			keys.AwaitedLFSObject(object.ID).Delete(txn)
		}
		return err
	})
	return err
}
