package pathspec

import (
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/git/oid"
)

// ParseFilter resolves path arguments, of which none means every path.
func ParseFilter(repo *gitrepo.Repository, arguments []string) (Matcher, error) {
	selectors, err := ParseSelectors(repo, arguments)
	return NewFilter(selectors), err
}

// NewFilter returns a matcher for selectors, or for every path if there are none.
func NewFilter(selectors []Selector) Matcher {
	if len(selectors) == 0 {
		selectors = []Selector{{Kind: KindDirectory}}
	}
	return NewMatcher(selectors)
}

// ParseUniqueSelectors is ParseSelectors for a command that advice prints with paths from the root.
// It refuses an argument that names one file from there, and another from the current directory.
func ParseUniqueSelectors(repo *gitrepo.Repository, arguments []string, otherCommits ...oid.ID) ([]Selector, error) {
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
func ParseLockSelectors(repo *gitrepo.Repository, arguments []string) ([]Selector, error) {
	selectors, err := ParseUniqueSelectors(repo, arguments)
	if err != nil {
		return nil, err
	}
	for _, selector := range selectors {
		submodule, err := FindSubmodule(repo, selector.Path)
		if err != nil {
			return nil, err
		}
		if submodule != "" && len(selector.Path) > len(submodule) {
			return nil, explain.RefuseSubmoduleLock(selector.Path, submodule, repo.GetRelativePath(submodule))
		}
	}
	return selectors, nil
}
