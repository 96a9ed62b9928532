package artist

import (
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/workcopy"
)

// parseLockSelectors is parseSelectors for the paths of files to lock or to edit. It
// refuses one inside a submodule, whose files are in another repository.
func (s *Session) parseLockSelectors(arguments []string) ([]workcopy.Selector, error) {
	selectors, err := s.parseUniqueSelectors(arguments)
	if err != nil {
		return nil, err
	}
	for _, selector := range selectors {
		submodule, err := s.workingCopy.FindSubmodule(selector.Path)
		if err != nil {
			return nil, err
		}
		if submodule != "" && len(selector.Path) > len(submodule) {
			return nil, explain.RefuseSubmoduleLock(selector.Path, submodule, s.workingCopy.GetRelativePath(submodule))
		}
	}
	return selectors, nil
}
