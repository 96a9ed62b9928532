package artist

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// lockJob is the state of one lock command.
type lockJob struct {
	options LockOptions
	request api.LockRequest
	result  *LockResult
	// hasOnlyFiles reports that options names no directory or glob.
	hasOnlyFiles bool
	// behind are the files that the latest attempt was refused, because their heads are missing.
	behind []*api.Refusal
	// carriedScope is set once the command may have made a carry.
	carriedScope string
	// previousTip is HEAD before the first sync. It is zero until one succeeds.
	previousTip oid.ID
}

// syncAndLock continues after a lock request that returned err.
func (s *Session) syncAndLock(ctx context.Context, job *lockJob, err error) error {
	for attempt := 0; attempt < maxAttempts && isRefusedOnlyAs(err, api.CodeBehind); attempt++ {
		job.behind = listRefusedFiles(err)
		if err := s.syncFiles(ctx, job); err != nil {
			return err
		}
		synced := slices.Concat(job.result.Synced, listRefusedPaths(err))
		job.result.Synced = slices.Compact(slices.Sorted(slices.Values(synced)))
		job.addDestinations()
		if err := s.addPulledFiles(job); err != nil {
			return err
		}
		if err := s.removeVanishedPaths(job); err != nil || len(job.request.Paths) == 0 {
			return err
		}
		if len(job.result.Synced) == 1 { // reportNewPaths may need its chain.
			s.early.startChain(ctx, client.ChainQuery{Scope: job.carriedScope, Path: job.result.Synced[0]})
		}
		job.result.Locks, err = s.requestLocks(ctx, job.request)
	}
	return err
}

// addPulledFiles extends the request to the files that a sync has added to the selected paths.
func (s *Session) addPulledFiles(job *lockJob) error {
	expanded, err := s.expandLockRequest(job.options.Paths, job.request)
	if err != nil {
		return err
	}
	job.request.Paths = expanded.Paths
	return nil
}

// addDestinations extends the request to the new paths of the files that were moved.
func (j *lockJob) addDestinations() {
	isRequested := pathspec.MatchFiles(j.request.Paths)
	for _, file := range j.behind {
		if head := file.MissingLink; head != nil && head.MovedToCount == 1 && !isRequested(head.MovedTo[0]) {
			j.request.Paths = append(j.request.Paths, head.MovedTo[0])
		}
	}
}

// removeVanishedPaths drops from the request the files that the sync has removed, that have no edit in a chain, and that
// the user did not name. They may be mergeable, and a lock on an absent path would make them unmergeable.
func (s *Session) removeVanishedPaths(job *lockJob) error {
	selectors, err := s.parseLockSelectors(job.options.Paths)
	if err != nil {
		return err
	}
	isNamed := pathspec.MatchFiles(mapSlice(selectors, func(selector pathspec.Selector) string { return selector.Path }))
	var vanished []string
	for _, file := range job.behind {
		if head := file.MissingLink; head != nil && head.Index == 0 && head.Content == "" && !isNamed(file.Path) {
			vanished = append(vanished, file.Path)
		}
	}
	job.request.Paths = slices.DeleteFunc(job.request.Paths, pathspec.MatchFiles(vanished))
	return nil
}

// syncFiles gives the working copy the heads of job.behind. It changes no shared branch.
//
// The server grants a lock on a pushed base revision that contains the head. If the branch
// has the heads, that is its tip. Otherwise it is a carry on that tip, pushed to the private
// branch. The user's unpushed commits are replayed on top. The working copy moves before the
// push, so a sync that stops anywhere leaves at most a local carry, which the next one replaces.
func (s *Session) syncFiles(ctx context.Context, job *lockJob) error {
	branch, err := s.registerBranch(ctx)
	if err != nil {
		return err
	}
	if err := s.refuseSyncOfRewrittenBranch(ctx, branch, job.options); err != nil {
		return err
	}
	local, err := s.readLocalCarries(ctx, branch)
	if err != nil {
		return err
	}
	if err := s.refuseStrandedEdits(ctx, local, job.behind); err != nil {
		return s.explainBlockedSync(ctx, err, job.options)
	}
	tip, err := s.fetchTip(ctx, branch.Name, branch.Tip)
	if err != nil {
		return err
	}
	tip = cmp.Or(tip, s.repo.SharedBase)
	paths := local.listRetakenPaths(job)
	choice := s.getRelatedChoice(job.options)
	plan, err := s.planReplacingCarry(ctx, local, tip, paths, choice)
	if err != nil {
		return err
	}
	if err := s.requireConfirmation(ctx, job, plan, local.Files); err != nil {
		return err
	}
	if refusal := plan.refuseUndecidedFiles(job); refusal != nil {
		return refusal
	}
	if err := s.refuseDiscardingMerges(ctx, job, branch.Scope); err != nil {
		return err
	}
	// The new carry takes the unedited files again, as far as they are still needed.
	isKept := local.FindNeeded(local.isEdited)
	ownCommits, err := local.RemoveSeparable(ctx, isKept, s.newCarryResolver(ctx, local, oid.Zero))
	if err != nil {
		return err
	}
	isFirstSync := job.carriedScope == ""
	job.carriedScope = branch.Scope
	err = s.applyCarry(ctx, local, plan, ownCommits)
	if isObstructed(err) && tip != s.repo.SharedBase {
		// Other local changes prevent the pull, so the carry starts from what the working copy has.
		// Its further related files are on the branch's tip, which every submit lands on, so they need no choice.
		partial, planError := s.planReplacingCarry(ctx, local, s.repo.SharedBase, paths, choice)
		if planError != nil {
			return planError
		}
		needsPull, lookupError := s.hasUnplannedChange(partial, tip, job.behind)
		if lookupError != nil {
			return lookupError
		}
		// After a forced update, the working copy can have heads that the tip lacks. Only the pull helps then too.
		if !needsPull && (len(partial.Files) > 0 || len(plan.Files) == 0) {
			partial.tipPlan = &plan
			err = s.applyCarry(ctx, local, partial, ownCommits)
		}
	}
	if err != nil {
		return s.explainBlockedSync(ctx, plan.explainConflict(err), job.options)
	}
	s.notifyInfo(plan.describeTaken(local.Files, !job.options.isForRestore)...)
	s.notifyInfo(plan.describeMergeableReferences()...)
	if !isFirstSync {
		return nil // The user has not seen the carry that this sync replaced.
	}
	job.previousTip = local.Tip
	return s.reportDroppedCarries(local, plan)
}

// hasUnplannedChange reports whether tip changes a file in behind that plan omits, as it does a mergeable one.
func (s *Session) hasUnplannedChange(plan carryPlan, tip oid.ID, behind []*api.Refusal) (bool, error) {
	isPlanned := plan.findKeys()
	for _, file := range behind {
		if isPlanned[filekey.FromPath(file.Path)] {
			continue
		}
		versions, err := s.repo.LookUpVersions(file.Path, plan.parent, tip)
		if err != nil || versions[0].ID != versions[1].ID {
			return true, err
		}
	}
	return false, nil
}

// planReplacingCarry is planCompleteCarry for a carry that replaces those of local.
func (s *Session) planReplacingCarry(
	ctx context.Context, local localCarries, parent oid.ID, paths []string, choice RelatedChoice,
) (carryPlan, error) {
	kept := local.listKeptVersions()
	plan, err := s.planCompleteCarry(ctx, local, parent, paths, choice, kept...)
	// A restore from a backup can drop a carried revision.
	if len(kept) > 0 && api.GetCode(err) == api.CodeInvalid {
		return s.planCompleteCarry(ctx, local, parent, paths, choice)
	}
	return plan, err
}

// listKeptVersions returns the carried versions that held files need. A plan for the held files alone takes the lowest
// link that each move requires, which would undo a later move of the same asset.
func (l localCarries) listKeptVersions() []api.CarryReference {
	isNeeded := l.FindNeeded(func(key filekey.Key) bool { return l.isHeld[key] })
	var versions []api.CarryReference
	for _, file := range l.ListFiles(func(key filekey.Key) bool { return isNeeded[key] && !l.isHeld[key] }) {
		if !file.IsMergeable {
			versions = append(versions, api.CarryReference{Path: file.Path, Revision: file.Revision})
		}
	}
	return versions
}

// listRetakenPaths returns the files that are behind, and the carried ones that the user holds or requests.
func (l localCarries) listRetakenPaths(job *lockJob) []string {
	var paths []string
	for _, file := range job.behind {
		paths = append(paths, file.Path)
	}
	isRequested := pathspec.MatchFiles(job.request.Paths)
	for _, file := range l.ListFiles(func(filekey.Key) bool { return true }) {
		if l.isHeld[file.GetKey()] || isRequested(file.Path) {
			paths = append(paths, file.Path)
		}
	}
	return paths
}

// refuseStrandedEdits refuses if a sync would replace a local edit in the group of a file in behind.
func (s *Session) refuseStrandedEdits(ctx context.Context, local localCarries, behind []*api.Refusal) error {
	var changedPaths []string
	for _, file := range behind {
		for _, key := range filekey.ListGroupKeys(filekey.FromPath(file.Path)) {
			if changed := local.changes[key]; local.changes.getChange(changed.path) != ChangeNone && !local.isOnlyCarried(key) {
				changedPaths = append(changedPaths, changed.path)
			}
		}
	}
	if len(changedPaths) == 0 {
		return nil
	}
	statuses, isStale, err := s.checkFiles(ctx, local.branch, s.getBaseRevision(), changedPaths)
	if err := requireCurrent(isStale, err); err != nil {
		return err
	}
	reports, err := s.assessStatuses(ctx, local.branch.Scope, local.changes, statuses)
	if err != nil {
		return err
	}
	isSafe := func(report FileReport) bool { return report.State != StateConflict }
	if err := refuseUnpushableEdits(slices.DeleteFunc(slices.Clone(reports), isSafe), "Nothing was changed."); err != nil {
		return err
	}
	return s.refuseSupersededVersions(local.changes, reports)
}

// refuseDiscardingMerges refuses if an unpushed merge has a wrong version of a file in job.behind. The sync would
// keep that version as the user's edit, and report that it took the head.
func (s *Session) refuseDiscardingMerges(ctx context.Context, job *lockJob, scope string) error {
	if s.repo.Head == s.base || job.options.isForRestore {
		return nil
	}
	repaired, err := s.repairBranch(ctx, mergeContext{scope: scope}, nil)
	if _, isConflict := errors.AsType[*rewrite.ConflictError](err); isConflict {
		return nil // Later commits build on the merge, and the user needs the lock to submit them with --overwrite.
	}
	if err != nil || repaired.tip == s.repo.Head {
		return err
	}
	var paths []string
	for _, file := range job.behind {
		versions, err := s.repo.LookUpVersions(file.Path, s.repo.Head, repaired.tip)
		if err != nil {
			return err
		}
		if versions[0].ID != versions[1].ID {
			paths = append(paths, file.Path)
		}
	}
	if len(paths) == 0 {
		return nil
	}
	return refuse(CodeLocalEdits,
		"Your unpushed merge discards a newer edit of "+describePaths(paths)+". Nothing was changed.",
		"Correct the merge, and lock again:  git causal merge && "+job.options.formatCommand())
}

// refuseSupersededVersions returns a *checkout.BlockedError for each uncommitted version of an older link, if the
// head has restored the content in HEAD. The update would not touch such a file, which would then undo the head.
func (s *Session) refuseSupersededVersions(changes localFiles, reports []FileReport) error {
	var blocked checkout.BlockedError
	for _, report := range reports {
		if report.Change != ChangeUncommitted || report.MissingLink == nil {
			continue
		}
		committed, err := s.repo.LookUpFile(s.repo.Head, report.Path)
		if err != nil {
			return err
		}
		headContent, _ := oid.Parse(report.MissingLink.Content) // A delete gives zero.
		if committed.ID != headContent {
			continue
		}
		blocked.Paths = append(blocked.Paths, report.Path)
		if changes[filekey.FromPath(report.Path)].isMissing {
			blocked.DeletedPaths = append(blocked.DeletedPaths, report.Path)
		}
	}
	if len(blocked.Paths) == 0 {
		return nil
	}
	return &blocked
}

// refuseUnpushableEdits returns nil if no report is of a stranded edit.
func refuseUnpushableEdits(reports []FileReport, consequence string) error {
	var refusals []*api.Refusal
	for _, report := range reports {
		if report.isUnpushableEdit() {
			refusals = append(refusals, report.refuseUnpushableEdit())
		}
	}
	if len(refusals) == 0 {
		return nil
	}
	return addCommonCure(explain.CombineFiles(refusals, consequence), "Save them all:  git causal rescue")
}

// applyCarry puts ownCommits on top of the carry of plan, or of its parent if it takes nothing.
func (s *Session) applyCarry(ctx context.Context, local localCarries, plan carryPlan, ownCommits oid.ID) error {
	branch := local.branch
	if ownCommits != s.base {
		if err := s.checkRelocations(ctx, ownCommits, plan.parent); err != nil {
			return err
		}
	}
	files, err := s.loadCarriedFiles(ctx, plan)
	if err != nil {
		return err
	}
	target, integrated, err := s.integrateCarry(ctx, local, plan.parent, files, ownCommits)
	if err != nil {
		return err
	}
	if err := s.moveBranchOnto(ctx, integrated, plan.parent); err != nil {
		return err
	}
	if len(files) == 0 {
		if localstate.ReadPrivateBranch(s.repo).LocalBranch != branch.Name {
			return nil
		}
		return s.dropPrivateBranch(ctx)
	}
	err = s.pushPrivateBranch(ctx, branch.Scope, target, plan.parent)
	// A retract has voided a link since the plan. The next lock request finds the new head.
	if code := api.GetCode(err); code == api.CodeBehind || code == api.CodeNoLock || code == api.CodeHeld {
		return nil
	}
	return err
}

// integrateCarry returns the carry of files on parent, or parent if there are none, and ownCommits on top of that.
func (s *Session) integrateCarry(
	ctx context.Context, local localCarries, parent oid.ID, files []carry.File, ownCommits oid.ID,
) (target, integrated oid.ID, err error) {
	target = parent
	if len(files) > 0 {
		target, err = carry.NewStore(s.repo).Create(ctx, parent, files)
		if err != nil {
			return oid.Zero, oid.Zero, err
		}
	}
	integrated, err = rewrite.Integrate(ctx, s.repo, ownCommits, target, s.listRewritable, s.newCarryResolver(ctx, local, target))
	return target, integrated, err
}

// explainBlockedSync adds to explainObstruction the cases of mergeable files, and of deleted or moved ones.
func (s *Session) explainBlockedSync(ctx context.Context, err error, options LockOptions) error {
	blocked, isBlocked := errors.AsType[*checkout.BlockedError](err)
	if !isBlocked {
		return explainObstruction(err)
	}
	if len(blocked.DeletedPaths) < len(blocked.Paths) {
		isUnmergeable, findError := snapshot.FindUnmergeable(ctx, s.repo, blocked.Paths)
		if findError != nil || slices.ContainsFunc(blocked.Paths, func(path string) bool { return isUnmergeable[path] }) {
			return explainObstruction(err)
		}
		if err := s.refuseUnchosenPaths(ctx, blocked.Paths); err != nil {
			return err
		}
		pathspecs := explain.QuotePathspecs(blocked.Paths...)
		return refuse(CodeLocalEdits,
			"The latest edit also changes "+describePaths(blocked.Paths)+", which you are editing. Nothing was changed.",
			"Commit them, so that they can be merged:  git add --force -- "+pathspecs+
				` && git commit -m "Describe the change" -- `+pathspecs+" && "+options.formatCommand())
	}
	sidecars, err := s.listDeletedSidecars(ctx, blocked.Paths)
	if err != nil {
		return err
	}
	return refuse(CodeLocalEdits,
		"You have deleted "+describePaths(blocked.Paths)+", which has a newer edit. Nothing was changed.",
		"Take that edit first, and then delete it again:  git restore -- "+
			explain.QuotePathspecs(slices.Concat(blocked.Paths, sidecars)...)+" && "+options.formatCommand())
}

// listDeletedSidecars returns the committed sidecars of owners that are not on disk, and not themselves in owners.
func (s *Session) listDeletedSidecars(ctx context.Context, owners []string) ([]string, error) {
	var paths []string
	for _, owner := range owners {
		sidecars, err := s.repo.ListSidecars(s.repo.Head, owner)
		if err != nil {
			return nil, err
		}
		for _, sidecar := range sidecars {
			paths = append(paths, sidecar.Path)
		}
	}
	working, err := snapshot.ReadWorkingFiles(ctx, s.repo, slices.DeleteFunc(paths, pathspec.MatchFiles(owners)), false)
	var deleted []string
	for _, file := range working {
		if file.IsAbsent() {
			deleted = append(deleted, file.Path)
		}
	}
	return deleted, err
}

// fetchRevisions downloads the links' commits, and returns their ids by revision.
func (s *Session) fetchRevisions(ctx context.Context, links []api.Link) (map[string]oid.ID, error) {
	revisions := map[string]oid.ID{}
	for _, link := range links {
		var err error
		if revisions[link.Revision], err = oid.Parse(link.Revision); err != nil {
			return nil, err
		}
	}
	missing, err := s.repo.ListMissingCommits(ctx, slices.Collect(maps.Values(revisions))...)
	if err != nil {
		return nil, err
	}
	return revisions, s.fetchCommits(ctx, nil, missing)
}
