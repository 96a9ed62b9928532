package reference

import (
	"regexp"
	"strings"
)

// wavefrontStatement matches a vertex of a model, or the start of a material. The format has no signature.
var wavefrontStatement = regexp.MustCompile(`(?m)^(?:v|newmtl)[ \t]`)

// isWavefront matches a model, which names its material libraries, and such a library, which names its textures.
func isWavefront(file asset) bool {
	return (file.extension == ".obj" || file.extension == ".mtl") && !strings.Contains(file.header, "\x00") &&
		wavefrontStatement.MatchString(file.header)
}
