package reference

import (
	"net/url"
	"path"
	"slices"

	"golang.org/x/text/unicode/norm"
)

// sourceTextureExtensions are those under which a model may name a texture that the project has in another format.
var sourceTextureExtensions = []string{".png", ".jpg", ".jpeg", ".tga", ".tif", ".psd", ".bmp", ".dds"}

// newFileNameMatcher finds targets by their names with an extension, and an image also with each of otherExtensions.
// It ignores directories, since a model often has a path of its author's machine, and importers then search by name.
func newFileNameMatcher(targets []Target, otherExtensions []string) *wordMatcher {
	matcher := newWordMatcher()
	matcher.matchesPrefixes = true
	for _, target := range targets {
		if path.Ext(target.Path) == "" {
			continue
		}
		extensions := []string{path.Ext(target.Path)}
		if isImagePath(target.Path) {
			extensions = append(extensions, otherExtensions...)
		}
		composed, decomposed := norm.NFC.String(getStem(target.Path)), norm.NFD.String(getStem(target.Path))
		// COLLADA has URIs.
		for _, stem := range slices.Compact([]string{composed, decomposed, url.PathEscape(composed), url.PathEscape(decomposed)}) {
			for _, extension := range extensions {
				matcher.addPattern(stem+extension, target.Path)
			}
		}
	}
	return matcher
}

// searchFileNames is the search of a model format that stores the path of each file that it uses as plain UTF-8.
func (i *Index) searchFileNames(file asset) Result {
	return Result{Paths: i.getModelNames().findPaths(file.content), IsComplete: true}
}
