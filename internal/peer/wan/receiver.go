package wan

import (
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
	// maxRangeCount limits the gaps in the received bytes.
	maxRangeCount = 4096
)

// receiver puts segments in order. It copies each one to its final position, because one goroutine delivers the
// datagrams of many connections and must never wait for a large copy.
type receiver struct {
	// The bytes from readOffset to offset are ready, and offset is the first missing one.
	readOffset, offset uint64
	buffer             pageBuffer
	// ranges arrived beyond offset, in order, with a gap before each.
	ranges []byteRange
	// limit is the end of the window. It never decreases.
	limit uint64
	// recentBytes is the bytes read up to recentAt, each weighted down by its age in round trips.
	recentBytes float64
	recentAt    time.Duration
}

func (r *receiver) getReadyBytes() int { return int(r.offset - r.readOffset) }

// addSegment copies s, unless it is outside the window or overlaps received bytes. A sender never changes a
// segment's bounds, so an overlap is a duplicate.
func (r *receiver) addSegment(s segment) {
	added := byteRange{s.offset, s.getEnd()}
	index := sort.Search(len(r.ranges), func(index int) bool { return r.ranges[index].end > added.start })
	hasNext := index < len(r.ranges)
	if added.start < r.offset || added.end > r.limit || hasNext && r.ranges[index].start < added.end {
		return
	}
	if hasNext && r.ranges[index].start == added.end {
		added.end = r.ranges[index].end
		r.ranges = slices.Delete(r.ranges, index, index+1)
	}
	switch {
	case added.start == r.offset:
		r.offset = added.end
	case index > 0 && r.ranges[index-1].end == added.start:
		r.ranges[index-1].end = added.end
	case len(r.ranges) < maxRangeCount:
		r.ranges = slices.Insert(r.ranges, index, added)
	default:
		return
	}
	r.buffer.storeBytes(s.offset, s.data)
}

func (r *receiver) read(destination []byte) int {
	readBytes := min(len(destination), r.getReadyBytes())
	r.buffer.appendBytes(destination[:0], byteRange{r.readOffset, r.readOffset + uint64(readBytes)})
	r.readOffset += uint64(readBytes)
	r.buffer.releasePages(r.readOffset)
	r.recentBytes += float64(readBytes)
	return readBytes
}

// advanceWindow moves limit past what the reader has taken.
func (r *receiver) advanceWindow(now, roundTrip time.Duration) {
	const minHorizon = 50 * time.Millisecond
	r.recentBytes *= math.Exp(-float64(now-r.recentAt) / float64(max(roundTrip, minHorizon)))
	r.recentAt = now
	window := min(minWindowBytes+uint64(windowRoundTrips*r.recentBytes), maxWindowBytes)
	r.limit = max(r.limit, r.readOffset+window)
}
