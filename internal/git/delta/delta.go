// Package delta applies and encodes the deltas of Git packs.
//
// A delta is the size of its base, the size of its result, and instructions that
// each copy a range of the base or insert literal bytes. A result is a Rope, which
// shares the unchanged bytes of its base.
package delta

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
)

const (
	copyFlag          = 0x80
	offsetByteCount   = 4
	lengthByteCount   = 3
	maxInsertLength   = 0x7f
	maxCopyLength     = 0xffffff
	defaultCopyLength = 0x10000 // the meaning of a copy length of zero

	// MinLength is the length in bytes of the shortest delta that Git applies.
	MinLength = 4
	// MaxHeaderLength is the length in bytes of the longest header.
	MaxHeaderLength = 2 * binary.MaxVarintLen64
)

var errTruncated = errors.New("delta is truncated")

// ParseHeader returns the sizes that a delta declares, and its instructions.
func ParseHeader(delta []byte) (baseSize, resultSize int64, instructions []byte, err error) {
	var sizes [2]int64
	for index := range sizes {
		size, length := binary.Uvarint(delta)
		if length <= 0 || size > math.MaxInt64 {
			return 0, 0, nil, errors.New("delta header is truncated or overflows 63 bits")
		}
		sizes[index], delta = int64(size), delta[length:]
	}
	return sizes[0], sizes[1], delta, nil
}

// instruction inserts literal or, if literal is nil, copies length bytes at offset.
type instruction struct {
	literal        []byte
	offset, length int
}

func parseInstruction(instructions []byte) (parsed instruction, rest []byte, err error) {
	opcode, rest := instructions[0], instructions[1:]
	switch {
	case opcode == 0:
		return parsed, nil, errors.New("delta has the reserved opcode 0")
	case opcode&copyFlag == 0 && int(opcode) > len(rest):
		return parsed, nil, errTruncated
	case opcode&copyFlag == 0:
		return instruction{literal: rest[:opcode], length: int(opcode)}, rest[opcode:], nil
	}
	var operands uint64
	for index := range offsetByteCount + lengthByteCount {
		if opcode&(1<<index) == 0 {
			continue
		}
		if len(rest) == 0 {
			return parsed, nil, errTruncated
		}
		operands, rest = operands|uint64(rest[0])<<(8*index), rest[1:]
	}
	parsed.offset, parsed.length = int(uint32(operands)), int(operands>>(8*offsetByteCount))
	if parsed.length == 0 {
		parsed.length = defaultCopyLength
	}
	return parsed, rest, nil
}

// Apply returns the result of applying deltas to r, first to last. It fails, before allocating, on any
// result of more than sizeLimit bytes, which must be below 1 GiB.
//
// A large result that differs little from the base of r shares that base. Any other is one buffer.
func (r Rope) Apply(sizeLimit int, deltas ...[]byte) (Rope, error) {
	if len(deltas) == 0 {
		return r, nil
	}
	current := r
	current.literals = slices.Clip(current.literals) // The steps append to it, and r must not change.
	var sparePieces []piece
	for index, delta := range deltas {
		next, err := current.applyDelta(delta, sizeLimit, sparePieces[:0])
		if err != nil {
			return Rope{}, err
		}
		if index > 0 {
			sparePieces = current.pieces
		}
		current = next
	}
	if size := current.Len(); size < minSharingSize || size < len(current.base)/2 {
		return NewRope(current.Bytes()), nil
	}
	return current, nil
}

// applyDelta appends to r.literals and to pieces.
func (r Rope) applyDelta(delta []byte, sizeLimit int, pieces []piece) (Rope, error) {
	baseSize, resultSize, instructions, err := ParseHeader(delta)
	switch {
	case err != nil:
		return Rope{}, err
	case baseSize != int64(r.Len()):
		return Rope{}, fmt.Errorf("delta expects a base of %d bytes, but the base has %d", baseSize, r.Len())
	case resultSize > int64(sizeLimit):
		return Rope{}, fmt.Errorf("delta result has %d bytes; the limit is %d", resultSize, sizeLimit)
	}
	result := Builder{Rope{base: r.base, literals: r.literals, pieces: slices.Grow(pieces, len(r.pieces)+spareCapacity)}}
	patchLimit := max(int(resultSize)/maxPatchShare, minPatchLimit)
	var flat []byte // replaces result once its patch exceeds patchLimit
	size := 0
	for len(instructions) > 0 {
		var next instruction
		next, instructions, err = parseInstruction(instructions)
		switch {
		case err != nil:
			return Rope{}, err
		case size+next.length > int(resultSize):
			return Rope{}, fmt.Errorf("delta produces more than the %d bytes that it declares", resultSize)
		case next.literal == nil && next.offset+next.length > int(baseSize):
			return Rope{}, fmt.Errorf("delta copies %d bytes at offset %d of a base of %d bytes", next.length, next.offset, baseSize)
		case flat != nil && next.literal != nil:
			flat = append(flat, next.literal...)
		case flat != nil:
			flat = r.AppendRange(flat, next.offset, next.offset+next.length)
		case next.literal != nil:
			result.AppendInsert(next.literal)
		default:
			result.appendRange(r, next.offset, next.offset+next.length)
		}
		size += next.length
		if flat == nil && result.GetPatchSize() > patchLimit {
			flat = result.rope.AppendRange(make([]byte, 0, resultSize), 0, size)
		}
	}
	if size != int(resultSize) {
		return Rope{}, fmt.Errorf("delta produces %d bytes but declares %d", size, resultSize)
	}
	if flat != nil || size == 0 {
		return NewRope(flat), nil
	}
	return result.rope, nil
}
