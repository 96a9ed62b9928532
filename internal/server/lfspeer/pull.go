package lfspeer

import (
	"context"
	"errors"
	"io"

	"causal.example/causal/api"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/lfswire"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/blobstore/blobcodec"
)

// PullLFS calls put with the content of an object from one peer, after what an earlier transfer has left of it.
// If a delta or such a prefix gives wrong bytes, it calls put again with the whole object.
func (e *Endpoint) PullLFS(ctx context.Context, source peer.Address, repository string, object blobstore.Object, put lfswire.PutFunc) (err error) {
	ctx, key := e.local.YieldToClients(ctx), getPartialKey(repository, object)
	pull := func(offset int64, acceptsBase bool) (isSuspect bool, err error) {
		rest := &pullReader{
			ctx: ctx, endpoint: e, source: source, key: key, offset: offset,
			isEncoded: e.isEncodingWorthwhile(source.Name, object.Size), acceptsBase: acceptsBase,
		}
		defer rest.closeResponse()
		// A peer that lacks the object must not cost a copy of the prefix.
		if err := rest.openResponse(); err != nil {
			return false, err
		}
		err = e.codec.Partials.Resume(ctx, key, offset, rest, put)
		return errors.Is(err, blobstore.ErrPrefixMissing) || rest.offset == object.Size && (offset > 0 || rest.hasUsedBase), err
	}
	isSuspect, err := pull(e.codec.Partials.GetOffset(key), true)
	if err != nil && isSuspect {
		_, err = pull(0, false)
	}
	if err != nil {
		e.limitPartials(key)
	}
	return err
}

// pullReader yields an object from offset on. It replaces a response that fails after some progress.
type pullReader struct {
	ctx                    context.Context
	endpoint               *Endpoint
	source                 peer.Address
	key                    blobstore.PartialKey
	offset                 int64
	isEncoded, acceptsBase bool
	hasUsedBase            bool

	// content is the decoded response that began at responseOffset. release ends it, and is nil between responses.
	content        io.Reader
	responseOffset int64
	release        func()
}

func (r *pullReader) openResponse() error {
	format := lfswire.Format{IsResumable: true, Offset: r.offset, IsEncoded: r.isEncoded}
	query := format.FormatQuery()
	if r.isEncoded && r.acceptsBase {
		query.Set(acceptsBaseParameter, "true")
	}
	body, err := r.endpoint.requestContent(r.ctx, r.source, r.key.Namespace, r.key.Object.ID, query)
	if err != nil {
		return err
	}
	format.IsEncoded = r.isEncoded && body.Header.Get("Content-Type") == api.TransferMediaType
	format.Base, _ = blobstore.ParseID(body.Header.Get(baseHeader)) // It is zero without the header.
	content, release, err := r.endpoint.codec.Decode(r.ctx, r.key.Namespace, r.key.Object, format, body)
	if err != nil {
		// This replica lacks the base, or the memory to decode.
		_ = body.Close()
		r.isEncoded, r.acceptsBase = r.acceptsBase && format.HasBase(), false
		return r.openResponse()
	}
	r.content, r.responseOffset, r.hasUsedBase = content, r.offset, r.hasUsedBase || format.HasBase()
	r.release = func() {
		release()
		_ = body.Close()
	}
	return nil
}

func (r *pullReader) closeResponse() {
	if r.release != nil {
		r.release()
		r.release = nil
	}
}

func (r *pullReader) Read(buffer []byte) (int, error) {
	for {
		if r.release == nil {
			if err := r.openResponse(); err != nil {
				return 0, err
			}
		}
		byteCount, err := r.content.Read(buffer)
		if r.offset += int64(byteCount); err == nil || r.offset >= r.key.Object.Size {
			return byteCount, err
		}
		if r.acceptsBase && errors.Is(err, blobcodec.ErrMalformed) {
			r.acceptsBase = false
		} else if r.offset == r.responseOffset {
			return 0, err
		}
		if r.closeResponse(); byteCount > 0 {
			return byteCount, nil
		}
	}
}
