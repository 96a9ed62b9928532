package objectsync

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
)

const (
	// maxUploadLead is how many bytes a client may be ahead of the majority.
	// Without it, a fast client on a slow link would finish sending and then wait
	// in silence for longer than git-lfs does.
	maxUploadLead  = 16 << 20
	pacingInterval = time.Millisecond
	// maxLateForwardCount bounds the transfers to slow replicas that continue
	// after their upload was acknowledged. Repair replaces those over the limit.
	maxLateForwardCount = 256
)

// ListNeededUploads answers an upload batch: isNeeded[i] is true if the client
// must send objects[i]. It asks peers only about recorded objects that this
// replica lacks, so that a client can restore one that all replicas have lost.
func (s *Service) ListNeededUploads(ctx context.Context, repository string, objects []blobstore.Object) (isNeeded []bool, err error) {
	recorded, err := s.readLFSRecords(repository, objects)
	if err != nil {
		return nil, err
	}
	if err := s.checkLFSDirectory(ctx, repository, objects...); err != nil {
		return nil, err
	}
	// If the local store is down, its objects count as absent: peers can take the upload.
	sizes, err := s.statLocalLFS(ctx, repository, objects)
	if err != nil && !s.getStatus().HasQuorum {
		return nil, err
	}
	isNeeded = make([]bool, len(objects))
	var remoteIndexes []int
	var remote []blobstore.Object
	for index, object := range objects {
		switch isRecorded, isLocal := recorded[index] == object, sizes[index] != unknownSize; {
		case isRecorded && !isLocal:
			remoteIndexes, remote = append(remoteIndexes, index), append(remote, object)
		case !isRecorded && isLocal:
			s.leaseLFS(repository, objects[index:index+1])
			awaited, err := s.selectAwaitedLFS(repository, object)
			isNeeded[index] = err != nil || len(awaited) > 0
		case !isRecorded:
			isNeeded[index] = true
		}
	}
	if search, err := s.locateLFS(ctx, findLFSRequest{Repository: repository, Objects: remote}, hasAnyCopy); err == nil {
		for remoteIndex, index := range remoteIndexes {
			isNeeded[index] = !hasAnyCopy(search.copies[remoteIndex])
		}
	}
	return isNeeded, nil
}

// UploadLFS streams body to the local store and to the other voters at once. It
// returns when a majority has the object, which need not include this replica,
// or, while this replica is cut off, when the local store has it, unless it is awaited. Bytes that do
// not match object give blobstore.ErrInvalidContent. user is the uploader, whose
// locks suggest the base of a delta, or empty.
func (s *Service) UploadLFS(ctx context.Context, repository, user string, object blobstore.Object, body io.Reader) (err error) {
	defer func() {
		if err == nil {
			s.counters.uploadedBytes.Add(uint64(object.Size))
			err = s.recordRecoveredLFS(ctx, repository, object)
		}
	}()
	gcEpoch, err := s.readGCEpoch(repository)
	if err != nil {
		return err
	}
	key, current := objectKey{repository, object.ID}, s.getCluster()
	endTransfer, _ := s.beginTransfer(key)
	defer endTransfer()
	if !current.HasQuorum {
		return blobstore.PutObject(ctx, s.config.LFS, repository, object, body)
	}
	spool, err := s.config.LFS.CreateSpool(object)
	if err != nil {
		return err
	}
	defer spool.Close()
	upload := s.startUpload(current, repository, user, object, spool)
	defer upload.release()
	waitCtx, cancel := s.cancelOnQuorumLoss(ctx)
	defer cancel()

	localErr := s.config.LFS.Put(ctx, repository, spool, &pacedReader{ctx: waitCtx, upload: upload, body: body})
	if err := spool.GetError(); err != nil {
		return err
	}
	close(upload.stored)
	copies, err := upload.waitForMajority(waitCtx, current, localErr)
	switch {
	case err == nil:
		s.recordConfirmation(current, key, gcEpoch, copies)
		s.recentUploads.addObject(repository, user, object)
	case localErr == nil && !s.getStatus().HasQuorum:
		return nil
	}
	return err
}

func (s *Service) readGCEpoch(repository string) (gcEpoch uint64, err error) {
	err = s.config.State.Read(func(view *state.View) error {
		gcEpoch = state.RepositoryKeys(repository).GCEpoch().GetVersion(view)
		return nil
	})
	return gcEpoch, err
}

// upload is the forwarding of one client's upload to the other voters.
type upload struct {
	service *Service
	object  blobstore.Object
	// sentSizes has the progress of each peer, and is negative after its failure.
	sentSizes map[string]*atomic.Int64
	// neededPeerCount is the number of peers that complete a majority.
	neededPeerCount int
	stored          chan struct{} // closed when the local store has finished
	replies         <-chan reply[findLFSReply]
	pendingCount    int
	cancel          context.CancelFunc
}

func (s *Service) startUpload(current cluster, repository, user string, object blobstore.Object, spool *blobstore.Spool) *upload {
	ctx, cancel := context.WithCancel(s.ctx)
	peers := current.listVotingPeers()
	u := &upload{
		service: s, object: object, sentSizes: map[string]*atomic.Int64{}, stored: make(chan struct{}), cancel: cancel,
		neededPeerCount: current.getMajoritySize() - current.countVoters(s.config.Name), pendingCount: len(peers),
	}
	sharing, readers := s.storeIDs.listSharing(s.config.Name), map[string]io.ReadCloser{}
	delta, deltaReaders := &deltaUpload{service: s, repository: repository, user: user, object: object}, map[string]io.ReadCloser{}
	for _, address := range peers {
		u.sentSizes[address.Name], readers[address.Name] = new(atomic.Int64), spool.NewReader(ctx)
		if s.isDeltaWorthwhile(address.Name, object.Size) && !slices.Contains(sharing, address.Name) {
			deltaReaders[address.Name] = spool.NewReader(ctx)
		}
	}
	u.replies = broadcast(s, peers, func(address peer.Address) (findLFSReply, error) {
		defer readers[address.Name].Close()
		sentSize := u.sentSizes[address.Name]
		if slices.Contains(sharing, address.Name) {
			// The bytes reach this peer's store through the local one.
			sentSize.Store(math.MaxInt64)
			receiveBefore(ctx, u.stored, nil)
			found, err := s.findLFSAt(ctx, address, findLFSRequest{Repository: repository, Objects: []blobstore.Object{object}})
			if err != nil || found.Sizes[0] != unknownSize {
				return found, err
			}
		}
		if content := deltaReaders[address.Name]; content != nil {
			defer content.Close()
			if found, isSent := delta.sendTo(ctx, address, &countingReader{content, sentSize}); isSent {
				return found, nil
			}
			sentSize.Store(0)
		}
		found, err := s.sendLFS(ctx, address, repository, object, &countingReader{readers[address.Name], sentSize})
		if err != nil {
			sentSize.Store(math.MinInt64)
		}
		return found, err
	})
	return u
}

// waitForMajority returns the copies that make the object durable.
func (u *upload) waitForMajority(ctx context.Context, current cluster, localErr error) ([]lfsCopy, error) {
	s := u.service
	var copies []lfsCopy
	if localErr == nil {
		var storeID string
		if storeID, localErr = s.config.LFS.GetID(ctx); localErr == nil {
			s.recordStoreID(s.config.Name, storeID)
			copies = append(copies, lfsCopy{peer.Address{Name: s.config.Name}, storeID, u.object.Size})
		}
	}
	if localErr != nil {
		s.logger.Warn("the local store did not take an LFS upload", "oid", u.object.ID, "error", localErr)
	}
	failures := localErr
	for !s.isDurable(current, copies) {
		found, ok := receiveBefore(ctx, u.replies, nil)
		if !ok {
			return nil, s.newUnavailableError(ctx, failures, "%d of %d voters stored LFS object %s", len(copies), len(current.voters), u.object.ID)
		}
		u.pendingCount--
		if failures = errors.Join(failures, found.err); found.err == nil {
			copies = append(copies, lfsCopy{found.address, found.output.StoreID, u.object.Size})
		}
	}
	return copies, nil
}

// release lets the remaining transfers of a valid object finish in the background.
func (u *upload) release() {
	s := u.service
	select {
	case <-u.stored:
		if u.pendingCount > 0 && s.lateForwardSlots.TryAcquire(1) {
			s.spawn(func() {
				defer s.lateForwardSlots.Release(1)
				defer u.cancel()
				drain(u.replies)
			})
			return
		}
	default:
	}
	u.cancel()
}

// isAheadOfMajority reports whether the peers that can still complete a majority
// are more than maxUploadLead behind offset.
func (u *upload) isAheadOfMajority(offset int64) bool {
	liveCount, closeCount := 0, 0
	for _, sentSize := range u.sentSizes {
		if size := sentSize.Load(); size >= 0 {
			liveCount++
			if size >= offset-maxUploadLead {
				closeCount++
			}
		}
	}
	return closeCount < min(u.neededPeerCount, liveCount)
}

// pacedReader reads a client's body at the speed of the majority until ctx ends.
type pacedReader struct {
	ctx    context.Context
	upload *upload
	body   io.Reader
	offset int64
}

func (r *pacedReader) Read(buffer []byte) (int, error) {
	for r.ctx.Err() == nil && r.upload.isAheadOfMajority(r.offset) {
		time.Sleep(pacingInterval)
	}
	byteCount, err := r.body.Read(buffer)
	r.offset += int64(byteCount)
	return byteCount, err
}

type countingReader struct {
	source    io.Reader
	byteCount *atomic.Int64
}

func (r *countingReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	r.byteCount.Add(int64(byteCount))
	return byteCount, err
}
