package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// chunkLifetime is how long entries that were read from disk wait for a follower to take them.
const chunkLifetime = 2 * time.Second

// archive is the part of the log that only the disk holds: applied entries that a follower may still need.
// Raft reads entries synchronously, so it gets those that are cached, and otherwise nothing while they are
// read. It asks again at the follower's next response.
type archive struct {
	// baseIndex precedes the first entry. It equals the base index of the log if the archive is empty.
	baseIndex uint64
	// spans is sorted, and covers the entries.
	spans  []archiveSpan
	chunks []*archiveChunk
	// missedIndex is the first entry to read next, or 0.
	missedIndex uint64
	// runningRead is the outstanding read, or nil.
	runningRead *ReadTask
}

// archiveSpan is the size of the entries after the preceding span, up to lastIndex.
type archiveSpan struct {
	lastIndex uint64
	byteCount int
}

// archiveChunk is the result of one read.
type archiveChunk struct {
	entries   []*raftpb.Entry
	expiresAt time.Duration
}

// getByteCountAfter returns an upper bound of the size of the entries after index.
func (a *archive) getByteCountAfter(index uint64) (byteCount int) {
	for _, span := range a.spans {
		if span.lastIndex > index {
			byteCount += span.byteCount
		}
	}
	return byteCount
}

func (a *archive) discardUpTo(index uint64) {
	a.baseIndex = index
	a.spans = slices.DeleteFunc(a.spans, func(span archiveSpan) bool { return span.lastIndex <= index })
}

// takeEntries returns at least one entry from firstIndex on, and at most maxBytes of further ones. If that
// entry is not cached, it returns nil and notes the miss.
func (a *archive) takeEntries(firstIndex uint64, maxBytes int) []*raftpb.Entry {
	for chunkIndex, chunk := range a.chunks {
		start := int(firstIndex - chunk.entries[0].GetIndex())
		if start < 0 || start >= len(chunk.entries) {
			continue
		}
		end := start + 1
		for maxBytes -= proto.Size(chunk.entries[start]); end < len(chunk.entries); end++ {
			if maxBytes -= proto.Size(chunk.entries[end]); maxBytes < 0 {
				break
			}
		}
		if end == len(chunk.entries) {
			a.chunks = slices.Delete(a.chunks, chunkIndex, chunkIndex+1)
		}
		return chunk.entries[start:end:end]
	}
	a.missedIndex = firstIndex
	return nil
}

// startRead asks for the archived entries that Raft has missed.
func (c *Core) startRead() {
	archive := &c.log.archive
	archive.chunks = slices.DeleteFunc(archive.chunks, func(chunk *archiveChunk) bool {
		return c.now > chunk.expiresAt
	})
	if archive.runningRead == nil && archive.missedIndex > archive.baseIndex {
		archive.runningRead = &ReadTask{FirstIndex: archive.missedIndex, LastIndex: c.log.baseIndex}
		c.output.Read = archive.runningRead
	}
	archive.missedIndex = 0
}

// FinishRead reports the result of Output.Read.
func (c *Core) FinishRead(entries []*raftpb.Entry) {
	archive := &c.log.archive
	firstIndex := archive.runningRead.FirstIndex
	archive.runningRead, archive.missedIndex = nil, 0
	if len(entries) > 0 {
		archive.chunks = append(archive.chunks, &archiveChunk{entries: entries, expiresAt: c.now + chunkLifetime})
	} else if firstIndex > archive.baseIndex && c.applier.acceptedSnapshot == nil {
		// The disk lacks the entry, so the follower needs a snapshot. Storing that deletes a damaged segment.
		c.storeLogBase(c.log.baseIndex)
	}
}
