package reference

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"
	"path"
	"regexp"
	"slices"
	"strings"

	"causal.example/causal/internal/git/filekey"
)

const (
	godotBinarySignature = "RSRC"
	godotPathScheme      = "res://"
	godotUIDScheme       = "uid://"
	// godotUIDDigits are the digits of a uid in base 34. Godot omits z and 9.
	godotUIDDigits = "abcdefghijklmnopqrstuvwxy012345678"
	// maxGodotHeaderSize bounds the offset of the uid of a resource.
	maxGodotHeaderSize = 4096
)

var (
	godotUIDPattern = regexp.MustCompile(`uid://[0-9a-z]+`)
	// godotHeaderPattern matches the first line of a text resource that has a uid.
	godotHeaderPattern = regexp.MustCompile(`^\[gd_(?:scene|resource) [^\n]*\buid="(uid://[0-9a-z]+)"`)
)

// encodeGodotUID returns uid as a binary resource stores it, or nil.
func encodeGodotUID(uid string) []byte {
	digits, isUID := strings.CutPrefix(uid, godotUIDScheme)
	if !isUID {
		return nil
	}
	var value uint64
	for _, digit := range digits {
		index := strings.IndexRune(godotUIDDigits, digit)
		if index < 0 {
			return nil
		}
		value = value*uint64(len(godotUIDDigits)) + uint64(index)
	}
	return binary.LittleEndian.AppendUint64(nil, value&math.MaxInt64)
}

func formatGodotUID(value uint64) string {
	var digits []byte
	for base := uint64(len(godotUIDDigits)); value > 0; value /= base {
		digits = append(digits, godotUIDDigits[value%base])
	}
	slices.Reverse(digits)
	return godotUIDScheme + string(digits)
}

// CanEmbedUID reports whether filePath has the extension of a Godot scene or resource, whose uid is in no sidecar.
func CanEmbedUID(filePath string) bool {
	return slices.Contains([]string{".tscn", ".tres", ".scn", ".res"}, getExtension(filePath))
}

// ReadEmbeddedUID returns the uid in the header of a Godot scene or resource, or "" if content has none.
func ReadEmbeddedUID(content io.Reader) string {
	header, _ := io.ReadAll(io.LimitReader(content, maxGodotHeaderSize)) // A truncated header has no uid.
	if fields, isBinary := bytes.CutPrefix(header, []byte(godotBinarySignature)); isBinary {
		return parseBinaryUID(fields)
	}
	if bytes.HasPrefix(header, []byte(godotCompressedSignature)) {
		fields, _ := io.ReadAll(io.LimitReader(newGodotDecompressor(io.MultiReader(bytes.NewReader(header), content)), maxGodotHeaderSize))
		return parseBinaryUID(fields)
	}
	if match := godotHeaderPattern.FindStringSubmatch(asset{header: string(header)}.getText()); match != nil {
		return match[1]
	}
	return ""
}

// parseBinaryUID reads the header of a binary resource after its signature: five 32-bit fields, the type name,
// a 64-bit offset, 32 bits of flags and the uid.
func parseBinaryUID(fields []byte) string {
	const typeLengthOffset, hasUIDsFlag = 20, 2
	if len(fields) < typeLengthOffset+4 {
		return ""
	}
	flagsOffset := typeLengthOffset + 4 + int64(binary.LittleEndian.Uint32(fields[typeLengthOffset:])) + 8
	if int64(len(fields)) < flagsOffset+4+8 || fields[flagsOffset]&hasUIDsFlag == 0 {
		return ""
	}
	if value := binary.LittleEndian.Uint64(fields[flagsOffset+4:]); value <= math.MaxInt64 {
		return formatGodotUID(value)
	}
	return ""
}

// isGodotResource matches a scene or resource that is text or uncompressed, and a sidecar.
func isGodotResource(file asset) bool {
	return strings.HasPrefix(file.header, godotBinarySignature) || hasAnyPrefix(file.getText(), "[gd_scene", "[gd_resource") ||
		file.extension == ".import" && strings.HasPrefix(file.getText(), "[remap]")
}

// searchGodotResource looks up every string, since any property and any embedded script can have a path or a uid.
func (i *Index) searchGodotResource(file asset) Result {
	return Result{IsComplete: true, Paths: i.binaryIDs.extendSearch(file.content, func(content io.Reader) []string {
		return resolveStrings(content, func(text []byte) []string { return i.resolveGodotString(file.path, string(text)) })
	})}
}

// resolveGodotString returns the targets that text names in the resource at sourcePath.
func (i *Index) resolveGodotString(sourcePath, text string) (paths []string) {
	if strings.Contains(text, godotUIDScheme) {
		for _, uid := range godotUIDPattern.FindAllString(text, -1) {
			paths = append(paths, i.pathsByGUID[uid]...)
		}
	}
	projectPaths := strings.Split(text, godotPathScheme)[1:]
	if len(projectPaths) == 0 {
		return append(paths, i.pathsByKey[filekey.FromPath(path.Join(path.Dir(sourcePath), text))]...)
	}
	for _, projectPath := range projectPaths {
		projectPath, _, _ = strings.Cut(projectPath, "::") // The rest names a subresource.
		// A script can have the path in single quotes, and BBCode between tags.
		unquoted := projectPath[:strings.IndexAny(projectPath+"'", "'[")]
		// Any ancestor of sourcePath can be the project's root.
		for root := sourcePath; root != "." && root != "/"; {
			root = path.Dir(root)
			paths = slices.Concat(paths,
				i.pathsByKey[filekey.FromPath(path.Join(root, projectPath))], i.pathsByKey[filekey.FromPath(path.Join(root, unquoted))])
		}
	}
	return paths
}
