package filekey

import (
	"fmt"
	"regexp"
	"strings"
)

// MaxNameLength is the limit of Linux's file systems on one file or directory name, in bytes.
// NTFS allows as many UTF-16 code units, which is never less.
const MaxNameLength = 255

// deviceNames holds the names that Windows or Git for Windows reserves with any extension, in upper case.
var deviceNames = func() map[string]bool {
	names := map[string]bool{
		"CON": true, "PRN": true, "AUX": true, "NUL": true, "CONIN$": true, "CONOUT$": true, "LPT0": true,
	}
	for _, digit := range "123456789¹²³" {
		names["COM"+string(digit)] = true
		names["LPT"+string(digit)] = true
	}
	return names
}()

// shortNamePattern matches the 8.3 aliases that NTFS generates, given a stem of at most 8 characters.
var shortNamePattern = regexp.MustCompile(`^[^. ]{1,6}~[1-9][0-9]*(\.[^. ]{1,3})?$`)

// FindWindowsProblem returns the first file or directory name in path that Windows rejects or treats as
// another name, or that is too long for Linux, and a clause that says why. Both are empty if there is none.
func FindWindowsProblem(path string) (name, problem string) {
	for name := range strings.SplitSeq(path, "/") {
		if problem := describeWindowsProblem(name); problem != "" {
			return name, problem
		}
	}
	return "", ""
}

func describeWindowsProblem(name string) string {
	stem, _, _ := strings.Cut(name, ".")
	device := strings.TrimRight(stem, " ")
	forbiddenIndex := strings.IndexFunc(name, isForbiddenOnWindows)
	switch {
	case forbiddenIndex >= 0:
		return fmt.Sprintf("contains the character %q", name[forbiddenIndex])
	case strings.HasSuffix(name, ".") || strings.HasSuffix(name, " "):
		return "ends with a dot or a space"
	case len(device) <= len("CONOUT$") && deviceNames[strings.ToUpper(device)]:
		return "is the reserved device name " + strings.ToUpper(device)
	case len(stem) <= 8 && strings.Contains(stem, "~") && shortNamePattern.MatchString(name):
		return "can be the short name of another file"
	case len(name) > MaxNameLength:
		return fmt.Sprintf("has more than %d bytes", MaxNameLength)
	}
	return ""
}

func isForbiddenOnWindows(character rune) bool {
	switch character {
	case '<', '>', ':', '"', '\\', '|', '?', '*':
		return true
	}
	return character < ' '
}
