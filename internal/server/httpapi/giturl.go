package httpapi

import (
	"regexp"
	"strings"

	"causal.example/causal/api"
)

// gitPathPattern matches a Git or Git LFS route after any spelling of a repository's URL.
var gitPathPattern = regexp.MustCompile(
	`^/+([^/]+)(?:/+\.git)*/+(info/refs|info/lfs(?:/.*)?|git-upload-pack|git-receive-pack)$`)

// normalizeGitPath returns the spelling of path that the routes below gitRoot match,
// or false if path is not below a repository's Git URL.
//
// Users type that URL with or without ".git", in any letter case and with trailing slashes, and Git
// and Git LFS append to what was typed. A redirect is no remedy: neither follows one in every POST.
func normalizeGitPath(path string) (normalized string, isGitPath bool) {
	firstSegment, rest, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	name, hasSuffix := strings.CutSuffix(firstSegment, gitSuffix)
	isNormal := hasSuffix && name == api.ParseRepositoryName(name) && !strings.Contains(path, "//")
	if isNormal && !strings.HasPrefix(rest, gitSuffix) {
		return path, true
	}
	// No page or API route has such a path, and this spares their requests the pattern.
	if !strings.Contains(path, "/info/") && !strings.HasSuffix(path, "-pack") {
		return path, hasSuffix
	}
	match := gitPathPattern.FindStringSubmatch(path)
	if match == nil {
		return path, hasSuffix
	}
	segments := strings.FieldsFunc(match[2], func(character rune) bool { return character == '/' })
	return "/" + api.ParseRepositoryName(match[1]) + gitSuffix + "/" + strings.Join(segments, "/"), true
}
