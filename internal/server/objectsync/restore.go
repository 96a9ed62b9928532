package objectsync

import (
	"context"
	"slices"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
)

// finishRestore ends a pending restore once every object of its backup is durable or lost, and so releases the backup.
// The replica that reads the backup does this, or the leader if that replica was removed.
func (s *Service) finishRestore(ctx context.Context) error {
	pending, err := s.LFS.ReadPendingRestore()
	before := s.Peers.GetCluster()
	if err != nil || pending.Replica == "" || !before.HasQuorum || !before.IsCaughtUp {
		return err
	}
	if isMember := peerset.FindMember(before.Members, pending.Replica).Name != ""; isMember && pending.Replica != s.name || !isMember && before.Leader != s.name {
		return nil
	}
	database, err := s.Peers.WaitForDatabase(ctx)
	if err != nil {
		return err
	}
	goal := majorityGoal{isCounted: isAnyMember, needsRestoring: true, handleLost: func(repository string, lost []blobstore.Object) error {
		s.logger.Error("the backup lacks a valid copy of LFS objects", "repository", repository, "count", len(lost), "first_oid", lost[0].ID)
		return markLostInBackup(ctx, database, repository, lost)
	}}
	if err := s.restoreMajority(ctx, goal); err != nil {
		return err
	}
	before = s.Peers.GetCluster()
	if err := s.prepareVoters(ctx, before.SelectVoters(isAnyMember), Removal{}); err != nil {
		return err
	}
	// A voter that has lost its disk since its copy has rejoined without the objects of the backup.
	if !slices.EqualFunc(before.Members, s.Peers.GetStatus().Members, func(earlier, later consensus.MemberStatus) bool {
		return earlier.Name == later.Name && (earlier.Role != consensus.RoleVoter || earlier.ContactID == later.ContactID)
	}) {
		return nil // The next run checks the copies again.
	}
	_, err = database.Update(ctx, func(txn *state.Txn) error {
		state.PendingRestoreKey.Delete(txn)
		return nil
	})
	if err == nil {
		s.logger.Info("the restore has finished, and no longer reads the backup", "directory", pending.Directory)
	}
	return err
}

// markLostInBackup makes the next backup verify its copies of those of lost that are still restoring.
func markLostInBackup(ctx context.Context, database *state.Database, repository string, lost []blobstore.Object) error {
	keys := state.RepositoryKeys(repository)
	_, err := database.Update(ctx, func(txn *state.Txn) error {
		for _, object := range lost {
			if keys.IsRestoring(txn, object.ID) {
				keys.LFSObject(object.ID).Put(txn, state.LFSObject{OID: object.ID, Size: object.Size, WasCorruptInBackup: true})
			}
		}
		return nil
	})
	return err
}
