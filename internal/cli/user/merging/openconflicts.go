package merging

import (
	"context"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/refusal"
)

// refuseOpenConflicts explains a merge that has left paths unmerged. finishCommands follow their resolution.
func refuseOpenConflicts(ctx context.Context, repo *gitrepo.Repository, paths []string, finishCommands ...advice.Script) error {
	var lines advice.Message
	var textPaths []string
	for _, path := range paths {
		submodule, err := filestate.FindSubmoduleConflict(ctx, repo, path)
		if err != nil {
			return err
		}
		if submodule == nil {
			textPaths = append(textPaths, path)
			continue
		}
		lines = append(lines, explain.FormatName(path)+" has a conflict. "+submodule.Describe())
		if submodule.MergeCommand != nil {
			lines = append(lines, advice.NewRemedy("Merge them", submodule.MergeCommand))
		}
	}
	if len(textPaths) == 0 {
		return advice.Refuse(refusal.CodeMergeConflict, append(lines, advice.NewRemedy("Then finish", finishCommands...)))
	}
	return advice.Refuse(refusal.CodeMergeConflict, append(lines,
		"The assets are merged, but these text files have conflicts: "+explain.FormatList(textPaths),
		advice.NewRemedy("Resolve them in a text editor, then finish", finishCommands...)))
}
