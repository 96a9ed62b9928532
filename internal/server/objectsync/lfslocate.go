package objectsync

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
)

const (
	// unknownSize is the size of an absent object, and matches any size in a query.
	unknownSize = -1
	// lfsBatchSize is the number of objects in one call to a peer.
	lfsBatchSize = 2048
	// parallelStatCount hides the latency of an S3 store or a cold disk.
	parallelStatCount = 16
	// slowStatDuration is what a search allows for one lookup in a store, in addition to queryTimeout.
	slowStatDuration = time.Second
)

// lfsCopy is a replica's statement that it has an object durably.
type lfsCopy struct {
	address peer.Address
	storeID string
	size    int64
}

type findLFSRequest struct {
	Repository string             `json:"repository"`
	Objects    []blobstore.Object `json:"objects"`
	// ShouldFetch makes the replica first copy the objects that it lacks.
	ShouldFetch bool `json:"should_fetch"`
}

type findLFSReply struct {
	StoreID string  `json:"store_id"`
	Sizes   []int64 `json:"sizes"`
	// VoterStoreIDs maps a voter's name to the store id that it last reported to the sender.
	VoterStoreIDs map[string]string `json:"voter_store_ids,omitempty"`
}

func (s *Service) handleFindLFS(ctx context.Context, _ string, request findLFSRequest) (findLFSReply, error) {
	storeID, err := s.config.LFS.GetID(ctx)
	if err != nil {
		return findLFSReply{}, err
	}
	if request.ShouldFetch {
		if err := s.fetchLFS(ctx, request.Repository, request.Objects); err != nil && ctx.Err() == nil {
			s.logger.Warn("cannot fetch the LFS objects of a push", "repository", request.Repository, "error", err)
		}
	}
	sizes, err := s.statLocalLFS(ctx, request.Repository, request.Objects)
	return findLFSReply{StoreID: storeID, Sizes: sizes, VoterStoreIDs: s.listVoterStoreIDs()}, err
}

// statLocalLFS returns the size of each object in the local store, or
// unknownSize if it is absent or has another size than the one asked for.
func (s *Service) statLocalLFS(ctx context.Context, repository string, objects []blobstore.Object) ([]int64, error) {
	sizes := slices.Repeat([]int64{unknownSize}, len(objects))
	group, ctx := errgroup.WithContext(ctx)
	for first := range min(parallelStatCount, len(objects)) {
		group.Go(panics.Wrap(func() error {
			for index := first; index < len(objects); index += parallelStatCount {
				s.bulk.waitUntilStored(ctx, repository, objects[index].ID)
				info, err := s.config.LFS.Stat(ctx, repository, objects[index].ID)
				if err != nil && !errors.Is(err, blobstore.ErrNotFound) {
					return err
				}
				if err == nil && (objects[index].Size == unknownSize || objects[index].Size == info.Size) {
					sizes[index] = info.Size
				}
			}
			return nil
		}))
	}
	return sizes, group.Wait()
}

// listAbsentLFS returns the objects that the local store lacks.
func (s *Service) listAbsentLFS(ctx context.Context, repository string, objects []blobstore.Object) ([]blobstore.Object, error) {
	sizes, err := s.statLocalLFS(ctx, repository, objects)
	return selectByIndex(objects, func(index int) bool { return sizes[index] == unknownSize }), err
}

func selectByIndex[T any](values []T, isSelected func(index int) bool) []T {
	var selected []T
	for index, value := range values {
		if isSelected(index) {
			selected = append(selected, value)
		}
	}
	return selected
}

// readLFSRecords returns objects with the sizes that their records have, or
// unknownSize where there is no record.
func (s *Service) readLFSRecords(repository string, objects []blobstore.Object) ([]blobstore.Object, error) {
	recorded := slices.Clone(objects)
	err := s.config.State.Read(func(view *state.View) error {
		for index, object := range objects {
			recorded[index].Size = unknownSize
			if record, ok := state.RepositoryKeys(repository).LFSObject(object.ID).Get(view); ok {
				recorded[index].Size = record.Size
			}
		}
		return nil
	})
	return recorded, err
}

// broadcastFindLFS sends request to peers and to this replica.
func (s *Service) broadcastFindLFS(ctx context.Context, peers []peer.Address, request findLFSRequest) <-chan reply[findLFSReply] {
	addresses := append(slices.Clone(peers), peer.Address{Name: s.config.Name})
	return broadcast(s, addresses, func(address peer.Address) (findLFSReply, error) { return s.findLFSAt(ctx, address, request) })
}

func (s *Service) findLFSAt(ctx context.Context, address peer.Address, request findLFSRequest) (found findLFSReply, err error) {
	if address.Name == s.config.Name {
		found, err = s.handleFindLFS(ctx, address.Name, request)
	} else {
		found, err = callPeer[findLFSReply](ctx, s, address, pathFindLFS, request)
	}
	if err != nil {
		return found, err
	}
	if len(found.Sizes) != len(request.Objects) {
		return found, fmt.Errorf("replica %s returned %d sizes for %d objects", address.Name, len(found.Sizes), len(request.Objects))
	}
	s.recordStoreIDs(address.Name, found)
	return found, nil
}

// lfsSearch is the result of locateLFS.
type lfsSearch struct {
	// copies has the copies of each object in order of reply, so the nearest first.
	copies [][]lfsCopy
	// silentNames are the members that may have further copies. An object without a copy is lost only if it is empty.
	silentNames []string
}

func (l lfsSearch) holdsForAll(condition func([]lfsCopy) bool) bool {
	return !slices.ContainsFunc(l.copies, func(known []lfsCopy) bool { return !condition(known) })
}

// locateLFS asks the members for their copies until isEnough holds for every object, or each reachable one has
// replied. In the second case, the error is ErrUnavailable if too few voters answered to show that an object without
// a copy was never acknowledged. The result is valid with an error too.
func (s *Service) locateLFS(ctx context.Context, request findLFSRequest, isEnough func([]lfsCopy) bool) (lfsSearch, error) {
	search := lfsSearch{copies: make([][]lfsCopy, len(request.Objects))}
	if len(request.Objects) == 0 {
		return search, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	current, startTime := s.getCluster(), time.Now()
	peers := current.peers
	if request.ShouldFetch {
		peers = current.listVotingPeers()
	}
	replies, answers, voterCount := s.broadcastFindLFS(ctx, peers, request), answerSet{}, 0
	shouldWait := func() bool {
		timeout := queryTimeout
		switch {
		case request.ShouldFetch:
			return true
		case current.IsCaughtUp && !current.HasQuorum:
			return false
		case voterCount < current.getMajoritySize() || !search.holdsForAll(hasAnyCopy):
			timeout += time.Duration(len(request.Objects)/parallelStatCount) * slowStatDuration
		}
		return time.Since(startTime) < timeout && (voterCount < current.getMajoritySize() || answers.awaitsReachable(s.getStatus()))
	}
	for len(answers) <= len(peers) && ctx.Err() == nil {
		found, ok := receiveBefore(ctx, replies, time.After(stragglerTimeout))
		if !ok && !shouldWait() {
			break
		}
		if !ok {
			continue
		}
		if answers[found.address.Name] = found.err; found.err != nil {
			continue
		}
		for index, size := range found.output.Sizes {
			if size != unknownSize {
				search.copies[index] = append(search.copies[index], lfsCopy{found.address, found.output.StoreID, size})
			}
		}
		if search.holdsForAll(isEnough) {
			return search, nil
		}
		voterCount += current.countVoters(found.address.Name)
	}
	search.silentNames = answers.listSilent(current.Status)
	if voterCount < current.getMajoritySize() || !answers.coversEveryMajority(current) || ctx.Err() != nil {
		return search, s.newUnavailableError(ctx, answers.joinErrors(), "%d of %d voters answered a search for LFS objects", voterCount, len(current.voters))
	}
	return search, nil
}

func hasAnyCopy(copies []lfsCopy) bool { return len(copies) > 0 }

// receiveBefore returns the next value, or false if values is closed, ctx ends or timeout fires.
func receiveBefore[T any](ctx context.Context, values <-chan T, timeout <-chan time.Time) (value T, ok bool) {
	defer budget.Pause(ctx)()
	select {
	case value, ok = <-values:
	case <-timeout:
	case <-ctx.Done():
	}
	return value, ok
}
