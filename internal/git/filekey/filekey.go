// Package filekey maps every spelling of a path to one key.
//
// Two paths have the same key when a case-insensitive or normalizing file
// system could store them as one file. Keys are stored on disk, so a change to
// the mapping is a change of the disk format. cherokee.go has the one exception.
package filekey

import (
	"bytes"
	"fmt"
	"path"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// MaxPathLength is the limit on the length of a path in bytes.
const MaxPathLength = 4096

// Key is a path with "/" separators, cleaned, NFC-normalized and case-folded.
type Key string

// CleanPath converts a path that a user typed to a path relative to the
// repository root with "/" separators. It keeps letter case and Unicode form.
func CleanPath(typedPath string) (string, error) {
	if len(typedPath) > MaxPathLength {
		return "", fmt.Errorf("path %.80q has %d bytes; the limit is %d", typedPath, len(typedPath), MaxPathLength)
	}
	if strings.ContainsRune(typedPath, 0) {
		return "", fmt.Errorf("path %q contains a NUL byte", typedPath)
	}
	cleaned := path.Clean(strings.TrimLeft(strings.ReplaceAll(typedPath, `\`, "/"), "/"))
	if cleaned == "." || cleaned == ".." || strings.HasPrefix(cleaned, "../") {
		return "", fmt.Errorf("path %q does not name a file inside the repository", typedPath)
	}
	return cleaned, nil
}

// FromPath returns the key of a path from a Git tree or from CleanPath. It
// also applies to a single path component and to a path prefix.
func FromPath(cleanPath string) Key {
	slashed := strings.ReplaceAll(cleanPath, `\`, "/")
	if IsASCII(slashed) {
		return Key(strings.ToLower(slashed))
	}
	// Folding can denormalize a string, so normalization runs on both sides of it.
	return Key(norm.NFC.String(cases.Fold().String(norm.NFD.String(slashed))))
}

// AppendKey appends FromPath of name to key, without allocating if name is ASCII.
func AppendKey(key, name []byte) []byte {
	if !IsASCII(name) || bytes.IndexByte(name, '\\') >= 0 {
		return append(key, FromPath(string(name))...)
	}
	key = append(key, name...)
	for index := len(key) - len(name); index < len(key); index++ {
		key[index] = LowerASCII(key[index])
	}
	return key
}

// IsASCII reports whether text has only 7-bit bytes.
func IsASCII[T ~string | ~[]byte](text T) bool {
	for index := range len(text) {
		if text[index] >= utf8.RuneSelf {
			return false
		}
	}
	return true
}

// LowerASCII returns character in lower case if it is an ASCII letter, else unchanged.
func LowerASCII(character byte) byte {
	if character >= 'A' && character <= 'Z' {
		return character + 'a' - 'A'
	}
	return character
}
