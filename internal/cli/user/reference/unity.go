package reference

import (
	"encoding/binary"
	"encoding/hex"
	"math/bits"
	"strings"
)

// The versions of Unity's SerializedFile whose header isUnityBinary knows. From unityLargeFileVersion on, the sizes
// follow the old header as 64-bit fields.
const (
	unityOldestVersion    = 9
	unityLargeFileVersion = 22
	unityNewestVersion    = 23
	unityHeaderSize       = 48
)

// encodeUnityGUID returns guid as a binary asset stores it, with the two digits of each byte swapped, or nil.
func encodeUnityGUID(guid string) []byte {
	encoded, err := hex.DecodeString(guid)
	if err != nil || len(encoded) != maxBinaryIDSize {
		return nil
	}
	for index, value := range encoded {
		encoded[index] = bits.RotateLeft8(value, 4)
	}
	return encoded
}

// isUnityText matches Unity's YAML, its sidecars and its shader graphs, which all refer to assets by GUID.
func isUnityText(file asset) bool {
	text := file.getText()
	switch file.extension {
	case ".meta":
		return strings.HasPrefix(text, "fileFormatVersion:")
	case ".shadergraph", ".shadersubgraph":
		return strings.HasPrefix(text, "{")
	default:
		return strings.HasPrefix(text, "%YAML") && strings.Contains(text, "%TAG !u! tag:unity3d.com")
	}
}

func (i *Index) searchUnityText(file asset) Result {
	return Result{Paths: i.guids.findPaths(file.content), IsComplete: true}
}

// parseUnityFileSize returns the size that the big-endian header of a SerializedFile declares, or 0. The format has
// no signature, so its fields must be consistent.
func parseUnityFileSize(header string) uint64 {
	if len(header) < unityHeaderSize {
		return 0
	}
	fields := []byte(header[:unityHeaderSize])
	readField := func(offset int) uint64 { return uint64(binary.BigEndian.Uint32(fields[offset:])) }
	metadataSize, fileSize, version, dataOffset := readField(0), readField(4), readField(8), readField(12)
	if version >= unityLargeFileVersion {
		metadataSize, fileSize, dataOffset = readField(20), binary.BigEndian.Uint64(fields[24:]), binary.BigEndian.Uint64(fields[32:])
	}
	if version < unityOldestVersion || version > unityNewestVersion || metadataSize == 0 || metadataSize > dataOffset || dataOffset > fileSize {
		return 0
	}
	return fileSize
}

func isUnityBinary(file asset) bool { return parseUnityFileSize(file.header) > 0 }

// searchUnityBinary reads the whole file, which is never compressed. The table of external files has binary GUIDs,
// and a field such as an AssetReference has one as text.
func (i *Index) searchUnityBinary(file asset) Result {
	fileSize := parseUnityFileSize(file.header)
	content := newBoundedReader(file.content)
	paths := i.binaryIDs.extendSearch(content, i.guids.findPaths)
	return Result{Paths: paths, IsComplete: uint64(content.readCount) == fileSize}
}
