package api

import (
	"strconv"
	"unicode/utf8"
)

// EncodePath quotes a path that is not UTF-8, which JSON cannot carry in any other way.
func EncodePath(path string) string {
	if utf8.ValidString(path) {
		return path
	}
	return strconv.Quote(path)
}

// DecodePath is the inverse of EncodePath.
func DecodePath(encoded string) string {
	if path, err := strconv.Unquote(encoded); err == nil && !utf8.ValidString(path) {
		return path
	}
	return encoded
}
