package reference

import (
	"bytes"
	"encoding/binary"
	"io"
)

const (
	// binaryKeySize is the number of bytes by which binary ids are indexed, and so their minimum length.
	binaryKeySize   = 8
	maxBinaryIDSize = 16
	filterBitCount  = 1 << 23
)

// binaryMatcher finds binary ids at any offset.
type binaryMatcher struct {
	idsByKey map[uint64][]binaryID
	// filter has the bit key%filterBitCount set for each key, which saves most map lookups.
	filter [filterBitCount / 8]byte
}

type binaryID struct {
	pattern []byte
	path    string
}

func newBinaryMatcher() *binaryMatcher { return &binaryMatcher{idsByKey: map[uint64][]binaryID{}} }

// addPattern ignores a pattern that is mostly zeros, as padding and small integers are.
func (m *binaryMatcher) addPattern(pattern []byte, filePath string) {
	if len(pattern) < binaryKeySize || bytes.Count(pattern, []byte{0}) > len(pattern)/2 {
		return
	}
	key := binary.LittleEndian.Uint64(pattern)
	m.idsByKey[key] = append(m.idsByKey[key], binaryID{pattern, filePath})
	m.filter[key%filterBitCount/8] |= 1 << (key % 8)
}

// extendSearch returns the result of search on content, and the paths of the ids in the bytes that search reads.
func (m *binaryMatcher) extendSearch(content io.Reader, search func(io.Reader) []string) []string {
	if len(m.idsByKey) == 0 {
		return search(content)
	}
	scan := &binaryScan{matcher: m, isFound: map[string]bool{}}
	paths := search(io.TeeReader(content, scan))
	for found := range scan.isFound {
		paths = append(paths, found)
	}
	return paths
}

// binaryScan is the state of one search.
type binaryScan struct {
	matcher *binaryMatcher
	// buffer keeps the last bytes of each write, where an id can start that the next write completes.
	buffer  []byte
	isFound map[string]bool
}

func (s *binaryScan) Write(chunk []byte) (int, error) {
	s.buffer = append(s.buffer, chunk...)
	for rest := s.buffer; len(rest) >= binaryKeySize; rest = rest[1:] {
		key := binary.LittleEndian.Uint64(rest)
		if s.matcher.filter[key%filterBitCount/8]&(1<<(key%8)) == 0 {
			continue
		}
		for _, id := range s.matcher.idsByKey[key] {
			if bytes.HasPrefix(rest, id.pattern) {
				s.isFound[id.path] = true
			}
		}
	}
	s.buffer = s.buffer[:copy(s.buffer, s.buffer[max(0, len(s.buffer)-maxBinaryIDSize):])]
	return len(chunk), nil
}
