// Package reference decides which files a carried asset needs.
//
// An Index finds the files that an asset refers to. For a known format that result is complete. For any other it is a
// search for names and GUIDs, which misses compressed or encoded references, so Branch.Decide leaves the other files
// to the user. A search reads its input once, in bounded memory.
package reference

import (
	"bufio"
	"errors"
	"io"
	"path"
	"slices"
	"strings"
	"sync"

	"causal.example/causal/internal/git/filekey"
)

const (
	// maxSearchedSize is the number of bytes of an asset, before and after decompression, that a search reads.
	maxSearchedSize = 1 << 30
	// maxParsedSize is the size of the largest header that a search holds in memory.
	maxParsedSize = 64 << 20
	// headerSize is the number of bytes by which a format is recognized.
	headerSize = 64 << 10
)

var errTooLarge = errors.New("the content exceeds maxSearchedSize")

// Target is a file that an asset may refer to.
type Target struct {
	Path string
	// GUIDs are its Unity GUID or Godot uid, as evidence.ParseGUID returns them.
	GUIDs []string
}

// Result is the outcome of a search.
type Result struct {
	// Paths are the targets that the asset refers to, sorted.
	Paths []string
	// IsComplete reports that the asset parsed as a known format, so that it refers to no other target.
	IsComplete bool
}

// Index has the targets to search for. Searches may run concurrently.
type Index struct {
	// names has the patterns for unknown formats, and guids the GUIDs as text.
	names, guids *wordMatcher
	// getFileNames and getModelNames build their matchers at the first call. Only the latter varies the extension.
	getFileNames, getModelNames func() *wordMatcher
	binaryIDs                   *binaryMatcher
	pathsByKey                  map[filekey.Key][]string
	pathsByGUID                 map[string][]string
	// packagesByKey has the Unreal packages by evidence.GetPathKey, and packagesByOwner by getExternalOwner.
	packagesByKey   map[string][]string
	packagesByOwner map[filekey.Key][]string
	// hasSequence reports a target that may be one frame or tile of a sequence.
	hasSequence bool
	// hasNonASCIIName reports a target whose name depends on the encoding.
	hasNonASCIIName bool
}

// NewIndex returns the index of targets.
func NewIndex(targets []Target) *Index {
	i := &Index{
		names: newWordMatcher(), guids: newWordMatcher(), binaryIDs: newBinaryMatcher(),
		getFileNames:  sync.OnceValue(func() *wordMatcher { return newFileNameMatcher(targets, nil, framePattern) }),
		getModelNames: sync.OnceValue(func() *wordMatcher { return newFileNameMatcher(targets, sourceTextureExtensions, tilePattern) }),
		pathsByKey:    map[filekey.Key][]string{}, pathsByGUID: map[string][]string{},
		packagesByKey: map[string][]string{}, packagesByOwner: map[filekey.Key][]string{},
	}
	i.guids.matchesPrefixes = true
	for _, target := range targets {
		key := filekey.FromPath(target.Path)
		i.pathsByKey[key] = append(i.pathsByKey[key], target.Path)
		i.addName(target.Path)
		i.hasSequence = i.hasSequence || sequencePattern.MatchString(target.Path)
		i.hasNonASCIIName = i.hasNonASCIIName || !filekey.IsASCII(path.Base(target.Path))
		i.addPackage(target.Path)
		for _, guid := range target.GUIDs {
			i.pathsByGUID[guid] = append(i.pathsByGUID[guid], target.Path)
			i.names.addPattern(guid, target.Path)
			i.guids.addPattern(guid, target.Path)
			i.binaryIDs.addPattern(encodeUnityGUID(guid), target.Path)
			i.binaryIDs.addPattern(encodeGodotUID(guid), target.Path)
		}
	}
	return i
}

// asset is a file that is being searched.
type asset struct {
	path string
	// extension is in lower case, with its dot.
	extension string
	// header has up to headerSize bytes from the start of content.
	header  string
	content io.Reader
}

// format is a file format whose references are known.
type format struct {
	// matchAsset does not read the asset's content.
	matchAsset func(asset) bool
	search     func(*Index, asset) Result
}

var knownFormats = []format{
	{isMedia, func(*Index, asset) Result { return Result{IsComplete: true} }},
	{isUnrealPackage, (*Index).searchUnrealPackage},
	{isUnityText, (*Index).searchUnityText},
	{isUnityBinary, (*Index).searchUnityBinary},
	{isGodotResource, (*Index).searchGodotResource},
	{isCompressedGodotResource, (*Index).searchCompressedGodotResource},
	{isFBX, (*Index).searchFileNames},
	{isCollada, (*Index).searchCollada},
	{isWavefront, (*Index).searchTextModel},
	{isGLTF, (*Index).searchGLTF},
	{isBlend, (*Index).searchBlend},
}

// Search returns the targets that the file at filePath refers to. It fails only if a read of content does.
func (i *Index) Search(filePath string, content io.Reader) (Result, error) {
	source := newBoundedReader(content)
	buffered := bufio.NewReaderSize(source, headerSize)
	header, _ := buffered.Peek(headerSize) // source records the error.
	file := asset{path: filePath, extension: getExtension(filePath), header: string(header), content: buffered}
	search := (*Index).searchUnknownFormat
	if offset := slices.IndexFunc(knownFormats, func(known format) bool { return known.matchAsset(file) }); offset >= 0 {
		search = knownFormats[offset].search
	}
	result := search(i, file)
	if source.err != nil && !errors.Is(source.err, errTooLarge) {
		return Result{}, source.err
	}
	paths := slices.Concat(result.Paths, i.packagesByOwner[getPackageOwnerKey(filePath)])
	paths = slices.Sorted(slices.Values(slices.DeleteFunc(paths, func(found string) bool { return found == filePath })))
	return Result{Paths: slices.Compact(paths), IsComplete: result.IsComplete && source.err == nil}, nil
}

// boundedReader fails after maxSearchedSize bytes. It records its first error other than io.EOF, so that a parser can
// treat every error as the end of its input.
type boundedReader struct {
	source    io.Reader
	readCount int64
	err       error
}

func newBoundedReader(source io.Reader) *boundedReader { return &boundedReader{source: source} }

func (r *boundedReader) Read(buffer []byte) (int, error) {
	if r.err == nil && r.readCount > maxSearchedSize {
		r.err = errTooLarge
	}
	if r.err != nil {
		return 0, r.err
	}
	count, err := r.source.Read(buffer)
	r.readCount += int64(count)
	if !errors.Is(err, io.EOF) {
		r.err = err
	}
	return count, err
}

func getExtension(filePath string) string { return strings.ToLower(path.Ext(filePath)) }

// getStem returns the name of filePath without its directory and extension.
func getStem(filePath string) string {
	return strings.TrimSuffix(path.Base(filePath), path.Ext(filePath))
}

func hasAnyPrefix(text string, prefixes ...string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(text, prefix) })
}

// getText returns the header without a byte order mark and leading white space.
func (a asset) getText() string {
	return strings.TrimLeft(strings.TrimPrefix(a.header, "\ufeff"), " \t\r\n")
}
