package artist

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/lockview"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// A clone has two sources for what the server acknowledged. The push record is exact, but lacks the pushes of
// stock Git before setup and those of earlier releases. Git's reflogs have those too, but only for branches.

// readSources fills c.reflogs and c.pushedTips for the branches of kept, or for all branches if isRestored.
func (c *refCheck) readSources(ctx context.Context, kept []workcopy.KeptRef, isRestored bool) (err error) {
	c.hasKeptRef = map[string]bool{}
	for _, ref := range kept {
		c.hasKeptRef[ref.Branch] = true
	}
	branches := slices.DeleteFunc(slices.Sorted(maps.Keys(c.trackingTips)), func(branch string) bool {
		return !isRestored && !c.hasKeptRef[branch]
	})
	if c.reflogs, err = c.workingCopy.ListTrackingUpdates(ctx, branches); err != nil {
		return err
	}
	c.pushedTips = map[string][]oid.ID{}
	if isRestored {
		if err := c.readRecordedTips(ctx); err != nil {
			return err
		}
	}
	for branch, updates := range c.reflogs {
		recent := slices.Clip(updates[:min(len(updates), maxReflogLength)])
		for _, update := range recent {
			if update.IsPush && isRestored {
				c.pushedTips[branch] = append(c.pushedTips[branch], update.Tip)
			}
		}
		if !c.isUsed(branch) {
			delete(c.reflogs, branch)
			continue
		}
		if tip := c.workingCopy.FindInitialTip(ctx, branch, len(recent)); !tip.IsZero() {
			recent = append(recent, workcopy.TrackingUpdate{Tip: tip})
		}
		c.reflogs[branch] = recent
	}
	return nil
}

// readRecordedTips adds the recorded pushes to c.pushedTips, except those whose commits Git has deleted since.
func (c *refCheck) readRecordedTips(ctx context.Context) error {
	absent, err := c.workingCopy.ListMissingCommits(ctx,
		mapSlice(c.record.Updates, func(update lockview.RefUpdate) oid.ID { return update.NewTip })...)
	for _, update := range slices.Backward(c.record.Updates) {
		branch, isBranch := strings.CutPrefix(update.Ref, api.BranchRefPrefix)
		if isBranch && !update.IsKept && !slices.Contains(absent, update.NewTip) {
			c.pushedTips[branch] = append(c.pushedTips[branch], update.NewTip)
		}
	}
	return err
}

// isUsed reports a branch that the clone has pushed to, that has a kept ref, or that a local branch follows.
func (c *refCheck) isUsed(branch string) bool {
	return len(c.followers[branch]) > 0 || len(c.pushedTips[branch]) > 0 || c.hasKeptRef[branch]
}

func (c *refCheck) isPushed(ref workcopy.KeptRef) bool {
	return slices.Contains(c.pushedTips[ref.Branch], ref.Commit)
}

// forcedUpdate is an entry of a reflog that removed commits from its branch before the restore.
type forcedUpdate struct {
	lockview.RefUpdate
	isPush bool
	// supersededTips are the commits that it removed, and that NewTip lacks.
	supersededTips []oid.ID
}

// listForcedUpdates returns the deliberate removals in the reflog of branch, which is no trunk. After a restore, a
// fetch or a push also replaces the lost tip, but with one that the branch has.
func (c *refCheck) listForcedUpdates(ctx context.Context, branch string) ([]forcedUpdate, error) {
	var forced []forcedUpdate
	var lastTip oid.ID // It is the newest tip that is not known to be from after the restore.
	reflog := c.reflogs[branch]
	for index, update := range reflog[:len(reflog)-1] {
		oldTip, isMissing := reflog[index+1].Tip, c.isMissingTip[branchCommit{branch, update.Tip}]
		if lastTip.IsZero() && (update.IsPush || isMissing) {
			lastTip = update.Tip
		}
		if !update.IsPush && (!update.IsForcedFetch || !isMissing) {
			continue
		}
		base, err := c.workingCopy.FindMergeBase(ctx, oldTip, update.Tip)
		if err != nil {
			return nil, err
		}
		// A fetch from a replica that lags also rewinds the ref, which must not cancel a push of this clone.
		isRewind := base == update.Tip
		if base == oldTip || (!isMissing && !isRewind) || (isRewind && !update.IsPush && c.hasPushAfter(branch, index)) {
			continue
		}
		entry := forcedUpdate{
			RefUpdate: lockview.RefUpdate{Ref: api.BranchRefPrefix + branch, NewTip: lastTip, RemovedTip: oldTip, Time: time.Now()},
			isPush:    update.IsPush,
		}
		removed, err := c.workingCopy.SummarizeCommits(ctx, []oid.ID{oldTip}, []oid.ID{update.Tip, lastTip}, -1)
		if err != nil {
			return nil, err
		}
		entry.supersededTips = mapSlice(removed, getCommitID)
		forced = append(forced, entry)
	}
	return forced, nil
}

// hasPushAfter reports a push to branch between the reflog entry at index and the previous entry with the same tip.
func (c *refCheck) hasPushAfter(branch string, index int) bool {
	reflog := c.reflogs[branch]
	for _, earlier := range reflog[index+1:] {
		if earlier.Tip == reflog[index].Tip {
			break
		}
		if slices.Contains(c.pushedTips[branch], earlier.Tip) {
			return true
		}
	}
	return false
}

// findSupersededTips returns the tips that forced updates had removed before the restore.
// It adds this clone's own forced updates to c.forcedUpdates, unless they are recorded.
func (c *refCheck) findSupersededTips(ctx context.Context) (map[branchCommit]bool, error) {
	scopes, isStale, err := c.server.ListScopes(ctx)
	if err := requireCurrent(isStale, err); err != nil {
		return nil, err
	}
	isSuperseded, err := c.findRecordedRemovals(ctx)
	if err != nil {
		return nil, err
	}
	for branch := range c.reflogs {
		if slices.ContainsFunc(scopes.Scopes, func(scope api.Scope) bool { return scope.Trunk == branch }) {
			continue
		}
		updates, err := c.listForcedUpdates(ctx, branch)
		if err != nil {
			return nil, err
		}
		for _, update := range updates {
			for _, tip := range update.supersededTips {
				isSuperseded[branchCommit{branch, tip}] = true
			}
			isRecorded := slices.ContainsFunc(c.record.Updates, func(recorded lockview.RefUpdate) bool {
				return recorded.Ref == update.Ref && recorded.RemovedTip == update.RemovedTip
			})
			if update.isPush && !isRecorded {
				c.forcedUpdates = append(c.forcedUpdates, update.RefUpdate)
			}
		}
	}
	return isSuperseded, nil
}

// findRecordedRemovals returns the commits that the clone's recorded forced updates have removed, and that it has not seen on their branch since.
// The reflog does not show such an update once the server has its new tip again.
func (c *refCheck) findRecordedRemovals(ctx context.Context) (map[branchCommit]bool, error) {
	isRemoved := map[branchCommit]bool{}
	for _, update := range c.record.Updates {
		branch, isBranch := strings.CutPrefix(update.Ref, api.BranchRefPrefix)
		isAbsent := func(commit oid.ID) bool { return commit.IsZero() || !c.workingCopy.HasObject(ctx, commit) }
		if !isBranch || isAbsent(update.RemovedTip) || isAbsent(update.NewTip) {
			continue
		}
		keptTips := slices.DeleteFunc([]oid.ID{update.NewTip, c.trackingTips[branch]}, oid.ID.IsZero)
		removed, err := c.workingCopy.SummarizeCommits(ctx, []oid.ID{update.RemovedTip}, keptTips, -1)
		if err != nil {
			return nil, err
		}
		for _, commit := range removed {
			isRemoved[branchCommit{branch, commit.ID}] = true
		}
	}
	return isRemoved, nil
}

// findPushedCommits fills c.isPushedCommit with the missing commits that a push of this clone brought to
// the server, whoever committed them. A commit that is missing from several branches may have come from any of them.
func (c *refCheck) findPushedCommits(candidates []workcopy.KeptRef) {
	branchCounts, isVisited := map[oid.ID]int{}, map[branchCommit]bool{}
	for _, candidate := range candidates {
		for _, commit := range c.visitMissingAncestors(candidate.Branch, candidate.Commit, isVisited) {
			branchCounts[commit.ID]++
		}
	}
	clear(isVisited)
	c.isPushedCommit = map[oid.ID]bool{}
	for branch, reflog := range c.reflogs {
		for _, update := range slices.Backward(reflog) {
			for _, commit := range c.visitMissingAncestors(branch, update.Tip, isVisited) {
				if update.IsPush && branchCounts[commit.ID] == 1 && commit.CommitterEmail != c.ownEmail {
					c.isPushedCommit[commit.ID] = true
				}
			}
		}
	}
}

// listLandedCommits returns the missing commits of other users that reached branch by a push of this clone. Their authors
// resend them only to their own branches. Unless isTrunk, it leaves out the default branch's, which the next merge brings.
func (c *refCheck) listLandedCommits(branch string, isTrunk bool) (landed []oid.ID) {
	isExcluded := map[oid.ID]bool{}
	if !isTrunk {
		for _, commit := range c.visitMissingAncestors(api.DefaultBranch, c.trackingTips[api.DefaultBranch], map[branchCommit]bool{}) {
			isExcluded[commit.ID] = true
		}
	}
	isVisited := map[branchCommit]bool{}
	visit := func(tip oid.ID, isPushed bool) {
		for _, commit := range c.visitMissingAncestors(branch, tip, isVisited) {
			if isPushed && !isExcluded[commit.ID] && commit.CommitterEmail != c.ownEmail {
				landed = append(landed, commit.ID)
			}
		}
	}
	for _, update := range slices.Backward(c.reflogs[branch]) {
		// The server has rebuilt a recorded push that the clone then fetched. In its merge, the first parent is the branch.
		parents := c.missingCommits[c.getCommitKey(branch, update.Tip)].Parents
		if !update.IsPush && len(parents) == 2 && slices.Contains(c.pushedTips[branch], update.Tip) {
			visit(parents[0], false)
			visit(parents[1], true)
		}
		visit(update.Tip, update.IsPush)
	}
	return landed
}

// claimStoredLandings makes each landed commit the user's own once another branch has it again.
func (c *refCheck) claimStoredLandings(ctx context.Context) error {
	landed := slices.Concat(slices.Collect(maps.Values(c.record.LandedCommits))...)
	queries := mapSlice(landed, func(commit oid.ID) api.BranchRevision { return api.BranchRevision{Revision: commit.String()} })
	isMissing, err := findMissingRevisions(ctx, c.server, queries)
	for index, query := range queries {
		if !isMissing[query] {
			c.record.LostCommits = append(c.record.LostCommits, landed[index])
		}
	}
	return err
}

func getCommitID(commit workcopy.CommitSummary) oid.ID { return commit.ID }

// markLostUpdates stores what the check after a restore has found, before the reflogs are cleared.
func (c *refCheck) markLostUpdates(ctx context.Context) error {
	updates := slices.Concat(c.forcedUpdates, c.record.Updates)
	queries := slices.DeleteFunc(buildUpdateQueries(updates), func(query api.BranchRevision) bool { return query.Ref == "" })
	isMissing, err := findMissingRevisions(ctx, c.server, queries)
	if err != nil {
		return err
	}
	isUndone, err := c.findUndoneUpdates(ctx, updates, isMissing)
	if err != nil {
		return err
	}
	scopes, isStale, err := c.server.ListScopes(ctx)
	if err := requireCurrent(isStale, err); err != nil {
		return err
	}
	return c.store.UpdatePushRecord(func(record *lockview.PushRecord) {
		record.Updates = slices.Concat(c.forcedUpdates, record.Updates)
		for index, query := range buildUpdateQueries(record.Updates) {
			update := &record.Updates[index]
			update.IsLost, update.MayBeUndone = isMissing[query], update.MayBeUndone || isUndone[query]
			update.IsKept = update.IsKept ||
				c.isMissingTip[branchCommit{strings.TrimPrefix(update.Ref, api.BranchRefPrefix), update.NewTip}]
		}
		record.LostCommits = slices.AppendSeq(record.LostCommits, maps.Keys(c.isPushedCommit))
		for branch := range c.pushedTips {
			isTrunk := slices.ContainsFunc(scopes.Scopes, func(scope api.Scope) bool { return scope.Trunk == branch }) ||
				record.FindLastUpdate(api.BranchRefPrefix+branch).CreatesScope
			if landed := c.listLandedCommits(branch, isTrunk); len(landed) > 0 {
				if record.LandedCommits == nil {
					record.LandedCommits = map[string][]oid.ID{}
				}
				record.LandedCommits[branch] = append(record.LandedCommits[branch], landed...)
			}
		}
		c.record = *record
	})
}

// findUndoneUpdates returns the lost forced updates, by their queries, whose removed commits a remote-tracking ref has again.
func (c *refCheck) findUndoneUpdates(
	ctx context.Context, updates []lockview.RefUpdate, isMissing map[api.BranchRevision]bool,
) (map[api.BranchRevision]bool, error) {
	isUndone := map[api.BranchRevision]bool{}
	for index, query := range buildUpdateQueries(updates) {
		update := updates[index]
		tip := c.trackingTips[strings.TrimPrefix(update.Ref, api.BranchRefPrefix)]
		if !isMissing[query] || update.NewTip.IsZero() || !c.workingCopy.HasObject(ctx, update.NewTip) {
			continue
		}
		base, newest, err := findRemovedRange(ctx, c.workingCopy, update, tip)
		if err != nil {
			return nil, err
		}
		isUndone[query] = base != newest
	}
	return isUndone, nil
}

// buildUpdateQueries returns, for each of updates, the query for the part that no kept ref stands for, or the zero value.
func buildUpdateQueries(updates []lockview.RefUpdate) []api.BranchRevision {
	queries := make([]api.BranchRevision, len(updates))
	removalCounts := map[api.BranchRevision]int{}
	for index, update := range updates {
		isRemoval := !update.RemovedTip.IsZero()
		if !isRemoval && strings.HasPrefix(update.Ref, api.BranchRefPrefix) {
			continue
		}
		key := api.BranchRevision{Ref: update.Ref, Revision: cmp.Or(update.RemovedTip, update.NewTip).String()}
		queries[index] = api.BranchRevision{Ref: key.Ref, Revision: key.Revision, IsRemoval: isRemoval, EarlierRemovalCount: removalCounts[key]}
		if isRemoval {
			removalCounts[key]++
		}
	}
	return queries
}
