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

// ResolveRevision returns the commit that a user's argument names, or zero. A branch of the server, spelled NAME or as its
// remote-tracking ref, means its current tip there. Git resolves any other revision in the clone: refs/heads/NAME, and also
// NAME~1, which the user has counted in the clone's log.
func ResolveRevision(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, reporter notice.Reporter, name string) (oid.ID, error) {
	local, err := repo.ResolveCommit(ctx, name)
	if err != nil {
		return oid.Zero, err
	}
	_, parseError := oid.Parse(name)
	if parseError == nil || name == "HEAD" || strings.ContainsAny(name, "~^:") || strings.HasPrefix(name, api.BranchRefPrefix) && !local.IsZero() {
		return local, nil
	}
	branchName := repo.TrimBranchPrefix(name)
	if !local.IsZero() {
		// Git also finds a remote-tracking ref as "@{upstream}", "origin" or "remotes/origin/NAME".
		ref, err := repo.Git.Read(ctx, "rev-parse", "--verify", "--quiet", "--symbolic-full-name", "--end-of-options", name)
		if err != nil {
			return oid.Zero, err
		}
		if trackedName, isTracking := strings.CutPrefix(ref, repo.GetTrackingRef("")); isTracking {
			branchName = trackedName
		}
	}
	branch, isStale, err := server.GetBranch(ctx, branchName)
	if IsUnpushedBranch(branch, err) || api.GetCode(err) == api.CodeInvalid {
		return local, nil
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
	return tip, nil
}
