package lfssync

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/lfsfetch"
	"causal.example/causal/internal/server/lfslocal"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
)

const (
	pathFindLFS = "/objects/v1/lfs/find"
	// slowStatDuration is what a search allows for one lookup in a store, in addition to peerset.QueryTimeout.
	slowStatDuration = time.Second
)

// Locator finds the replicas that have copies of objects, and answers their searches.
type Locator struct {
	name     string
	blobs    blobstore.Store
	local    *lfslocal.Store
	stores   *lfslocal.Registry
	records  *lfsrecord.Reader
	repairer *Repairer
	peers    *peerset.Set
	jobs     *background.Runner
	logger   *slog.Logger

	sharedSearches singleflight.Group
}

// FindLFSRequest asks a replica which of Objects it has.
type FindLFSRequest struct {
	Repository string             `json:"repository"`
	Objects    []blobstore.Object `json:"objects"`
	// ShouldFetch makes the replica first copy the objects that it lacks.
	ShouldFetch bool `json:"should_fetch"`
	// ShouldVerify makes the replica hash its copies, and report one that fails as absent.
	ShouldVerify bool `json:"should_verify,omitempty"`
}

func (l *Locator) handleFindLFS(ctx context.Context, _ string, request FindLFSRequest) (lfslocal.Report, error) {
	storeID, err := l.blobs.GetID(ctx)
	if err != nil {
		return lfslocal.Report{}, err
	}
	if request.ShouldFetch {
		if err := l.repairer.FetchLFS(ctx, lfsfetch.PriorityUrgent, request.Repository, request.Objects); err != nil && ctx.Err() == nil {
			l.logger.Warn("cannot fetch the LFS objects of a push", "repository", request.Repository, "error", err)
		}
	}
	sizes, err := l.local.StatLocalLFS(ctx, request.Repository, request.Objects)
	if err == nil && request.ShouldVerify {
		err = l.verifyCopies(ctx, request, sizes)
	}
	return lfslocal.Report{StoreID: storeID, Sizes: sizes, VoterStoreIDs: l.stores.ListVoterStoreIDs()}, err
}

// verifyCopies sets the size of each object of request whose copy cannot be verified to UnknownSize.
func (l *Locator) verifyCopies(ctx context.Context, request FindLFSRequest, sizes []int64) error {
	var group errgroup.Group
	group.SetLimit(lfslocal.ParallelVerificationCount)
	for index, object := range request.Objects {
		group.Go(panics.Wrap(func() error {
			if ctx.Err() == nil && l.local.VerifyLocalLFS(ctx, request.Repository, object.ID) != nil {
				sizes[index] = lfsrecord.UnknownSize
			}
			return context.Cause(ctx)
		}))
	}
	return group.Wait()
}

// broadcastFindLFS sends request to peers and to this replica.
func (l *Locator) broadcastFindLFS(ctx context.Context, peers []peer.Address, request FindLFSRequest) <-chan peerset.Reply[lfslocal.Report] {
	addresses := append(slices.Clone(peers), peer.Address{Name: l.name})
	return peerset.Broadcast(l.peers, addresses, func(address peer.Address) (lfslocal.Report, error) { return l.findLFSAt(ctx, address, request) })
}

func (l *Locator) findLFSAt(ctx context.Context, address peer.Address, request FindLFSRequest) (found lfslocal.Report, err error) {
	if address.Name == l.name {
		found, err = l.handleFindLFS(ctx, address.Name, request)
	} else {
		found, err = peerset.Call[lfslocal.Report](ctx, l.peers, address, pathFindLFS, request)
	}
	if err != nil {
		return found, err
	}
	if len(found.Sizes) != len(request.Objects) {
		return found, fmt.Errorf("replica %s returned %d sizes for %d objects", address.Name, len(found.Sizes), len(request.Objects))
	}
	l.stores.RecordStoreIDs(address.Name, found)
	return found, nil
}

// lfsSearch is the result of LocateLFS.
type lfsSearch struct {
	// copies has the copies of each object in order of reply, so the nearest first.
	Copies [][]lfslocal.Copy
	// SilentNames are the members that may have further copies. An object without a copy is lost only if it is empty.
	SilentNames []string
}

func (l lfsSearch) holdsForAll(condition func([]lfslocal.Copy) bool) bool {
	return !slices.ContainsFunc(l.Copies, func(known []lfslocal.Copy) bool { return !condition(known) })
}

// LocateLFS asks the members for their copies until isEnough holds for every object, or each reachable one has
// replied. In the second case, the error is ErrUnavailable if too few voters answered to show that an object without
// a copy was never acknowledged. The result is valid with an error too.
func (l *Locator) LocateLFS(ctx context.Context, request FindLFSRequest, isEnough func([]lfslocal.Copy) bool) (lfsSearch, error) {
	search := lfsSearch{Copies: make([][]lfslocal.Copy, len(request.Objects))}
	if len(request.Objects) == 0 {
		return search, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	current, startTime := l.peers.GetCluster(), time.Now()
	peers := current.Peers
	if request.ShouldFetch {
		peers = current.ListVotingPeers()
	}
	replies, answers, voterCount := l.broadcastFindLFS(ctx, peers, request), peerset.Answers{}, 0
	shouldWait := func() bool {
		timeout := peerset.QueryTimeout
		switch {
		case request.ShouldFetch:
			return true
		case current.IsCaughtUp && !current.HasQuorum:
			return false
		case voterCount < current.GetMajoritySize() || !search.holdsForAll(hasAnyCopy):
			timeout += time.Duration(len(request.Objects)/lfslocal.ParallelStatCount) * slowStatDuration
		}
		return time.Since(startTime) < timeout && (voterCount < current.GetMajoritySize() || answers.AwaitsReachable(l.peers.GetStatus()))
	}
	for len(answers) <= len(peers) && ctx.Err() == nil {
		found, ok := background.ReceiveBefore(ctx, replies, time.After(peerset.StragglerTimeout))
		if !ok && !shouldWait() {
			break
		}
		if !ok {
			continue
		}
		if answers[found.Address.Name] = found.Err; found.Err != nil {
			continue
		}
		for index, size := range found.Output.Sizes {
			if size != lfsrecord.UnknownSize {
				search.Copies[index] = append(search.Copies[index], lfslocal.Copy{Address: found.Address, StoreID: found.Output.StoreID, Size: size})
			}
		}
		if search.holdsForAll(isEnough) {
			return search, nil
		}
		voterCount += current.CountVoters(found.Address.Name)
	}
	search.SilentNames = answers.ListSilent(current.Status)
	if voterCount < current.GetMajoritySize() || !answers.CoversEveryMajority(current) || ctx.Err() != nil {
		return search, l.peers.NewUnavailableError(ctx, answers.JoinErrors(), "%d of %d voters answered a search for LFS objects", voterCount, len(current.Voters))
	}
	return search, nil
}

func hasAnyCopy(copies []lfslocal.Copy) bool { return len(copies) > 0 }

// RefreshStoreIDs asks every member, and relies on each reply naming its store.
func (l *Locator) RefreshStoreIDs(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, peerset.QueryTimeout)
	defer cancel()
	background.Drain(l.broadcastFindLFS(ctx, l.peers.GetCluster().Peers, FindLFSRequest{}))
	return nil
}

// locateAnyCopy is locateOrRestore that ends at one copy of each object. Concurrent calls for the same objects, as when many
// machines fetch one commit, share a search. The result must not be changed.
func (l *Locator) locateAnyCopy(ctx context.Context, repository string, objects []blobstore.Object) (lfsSearch, error) {
	request, key := FindLFSRequest{Repository: repository, Objects: objects}, []byte(repository+"/")
	for _, object := range objects {
		key = binary.AppendVarint(append(key, object.ID[:]...), object.Size)
	}
	var isOwn atomic.Bool
	results := l.sharedSearches.DoChan(string(key), func() (search any, err error) {
		isOwn.Store(true)
		err = panics.Catch(func() (err error) {
			search, err = l.locateOrRestore(l.jobs.GetContext(), request, hasAnyCopy)
			return err
		})
		return search, err
	})
	result, ok := background.ReceiveBefore(ctx, results, nil)
	// A search that began before this call proves no absence: an upload may have ended since.
	if search, _ := result.Val.(lfsSearch); ok && len(search.Copies) == len(objects) && (isOwn.Load() || search.holdsForAll(hasAnyCopy)) {
		return search, result.Err
	}
	return l.locateOrRestore(ctx, request, hasAnyCopy)
}
