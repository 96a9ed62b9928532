package maintenance

import (
	"context"
	"fmt"
	"slices"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/state"
)

// recordReply is one replica's result of lfssync.Confirmer.RecordAwaitedLFS.
type recordReply struct {
	// Name is empty if the replica has failed.
	Name string `json:"name"`
}

// RecordAwaitedLFS has each replica record the awaited LFS objects in its store, so that a verification or a backup
// includes them. It requires a majority of the voters, of which one has any upload that a majority has stored.
func (s *Service) RecordAwaitedLFS(ctx context.Context) error {
	hasAwaited := false
	err := s.config.Database.ReadCurrent(ctx, func(view *state.View) error {
		for repository := range state.Repositories.Scan(view) {
			hasAwaited = hasAwaited || lfsrecord.HasAwaitedLFS(view, repository.Name)
		}
		return nil
	})
	if err != nil || !hasAwaited {
		return err
	}
	replies := callMembers(ctx, s, pathRecordAwaited, struct{}{}, s.recordReplicaLFS, func(string, error) recordReply { return recordReply{} })
	var failedVoters []string
	voterCount := 0
	for _, member := range s.config.GetStatus().Members {
		// Every majority that has stored an upload includes a majority of the voters that are not new.
		if member.Role != consensus.RoleVoter || member.IsNew {
			continue
		}
		if voterCount++; !slices.Contains(replies, recordReply{member.Name}) {
			failedVoters = append(failedVoters, member.Name)
		}
	}
	if 2*len(failedVoters) >= voterCount {
		return fmt.Errorf("%w: replicas %v could not search their stores for LFS objects that were missing", peerset.ErrUnavailable, failedVoters)
	}
	return nil
}

func (s *Service) recordReplicaLFS(ctx context.Context, _ string, _ struct{}) (recordReply, error) {
	if err := s.config.Database.ReadBarrier(ctx); err != nil {
		return recordReply{}, err
	}
	return recordReply{s.config.GetStatus().Name}, s.config.Objects.LFS.RecordAwaitedLFS(ctx)
}
