package delta

import (
	"iter"
	"slices"
)

const (
	// minSharingSize is the size in bytes below which the result of Apply is one buffer.
	minSharingSize = 8 << 10
	// A result becomes one buffer once its patch exceeds both 1/maxPatchShare of its size and minPatchLimit bytes.
	maxPatchShare = 16
	minPatchLimit = 1 << 10
	// spareCapacity is the number of pieces that a typical delta adds.
	spareCapacity = 8
	pieceSize     = 8
)

// piece is a run of a Rope that ends before the offset end. source is its offset in the base or, if
// it is len(base) or more, in the literals that follow the base.
type piece struct{ end, source uint32 }

// Rope is an immutable byte string that is stored as a base and a patch. Versions of a large object
// share one base, so each takes memory in proportion to its changes. The zero Rope is empty.
type Rope struct {
	base     []byte
	literals []byte
	pieces   []piece // nil if the string is base
}

// NewRope returns the Rope that consists of content, which it retains.
func NewRope(content []byte) Rope { return Rope{base: content} }

// Len returns the length in bytes.
func (r Rope) Len() int {
	if r.pieces == nil {
		return len(r.base)
	}
	return r.getPieceStart(len(r.pieces))
}

// GetPatchSize returns the memory in bytes that r retains besides its base.
func (r Rope) GetPatchSize() int { return len(r.literals) + pieceSize*len(r.pieces) }

// GetLiterals returns the bytes that were inserted, in the order of insertion.
func (r Rope) GetLiterals() []byte { return r.literals }

// WithSources returns r with other copies of its base and its literals. A cache that holds
// those elsewhere passes nil; that Rope must not be read until it has them again.
func (r Rope) WithSources(base, literals []byte) Rope {
	return Rope{base: base, literals: literals, pieces: r.pieces}
}

func (r Rope) getPieceStart(index int) int {
	if index == 0 {
		return 0
	}
	return int(r.pieces[index-1].end)
}

// findPiece returns the index of the piece that contains offset.
func (r Rope) findPiece(offset int) int {
	low, high := 0, len(r.pieces)
	for low < high {
		if middle := (low + high) / 2; int(r.pieces[middle].end) <= offset {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// GetRun returns the contiguous bytes from offset on. The result is empty only if offset is Len.
func (r Rope) GetRun(offset int) []byte {
	if r.pieces == nil {
		return r.base[offset:]
	}
	return r.getPieceRun(offset)
}

func (r Rope) getPieceRun(offset int) []byte {
	index := r.findPiece(offset)
	if index == len(r.pieces) {
		return nil
	}
	source, length := int(r.pieces[index].source)+offset-r.getPieceStart(index), int(r.pieces[index].end)-offset
	if source < len(r.base) {
		return r.base[source:][:length]
	}
	return r.literals[source-len(r.base):][:length]
}

// IterateRuns yields the bytes in order.
func (r Rope) IterateRuns() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for offset := 0; offset < r.Len(); {
			run := r.GetRun(offset)
			if !yield(run) {
				return
			}
			offset += len(run)
		}
	}
}

// AppendRange appends the bytes from start up to end to buffer.
func (r Rope) AppendRange(buffer []byte, start, end int) []byte {
	for start < end {
		run := r.GetRun(start)
		run = run[:min(len(run), end-start)]
		buffer, start = append(buffer, run...), start+len(run)
	}
	return buffer
}

// Bytes returns the whole string, which the caller must not modify. It copies unless r has no patch.
func (r Rope) Bytes() []byte {
	if r.pieces == nil {
		return r.base
	}
	return r.AppendRange(make([]byte, 0, r.Len()), 0, r.Len())
}

// MeasureCommonRun returns the number of equal bytes from leftOffset of left and from rightOffset of
// right. It does not read the bytes that both share.
func MeasureCommonRun(left, right Rope, leftOffset, rightOffset int) (length int) {
	for {
		leftRun, rightRun := left.GetRun(leftOffset+length), right.GetRun(rightOffset+length)
		runLength := min(len(leftRun), len(rightRun))
		if runLength == 0 {
			return length
		}
		if &leftRun[0] != &rightRun[0] {
			if equalLength := measureCommonPrefix(leftRun, rightRun); equalLength < runLength {
				return length + equalLength
			}
		}
		length += runLength
	}
}

// Builder builds a Rope from left to right.
type Builder struct{ rope Rope }

// NewBuilder returns a Builder of a Rope on base, which is empty so far.
func NewBuilder(base []byte) *Builder { return &Builder{Rope{base: base, pieces: []piece{}}} }

// AppendCopy appends length bytes at offset of the base.
func (b *Builder) AppendCopy(offset, length int) { b.appendPiece(offset, length) }

// AppendInsert appends a copy of literal.
func (b *Builder) AppendInsert(literal []byte) {
	b.appendPiece(len(b.rope.base)+len(b.rope.literals), len(literal))
	b.rope.literals = append(b.rope.literals, literal...)
}

// appendPiece extends the last piece if source continues it within the base or within the literals.
func (b *Builder) appendPiece(source, length int) {
	if length == 0 {
		return
	}
	rope := &b.rope
	count := len(rope.pieces)
	start := rope.getPieceStart(count)
	if count > 0 && source != len(rope.base) && source == int(rope.pieces[count-1].source)+start-rope.getPieceStart(count-1) {
		rope.pieces[count-1].end += uint32(length)
		return
	}
	rope.pieces = append(rope.pieces, piece{end: uint32(start + length), source: uint32(source)})
}

// appendRange appends a range of original, whose base and literals b has too.
func (b *Builder) appendRange(original Rope, start, end int) {
	if original.pieces == nil {
		b.appendPiece(start, end-start)
		return
	}
	for index := original.findPiece(start); start < end; index++ {
		pieceEnd := min(int(original.pieces[index].end), end)
		b.appendPiece(int(original.pieces[index].source)+start-original.getPieceStart(index), pieceEnd-start)
		start = pieceEnd
	}
}

// GetPatchSize is Rope.GetPatchSize of what was appended.
func (b *Builder) GetPatchSize() int { return b.rope.GetPatchSize() }

// Finish returns the Rope, whose list of pieces has no spare capacity.
func (b *Builder) Finish() Rope {
	return Rope{base: b.rope.base, literals: b.rope.literals, pieces: slices.Clone(b.rope.pieces)}
}
