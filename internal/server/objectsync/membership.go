package objectsync

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/lfsfetch"
	"causal.example/causal/internal/server/lfslocal"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/server/lfssync"
	"causal.example/causal/internal/server/objectnotes"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
)

func (s *Service) refreshObjectDirectories(ctx context.Context) error {
	if s.Directories.HasOldObjectDirectory() && s.Peers.GetStatus().HasQuorum {
		if err := s.rejoinCluster(ctx, majorityGoal{isCounted: isAnyMember, needsGitRoots: s.Directories.HasOldGitDirectory()}); err != nil {
			return err
		}
		if err := s.Directories.MarkRefilled(); err != nil {
			return err
		}
	}
	return s.Directories.RefreshGeneration()
}

const pathPrepareRemoval = "/objects/v1/prepare-removal"

// majorityGoal describes the cluster in which restoreMajority makes objects durable.
type majorityGoal struct {
	// isCounted selects the voters.
	isCounted func(consensus.MemberStatus) bool
	// ignoresSilent skips an object that only a member that does not answer can have.
	ignoresSilent bool
	// absentLearner, unless it is empty, counts as a member that does not answer, although searches omit it.
	absentLearner string
	// lossError, unless it is nil, is the failure for an LFS object that every member lacks.
	lossError error
	// needsGitRoots makes a Git root that every member lacks a failure.
	needsGitRoots bool
	// needsRestoring includes the objects that a pending restore has in its backup.
	needsRestoring bool
	// handleLost, unless it is nil, gets the LFS objects that every member lacks.
	handleLost func(repository string, lost []blobstore.Object) error
}

func isAnyMember(consensus.MemberStatus) bool { return true }

// CatchUp copies what a learner must have before it votes: all Git objects, and
// each LFS object that has too few copies without this replica. The remaining
// LFS objects follow in the background.
func (s *Service) CatchUp(ctx context.Context) error {
	if err := s.CheckRole(s.Peers.GetStatus()); err != nil {
		return err
	}
	if !s.Peers.GetCluster().Voters[s.name] {
		// Without LFS objects to copy, nothing else would test the store of an added member.
		if _, err := s.blobs.GetID(ctx); err != nil {
			return err
		}
	}
	return s.rejoinCluster(ctx, majorityGoal{isCounted: isAnyMember})
}

// rejoinCluster is restoreMajority for a replica that may have lost objects.
func (s *Service) rejoinCluster(ctx context.Context, goal majorityGoal) error {
	if err := s.Peers.PassReadBarrier(ctx); err != nil {
		return err
	}
	s.LFS.AnnounceRejoin(ctx)
	defer s.LFS.RequestSweep()
	return s.restoreMajority(ctx, goal)
}

// restoreMajority succeeds once each object that local state names is here, is an LFS object that is durable
// without this replica, or is lost.
func (s *Service) restoreMajority(ctx context.Context, goal majorityGoal) error {
	return s.state.ForEachRepository(func(name string) error {
		gitErr := s.Git.RepairGit(ctx, name)
		if goal.needsGitRoots && errors.Is(gitErr, gitstore.ErrMissingObject) {
			s.Directories.RecordLostGitRoots()
			gitErr = s.Directories.NewOldGitDirectoryError()
		}
		if missing, isMissing := errors.AsType[*gitstore.MissingObjectError](gitErr); isMissing && goal.absentLearner != "" {
			gitErr = &peerset.SilentHolderError{Object: "Git object " + missing.ID.String(), SilentNames: []string{goal.absentLearner}}
		}
		return errors.Join(s.Git.TolerateLoss(gitErr, goal.ignoresSilent), s.fetchUnderReplicatedLFS(ctx, name, goal))
	})
}

// fetchUnderReplicatedLFS fetches the absent objects that are not durable
// without this replica.
func (s *Service) fetchUnderReplicatedLFS(ctx context.Context, repository string, goal majorityGoal) error {
	var unlocatedErr error
	err := s.LFS.ScanAbsentLFS(ctx, repository, func(absent []blobstore.Object) error {
		isRestoring, err := s.LFS.FindRestoring(repository, absent)
		if err != nil {
			return err
		}
		absent = lfsrecord.SelectByIndex(absent, func(index int) bool { return goal.needsRestoring || !isRestoring[index] })
		target := s.Peers.GetCluster().SelectVoters(goal.isCounted)
		isDurable := func(copies []lfslocal.Copy) bool { return s.LFS.IsDurable(target, copies) }
		// Fewer answers only make more objects needed, and search.SilentNames has the members that gave none.
		search, _ := s.LFS.LocateLFS(ctx, lfssync.FindLFSRequest{Repository: repository, Objects: absent}, isDurable)
		var needed []blobstore.Object
		var copies [][]lfslocal.Copy
		for index, object := range absent {
			if !isDurable(search.Copies[index]) {
				needed, copies = append(needed, object), append(copies, search.Copies[index])
			}
		}
		unlocated, err := s.LFS.Fetcher.FetchLocated(ctx, lfsfetch.PriorityAtRisk, repository, needed, copies)
		if goal.absentLearner != "" {
			search.SilentNames = append(search.SilentNames, goal.absentLearner)
		}
		// By default, an object that nobody has must not keep the cluster from regaining a voter.
		switch {
		case len(unlocated) == 0:
		case len(search.SilentNames) > 0 && !goal.ignoresSilent:
			unlocatedErr = &peerset.SilentHolderError{Object: "LFS object " + unlocated[0].ID.String(), SilentNames: search.SilentNames}
		case goal.lossError != nil:
			unlocatedErr = fmt.Errorf("no replica has LFS object %s: %w", unlocated[0].ID, goal.lossError)
		case goal.handleLost != nil:
			err = errors.Join(err, goal.handleLost(repository, unlocated))
		}
		return err
	})
	return errors.Join(err, unlocatedErr)
}

// Removal is a planned removal of a member, or with an empty Name that of the backup of a pending restore.
type Removal struct {
	Name string `json:"name"`
	// SkipsLost gives up the objects that only members that do not answer can have.
	SkipsLost bool `json:"skips_lost"`
}

// isRemaining omits the learners, which copy what they need before they vote. That does not include what the backup has.
func (r Removal) isRemaining(member consensus.MemberStatus) bool {
	return r.Name == "" || member.Name != r.Name && !member.IsLearner
}

// PrepareRemoval returns once the objects that were acknowledged before the call are durable on the voters
// that remain after removal. It has no timeout, because they may have to copy every object.
//
// An object that is acknowledged meanwhile loses at most one copy of a majority, which leaves more copies than
// the failures that the remaining voters survive.
func (s *Service) PrepareRemoval(ctx context.Context, removal Removal) error {
	target := s.Peers.GetCluster().SelectVoters(removal.isRemaining)
	isMember := slices.ContainsFunc(target.Members, func(member consensus.MemberStatus) bool { return member.Name == removal.Name })
	if !isMember || len(target.Voters) == 0 {
		return nil // Consensus refuses this removal.
	}
	pending, err := s.LFS.ReadPendingRestore()
	if err != nil {
		return err
	}
	if pending.Replica == removal.Name && !removal.SkipsLost {
		return fmt.Errorf("replica %s is still copying LFS objects from the backup in %s", removal.Name, pending.Directory)
	}
	return s.prepareVoters(ctx, target, removal)
}

// prepareVoters has the voters of target copy what needs them, until those that have done so make an object durable.
func (s *Service) prepareVoters(ctx context.Context, target peerset.Cluster, removal Removal) error {
	ctx, cancel := s.jobs.CancelOnClose(ctx)
	defer cancel()
	addresses := target.ListVotingPeers()
	if target.Voters[s.name] {
		addresses = append(addresses, peer.Address{Name: s.name})
	}
	// Each voter that succeeds has every object that is not durable without it, so a majority of them suffices.
	var prepared []lfslocal.Copy
	var failures error
	for answer := range peerset.Broadcast(s.Peers, addresses, func(address peer.Address) (string, error) {
		if address.Name == s.name {
			return s.handlePrepareRemoval(ctx, address.Name, removal)
		}
		ctx, cancel := s.Peers.CancelOnPingFailure(ctx, address)
		defer cancel()
		return peerset.Call[string](ctx, s.Peers, address, pathPrepareRemoval, removal)
	}) {
		if answer.Err != nil {
			failures = errors.Join(failures, fmt.Errorf("voter %s: %w", answer.Address.Name, answer.Err))
		} else {
			s.LFS.RecordStoreID(answer.Address.Name, answer.Output)
			prepared = append(prepared, lfslocal.Copy{Address: answer.Address, StoreID: answer.Output})
		}
		if s.LFS.IsDurable(target, prepared) || removal.SkipsLost && s.isDurableInReachableStores(target, prepared) {
			return nil
		}
	}
	if removal.SkipsLost && !s.Peers.GetCluster().Voters[removal.Name] && ctx.Err() == nil {
		return nil // A read replica counts toward no majority.
	}
	return errors.Join(fmt.Errorf("%d of the %d remaining voters have the objects that need them", len(prepared), len(target.Voters)), failures)
}

// isDurableInReachableStores is IsDurable without the stores that only unreachable voters use. If the reachable
// voters share a store, the others could otherwise never be removed, since each is needed for the next one's removal.
func (s *Service) isDurableInReachableStores(target peerset.Cluster, copies []lfslocal.Copy) bool {
	reachable := s.Peers.GetCluster().SelectVoters(func(member consensus.MemberStatus) bool { return target.Voters[member.Name] && member.IsReachable })
	return len(copies) >= target.GetMajoritySize() && s.LFS.IsDurable(reachable, copies)
}

// handlePrepareRemoval returns the id of the local store.
func (s *Service) handlePrepareRemoval(ctx context.Context, _ string, removal Removal) (string, error) {
	ctx, cancel := s.jobs.CancelOnClose(ctx)
	defer cancel()
	if err := s.Peers.PassReadBarrier(ctx); err != nil {
		return "", err
	}
	pending, err := s.LFS.ReadPendingRestore()
	if err != nil {
		return "", err
	}
	goal := majorityGoal{isCounted: removal.isRemaining, ignoresSilent: removal.SkipsLost, needsRestoring: removal.Name == "" || removal.Name == pending.Replica}
	for _, member := range s.Peers.GetStatus().Members {
		// After a recovery, each survivor is a learner until it has joined.
		if member.Name == removal.Name && member.IsLearner && !member.IsReachable && !member.IsNew && member.Role != consensus.RoleCache {
			goal.absentLearner = member.Name
		}
	}
	if err := s.restoreMajority(ctx, goal); err != nil {
		return "", err
	}
	return s.blobs.GetID(ctx)
}

func (s *Service) fillNewStore(ctx context.Context) error {
	if !s.LFS.IsFillingStore(ctx) || !s.Peers.GetStatus().HasQuorum {
		return nil
	}
	storeID, err := s.blobs.GetID(ctx)
	if err != nil {
		return err
	}
	goal := majorityGoal{isCounted: isAnyMember}
	isUnreadable := func(otherID string) bool { return otherID != storeID && !s.LFS.IsPreviousStore(ctx, otherID) }
	if known := s.notes.Get(); isUnreadable(known.ReplacedStoreID) || slices.ContainsFunc(known.InterimStoreIDs, isUnreadable) {
		goal.lossError = fmt.Errorf("it may be in a store that this replica used before, or below a mount point: copy that store's objects to %s, "+
			"or if they are gone, stop the replica, delete %s and start it", s.blobs.GetLocation(), s.notes.Path)
	}
	if err := s.LFS.RefuseUnprovenDirectory(ctx); err != nil {
		return err
	}
	if err := s.rejoinCluster(ctx, goal); err != nil {
		return err
	}
	s.notes.Update(func(next *objectnotes.Notes) {
		if next.StoreIDs[s.name] == storeID {
			next.ReplacedStoreID, next.InterimStoreIDs = "", nil
		}
	})
	return nil
}
