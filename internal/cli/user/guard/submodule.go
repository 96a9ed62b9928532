package guard

import (
	"context"
	"strings"

	"causal.example/causal/internal/chain/explain"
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
	lines := []string{"The commit of submodule " + refusal.DescribePaths(paths) + " is on no branch of its server. Nothing was pushed."}
	for _, path := range paths {
		lines = append(lines, "Push it:  git -C "+explain.QuotePaths(repo.GetRelativePath(path))+" push")
	}
	command := options.FormatCommand()
	return refusal.Refuse(refusal.CodeLocalEdits, append(lines, "Then submit again:  "+command,
		"Or, if its server has that commit under a tag:  git -c push.recurseSubmodules=no "+strings.TrimPrefix(command, "git "))...)
}
