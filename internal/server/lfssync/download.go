package lfssync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"causal.example/causal/internal/server/lfsfetch"
	"causal.example/causal/internal/server/lfslocal"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/server/lfswire"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
)

// Downloader answers clients' downloads, from a peer if the local store lacks the object.
type Downloader struct {
	name    string
	local   *lfslocal.Store
	records *lfsrecord.Reader
	locator *Locator
	fetcher *lfsfetch.Fetcher
	peers   *peerset.Set
}

// Sizes that StatLFS returns for an object that it cannot offer.
const (
	// LostSize is that of a referenced object that no member has.
	LostSize = -2
	// UnavailableSize is that of an object that a replica without a majority cannot reach, and that the majority may have.
	UnavailableSize = -3
	// UncopiedSize is that of an object that a pending restore cannot copy from the backup now.
	UncopiedSize = -4
	// PurgedSize is that of an object with a tombstone.
	PurgedSize = -5
)

// StatLFS answers a download batch from the records, then from the stores. A
// size is -1 if the object has no record and no replica has it, or one of the sizes above.
func (d *Downloader) StatLFS(ctx context.Context, repository string, ids []blobstore.ID) ([]int64, error) {
	sizes, err := d.statCopies(ctx, repository, ids)
	if slices.Contains(sizes, lfsrecord.UnknownSize) || slices.Contains(sizes, LostSize) {
		d.awaitTombstones(ctx)
	}
	for index := range sizes {
		if d.records.IsPurged(repository, ids[index]) {
			sizes[index] = PurgedSize
		}
	}
	return sizes, err
}

// awaitTombstones follows a search that found no copy. The peers may have deleted theirs for a purge that this replica
// has not applied yet. If the barrier fails, the search's result stands.
func (d *Downloader) awaitTombstones(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, peerset.QueryTimeout)
	defer cancel()
	_ = d.peers.PassReadBarrier(ctx)
}

// statCopies is StatLFS in which a purged object is unknown or lost.
func (d *Downloader) statCopies(ctx context.Context, repository string, ids []blobstore.ID) (sizes []int64, err error) {
	objects := make([]blobstore.Object, len(ids))
	for index, id := range ids {
		objects[index].ID = id
	}
	if objects, err = d.records.ReadLFSRecords(repository, objects); err != nil {
		return nil, err
	}
	if !d.peers.GetStatus().HasQuorum {
		return d.statReachableLFS(ctx, repository, objects), nil
	}
	unrecorded := lfsrecord.SelectByIndex(objects, func(index int) bool { return objects[index].Size == lfsrecord.UnknownSize })
	var copies [][]lfslocal.Copy
	for batch := range slices.Chunk(unrecorded, lfsrecord.BatchSize) {
		located, err := d.locator.LocateLFS(ctx, FindLFSRequest{Repository: repository, Objects: batch}, hasAnyCopy)
		if err != nil && !d.peers.GetStatus().HasQuorum {
			return d.statReachableLFS(ctx, repository, objects), nil
		}
		if err != nil {
			return nil, err
		}
		copies = append(copies, located.Copies...)
	}
	sizes = make([]int64, len(ids))
	for index, object := range objects {
		if sizes[index] = object.Size; object.Size == lfsrecord.UnknownSize {
			if hasAnyCopy(copies[0]) {
				sizes[index] = copies[0][0].Size
			}
			copies = copies[1:]
		}
	}
	unofferedSizes := d.findLostLFS(ctx, repository, lfsrecord.SelectByIndex(objects, func(index int) bool { return objects[index].Size != lfsrecord.UnknownSize }))
	for index, id := range ids {
		if size, isUnoffered := unofferedSizes[id]; isUnoffered {
			sizes[index] = size
		}
	}
	return sizes, nil
}

// statReachableLFS is StatLFS for a replica without a majority. A record does not count,
// because git-lfs repeats a download that fails for over a minute, and an error in the batch is final.
func (d *Downloader) statReachableLFS(ctx context.Context, repository string, objects []blobstore.Object) (sizes []int64) {
	for batch := range slices.Chunk(objects, lfsrecord.BatchSize) {
		// LocateLFS would give up on a slow local store, as on the unreachable peers.
		if local, err := d.local.StatLocalLFS(ctx, repository, batch); err == nil && !slices.Contains(local, lfsrecord.UnknownSize) {
			sizes = append(sizes, local...)
			continue
		}
		// The error only says that too few voters have answered.
		located, _ := d.locator.LocateLFS(ctx, FindLFSRequest{Repository: repository, Objects: batch}, hasAnyCopy)
		for index, copies := range located.Copies {
			switch object := batch[index]; {
			case hasAnyCopy(copies):
				sizes = append(sizes, copies[0].Size)
			case object.Size != lfsrecord.UnknownSize && d.local.RestoreLocalCopy(ctx, repository, object.ID) == nil:
				sizes = append(sizes, object.Size)
			default:
				sizes = append(sizes, UnavailableSize)
			}
		}
	}
	return sizes
}

// findLostLFS returns LostSize for those of recorded that every member reports as absent, since "git lfs prune" takes a
// download action for proof of a copy. After a failed search the download reports the cause, except that a restoring
// object has UncopiedSize: no store may ever have verified it.
func (d *Downloader) findLostLFS(ctx context.Context, repository string, recorded []blobstore.Object) map[blobstore.ID]int64 {
	// If the local store is down, its objects count as absent, and this replica as silent.
	sizes, _ := d.local.StatLocalLFS(ctx, repository, recorded)
	absent := lfsrecord.SelectByIndex(recorded, func(index int) bool {
		return sizes[index] == lfsrecord.UnknownSize && !d.fetcher.IsRunning(lfsrecord.Key{Repository: repository, ID: recorded[index].ID})
	})
	if len(absent) == 0 {
		return nil
	}
	isRestoring, _ := d.records.FindRestoring(repository, absent) // The download reports a state that fails.
	search, err := d.locator.locateAnyCopy(ctx, repository, absent)
	isConclusive, unofferedSizes := err == nil && len(search.SilentNames) == 0, map[blobstore.ID]int64{}
	for index, object := range absent {
		switch {
		case hasAnyCopy(search.Copies[index]):
		case isConclusive && d.local.RestoreLocalCopy(ctx, repository, object.ID) != nil:
			unofferedSizes[object.ID] = LostSize
		case !isConclusive && isRestoring[index]:
			unofferedSizes[object.ID] = UncopiedSize
		}
	}
	return unofferedSizes
}

// ErrNoLFSCopy accompanies ErrUnavailable if every member answered, and none has a referenced object.
var ErrNoLFSCopy = errors.New("no reachable replica has LFS object")

// OpenLFS is openAnyCopy with the refusal of a purged object, also if the purge comes during the call or a read.
func (d *Downloader) OpenLFS(ctx context.Context, repository string, id blobstore.ID) (io.ReadSeekCloser, int64, error) {
	if err := d.records.RefusePurged(repository, id); err != nil {
		return nil, 0, err
	}
	content, size, err := d.openAnyCopy(ctx, repository, id)
	if errors.Is(err, blobstore.ErrNotFound) || errors.Is(err, ErrNoLFSCopy) {
		d.awaitTombstones(ctx)
	}
	if err != nil {
		return nil, 0, cmp.Or(d.records.RefusePurged(repository, id), err)
	}
	if stored, isStored := content.(lfswire.StoredContent); isStored {
		stored.ReadSeekCloser = d.local.StopAtPurge(repository, id, stored.ReadSeekCloser)
		return stored, size, nil
	}
	return d.local.StopAtPurge(repository, id, content), size, nil
}

// openStoredCopy returns an lfswire.StoredContent.
func (d *Downloader) openStoredCopy(ctx context.Context, repository string, id blobstore.ID) (io.ReadSeekCloser, int64, error) {
	content, size, err := d.local.OpenStoredLFS(ctx, repository, id)
	if err != nil {
		return nil, 0, err
	}
	verify := func() error { return d.local.VerifyLocalLFS(ctx, repository, id) }
	return lfswire.StoredContent{ReadSeekCloser: content, Verify: verify}, size, nil
}

// openAnyCopy returns an object's content and size, or blobstore.ErrNotFound. If the
// local store lacks the object or is down, the content is that of its fetch from
// the nearest peer, and is verified only once its last byte has been read.
func (d *Downloader) openAnyCopy(ctx context.Context, repository string, id blobstore.ID) (io.ReadSeekCloser, int64, error) {
	if content, size, err := d.openStoredCopy(ctx, repository, id); err == nil {
		return content, size, nil
	}
	key := lfsrecord.Key{Repository: repository, ID: id}
	if content, size := d.fetcher.OpenRunning(ctx, key); content != nil {
		return content, size, nil
	}
	recorded, err := d.records.ReadLFSRecords(repository, []blobstore.Object{{ID: id}})
	if err != nil {
		return nil, 0, err
	}
	isRecorded := recorded[0].Size != lfsrecord.UnknownSize
	search, err := d.locator.locateAnyCopy(ctx, repository, recorded)
	switch copies := search.Copies[0]; {
	case hasAnyCopy(copies) && (copies[0].Address.Name != d.name || d.local.IsCache()):
		// A cache may evict the copy that it has just reported, and the fetch then takes it from a peer.
		return d.fetcher.OpenLocated(ctx, key, copies)
	case hasAnyCopy(copies), isRecorded && d.local.RestoreLocalCopy(ctx, repository, id) == nil:
		return d.openStoredCopy(ctx, repository, id)
	case err != nil:
		return nil, 0, err
	case isRecorded && len(search.SilentNames) > 0, slices.Contains(search.SilentNames, d.name):
		return nil, 0, &peerset.SilentHolderError{Object: "LFS object " + id.String(), SilentNames: search.SilentNames}
	case isRecorded:
		return nil, 0, fmt.Errorf("%w: %w %s", peerset.ErrUnavailable, ErrNoLFSCopy, id)
	default:
		return nil, 0, fmt.Errorf("%w: %s", blobstore.ErrNotFound, id)
	}
}
