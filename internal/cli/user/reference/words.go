package reference

import (
	"encoding/binary"
	"io"
	"slices"

	"causal.example/causal/internal/git/filekey"
)

const (
	// prefixLength is the number of bytes by which patterns are indexed, and so their minimum length.
	prefixLength = 3
	chunkSize    = 256 << 10
)

// wordMatcher finds patterns as whole words, in any case of ASCII letters. Its time does not grow with their number.
type wordMatcher struct {
	// matchesPrefixes permits any byte after a pattern, for formats that do not terminate their strings.
	matchesPrefixes bool
	pathsByPattern  map[string][]string
	// lengths has the distinct lengths of the patterns with each prefix.
	lengths map[[prefixLength]byte][]int
	// hasStart is true for the first two bytes of each pattern.
	hasStart  [1 << 16]bool
	maxLength int
}

func newWordMatcher() *wordMatcher {
	return &wordMatcher{pathsByPattern: map[string][]string{}, lengths: map[[prefixLength]byte][]int{}}
}

func (m *wordMatcher) addPattern(text, filePath string) {
	pattern := []byte(text)
	if len(pattern) < prefixLength {
		return
	}
	lowerASCII(pattern)
	m.pathsByPattern[string(pattern)] = append(m.pathsByPattern[string(pattern)], filePath)
	if prefix := [prefixLength]byte(pattern); !slices.Contains(m.lengths[prefix], len(pattern)) {
		m.lengths[prefix] = append(m.lengths[prefix], len(pattern))
	}
	m.hasStart[binary.LittleEndian.Uint16(pattern)] = true
	m.maxLength = max(m.maxLength, len(pattern))
}

// findPaths returns the paths of the patterns in content, up to its end or its first read error.
func (m *wordMatcher) findPaths(content io.Reader) []string {
	isFound := map[string]bool{}
	// buffer[0] is the byte before the text that is still to be searched.
	buffer := make([]byte, 1, chunkSize+m.maxLength+2)
	for isLast := false; !isLast; {
		count, err := io.ReadFull(content, buffer[len(buffer):cap(buffer)])
		isLast = err != nil
		lowerASCII(buffer[len(buffer) : len(buffer)+count])
		buffer = buffer[:len(buffer)+count]
		end := len(buffer)
		if !isLast {
			end -= m.maxLength
		}
		m.searchChunk(buffer, end, isFound)
		buffer = buffer[:copy(buffer, buffer[end-1:])]
	}
	var paths []string
	for pattern := range isFound {
		paths = append(paths, m.pathsByPattern[pattern]...)
	}
	return paths
}

// searchChunk adds to isFound the patterns that start in text[1:end].
func (m *wordMatcher) searchChunk(text []byte, end int, isFound map[string]bool) {
	for start := 1; start < end && start+prefixLength <= len(text); start++ {
		if !m.hasStart[binary.LittleEndian.Uint16(text[start:])] || isInsideWord(text, start) {
			continue
		}
		for _, length := range m.lengths[[prefixLength]byte(text[start:])] {
			if start+length > len(text) || !m.matchesPrefixes && isInsideWord(text, start+length) {
				continue
			}
			if word := text[start : start+length]; m.pathsByPattern[string(word)] != nil && !isFound[string(word)] {
				isFound[string(word)] = true
			}
		}
	}
}

// isInsideWord reports whether the bytes before and at offset belong to one word.
func isInsideWord(text []byte, offset int) bool {
	return offset < len(text) && isWordByte(text[offset-1]) && isWordByte(text[offset])
}

func isWordByte(character byte) bool {
	return character == '_' || (character >= 'a' && character <= 'z') || (character >= '0' && character <= '9')
}

func lowerASCII(text []byte) {
	for index, character := range text {
		text[index] = filekey.LowerASCII(character)
	}
}
