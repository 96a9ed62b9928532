package reference

import (
	"bufio"
	"compress/gzip"
	"io"
	"regexp"
	"strings"

	"github.com/klauspost/compress/zstd"
)

const (
	blendSignature = "BLENDER"
	gzipSignature  = "\x1f\x8b"
	zstdSignature  = "\x28\xb5\x2f\xfd"
)

// sequencePattern matches the path of an animation frame, a simulation cache or a texture tile. It includes the short
// numbers whose prefix is too short for a wordMatcher.
var sequencePattern = regexp.MustCompile(`(?i)(?:[0-9]{3}|(?:^|/)[^/]?[0-9]+|[0-9]{6}_[0-9]{2}|u[0-9]+_v[0-9]+)\.(?:png|jpe?g|tga|tiff?|exr|hdr|bmp|dpx|vdb|abc|bphys|bobj\.gz|uni)$`)

func isBlend(file asset) bool {
	return file.extension == ".blend" && hasAnyPrefix(file.header, blendSignature, gzipSignature, zstdSignature)
}

// searchBlend searches the decompressed file for file names. Blender stores one path or pattern for a whole sequence,
// so the result is incomplete if a target may be part of one.
func (i *Index) searchBlend(file asset) Result {
	decompressed := file.content
	switch {
	case strings.HasPrefix(file.header, gzipSignature):
		reader, err := gzip.NewReader(file.content)
		if err != nil {
			return Result{}
		}
		decompressed = reader
	case strings.HasPrefix(file.header, zstdSignature):
		reader, err := zstd.NewReader(file.content, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxParsedSize))
		if err != nil {
			return Result{}
		}
		defer reader.Close()
		decompressed = reader
	}
	return i.searchDecompressedBlend(file, decompressed)
}

func (i *Index) searchDecompressedBlend(file asset, decompressed io.Reader) Result {
	source := newBoundedReader(decompressed)
	content := bufio.NewReader(source)
	if signature, _ := content.Peek(len(blendSignature)); string(signature) != blendSignature {
		file.content = content
		return i.searchUnknownFormat(file)
	}
	result := findFileNames(i.getFileNames(), content)
	return Result{Paths: result.Paths, IsComplete: result.IsComplete && source.err == nil && !i.hasSequence}
}
