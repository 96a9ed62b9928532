package guard

import (
	"context"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/oid"
)

// RefuseUnpushedSubmodules makes the check of push.recurseSubmodules, since a submit pushes no submodule.
func RefuseUnpushedSubmodules(ctx context.Context, repo *gitrepo.Repository, tip oid.ID, options commandline.SubmitOptions) error {
	mode := repo.Config.Get("push.recursesubmodules")
	if mode != "check" && mode != "on-demand" && (mode != "" || repo.Config.Get("submodule.recurse") != "true") {
		return nil
	}
	paths, err := snapshot.ListUnpushedSubmodules(ctx, repo, repo.BaseRevision, tip)
	if len(paths) == 0 {
		return err
	}
	lines := advice.Message{"The commit of submodule " + refusal.DescribePaths(paths) + " is on no branch of its server. Nothing was pushed."}
	for _, path := range paths {
		lines = append(lines, advice.NewRemedy("Push it", advice.Run("git -C", repo.GetRelativePath(path)).With("push")))
	}
	command := options.BuildCommand()
	return advice.Refuse(refusal.CodeLocalEdits, append(lines, advice.NewRemedy("Then submit again", command),
		advice.NewRemedy("Or, if its server has that commit under a tag", advice.Run("git -c push.recurseSubmodules=no").WithArguments(command[0][1:]...))))
}
