package gitcli

import (
	"io"
	"regexp"
)

// EraseLine clears the current line of a terminal.
const EraseLine = "\r\x1b[K"

// progressPattern matches one update of a progress meter, which ends in a
// carriage return that is not part of a line ending.
var progressPattern = regexp.MustCompile(`[^\r\n]*\r([^\n])`)

func removeProgress(output string) string {
	for progressPattern.MatchString(output) {
		output = progressPattern.ReplaceAllString(output, "$1")
	}
	return output
}

// progressFilter forwards the updates of progress meters and drops whole lines.
type progressFilter struct {
	terminal io.Writer
	line     []byte
}

func (f *progressFilter) Write(data []byte) (int, error) {
	for _, character := range data {
		switch {
		case character == '\r':
			// A broken terminal must not fail the git process.
			_, _ = io.WriteString(f.terminal, EraseLine+string(f.line))
			f.line = f.line[:0]
		case character == '\n':
			f.line = f.line[:0]
		case character >= ' ':
			f.line = append(f.line, character)
		}
	}
	return len(data), nil
}
