package gittransfer

import (
	"context"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// ListPushedBoundary returns tip if it is on one of the server's branches,
// and otherwise the pushed parents of its unpushed ancestors.
func ListPushedBoundary(ctx context.Context, repo *gitrepo.Repository, tip oid.ID) ([]oid.ID, error) {
	output, err := repo.Git.Read(ctx, "rev-list", "--boundary", tip.String(), "--not", "--remotes="+repo.Remote, "--")
	if err != nil || output == "" {
		return []oid.ID{tip}, err
	}
	// Git prints the boundary last, with a "-" before each commit.
	_, boundary, _ := strings.Cut(output, "-")
	return gitrepo.ParseIDs(strings.ReplaceAll(boundary, "-", ""))
}

// addPushHint lets the server advertise one ref instead of all branches, which are 300 KB for 12,000.
func addPushHint(git gitcli.Runner, ref string, bases []oid.ID) gitcli.Runner {
	if len(bases) > api.MaxPushHintBaseCount {
		return git
	}
	hint := api.PushHint{Ref: ref, Bases: strings.Fields(gitrepo.FormatIDLines(bases))}
	return git.WithHeader(api.PushHintHeader, hint.Encode())
}
