package gitproto

import (
	"fmt"
	"strings"
)

// ValidateRefName checks a full ref name against git-check-ref-format(1). Like
// git receive-pack, it also requires "refs/" and two more components.
func ValidateRefName(name string) error {
	if defect := findRefNameDefect(name); defect != "" {
		return fmt.Errorf("ref name %.200q %s", name, defect)
	}
	return nil
}

func findRefNameDefect(name string) string {
	if len(name) > MaxRefNameLength {
		return fmt.Sprintf("has %d bytes; the limit is %d", len(name), MaxRefNameLength)
	}
	if !strings.HasPrefix(name, "refs/") || strings.Count(name, "/") < 2 {
		return "does not have the form refs/CATEGORY/NAME"
	}
	for component := range strings.SplitSeq(name, "/") {
		if len(component) > MaxRefComponentLength {
			return fmt.Sprintf("has a component of %d bytes; the limit is %d", len(component), MaxRefComponentLength)
		}
	}
	for index := range len(name) {
		if character := name[index]; character <= ' ' || strings.IndexByte("\x7f~^:?*[\\", character) >= 0 {
			return fmt.Sprintf("contains %q", character)
		}
	}
	for _, sequence := range []string{"..", "@{", "//", "/.", ".lock/"} {
		if strings.Contains(name, sequence) {
			return fmt.Sprintf("contains %q", sequence)
		}
	}
	for _, suffix := range []string{"/", ".", ".lock"} {
		if strings.HasSuffix(name, suffix) {
			return fmt.Sprintf("ends with %q", suffix)
		}
	}
	return ""
}
