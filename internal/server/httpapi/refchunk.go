package httpapi

import (
	"slices"

	"github.com/maypok86/otter/v2"

	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/memcache"
)

const (
	// maxCachedRefs allows 120,000 refs in all three formats.
	maxCachedRefs = 400_000
	// maxShortRefCount is the number of refs up to which a reply is not compressed and waits for no other.
	maxShortRefCount = 128
	// usualRefLineSize only sizes a buffer.
	usualRefLineSize = 96
)

// refChunk is a run of refs in one format.
type refChunk struct {
	refs     []gitproto.Ref
	fragment fragment
}

type refChunkKey struct {
	repository, firstName string
	refCount              int
	format                gitproto.RefFormat
}

// refChunkCache makes a list of refs cost one lookup per run, plus the encoding
// of the runs that changed. A run never changes, and a chunk is reused only for
// the same slice, so nothing has to invalidate it.
type refChunkCache struct {
	chunks memcache.Cache[refChunkKey, *refChunk]
}

func newRefChunkCache() *refChunkCache {
	return &refChunkCache{chunks: otter.Must(&otter.Options[refChunkKey, *refChunk]{
		MaximumWeight: maxCachedRefs,
		Weigher:       func(_ refChunkKey, chunk *refChunk) uint32 { return uint32(len(chunk.refs)) },
	})}
}

func (c *refChunkCache) getChunk(repository string, format gitproto.RefFormat, run []gitproto.Ref) *refChunk {
	key := refChunkKey{repository, run[0].Name, len(run), format}
	if chunk, ok := c.chunks.GetIfPresent(key); ok && &chunk.refs[0] == &run[0] {
		return chunk
	}
	chunk := &refChunk{refs: run, fragment: fragment{isShared: true}}
	chunk.fragment.encode = func() ([]byte, error) {
		return format.AppendRefs(make([]byte, 0, usualRefLineSize*len(run)), run), nil
	}
	c.chunks.Set(key, chunk)
	return chunk
}

var flushFragment = newTextFragment(gitproto.FlushPacket)

func (h *Handler) writeRefReply(call *exchange, reply gitproto.RefReply) error {
	runs := slices.Collect(reply.Runs)
	var refCount int
	for _, run := range runs {
		refCount += len(run)
	}
	writer := newFragmentWriter(call, refCount > maxShortRefCount)
	writer.writeText(string(reply.Preamble))
	for _, run := range runs {
		writer.writeFragment(&h.refChunks.getChunk(call.repository, reply.Format, run).fragment)
	}
	writer.writeFragment(flushFragment)
	return writer.finish()
}
