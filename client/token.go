package client

import (
	"io"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxTokenFileSize is far above the length of any token.
const maxTokenFileSize = 64 << 10

// ReadToken reads a token as a user saved it: with surrounding white space, and
// in UTF-8 or the encoding that a byte order mark announces, as PowerShell writes it.
func ReadToken(source io.Reader) (string, error) {
	text, err := io.ReadAll(transform.NewReader(io.LimitReader(source, maxTokenFileSize), unicode.BOMOverride(transform.Nop)))
	return strings.TrimSpace(string(text)), err
}
