package gitsync

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/diskspace"
)

// The other offices go on pushing while this replica's disk has no room for their Git objects. It then leaves those
// objects to its peers, and names a peer that can answer the requests that need them.

const (
	pathConfirmGit = "/objects/v1/git/confirm"
	// packDropInterval is the time between attempts to drop the packs of the log that did not fit.
	packDropInterval = time.Second
)

var errOutboxDiskFull = fmt.Errorf("store the packs of recent pushes: %w", syscall.ENOSPC)

// FindSubstitute returns a reachable peer that has Git objects of a repository for which the local disk has no room.
func (r *Replicator) FindSubstitute(name string) (_ peer.Address, isFound bool) {
	repository, isOpen := r.catalog.repositories.Load(name)
	if !isOpen {
		return peer.Address{}, false
	}
	substitute := repository.(*gitRepository).substitute.Load()
	if substitute == nil {
		return peer.Address{}, false
	}
	status := r.peers.GetStatus()
	return *substitute, status.HasQuorum && slices.ContainsFunc(status.Members, func(member consensus.MemberStatus) bool {
		return member.Name == substitute.Name && member.IsReachable
	})
}

// TrySubstitutes calls send for substitute and, while that fails, once for each other reachable peer that has caught up.
// It returns the last peer and its error. The request of send must have no effect.
func (r *Replicator) TrySubstitutes(ctx context.Context, substitute peer.Address, send func(peer.Address) error) (peer.Address, error) {
	triedNames := []string{r.name}
	for {
		err := send(substitute)
		if err == nil || ctx.Err() != nil {
			return substitute, err
		}
		triedNames = append(triedNames, substitute.Name)
		status := r.peers.GetStatus()
		index := slices.IndexFunc(status.Members, func(member consensus.MemberStatus) bool {
			return member.IsReachable && !member.IsLearner && !slices.Contains(triedNames, member.Name)
		})
		if index < 0 {
			return substitute, err
		}
		substitute = peer.Address{Name: status.Members[index].Name, HostPort: status.Members[index].Address}
	}
}

// HasSpaceForPacks reports whether this replica has had room for a repository's pushes, and has room for another large one.
func (r *Replicator) HasSpaceForPacks(name string) bool {
	const largePackBytes = 16 << 20
	_, hasSubstitute := r.FindSubstitute(name)
	return !hasSubstitute && !diskspace.IsFull(diskspace.Check(r.directory, diskspace.Bulk, largePackBytes))
}

// dropUnstorablePacks keeps blocked packs from filling the disk through the outbox. It drops them once a majority
// has their objects without this replica. A repair fetches those when there is room.
func (r *Replicator) dropUnstorablePacks(ctx context.Context) error {
	return r.state.ForEachRepository(func(name string) error {
		if _, hasSubstitute := r.FindSubstitute(name); !hasSubstitute || !r.ingester.outbox.hasFailedPacks(name) {
			return nil
		}
		repository, err := r.catalog.openGitRepository(name)
		if err != nil {
			return err
		}
		roots, sequence, err := r.catalog.readRoots(name)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, peerset.QueryTimeout)
		defer cancel()
		request := gitRequest{Repository: name, Wants: repository.listAbsent(roots)}
		if err := r.callMajority(ctx, r.peers.GetCluster(), 0, pathConfirmGit, request); err != nil {
			return err
		}
		if err := r.ingester.retryFailedPacks(ctx, name, sequence); err != nil {
			return err
		}
		return r.ingester.TrimOutbox(ctx)
	})
}

// handleConfirmGit succeeds if this replica has the wants, which are committed, durably.
func (r *Replicator) handleConfirmGit(ctx context.Context, _ string, request gitRequest) (struct{}, error) {
	repository, err := r.catalog.openGitRepository(request.Repository)
	if err == nil {
		err = r.EnsureObjects(ctx, request.Repository, request.Wants...)
	}
	if err == nil {
		err = repository.confirmObjects(ctx, request.Wants)
	}
	return struct{}{}, err
}
