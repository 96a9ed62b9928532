package lfspointer

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"slices"
	"strings"
)

// Canonicalize returns what the clean filter of Git LFS writes for the content that pointerFile stands for.
// That is empty for a size of 0. It returns nil if pointerFile is not a pointer.
func Canonicalize(pointerFile []byte) []byte {
	pointer, isPointer := Parse(pointerFile)
	if !isPointer {
		return nil
	}
	if pointer.Size == 0 {
		return []byte{}
	}
	encoded := pointer.Encode()
	extensions := strings.Join(listExtensionLines(pointerFile), "")
	return slices.Insert(encoded, bytes.IndexByte(encoded, '\n')+1, []byte(extensions)...)
}

// HasExtensions reports whether the object of pointerFile is the output of lfs.extension
// programs. The pointer's id and size then do not describe the working file.
func HasExtensions(pointerFile []byte) bool { return len(listExtensionLines(pointerFile)) > 0 }

// MatchesContent reports whether content is the working file that pointerFile stands for. A failed read gives false.
func MatchesContent(pointerFile []byte, content io.Reader) bool {
	pointer, isPointer := Parse(pointerFile)
	if !isPointer {
		return false
	}
	// Each extension line has the hash of that extension's input.
	if lines := listExtensionLines(pointerFile); len(lines) > 0 {
		_, pointer.OID, _ = strings.Cut(strings.TrimSpace(lines[0]), " "+oidPrefix)
	}
	hash := sha256.New()
	_, err := io.Copy(hash, content)
	return err == nil && hex.EncodeToString(hash.Sum(nil)) == pointer.OID
}

// listExtensionLines returns the distinct extension lines of a valid pointer in order of priority, each with an LF.
func listExtensionLines(pointerFile []byte) (lines []string) {
	for line := range bytes.Lines(bytes.TrimSpace(pointerFile)) {
		if bytes.HasPrefix(line, []byte("ext-")) {
			lines = append(lines, trimLineEnd(string(line))+"\n")
		}
	}
	slices.Sort(lines)
	return slices.Compact(lines)
}
