package gitattr

import (
	"slices"
	"strings"

	"causal.example/causal/internal/git/filekey"
)

// Glob is a pattern with the syntax of .gitignore that matches every spelling of a path.
// It matches a file if it matches the file's path or one of its directories.
type Glob struct {
	pattern pattern
	// Directory is the key of a directory that contains or equals every match. It is empty for the root.
	Directory filekey.Key
	// literals are substrings of every match. A search for them rejects most paths faster than pattern does.
	literals []string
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
	var glob Glob
	var names []string
	for index, current := range compiled.segments {
		isValid = isValid && len(current.tokens) > 0
		for tokenIndex := range current.tokens {
			literal := &current.tokens[tokenIndex].literal
			if *literal = string(filekey.Key(*literal).FoldCherokee()); *literal != "" {
				glob.literals = append(glob.literals, *literal)
			}
		}
		if !compiled.isBaseName && len(names) == index && len(current.tokens) == 1 && current.tokens[0].literal != "" {
			names = append(names, current.tokens[0].literal)
		}
	}
	glob.Directory = filekey.Key(strings.Join(names, "/"))
	slices.Reverse(glob.literals) // Patterns differ most at their ends.
	// A final "**" matches the files below a directory in the same pass.
	anyNames := []segment{{isGlobstar: true}}
	if glob.pattern.segments = slices.Concat(compiled.segments, anyNames); compiled.isBaseName {
		glob.pattern.segments = slices.Concat(anyNames, glob.pattern.segments)
	}
	return glob, isValid
}

// MatchKey requires a result of filekey.Key.FoldCherokee.
func (g *Glob) MatchKey(key filekey.Key) bool {
	for _, literal := range g.literals {
		if !strings.Contains(string(key), literal) {
			return false
		}
	}
	return g.pattern.matchPath(string(key))
}
