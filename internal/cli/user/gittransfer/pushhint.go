package gittransfer

import (
	"context"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// ListPushedBoundary returns tip if it is on one of the server's branches,
// and otherwise the pushed parents of its unpushed ancestors.
func ListPushedBoundary(ctx context.Context, repo *gitrepo.Repository, tip oid.ID) ([]oid.ID, error) {
	unpushed, err := history.ListUnpushed(ctx, repo, tip)
	if err != nil || len(unpushed) == 0 {
		return []oid.ID{tip}, err
	}
	var boundary []oid.ID
	isSeen := map[oid.ID]bool{}
	for _, commit := range unpushed {
		parents, err := repo.Ancestry.ListParents(commit)
		if err != nil {
			return nil, err
		}
		// An unpushed parent precedes its children.
		for _, parent := range parents {
			if !isSeen[parent] {
				isSeen[parent], boundary = true, append(boundary, parent)
			}
		}
		isSeen[commit] = true
	}
	return boundary, nil
}

// addPushHint lets the server advertise one ref instead of all branches, which are 300 KB for 12,000.
func addPushHint(git gitcli.Runner, ref string, bases []oid.ID) gitcli.Runner {
	if len(bases) > api.MaxPushHintBaseCount {
		return git
	}
	hint := api.PushHint{Ref: ref, Bases: strings.Fields(gitrepo.FormatIDLines(bases))}
	return git.WithHeader(api.PushHintHeader, hint.Encode())
}
