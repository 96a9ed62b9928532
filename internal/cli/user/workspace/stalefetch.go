package workspace

import (
	"cmp"
	"context"
	"math"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/positions"
)

// mayRewindTrackingRef is gitrepo.Repository.MayRewind. A stale tip may only lack the commit of the remote-tracking
// ref if the replica has recorded the forced update that removed it, after this clone's last push to branch.
func mayRewindTrackingRef(
	ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, reporter notice.Reporter, branch string,
) (bool, error) {
	tip, tipError := repo.ResolveCommit(ctx, repo.GetTrackingRef(branch))
	record, recordError := store.ReadPushRecord()
	if err := cmp.Or(tipError, recordError); err != nil || tip.IsZero() {
		return true, err
	}
	lastPush := record.FindLastUpdate(api.BranchRefPrefix + branch)
	hasTip, hadTip := positions.BuildTipQuery(branch, tip, math.MaxUint64), positions.BuildTipQuery(branch, tip, lastPush.Acknowledgement.Sequence)
	missing, isStale, err := server.ListMissingRevisions(ctx, []api.BranchRevision{hasTip, hadTip})
	server.FollowReplica()
	if err != nil || !isStale || (slices.Contains(missing, hasTip) && !slices.Contains(missing, hadTip)) {
		return true, err
	}
	notice.NotifyInfo(reporter, "The replica's tip of "+explain.FormatName(branch)+" is stale, and lacks commits that this clone already has, so it was not fetched.")
	return false, nil
}
