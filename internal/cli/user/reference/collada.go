package reference

import (
	"bytes"
	"html"
	"net/url"
	"regexp"
	"strings"

	"golang.org/x/text/transform"
)

// maxEscapeLength is the length of the longest match of escapePattern.
const maxEscapeLength = 12

// escapePattern matches an escape of a URI or of XML.
var escapePattern = regexp.MustCompile(`^(?:%[[:xdigit:]]{2}|&#?\w{2,9};)`)

func isCollada(file asset) bool {
	return file.extension == ".dae" && strings.HasPrefix(file.getText(), "<") && strings.Contains(file.header, "<COLLADA")
}

// searchCollada decodes the content, because exporters differ in the characters of a name that they escape.
func (i *Index) searchCollada(file asset) Result {
	file.content = transform.NewReader(file.content, unescaper{})
	return i.searchTextModel(file)
}

// unescaper is a transform.Transformer that decodes the matches of escapePattern.
type unescaper struct{ transform.NopResetter }

func (unescaper) Transform(output, input []byte, isAtEOF bool) (outputSize, inputSize int, err error) {
	for inputSize < len(input) {
		rest := input[inputSize:]
		length := bytes.IndexAny(rest, "%&")
		if length < 0 {
			length = len(rest)
		}
		if length == 0 && len(rest) < maxEscapeLength && !isAtEOF {
			return outputSize, inputSize, transform.ErrShortSrc
		}
		length = max(1, min(length, len(output)-outputSize))
		decoded := rest[:length]
		if escape := escapePattern.Find(rest); escape != nil {
			text, _ := url.PathUnescape(string(escape)) // escapePattern matches no invalid escape.
			length, decoded = len(escape), []byte(html.UnescapeString(text))
		}
		if len(decoded) > len(output)-outputSize {
			return outputSize, inputSize, transform.ErrShortDst
		}
		outputSize, inputSize = outputSize+copy(output[outputSize:], decoded), inputSize+length
	}
	return outputSize, inputSize, nil
}
