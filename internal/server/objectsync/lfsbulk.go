package objectsync

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/gob"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/storage/blobstore"
)

// git-lfs uploads 8 objects at a time, so an upload that waits for a majority limits it to 8 objects per round
// trip. The small objects of a bulk upload are therefore acknowledged from memory, and then stored and
// forwarded in groups. That promises nothing: a group records no confirmation, so ConfirmLFS asks every store
// before the push commits, and reports an object that a crash has lost as missing.

const (
	pathLFSGroup = "/objects/v1/lfs/group/"

	// maxBulkObjectSize is the size below which an object is grouped. Larger ones may travel as deltas.
	maxBulkObjectSize = minDeltaBytes
	// minBulkObjectCost is what the smallest object counts toward the byte limits below: one disk block.
	minBulkObjectCost = 4 << 10
	// A group is closed at maxGroupBytes, or groupInterval after its first object.
	maxGroupBytes = 1 << 20
	groupInterval = 20 * time.Millisecond
	// These bound the objects that a majority does not have yet. Beyond them an upload waits for
	// room, which slows the client to the speed of the link.
	maxUserBacklogBytes = 8 << 20
	maxBacklogBytes     = 32 << 20
	// lateGroupWeight is what a group that only a slow replica still lacks counts toward maxLateForwardCount.
	lateGroupWeight = 8
	// parallelGroupPutCount bounds the groups that are being stored in a directory, which shares the disk with the
	// log. In a bucket, a stalled request would hold its slot for minutes.
	parallelGroupPutCount = 2
)

// uploadGroup is consecutive small uploads of one user to one repository.
type uploadGroup struct {
	uploader
	// ids, contents and byteCount change only until the group leaves bulkUploads.openGroups.
	ids       []blobstore.ID
	contents  [][]byte
	byteCount int64

	full chan struct{}
	// stored is closed when the local store has finished, and forwarded when a majority has too. Either may have failed.
	stored, forwarded chan struct{}
}

type uploader struct{ repository, user string }

// bulkUploads holds the groups that a majority does not have yet.
type bulkUploads struct {
	// isFailing sends uploads down the ordinary path, which reports errors, until one succeeds there.
	isFailing atomic.Bool

	mutex            sync.Mutex
	openGroups       map[uploader]*uploadGroup
	groupsByObject   map[objectKey]*uploadGroup
	userBacklogBytes map[string]int64
	backlogBytes     int64
	// shrunk is closed and replaced when backlogBytes falls.
	shrunk chan struct{}
}

func newBulkUploads() *bulkUploads {
	return &bulkUploads{
		openGroups:       map[uploader]*uploadGroup{},
		groupsByObject:   map[objectKey]*uploadGroup{},
		userBacklogBytes: map[string]int64{},
		shrunk:           make(chan struct{}),
	}
}

// add returns the object's group. The caller runs a new group. If the backlog is full, it instead returns
// a channel that is closed when some group has left the backlog.
func (b *bulkUploads) add(source uploader, id blobstore.ID, content []byte) (group *uploadGroup, isNew bool, shrunk <-chan struct{}) {
	cost := max(int64(len(content)), minBulkObjectCost)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.backlogBytes+cost > maxBacklogBytes || b.userBacklogBytes[source.user]+cost > maxUserBacklogBytes {
		return nil, false, b.shrunk
	}
	group, isOpen := b.openGroups[source]
	if !isOpen {
		group = &uploadGroup{
			uploader: source, full: make(chan struct{}), stored: make(chan struct{}), forwarded: make(chan struct{}),
		}
		b.openGroups[source] = group
	}
	group.ids = append(group.ids, id)
	group.contents = append(group.contents, content)
	group.byteCount += cost
	b.backlogBytes += cost
	b.userBacklogBytes[source.user] += cost
	b.groupsByObject[objectKey{source.repository, id}] = group
	if group.byteCount >= maxGroupBytes {
		delete(b.openGroups, source)
		close(group.full)
	}
	return group, !isOpen, nil
}

func (b *bulkUploads) closeGroup(group *uploadGroup) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.openGroups[group.uploader] == group {
		delete(b.openGroups, group.uploader)
	}
}

func (b *bulkUploads) removeGroup(group *uploadGroup) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, id := range group.ids {
		if key := (objectKey{group.repository, id}); b.groupsByObject[key] == group {
			delete(b.groupsByObject, key)
		}
	}
	b.backlogBytes -= group.byteCount
	b.userBacklogBytes[group.user] -= group.byteCount
	if b.userBacklogBytes[group.user] == 0 {
		delete(b.userBacklogBytes, group.user)
	}
	close(group.forwarded)
	close(b.shrunk)
	b.shrunk = make(chan struct{})
}

func (b *bulkUploads) findGroup(repository string, id blobstore.ID) *uploadGroup {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.groupsByObject[objectKey{repository, id}]
}

// waitUntilStored precedes each look at the local store, so that an acknowledged upload is never absent from it.
func (b *bulkUploads) waitUntilStored(ctx context.Context, repository string, id blobstore.ID) {
	if group := b.findGroup(repository, id); group != nil {
		receiveBefore(ctx, group.stored, nil)
	}
}

// waitUntilForwarded spares the peers a fetch of objects that are on their way.
func (b *bulkUploads) waitUntilForwarded(ctx context.Context, repository string, objects []blobstore.Object) {
	for _, object := range objects {
		if group := b.findGroup(repository, object.ID); group != nil {
			receiveBefore(ctx, group.forwarded, nil)
		}
	}
}

// UploadBulkLFS is UploadLFS for one of many objects that a push is about to refer to. It may return
// as soon as it has verified the bytes, before any store has them.
func (s *Service) UploadBulkLFS(ctx context.Context, repository, user string, object blobstore.Object, body io.Reader) error {
	isExpected, err := s.isReferenced(repository, object.ID)
	if err != nil {
		return err
	}
	// No push follows the upload of an object that a commit already refers to.
	if isExpected || object.Size >= maxBulkObjectSize || !s.getStatus().HasQuorum {
		return s.UploadLFS(ctx, repository, user, object, body)
	}
	buffer := bytes.NewBuffer(make([]byte, 0, object.Size))
	if err := blobstore.VerifyContent(object, io.TeeReader(io.LimitReader(body, object.Size+1), buffer)); err != nil {
		return err
	}
	for !s.bulk.isFailing.Load() {
		group, isNew, shrunk := s.bulk.add(uploader{repository, user}, object.ID, buffer.Bytes())
		if isNew {
			s.spawn(func() { s.runGroup(group) })
		}
		if group != nil {
			s.counters.uploadedBytes.Add(uint64(object.Size))
			return nil
		}
		if receiveBefore(ctx, shrunk, nil); ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	if err := s.UploadLFS(ctx, repository, user, object, buffer); err != nil {
		return err
	}
	s.bulk.isFailing.Store(false)
	return nil
}

// runGroup lets the group fill, and then stores it here and at the voters that have another store.
func (s *Service) runGroup(group *uploadGroup) {
	receiveBefore(s.ctx, group.full, time.After(groupInterval))
	s.bulk.closeGroup(group)

	current, sharing := s.getCluster(), s.storeIDs.listSharing(s.config.Name)
	peers := slices.DeleteFunc(current.listVotingPeers(), func(address peer.Address) bool {
		return slices.Contains(sharing, address.Name)
	})
	ctx, cancel := s.cancelOnQuorumLoss(s.ctx)
	defer cancel()
	replies := broadcast(s, peers, func(address peer.Address) (struct{}, error) {
		return struct{}{}, s.sendGroup(ctx, address, group)
	})
	// A replica that is stopping still stores what it has acknowledged.
	localErr := s.storeGroup(context.WithoutCancel(ctx), group.repository, group.contents)
	close(group.stored)

	neededCount := min(len(peers), current.getMajoritySize()-current.countVoters(s.config.Name))
	for neededCount > 0 {
		sent, ok := receiveBefore(ctx, replies, nil)
		if !ok {
			break
		}
		if sent.err == nil {
			neededCount--
		}
	}
	if localErr != nil || neededCount > 0 {
		s.bulk.isFailing.Store(true)
	}
	if localErr != nil {
		s.logger.Warn("the local store did not take a group of LFS uploads", "user", group.user, "error", localErr)
	}
	s.bulk.removeGroup(group)
	if s.lateForwardSlots.TryAcquire(lateGroupWeight) {
		defer s.lateForwardSlots.Release(lateGroupWeight)
		drain(replies)
	}
}

func (s *Service) sendGroup(ctx context.Context, address peer.Address, group *uploadGroup) error {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(group.contents); err != nil {
		return err
	}
	request, err := peer.NewRequest(ctx, http.MethodPut, pathLFSGroup+group.repository, &encoded)
	if err != nil {
		return err
	}
	body, err := s.transfer(address, request)
	if err != nil {
		return err
	}
	return body.Close()
}

func (s *Service) handlePutGroup(writer http.ResponseWriter, request *http.Request) {
	body := &deadlineReader{source: request.Body, controller: http.NewResponseController(writer)}
	var contents [][]byte
	err := gob.NewDecoder(io.LimitReader(body, 2*maxGroupBytes)).Decode(&contents)
	if err == nil {
		err = s.storeGroup(s.yieldToClients(request.Context()), request.PathValue("repository"), contents)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
	}
}

// storeGroup stores each of contents under its own hash.
func (s *Service) storeGroup(ctx context.Context, repository string, contents [][]byte) error {
	if s.config.LFS.GetLocation() == blobstore.DirectoryLocation {
		if err := s.groupPutSlots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.groupPutSlots.Release(1)
	}
	for _, content := range contents {
		endTransfer, _ := s.beginTransfer(objectKey{repository, sha256.Sum256(content)})
		defer endTransfer()
	}
	return panics.Catch(func() error { return s.config.LFS.PutGroup(ctx, repository, contents) })
}
