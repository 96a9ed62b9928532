package httpapi

import (
	"hash/maphash"
	"slices"

	"github.com/maypok86/otter/v2"

	"causal.example/causal/internal/gitproto"
)

const (
	// A chunk ends at a ref whose name hashes to a multiple of meanRefChunkSize,
	// so creating or deleting a ref leaves all other chunks as they were.
	meanRefChunkSize = 128
	maxRefChunkSize  = 8 * meanRefChunkSize
	// maxCachedRefs allows 120,000 refs in all three formats.
	maxCachedRefs = 400_000
)

// refChunk is a run of refs in one format.
type refChunk struct {
	refs     []gitproto.Ref
	fragment fragment
}

type refChunkKey struct {
	repository, firstName, lastName string
	format                          gitproto.RefFormat
}

// refChunkCache makes a list of refs cost one comparison per ref, plus the
// encoding of the chunks that changed. A chunk is reused only if its refs are
// equal, so nothing has to invalidate it.
type refChunkCache struct {
	seed   maphash.Seed
	chunks *otter.Cache[refChunkKey, *refChunk]
}

func newRefChunkCache() *refChunkCache {
	return &refChunkCache{seed: maphash.MakeSeed(), chunks: otter.Must(&otter.Options[refChunkKey, *refChunk]{
		MaximumWeight: maxCachedRefs,
		Weigher:       func(_ refChunkKey, chunk *refChunk) uint32 { return uint32(len(chunk.refs)) },
	})}
}

func (c *refChunkCache) divideRefs(repository string, reply gitproto.RefReply) (chunks []*refChunk) {
	var run []gitproto.Ref
	for ref := range reply.Refs {
		if run = append(run, ref); len(run) == maxRefChunkSize || maphash.String(c.seed, ref.Name)%meanRefChunkSize == 0 {
			chunks, run = append(chunks, c.getChunk(repository, reply.Format, run)), run[:0]
		}
	}
	if len(run) > 0 {
		chunks = append(chunks, c.getChunk(repository, reply.Format, run))
	}
	return chunks
}

func (c *refChunkCache) getChunk(repository string, format gitproto.RefFormat, refs []gitproto.Ref) *refChunk {
	key := refChunkKey{repository, refs[0].Name, refs[len(refs)-1].Name, format}
	if chunk, ok := c.chunks.GetIfPresent(key); ok && slices.Equal(chunk.refs, refs) {
		return chunk
	}
	chunk := &refChunk{refs: slices.Clone(refs), fragment: fragment{isShared: true}}
	chunk.fragment.encode = func() ([]byte, error) { return format.AppendRefs(nil, chunk.refs), nil }
	c.chunks.Set(key, chunk)
	return chunk
}

var flushFragment = newTextFragment(gitproto.FlushPacket)

func (h *Handler) writeRefChunks(call *exchange, preamble []byte, chunks []*refChunk) error {
	writer := newFragmentWriter(call, len(chunks) > 1, h.gates.refEncoding)
	writer.writeText(string(preamble))
	for _, chunk := range chunks {
		writer.writeFragment(&chunk.fragment)
	}
	writer.writeFragment(flushFragment)
	return writer.finish()
}
