// Package selection resolves the path arguments of a command.
package selection

import (
	"errors"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/git/oid"
)

// ParseSelectors resolves path arguments, in the working copy, its base revision and otherCommits.
func ParseSelectors(repo *gitrepo.Repository, arguments []string, otherCommits ...oid.ID) ([]pathspec.Selector, error) {
	selectors, err := pathspec.ParseSelectors(repo, arguments, append([]oid.ID{repo.BaseRevision}, otherCommits...)...)
	if pathError, ok := errors.AsType[*pathspec.PathError](err); ok {
		return nil, advice.Refuse(refusal.CodeUsage, pathError.Error()+".")
	}
	return selectors, err
}

// ParseFilter resolves path arguments, of which none means every path.
func ParseFilter(repo *gitrepo.Repository, arguments []string) (pathspec.Matcher, error) {
	selectors, err := ParseSelectors(repo, arguments)
	return NewFilter(selectors), err
}

// NewFilter returns a matcher for selectors, or for every path if there are none.
func NewFilter(selectors []pathspec.Selector) pathspec.Matcher {
	if len(selectors) == 0 {
		selectors = []pathspec.Selector{{Kind: pathspec.KindDirectory}}
	}
	return pathspec.NewMatcher(selectors)
}

// ParseUniqueSelectors is ParseSelectors for a command that advice prints with paths from the root.
// It refuses an argument that names one file from there, and another from the current directory.
func ParseUniqueSelectors(repo *gitrepo.Repository, arguments []string, otherCommits ...oid.ID) ([]pathspec.Selector, error) {
	selectors, err := ParseSelectors(repo, arguments, otherCommits...)
	for _, selector := range selectors {
		if selector.AlternativePath == "" {
			continue
		}
		lines := []string{explain.FormatName(selector.AlternativePath) + " names two files in this directory. Nothing was changed."}
		for _, path := range []string{selector.AlternativePath, selector.Path} {
			lines = append(lines, "For "+explain.FormatName(path)+", repeat the command with the path "+explain.QuotePaths(repo.GetRelativePath(path)))
		}
		return nil, advice.Refuse(refusal.CodeUsage, lines)
	}
	return selectors, err
}

// ParseLockSelectors is ParseSelectors for the paths of files to lock or to edit. It
// refuses one inside a submodule, whose files are in another repository.
func ParseLockSelectors(repo *gitrepo.Repository, arguments []string) ([]pathspec.Selector, error) {
	selectors, err := ParseUniqueSelectors(repo, arguments)
	if err != nil {
		return nil, err
	}
	for _, selector := range selectors {
		submodule, err := pathspec.FindSubmodule(repo, selector.Path)
		if err != nil {
			return nil, err
		}
		if submodule != "" && len(selector.Path) > len(submodule) {
			return nil, explain.RefuseSubmoduleLock(selector.Path, submodule, repo.GetRelativePath(submodule))
		}
	}
	return selectors, nil
}
