package lfssync

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/lfspeer"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
)

// git-lfs uploads 8 objects at a time, so an upload that waits for a majority limits it to 8 objects per round
// trip. The small objects of a bulk upload are therefore acknowledged from memory, and then stored and
// forwarded in groups. That promises nothing: a group records no confirmation, so ConfirmLFS asks every store
// before the push commits, and reports an object that a crash has lost as missing.

const (
	pathLFSGroup = "/objects/v1/lfs/group/"

	// maxBulkObjectSize is the size below which an object is grouped. Larger ones may travel as deltas.
	maxBulkObjectSize = lfspeer.MinDeltaBytes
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
	uploaderKey
	// ids, contents and byteCount change only until the group leaves bulkUploads.openGroups.
	ids       []blobstore.ID
	contents  [][]byte
	byteCount int64

	full chan struct{}
	// stored is closed when the local store has finished, and forwarded when a majority has too. Either may have failed.
	stored, forwarded chan struct{}
}

// bulkUploads holds the groups that a majority does not have yet.
type bulkUploads struct {
	// isFailing sends uploads down the ordinary path, which reports errors, until one succeeds there.
	isFailing atomic.Bool

	mutex            sync.Mutex
	openGroups       map[uploaderKey]*uploadGroup
	groupsByObject   map[lfsrecord.Key]*uploadGroup
	userBacklogBytes map[string]int64
	backlogBytes     int64
	// shrunk is closed and replaced when backlogBytes falls.
	shrunk chan struct{}
}

func newBulkUploads() *bulkUploads {
	return &bulkUploads{
		openGroups:       map[uploaderKey]*uploadGroup{},
		groupsByObject:   map[lfsrecord.Key]*uploadGroup{},
		userBacklogBytes: map[string]int64{},
		shrunk:           make(chan struct{}),
	}
}

// add returns the object's group. The caller runs a new group. If the backlog is full, it instead returns
// a channel that is closed when some group has left the backlog.
func (b *bulkUploads) add(source uploaderKey, id blobstore.ID, content []byte) (group *uploadGroup, isNew bool, shrunk <-chan struct{}) {
	cost := max(int64(len(content)), minBulkObjectCost)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.backlogBytes+cost > maxBacklogBytes || b.userBacklogBytes[source.user]+cost > maxUserBacklogBytes {
		return nil, false, b.shrunk
	}
	group, isOpen := b.openGroups[source]
	if !isOpen {
		group = &uploadGroup{
			uploaderKey: source, full: make(chan struct{}), stored: make(chan struct{}), forwarded: make(chan struct{}),
		}
		b.openGroups[source] = group
	}
	group.ids = append(group.ids, id)
	group.contents = append(group.contents, content)
	group.byteCount += cost
	b.backlogBytes += cost
	b.userBacklogBytes[source.user] += cost
	b.groupsByObject[lfsrecord.Key{Repository: source.repository, ID: id}] = group
	if group.byteCount >= maxGroupBytes {
		delete(b.openGroups, source)
		close(group.full)
	}
	return group, !isOpen, nil
}

func (b *bulkUploads) closeGroup(group *uploadGroup) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.openGroups[group.uploaderKey] == group {
		delete(b.openGroups, group.uploaderKey)
	}
}

func (b *bulkUploads) removeGroup(group *uploadGroup) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, id := range group.ids {
		if key := (lfsrecord.Key{Repository: group.repository, ID: id}); b.groupsByObject[key] == group {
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
	return b.groupsByObject[lfsrecord.Key{Repository: repository, ID: id}]
}

// waitUntilStored precedes each look at the local store, so that an acknowledged upload is never absent from it.
func (b *bulkUploads) waitUntilStored(ctx context.Context, repository string, id blobstore.ID) {
	if group := b.findGroup(repository, id); group != nil {
		background.ReceiveBefore(ctx, group.stored, nil)
	}
}

// waitUntilForwarded spares the peers a fetch of objects that are on their way.
func (b *bulkUploads) waitUntilForwarded(ctx context.Context, repository string, objects []blobstore.Object) {
	for _, object := range objects {
		if group := b.findGroup(repository, object.ID); group != nil {
			background.ReceiveBefore(ctx, group.forwarded, nil)
		}
	}
}

// UploadBulkLFS is UploadLFS for one of many objects that a push is about to refer to. It may return
// as soon as it has verified the bytes, before any store has them.
func (u *Uploader) UploadBulkLFS(ctx context.Context, repository, user string, object blobstore.Object, body io.Reader) error {
	isExpected, err := u.records.IsReferenced(repository, object.ID)
	if err != nil {
		return err
	}
	// No push follows the upload of an object that a commit already refers to. A cache acknowledges only what is durable.
	if isExpected || u.local.IsCache() || object.Size >= maxBulkObjectSize || !u.peers.GetStatus().HasQuorum {
		return u.UploadLFS(ctx, repository, user, object, body)
	}
	buffer := bytes.NewBuffer(make([]byte, 0, object.Size))
	if err := blobstore.VerifyContent(object, io.TeeReader(io.LimitReader(body, object.Size+1), buffer)); err != nil {
		return err
	}
	for !u.bulk.isFailing.Load() {
		group, isNew, shrunk := u.bulk.add(uploaderKey{repository, user}, object.ID, buffer.Bytes())
		if isNew {
			u.jobs.Spawn(func() { u.runGroup(group) })
		}
		if group != nil {
			u.UploadedBytes.Add(uint64(object.Size))
			return nil
		}
		if background.ReceiveBefore(ctx, shrunk, nil); ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	if err := u.UploadLFS(ctx, repository, user, object, buffer); err != nil {
		return err
	}
	u.bulk.isFailing.Store(false)
	return nil
}

// runGroup lets the group fill, and then stores it here and at the voters that have another store.
func (u *Uploader) runGroup(group *uploadGroup) {
	background.ReceiveBefore(u.jobs.GetContext(), group.full, time.After(groupInterval))
	u.bulk.closeGroup(group)

	current, sharing := u.peers.GetCluster(), u.stores.ListSharing(u.name)
	peers := slices.DeleteFunc(current.ListVotingPeers(), func(address peer.Address) bool {
		return slices.Contains(sharing, address.Name)
	})
	ctx, cancel := u.peers.CancelOnQuorumLoss(u.jobs.GetContext())
	defer cancel()
	replies := peerset.Broadcast(u.peers, peers, func(address peer.Address) (struct{}, error) {
		return struct{}{}, u.sendGroup(ctx, address, group)
	})
	// A replica that is stopping still stores what it has acknowledged.
	localErr := u.storeGroup(context.WithoutCancel(ctx), group.repository, group.contents)
	close(group.stored)
	if localErr != nil {
		// One of the voters that share the store may still reach it.
		for _, address := range current.ListVotingPeers() {
			if slices.Contains(sharing, address.Name) && u.sendGroup(ctx, address, group) == nil {
				break
			}
		}
	}

	neededCount := min(len(peers), current.GetMajoritySize()-current.CountVoters(u.name))
	for neededCount > 0 {
		sent, ok := background.ReceiveBefore(ctx, replies, nil)
		if !ok {
			break
		}
		if sent.Err == nil {
			neededCount--
		}
	}
	if localErr != nil || neededCount > 0 {
		u.bulk.isFailing.Store(true)
	}
	if localErr != nil {
		u.logger.Warn("the local store did not take a group of LFS uploads", "user", group.user, "error", localErr)
	}
	u.bulk.removeGroup(group)
	if u.lateForwardSlots.TryAcquire(lateGroupWeight) {
		defer u.lateForwardSlots.Release(lateGroupWeight)
		background.Drain(replies)
	}
}

func (u *Uploader) sendGroup(ctx context.Context, address peer.Address, group *uploadGroup) error {
	request, err := peer.NewRequest(ctx, http.MethodPut, pathLFSGroup+group.repository, nil)
	if err != nil {
		return err
	}
	request.Body, request.ContentLength = encodeGroup(group.contents)
	request.GetBody = func() (io.ReadCloser, error) {
		body, _ := encodeGroup(group.contents)
		return body, nil
	}
	body, err := u.peers.Transfer(address, request)
	if err != nil {
		return err
	}
	return body.Close()
}

// encodeGroup returns each of contents after its length, without a copy, and the total size.
func encodeGroup(contents [][]byte) (_ io.ReadCloser, size int64) {
	buffers := make(net.Buffers, 0, 2*len(contents))
	for _, content := range contents {
		buffers = append(buffers, protowire.AppendVarint(nil, uint64(len(content))), content)
		size += int64(protowire.SizeBytes(len(content)))
	}
	return io.NopCloser(&buffers), size
}

// readGroup decodes a result of encodeGroup that has size bytes.
func readGroup(source io.Reader, size int64) (contents [][]byte, _ error) {
	if size < 0 || size > 2*maxGroupBytes {
		return nil, fmt.Errorf("a group of LFS objects has the invalid size %d", size)
	}
	encoded := make([]byte, size)
	if _, err := io.ReadFull(source, encoded); err != nil {
		return nil, err
	}
	for len(encoded) > 0 {
		content, length := protowire.ConsumeBytes(encoded)
		if length < 0 {
			return nil, protowire.ParseError(length)
		}
		contents, encoded = append(contents, content), encoded[length:]
	}
	return contents, nil
}

func (u *Uploader) handlePutGroup(writer http.ResponseWriter, request *http.Request) {
	body := &lfspeer.DeadlineReader{Source: request.Body, Controller: http.NewResponseController(writer)}
	contents, err := readGroup(body, request.ContentLength)
	if err == nil {
		err = u.storeGroup(u.local.YieldToClients(request.Context()), request.PathValue("repository"), contents)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
	}
}

// storeGroup stores each of contents under its own hash.
func (u *Uploader) storeGroup(ctx context.Context, repository string, contents [][]byte) error {
	if u.blobs.GetLocation() == blobstore.DirectoryLocation {
		if err := u.groupPutSlots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer u.groupPutSlots.Release(1)
	}
	for _, content := range contents {
		endTransfer, _ := u.local.BeginTransfer(lfsrecord.Key{Repository: repository, ID: sha256.Sum256(content)})
		defer endTransfer()
	}
	return panics.Catch(func() error { return u.blobs.PutGroup(ctx, repository, contents) })
}
