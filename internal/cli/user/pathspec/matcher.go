package pathspec

import (
	"os"
	"path"
	"strings"

	"github.com/bmatcuk/doublestar/v4"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// Matcher tests paths against selectors, in any letter case.
type Matcher struct {
	// keys has files and directories; a path matches if it or a parent is in it.
	keys  map[filekey.Key]bool
	globs []glob
}

// glob is a KindGlob selector in the form of keys.
type glob struct{ literalPrefix, pattern string }

func (g glob) match(key string) bool {
	rest, hasPrefix := strings.CutPrefix(key, g.literalPrefix)
	return hasPrefix && doublestar.MatchUnvalidated(g.pattern, rest)
}

// NewMatcher returns a matcher for the union of selectors.
func NewMatcher(selectors []Selector) Matcher {
	matcher := Matcher{keys: make(map[filekey.Key]bool, len(selectors))}
	for _, selector := range selectors {
		matcher.keys[filekey.FromPath(selector.Path)] = true
		if selector.Kind == KindGlob {
			pattern := selector.Path[len(selector.literalPrefix):]
			matcher.globs = append(matcher.globs, glob{string(filekey.FromPath(selector.literalPrefix)), string(filekey.FromPath(pattern))})
		}
	}
	return matcher
}

// MatchFiles returns a function that tests for one of paths, in any letter case.
func MatchFiles(paths []string) func(filePath string) bool {
	selectors := sliceutil.MapSlice(paths, func(filePath string) Selector { return Selector{Path: filePath, Kind: KindFile} })
	matcher := NewMatcher(selectors)
	return func(filePath string) bool { return matcher.matchKey(filekey.FromPath(filePath)) }
}

// Match reports whether a selector matches filePath, one of its directories, or the file that it is a sidecar of.
func (m Matcher) Match(filePath string) bool {
	key := filekey.FromPath(filePath)
	owner, isSidecar := filekey.GetSidecarOwner(key)
	return m.matchKey(key) || (isSidecar && m.matchKey(owner))
}

// IsNamed reports whether filePath is the path of a selector, in any letter case.
func (m Matcher) IsNamed(filePath string) bool { return m.keys[filekey.FromPath(filePath)] }

func (m Matcher) matchKey(fileKey filekey.Key) bool {
	for key := string(fileKey); ; key = gitrepo.GetParent(key) {
		if m.keys[filekey.Key(key)] {
			return true
		}
		if key == "" {
			return false
		}
		for _, glob := range m.globs {
			if glob.match(key) {
				return true
			}
		}
	}
}

// MatchOtherSpellings returns a function that tests whether selectors match a path only by ignoring letter case,
// although the named file is another one on disk. A sidecar has the result of its owner.
func MatchOtherSpellings(repo *gitrepo.Repository, selectors []Selector) func(filePath string) bool {
	typedPaths := map[filekey.Key][]string{}
	var otherSelectors []Selector
	for _, selector := range selectors {
		if key := filekey.FromPath(selector.Path); selector.Kind == KindFile {
			typedPaths[key] = append(typedPaths[key], selector.typedPath)
		} else {
			otherSelectors = append(otherSelectors, selector)
		}
	}
	otherMatcher := NewMatcher(otherSelectors)
	return func(filePath string) bool {
		candidates, isOtherSpelling := []string{filePath}, false
		if _, isSidecar := filekey.GetSidecarOwner(filekey.FromPath(filePath)); isSidecar {
			candidates = append(candidates, strings.TrimSuffix(filePath, path.Ext(filePath)))
		}
		for _, candidate := range candidates {
			for _, typedPath := range typedPaths[filekey.FromPath(candidate)] {
				if isOtherSpelling = areDistinctFiles(repo, typedPath, candidate); !isOtherSpelling {
					return false
				}
			}
		}
		return isOtherSpelling && !otherMatcher.Match(filePath)
	}
}

// areDistinctFiles reports whether both paths are on disk, and name two files.
func areDistinctFiles(repo *gitrepo.Repository, firstPath, secondPath string) bool {
	if firstPath == secondPath {
		return false
	}
	first, firstError := os.Lstat(repo.GetAbsolutePath(firstPath))
	second, secondError := os.Lstat(repo.GetAbsolutePath(secondPath))
	return firstError == nil && secondError == nil && !os.SameFile(first, second)
}

// ExpandSelector calls visit for each file in commit that a directory or glob
// selector matches.
func ExpandSelector(repo *gitrepo.Repository, commit oid.ID, selector Selector, visit func(trees.File) error) error {
	if selector.Kind != KindGlob {
		return repo.Trees.WalkFiles(commit, selector.Path, visit)
	}
	matcher := NewMatcher([]Selector{selector})
	return repo.Trees.WalkFiles(commit, gitrepo.GetParent(selector.literalPrefix), func(file trees.File) error {
		if matcher.Match(file.Path) {
			return visit(file)
		}
		return nil
	})
}
