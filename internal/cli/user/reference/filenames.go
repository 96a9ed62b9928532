package reference

import (
	"cmp"
	"io"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

// sourceTextureExtensions are those under which a model may name a texture that the project has in another format.
var sourceTextureExtensions = []string{".png", ".jpg", ".jpeg", ".tga", ".tif", ".psd", ".bmp", ".dds"}

// A format stores one path or pattern for all frames or tiles of a texture. framePattern and tilePattern match the stem
// of such an image, and their group is the part that it shares with the others.
var (
	framePattern = regexp.MustCompile(`^(.*?)[0-9]+$`)
	tilePattern  = regexp.MustCompile(`^(.*[._])1[0-9]{3}$`)
)

// seriesMark precedes the path of a target in a matcher's result if the content may name another image of its series.
const seriesMark = "\x00"

// newFileNameMatcher finds targets by their names with an extension, and an image also with each of otherExtensions.
// It ignores directories, since a model often has a path of its author's machine, and importers then search by name.
func newFileNameMatcher(targets []Target, otherExtensions []string, seriesPattern *regexp.Regexp) *wordMatcher {
	matcher := newWordMatcher()
	matcher.matchesPrefixes = true
	for _, target := range targets {
		if path.Ext(target.Path) == "" {
			continue
		}
		extensions := []string{path.Ext(target.Path)}
		if isImagePath(target.Path) {
			extensions = append(extensions, otherExtensions...)
			if match := seriesPattern.FindStringSubmatch(getStem(target.Path)); match != nil {
				for _, next := range "0123456789<#" {
					matcher.addPattern(match[1]+string(next), seriesMark+target.Path)
				}
			}
		}
		composed, decomposed := norm.NFC.String(getStem(target.Path)), norm.NFD.String(getStem(target.Path))
		// searchCollada decodes a name, even if its exporter has not escaped it.
		unescaped, _ := url.PathUnescape(composed)
		for _, stem := range slices.Compact([]string{composed, decomposed, cmp.Or(unescaped, composed)}) {
			for _, extension := range extensions {
				matcher.addPattern(stem+extension, target.Path)
			}
		}
	}
	return matcher
}

// searchFileNames is the search of a model format that stores the path of each file that it uses as plain UTF-8.
func (i *Index) searchFileNames(file asset) Result {
	return findFileNames(i.getModelNames(), file.content)
}

// searchTextModel is searchFileNames for a format that exporters also write in a legacy code page.
// The result is then incomplete if the name of a target is not ASCII.
func (i *Index) searchTextModel(file asset) Result {
	if !i.hasNonASCIIName {
		return i.searchFileNames(file)
	}
	content := newBoundedReader(transform.NewReader(file.content, encoding.UTF8Validator))
	result := findFileNames(i.getModelNames(), content)
	return Result{Paths: result.Paths, IsComplete: result.IsComplete && content.err == nil}
}

// findFileNames returns an incomplete result if content may name the series of a target, but does not name the target.
func findFileNames(matcher *wordMatcher, content io.Reader) Result {
	found := matcher.findPaths(content)
	slices.Sort(found)
	result := Result{IsComplete: true}
	for _, entry := range found {
		if target, isSeries := strings.CutPrefix(entry, seriesMark); !isSeries {
			result.Paths = append(result.Paths, target)
		} else if _, isNamed := slices.BinarySearch(found, target); !isNamed {
			result.IsComplete = false
		}
	}
	return result
}
