package artist

import (
	"cmp"
	"context"
	"math"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
)

// mayRewindTrackingRef is gitrepo.Repository.MayRewind. A stale tip may only lack the commit of the remote-tracking
// ref if the replica has recorded the forced update that removed it, after this clone's last push to branch.
func (s *Session) mayRewindTrackingRef(ctx context.Context, branch string) (bool, error) {
	tip, tipError := s.repo.ResolveCommit(ctx, s.repo.GetTrackingRef(branch))
	record, recordError := s.store.ReadPushRecord()
	if err := cmp.Or(tipError, recordError); err != nil || tip.IsZero() {
		return true, err
	}
	lastPush := record.FindLastUpdate(api.BranchRefPrefix + branch)
	hasTip, hadTip := buildTipQuery(branch, tip, math.MaxUint64), buildTipQuery(branch, tip, lastPush.Acknowledgement.Sequence)
	missing, isStale, err := s.server.ListMissingRevisions(ctx, []api.BranchRevision{hasTip, hadTip})
	s.followReplica()
	if err != nil || !isStale || (slices.Contains(missing, hasTip) && !slices.Contains(missing, hadTip)) {
		return true, err
	}
	s.notifyInfo("The replica's tip of " + explain.FormatName(branch) + " is stale, and lacks commits that this clone already has, so it was not fetched.")
	return false, nil
}
