package filekey

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// FromPath swaps the two cases of Cherokee letters, as cases.Fold does. Keys are stored,
// so a name with such letters keeps one key per spelling.

func isCherokee(character rune) bool {
	return character >= utf8.RuneSelf && unicode.Is(unicode.Cherokee, character)
}

// HasCherokee reports whether another spelling of the path can have another key.
func (k Key) HasCherokee() bool { return strings.ContainsFunc(string(k), isCherokee) }

// FoldCherokee returns one value for the keys of all spellings of a path. It keeps bytes that are not UTF-8.
func (k Key) FoldCherokee() Key {
	folded := []byte(k)
	for offset, character := range k {
		if isCherokee(character) {
			utf8.EncodeRune(folded[offset:], unicode.ToLower(character)) // Both cases have three bytes.
		}
	}
	return Key(folded)
}

// ListSpellingPrefixes returns k up to its first Cherokee letter, with that letter in each case. k must have one.
func (k Key) ListSpellingPrefixes() []Key {
	offset := strings.IndexFunc(string(k), isCherokee)
	letter, _ := utf8.DecodeRuneInString(string(k[offset:]))
	return []Key{k[:offset] + Key(unicode.ToUpper(letter)), k[:offset] + Key(unicode.ToLower(letter))}
}
