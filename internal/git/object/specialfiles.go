package object

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"causal.example/causal/internal/git/filekey"
)

// BlobRole is the set of meanings that a file's name gives its content on any file system.
type BlobRole uint8

// The roles.
const (
	RoleNone       BlobRole = 0
	RoleModules    BlobRole = 1 << 0 // .gitmodules
	RoleAttributes BlobRole = 1 << 1 // .gitattributes
)

const (
	// MaxSpecialBlobSize is the limit in bytes on a blob that has a BlobRole.
	MaxSpecialBlobSize = 16 << 20
	// maxAttributeLineLength is the length in bytes of the longest line that Git reads.
	maxAttributeLineLength = 2047
	// shortNameLength is the length of an NTFS 8.3 name without an extension.
	shortNameLength = 8
)

// classifyName reports what a file name means to Git on any file system. HFS+
// ignores some code points. NTFS has backslash separators, alternate data streams,
// short names and ignored trailing characters. Both ignore letter case.
func classifyName(name []byte) (role BlobRole, isGitDirectory bool) {
	if name[0] != '.' && name[0] < utf8.RuneSelf && bytes.IndexByte(name, '~') < 0 && bytes.IndexByte(name, '\\') < 0 {
		return RoleNone, false
	}
	spellings := []string{normalizeHFSName(name)}
	for segment := range strings.SplitSeq(lowerASCII(name), `\`) {
		segment, _, _ = strings.Cut(segment, ":")
		segment = strings.TrimRight(segment, ". ")
		switch {
		case segment == "git~1":
			segment = ".git"
		case isShortName(segment, "gitmod", "gi7eba"):
			segment = ".gitmodules"
		case isShortName(segment, "gitatt", "gi7d29"):
			segment = ".gitattributes"
		}
		spellings = append(spellings, segment)
	}
	if slices.Contains(spellings, ".gitmodules") {
		role |= RoleModules
	}
	if slices.Contains(spellings, ".gitattributes") {
		role |= RoleAttributes
	}
	return role, slices.Contains(spellings, ".git")
}

// FindGitDirectory returns the first name in the cleaned path that no tree may have
// because some file system takes it for ".git", or "".
func FindGitDirectory(path string) string {
	for name := range strings.SplitSeq(path, "/") {
		if _, isGitDirectory := classifyName([]byte(name)); isGitDirectory {
			return name
		}
	}
	return ""
}

func lowerASCII(name []byte) string {
	lowered := bytes.Clone(name)
	for index, character := range lowered {
		lowered[index] = filekey.LowerASCII(character)
	}
	return string(lowered)
}

// normalizeHFSName drops the code points that HFS+ ignores. Like Git, it stops at malformed UTF-8.
func normalizeHFSName(name []byte) string {
	var normalized []byte
	for len(name) > 0 {
		character, length := utf8.DecodeRune(name)
		if character == utf8.RuneError && length == 1 || character == 0xfffe || character == 0xffff {
			break
		}
		isIgnored := character >= 0x200c && character <= 0x200f || character >= 0x202a && character <= 0x202e ||
			character >= 0x206a && character <= 0x206f || character == 0xfeff
		if !isIgnored {
			normalized = append(normalized, name[:length]...)
		}
		name = name[length:]
	}
	return lowerASCII(normalized)
}

// isShortName reports whether name is an NTFS short name: stem with "~1" to "~4",
// or a prefix of hashedStem with "~" and a number.
func isShortName(name, stem, hashedStem string) bool {
	prefix, number, _ := strings.Cut(name, "~")
	if len(name) != shortNameLength || number == "" || number[0] == '0' || strings.Trim(number, "0123456789") != "" {
		return false
	}
	return prefix == stem && number <= "4" || strings.HasPrefix(hashedStem, prefix)
}

// ValidateBlob checks the content of a file that Git itself interprets.
func ValidateBlob(role BlobRole, content []byte) error {
	if role&RoleAttributes != 0 {
		text, _, _ := bytes.Cut(content, []byte{0})
		for line := range bytes.SplitSeq(text, []byte{'\n'}) {
			if len(line) > maxAttributeLineLength {
				return fmt.Errorf(".gitattributes has a line of %d bytes; the limit is %d", len(line), maxAttributeLineLength)
			}
		}
	}
	if role&RoleModules != 0 {
		return validateModules(content)
	}
	return nil
}
