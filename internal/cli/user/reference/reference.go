// Package reference finds the files that an asset refers to, by their names and GUIDs in its bytes.
//
// A search reads its input once, in constant memory. Its time does not grow with the number of files. A name or GUID
// counts only as a whole word, in any case of ASCII letters.
package reference

import (
	"encoding/binary"
	"errors"
	"io"
	"path"
	"regexp"
	"slices"
	"strings"
	"unicode/utf16"

	"causal.example/causal/internal/chain/evidence"
	"causal.example/causal/internal/chain/filekey"
)

const (
	// prefixLength is the number of bytes by which patterns are indexed, and so their minimum length.
	prefixLength = 3
	// minStemLength is the length from which a name counts without its extension and directory. Compressed data has
	// a given word of 3 letters once in 4 MB, and one of 4 letters once in 500 MB.
	minStemLength = 4
	chunkSize     = 256 << 10
)

// numberSuffix is the part of a name that Unreal stores as an integer, outside the name table.
var numberSuffix = regexp.MustCompile(`_(0|[1-9][0-9]*)$`)

// Index has the files to search for. Searches may run concurrently once all files are added.
type Index struct {
	pathsByPattern map[string][]string
	// lengths has the distinct lengths of the patterns with each prefix.
	lengths map[[prefixLength]byte][]int
	// hasStart is true for the first two bytes of each pattern.
	hasStart  [1 << 16]bool
	maxLength int
}

// NewIndex returns an empty index.
func NewIndex() *Index {
	return &Index{pathsByPattern: map[string][]string{}, lengths: map[[prefixLength]byte][]int{}}
}

// AddName makes searches find filePath by its name.
func (i *Index) AddName(filePath string) {
	name := path.Base(filePath)
	stem := strings.TrimSuffix(name, path.Ext(name))
	directory := path.Base(path.Dir(filePath)) + "/"
	patterns := []string{name, directory + stem}
	if len(stem) >= minStemLength {
		patterns[1] = stem
	}
	if evidence.CanBeRedirector(filePath) && numberSuffix.MatchString(stem) {
		patterns = append(patterns, directory+numberSuffix.ReplaceAllString(stem, "")+"\x00")
	}
	for _, pattern := range patterns {
		i.addPattern([]byte(pattern), filePath)
		// Unreal stores a name that is not ASCII as UTF-16.
		if !filekey.IsASCII(filePath) {
			encoded, _ := binary.Append(nil, binary.LittleEndian, utf16.Encode([]rune(pattern))) // A slice has a size.
			i.addPattern(encoded, filePath)
		}
	}
}

// AddGUID makes searches find filePath by guid.
func (i *Index) AddGUID(filePath, guid string) { i.addPattern([]byte(guid), filePath) }

func (i *Index) addPattern(pattern []byte, filePath string) {
	if len(pattern) < prefixLength {
		return
	}
	lowerASCII(pattern)
	i.pathsByPattern[string(pattern)] = append(i.pathsByPattern[string(pattern)], filePath)
	if prefix := [prefixLength]byte(pattern); !slices.Contains(i.lengths[prefix], len(pattern)) {
		i.lengths[prefix] = append(i.lengths[prefix], len(pattern))
	}
	i.hasStart[binary.LittleEndian.Uint16(pattern)] = true
	i.maxLength = max(i.maxLength, len(pattern))
}

// FindPaths returns the sorted paths of the files that content refers to.
func (i *Index) FindPaths(content io.Reader) ([]string, error) {
	isFound := map[string]bool{}
	// buffer[0] is the byte before the text that is still to be searched.
	buffer := make([]byte, 1, chunkSize+i.maxLength+2)
	for isLast := false; !isLast; {
		count, err := io.ReadFull(content, buffer[len(buffer):cap(buffer)])
		isLast = errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
		if err != nil && !isLast {
			return nil, err
		}
		lowerASCII(buffer[len(buffer) : len(buffer)+count])
		buffer = buffer[:len(buffer)+count]
		end := len(buffer)
		if !isLast {
			end -= i.maxLength
		}
		i.searchChunk(buffer, end, isFound)
		buffer = buffer[:copy(buffer, buffer[end-1:])]
	}
	var paths []string
	for pattern := range isFound {
		paths = append(paths, i.pathsByPattern[pattern]...)
	}
	slices.Sort(paths)
	return slices.Compact(paths), nil
}

// searchChunk adds to isFound the patterns that start in text[1:end].
func (i *Index) searchChunk(text []byte, end int, isFound map[string]bool) {
	for start := 1; start < end && start+prefixLength <= len(text); start++ {
		if !i.hasStart[binary.LittleEndian.Uint16(text[start:])] || isInsideWord(text, start) {
			continue
		}
		for _, length := range i.lengths[[prefixLength]byte(text[start:])] {
			if start+length > len(text) || isInsideWord(text, start+length) {
				continue
			}
			if word := text[start : start+length]; i.pathsByPattern[string(word)] != nil && !isFound[string(word)] {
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
