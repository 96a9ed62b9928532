package branches

import (
	"context"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/notice"
)

// FindVisibleBranch returns the branch name with the tip that a fetch would get, or with none if the server lacks it.
// At a replica without a majority, only Git's listing has provisional pushes, and a branch that one has created has no scope.
// isCutOff reports such a replica, whose refusal of an unknown branch is not marked as stale.
func (t *Tracker) FindVisibleBranch(ctx context.Context, name string, isCutOff bool) (api.Branch, error) {
	branch, isStale, err := t.server.GetBranch(ctx, name)
	isUnknown := api.GetCode(err) == api.CodeUnknownBranch
	if err != nil && !isUnknown {
		return branch, err
	}
	if !isStale && (!isUnknown || !isCutOff) {
		return branch, nil
	}
	notice.NotifyInfo(t.reporter, connection.ErrStale.Message+" Their latest pushes may be missing.")
	t.server.FollowReplica()
	tip, err := gittransfer.ReadServerRef(ctx, t.repo, api.BranchRefPrefix+name)
	if !tip.IsZero() {
		branch.Name, branch.Tip = name, tip.String()
	}
	return branch, err
}
