package blobcodec

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"time"
)

const (
	// minMatchSize is the length of the shortest copy, and of the bytes that the index hashes.
	minMatchSize = 32
	// The index has a block of the base every minBlockSize bytes, or more rarely to have at most maxBlockCount.
	minBlockSize  = 32
	maxBlockCount = 1 << 18
	maxIndexSize  = 2 * maxBlockCount * 8
	// indexTimeout keeps the receiver, which gets nothing meanwhile, from giving up. The rest of a huge base is not indexed.
	indexTimeout = 10 * time.Second

	// minScanSize bytes are searched before any are skipped.
	minScanSize = 4 << 10
	// The search skips 1/skipDivisor of the current run of new bytes, so unrelated content costs little time.
	skipDivisor = 16

	// Up to offset N of the target, a search may load initialLoadAllowance + loadAllowancePerByte*N bytes of the base.
	initialLoadAllowance = 2 * cacheSize
	loadAllowancePerByte = 8
)

// differ finds the parts of a target that are in the base. It compares both at the current displacement, which finds
// all of an edit in place at the speed of memory. It indexes the base only once that has failed for 1/1024 of its size.
type differ struct {
	base         baseCache
	displacement int64
	index        *blockIndex
	// literalSize counts all bytes that were not found, and literalRunSize those since the last copy.
	literalSize, literalRunSize int64
}

// match is length bytes from start in a window, which the base has at displacement.
type match struct {
	start, length int
	displacement  int64
}

// CountSharedBytes returns how many bytes of sample, the start of a target, a stream would copy from base.
func CountSharedBytes(base Base, sample []byte) int64 {
	d := differ{base: baseCache{base: base}}
	d.appendInstructions(nil, sample, 0)
	return int64(len(sample)) - d.literalSize
}

// appendInstructions appends the instructions for window, which is at offset in the target.
func (d *differ) appendInstructions(instructions, window []byte, offset int64) []byte {
	d.base.maxLoadedSize = initialLoadAllowance + loadAllowancePerByte*(offset+int64(len(window)))
	for len(window) > 0 {
		found := d.findMatch(window, offset)
		if found.start > 0 {
			instructions = append(binary.AppendUvarint(instructions, 2*uint64(found.start)), window[:found.start]...)
			d.literalSize, d.literalRunSize = d.literalSize+int64(found.start), d.literalRunSize+int64(found.start)
		}
		if found.length > 0 {
			instructions = binary.AppendVarint(binary.AppendUvarint(instructions, 2*uint64(found.length)+1), found.displacement-d.displacement)
			d.displacement, d.literalRunSize = found.displacement, 0
		}
		window, offset = window[found.start+found.length:], offset+int64(found.start+found.length)
	}
	return instructions
}

// findMatch returns the first match that it finds in window, or an empty one at its end.
func (d *differ) findMatch(window []byte, offset int64) match {
	scanSize := int(min(max(minScanSize, 3*getBlockSize(d.base.base.Size)), windowSize))
	for start := 0; d.base.base.Size > 0 && start < len(window); {
		end := min(start+scanSize, len(window))
		found := d.scanRange(window, offset, start, end)
		if d.index == nil && d.literalSize+int64(min(found.start, end)) > d.base.base.Size/1024 {
			d.index = buildIndex(&d.base)
			found = d.scanRange(window, offset, 0, end)
		}
		if found.length > 0 {
			return found
		}
		start = end + int(min((d.literalRunSize+int64(end))/skipDivisor, windowSize))
	}
	return match{start: len(window)}
}

// scanRange is findMatch for the matches that include a position from start to end.
func (d *differ) scanRange(window []byte, offset int64, start, end int) match {
	// aligned has the base's bytes from position on, at the current displacement.
	var aligned []byte
	for position := start; position < min(end, len(window)-minMatchSize+1); position++ {
		block := (*[minMatchSize]byte)(window[position:])
		if len(aligned) == 0 {
			aligned = d.base.getBytesFrom(offset + int64(position) + d.displacement)
		}
		if len(aligned) >= minMatchSize && [8]byte(aligned) == [8]byte(block[:]) && [minMatchSize]byte(aligned) == *block {
			if found := d.extendMatch(window, offset, position, d.displacement); found.length >= minMatchSize {
				return found
			}
			aligned = nil
		}
		aligned = aligned[min(len(aligned), 1):]
		if baseOffset, isIndexed := d.index.findBlock(block); isIndexed {
			if found := d.extendMatch(window, offset, position, baseOffset-offset-int64(position)); found.length >= minMatchSize {
				return found
			}
			aligned = nil // Its page may have been replaced.
		}
	}
	return match{start: len(window)}
}

// extendMatch returns the longest match around position that has displacement.
func (d *differ) extendMatch(window []byte, offset int64, position int, displacement int64) match {
	start, end, baseOffset := position, position, offset+displacement
	for isOpen := true; isOpen && start > 0; {
		found, err := d.base.getPage(baseOffset + int64(start) - 1)
		if err != nil {
			break
		}
		before := found.data[:baseOffset+int64(start)-found.offset]
		for ; start > 0 && len(before) > 0 && before[len(before)-1] == window[start-1]; start-- {
			before = before[:len(before)-1]
		}
		isOpen = len(before) == 0
	}
	for isOpen := true; isOpen && end < len(window); {
		after := d.base.getBytesFrom(baseOffset + int64(end))
		length := measureCommonPrefix(window[end:], after)
		end, isOpen = end+length, length > 0 && length == len(after)
	}
	return match{start, end - start, displacement}
}

func measureCommonPrefix(first, second []byte) (length int) {
	const stride = 256
	limit := min(len(first), len(second))
	for length+stride <= limit && bytes.Equal(first[length:length+stride], second[length:length+stride]) {
		length += stride
	}
	for length < limit && first[length] == second[length] {
		length++
	}
	return length
}

// blockIndex is a hash table of the first minMatchSize bytes of a base's blocks. Of colliding blocks it has the first.
type blockIndex struct {
	blockSize int64
	// slots has the upper half of a block's hash, and in the lower half the block's number plus one. Its length is a power of two.
	slots []uint64
}

func getBlockSize(baseSize int64) int64 {
	return max(minBlockSize, int64(1)<<bits.Len64(uint64(max(baseSize-1, 0)/maxBlockCount)))
}

func hashBlock(block *[minMatchSize]byte) uint64 {
	getWord := func(index int) uint64 { return binary.LittleEndian.Uint64(block[8*index:]) }
	// The sum of products is followed by a multiplication whose halves are folded, so that all bits reach the lower half.
	high, low := bits.Mul64(getWord(0)*0x9e3779b97f4a7c15+bits.RotateLeft64(getWord(1)*0xc2b2ae3d27d4eb4f, 17)+
		bits.RotateLeft64(getWord(2)*0x165667b19e3779f9, 31)+bits.RotateLeft64(getWord(3)*0xd6e8feb86659fd93, 47), 0xff51afd7ed558ccd)
	return high ^ low
}

// buildIndex reads the base once, which does not count toward the allowance of its cache.
func buildIndex(cache *baseCache) *blockIndex {
	defer func(loadedSize, maxLoadedSize int64) {
		cache.loadedSize, cache.maxLoadedSize = loadedSize, maxLoadedSize
	}(cache.loadedSize, cache.maxLoadedSize)
	cache.maxLoadedSize += cache.base.Size + pageSize
	index, deadline := &blockIndex{blockSize: getBlockSize(cache.base.Size)}, time.Now().Add(indexTimeout)
	index.slots = make([]uint64, 2<<bits.Len64(uint64((cache.base.Size-1)/index.blockSize)))
	for offset := int64(0); offset%pageSize != 0 || time.Now().Before(deadline); offset += index.blockSize {
		block := cache.getBytesFrom(offset)
		if len(block) < minMatchSize {
			break
		}
		hash := hashBlock((*[minMatchSize]byte)(block))
		if slot := &index.slots[hash&uint64(len(index.slots)-1)]; *slot == 0 {
			*slot = hash>>32<<32 | uint64(offset/index.blockSize+1)
		}
	}
	return index
}

// findBlock returns the offset of a block that probably starts with these bytes. The index may be nil.
func (x *blockIndex) findBlock(block *[minMatchSize]byte) (offset int64, isIndexed bool) {
	if x == nil {
		return 0, false
	}
	hash := hashBlock(block)
	slot := x.slots[hash&uint64(len(x.slots)-1)]
	return int64(uint32(slot)-1) * x.blockSize, slot>>32 == hash>>32 && slot != 0
}
