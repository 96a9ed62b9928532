package wan

import "sync"

const pageBytes = 32 << 10

// page holds the bytes of a stream from a multiple of pageBytes on.
type page [pageBytes]byte

var pagePool = sync.Pool{New: func() any { return new(page) }}

// pageBuffer stores a window of a stream's bytes by their offsets, and never moves them.
type pageBuffer struct {
	// pages begins with the page whose index in the stream is firstIndex. An element without stored bytes is nil.
	pages      []*page
	firstIndex uint64
}

func (b *pageBuffer) storeBytes(offset uint64, data []byte) {
	for len(data) > 0 {
		index := int(offset/pageBytes - b.firstIndex)
		for len(b.pages) <= index {
			b.pages = append(b.pages, nil)
		}
		if b.pages[index] == nil {
			b.pages[index] = pagePool.Get().(*page)
		}
		byteCount := copy(b.pages[index][offset%pageBytes:], data)
		offset, data = offset+uint64(byteCount), data[byteCount:]
	}
}

// appendBytes appends the bytes of stored to destination.
func (b *pageBuffer) appendBytes(destination []byte, stored byteRange) []byte {
	for offset := stored.start; offset < stored.end; {
		data := b.pages[offset/pageBytes-b.firstIndex][offset%pageBytes:]
		data = data[:min(uint64(len(data)), stored.end-offset)]
		destination, offset = append(destination, data...), offset+uint64(len(data))
	}
	return destination
}

// releasePages frees the pages that end at or before offset. All bytes before offset must have been stored.
func (b *pageBuffer) releasePages(offset uint64) {
	for ; b.firstIndex < offset/pageBytes; b.firstIndex++ {
		pagePool.Put(b.pages[0])
		b.pages[0], b.pages = nil, b.pages[1:]
	}
}
