// Package blobdelta streams one large object as its differences from another, in memory that does not grow with
// their size beyond a fixed limit.
//
// Both objects are cut into chunks where their content, not their offset, says so. An insertion therefore changes
// only the chunks around it. Chunks are compared by a 64-bit hash, so the receiver must verify the result.
//
// A delta is a sequence of instructions, whose numbers are unsigned varints:
//
//	length*2   bytes[length]   append these bytes
//	length*2+1 offset          append length bytes of the base from offset
package blobdelta

import (
	"bufio"
	"encoding/binary"
	"hash/maphash"
	"io"
	"math/bits"
	"math/rand/v2"
)

const (
	// Chunks average at least 1 KiB, and more if an index would otherwise have over maxChunkCount of them.
	minChunkBits  = 10
	maxChunkCount = 1 << 18
	// maxLiteralBytes and maxCopyBytes bound an instruction, so that the receiver works while the sender reads.
	maxLiteralBytes = 128 << 10
	maxCopyBytes    = 4 << 20
	readBufferBytes = 256 << 10
)

// gearTable maps each byte to a random number. It is the same in every process only to make results repeatable.
var gearTable = func() (table [256]uint64) {
	random := rand.New(rand.NewPCG(1, 1))
	for index := range table {
		table[index] = random.Uint64()
	}
	return table
}()

// scanChunks calls visit with each chunk of source, which is valid during the call. Their average length is about
// 2^chunkBits.
func scanChunks(source io.Reader, chunkBits int, visit func(chunk []byte) error) error {
	minLength, maxLength := 1<<(chunkBits-1), 4<<chunkBits
	scanner := bufio.NewScanner(source)
	scanner.Buffer(make([]byte, max(readBufferBytes, 2*maxLength)), 0)
	scanner.Split(func(data []byte, isLast bool) (int, []byte, error) {
		if len(data) == 0 || len(data) < maxLength && !isLast {
			return 0, nil, nil
		}
		length := findBoundary(data[:min(len(data), maxLength)], minLength, chunkBits-1)
		return length, data[:length], nil
	})
	for scanner.Scan() {
		if err := visit(scanner.Bytes()); err != nil {
			return err
		}
	}
	return scanner.Err()
}

// findBoundary returns the first length above minLength at which a hash of the last 64 bytes begins with
// zeroBitCount zeros, or else the length of data.
func findBoundary(data []byte, minLength, zeroBitCount int) int {
	const hashedBytes = 64
	limit := uint64(1) << (64 - zeroBitCount)
	var hash uint64
	for index := minLength - hashedBytes; index < len(data); index++ {
		hash = hash<<1 + gearTable[data[index]]
		if hash < limit && index >= minLength {
			return index + 1
		}
	}
	return len(data)
}

// Index locates the chunks of a base. It is immutable.
type Index struct {
	chunkBits int
	seed      maphash.Seed
	// Chunk i has hashes[i] and begins at offsets[i].
	hashes  []uint64
	offsets []int64
	// firstByHash has the first chunk with each hash.
	firstByHash map[uint64]int32
}

// NewIndex reads base, which has size bytes.
func NewIndex(base io.Reader, size int64) (*Index, error) {
	chunkBits := max(minChunkBits, bits.Len64(uint64(max(size-1, 0)/maxChunkCount)))
	x := &Index{chunkBits: chunkBits, seed: maphash.MakeSeed(), firstByHash: make(map[uint64]int32, size>>chunkBits)}
	var offset int64
	err := scanChunks(base, chunkBits, func(chunk []byte) error {
		hash := maphash.Bytes(x.seed, chunk)
		if _, exists := x.firstByHash[hash]; !exists {
			x.firstByHash[hash] = int32(len(x.hashes))
		}
		x.hashes, x.offsets = append(x.hashes, hash), append(x.offsets, offset)
		offset += int64(len(chunk))
		return nil
	})
	return x, err
}

// findChunk returns the index of a chunk with this content. It prefers expectedIndex, which keeps a copy of
// repetitive content in one piece.
func (x *Index) findChunk(chunk []byte, expectedIndex int) (index int, exists bool) {
	hash := maphash.Bytes(x.seed, chunk)
	if expectedIndex < len(x.hashes) && x.hashes[expectedIndex] == hash {
		return expectedIndex, true
	}
	first, exists := x.firstByHash[hash]
	return int(first), exists
}

// CountSharedBytes returns how many bytes of target a delta would copy from the base.
func (x *Index) CountSharedBytes(target io.Reader) (sharedBytes int64, err error) {
	err = scanChunks(target, x.chunkBits, func(chunk []byte) error {
		if _, exists := x.findChunk(chunk, 0); exists {
			sharedBytes += int64(len(chunk))
		}
		return nil
	})
	return sharedBytes, err
}

// WriteDelta writes the delta from the base to target. It exceeds the target by at most 3 bytes in 128 KiB.
func (x *Index) WriteDelta(delta io.Writer, target io.Reader) error {
	pending := encoder{delta: delta}
	expectedIndex := 0
	err := scanChunks(target, x.chunkBits, func(chunk []byte) error {
		const minCopyBytes = 32 // A shorter copy can take more bytes than it saves.
		index, exists := x.findChunk(chunk, expectedIndex)
		if !exists || len(chunk) < minCopyBytes {
			return pending.addLiteral(chunk)
		}
		expectedIndex = index + 1
		return pending.addCopy(x.offsets[index], int64(len(chunk)))
	})
	if err != nil {
		return err
	}
	return pending.flush()
}

// encoder joins neighboring instructions. At most one of literal and the copy is not empty.
type encoder struct {
	delta                  io.Writer
	literal                []byte
	copyOffset, copyLength int64
	instruction            []byte
}

func (e *encoder) addLiteral(chunk []byte) (err error) {
	if e.copyLength > 0 || len(e.literal) >= maxLiteralBytes {
		err = e.flush()
	}
	e.literal = append(e.literal, chunk...)
	return err
}

func (e *encoder) addCopy(offset, length int64) (err error) {
	if e.copyLength == 0 || e.copyOffset+e.copyLength != offset || e.copyLength >= maxCopyBytes {
		err = e.flush()
		e.copyOffset = offset
	}
	e.copyLength += length
	return err
}

func (e *encoder) flush() error {
	switch {
	case e.copyLength > 0:
		e.instruction = binary.AppendUvarint(e.instruction[:0], uint64(2*e.copyLength+1))
		e.instruction = binary.AppendUvarint(e.instruction, uint64(e.copyOffset))
	case len(e.literal) > 0:
		e.instruction = append(binary.AppendUvarint(e.instruction[:0], uint64(2*len(e.literal))), e.literal...)
	default:
		return nil
	}
	e.literal, e.copyLength = e.literal[:0], 0
	_, err := e.delta.Write(e.instruction)
	return err
}
