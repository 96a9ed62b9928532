package objectsync

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/storage/blobstore"
)

const (
	// confirmationLifetime is how long a majority's statement that it has an
	// object is used without asking again.
	confirmationLifetime = 15 * time.Minute
	parallelBatchCount   = 10
)

// confirmation records that an object was durable during a GC epoch.
type confirmation struct {
	gcEpoch uint64
	copies  []lfsCopy
	expiry  time.Time
	// members is the membership from before the copies were requested.
	members []consensus.MemberStatus
}

func (s *Service) recordConfirmation(current cluster, key objectKey, gcEpoch uint64, copies []lfsCopy) {
	s.confirmations.Set(key, confirmation{gcEpoch: gcEpoch, copies: copies, expiry: time.Now().Add(confirmationLifetime), members: current.Members})
}

// isConfirmed does not count the copy of a replica that is a learner, or has restarted
// or been unreachable since the confirmation, because it may have lost its disk.
func (s *Service) isConfirmed(current cluster, repository string, gcEpoch uint64, object blobstore.Object) bool {
	confirmed, ok := s.confirmations.GetIfPresent(objectKey{repository, object.ID})
	if !ok || confirmed.gcEpoch != gcEpoch || time.Now().After(confirmed.expiry) {
		return false
	}
	return s.isDurable(current, selectByIndex(confirmed.copies, func(index int) bool {
		stored := confirmed.copies[index]
		member, earlier := findMember(current.Members, stored.address.Name), findMember(confirmed.members, stored.address.Name)
		return stored.size == object.Size && member.IsReachable && !member.IsLearner && member.ContactID == earlier.ContactID
	}))
}

// findMember returns the zero value if members has none called name.
func findMember(members []consensus.MemberStatus, name string) consensus.MemberStatus {
	if index := slices.IndexFunc(members, func(member consensus.MemberStatus) bool { return member.Name == name }); index >= 0 {
		return members[index]
	}
	return consensus.MemberStatus{}
}

type rejoinRequest struct {
	// StoreID is the id of the sender's LFS store, or "" if that is unknown.
	StoreID string `json:"store_id"`
}

// announceRejoin tells the peers that this replica may have lost what it confirmed, and which store it has now.
// A failed call is ignored: a peer drops the confirmations of a replica that has restarted or been unreachable.
func (s *Service) announceRejoin(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, stragglerTimeout)
	defer cancel()
	drain(broadcast(s, s.getCluster().peers, func(address peer.Address) (struct{}, error) {
		return callPeer[struct{}](ctx, s, address, pathRejoin, rejoinRequest{StoreID: s.storeIDs.get(s.config.Name)})
	}))
}

func (s *Service) handleRejoin(_ context.Context, sender string, request rejoinRequest) (struct{}, error) {
	s.confirmations.InvalidateAll()
	if request.StoreID != "" {
		s.recordStoreID(sender, request.StoreID)
	}
	return struct{}{}, nil
}

// ConfirmLFS makes objects durable on a majority, and returns those that no
// replica has with that size. It takes no trip for an object that has a record
// or was just uploaded through this replica.
//
// gcEpoch is the version of the repository's GCEpoch key. The caller reads it
// before the call, and commits the objects' records only if it is unchanged.
func (s *Service) ConfirmLFS(ctx context.Context, repository string, gcEpoch uint64, objects []blobstore.Object) (missing []blobstore.Object, err error) {
	defer budget.Pause(ctx)()
	if objects, err = s.ListUnconfirmedLFS(repository, gcEpoch, objects); err != nil || len(objects) == 0 {
		return nil, err
	}
	if !s.getStatus().HasQuorum {
		return nil, errQuorumLost
	}
	ctx, cancel := s.cancelOnQuorumLoss(ctx)
	defer cancel()
	s.bulk.waitUntilForwarded(ctx, repository, objects)
	batches := slices.Collect(slices.Chunk(objects, lfsBatchSize))
	missingByBatch := make([][]blobstore.Object, len(batches))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelBatchCount)
	for index, batch := range batches {
		if index > 0 && ctx.Err() != nil {
			group.Go(func() error { return context.Cause(ctx) })
			break
		}
		group.Go(panics.Wrap(func() (err error) {
			missingByBatch[index], err = s.confirmBatch(ctx, repository, gcEpoch, batch)
			return err
		}))
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(missingByBatch...), nil
}

// ListUnconfirmedLFS returns the objects for which ConfirmLFS would ask the peers.
func (s *Service) ListUnconfirmedLFS(
	repository string, gcEpoch uint64, objects []blobstore.Object,
) ([]blobstore.Object, error) {
	current := s.getCluster()
	return s.listUnrecordedLFS(repository, selectByIndex(objects, func(index int) bool {
		return !s.isConfirmed(current, repository, gcEpoch, objects[index])
	}))
}

// confirmBatch counts copies, and then has the voters fetch the objects that
// have some but too few.
func (s *Service) confirmBatch(ctx context.Context, repository string, gcEpoch uint64, objects []blobstore.Object) (missing []blobstore.Object, err error) {
	current := s.getCluster()
	isDurable := func(copies []lfsCopy) bool { return s.isDurable(current, copies) }
	for _, shouldFetch := range []bool{false, true} {
		request := findLFSRequest{Repository: repository, Objects: objects, ShouldFetch: shouldFetch}
		search, err := s.locateLFS(ctx, request, isDurable)
		if err != nil {
			return nil, err
		}
		var underReplicated []blobstore.Object
		for index, object := range objects {
			switch copies := search.copies[index]; {
			case isDurable(copies):
				s.recordConfirmation(current, objectKey{repository, object.ID}, gcEpoch, copies)
			case len(copies) == 0 && slices.Contains(search.silentNames, s.config.Name):
				// An upload at a cut-off replica is only in its own store.
				return nil, &silentHolderError{"LFS object " + object.ID.String(), search.silentNames}
			case !shouldFetch && len(copies) == 0:
				missing = append(missing, object)
			default:
				underReplicated = append(underReplicated, object)
			}
		}
		if objects = underReplicated; len(objects) == 0 {
			return missing, nil
		}
	}
	return nil, fmt.Errorf("%w: %d LFS objects, such as %s, could not be copied to a majority of the stores", ErrUnavailable, len(objects), objects[0].ID)
}

// ConfirmLocalLFS is ConfirmLFS for a provisional push. It returns the objects
// that have no record and are not in the local store.
func (s *Service) ConfirmLocalLFS(ctx context.Context, repository string, objects []blobstore.Object) (missing []blobstore.Object, err error) {
	if objects, err = s.listUnrecordedLFS(repository, objects); err != nil {
		return nil, err
	}
	s.leaseLFS(repository, objects)
	return s.listAbsentLFS(ctx, repository, objects)
}

func (s *Service) listUnrecordedLFS(repository string, objects []blobstore.Object) ([]blobstore.Object, error) {
	recorded, err := s.readLFSRecords(repository, objects)
	return selectByIndex(objects, func(index int) bool { return recorded[index] != objects[index] }), err
}

// leaseLFS keeps garbage collection away from objects until a push has had time
// to record them. Take the lease before checking that they are present.
func (s *Service) leaseLFS(repository string, objects []blobstore.Object) {
	expiry := time.Now().Add(confirmationLifetime)
	for _, object := range objects {
		s.leases.Set(objectKey{repository, object.ID}, expiry)
	}
}
