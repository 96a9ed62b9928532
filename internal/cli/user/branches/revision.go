package branches

import (
	"context"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/git/oid"
)

// ResolveRevision returns the commit that a user's argument names, or zero. A branch of the server, spelled NAME or
// origin/NAME and also before "~" or "^", means its current tip there. Git resolves any other revision, and refs/heads/NAME, in the clone.
func ResolveRevision(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, reporter notice.Reporter, revision string) (oid.ID, error) {
	name, suffix := revision, ""
	if index := strings.IndexAny(revision, "~^"); index >= 0 {
		name, suffix = revision[:index], revision[index:]
	}
	local, err := repo.ResolveCommit(ctx, name)
	if err != nil {
		return oid.Zero, err
	}
	_, parseError := oid.Parse(name)
	if parseError == nil || name == "HEAD" || name == "" || strings.HasPrefix(name, api.BranchRefPrefix) && !local.IsZero() {
		return repo.ResolveCommit(ctx, revision)
	}
	branchName := repo.TrimBranchPrefix(name)
	if branchName == "HEAD" {
		branchName = api.DefaultBranch
	}
	branch, isStale, err := server.GetBranch(ctx, branchName)
	if IsUnpushedBranch(branch, err) || api.GetCode(err) == api.CodeInvalid {
		return repo.ResolveCommit(ctx, revision)
	}
	if err != nil {
		return oid.Zero, err
	}
	tip, err := FetchVisibleTip(ctx, repo, server, branch, isStale)
	if err != nil {
		return oid.Zero, err
	}
	if name == branch.Name && !local.IsZero() {
		isPushed, err := repo.Ancestry.IsAncestor(local, tip)
		if err != nil {
			return oid.Zero, err
		}
		if !isPushed {
			notice.NotifyInfo(reporter, explain.FormatName(name)+" means the server's branch, without your unpushed commits. Your own is "+
				explain.FormatName(api.BranchRefPrefix+name)+".")
		}
	}
	return repo.ResolveCommit(ctx, tip.String()+suffix)
}
