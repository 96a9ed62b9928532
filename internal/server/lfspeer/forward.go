package lfspeer

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/lfslocal"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/server/lfswire"
	"causal.example/causal/internal/storage/blobstore"
)

const (
	// maxForwardCount bounds the attempts at one peer. Repair resumes after the last.
	maxForwardCount = 16
	// offsetTimeout is how long a peer whose transfer has failed may keep the upload waiting.
	offsetTimeout = 2 * time.Second
)

// Forward sends one upload to several peers, and chooses its base once.
type Forward struct {
	endpoint         *Endpoint
	repository, user string
	object           blobstore.Object
	// arrival is the format of the client's upload.
	arrival lfswire.Format

	choosing sync.Once
	base     blobstore.ID
}

// NewForward prepares the forwarding of object, which user uploads.
func (e *Endpoint) NewForward(repository, user string, object blobstore.Object) *Forward {
	arrival, _ := e.codec.Arrivals.GetIfPresent(lfsrecord.Key{Repository: repository, ID: object.ID})
	return &Forward{endpoint: e, repository: repository, user: user, object: object, arrival: arrival, base: arrival.Base}
}

// SendTo stores the object, which content has, on a peer. While the peer answers, a failed attempt is resumed if it
// has made progress, and otherwise repeated without the base, the encoding and the prefix, in that order.
func (f *Forward) SendTo(ctx context.Context, address peer.Address, content io.ReadSeeker) (found lfslocal.Report, err error) {
	format := lfswire.Format{IsResumable: true, IsEncoded: f.endpoint.isEncodingWorthwhile(address.Name, f.object.Size)}
	if format.IsEncoded {
		format.Base = f.getBase(ctx, content)
	}
	// The cut of the client's earlier attempt has also cut its forwarding.
	if f.arrival.Offset > 0 {
		format.Offset, _ = f.requestOffset(ctx, address) // The attempt reports a failure.
	}
	for range maxForwardCount {
		if found, err = f.sendAttempt(ctx, address, content, format); err == nil {
			break
		}
		f.endpoint.logger.Debug("a peer did not take an LFS object", "oid", f.object.ID, "offset", format.Offset, "error", err)
		offset, offsetError := f.requestOffset(ctx, address)
		switch {
		case offsetError != nil:
			return found, err
		case offset > format.Offset && offset < f.object.Size:
		case format.HasBase():
			format.Base = blobstore.ID{}
		case format.IsEncoded:
			format.IsEncoded = false
		case offset == format.Offset:
			return found, err
		}
		format.Offset = offset
	}
	return found, err
}

func (f *Forward) getBase(ctx context.Context, content io.Reader) blobstore.ID {
	f.choosing.Do(func() {
		if f.arrival.HasBase() || f.object.Size < MinDeltaBytes {
			return
		}
		if f.base = f.endpoint.chooseBase(ctx, f.repository, f.user, f.object, content); f.base != (blobstore.ID{}) {
			f.endpoint.codec.Arrivals.Set(lfsrecord.Key{Repository: f.repository, ID: f.object.ID}, lfswire.Format{IsEncoded: true, Base: f.base})
		}
	})
	return f.base
}

func (f *Forward) requestOffset(ctx context.Context, address peer.Address) (offset int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, offsetTimeout)
	defer cancel()
	err = f.endpoint.network.Call(ctx, address, pathLFSOffset, getPartialKey(f.repository, f.object), &offset)
	return offset, err
}

func (f *Forward) sendAttempt(ctx context.Context, address peer.Address, content io.ReadSeeker, format lfswire.Format) (lfslocal.Report, error) {
	sender := f.endpoint.codec.NewSender(ctx, f.repository, f.object.Size, format)
	defer sender.Release()
	query := sender.Format.FormatQuery()
	query.Set("size", strconv.FormatInt(f.object.Size, 10))
	// The pipe also ends all reads of content with this attempt, which net/http does not promise.
	body, bodyWriter := io.Pipe()
	var writing sync.WaitGroup
	defer writing.Wait()
	defer body.Close()
	writing.Go(func() { bodyWriter.CloseWithError(sender.WriteBody(bodyWriter, nil, content)) })
	request, err := peer.NewRequest(ctx, http.MethodPut, formatContentPath(f.repository, f.object.ID)+"?"+query.Encode(), body)
	if err != nil {
		return lfslocal.Report{}, err
	}
	if !sender.Format.IsEncoded {
		request.ContentLength = f.object.Size - format.Offset
	}
	return f.endpoint.sendPutRequest(address, request)
}
