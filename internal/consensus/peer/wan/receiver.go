package wan

import (
	"bytes"
	"math"
	"slices"
	"sort"
	"time"
)

const (
	// The window is minWindowBytes plus what the reader took in the last windowRoundTrips, so a slow reader
	// holds little memory and a fast one is not stopped by two losses of the same segment.
	minWindowBytes   = 2 << 20
	maxWindowBytes   = 64 << 20
	windowRoundTrips = 4
	// maxBlockCount limits the gaps in the received bytes.
	maxBlockCount = 4096
)

// receiver puts segments in order.
type receiver struct {
	// ready holds the unread bytes before offset, which is the first missing byte.
	ready  bytes.Buffer
	offset uint64
	// blocks lie beyond offset, in order, with a gap before each.
	blocks []segment
	// limit is the end of the window. It never decreases.
	limit uint64
	// recentBytes is the bytes read up to recentAt, each weighted down by its age in round trips.
	recentBytes float64
	recentAt    time.Duration
}

// addSegment copies s, unless it is outside the window or overlaps received bytes. A sender never changes a
// segment's bounds, so an overlap is a duplicate.
func (r *receiver) addSegment(s segment) {
	index := sort.Search(len(r.blocks), func(index int) bool { return r.blocks[index].getEnd() > s.offset })
	hasNext := index < len(r.blocks)
	if s.offset < r.offset || s.getEnd() > r.limit || hasNext && r.blocks[index].offset < s.getEnd() {
		return
	}
	var following []byte
	if hasNext && r.blocks[index].offset == s.getEnd() {
		following = r.blocks[index].data
		r.blocks = slices.Delete(r.blocks, index, index+1)
	}
	switch {
	case s.offset == r.offset:
		r.ready.Write(s.data)
		r.ready.Write(following)
		r.offset += uint64(len(s.data) + len(following))
	case index > 0 && r.blocks[index-1].getEnd() == s.offset:
		previous := &r.blocks[index-1]
		previous.data = append(append(previous.data, s.data...), following...)
	case len(r.blocks) < maxBlockCount:
		r.blocks = slices.Insert(r.blocks, index, segment{s.offset, slices.Concat(s.data, following)})
	}
}

func (r *receiver) read(destination []byte) int {
	byteCount, _ := r.ready.Read(destination) // Its only error means that nothing is ready.
	r.recentBytes += float64(byteCount)
	return byteCount
}

// advanceWindow moves limit past what the reader has taken.
func (r *receiver) advanceWindow(now, roundTrip time.Duration) {
	const minHorizon = 50 * time.Millisecond
	r.recentBytes *= math.Exp(-float64(now-r.recentAt) / float64(max(roundTrip, minHorizon)))
	r.recentAt = now
	window := min(minWindowBytes+uint64(windowRoundTrips*r.recentBytes), maxWindowBytes)
	r.limit = max(r.limit, r.offset-uint64(r.ready.Len())+window)
}

// releaseBuffer frees the memory of a large transfer that has been read.
func (r *receiver) releaseBuffer() {
	const retainedBytes = 256 << 10
	if r.ready.Len() == 0 && r.ready.Cap() > retainedBytes {
		r.ready = bytes.Buffer{}
	}
}

// listRanges appends the first maxAckRanges blocks to ranges.
func (r *receiver) listRanges(ranges []byteRange) []byteRange {
	for _, block := range r.blocks[:min(len(r.blocks), maxAckRanges)] {
		ranges = append(ranges, byteRange{block.offset, block.getEnd()})
	}
	return ranges
}
