package objectsync

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
)

const pathPrepareRemoval = "/objects/v1/prepare-removal"

// majorityGoal describes the cluster in which restoreMajority makes objects durable.
type majorityGoal struct {
	// isCounted selects the voters.
	isCounted func(consensus.MemberStatus) bool
	// ignoresSilent skips an object that only a member that does not answer can have.
	ignoresSilent bool
	// lossError, unless it is nil, is the failure for an LFS object that every member lacks.
	lossError error
	// needsGitRoots makes a Git root that every member lacks a failure.
	needsGitRoots bool
}

func isAnyMember(consensus.MemberStatus) bool { return true }

// selectVoters returns the cluster whose voters are the members with that role that isCounted accepts.
func (c cluster) selectVoters(isCounted func(consensus.MemberStatus) bool) cluster {
	c.voters = map[string]bool{}
	for _, member := range c.Members {
		if member.Role == consensus.RoleVoter && isCounted(member) {
			c.voters[member.Name] = true
		}
	}
	return c
}

// CatchUp copies what a learner must have before it votes: all Git objects, and
// each LFS object that has too few copies without this replica. The remaining
// LFS objects follow in the background.
func (s *Service) CatchUp(ctx context.Context) error {
	if !s.getCluster().voters[s.config.Name] {
		// Without LFS objects to copy, nothing else would test the store of an added member.
		if _, err := s.config.LFS.GetID(ctx); err != nil {
			return err
		}
	}
	return s.rejoinCluster(ctx, majorityGoal{isCounted: isAnyMember})
}

// rejoinCluster is restoreMajority for a replica that may have lost objects.
func (s *Service) rejoinCluster(ctx context.Context, goal majorityGoal) error {
	if err := s.passReadBarrier(ctx); err != nil {
		return err
	}
	s.announceRejoin(ctx)
	defer s.lfsSweeps.notify()
	return s.restoreMajority(ctx, goal)
}

func (s *Service) passReadBarrier(ctx context.Context) error {
	database, err := s.waitForDatabase(ctx)
	if err != nil {
		return err
	}
	return database.ReadBarrier(ctx)
}

// restoreMajority succeeds once each object that local state names is here, is an LFS object that is durable
// without this replica, or is lost.
func (s *Service) restoreMajority(ctx context.Context, goal majorityGoal) error {
	return s.forEachRepository(func(name string) error {
		gitErr := s.repairGit(ctx, name)
		if goal.needsGitRoots && errors.Is(gitErr, gitstore.ErrMissingObject) {
			s.generation.lacksGitRoots.Store(true)
			gitErr = s.newOldGitDirectoryError()
		}
		return errors.Join(s.tolerateLoss(gitErr, goal.ignoresSilent), s.fetchUnderReplicatedLFS(ctx, name, goal))
	})
}

// fetchUnderReplicatedLFS fetches the absent objects that are not durable
// without this replica.
func (s *Service) fetchUnderReplicatedLFS(ctx context.Context, repository string, goal majorityGoal) error {
	var unlocatedErr error
	err := s.scanAbsentLFS(ctx, repository, func(absent []blobstore.Object) error {
		target := s.getCluster().selectVoters(goal.isCounted)
		isDurable := func(copies []lfsCopy) bool { return s.isDurable(target, copies) }
		// Fewer answers only make more objects needed, and search.silentNames has the members that gave none.
		search, _ := s.locateLFS(ctx, findLFSRequest{Repository: repository, Objects: absent}, isDurable)
		var needed []blobstore.Object
		var copies [][]lfsCopy
		for index, object := range absent {
			if !isDurable(search.copies[index]) {
				needed, copies = append(needed, object), append(copies, search.copies[index])
			}
		}
		unlocated, err := s.fetchLocatedLFS(ctx, repository, needed, copies)
		// By default, an object that nobody has must not keep the cluster from regaining a voter.
		switch {
		case len(unlocated) == 0:
		case len(search.silentNames) > 0 && !goal.ignoresSilent:
			unlocatedErr = &silentHolderError{"LFS object " + unlocated[0].ID.String(), search.silentNames}
		case goal.lossError != nil:
			unlocatedErr = fmt.Errorf("no replica has LFS object %s: %w", unlocated[0].ID, goal.lossError)
		}
		return err
	})
	return errors.Join(err, unlocatedErr)
}

// Removal is a planned removal of a member.
type Removal struct {
	Name string `json:"name"`
	// SkipsLost gives up the objects that only members that do not answer can have.
	SkipsLost bool `json:"skips_lost"`
}

// isRemaining omits the learners, which copy what they need before they vote.
func (r Removal) isRemaining(member consensus.MemberStatus) bool {
	return member.Name != r.Name && !member.IsLearner
}

// PrepareRemoval returns once the objects that were acknowledged before the call are durable on the voters
// that remain after removal. It has no timeout, because they may have to copy every object.
//
// An object that is acknowledged meanwhile loses at most one copy of a majority, which leaves more copies than
// the failures that the remaining voters survive.
func (s *Service) PrepareRemoval(ctx context.Context, removal Removal) error {
	target := s.getCluster().selectVoters(removal.isRemaining)
	isMember := slices.ContainsFunc(target.Members, func(member consensus.MemberStatus) bool { return member.Name == removal.Name })
	if !isMember || len(target.voters) == 0 {
		return nil // Consensus refuses this removal.
	}
	ctx, cancel := s.cancelOnClose(ctx)
	defer cancel()
	addresses := target.listVotingPeers()
	if target.voters[s.config.Name] {
		addresses = append(addresses, peer.Address{Name: s.config.Name})
	}
	// Each voter that succeeds has every object that is not durable without it, so a majority of them suffices.
	var prepared []lfsCopy
	var failures error
	for answer := range broadcast(s, addresses, func(address peer.Address) (string, error) {
		if address.Name == s.config.Name {
			return s.handlePrepareRemoval(ctx, address.Name, removal)
		}
		ctx, cancel := s.cancelOnPingFailure(ctx, address)
		defer cancel()
		return callPeer[string](ctx, s, address, pathPrepareRemoval, removal)
	}) {
		if answer.err != nil {
			failures = errors.Join(failures, fmt.Errorf("voter %s: %w", answer.address.Name, answer.err))
		} else {
			s.recordStoreID(answer.address.Name, answer.output)
			prepared = append(prepared, lfsCopy{address: answer.address, storeID: answer.output})
		}
		if s.isDurable(target, prepared) || removal.SkipsLost && s.isDurableInReachableStores(target, prepared) {
			return nil
		}
	}
	if removal.SkipsLost && !s.getCluster().voters[removal.Name] && ctx.Err() == nil {
		return nil // A read replica counts toward no majority.
	}
	return errors.Join(fmt.Errorf("%d of the %d remaining voters have the objects that need them", len(prepared), len(target.voters)), failures)
}

// isDurableInReachableStores is isDurable without the stores that only unreachable voters use. If the reachable
// voters share a store, the others could otherwise never be removed, since each is needed for the next one's removal.
func (s *Service) isDurableInReachableStores(target cluster, copies []lfsCopy) bool {
	reachable := s.getCluster().selectVoters(func(member consensus.MemberStatus) bool { return target.voters[member.Name] && member.IsReachable })
	return len(copies) >= target.getMajoritySize() && s.isDurable(reachable, copies)
}

// handlePrepareRemoval returns the id of the local store.
func (s *Service) handlePrepareRemoval(ctx context.Context, _ string, removal Removal) (string, error) {
	ctx, cancel := s.cancelOnClose(ctx)
	defer cancel()
	if err := s.passReadBarrier(ctx); err != nil {
		return "", err
	}
	if err := s.restoreMajority(ctx, majorityGoal{isCounted: removal.isRemaining, ignoresSilent: removal.SkipsLost}); err != nil {
		return "", err
	}
	return s.config.LFS.GetID(ctx)
}
