// Package input validates the paths, sizes and reasons in a request.
package input

import (
	"strconv"
	"unicode"
	"unicode/utf8"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/filekey"
)

// MaxReasonLength is the limit on the reason of an audited action in bytes.
const MaxReasonLength = 1000

// CheckReason refuses a reason of more than MaxReasonLength bytes.
func CheckReason(reason string) error {
	if len(reason) > MaxReasonLength {
		return api.Refusef(api.CodeTooLarge, "The reason has %d bytes; the limit is %d.", len(reason), MaxReasonLength)
	}
	return nil
}

// IsVisible reports whether character is graphic and not a space.
func IsVisible(character rune) bool {
	return unicode.IsGraphic(character) && !unicode.IsSpace(character)
}

// CleanPaths validates the paths of one request.
func CleanPaths(typedPaths []string) ([]string, error) {
	if err := CheckBatchSize(len(typedPaths), "paths"); err != nil {
		return nil, err
	}
	paths := make([]string, len(typedPaths))
	for index, typedPath := range typedPaths {
		var err error
		if paths[index], err = CleanPath(typedPath); err != nil {
			return nil, err
		}
	}
	return paths, nil
}

// CleanPath also reads the quoted form of a path that is not UTF-8, which JSON
// cannot carry in any other way.
func CleanPath(typedPath string) (string, error) {
	if unquoted, err := strconv.Unquote(typedPath); err == nil && !utf8.ValidString(unquoted) {
		typedPath = unquoted
	}
	path, err := filekey.CleanPath(typedPath)
	if err != nil {
		return "", api.Refusef(api.CodeInvalid, "The %v.", err)
	}
	return path, nil
}

// CheckBatchSize refuses a list with a count of 0 or above api.MaxBatchSize. noun names its elements.
func CheckBatchSize(count int, noun string) error {
	switch {
	case count == 0:
		return api.Refusef(api.CodeInvalid, "The request has no %s.", noun)
	case count > api.MaxBatchSize:
		return api.Refusef(api.CodeTooLarge, "The request has %d %s; the limit is %d.", count, noun, api.MaxBatchSize)
	}
	return nil
}
