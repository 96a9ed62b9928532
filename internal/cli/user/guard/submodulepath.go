package guard

import (
	"path"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/git/object"
)

// RefuseSubmodulePaths refuses a selector inside a submodule, whose files no commit of this repository takes.
func RefuseSubmodulePaths(repo *gitrepo.Repository, selectors []pathspec.Selector) error {
	for _, selector := range selectors {
		submodule, err := pathspec.FindSubmodule(repo, gitrepo.GetParent(selector.Path))
		if err != nil {
			return err
		}
		if submodule == "" {
			continue
		}
		// The index has no link for an untracked repository, or for a submodule that ordinary files replace.
		index, err := repo.Index.Read()
		if err != nil {
			return err
		}
		if index.Find(submodule).Mode != object.ModeGitlink {
			continue
		}
		directory := path.Clean(repo.GetRelativePath(submodule))
		return advice.Refuse(refusal.CodeLocalEdits,
			explain.FormatName(selector.Path)+" belongs to the submodule "+explain.FormatName(submodule)+". Nothing was committed.",
			"Commit and push it in "+explain.FormatName(directory)+". Then submit the submodule here, which records its new commit.")
	}
	return nil
}
