package objectsync

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"causal.example/causal/internal/storage/blobstore"
)

// Sizes that StatLFS returns for an object that it cannot offer.
const (
	// LostSize is that of a referenced object that no member has.
	LostSize = -2
	// UnavailableSize is that of an object that a replica without a majority cannot reach, and that the majority may have.
	UnavailableSize = -3
)

// StatLFS answers a download batch from the records, then from the stores. A
// size is -1 if the object has no record and no replica has it, or LostSize or UnavailableSize.
func (s *Service) StatLFS(ctx context.Context, repository string, ids []blobstore.ID) (sizes []int64, err error) {
	objects := make([]blobstore.Object, len(ids))
	for index, id := range ids {
		objects[index].ID = id
	}
	if objects, err = s.readLFSRecords(repository, objects); err != nil {
		return nil, err
	}
	if !s.getStatus().HasQuorum {
		return s.statReachableLFS(ctx, repository, objects), nil
	}
	unrecorded := selectByIndex(objects, func(index int) bool { return objects[index].Size == unknownSize })
	var copies [][]lfsCopy
	for batch := range slices.Chunk(unrecorded, lfsBatchSize) {
		located, err := s.locateLFS(ctx, findLFSRequest{Repository: repository, Objects: batch}, hasAnyCopy)
		if err != nil && !s.getStatus().HasQuorum {
			return s.statReachableLFS(ctx, repository, objects), nil
		}
		if err != nil {
			return nil, err
		}
		copies = append(copies, located.copies...)
	}
	sizes = make([]int64, len(ids))
	for index, object := range objects {
		if sizes[index] = object.Size; object.Size == unknownSize {
			if hasAnyCopy(copies[0]) {
				sizes[index] = copies[0][0].size
			}
			copies = copies[1:]
		}
	}
	isLost := s.findLostLFS(ctx, repository, selectByIndex(objects, func(index int) bool { return objects[index].Size != unknownSize }))
	for index, id := range ids {
		if isLost[id] {
			sizes[index] = LostSize
		}
	}
	return sizes, nil
}

// statReachableLFS is StatLFS for a replica without a majority. A record does not count,
// because git-lfs repeats a download that fails for over a minute, and an error in the batch is final.
func (s *Service) statReachableLFS(ctx context.Context, repository string, objects []blobstore.Object) (sizes []int64) {
	for batch := range slices.Chunk(objects, lfsBatchSize) {
		// locateLFS would give up on a slow local store, as on the unreachable peers.
		if local, err := s.statLocalLFS(ctx, repository, batch); err == nil && !slices.Contains(local, unknownSize) {
			sizes = append(sizes, local...)
			continue
		}
		// The error only says that too few voters have answered.
		located, _ := s.locateLFS(ctx, findLFSRequest{Repository: repository, Objects: batch}, hasAnyCopy)
		for index, copies := range located.copies {
			switch object := batch[index]; {
			case hasAnyCopy(copies):
				sizes = append(sizes, copies[0].size)
			case object.Size != unknownSize && s.restoreLocalCopy(ctx, repository, object.ID) == nil:
				sizes = append(sizes, object.Size)
			default:
				sizes = append(sizes, UnavailableSize)
			}
		}
	}
	return sizes
}

// findLostLFS returns those of recorded that every member reports as absent, since "git lfs prune" takes a
// download action for proof of a copy. After a failed search it returns none, and the download reports the cause.
func (s *Service) findLostLFS(ctx context.Context, repository string, recorded []blobstore.Object) map[blobstore.ID]bool {
	if !s.getStatus().HasQuorum {
		return nil
	}
	sizes, err := s.statLocalLFS(ctx, repository, recorded)
	if err != nil {
		return nil
	}
	absent := selectByIndex(recorded, func(index int) bool { return sizes[index] == unknownSize })
	search, err := s.locateLFS(ctx, findLFSRequest{Repository: repository, Objects: absent}, hasAnyCopy)
	if err != nil || len(search.silentNames) > 0 {
		return nil
	}
	isLost := map[blobstore.ID]bool{}
	for index, object := range absent {
		isLost[object.ID] = !hasAnyCopy(search.copies[index]) && s.restoreLocalCopy(ctx, repository, object.ID) != nil
	}
	return isLost
}

// ErrNoLFSCopy accompanies ErrUnavailable if every member answered, and none has a referenced object.
var ErrNoLFSCopy = errors.New("no reachable replica has LFS object")

// OpenLFS returns an object's content and size, or blobstore.ErrNotFound. If the
// local store lacks the object or is down, the content comes from the nearest
// peer that has it, and the local copy is repaired in the background.
func (s *Service) OpenLFS(ctx context.Context, repository string, id blobstore.ID) (io.ReadSeekCloser, int64, error) {
	if content, size, err := s.OpenStoredLFS(ctx, repository, id); err == nil {
		return content, size, nil
	}
	recorded, err := s.readLFSRecords(repository, []blobstore.Object{{ID: id}})
	if err != nil {
		return nil, 0, err
	}
	object := recorded[0]
	isRecorded := object.Size != unknownSize
	search, err := s.locateLFS(ctx, findLFSRequest{Repository: repository, Objects: recorded}, hasAnyCopy)
	switch copies := search.copies; {
	case hasAnyCopy(copies[0]) && copies[0][0].address.Name != s.config.Name:
		if isRecorded {
			s.enqueueLFSRepair(repository, object)
		}
		source := copies[0][0]
		content := blobstore.NewRangeReader(source.size, func(offset int64) (io.ReadCloser, error) {
			return s.openPeerLFS(ctx, source.address, repository, id, offset)
		})
		return peerContent{content, s.logger, id}, source.size, nil
	case hasAnyCopy(copies[0]), isRecorded && s.restoreLocalCopy(ctx, repository, id) == nil:
		return s.openLocalLFS(ctx, repository, id)
	case err != nil:
		return nil, 0, err
	case isRecorded && len(search.silentNames) > 0, slices.Contains(search.silentNames, s.config.Name):
		return nil, 0, &silentHolderError{"LFS object " + id.String(), search.silentNames}
	case isRecorded:
		return nil, 0, fmt.Errorf("%w: %w %s", ErrUnavailable, ErrNoLFSCopy, id)
	default:
		return nil, 0, fmt.Errorf("%w: %s", blobstore.ErrNotFound, id)
	}
}

// OpenStoredLFS is OpenLFS for this replica's own store. A truncated copy counts as absent.
func (s *Service) OpenStoredLFS(
	ctx context.Context, repository string, id blobstore.ID,
) (io.ReadSeekCloser, int64, error) {
	recorded, err := s.readLFSRecords(repository, []blobstore.Object{{ID: id}})
	if err != nil {
		return nil, 0, err
	}
	content, size, err := s.openLocalLFS(ctx, repository, id)
	if err == nil && recorded[0].Size != unknownSize && recorded[0].Size != size {
		_ = content.Close()
		return nil, 0, fmt.Errorf("%w: %s has %d of %d bytes", blobstore.ErrNotFound, id, size, recorded[0].Size)
	}
	return content, size, err
}

// peerContent is an object that is read from a peer. The peer may fail, or collect
// the object, at any time, which is ErrUnavailable and no fault of this replica.
type peerContent struct {
	io.ReadSeekCloser
	logger *slog.Logger
	id     blobstore.ID
}

func (c peerContent) Read(buffer []byte) (int, error) {
	byteCount, err := c.ReadSeekCloser.Read(buffer)
	if err == nil || err == io.EOF { //nolint:errorlint // An error that wraps io.EOF is a broken connection.
		return byteCount, err
	}
	// Clients see the text of ErrUnavailable, and err may name the peer's paths.
	c.logger.Warn("cannot read an LFS object from a peer", "oid", c.id, "error", err)
	return byteCount, fmt.Errorf("%w: a peer stopped serving LFS object %s", ErrUnavailable, c.id)
}

// openLocalLFS opens the local copy so that reading it also checks it. A corrupt
// copy fails that read and is replaced, so the client's retry succeeds.
func (s *Service) openLocalLFS(ctx context.Context, repository string, id blobstore.ID) (io.ReadSeekCloser, int64, error) {
	s.bulk.waitUntilStored(ctx, repository, id)
	content, size, err := s.config.LFS.Open(ctx, repository, id)
	if err != nil {
		return nil, 0, err
	}
	object := blobstore.Object{ID: id, Size: size}
	return blobstore.NewVerifyingReader(object, content, func() {
		if ctx.Err() == nil {
			s.startScrub(repository, object)
		}
	}), size, nil
}
