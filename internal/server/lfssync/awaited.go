package lfssync

import (
	"cmp"
	"context"
	"fmt"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
)

// recordRecoveredLFS makes those of objects that are awaited durable, and gives them their records.
func (c *Confirmer) recordRecoveredLFS(ctx context.Context, repository string, objects ...blobstore.Object) error {
	awaited, err := c.records.SelectAwaitedLFS(repository, objects...)
	if err != nil {
		return err
	}
	return c.writeRecords(ctx, repository, awaited)
}

// recordUpload is recordRecoveredLFS that also renews the record of a restoring object. The backup may lack that object,
// and only a renewed record makes a replica that has lost its disk copy it before it votes.
func (c *Confirmer) recordUpload(ctx context.Context, repository string, object blobstore.Object) error {
	objects := []blobstore.Object{object}
	isRestoring, err := c.records.FindRestoring(repository, objects)
	if err != nil || !isRestoring[0] {
		return cmp.Or(err, c.recordRecoveredLFS(ctx, repository, object))
	}
	return c.writeRecords(ctx, repository, objects)
}

// writeRecords makes objects durable, and records them.
func (c *Confirmer) writeRecords(ctx context.Context, repository string, objects []blobstore.Object) error {
	if len(objects) == 0 {
		return nil
	}
	if !c.peers.GetStatus().HasQuorum {
		return peerset.ErrQuorumLost
	}
	database, err := c.peers.WaitForDatabase(ctx)
	if err != nil {
		return err
	}
	keys := state.RepositoryKeys(repository)
	_, err = database.Update(ctx, func(txn *state.Txn) error {
		missing, err := c.ConfirmLFS(ctx, repository, keys.GCEpoch().GetVersion(txn), objects)
		if len(missing) > 0 {
			return fmt.Errorf("%w: LFS object %s has left its store", peerset.ErrUnavailable, missing[0].ID)
		}
		for _, object := range objects {
			if _, isPurged := keys.FindTombstone(txn, object.ID); isPurged {
				continue
			}
			keys.LFSObject(object.ID).Put(txn, state.LFSObject{OID: object.ID, Size: object.Size})
			keys.AwaitedLFSObject(object.ID).Delete(txn)
		}
		return err
	})
	return err
}

// RecordAwaitedLFS records every awaited object that the local store has.
func (c *Confirmer) RecordAwaitedLFS(ctx context.Context) error {
	ctx = consensus.WithBackground(ctx) // A scheduled backup calls this too.
	return c.state.ForEachRepository(func(repository string) error {
		hasAwaited := false
		err := c.state.Read(func(view *state.View) error {
			hasAwaited = lfsrecord.HasAwaitedLFS(view, repository)
			return nil
		})
		if err != nil || !hasAwaited {
			return err
		}
		var batch []blobstore.Object
		for stored, err := range c.blobs.List(ctx, repository) {
			if batch = append(batch, stored.Object); err == nil && len(batch) == lfsrecord.BatchSize {
				err, batch = c.recordRecoveredLFS(ctx, repository, batch...), nil
			}
			if err != nil {
				return err
			}
		}
		return c.recordRecoveredLFS(ctx, repository, batch...)
	})
}
