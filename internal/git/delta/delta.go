// Package delta applies and encodes the deltas of Git packs.
//
// A delta is the size of its base, the size of its result, and instructions that
// each copy a range of the base or insert literal bytes.
package delta

import (
	"bytes"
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

// Apply returns the result of applying deltas to base, first to last. It fails,
// before allocating, on any result of more than sizeLimit bytes.
//
// Intermediate results are lists of slices of base and of the deltas, so a chain
// of small changes to a large object copies the object once.
func Apply(base []byte, sizeLimit int, deltas ...[]byte) ([]byte, error) {
	var current, next rope
	current.appendPiece(base)
	for _, delta := range deltas {
		next = rope{pieces: next.pieces[:0], ends: next.ends[:0]}
		if err := next.applyDelta(&current, delta, sizeLimit); err != nil {
			return nil, err
		}
		current, next = next, current
	}
	if current.flat != nil {
		return current.flat, nil
	}
	return bytes.Join(current.pieces, nil), nil
}

// rope is a byte string stored as pieces. One that would have too many pieces
// for its size switches to a single buffer, which bounds memory and search time.
type rope struct {
	pieces [][]byte
	ends   []int  // ends[i] is the offset after pieces[i]
	flat   []byte // if not nil, the whole string, and the only piece once complete
	size   int
}

// minAveragePieceLength is the average piece length below which copying is faster.
const minAveragePieceLength = 256

func (r *rope) appendPiece(piece []byte) {
	r.size += len(piece)
	if r.flat != nil {
		r.flat = append(r.flat, piece...)
		return
	}
	r.pieces, r.ends = append(r.pieces, piece), append(r.ends, r.size)
}

func (r *rope) appendRange(source *rope, offset, length int) {
	index, _ := slices.BinarySearch(source.ends, offset+1)
	for ; length > 0; index++ {
		piece := source.pieces[index]
		piece = piece[len(piece)-(source.ends[index]-offset):]
		piece = piece[:min(len(piece), length)]
		r.appendPiece(piece)
		offset, length = offset+len(piece), length-len(piece)
	}
}

// applyDelta fills the empty rope r.
func (r *rope) applyDelta(base *rope, delta []byte, sizeLimit int) error {
	baseSize, resultSize, instructions, err := ParseHeader(delta)
	switch {
	case err != nil:
		return err
	case baseSize != int64(base.size):
		return fmt.Errorf("delta expects a base of %d bytes, but the base has %d", baseSize, base.size)
	case resultSize > int64(sizeLimit):
		return fmt.Errorf("delta result has %d bytes; the limit is %d", resultSize, sizeLimit)
	}
	for len(instructions) > 0 {
		if r.flat == nil && len(r.pieces) >= int(resultSize)/minAveragePieceLength {
			r.flat = make([]byte, 0, resultSize)
			for _, piece := range r.pieces {
				r.flat = append(r.flat, piece...)
			}
		}
		var next instruction
		switch next, instructions, err = parseInstruction(instructions); {
		case err != nil:
			return err
		case r.size+next.length > int(resultSize):
			return fmt.Errorf("delta produces more than the %d bytes that it declares", resultSize)
		case next.literal != nil:
			r.appendPiece(next.literal)
		case next.offset+next.length > base.size:
			return fmt.Errorf("delta copies %d bytes at offset %d of a base of %d bytes", next.length, next.offset, base.size)
		default:
			r.appendRange(base, next.offset, next.length)
		}
	}
	if r.size != int(resultSize) {
		return fmt.Errorf("delta produces %d bytes but declares %d", r.size, resultSize)
	}
	if r.flat != nil {
		r.pieces, r.ends = append(r.pieces[:0], r.flat), append(r.ends[:0], r.size)
	}
	return nil
}
