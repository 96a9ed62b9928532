package lfspeer

import (
	"cmp"
	"context"
	"io"
	"slices"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/blobstore/blobcodec"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

const (
	// MinDeltaBytes is the size from which the search for a base costs less than it can save.
	MinDeltaBytes = 256 << 10
	// An upload of stock Git LFS names no base. That is among the heads of the uploader's first maxSearchedLockCount locks: of
	// the maxSampledCount nearest in size, the one whose first sampleBytes are most alike.
	maxSearchedLockCount = 2048
	maxSampledCount      = 8
	sampleBytes          = 1 << 20
)

// listLockedObjects returns the LFS objects at the heads of the files that user holds.
func (e *Endpoint) listLockedObjects(repository, user string) (objects []blobstore.Object, err error) {
	var pointerIDs []oid.ID
	err = e.state.Read(func(view *state.View) error {
		for held := range view.ScanLocks(repository, "", "") {
			if held.Lock.Holder == user && !held.Head.Content.IsZero() {
				pointerIDs = append(pointerIDs, held.Head.Content)
			}
			if len(pointerIDs) == maxSearchedLockCount {
				break
			}
		}
		return nil
	})
	if err != nil || len(pointerIDs) == 0 {
		return nil, err
	}
	git, err := e.git.OpenRepository(repository)
	if err != nil {
		return nil, err
	}
	for _, pointerID := range pointerIDs {
		class, err := git.ClassifyBlob(pointerID)
		if err != nil || class.Kind != gitstore.BlobLFSPointer {
			continue // It has not arrived yet, or is not in LFS.
		}
		if id, err := blobstore.ParseID(class.Pointer.OID); err == nil {
			objects = append(objects, blobstore.Object{ID: id, Size: class.Pointer.Size})
		}
	}
	return objects, nil
}

// chooseBase returns the likeliest base of the object that user uploads, which content yields, or zero.
func (e *Endpoint) chooseBase(ctx context.Context, repository, user string, object blobstore.Object, content io.Reader) blobstore.ID {
	candidates, err := e.listLockedObjects(repository, user)
	if err != nil {
		e.logger.Warn("cannot search for the base of an LFS upload", "oid", object.ID, "error", err)
	}
	getDistance := func(candidate blobstore.Object) int64 {
		return max(candidate.Size-object.Size, object.Size-candidate.Size)
	}
	// Reading a much larger base takes longer than sending the object.
	candidates = slices.DeleteFunc(candidates, func(candidate blobstore.Object) bool { return getDistance(candidate) > 3*object.Size })
	slices.SortStableFunc(candidates, func(first, second blobstore.Object) int {
		return cmp.Compare(getDistance(first), getDistance(second))
	})
	if len(candidates) == 0 {
		return blobstore.ID{}
	}
	sample := make([]byte, min(sampleBytes, object.Size))
	_, _ = io.ReadFull(content, sample) // The transfer reports a failure.
	best, bestSharedBytes := blobstore.ID{}, int64(-1)
	for _, candidate := range candidates[:min(len(candidates), maxSampledCount)] {
		base, size, err := e.blobs.Open(ctx, repository, candidate.ID)
		if err != nil {
			continue
		}
		sharedBytes := blobcodec.CountSharedBytes(blobcodec.Base{Content: base, Size: min(size, sampleBytes)}, sample)
		if _ = base.Close(); sharedBytes > bestSharedBytes {
			best, bestSharedBytes = candidate.ID, sharedBytes
		}
	}
	return best
}
