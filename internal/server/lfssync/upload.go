package lfssync

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"causal.example/causal/api"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/lfslocal"
	"causal.example/causal/internal/server/lfspeer"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
)

// Uploader stores clients' uploads on a majority.
type Uploader struct {
	name      string
	blobs     blobstore.Store
	local     *lfslocal.Store
	stores    *lfslocal.Registry
	records   *lfsrecord.Reader
	endpoint  *lfspeer.Endpoint
	locator   *Locator
	confirmer *Confirmer
	peers     *peerset.Set
	jobs      *background.Runner
	logger    *slog.Logger

	// UploadedBytes counts the valid bytes that clients have sent to this replica.
	UploadedBytes atomic.Uint64

	lateForwardSlots *semaphore.Weighted
	groupPutSlots    *semaphore.Weighted
	bulk             *bulkUploads
}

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
func (u *Uploader) ListNeededUploads(ctx context.Context, repository string, objects []blobstore.Object) (isNeeded []bool, err error) {
	recorded, err := u.records.ReadLFSRecords(repository, objects)
	if err != nil {
		return nil, err
	}
	if err := u.local.CheckLFSDirectory(ctx, repository, objects...); err != nil {
		return nil, err
	}
	// If the local store is down, its objects count as absent: peers can take the upload.
	sizes, err := u.local.StatLocalLFS(ctx, repository, objects)
	if err != nil && !u.peers.GetStatus().HasQuorum {
		return nil, err
	}
	isNeeded = make([]bool, len(objects))
	var remoteIndexes []int
	var remote []blobstore.Object
	// A cached copy proves nothing. Without a majority it suffices for a provisional push, whose journal keeps it.
	current := u.peers.GetCluster()
	needsMajority := u.local.IsCache() && current.HasQuorum
	isEnough := func(copies []lfslocal.Copy) bool {
		if needsMajority {
			return u.stores.IsDurable(current, copies)
		}
		return slices.ContainsFunc(copies, func(stored lfslocal.Copy) bool { return !current.IsCache(stored.Address.Name) })
	}
	for index, object := range objects {
		switch isRecorded, isLocal := recorded[index] == object, sizes[index] != lfsrecord.UnknownSize; {
		case isRecorded && (!isLocal || needsMajority):
			remoteIndexes, remote = append(remoteIndexes, index), append(remote, object)
		case !isRecorded && isLocal:
			if !needsMajority {
				u.confirmer.leaseLFS(repository, objects[index:index+1])
			}
			awaited, err := u.records.SelectAwaitedLFS(repository, object)
			if isNeeded[index] = err != nil || len(awaited) > 0; needsMajority && !isNeeded[index] {
				remoteIndexes, remote = append(remoteIndexes, index), append(remote, object)
			}
		case !isRecorded:
			isNeeded[index] = true
		}
	}
	search, err := u.locator.locateOrRestore(ctx, FindLFSRequest{Repository: repository, Objects: remote}, isEnough)
	isConclusive := err == nil
	isRestoring, err := u.records.FindRestoring(repository, remote)
	for remoteIndex, index := range remoteIndexes {
		// If too few voters have answered, a record stands for the copies, unless it comes from a backup.
		isProven := recorded[index] == objects[index] && !isRestoring[remoteIndex]
		isNeeded[index] = !isEnough(search.Copies[remoteIndex]) && (isConclusive || !isProven)
	}
	// UploadLFS would refuse each one. A client repeats a refused transfer for seconds, but fails over from a refused batch.
	if u.local.IsCache() && !current.HasQuorum && slices.Contains(isNeeded, true) {
		return nil, api.Refusef(api.CodeNoQuorum, "This cache replica cannot reach a majority, so it takes no upload. Use another replica.")
	}
	return isNeeded, err
}

// UploadLFS streams body to the local store and to the other voters at once. It
// returns when a majority has the object, which need not include this replica,
// or, while this replica is cut off, when the local store has it, unless it is awaited or that
// store is a cache. Bytes that do not match object give blobstore.ErrInvalidContent. user is the uploader, whose
// locks suggest the base of a delta, or empty.
func (u *Uploader) UploadLFS(ctx context.Context, repository, user string, object blobstore.Object, body io.Reader) (err error) {
	defer func() {
		if err == nil {
			u.UploadedBytes.Add(uint64(object.Size))
			err = u.confirmer.recordUpload(ctx, repository, object)
		}
	}()
	gcEpoch, err := u.records.ReadGCEpoch(repository)
	if err != nil {
		return err
	}
	key, current := lfsrecord.Key{Repository: repository, ID: object.ID}, u.peers.GetCluster()
	endTransfer, _ := u.local.BeginTransfer(key)
	defer endTransfer()
	if !current.HasQuorum && u.local.IsCache() {
		return peerset.ErrQuorumLost
	}
	if !current.HasQuorum {
		return blobstore.PutObject(ctx, u.blobs, repository, object, body)
	}
	spool, err := u.blobs.CreateSpool(object)
	if err != nil {
		return err
	}
	defer spool.Close()
	upload := u.startUpload(current, repository, user, object, spool)
	defer upload.release()
	waitCtx, cancel := u.peers.CancelOnQuorumLoss(ctx)
	defer cancel()

	localErr := u.blobs.Put(ctx, repository, spool, &pacedReader{ctx: waitCtx, upload: upload, body: body})
	if err := spool.GetError(); err != nil {
		return err
	}
	close(upload.stored)
	copies, err := upload.waitForMajority(waitCtx, current, localErr)
	switch {
	case err == nil:
		u.confirmer.recordConfirmation(current, key, gcEpoch, copies)
		u.confirmer.recentUploads.addObject(repository, user, object)
	case localErr == nil && !u.peers.GetStatus().HasQuorum && !u.local.IsCache():
		return nil
	}
	return err
}

// upload is the forwarding of one client's upload to the other voters.
type upload struct {
	uploader *Uploader
	object   blobstore.Object
	// sentSizes has the progress of each peer, and is negative after its failure.
	sentSizes map[string]*atomic.Int64
	// neededPeerCount is the number of peers that complete a majority.
	neededPeerCount int
	stored          chan struct{} // closed when the local store has finished
	replies         <-chan peerset.Reply[lfslocal.Report]
	pendingCount    int
	cancel          context.CancelFunc
}

func (u *Uploader) startUpload(current peerset.Cluster, repository, user string, object blobstore.Object, spool *blobstore.Spool) *upload {
	ctx, cancel := context.WithCancel(u.jobs.GetContext())
	peers := current.ListVotingPeers()
	forwarding := &upload{
		uploader: u, object: object, sentSizes: map[string]*atomic.Int64{}, stored: make(chan struct{}), cancel: cancel,
		neededPeerCount: current.GetMajoritySize() - current.CountVoters(u.name), pendingCount: len(peers),
	}
	sharing, readers := u.stores.ListSharing(u.name), map[string]io.ReadSeekCloser{}
	forward := u.endpoint.NewForward(repository, user, object)
	for _, address := range peers {
		forwarding.sentSizes[address.Name], readers[address.Name] = new(atomic.Int64), spool.NewReader(ctx)
	}
	forwarding.replies = peerset.Broadcast(u.peers, peers, func(address peer.Address) (lfslocal.Report, error) {
		defer readers[address.Name].Close()
		sentSize := forwarding.sentSizes[address.Name]
		if slices.Contains(sharing, address.Name) {
			// The bytes reach this peer's store through the local one.
			sentSize.Store(math.MaxInt64)
			background.ReceiveBefore(ctx, forwarding.stored, nil)
			found, err := u.locator.findLFSAt(ctx, address, FindLFSRequest{Repository: repository, Objects: []blobstore.Object{object}})
			if err != nil || found.Sizes[0] != lfsrecord.UnknownSize {
				return found, err
			}
			sentSize.Store(0)
		}
		found, err := forward.SendTo(ctx, address, trackedReader{readers[address.Name], sentSize})
		if err != nil {
			sentSize.Store(math.MinInt64)
		}
		return found, err
	})
	return forwarding
}

// waitForMajority returns the copies that make the object durable.
func (u *upload) waitForMajority(ctx context.Context, current peerset.Cluster, localErr error) ([]lfslocal.Copy, error) {
	s := u.uploader
	var copies []lfslocal.Copy
	if localErr == nil {
		var storeID string
		if storeID, localErr = s.blobs.GetID(ctx); localErr == nil {
			s.stores.RecordStoreID(s.name, storeID)
			copies = append(copies, lfslocal.Copy{Address: peer.Address{Name: s.name}, StoreID: storeID, Size: u.object.Size})
		}
	}
	if localErr != nil {
		s.logger.Warn("the local store did not take an LFS upload", "oid", u.object.ID, "error", localErr)
	}
	failures := localErr
	for !s.stores.IsDurable(current, copies) {
		found, ok := background.ReceiveBefore(ctx, u.replies, nil)
		if !ok {
			return nil, s.peers.NewUnavailableError(ctx, failures, "%d of %d voters stored LFS object %s", len(copies), len(current.Voters), u.object.ID)
		}
		u.pendingCount--
		if failures = errors.Join(failures, found.Err); found.Err == nil {
			copies = append(copies, lfslocal.Copy{Address: found.Address, StoreID: found.Output.StoreID, Size: u.object.Size})
		}
	}
	return copies, nil
}

// release lets the remaining transfers of a valid object finish in the background.
func (u *upload) release() {
	s := u.uploader
	select {
	case <-u.stored:
		if u.pendingCount > 0 && s.lateForwardSlots.TryAcquire(1) {
			s.jobs.Spawn(func() {
				defer s.lateForwardSlots.Release(1)
				defer u.cancel()
				background.Drain(u.replies)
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

// trackedReader stores its position in offset.
type trackedReader struct {
	source io.ReadSeeker
	offset *atomic.Int64
}

func (r trackedReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	r.offset.Add(int64(byteCount))
	return byteCount, err
}

func (r trackedReader) Seek(offset int64, whence int) (int64, error) {
	offset, err := r.source.Seek(offset, whence)
	r.offset.Store(offset)
	return offset, err
}
