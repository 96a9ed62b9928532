package gitattr

import (
	"fmt"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// maxLineLength is the length in bytes from which Git ignores a line.
	maxLineLength = 2048
	blanks        = " \t\r\n"
	macroPrefix   = "[attr]"
)

// line is a pattern or a macro definition, with the states that it assigns.
type line struct {
	name    string
	isMacro bool
	states  []namedState
}

type namedState struct {
	name  string
	state State
}

func (d dialect) parseFile(file File) ([]line, error) {
	if len(file.Content) > MaxFileSize {
		return nil, &FileError{file.Path, fmt.Sprintf("is larger than the limit of %d bytes", MaxFileSize)}
	}
	content := strings.TrimPrefix(string(file.Content), "\ufeff")
	text, err := content, error(nil)
	if !d.isExact {
		text, _, err = transform.String(unicode.BOMOverride(encoding.Nop.NewDecoder()), content)
	}
	if err != nil || strings.ContainsRune(text, 0) {
		return nil, &FileError{file.Path, "contains a NUL byte or has an unknown encoding; save it as UTF-8"}
	}
	separator := "\n"
	if !d.isExact && !strings.Contains(text, separator) {
		separator = "\r"
	}
	var lines []line
	for lineText := range strings.SplitSeq(text, separator) {
		if parsed, isValid := d.parseLine(lineText); isValid {
			lines = append(lines, parsed)
		}
	}
	return lines, nil
}

// parseLine returns false for a blank line, a comment and a line that Git ignores.
func (d dialect) parseLine(text string) (line, bool) {
	trimmed := strings.TrimLeft(text, blanks)
	if !d.isExact {
		trimmed = strings.TrimLeft(trimmed, blanks+"\ufeff")
	}
	if !d.isExact && !strings.ContainsAny(strings.TrimRight(trimmed, blanks), blanks) {
		trimmed = strings.TrimLeft(strings.ReplaceAll(trimmed, "\u00a0", " "), blanks)
	}
	if trimmed == "" || trimmed[0] == '#' || len(text) >= maxLineLength {
		return line{}, false
	}
	name, rest, isQuoted := cutQuoted(trimmed)
	if !isQuoted {
		end := strings.IndexAny(trimmed+" ", blanks)
		name, rest = trimmed[:end], trimmed[end:]
	}
	parsed := line{name: name}
	if macroName, hasPrefix := strings.CutPrefix(name, macroPrefix); hasPrefix && macroName != "" {
		parsed = line{name: macroName, isMacro: true}
	}
	if parsed.isMacro && !isValidName(parsed.name) || strings.HasPrefix(name, "!") {
		return line{}, false
	}
	for field := range strings.FieldsFuncSeq(rest, func(r rune) bool { return strings.ContainsRune(blanks, r) }) {
		if !d.isExact && field[0] == '#' {
			break
		}
		state := parseState(field)
		if !isValidName(state.name) {
			return line{}, false
		}
		if !d.isExact && strings.EqualFold(state.name, "lockable") {
			state.name = "lockable"
		}
		parsed.states = append(parsed.states, state)
	}
	return parsed, true
}

func parseState(field string) namedState {
	name, value, hasValue := strings.Cut(field, "=")
	switch {
	case field[0] == '-':
		return namedState{name[1:], Unset}
	case field[0] == '!':
		return namedState{name[1:], Unspecified}
	case hasValue:
		return namedState{name, State("=" + value)}
	default:
		return namedState{name, Set}
	}
}

func isValidName(name string) bool {
	const nameBytes = "-._0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"
	return name != "" && name[0] != '-' && strings.Trim(name, nameBytes) == ""
}

// cutQuoted decodes a C-style quoted string at the start of text. Unlike
// strconv.Unquote, it keeps bytes that are not UTF-8 and has only Git's escapes.
func cutQuoted(text string) (unquoted, rest string, isQuoted bool) {
	const escapeLetters, escapedBytes = `abfnrtv\"`, "\a\b\f\n\r\t\v\\\""
	if text[0] != '"' {
		return "", "", false
	}
	var decoded []byte
	for rest = text[1:]; rest != ""; {
		switch {
		case rest[0] == '"':
			return string(decoded), rest[1:], true
		case rest[0] != '\\':
			decoded, rest = append(decoded, rest[0]), rest[1:]
		case len(rest) > 1 && strings.IndexByte(escapeLetters, rest[1]) >= 0:
			decoded, rest = append(decoded, escapedBytes[strings.IndexByte(escapeLetters, rest[1])]), rest[2:]
		case len(rest) > 3 && rest[1] <= '3' && strings.Trim(rest[1:4], "01234567") == "":
			decoded, rest = append(decoded, (rest[1]-'0')<<6|(rest[2]-'0')<<3|(rest[3]-'0')), rest[4:]
		default:
			return "", "", false
		}
	}
	return "", "", false
}
