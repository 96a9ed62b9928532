package lfssync

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/memcache"
	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/lfslocal"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
)

const pathRejoin = "/objects/v1/lfs/rejoin"

// Confirmer establishes that objects are durable before a push records them.
type Confirmer struct {
	name    string
	state   *state.Store
	blobs   blobstore.Store
	local   *lfslocal.Store
	stores  *lfslocal.Registry
	records *lfsrecord.Reader
	locator *Locator
	peers   *peerset.Set
	bulk    *bulkUploads

	confirmations memcache.Cache[lfsrecord.Key, confirmation]
	recentUploads recentUploads
	leases        memcache.Cache[lfsrecord.Key, time.Time]
}

const (
	// confirmationLifetime is how long a majority's statement that it has an
	// object is used without asking again.
	confirmationLifetime = 15 * time.Minute
	parallelBatchCount   = 10
)

// confirmation records that an object was durable during a GC epoch.
type confirmation struct {
	gcEpoch uint64
	copies  []lfslocal.Copy
	expiry  time.Time
	// members is the membership from before the copies were requested.
	members []consensus.MemberStatus
}

func (c *Confirmer) recordConfirmation(current peerset.Cluster, key lfsrecord.Key, gcEpoch uint64, copies []lfslocal.Copy) {
	c.confirmations.Set(key, confirmation{gcEpoch: gcEpoch, copies: copies, expiry: time.Now().Add(confirmationLifetime), members: current.Members})
}

// isConfirmed does not count the copy of a replica that is a learner, or has restarted
// or been unreachable since the confirmation, because it may have lost its disk.
func (c *Confirmer) isConfirmed(current peerset.Cluster, repository string, gcEpoch uint64, object blobstore.Object) bool {
	confirmed, ok := c.confirmations.GetIfPresent(lfsrecord.Key{Repository: repository, ID: object.ID})
	if !ok || confirmed.gcEpoch != gcEpoch || time.Now().After(confirmed.expiry) {
		return false
	}
	return c.stores.IsDurable(current, lfsrecord.SelectByIndex(confirmed.copies, func(index int) bool {
		stored := confirmed.copies[index]
		member, earlier := peerset.FindMember(current.Members, stored.Address.Name), peerset.FindMember(confirmed.members, stored.Address.Name)
		return stored.Size == object.Size && member.IsReachable && !member.IsLearner && member.ContactID == earlier.ContactID
	}))
}

type rejoinRequest struct {
	// StoreID is the id of the sender's LFS store, or "" if that is unknown.
	StoreID string `json:"store_id"`
}

// AnnounceRejoin tells the peers that this replica may have lost what it confirmed, and which store it has now.
// A failed call is ignored: a peer drops the confirmations of a replica that has restarted or been unreachable.
func (c *Confirmer) AnnounceRejoin(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, peerset.StragglerTimeout)
	defer cancel()
	background.Drain(peerset.Broadcast(c.peers, c.peers.GetCluster().Peers, func(address peer.Address) (struct{}, error) {
		return peerset.Call[struct{}](ctx, c.peers, address, pathRejoin, rejoinRequest{StoreID: c.stores.GetStoreID(c.name)})
	}))
}

func (c *Confirmer) handleRejoin(_ context.Context, sender string, request rejoinRequest) (struct{}, error) {
	c.confirmations.InvalidateAll()
	if request.StoreID != "" {
		c.stores.RecordStoreID(sender, request.StoreID)
	}
	return struct{}{}, nil
}

// ConfirmLFS makes objects durable on a majority, and returns those that no
// replica has with that size. It takes no trip for an object that has a record
// or was just uploaded through this replica.
//
// gcEpoch is the version of the repository's GCEpoch key. The caller reads it
// before the call, and commits the objects' records only if it is unchanged.
func (c *Confirmer) ConfirmLFS(ctx context.Context, repository string, gcEpoch uint64, objects []blobstore.Object) (missing []blobstore.Object, err error) {
	defer budget.Pause(ctx)()
	if objects, err = c.ListUnconfirmedLFS(repository, gcEpoch, objects); err != nil || len(objects) == 0 {
		return nil, err
	}
	if !c.peers.GetStatus().HasQuorum {
		return nil, peerset.ErrQuorumLost
	}
	ctx, cancel := c.peers.CancelOnQuorumLoss(ctx)
	defer cancel()
	c.bulk.waitUntilForwarded(ctx, repository, objects)
	batches := slices.Collect(slices.Chunk(objects, lfsrecord.BatchSize))
	missingByBatch := make([][]blobstore.Object, len(batches))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelBatchCount)
	for index, batch := range batches {
		if index > 0 && ctx.Err() != nil {
			group.Go(func() error { return context.Cause(ctx) })
			break
		}
		group.Go(panics.Wrap(func() (err error) {
			missingByBatch[index], err = c.confirmBatch(ctx, repository, gcEpoch, batch)
			return err
		}))
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(missingByBatch...), nil
}

// ListUnconfirmedLFS returns the objects for which ConfirmLFS would ask the peers.
func (c *Confirmer) ListUnconfirmedLFS(
	repository string, gcEpoch uint64, objects []blobstore.Object,
) ([]blobstore.Object, error) {
	current := c.peers.GetCluster()
	return c.records.ListUnprovenLFS(repository, lfsrecord.SelectByIndex(objects, func(index int) bool {
		return !c.isConfirmed(current, repository, gcEpoch, objects[index])
	}))
}

// confirmBatch counts copies, and then has the voters fetch the objects that
// have some but too few. If that fails it counts again, because a collection may have deleted those copies.
func (c *Confirmer) confirmBatch(ctx context.Context, repository string, gcEpoch uint64, objects []blobstore.Object) (missing []blobstore.Object, err error) {
	current := c.peers.GetCluster()
	isDurable := func(copies []lfslocal.Copy) bool { return c.stores.IsDurable(current, copies) }
	for _, shouldFetch := range []bool{false, true, false} {
		request := FindLFSRequest{Repository: repository, Objects: objects, ShouldFetch: shouldFetch}
		search, err := c.locator.locateOrRestore(ctx, request, isDurable)
		if err != nil {
			return nil, err
		}
		var underReplicated []blobstore.Object
		for index, object := range objects {
			switch copies := search.Copies[index]; {
			case isDurable(copies):
				c.recordConfirmation(current, lfsrecord.Key{Repository: repository, ID: object.ID}, gcEpoch, copies)
			case len(copies) == 0 && slices.Contains(search.SilentNames, c.name):
				// An upload at a cut-off replica is only in its own store.
				return nil, &peerset.SilentHolderError{Object: "LFS object " + object.ID.String(), SilentNames: search.SilentNames}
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
	return nil, fmt.Errorf("%w: %d LFS objects, such as %s, could not be copied to a majority of the stores", peerset.ErrUnavailable, len(objects), objects[0].ID)
}

// ConfirmLocalLFS is ConfirmLFS for a provisional push. It returns the objects
// that have no record and are not in the local store.
func (c *Confirmer) ConfirmLocalLFS(ctx context.Context, repository string, objects []blobstore.Object) (missing []blobstore.Object, err error) {
	if objects, err = c.records.ListUnrecordedLFS(repository, objects); err != nil {
		return nil, err
	}
	c.leaseLFS(repository, objects)
	return c.local.ListAbsentLFS(ctx, repository, objects)
}

// leaseLFS keeps garbage collection away from objects until a push has had time
// to record them. Take the lease before checking that they are present.
func (c *Confirmer) leaseLFS(repository string, objects []blobstore.Object) {
	expiry := time.Now().Add(confirmationLifetime)
	for _, object := range objects {
		c.leases.Set(lfsrecord.Key{Repository: repository, ID: object.ID}, expiry)
	}
}

// IsLeased reports whether a lease of leaseLFS still protects an object.
func (c *Confirmer) IsLeased(repository string, id blobstore.ID) bool {
	expiry, _ := c.leases.GetIfPresent(lfsrecord.Key{Repository: repository, ID: id})
	return time.Now().Before(expiry)
}

// SelectDurableLFS returns those of objects that an accepted commit references, and that enough stores have now.
// A record alone does not prove that. An object that is left out may still be on a replica that did not answer.
func (c *Confirmer) SelectDurableLFS(ctx context.Context, repository string, objects []blobstore.Object) ([]blobstore.Object, error) {
	records, err := c.records.ReadLFSRecords(repository, objects)
	if err != nil {
		return nil, err
	}
	current := c.peers.GetCluster()
	isDurable := func(copies []lfslocal.Copy) bool { return c.stores.IsDurable(current, copies) }
	var durable []blobstore.Object
	recorded := lfsrecord.SelectByIndex(objects, func(index int) bool { return records[index] == objects[index] })
	for batch := range slices.Chunk(recorded, lfsrecord.BatchSize) {
		search, err := c.locator.LocateLFS(ctx, FindLFSRequest{Repository: repository, Objects: batch}, isDurable)
		if err != nil {
			return nil, err
		}
		// Copies in two stores were verified separately, and repair each other. A single one is hashed first.
		unverified := map[peer.Address][]blobstore.Object{}
		for index, object := range batch {
			copies := slices.DeleteFunc(search.Copies[index], func(stored lfslocal.Copy) bool {
				return stored.Size != object.Size || !current.Voters[stored.Address.Name]
			})
			switch {
			case !isDurable(copies):
			case slices.ContainsFunc(copies, func(stored lfslocal.Copy) bool { return stored.StoreID != copies[0].StoreID }):
				durable = append(durable, object)
			default:
				unverified[copies[0].Address] = append(unverified[copies[0].Address], object)
			}
		}
		for address, stored := range unverified {
			report, err := c.locator.findLFSAt(ctx, address, FindLFSRequest{Repository: repository, Objects: stored, ShouldVerify: true})
			if err != nil {
				return nil, c.peers.NewUnavailableError(ctx, err, "replica %s did not verify its LFS objects", address.Name)
			}
			durable = append(durable, lfsrecord.SelectByIndex(stored, func(index int) bool { return report.Sizes[index] == stored[index].Size })...)
		}
	}
	return durable, nil
}
