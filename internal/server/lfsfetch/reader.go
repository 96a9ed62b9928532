package lfsfetch

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"sync"

	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
)

// reader is the content of an object that is being fetched.
type reader struct {
	io.ReadSeekCloser
	release func()
}

// newReader needs a reference to current that outlasts the call.
func (f *Fetcher) newReader(ctx context.Context, current *fetch) io.ReadSeekCloser {
	current.addReference()
	return reader{
		release: sync.OnceFunc(current.releaseReference),
		ReadSeekCloser: blobstore.NewRangeReader(current.object.Size, func(offset int64) (io.ReadCloser, error) {
			return &stream{ctx: ctx, fetcher: f, fetch: current, start: offset}, nil
		}),
	}
}

func (r reader) Close() error {
	defer r.release()
	return r.ReadSeekCloser.Close()
}

var errChangedBytes = errors.New("the bytes that were already read differ from those of the next source")

// stream reads an object from start on. When a source fails, it continues in the fetch's next attempt, and last in the
// store. A failed source may have had wrong bytes, so it first compares what it has returned with the new source.
type stream struct {
	ctx     context.Context
	fetcher *Fetcher
	fetch   *fetch
	start   int64

	source io.ReadCloser // nil between sources
	// attempt is that of the latest source. isFinal means that no source can follow that one.
	attempt *attempt
	isFinal bool
	// returnedSize and returnedHash describe the bytes that Read has returned.
	returnedSize int64
	returnedHash maphash.Hash
	err          error
}

func (s *stream) Read(buffer []byte) (int, error) {
	for s.err == nil {
		var byteCount int
		var err error
		if s.source == nil {
			err = s.openNextSource()
		}
		if err == nil {
			byteCount, err = s.source.Read(buffer)
		}
		s.returnedSize += int64(byteCount)
		_, _ = s.returnedHash.Write(buffer[:byteCount]) // It never fails.
		if err == nil || s.start+s.returnedSize == s.fetch.object.Size {
			return byteCount, nil
		}
		if _ = s.Close(); s.isFinal || s.ctx.Err() != nil {
			s.err = s.reportFailure(err)
		}
		if byteCount > 0 {
			return byteCount, nil
		}
	}
	return 0, s.err
}

// reportFailure returns an error whose text is safe to show to a client. cause may name paths, and goes to the log.
func (s *stream) reportFailure(cause error) error {
	if s.ctx.Err() != nil {
		return context.Cause(s.ctx)
	}
	s.fetcher.logger.Warn("cannot read an LFS object from a peer", "oid", s.fetch.key.ID, "error", cause)
	return fmt.Errorf("%w: a peer stopped serving LFS object %s", peerset.ErrUnavailable, s.fetch.key.ID)
}

// openNextSource sets source, positioned after the returned bytes.
func (s *stream) openNextSource() (err error) {
	if s.attempt = s.fetch.awaitAttempt(s.ctx, s.attempt); s.attempt != nil {
		s.source, err = followAttempt(s.ctx, s.attempt, s.start)
	} else {
		s.isFinal = true
		s.source, err = s.openResult()
	}
	if err != nil {
		return err
	}
	var repeated maphash.Hash
	repeated.SetSeed(s.returnedHash.Seed())
	if _, err := io.CopyN(&repeated, s.source, s.returnedSize); err != nil {
		return err
	}
	if repeated.Sum64() != s.returnedHash.Sum64() {
		return errChangedBytes
	}
	return nil
}

// openResult opens the object after the fetch has ended: in the store, or at a peer if the store could not take it.
func (s *stream) openResult() (io.ReadCloser, error) {
	if err := s.ctx.Err(); err != nil {
		return nil, err
	}
	key, fallback := s.fetch.key, s.fetch.fallback
	if s.fetch.err == nil {
		content, _, err := s.fetcher.local.OpenLocalLFS(s.ctx, key.Repository, key.ID)
		if err == nil {
			return seekContent(content, s.start)
		}
		fallback = s.fetch.copies[0].Address // A cache may have evicted it already.
	} else if fallback == (peer.Address{}) {
		return nil, s.fetch.err
	}
	remote := blobstore.NewRangeReader(s.fetch.object.Size, func(offset int64) (io.ReadCloser, error) {
		return s.fetcher.endpoint.OpenPeerLFS(s.ctx, fallback, key.Repository, key.ID, offset)
	})
	return seekContent(blobstore.NewVerifyingReader(s.fetch.object, remote, func() {}), s.start)
}

// seekContent closes content after an error.
func seekContent(content io.ReadSeekCloser, offset int64) (io.ReadCloser, error) {
	if _, err := content.Seek(offset, io.SeekStart); err != nil {
		return nil, errors.Join(err, content.Close())
	}
	return content, nil
}

func (s *stream) Close() error {
	source := s.source
	if s.source = nil; source == nil {
		return nil
	}
	return source.Close()
}

// spoolSource follows a spool until its request ends or its attempt is abandoned.
type spoolSource struct {
	io.ReadCloser
	stop func()
}

func followAttempt(parent context.Context, followed *attempt, offset int64) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancel(parent)
	content := followed.spool.Follow(ctx, offset)
	if content == nil {
		cancel()
		return nil, os.ErrClosed
	}
	stop := context.AfterFunc(followed.abandoned, cancel)
	return spoolSource{content, func() { stop(); cancel() }}, nil
}

func (s spoolSource) Close() error {
	defer s.stop()
	return s.ReadCloser.Close()
}
