package reference

import (
	"encoding/binary"
	"path"
	"unicode/utf16"

	"causal.example/causal/internal/chain/evidence"
	"causal.example/causal/internal/git/filekey"
)

// minStemLength is the length from which a name counts without its extension and directory. Compressed data has
// a given word of 3 letters once in 4 MB, and one of 4 letters once in 500 MB.
const minStemLength = 4

// addName makes searchUnknownFormat find filePath by its name.
func (i *Index) addName(filePath string) {
	stem, directory := getStem(filePath), path.Base(path.Dir(filePath))+"/"
	patterns := []string{path.Base(filePath), directory + stem}
	if len(stem) >= minStemLength {
		patterns[1] = stem
	}
	if evidence.CanBeRedirector(filePath) && numberSuffix.MatchString(stem) {
		patterns = append(patterns, directory+numberSuffix.ReplaceAllString(stem, "")+"\x00")
	}
	for _, pattern := range patterns {
		i.names.addPattern(pattern, filePath)
		// Unreal stores a name that is not ASCII as UTF-16.
		if !filekey.IsASCII(filePath) {
			encoded, _ := binary.Append(nil, binary.LittleEndian, utf16.Encode([]rune(pattern))) // A slice has a size.
			i.names.addPattern(string(encoded), filePath)
		}
	}
}

// searchUnknownFormat finds names and GUIDs as whole words, and GUIDs in binary form. Only an empty file's result is complete.
func (i *Index) searchUnknownFormat(file asset) Result {
	return Result{Paths: i.binaryIDs.extendSearch(file.content, i.names.findPaths), IsComplete: file.header == ""}
}
