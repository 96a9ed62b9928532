package objectsync

import (
	"context"
	"fmt"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
)

// An object is awaited if a commit that was accepted without it refers to it. No later push gives it a record,
// and only recorded objects are repaired and backed up. So its upload succeeds only once it has the record, and
// RecordAwaitedLFS covers the copies that reach a store otherwise, as by an interrupted upload.

// selectAwaitedLFS returns those of objects that are awaited.
func (s *Service) selectAwaitedLFS(repository string, objects ...blobstore.Object) (awaited []blobstore.Object, err error) {
	err = s.config.State.Read(func(view *state.View) error {
		awaited = selectByIndex(objects, func(index int) bool {
			record, exists := state.RepositoryKeys(repository).AwaitedLFSObject(objects[index].ID).Get(view)
			return exists && record.Size == objects[index].Size
		})
		return nil
	})
	return awaited, err
}

// recordRecoveredLFS makes those of objects that are awaited durable, and gives them their records.
func (s *Service) recordRecoveredLFS(ctx context.Context, repository string, objects ...blobstore.Object) error {
	awaited, err := s.selectAwaitedLFS(repository, objects...)
	if err != nil || len(awaited) == 0 {
		return err
	}
	if !s.getStatus().HasQuorum {
		return errQuorumLost
	}
	database, err := s.waitForDatabase(ctx)
	if err != nil {
		return err
	}
	keys := state.RepositoryKeys(repository)
	_, err = database.Update(ctx, func(txn *state.Txn) error {
		missing, err := s.ConfirmLFS(ctx, repository, keys.GCEpoch().GetVersion(txn), awaited)
		if len(missing) > 0 {
			return fmt.Errorf("%w: LFS object %s has left its store", ErrUnavailable, missing[0].ID)
		}
		for _, object := range awaited {
			keys.LFSObject(object.ID).Put(txn, state.LFSObject{OID: object.ID, Size: object.Size})
			keys.AwaitedLFSObject(object.ID).Delete(txn)
		}
		return err
	})
	return err
}

// RecordAwaitedLFS records every awaited object that the local store has.
func (s *Service) RecordAwaitedLFS(ctx context.Context) error {
	ctx = consensus.WithBackground(ctx) // A scheduled backup calls this too.
	return s.forEachRepository(func(repository string) error {
		hasAwaited := false
		err := s.config.State.Read(func(view *state.View) error {
			hasAwaited = HasAwaitedLFS(view, repository)
			return nil
		})
		if err != nil || !hasAwaited {
			return err
		}
		var batch []blobstore.Object
		for stored, err := range s.config.LFS.List(ctx, repository) {
			if batch = append(batch, stored.Object); err == nil && len(batch) == lfsBatchSize {
				err, batch = s.recordRecoveredLFS(ctx, repository, batch...), nil
			}
			if err != nil {
				return err
			}
		}
		return s.recordRecoveredLFS(ctx, repository, batch...)
	})
}

// HasAwaitedLFS reports whether a repository has an awaited object.
func HasAwaitedLFS(view *state.View, repository string) bool {
	for range state.RepositoryKeys(repository).AwaitedLFSObjects().Scan(view) {
		return true
	}
	return false
}
