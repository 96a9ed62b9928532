package locking

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/guard"
	"causal.example/causal/internal/cli/user/localcarry"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/mergeplan"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/plan/catchup"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/privatebranch"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// lockJob is the state of one lock command.
type lockJob struct {
	catchup.Request
	request api.LockRequest
	result  *LockResult
	// carriedScope is set once the command may have made a carry.
	carriedScope string
	// previousTip is HEAD before the first sync. It is zero until one succeeds.
	previousTip oid.ID
	// newPaths has the paths that reportNewPaths has named, by the asset's old path.
	newPaths map[filekey.Key]string
}

// syncAndLock continues after a lock request that returned err.
func (l *Locker) syncAndLock(ctx context.Context, job *lockJob, err error) error {
	for attempt := 0; attempt < connection.MaxAttempts && refusal.IsRefusedOnlyAs(err, api.CodeBehind); attempt++ {
		job.Behind = refusal.ListRefusedFiles(err)
		if err := l.syncFiles(ctx, job); err != nil {
			return err
		}
		synced := slices.Concat(job.result.Synced, refusal.ListRefusedPaths(err))
		job.result.Synced = sliceutil.ListDistinct(synced)
		if err := updateRequestedPaths(l.repo, job); err != nil || len(job.request.Paths) == 0 {
			return err
		}
		if len(job.result.Synced) == 1 { // reportNewPaths may need its chain.
			l.server.Early.StartChain(ctx, client.ChainQuery{Scope: job.carriedScope, Path: job.result.Synced[0]})
		}
		job.result.Locks, err = l.RequestLocks(ctx, job.request)
	}
	return err
}

// updateRequestedPaths makes the request follow a sync, which may have added, moved or removed selected files.
func updateRequestedPaths(repo *gitrepo.Repository, job *lockJob) error {
	selectors, parseError := pathspec.ParseLockSelectors(repo, job.Options.Paths)
	expanded, err := expandLockRequest(repo, job.Options.Paths, job.request)
	isNamed := pathspec.MatchFiles(sliceutil.MapSlice(selectors, func(selector pathspec.Selector) string { return selector.Path }))
	job.request.Paths = catchup.FollowHeads(expanded.Paths, job.Behind, isNamed)
	return cmp.Or(parseError, err)
}

// readLocalWork returns the carries of the current branch, with the local changes that a sync of behind depends on. It examines
// only the carried files and the groups of behind, unless one of those is edited: the advice for that needs the whole tree.
func (l *Locker) readLocalWork(ctx context.Context, branch api.Branch, behind []*api.Refusal) (localcarry.LocalCarries, error) {
	local, err := localcarry.ReadCarries(ctx, l.repo, l.server, l.store, branch, l.repo.Head)
	if err != nil {
		return local, err
	}
	paths := sliceutil.MapSlice(local.ListFiles(func(filekey.Key) bool { return true }), privatebranch.GetCarriedPath)
	for _, file := range behind {
		for _, key := range filekey.ListGroupKeys(filekey.FromPath(file.Path)) {
			paths = append(paths, string(key))
		}
	}
	// A deleted file is found only by the spelling that HEAD has.
	committed, err := l.repo.Trees.LookUpFiles(l.repo.Head, paths)
	if err != nil {
		return local, err
	}
	changes, err := snapshot.ListChangesAt(ctx, l.repo, snapshot.ListFilePaths(committed))
	if err != nil {
		return local, err
	}
	if local.Changes, err = changeset.ListUnpushedFiles(ctx, l.repo); err != nil {
		return local, err
	}
	if local.Changes.AddChanges(changes); len(catchup.ListEditedPaths(local, behind)) > 0 {
		err = local.Changes.AddUncommitted(ctx, l.repo)
	}
	return local, err
}

// readFacts returns what plan.Confirm depends on. A revision that the clone lacks, or cannot read, is in no commit.
func readFacts(repo *gitrepo.Repository, plan catchup.Plan, request catchup.Request) catchup.Facts {
	facts := catchup.Facts{Parent: cmp.Or(plan.Parent, repo.SharedBase), Links: map[catchup.Version]catchup.LinkFacts{}}
	isAncestor := map[[2]oid.ID]bool{}
	contains := func(commit, ancestor oid.ID) bool {
		pair := [2]oid.ID{commit, ancestor}
		if _, isKnown := isAncestor[pair]; !isKnown && !commit.IsZero() && !ancestor.IsZero() {
			isAncestor[pair], _ = repo.Ancestry.IsAncestor(ancestor, commit)
		}
		return isAncestor[pair]
	}
	for _, version := range plan.ListQuestionedVersions(request) {
		revision, _ := oid.Parse(version.Revision)
		known := catchup.LinkFacts{IsInParent: contains(facts.Parent, revision), IsInHead: contains(repo.Head, revision)}
		if known.IsInHead {
			files, err := repo.Trees.LookUpVersions(version.Path, repo.Head, revision, facts.Parent)
			known.HeadHasLinkContent, known.HeadHasParentContent = err == nil && files[0].ID == files[1].ID, err != nil || positions.HasSameContent(files[2], files[0])
		}
		facts.Links[version], facts.IsParentInHead = known, contains(repo.Head, facts.Parent)
	}
	return facts
}

// syncFiles gives the working copy the heads of job.Behind. It changes no shared branch.
//
// The server grants a lock on a pushed base revision that contains the head. If the branch
// has the heads, that is its tip. Otherwise it is a carry on that tip, pushed to the private
// branch. The user's unpushed commits are replayed on top. The working copy moves before the
// push, so a sync that stops anywhere leaves at most a local carry, which the next one replaces.
func (l *Locker) syncFiles(ctx context.Context, job *lockJob) error {
	branch, err := l.tracker.RegisterBranch(ctx)
	if err != nil {
		return err
	}
	if err := guard.RefuseSyncOfRewrittenBranch(ctx, l.repo, l.server, branch, job.Options); err != nil {
		return err
	}
	local, err := l.readLocalWork(ctx, branch, job.Behind)
	if err != nil {
		return err
	}
	if err := l.RefuseReplacedLocalEdits(ctx, local, job.Behind); err != nil {
		return explainBlockedSync(ctx, l.repo, err, job.Options)
	}
	var headRevisions []oid.ID
	for _, file := range job.Behind[:min(len(job.Behind), connection.MaxListedLocks)] {
		if revision, err := oid.Parse(file.MissingRevision); err == nil && file.MissingRevision != branch.Tip {
			headRevisions = append(headRevisions, revision)
		}
	}
	l.server.StoreEarlyFetch(ctx)
	tip, err := branches.FetchTip(ctx, l.repo, l.server, branch.Name, branch.Tip, headRevisions...)
	if err != nil {
		return err
	}
	tip = cmp.Or(tip, l.repo.SharedBase)
	paths := catchup.ListRetakenPaths(local, job.Behind, job.request.Paths)
	choice := getRelatedChoice(l.repo, job.Options)
	plan, err := l.PlanReplacingCarry(ctx, local, tip, paths, choice)
	if err != nil {
		return err
	}
	if refusal := plan.Confirm(job.Request, local.Files, readFacts(l.repo, plan, job.Request)); refusal != nil {
		return refusal
	}
	if err := refuseDiscardingMerges(ctx, l.repo, l.server, job, branch.Scope); err != nil {
		return err
	}
	isMoved, err := local.FindMovedDeletes(ctx, l.repo, l.repo.SharedBase, true)
	if err != nil {
		return err
	}
	applyRelatedChoice(local, plan, job)
	// The new carry takes the unedited files again, as far as they are still needed.
	isPlanned := plan.FindKeys()
	isKept := local.FindNeeded(func(key filekey.Key) bool { return local.HasEdit(key) || (isMoved[key] && !isPlanned[key]) })
	ownCommits, err := local.RemoveSeparable(ctx, isKept, privatebranch.NewCarryResolver(ctx, l.repo, l.server, local, oid.Zero))
	if err != nil {
		return err
	}
	isFirstSync := job.carriedScope == ""
	job.carriedScope = branch.Scope
	err = l.applyCarry(ctx, local, plan, ownCommits)
	if checkout.IsObstructed(err) && tip != l.repo.SharedBase {
		// Other local changes prevent the pull, so the carry starts from what the working copy has.
		// Its further related files are on the branch's tip, which every submit lands on, so they need no choice.
		partial, planError := l.PlanReplacingCarry(ctx, local, l.repo.SharedBase, paths, choice)
		if planError != nil {
			return planError
		}
		changedPaths, diffError := l.repo.Trees.ListDifferentPaths(partial.Parent, tip)
		if diffError != nil {
			return diffError
		}
		if partial.TipPlan = &plan; partial.CanReplacePull(job.Behind, pathspec.MatchFiles(changedPaths)) {
			err = l.applyCarry(ctx, local, partial, ownCommits)
		}
	}
	if err != nil {
		return explainBlockedSync(ctx, l.repo, plan.ExplainConflict(err), job.Options)
	}
	notice.NotifyInfo(l.reporter, plan.DescribeTaken(local.Files, !job.Options.IsForRestore))
	notice.NotifyInfo(l.reporter, plan.DescribeMergeableReferences())
	if !isFirstSync {
		return nil // The user has not seen the carry that this sync replaced.
	}
	job.previousTip = local.Tip
	return reportDroppedCarries(l.repo, l.reporter, local, plan)
}

// PlanReplacingCarry is planCompleteCarry for a carry that replaces those of local.
func (l *Locker) PlanReplacingCarry(
	ctx context.Context, local localcarry.LocalCarries, parent oid.ID, paths []string, choice commandline.RelatedChoice,
) (catchup.Plan, error) {
	kept := catchup.ListKeptVersions(local)
	plan, err := l.planCompleteCarry(ctx, local, parent, paths, choice, kept...)
	// A restore from a backup can drop a carried revision.
	if len(kept) > 0 && api.GetCode(err) == api.CodeInvalid {
		return l.planCompleteCarry(ctx, local, parent, paths, choice)
	}
	return plan, err
}

// RefuseReplacedLocalEdits refuses if a sync would replace a local edit in the group of a file in behind.
func (l *Locker) RefuseReplacedLocalEdits(ctx context.Context, local localcarry.LocalCarries, behind []*api.Refusal) error {
	changedPaths := catchup.ListEditedPaths(local, behind)
	if len(changedPaths) == 0 {
		return nil
	}
	statuses, isStale, err := filestate.CheckFiles(ctx, l.server, l.reporter, local.Branch, connection.GetBaseRevision(l.repo), changedPaths)
	if err := connection.RequireCurrent(isStale, err); err != nil {
		return err
	}
	reports, err := l.checker.CheckStatuses(ctx, local.Branch.Scope, local.Changes, statuses)
	if err != nil {
		return err
	}
	isSafe := func(report filestate.FileReport) bool { return report.State != filestate.StateConflict }
	if err := RefuseUnpushableEdits(slices.DeleteFunc(slices.Clone(reports), isSafe), "Nothing was changed.", advice.Run("git causal rescue")); err != nil {
		return err
	}
	return refuseSupersededVersions(l.repo, local.Changes, reports)
}

// refuseDiscardingMerges refuses if an unpushed merge has a wrong version of a file in job.Behind. The sync would
// keep that version as the user's edit, and report that it took the head.
func refuseDiscardingMerges(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, job *lockJob, scope string) error {
	if repo.Head == repo.BaseRevision || job.Options.IsForRestore {
		return nil
	}
	repaired, err := mergeplan.RepairBranch(ctx, repo, server, mergeplan.MergeContext{Scope: scope}, nil)
	if _, isConflict := errors.AsType[*rewrite.ConflictError](err); isConflict {
		return nil // Later commits build on the merge, and the user needs the lock to submit them with --overwrite.
	}
	if err != nil || repaired.Tip == repo.Head {
		return err
	}
	var paths []string
	for _, file := range job.Behind {
		versions, err := repo.Trees.LookUpVersions(file.Path, repo.Head, repaired.Tip)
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
	return advice.Refuse(refusal.CodeLocalEdits,
		"Your unpushed merge discards a newer edit of "+refusal.DescribePaths(paths)+". Nothing was changed.",
		advice.NewRemedy("Correct the merge, and lock again", advice.Run("git causal merge"), job.Options.BuildCommand()))
}

// refuseSupersededVersions returns a *checkout.BlockedError for each uncommitted version of an older link, if the
// head has restored the content in HEAD. The update would not touch such a file, which would then undo the head.
func refuseSupersededVersions(repo *gitrepo.Repository, changes changeset.LocalFiles, reports []filestate.FileReport) error {
	var blocked checkout.BlockedError
	for _, report := range reports {
		if report.Change != changeset.ChangeUncommitted || report.MissingLink == nil {
			continue
		}
		committed, err := repo.Trees.LookUpFile(repo.Head, report.Path)
		if err != nil {
			return err
		}
		headContent, _ := oid.Parse(report.MissingLink.Content) // A delete gives zero.
		if committed.ID != headContent {
			continue
		}
		blocked.Paths = append(blocked.Paths, report.Path)
		if changes[filekey.FromPath(report.Path)].IsMissing {
			blocked.DeletedPaths = append(blocked.DeletedPaths, report.Path)
		}
	}
	if len(blocked.Paths) == 0 {
		return nil
	}
	return &blocked
}

// RefuseUnpushableEdits returns nil if no report is of an edit that cannot land. rescueCommand sets all such edits aside.
func RefuseUnpushableEdits(reports []filestate.FileReport, consequence string, rescueCommand advice.Script) error {
	var refusals []*api.Refusal
	for _, report := range reports {
		if report.IsUnpushableEdit() {
			refusals = append(refusals, report.RefuseUnpushableEdit())
		}
	}
	if len(refusals) == 0 {
		return nil
	}
	return refusal.AddCommonRemedy(explain.CombineFiles(refusals, consequence), advice.NewRemedy("Save them all", rescueCommand))
}

// applyCarry puts ownCommits on top of the carry of plan, or of its parent if it takes nothing.
func (l *Locker) applyCarry(ctx context.Context, local localcarry.LocalCarries, plan catchup.Plan, ownCommits oid.ID) error {
	branch := local.Branch
	if ownCommits != l.repo.BaseRevision {
		if err := mergeplan.CheckRelocations(ctx, l.repo, ownCommits, plan.Parent); err != nil {
			return err
		}
	}
	files, err := LoadCarriedFiles(ctx, l.repo, plan)
	if err != nil {
		return err
	}
	target, integrated, err := integrateCarry(ctx, l.repo, l.server, local, plan.Parent, files, ownCommits)
	if err != nil {
		return err
	}
	if err := l.tracker.MoveBranchOnto(ctx, integrated, plan.Parent); err != nil {
		return err
	}
	if len(files) == 0 {
		if localstate.ReadPrivateBranch(l.repo).LocalBranch != branch.Name {
			return nil
		}
		return privatebranch.DropPrivateBranch(ctx, l.repo, l.server)
	}
	err = l.manager.PushPrivateBranch(ctx, branch.Scope, target, plan.Parent)
	// A retract has voided a link since the plan. The next lock request finds the new head.
	if code := api.GetCode(err); code == api.CodeBehind || code == api.CodeNoLock || code == api.CodeHeld {
		return nil
	}
	return err
}

// integrateCarry returns the carry of files on parent, or parent if there are none, and ownCommits on top of that.
func integrateCarry(
	ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, local localcarry.LocalCarries, parent oid.ID, files []carry.File, ownCommits oid.ID,
) (target, integrated oid.ID, err error) {
	target = parent
	if len(files) > 0 {
		target, err = carry.NewStore(repo).Create(ctx, parent, files)
		if err != nil {
			return oid.Zero, oid.Zero, err
		}
	}
	integrated, err = rewrite.Integrate(ctx, repo, ownCommits, target, func(ctx context.Context, tip oid.ID) ([]oid.ID, error) {
		return positions.ListRewritable(ctx, repo, server, tip)
	}, privatebranch.NewCarryResolver(ctx, repo, server, local, target))
	return target, integrated, err
}

// explainBlockedSync adds to ExplainError the cases of mergeable files, and of deleted or moved ones.
func explainBlockedSync(ctx context.Context, repo *gitrepo.Repository, err error, options commandline.LockOptions) error {
	blocked, isBlocked := errors.AsType[*checkout.BlockedError](err)
	if !isBlocked || !blocked.CanBeCommitted() {
		return checkout.ExplainError(err)
	}
	if len(blocked.DeletedPaths) < len(blocked.Paths) {
		isUnmergeable, findError := snapshot.FindUnmergeable(ctx, repo, blocked.Paths)
		if findError != nil || slices.ContainsFunc(blocked.Paths, func(path string) bool { return isUnmergeable[path] }) {
			return checkout.ExplainError(err)
		}
		if err := guard.RefuseUnchosenPaths(ctx, repo, blocked.Paths); err != nil {
			return err
		}
		if err := guard.RefuseIgnoredObstacles(ctx, repo, blocked.Paths, options.BuildCommand()); err != nil {
			return err
		}
		stage, err := checkout.BuildStageCommand(repo, blocked.Paths)
		if err != nil {
			return err
		}
		return advice.Refuse(refusal.CodeLocalEdits,
			"The latest edit also changes "+refusal.DescribePaths(blocked.Paths)+", which you are editing. Nothing was changed.",
			advice.NewRemedy("Commit them, so that they can be merged", stage,
				advice.Run("git commit -m", advice.ExampleMessage).With("--").WithPathspecs(blocked.Paths...), options.BuildCommand()))
	}
	sidecars, err := listDeletedSidecars(ctx, repo, blocked.Paths)
	if err != nil {
		return err
	}
	return advice.Refuse(refusal.CodeLocalEdits,
		"You have deleted "+refusal.DescribePaths(blocked.Paths)+", which has a newer edit. Nothing was changed.",
		advice.NewRemedy("Take that edit first, and then delete it again",
			advice.Run("git restore --").WithPathspecs(slices.Concat(blocked.Paths, sidecars)...), options.BuildCommand()))
}

// listDeletedSidecars returns the committed sidecars of owners that are not on disk, and not themselves in owners.
func listDeletedSidecars(ctx context.Context, repo *gitrepo.Repository, owners []string) ([]string, error) {
	var paths []string
	for _, owner := range owners {
		sidecars, err := repo.Trees.ListSidecars(repo.Head, owner)
		if err != nil {
			return nil, err
		}
		paths = append(paths, snapshot.ListFilePaths(sidecars)...)
	}
	working, err := snapshot.ReadWorkingFiles(ctx, repo, slices.DeleteFunc(paths, pathspec.MatchFiles(owners)), false)
	var deleted []string
	for _, file := range working {
		if file.IsAbsent() {
			deleted = append(deleted, file.Path)
		}
	}
	return deleted, err
}
