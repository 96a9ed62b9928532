// Package lfswire reads and writes the body of an LFS transfer, for clients and peers alike: whole or from an offset,
// plain or as a compressed delta.
//
// Invariants:
//   - A base is an object of the same repository in this replica's store.
//   - What it decodes goes to a Put, which verifies the hash. So a wrong base, delta or prefix can only fail the transfer.
//   - Encoders and decoders together hold about the memory that NewCodec was given, at most. Beyond that, transfers are plain.
package lfswire

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strconv"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"

	"causal.example/causal/api"
	"causal.example/causal/internal/memcache"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/blobstore/blobcodec"
)

const (
	// MaxCodecMemory is the most that a replica gives to NewCodec.
	MaxCodecMemory  = 512 << 20
	partialLifetime = 24 * time.Hour
	maxHintCount    = 200_000
)

// ErrBusy reports that an encoded body would exceed the codec's memory.
var ErrBusy = errors.New("the replica is decoding too many transfers; send the object plain")

// Format describes a body. The zero value is the basic transfer of Git LFS.
type Format struct {
	// IsResumable reports a body that starts at Offset in the object. After a cut, the receiver keeps what it has.
	IsResumable bool
	Offset      int64
	// IsEncoded reports a stream of blobcodec, which may copy from Base unless that is zero.
	IsEncoded bool
	Base      blobstore.ID
}

// ParseFormat decodes the query of a transfer. Its error is a refusal.
func ParseFormat(query url.Values) (format Format, err error) {
	offset, encoding, base := query.Get(api.TransferOffsetParameter), query.Get(api.TransferEncodingParameter), query.Get(api.TransferBaseParameter)
	format.IsResumable, format.IsEncoded = offset != "", encoding != ""
	if format.IsResumable {
		if format.Offset, err = strconv.ParseInt(offset, 10, 64); err != nil || format.Offset < 0 {
			return format, api.Refusef(api.CodeInvalid, "Parameter offset is %.40q, which is not a non-negative integer.", offset)
		}
	}
	if (format.IsEncoded || base != "") && encoding != api.TransferEncoding {
		return format, api.Refusef(api.CodeInvalid, "Parameter encoding is %.40q; expected %s.", encoding, api.TransferEncoding)
	}
	if base != "" {
		if format.Base, err = blobstore.ParseID(base); err != nil {
			return format, api.Refusef(api.CodeInvalid, "Parameter base: %v.", err)
		}
	}
	return format, nil
}

// FormatQuery is the inverse of ParseFormat.
func (f Format) FormatQuery() url.Values {
	query := url.Values{}
	if f.IsResumable {
		query.Set(api.TransferOffsetParameter, strconv.FormatInt(f.Offset, 10))
	}
	if f.IsEncoded {
		query.Set(api.TransferEncodingParameter, api.TransferEncoding)
	}
	if f.HasBase() {
		query.Set(api.TransferBaseParameter, f.Base.String())
	}
	return query
}

// HasBase reports whether the body may be a delta.
func (f Format) HasBase() bool { return f.IsEncoded && f.Base != blobstore.ID{} }

// Codec encodes and decodes the transfers of one replica.
type Codec struct {
	// Partials has the prefixes of cut transfers.
	Partials *blobstore.Partials
	// Arrivals has the format in which each recent object came, if that had a base or an offset. It suggests how to pass the object on.
	Arrivals memcache.Cache[lfsrecord.Key, Format]

	openBase OpenFunc
	memory   *semaphore.Weighted
}

// OpenFunc is blobstore.Store.Open.
type OpenFunc = func(ctx context.Context, repository string, id blobstore.ID) (io.ReadSeekCloser, int64, error)

// NewCodec returns a codec that reads its bases through openBase, and holds memoryBytes.
func NewCodec(openBase OpenFunc, memoryBytes int64) *Codec {
	return &Codec{
		Partials: blobstore.NewPartials(partialLifetime), openBase: openBase, memory: semaphore.NewWeighted(memoryBytes),
		Arrivals: otter.Must(&otter.Options[lfsrecord.Key, Format]{MaximumSize: maxHintCount}),
	}
}

// PutFunc stores an object. It must pass its arguments to a Store's Put.
type PutFunc = func(ctx context.Context, content io.Reader) error

// Receive calls put with the whole object of key, of which body has a part in format.
func (c *Codec) Receive(ctx context.Context, key blobstore.PartialKey, format Format, body io.Reader, put PutFunc) error {
	content, release, err := c.Decode(ctx, key.Namespace, key.Object, format, body)
	if err != nil {
		return err
	}
	defer release()
	if format.IsResumable {
		return c.Partials.Resume(ctx, key, format.Offset, content, put)
	}
	err = put(ctx, content)
	c.Partials.DropIfDiskIsFull(err)
	return err
}

// Decode returns the bytes of object from format.Offset on, which are valid until release.
func (c *Codec) Decode(
	ctx context.Context, repository string, object blobstore.Object, format Format, body io.Reader,
) (content io.Reader, release func(), err error) {
	if format.HasBase() || format.Offset > 0 {
		c.Arrivals.Set(lfsrecord.Key{Repository: repository, ID: object.ID}, format)
	}
	if !format.IsEncoded {
		return body, func() {}, nil
	}
	base, release, err := c.acquireBase(ctx, repository, object.Size, format)
	if err != nil {
		return nil, nil, err
	}
	return blobcodec.NewReader(ctx, body, base, format.Offset, object.Size), release, nil
}

// acquireBase opens the base of format, if any, and reserves the memory to encode or decode an object of size bytes.
func (c *Codec) acquireBase(ctx context.Context, repository string, size int64, format Format) (base blobcodec.Base, release func(), err error) {
	closeBase := func() error { return nil }
	if format.HasBase() {
		content, baseSize, err := c.openBase(ctx, repository, format.Base)
		if err != nil {
			// Also if the store is down: the sender then repeats the upload without a base, and the peers can store that.
			return base, nil, fmt.Errorf("%w: this replica cannot open %s, the base of a delta", blobstore.ErrNotFound, format.Base)
		}
		base, closeBase = blobcodec.Base{Content: content, Size: baseSize}, content.Close
	}
	memorySize := blobcodec.EstimateMemory(base, size)
	if !c.memory.TryAcquire(memorySize) {
		return base, nil, errors.Join(ErrBusy, closeBase())
	}
	return base, func() {
		c.memory.Release(memorySize)
		_ = closeBase() // It was only read.
	}, nil
}

// Sender writes one body.
type Sender struct {
	// Format is the requested one, less a base that this replica lacks, and less the encoding if it is busy.
	Format Format
	// Release ends the use of the sender.
	Release func()

	base blobcodec.Base
	size int64
}

// NewSender prepares a body for an object of repository that has size bytes.
func (c *Codec) NewSender(ctx context.Context, repository string, size int64, format Format) Sender {
	for format.IsEncoded {
		base, release, err := c.acquireBase(ctx, repository, size, format)
		if err == nil {
			return Sender{format, release, base, size}
		}
		format.IsEncoded, format.Base = format.HasBase(), blobstore.ID{}
	}
	return Sender{Format: format, Release: func() {}, size: size}
}

// GetContentType returns the media type of the body.
func (s Sender) GetContentType() string {
	if s.Format.IsEncoded {
		return api.TransferMediaType
	}
	return "application/octet-stream"
}

// WriteBody writes the body for content, which is the whole object. It calls flush, unless that is nil,
// after each frame: one of a few bytes can give the receiver a megabyte to work on.
func (s Sender) WriteBody(body io.Writer, flush func() error, content io.ReadSeeker) error {
	if s.Format.Offset > s.size {
		return api.Refusef(api.CodeInvalid, "Parameter offset is %d, and the object has %d bytes.", s.Format.Offset, s.size)
	}
	if _, err := content.Seek(s.Format.Offset, io.SeekStart); err != nil {
		return err
	}
	if !s.Format.IsEncoded {
		_, err := blobstore.CopyBuffered(body, content)
		return err
	}
	if flush != nil {
		body = flushingWriter{body, flush}
	}
	return blobcodec.Encode(body, content, s.base, s.Format.Offset, s.size)
}

type flushingWriter struct {
	destination io.Writer
	flush       func() error
}

func (w flushingWriter) Write(data []byte) (int, error) {
	byteCount, err := w.destination.Write(data)
	if err != nil {
		return byteCount, err
	}
	return byteCount, w.flush()
}
