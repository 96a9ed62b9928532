// Package conversion predicts what Git's conversions of text do to a file's content. It starts no process.
package conversion

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"strings"
)

const (
	// probeSize is the length of the prefix in which a NUL character makes content binary for Git.
	probeSize = 8000
	chunkSize = 64 << 10
)

// AttributeNames are the attributes that FindCorruption needs.
var AttributeNames = []string{"text", "crlf", "eol", "ident", "working-tree-encoding"}

// Attributes has the values that "git check-attr" prints, by name.
type Attributes map[string]string

func (a Attributes) format(name string) string {
	if a[name] == "set" {
		return name
	}
	return name + "=" + a[name]
}

// getForcedLineEndAttribute returns the attribute that converts line ends whatever the content, or "". It follows Git's convert_attrs.
func (a Attributes) getForcedLineEndAttribute() string {
	hasEOL := a["eol"] == "lf" || a["eol"] == "crlf"
	for _, name := range []string{"text", "crlf"} {
		switch a[name] {
		case "unset", "auto":
			return ""
		case "set", "input":
			if hasEOL {
				return a.format(name) + " " + a.format("eol")
			}
			return a.format(name)
		}
	}
	if hasEOL {
		return a.format("eol")
	}
	return ""
}

// convertsAtCheckout reports whether a forced conversion writes CRLF in some clone, such as one on Windows.
func (a Attributes) convertsAtCheckout() bool {
	isInputOnly := a["text"] == "input" || a["text"] != "set" && a["crlf"] == "input"
	return a["eol"] == "crlf" || a["eol"] != "lf" && !isInputOnly
}

// getEncoding returns the value of working-tree-encoding in upper case and without hyphens, or "" if it converts nothing.
func (a Attributes) getEncoding() string {
	switch encoding := strings.ToUpper(strings.ReplaceAll(a["working-tree-encoding"], "-", "")); encoding {
	case "UNSPECIFIED", "UNSET", "SET", "UTF8":
		return ""
	default:
		return encoding
	}
}

// Corruption is a conversion that changes the bytes of binary content, in a commit or in a checkout of it.
type Corruption struct {
	// Attributes names the cause as an attributes file spells it. It is empty if there is no corruption.
	Attributes string
	// Override has the attributes that prevent it.
	Override string
}

// FindCorruption returns what attributes would do to content, if that is binary.
func FindCorruption(attributes Attributes, content io.Reader) (Corruption, error) {
	reader := bufio.NewReaderSize(content, chunkSize)
	prefix, _ := reader.Peek(probeSize) // A short file gives all of its content, and findPatterns reports an error.
	encoding := attributes.getEncoding()
	if !hasNULCharacter(prefix, encoding) {
		return Corruption{}, nil
	}
	lineEndAttribute := attributes.getForcedLineEndAttribute()
	if encoding != "" {
		return Corruption{attributes.format("working-tree-encoding"), "-text -ident !working-tree-encoding"}, nil
	}
	if lineEndAttribute == "" && attributes["ident"] != "set" {
		return Corruption{}, nil
	}
	isFound, err := findPatterns(reader, "\n", "\r\n", "$Id$", "$Id:")
	switch {
	case attributes["ident"] == "set" && (isFound["$Id$"] || isFound["$Id:"]):
		return Corruption{"ident", "-text -ident"}, err
	case lineEndAttribute != "" && (isFound["\r\n"] || isFound["\n"] && attributes.convertsAtCheckout()):
		return Corruption{lineEndAttribute, AutomaticText}, err
	}
	return Corruption{}, err
}

// AutomaticText is an Override that leaves the conversion of real text unchanged, so it suits a whole file type.
const AutomaticText = "text=auto"

// hasNULCharacter reports whether prefix has a code unit of encoding whose bytes are all zero.
func hasNULCharacter(prefix []byte, encoding string) bool {
	unitSize := 1
	switch {
	case strings.HasPrefix(encoding, "UTF16"), strings.HasPrefix(encoding, "UCS2"):
		unitSize = 2
	case strings.HasPrefix(encoding, "UTF32"), strings.HasPrefix(encoding, "UCS4"):
		unitSize = 4
	}
	for ; len(prefix) >= unitSize; prefix = prefix[unitSize:] {
		if len(bytes.TrimLeft(prefix[:unitSize], "\x00")) == 0 {
			return true
		}
	}
	return false
}

// findPatterns returns those of patterns that content has. None may be longer than 4 bytes.
func findPatterns(content *bufio.Reader, patterns ...string) (map[string]bool, error) {
	const overlapSize = 3
	isFound := map[string]bool{}
	for {
		chunk, err := content.Peek(chunkSize)
		for _, pattern := range patterns {
			isFound[pattern] = isFound[pattern] || bytes.Contains(chunk, []byte(pattern))
		}
		if errors.Is(err, io.EOF) {
			return isFound, nil
		}
		if err != nil {
			return isFound, err
		}
		_, _ = content.Discard(chunkSize - overlapSize) // Those bytes are buffered.
	}
}
