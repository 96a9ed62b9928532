package artist

import (
	"context"
	"strings"

	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/oid"
)

// parseLockSelectors is parseSelectors for the paths of files to lock or to edit. It
// refuses one inside a submodule, whose files are in another repository.
func (s *Session) parseLockSelectors(arguments []string) ([]pathspec.Selector, error) {
	selectors, err := s.parseUniqueSelectors(arguments)
	if err != nil {
		return nil, err
	}
	for _, selector := range selectors {
		submodule, err := pathspec.FindSubmodule(s.repo, selector.Path)
		if err != nil {
			return nil, err
		}
		if submodule != "" && len(selector.Path) > len(submodule) {
			return nil, explain.RefuseSubmoduleLock(selector.Path, submodule, s.repo.GetRelativePath(submodule))
		}
	}
	return selectors, nil
}

// refuseUnpushedSubmodules makes the check of push.recurseSubmodules, since a submit pushes no submodule.
func (s *Session) refuseUnpushedSubmodules(ctx context.Context, tip oid.ID, options SubmitOptions) error {
	mode := s.repo.Config.Get("push.recursesubmodules")
	if mode != "check" && mode != "on-demand" && (mode != "" || s.repo.Config.Get("submodule.recurse") != "true") {
		return nil
	}
	paths, err := snapshot.ListUnpushedSubmodules(ctx, s.repo, s.base, tip)
	if len(paths) == 0 {
		return err
	}
	lines := []string{"The commit of submodule " + describePaths(paths) + " is on no branch of its server. Nothing was pushed."}
	for _, path := range paths {
		lines = append(lines, "Push it:  git -C "+explain.QuotePaths(s.repo.GetRelativePath(path))+" push")
	}
	command := options.formatCommand()
	return refuse(CodeLocalEdits, append(lines, "Then submit again:  "+command,
		"Or, if its server has that commit under a tag:  git -c push.recurseSubmodules=no "+strings.TrimPrefix(command, "git "))...)
}
