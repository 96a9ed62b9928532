// Package lfspointer parses and formats Git LFS pointer files.
//
// Parse accepts what the git-lfs client treats as a pointer, not only the
// canonical encoding: a pointer that the server overlooked would name an object
// that nothing protects from garbage collection.
package lfspointer

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// MaxSize is the length in bytes of the largest blob that can be a pointer.
const MaxSize = 1024

// MaxConflictSize is the length in bytes of the largest content that
// HasConflictMarkers examines. It leaves room for nested three-way conflicts.
const MaxConflictSize = 8 * MaxSize

const (
	oidLength = 64
	oidPrefix = "sha256:"
)

// versionURLs lists the current format version, then its pre-release names.
var versionURLs = []string{
	"https://git-lfs.github.com/spec/v1",
	"https://hawser.github.com/spec/v1",
	"http://git-media.io/v/2",
}

// extensionKeyPattern matches a key of the form "ext-<priority>-<name>".
var extensionKeyPattern = regexp.MustCompile(`^ext-\d-\w`)

// Pointer names an LFS object.
type Pointer struct {
	OID  string // SHA-256 of the content as 64 lower-case hexadecimal digits
	Size int64  // length of the content in bytes
}

// Encode returns the canonical pointer file.
func (p Pointer) Encode() []byte {
	return fmt.Appendf(nil, "version %s\noid %s%s\nsize %d\n", versionURLs[0], oidPrefix, p.OID, p.Size)
}

// IsValidOID reports whether text is 64 lower-case hexadecimal digits.
func IsValidOID(text string) bool {
	return len(text) == oidLength && strings.Trim(text, "0123456789abcdef") == ""
}

// Parse decodes a pointer file and reports whether content is one. Empty
// content, which git-lfs stores without an object, is not a pointer.
func Parse(content []byte) (Pointer, bool) {
	if len(content) > MaxSize || !bytes.Contains(content, []byte(oidPrefix)) {
		return Pointer{}, false
	}
	keys := [...]string{"version", "oid", "size"}
	values := make([]string, 0, len(keys))
	extensions := map[string]string{}
	for line := range strings.Lines(string(bytes.TrimSpace(content))) {
		line = trimLineEnd(line)
		if line == "" {
			continue
		}
		key, value, hasValue := strings.Cut(line, " ")
		switch {
		case !hasValue || len(values) == len(keys):
			return Pointer{}, false
		case key == keys[len(values)]:
			values = append(values, value)
		case extensionKeyPattern.MatchString(key):
			extensions[key] = value
		default:
			return Pointer{}, false
		}
	}
	if len(values) != len(keys) || !slices.Contains(versionURLs, values[0]) || !areValidExtensions(extensions) {
		return Pointer{}, false
	}
	objectID, isValid := parseOID(values[1])
	size, err := strconv.ParseInt(values[2], 10, 64)
	if !isValid || err != nil || size < 0 {
		return Pointer{}, false
	}
	return Pointer{OID: objectID, Size: size}, true
}

func parseOID(value string) (objectID string, isValid bool) {
	objectID, hasPrefix := strings.CutPrefix(value, oidPrefix)
	return objectID, hasPrefix && IsValidOID(objectID)
}

// areValidExtensions reports whether each extension names an object and has a priority of its own.
func areValidExtensions(valuesByKey map[string]string) bool {
	var isUsed [10]bool
	for key, value := range valuesByKey {
		priority := key[len("ext-")] - '0'
		if _, isValid := parseOID(value); !isValid || isUsed[priority] {
			return false
		}
		isUsed[priority] = true
	}
	return true
}

func trimLineEnd(line string) string {
	return strings.TrimSuffix(strings.TrimSuffix(line, "\n"), "\r")
}

// HasConflictMarkers reports whether content is the result of a textual merge
// of pointer files: conflict markers, pointer lines and nothing else. It applies
// to Git blobs and to LFS objects, because "git add" stores such text as either.
func HasConflictMarkers(content []byte) bool {
	if len(content) > MaxConflictSize || !bytes.Contains(content, []byte("<<<<<<<")) {
		return false
	}
	var hasStart, hasEnd, hasOID bool
	for line := range strings.Lines(string(content)) {
		line = trimLineEnd(line)
		key, value, _ := strings.Cut(line, " ")
		switch {
		case strings.HasPrefix(line, "<<<<<<<"):
			hasStart = true
		case strings.HasPrefix(line, ">>>>>>>"):
			hasEnd = true
		case key == "oid" && strings.HasPrefix(value, oidPrefix):
			hasOID = true
		case strings.HasPrefix(line, "======="), strings.HasPrefix(line, "|||||||"):
		case line == "", key == "version", key == "size", extensionKeyPattern.MatchString(key):
		default:
			return false
		}
	}
	return hasStart && hasEnd && hasOID
}
