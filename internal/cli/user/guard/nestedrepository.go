package guard

import (
	"slices"
	"strings"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
)

const nestedRepositoryAdvice = "To submit its files, move its .git out of the working copy. To submit a reference to it, use git submodule add."

// CheckNestedRepositories refuses selectors that name an untracked repository, or a path in one, which no commit takes.
// It notifies the user of one that a wider selection has.
func CheckNestedRepositories(reporter notice.Reporter, changes []snapshot.Change, selectors []pathspec.Selector) error {
	var namedPaths, omittedPaths []string
	isSelected := pathspec.NewFilter(selectors).Match
	for _, change := range changes {
		directory, isRepository := strings.CutSuffix(change.Path, "/")
		if !isRepository {
			continue
		}
		isInside := func(selector pathspec.Selector) bool {
			return strings.HasPrefix(string(filekey.FromPath(selector.Path))+"/", string(filekey.FromPath(directory))+"/")
		}
		if slices.ContainsFunc(selectors, isInside) {
			namedPaths = append(namedPaths, directory)
		} else if isSelected(directory) {
			omittedPaths = append(omittedPaths, directory)
		}
	}
	if len(namedPaths) > 0 {
		return advice.Refuse(refusal.CodeLocalEdits,
			"A directory that has its own Git repository cannot be committed: "+refusal.SummarizePaths(namedPaths)+". Nothing was committed.", nestedRepositoryAdvice)
	}
	if len(omittedPaths) > 0 {
		notice.NotifyInfo(reporter, "Left out, because it has its own Git repository: "+refusal.SummarizePaths(omittedPaths)+".", nestedRepositoryAdvice)
	}
	return nil
}
