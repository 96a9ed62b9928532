package evidence

import (
	"bytes"
	"regexp"
	"strings"
)

var (
	// Unity's own GUID is the unindented key. Indented ones are references to other assets.
	unityGUID = regexp.MustCompile(`(?m)^guid:[ \t]*["']?([0-9A-Za-z+/=]+)["']?[ \t\r]*$`)
	// Godot has the uid alone in a .uid file, and as a key in an .import file.
	godotUID = regexp.MustCompile(`(?m)^(?:uid=")?(uid://[0-9a-z]+)"?[ \t\r]*$`)
)

// ParseGUID returns the identity of an asset from its sidecar: a Unity .meta file, or a Godot .uid or .import file.
// guid is in lower case.
func ParseGUID(sidecar []byte) (guid string, ok bool) {
	sidecar = bytes.TrimPrefix(sidecar, []byte("\ufeff"))
	for _, pattern := range []*regexp.Regexp{unityGUID, godotUID} {
		if match := pattern.FindSubmatch(sidecar); match != nil {
			return strings.ToLower(string(match[1])), true
		}
	}
	return "", false
}
