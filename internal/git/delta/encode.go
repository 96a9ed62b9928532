package delta

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// AppendHeader starts a delta.
func AppendHeader(delta []byte, baseSize, resultSize int) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(delta, uint64(baseSize)), uint64(resultSize))
}

// AppendCopy appends instructions that copy length bytes at offset of the base.
func AppendCopy(delta []byte, offset, length int) []byte {
	for length > 0 {
		chunkLength := min(length, maxCopyLength)
		operands := uint64(offset) | uint64(chunkLength)<<(8*offsetByteCount)
		opcodeIndex := len(delta)
		delta = append(delta, copyFlag)
		for index := range offsetByteCount + lengthByteCount {
			if operand := byte(operands >> (8 * index)); operand != 0 {
				delta[opcodeIndex] |= 1 << index
				delta = append(delta, operand)
			}
		}
		offset, length = offset+chunkLength, length-chunkLength
	}
	return delta
}

// AppendInsert appends instructions that insert literal.
func AppendInsert(delta, literal []byte) []byte {
	for chunk := range slices.Chunk(literal, maxInsertLength) {
		delta = append(append(delta, byte(len(chunk))), chunk...)
	}
	return delta
}

// EncodeSplice returns a delta that keeps the common prefix and suffix of base
// and target and replaces the rest, or nil if it would exceed byteLimit.
func EncodeSplice(base, target []byte, byteLimit int) []byte {
	prefixLength := measureCommonPrefix(base, target)
	suffixLength := 0
	for prefixLength+suffixLength < min(len(base), len(target)) &&
		base[len(base)-1-suffixLength] == target[len(target)-1-suffixLength] {
		suffixLength++
	}
	literal := target[prefixLength : len(target)-suffixLength]
	if len(literal) > byteLimit {
		return nil
	}
	delta := AppendCopy(AppendHeader(nil, len(base), len(target)), 0, prefixLength)
	delta = AppendCopy(AppendInsert(delta, literal), len(base)-suffixLength, suffixLength)
	if len(delta) > byteLimit {
		return nil
	}
	return delta
}

// measureCommonPrefix returns the length of the longest common prefix.
func measureCommonPrefix(left, right []byte) int {
	limit, length := min(len(left), len(right)), 0
	// bytes.Equal is vectorized; each pass narrows down the first difference.
	for _, step := range [...]int{2048, 128, 16} {
		for length+step <= limit && bytes.Equal(left[length:length+step], right[length:length+step]) {
			length += step
		}
	}
	for length < limit && left[length] == right[length] {
		length++
	}
	return length
}
