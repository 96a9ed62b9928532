package reference

import (
	"net/url"
	"path"
	"slices"

	"golang.org/x/text/unicode/norm"
)

// addFileName makes searchFileNames find filePath. A model often has a path of its author's machine, so
// importers look for a file by its name alone, and for a texture under any extension.
func (i *Index) addFileName(filePath string) {
	pattern := path.Base(filePath)
	if stem := getStem(filePath) + "."; isImagePath(filePath) && len(stem) >= minStemLength {
		pattern = stem
	}
	composed, decomposed := norm.NFC.String(pattern), norm.NFD.String(pattern)
	// COLLADA has URIs.
	for _, spelling := range slices.Compact([]string{composed, decomposed, url.PathEscape(composed), url.PathEscape(decomposed)}) {
		i.fileNames.addPattern(spelling, filePath)
	}
	i.hasSequence = i.hasSequence || sequencePattern.MatchString(filePath)
}

// searchFileNames is the search of a format that stores the path of each file that it uses as plain UTF-8.
func (i *Index) searchFileNames(file asset) Result {
	return Result{Paths: i.fileNames.findPaths(file.content), IsComplete: true}
}
