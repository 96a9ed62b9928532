package merging

import (
	"context"
	"regexp"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/plan/merge"
	"causal.example/causal/internal/git/gitcli"
)

var abbreviatedIDPattern = regexp.MustCompile(`^[0-9a-fA-F]{4,}$`)

// refuseOtherRevision advises the full id of name, which is no branch of the server, if it is a tag or an abbreviated commit id.
func refuseOtherRevision(ctx context.Context, repo *gitrepo.Repository, name string, options merge.Options) error {
	if local, err := repo.ResolveCommit(ctx, api.BranchRefPrefix+name); err != nil || !local.IsZero() {
		return err
	}
	revision := "refs/tags/" + name
	if abbreviatedIDPattern.MatchString(name) {
		revision = name
	}
	commit, err := gitrepo.ReadID(ctx, repo.Git, "rev-parse", "--verify", "--quiet", revision+"^{commit}")
	if gitcli.HasExitCode(err, 1) || (err == nil && commit.IsZero()) {
		return nil
	}
	if err != nil {
		return err
	}
	fact := explain.FormatName(name) + " is a commit, and no branch of the server."
	if options.Squash {
		return advice.Refuse(api.CodeUnknownBranch, fact+" --squash needs a branch.")
	}
	command := merge.AddChoices(advice.Run("git causal merge", commit.String()), options.Ours, options.Theirs)
	return advice.Refuse(api.CodeUnknownBranch, fact, advice.NewRemedy("Merge it by its full id", command))
}
