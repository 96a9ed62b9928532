package lfspeer

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/lfslocal"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/blobstore/blobdelta"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// An edit crosses a long link as a delta against its base, the content that it replaces. The receiver verifies the
// result by its hash as it does any object, and any failure of a delta is followed by the whole object.

const (
	// baseHeader has the id of the base in a request or response whose body is a delta.
	baseHeader = "Causal-Delta-Base"
	// acceptDeltaHeader lets the response to a GET be a delta.
	acceptDeltaHeader = "Causal-Accept-Delta"

	// MinDeltaBytes is the size from which the search for a base costs less than it can save.
	MinDeltaBytes = 256 << 10
	// An upload names no file. Its base is among the heads of the uploader's first maxSearchedLockCount locks: of
	// the maxSampledCount nearest in size, the one whose first sampleBytes are most alike.
	maxSearchedLockCount = 2048
	maxSampledCount      = 8
	sampleBytes          = 1 << 20
	// indexTimeout keeps a client, which waits meanwhile, from giving up. The rest of a huge base is not used.
	indexTimeout = 10 * time.Second
)

// deltaBase is an indexed base in the local store.
type deltaBase struct {
	id    blobstore.ID
	index *blobdelta.Index
}

// IsDeltaWorthwhile reports whether an object of size bytes should go to the replica called name as a delta.
func (e *Endpoint) IsDeltaWorthwhile(name string, size int64) bool {
	return size >= MinDeltaBytes && e.network.IsLinkLong(name)
}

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

// chooseBase returns the likeliest base of the object that user uploads, which begins with sample, or nil.
func (e *Endpoint) chooseBase(ctx context.Context, repository, user string, object blobstore.Object, sample []byte) *deltaBase {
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
	best, bestSharedBytes := blobstore.ID{}, int64(-1)
	for _, candidate := range candidates[:min(len(candidates), maxSampledCount)] {
		start := e.indexBase(ctx, repository, candidate.ID, sampleBytes)
		if start == nil {
			continue
		}
		sharedBytes, _ := start.index.CountSharedBytes(bytes.NewReader(sample)) // Reading memory does not fail.
		if sharedBytes > bestSharedBytes {
			best, bestSharedBytes = candidate.ID, sharedBytes
		}
	}
	if bestSharedBytes < 0 {
		return nil
	}
	e.deltaBases.Set(lfsrecord.Key{Repository: repository, ID: object.ID}, best)
	return e.indexBase(ctx, repository, best, blobstore.MaxObjectSize)
}

// indexBase indexes the first maxBytes of a local object, or returns nil if it cannot be read.
func (e *Endpoint) indexBase(ctx context.Context, repository string, id blobstore.ID, maxBytes int64) *deltaBase {
	content, size, err := e.local.OpenLocalLFS(ctx, repository, id)
	if err != nil {
		return nil
	}
	defer content.Close()
	size = min(size, maxBytes)
	index, err := blobdelta.NewIndex(expiringReader{io.LimitReader(content, size), time.Now().Add(indexTimeout)}, size)
	if err != nil {
		return nil
	}
	return &deltaBase{id, index}
}

// expiringReader ends early, at its deadline.
type expiringReader struct {
	source   io.Reader
	deadline time.Time
}

func (r expiringReader) Read(buffer []byte) (int, error) {
	if time.Now().After(r.deadline) {
		return 0, io.EOF
	}
	return r.source.Read(buffer)
}

// DeltaUpload sends one upload to several peers as a delta, and chooses and indexes its base once.
type DeltaUpload struct {
	endpoint         *Endpoint
	repository, user string
	object           blobstore.Object

	once sync.Once
	base *deltaBase
}

// NewDeltaUpload prepares the forwarding of object, which user uploads.
func (e *Endpoint) NewDeltaUpload(repository, user string, object blobstore.Object) *DeltaUpload {
	return &DeltaUpload{endpoint: e, repository: repository, user: user, object: object}
}

// SendTo stores the object, which content yields, on a peer. isSent is false if there is no base or the peer
// could not use the delta.
func (u *DeltaUpload) SendTo(ctx context.Context, address peer.Address, content io.Reader) (found lfslocal.Report, isSent bool) {
	s, buffered := u.endpoint, bufio.NewReaderSize(content, sampleBytes)
	u.once.Do(func() {
		sample, _ := buffered.Peek(sampleBytes) // A shorter sample serves too.
		u.base = s.chooseBase(ctx, u.repository, u.user, u.object, sample)
	})
	if u.base == nil {
		return found, false
	}
	delta, deltaWriter := io.Pipe()
	var encoder sync.WaitGroup
	defer encoder.Wait()
	defer delta.Close()
	encoder.Go(func() { deltaWriter.CloseWithError(u.base.index.WriteDelta(deltaWriter, buffered)) })
	path := fmt.Sprintf("%s?size=%d", formatContentPath(u.repository, u.object.ID), u.object.Size)
	request, err := peer.NewRequest(ctx, http.MethodPut, path, delta)
	if err == nil {
		request.Header.Set(baseHeader, u.base.id.String())
		found, err = s.sendPutRequest(address, request)
	}
	if err != nil {
		s.logger.Debug("a peer did not take a delta", "oid", u.object.ID, "error", err)
	}
	return found, err == nil
}

// storeFromPeer stores object from body, which is a delta if header names a base.
func (e *Endpoint) storeFromPeer(ctx context.Context, repository string, object blobstore.Object, header http.Header, body io.Reader) error {
	ctx = e.local.YieldToClients(ctx)
	if header.Get(baseHeader) == "" {
		return blobstore.PutObject(ctx, e.blobs, repository, object, body)
	}
	baseID, err := blobstore.ParseID(header.Get(baseHeader))
	if err != nil {
		return err
	}
	base, _, err := e.blobs.Open(ctx, repository, baseID)
	if err != nil {
		return fmt.Errorf("open the base of a delta: %w", err)
	}
	defer base.Close()
	e.deltaBases.Set(lfsrecord.Key{Repository: repository, ID: object.ID}, baseID)
	return blobstore.PutObject(ctx, e.blobs, repository, object, blobdelta.NewReader(body, base))
}

// serveDelta answers a GET with a delta if the peer accepts one and the base is known, and reports whether it did.
func (e *Endpoint) serveDelta(writer http.ResponseWriter, request *http.Request, key lfsrecord.Key, content io.Reader) bool {
	baseID, isKnown := e.deltaBases.GetIfPresent(key)
	if !isKnown || request.Header.Get(acceptDeltaHeader) == "" {
		return false
	}
	base := e.indexBase(request.Context(), key.Repository, baseID, blobstore.MaxObjectSize)
	if base == nil {
		return false
	}
	writer.Header().Set(baseHeader, baseID.String())
	_ = base.index.WriteDelta(writer, content) // The peer notices a short object.
	return true
}

// PullLFS stores an object from one peer, as a delta if possible.
func (e *Endpoint) PullLFS(ctx context.Context, source peer.Address, repository string, object blobstore.Object, acceptsDelta bool) error {
	request, err := peer.NewRequest(ctx, http.MethodGet, formatContentPath(repository, object.ID), nil)
	if err != nil {
		return err
	}
	if acceptsDelta {
		request.Header.Set(acceptDeltaHeader, "true")
	}
	body, err := e.peers.Transfer(source, request)
	if err != nil {
		return err
	}
	err = e.storeFromPeer(ctx, repository, object, body.Header, body)
	_ = body.Close()
	if err != nil && acceptsDelta && body.Header.Get(baseHeader) != "" {
		return e.PullLFS(ctx, source, repository, object, false)
	}
	return err
}
