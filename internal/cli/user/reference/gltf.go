package reference

import (
	"bytes"
	"encoding/json"
	"io"
	"net/url"
	"path"
	"slices"
	"strings"

	"causal.example/causal/internal/git/filekey"
)

const (
	glbSignature = "glTF\x02\x00\x00\x00"
	// glbJSONOffset is the size of the file's header and that of its first chunk, which is the JSON document.
	glbJSONOffset = 20
)

func isGLTF(file asset) bool {
	return strings.HasPrefix(file.header, glbSignature) || file.extension == ".gltf"
}

// searchGLTF resolves the URIs of the images and buffers, which are relative to the file.
func (i *Index) searchGLTF(file asset) Result {
	var consumed bytes.Buffer
	content := io.TeeReader(io.LimitReader(file.content, maxParsedSize), &consumed)
	if strings.HasPrefix(file.header, glbSignature) {
		_, _ = io.CopyN(io.Discard, content, glbJSONOffset) // A truncated file fails to decode.
	}
	var document struct {
		Asset           struct{ Version string }
		Images, Buffers []struct{ URI string }
	}
	if err := json.NewDecoder(content).Decode(&document); err != nil || !strings.HasPrefix(document.Asset.Version, "2.") {
		file.content = io.MultiReader(&consumed, file.content)
		return i.searchUnknownFormat(file)
	}
	result := Result{IsComplete: true}
	for _, resource := range slices.Concat(document.Images, document.Buffers) {
		if strings.HasPrefix(resource.URI, "data:") {
			continue
		}
		// Some exporters do not escape a name.
		unescaped, _ := url.PathUnescape(resource.URI)
		for _, relativePath := range []string{unescaped, resource.URI} {
			result.Paths = append(result.Paths, i.pathsByKey[filekey.FromPath(path.Join(path.Dir(file.path), relativePath))]...)
		}
	}
	return result
}
