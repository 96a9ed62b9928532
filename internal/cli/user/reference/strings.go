package reference

import (
	"bufio"
	"io"
	"maps"
	"slices"
	"unicode/utf8"
)

// maxPathLength bounds the strings that are looked up as paths.
const maxPathLength = 4096

// resolveStrings returns the paths that resolve returns for the UTF-8 strings in content which may be paths. Text has
// quotes around a string. A binary format has a zero byte before it, from its length, and one after it.
func resolveStrings(content io.Reader, resolve func(text []byte) []string) []string {
	isFound := map[string]bool{}
	scanner := bufio.NewScanner(content)
	scanner.Buffer(make([]byte, chunkSize), chunkSize)
	scanner.Split(splitPathStrings)
	for scanner.Scan() {
		for _, found := range resolve(scanner.Bytes()) {
			isFound[found] = true
		}
	}
	return slices.Collect(maps.Keys(isFound))
}

// splitPathStrings is a bufio.SplitFunc. It yields each run that has a dot or a slash, and no control character,
// double quote or backslash.
func splitPathStrings(data []byte, isAtEOF bool) (advance int, token []byte, err error) {
	start, isPath := 0, false
	for offset, character := range data {
		switch {
		case character == '.' || character == '/':
			isPath = true
		case character >= ' ' && character != '"' && character != '\\':
		case isPath && offset-start <= maxPathLength && utf8.Valid(data[start:offset]):
			return offset + 1, data[start:offset], nil
		default:
			start, isPath = offset+1, false
		}
	}
	if len(data)-start > maxPathLength || isAtEOF {
		return len(data), nil, nil
	}
	return start, nil, nil
}
