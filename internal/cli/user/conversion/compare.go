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
	Equal
)

// Compare reads left and right up to their first difference that is not a carriage return.
func Compare(left, right io.Reader) (Similarity, error) {
	leftReader, rightReader, result := bufio.NewReader(left), bufio.NewReader(right), Equal
	for {
		leftByte, leftCRCount, leftError := readAfterCRs(leftReader)
		rightByte, rightCRCount, rightError := readAfterCRs(rightReader)
		if err := errors.Join(leftError, rightError); err != nil || leftByte != rightByte {
			return Different, err
		}
		if leftCRCount != rightCRCount {
			result = EqualWithoutCR
		}
		if leftByte == endOfContent {
			return result, nil
		}
	}
}

const endOfContent = -1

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
