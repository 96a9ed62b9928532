package conversion

import (
	"bufio"
	"errors"
	"io"
)

// Similarity is the result of Compare.
type Similarity int

// The results of Compare.
const (
	Different Similarity = iota
	// EqualWithoutCR means that only carriage returns differ, so a conversion of line ends may make the contents equal.
	EqualWithoutCR
	// EqualWithoutIdent means that right has "$Id: ...$" where left has "$Id$", which the attribute ident makes of that.
	EqualWithoutIdent
	Equal
)

// Compare reads left and right up to their first difference that is neither a carriage return nor an expanded "$Id$".
func Compare(left, right io.Reader) (Similarity, error) {
	leftReader, rightReader, result := bufio.NewReader(left), bufio.NewReader(right), Equal
	var recent [len(identPrefix)]byte
	for {
		leftByte, leftCRCount, leftError := readAfterCRs(leftReader)
		rightByte, rightCRCount, rightError := readAfterCRs(rightReader)
		if leftByte == '$' && rightByte == ':' && string(recent[:]) == identPrefix {
			for rightError == nil && rightByte != '$' && rightByte != '\n' && rightByte != endOfContent {
				rightByte, _, rightError = readAfterCRs(rightReader)
			}
			result = EqualWithoutIdent
		}
		recent = [len(identPrefix)]byte{recent[1], recent[2], byte(leftByte)}
		if err := errors.Join(leftError, rightError); err != nil || leftByte != rightByte {
			return Different, err
		}
		if leftCRCount != rightCRCount && result == Equal {
			result = EqualWithoutCR
		}
		if leftByte == endOfContent {
			return result, nil
		}
	}
}

const (
	endOfContent = -1
	identPrefix  = "$Id"
)

// readAfterCRs returns the next byte that is not a carriage return, or endOfContent, and the number of skipped bytes.
func readAfterCRs(reader *bufio.Reader) (value, skippedCount int, _ error) {
	for ; ; skippedCount++ {
		next, err := reader.ReadByte()
		if err != nil && errors.Is(err, io.EOF) {
			return endOfContent, skippedCount, nil
		}
		if err != nil || next != '\r' {
			return int(next), skippedCount, err
		}
	}
}
