package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"slices"
	"sync"

	"causal.example/causal/api"
	"causal.example/causal/internal/gzipsegment"
	"causal.example/causal/internal/state"
)

const (
	// lockChunkSize makes a chunk's text about as long as the DEFLATE window, so
	// compressing chunks separately costs little.
	lockChunkSize = 128
	// listBufferSize is the number of bytes of a lock list per system call.
	listBufferSize = 64 << 10
)

// lockChunk is a run of elements of a JSON array of locks.
type lockChunk struct {
	files []*state.VersionedFile

	// holders returns the sorted logins that hold files.
	holders func() []string

	segmentMutex sync.Mutex
	segment      *gzipsegment.Segment

	// liveFiles is scratch space for the lockCache that has this chunk.
	liveFiles []*state.VersionedFile
}

// appendChunks divides files into chunks.
func appendChunks(chunks []*lockChunk, files []*state.VersionedFile) []*lockChunk {
	for run := range slices.Chunk(files, lockChunkSize) {
		// The copy keeps a long-lived chunk from retaining its neighbors' files.
		chunk := &lockChunk{files: slices.Clone(run)}
		chunk.holders = sync.OnceValue(chunk.listHolders)
		chunks = append(chunks, chunk)
	}
	return chunks
}

func (c *lockChunk) listHolders() []string {
	holders := make([]string, len(c.files))
	for index, file := range c.files {
		holders[index] = file.Lock.Holder
	}
	slices.Sort(holders)
	return slices.Compact(holders)
}

// splitByHolder separates user's locks from the others, reusing each chunk that has none of user's.
func splitByHolder(chunks []*lockChunk, user string) (ours, theirs []*lockChunk) {
	var ourFiles, theirFiles []*state.VersionedFile
	for _, chunk := range chunks {
		if _, hasUser := slices.BinarySearch(chunk.holders(), user); !hasUser {
			theirs = append(theirs, chunk)
			continue
		}
		for _, file := range chunk.files {
			if file.Lock.Holder == user {
				ourFiles = append(ourFiles, file)
			} else {
				theirFiles = append(theirFiles, file)
			}
		}
	}
	return appendChunks(nil, ourFiles), appendChunks(theirs, theirFiles)
}

// encodeText returns the locks as JSON objects between commas.
func (c *lockChunk) encodeText() ([]byte, error) {
	locks := make([]*api.Lock, len(c.files))
	for index, file := range c.files {
		locks[index] = file.RenderLock(file.Scope)
	}
	var text bytes.Buffer
	err := newJSONEncoder(&text).Encode(locks)
	return bytes.Trim(text.Bytes(), "[]\n"), err
}

func (c *lockChunk) getSegment(ctx context.Context, encoding *gate) (*gzipsegment.Segment, error) {
	c.segmentMutex.Lock()
	defer c.segmentMutex.Unlock()
	if c.segment != nil {
		return c.segment, nil
	}
	err := encoding.run(ctx, func() error {
		text, err := c.encodeText()
		if err == nil {
			c.segment = gzipsegment.Compress(text)
		}
		return err
	})
	return c.segment, err
}

// lockArray is one member of a reply whose value is an array of locks.
type lockArray struct {
	name   string
	chunks []*lockChunk
}

// writeLockList streams a JSON object that has arrays and, if set, nextCursor.
func (h *Handler) writeLockList(call *exchange, nextCursor string, arrays ...lockArray) error {
	call.setJSONContentType()
	writer := lockListWriter{ctx: call.ctx, destination: call}
	// A lookup of one path, as in git lfs unlock, never waits behind long lists.
	if slices.ContainsFunc(arrays, func(array lockArray) bool { return len(array.chunks) > 1 }) {
		writer.encoding = h.gates.lockEncoding
		writer.buffer = bufio.NewWriterSize(call, listBufferSize)
		writer.destination = writer.buffer
		if call.negotiateGzip() {
			writer.compressor = gzipsegment.NewWriter(writer.buffer)
		}
	}
	separator := "{"
	for _, array := range arrays {
		writer.writeText(separator + `"` + array.name + `":[`)
		for index, chunk := range array.chunks {
			writer.writeChunk(chunk, index > 0)
		}
		separator = "],"
	}
	if nextCursor != "" {
		writer.writeText(`],"next_cursor":"` + nextCursor + "\"}\n")
	} else {
		writer.writeText("]}\n")
	}
	return writer.finish()
}

var commaSegment = gzipsegment.Compress([]byte(","))

// lockListWriter discards everything after the first error, which finish returns.
type lockListWriter struct {
	ctx         context.Context
	destination io.Writer
	err         error

	// These are nil for a short list, and compressor also for a client without gzip.
	encoding   *gate
	buffer     *bufio.Writer
	compressor *gzipsegment.Writer
}

func (w *lockListWriter) writeText(text string) {
	switch {
	case w.err != nil:
	case w.compressor == nil:
		_, w.err = io.WriteString(w.destination, text)
	case text == ",":
		w.err = w.compressor.WriteSegment(commaSegment)
	default:
		w.err = w.compressor.WriteSegment(gzipsegment.Compress([]byte(text)))
	}
}

func (w *lockListWriter) writeChunk(chunk *lockChunk, needsComma bool) {
	if needsComma {
		w.writeText(",")
	}
	if w.err != nil {
		return
	}
	if w.compressor != nil {
		var segment *gzipsegment.Segment
		if segment, w.err = chunk.getSegment(w.ctx, w.encoding); w.err == nil {
			w.err = w.compressor.WriteSegment(segment)
		}
		return
	}
	var text []byte
	w.err = w.encoding.run(w.ctx, func() (err error) {
		text, err = chunk.encodeText()
		return err
	})
	if w.err == nil {
		_, w.err = w.destination.Write(text)
	}
}

func (w *lockListWriter) finish() error {
	if w.err == nil && w.compressor != nil {
		w.err = w.compressor.Close()
	}
	if w.err == nil && w.buffer != nil {
		return w.buffer.Flush()
	}
	return w.err
}
