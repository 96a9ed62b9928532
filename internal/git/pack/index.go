package pack

import (
	"bufio"
	"bytes"
	"crypto/sha1"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"causal.example/causal/internal/git/oid"
)

const (
	indexHeader     = "\xfftOc\x00\x00\x00\x02"
	fanoutLength    = 256 * 4
	largeOffsetFlag = 1 << 31
)

// indexEntry locates an object in a pack.
type indexEntry struct {
	id     oid.ID
	crc    uint32
	offset int64
}

// writeIndex sorts entries and writes the index of the pack that has packChecksum.
func writeIndex(output io.Writer, entries []indexEntry, packChecksum []byte) error {
	slices.SortFunc(entries, func(left, right indexEntry) int { return bytes.Compare(left.id[:], right.id[:]) })
	checksum := sha1.New()
	// A bufio.Writer keeps its first error and returns it from Flush.
	buffered := bufio.NewWriterSize(io.MultiWriter(output, checksum), ioBufferSize)
	write := func(data []byte) { _, _ = buffered.Write(data) }
	writeUint32 := func(value uint32) { write(binary.BigEndian.AppendUint32(buffered.AvailableBuffer(), value)) }

	write([]byte(indexHeader))
	count := 0
	for firstByte := range 256 {
		for count < len(entries) && int(entries[count].id[0]) <= firstByte {
			count++
		}
		writeUint32(uint32(count))
	}
	for index := range entries {
		write(entries[index].id[:])
	}
	for _, entry := range entries {
		writeUint32(entry.crc)
	}
	var largeOffsets []byte
	for _, entry := range entries {
		if entry.offset < largeOffsetFlag {
			writeUint32(uint32(entry.offset))
			continue
		}
		writeUint32(largeOffsetFlag | uint32(len(largeOffsets)/8))
		largeOffsets = binary.BigEndian.AppendUint64(largeOffsets, uint64(entry.offset))
	}
	write(largeOffsets)
	write(packChecksum)
	if err := buffered.Flush(); err != nil {
		return err
	}
	_, err := output.Write(checksum.Sum(nil))
	return err
}

// indexTables are the sections of an index file.
type indexTables struct {
	fanout       [257]uint32 // fanout[b] is the number of IDs whose first byte is less than b
	ids          []byte
	crcs         []byte
	offsets      []byte
	largeOffsets []byte
	packChecksum []byte
}

func parseIndex(data []byte) (*indexTables, error) {
	tables, hasHeader := bytes.CutPrefix(data, []byte(indexHeader))
	if !hasHeader || len(tables) < fanoutLength+2*checksumLength {
		return nil, errors.New("index is truncated or does not have version 2")
	}
	index := &indexTables{packChecksum: data[len(data)-2*checksumLength:][:checksumLength]}
	for firstByte := range 256 {
		index.fanout[firstByte+1] = binary.BigEndian.Uint32(tables[4*firstByte:])
	}
	tables = tables[fanoutLength : len(tables)-2*checksumLength]
	count := index.getCount()
	if !slices.IsSorted(index.fanout[:]) || len(tables) < count*(oid.Size+8) {
		return nil, fmt.Errorf("index of %d bytes cannot hold the %d objects that it declares", len(data), count)
	}
	index.ids, index.crcs = tables[:count*oid.Size], tables[count*oid.Size:][:count*4]
	index.offsets, index.largeOffsets = tables[count*(oid.Size+4):][:count*4], tables[count*(oid.Size+8):]
	return index, nil
}

func (x *indexTables) getCount() int { return int(x.fanout[256]) }

func (x *indexTables) getID(position int) oid.ID { return oid.ID(x.ids[position*oid.Size:]) }

// getOffset returns the pack offset of the object at position, or -1 if the index is corrupt.
func (x *indexTables) getOffset(position int) int64 {
	offset := binary.BigEndian.Uint32(x.offsets[position*4:])
	if offset&largeOffsetFlag == 0 {
		return int64(offset)
	}
	start := int(offset&^largeOffsetFlag) * 8
	if start+8 > len(x.largeOffsets) {
		return -1
	}
	return int64(binary.BigEndian.Uint64(x.largeOffsets[start:]))
}

// findOffset interpolates: IDs are uniformly distributed, so a few probes near each
// other replace a binary search's cache miss per step. IDs that were chosen to
// defeat this only cost maxInterpolationCount probes more than a binary search.
func (x *indexTables) findOffset(id oid.ID) (offset int64, isFound bool) {
	const maxInterpolationCount = 6
	low, high := int(x.fanout[id[0]]), int(x.fanout[int(id[0])+1])
	// A key is the four bytes after the first. Those in [low, high) are within [lowKey, highKey].
	key, lowKey, highKey := uint64(binary.BigEndian.Uint32(id[1:])), uint64(0), uint64(math.MaxUint32)
	for probeCount := 0; low < high; probeCount++ {
		probe := (low + high) / 2
		if probeCount < maxInterpolationCount {
			probe = low + int((key-lowKey)*uint64(high-low)/(highKey-lowKey+1))
		}
		probeID := x.ids[probe*oid.Size:][:oid.Size]
		probeKey := uint64(binary.BigEndian.Uint32(probeID[1:]))
		switch {
		case probeKey == key && oid.ID(probeID) == id:
			return x.getOffset(probe), true
		case probeKey < key, probeKey == key && bytes.Compare(probeID, id[:]) < 0:
			low, lowKey = probe+1, probeKey
		default:
			high, highKey = probe, probeKey
		}
	}
	return 0, false
}
