package gitattr

import (
	"strings"

	"causal.example/causal/internal/git/filekey"
)

// Glob is a pattern with the syntax of .gitignore that matches every spelling of a path.
// It matches a file if it matches the file's path or one of its directories.
type Glob struct {
	pattern pattern
	// Directory is the key of a directory that contains or equals every match. It is empty for the root.
	Directory filekey.Key
	// literal is a substring of every match.
	literal string
}

// CompileGlob returns false if text matches no path, as with an unclosed bracket.
func CompileGlob(text string) (Glob, bool) {
	text = strings.TrimRight(text, "/")
	// Without this, "Art/**" would not match the directory, and so not its sidecar.
	for _, suffix := range []string{"/**", "/*"} {
		if directory, hasSuffix := strings.CutSuffix(text, suffix); hasSuffix && directory != "" {
			text = "/" + strings.TrimPrefix(directory, "/")
		}
	}
	compiled, isValid := dialect{}.compilePattern(text)
	glob := Glob{pattern: compiled}
	var names []string
	for index, current := range compiled.segments {
		isValid = isValid && len(current.tokens) > 0
		for tokenIndex := range current.tokens {
			literal := &current.tokens[tokenIndex].literal
			if *literal = string(filekey.Key(*literal).FoldCherokee()); len(*literal) >= len(glob.literal) {
				glob.literal = *literal
			}
		}
		if !compiled.isBaseName && len(names) == index && len(current.tokens) == 1 && current.tokens[0].literal != "" {
			names = append(names, current.tokens[0].literal)
		}
	}
	glob.Directory = filekey.Key(strings.Join(names, "/"))
	return glob, isValid
}

// MatchKey requires a result of filekey.Key.FoldCherokee.
func (g *Glob) MatchKey(key filekey.Key) bool {
	text := string(key)
	if !strings.Contains(text, g.literal) {
		return false
	}
	for end := len(text); end > 0; end = strings.LastIndexByte(text[:end], '/') {
		if g.pattern.matchPath(text[:end]) {
			return true
		}
	}
	return false
}
