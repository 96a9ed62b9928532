// Package merging merges a commit into the current branch.
package merging

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/guard"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localcarry"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/locking"
	"causal.example/causal/internal/cli/user/lockledger"
	"causal.example/causal/internal/cli/user/mergeplan"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/plan/merge"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/privatebranch"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/cli/user/submission"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// Merger merges, and takes the locks that the merge needs.
type Merger struct {
	repo     *gitrepo.Repository
	server   *connection.Connection
	store    *localstate.Store
	reporter notice.Reporter

	tracker    *branches.Tracker
	locker     *locking.Locker
	reconciler *lockledger.Reconciler
	manager    *privatebranch.Manager
	planner    *submission.Planner
}

// NewMerger does no I/O.
func NewMerger(repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, reporter notice.Reporter) *Merger {
	return &Merger{
		repo: repo, server: server, store: store, reporter: reporter,
		tracker:    branches.NewTracker(repo, server, reporter),
		locker:     locking.NewLocker(repo, server, store, reporter),
		reconciler: lockledger.NewReconciler(repo, server, store, reporter),
		manager:    privatebranch.NewManager(repo, server, store, reporter),
		planner:    submission.NewPlanner(repo, server, store, reporter),
	}
}

// MergeResult is the result of Merge.
type MergeResult struct {
	Source string `json:"source"`
	// Revision is the new local HEAD. It is empty if there was nothing to do.
	Revision string `json:"revision,omitempty"`
	// Corrected lists the files for which Git's result was replaced.
	Corrected []string `json:"corrected"`
	// PathsByOutcome groups Corrected by what the merge did to the branch's file, such as "Deleted".
	PathsByOutcome map[string][]string `json:"-"`
	Locks          []api.Lock          `json:"locks"`
	// NextCommand publishes the merge. It is empty if there is nothing to publish.
	NextCommand advice.Script `json:"next_command"`
}

// Merge merges a branch of the server, or a commit by its full id, into the current one, without pushing. It
// also corrects the unpushed merges that Git has already made.
func (m *Merger) Merge(ctx context.Context, options merge.Options) (MergeResult, error) {
	name := m.repo.TrimBranchPrefix(cmp.Or(options.Source, m.repo.Branch))
	result := MergeResult{Source: name, Corrected: []string{}, Locks: []api.Lock{}}
	command := advice.Run("git causal merge").WithFlag("--squash", options.Squash).With("", name)
	if err := branches.RequireBranch(ctx, m.repo, command); err != nil {
		return result, err
	}
	job, err := m.PrepareMerge(ctx, name, options)
	if err != nil {
		return result, err
	}
	// A carry whose lock was forced is still on the branch, and counts as a stale edit once it is retracted.
	if err := m.manager.DropUnusedCarries(ctx, job.Scope, nil); err != nil {
		return result, err
	}
	if err := m.BuildMerge(ctx, &job); err != nil {
		return result, err
	}
	foreignHeads, err := mergeplan.GroupForeignHeads(ctx, m.repo, m.server, m.reporter, slices.Concat(job.Plan.UndecidedPaths, job.Plan.ListOverwrittenPaths()))
	if err != nil {
		return result, err
	}
	if err := merge.RefuseConflicts(job.Plan.StalePaths, job.Plan.UndecidedPaths, options, command); err != nil {
		notice.NotifyInfo(m.reporter, foreignHeads.Describe("Your choice keeps or replaces work from another branch:"))
		return result, err
	}
	hasForeignHead := pathspec.MatchFiles(slices.Concat(slices.Collect(maps.Values(foreignHeads))...))
	result.Corrected = append(result.Corrected, job.Plan.CorrectedPaths...)
	result.PathsByOutcome = map[string][]string{}
	for _, path := range result.Corrected {
		versions, err := m.repo.Trees.LookUpVersions(path, m.repo.Head, job.Merged)
		if err != nil {
			return result, err
		}
		outcome := merge.DescribeOutcome(versions[0], versions[1])
		if hasForeignHead(path) {
			outcome = "Chose the version of"
		}
		result.PathsByOutcome[outcome] = append(result.PathsByOutcome[outcome], path)
	}
	result.NextCommand = submission.ReadRefusedSubmit(m.repo).BuildCommand().WithFlag("--overwrite", job.Plan.IsOverwrite())
	if !job.Theirs.IsZero() && name != m.repo.Branch {
		if err := submission.RecordChosenMerge(m.repo, m.store, job.Theirs); err != nil {
			return result, err
		}
	}
	previousHead := m.repo.Head
	err = m.applyMerge(ctx, job, &result)
	if err == nil || api.GetCode(err) == refusal.CodeMergeConflict {
		notice.NotifyInfo(m.reporter, foreignHeads.Describe("This merge replaces work from another branch:"))
	}
	if job.carries != nil && m.repo.Head != previousHead {
		err = cmp.Or(err, m.manager.UpdatePrivateBranch(ctx, *job.carries, job.ours))
	}
	if err == nil && job.Plan.IsOverwrite() {
		err = mergeplan.RecordConfirmedMerge(ctx, m.repo, m.store)
	}
	if (result.Revision == "" || name == m.repo.Branch) && m.repo.Head == m.repo.BaseRevision {
		result.NextCommand = nil
	}
	if err == nil && result.Revision == "" && options.Source == "" && !job.Plan.IsOverwrite() {
		err = m.planner.RefuseUnsubmittableBranch(ctx, job.Scope)
	}
	return result, explainBlockedMerge(ctx, m.repo, err, merge.AddChoices(command, options.Ours, options.Theirs))
}

// mergeJob is the state of one merge command.
type mergeJob struct {
	mergeplan.MergeContext
	// Theirs is the source's tip. It is zero for a branch that no longer exists, whose merges can still be corrected.
	Theirs oid.ID
	// isForeign reports a source that is no branch of this scope. isCommit reports that SourceBranch is a commit id.
	isForeign, isCommit bool
	// ours is HEAD with its merges corrected. merged has conflict markers if plan has textConflicts.
	ours, Merged oid.ID
	Plan         mergeplan.MergePlan
	// relocations are those of plan.textConflicts that a renamed directory causes.
	relocations []rewrite.Relocation
	// carries is set if ours omits carried files, because a squash brings them.
	carries *localcarry.LocalCarries
}

// PrepareMerge fetches the source.
func (m *Merger) PrepareMerge(ctx context.Context, name string, options merge.Options) (mergeJob, error) {
	job := mergeJob{MergeContext: mergeplan.MergeContext{SourceBranch: name, IsSquash: options.Squash}}
	if options.Squash && name == m.repo.Branch {
		return job, advice.Refuse(refusal.CodeUsage, "--squash needs another branch than the current one.")
	}
	ours, err := pathspec.ParseUniqueSelectors(m.repo, options.Ours)
	if err != nil {
		return job, err
	}
	theirs, err := pathspec.ParseUniqueSelectors(m.repo, options.Theirs)
	if err != nil {
		return job, err
	}
	job.KeepsOurs, job.TakesTheirs = pathspec.NewMatcher(ours), pathspec.NewMatcher(theirs)
	// A replica without a majority still plans a merge, and takes its push if only mergeable files change.
	_, err = m.reconciler.Connect(ctx)
	isCutOff := api.GetCode(err) == api.CodeNoQuorum
	if err != nil && !isCutOff {
		return job, err
	}
	branch, err := m.tracker.RegisterBranch(ctx)
	if err != nil {
		return job, err
	}
	source, err := m.tracker.FindVisibleBranch(ctx, name, isCutOff)
	if err != nil {
		return job, err
	}
	job.Scope, job.isForeign = branch.Scope, source.Scope != branch.Scope
	if source.Tip != "" {
		job.Theirs, err = branches.FetchBranch(ctx, m.repo, m.server, source)
		return job, err
	}
	if name == m.repo.Branch {
		return job, nil
	}
	if commit, err := oid.Parse(name); err == nil && !commit.IsZero() {
		if options.Squash {
			return job, advice.Refuse(refusal.CodeUsage, "--squash needs a branch, and "+name+" is a commit id.")
		}
		job.Theirs, job.isCommit = commit, true
		return job, m.server.FetchCommits(ctx, nil, m.repo.Objects.ListMissing([]oid.ID{commit}))
	}
	if err := refuseOtherRevision(ctx, m.repo, name, options); err != nil {
		return job, err
	}
	merges, err := history.ListUnpushedMerges(ctx, m.repo, m.repo.Head)
	if err == nil && len(merges) == 0 {
		err = advice.Refuse(api.CodeUnknownBranch, "The server has no branch "+explain.FormatName(name)+".",
			advice.NewRemedy("If it is yours, push it first", advice.Run("git push origin", name)))
	}
	return job, err
}

// BuildMerge sets the commits and the plan of job, without changing the working copy.
func (m *Merger) BuildMerge(ctx context.Context, job *mergeJob) error {
	repairContext := job.MergeContext
	repairContext.IsSquash = false
	repaired, err := mergeplan.RepairBranch(ctx, m.repo, m.server, repairContext, nil)
	if conflict, isConflict := errors.AsType[*rewrite.ConflictError](err); isConflict {
		job.Plan.StalePaths = conflict.Paths
		return nil
	}
	job.ours, job.Merged, job.Plan = repaired.Tip, repaired.Tip, repaired.MergePlan
	if err != nil || job.Theirs.IsZero() {
		return err
	}
	ancestor, err := m.repo.Ancestry.FindMergeBase(job.ours, job.Theirs)
	if err != nil || ancestor == job.Theirs {
		return err
	}
	if ancestor == job.ours && job.SourceBranch == m.repo.Branch {
		// The branch's own commits were accepted on it, whatever became of their links.
		job.Merged = job.Theirs
		return nil
	}
	if job.IsSquash && !job.isForeign {
		if err := m.removeSquashedCarries(ctx, job); err != nil {
			return err
		}
	}
	merge, err := rewrite.MergeCommits(ctx, m.repo, job.ours, job.Theirs)
	if err != nil {
		return err
	}
	plan, err := mergeplan.PlanMerge(ctx, m.repo, m.server, merge, job.MergeContext)
	if err == nil {
		err = decideWholeFileConflicts(m.repo, merge, job.MergeContext, &plan)
	}
	if err == nil {
		job.relocations, err = mergeplan.AddRelocationConflicts(ctx, m.repo, merge, &plan)
	}
	if err != nil {
		return err
	}
	job.Plan.Extend(plan)
	subject := "Merge"
	if job.IsSquash {
		subject = "Squash"
	} else if ancestor == job.ours && plan.Tree == merge.Tree && len(plan.CarriedRevisions) == 0 && !job.isForeign {
		job.Merged = job.Theirs
		return nil
	}
	merge.Conflicts = plan.TextConflicts
	if job.isCommit {
		subject += " commit "
	} else {
		subject += " branch "
	}
	subject += job.SourceBranch + " into " + m.repo.Branch + "\n"
	if job.IsSquash {
		subject += "\n" + submission.SquashTrailer + job.Theirs.String() + "\n"
	} else if trailers, err := m.formatKeepTrailers(ctx, job, plan); err != nil {
		return err
	} else if trailers != "" {
		subject += "\n" + trailers
	}
	job.Merged, err = rewrite.CommitResolution(ctx, m.repo, merge, plan.Resolution, subject)
	return err
}

// decideWholeFileConflicts applies the choices of shared to the text conflicts in which a side is a symbolic link, an
// LFS pointer or binary, or marks them as undecided. The working tree cannot show both sides of those with conflict markers.
func decideWholeFileConflicts(repo *gitrepo.Repository, merge rewrite.Merge, shared mergeplan.MergeContext, plan *mergeplan.MergePlan) (err error) {
	var textConflicts []string
	var chosenFiles []trees.File
	for _, path := range plan.TextConflicts {
		sides, err := repo.Trees.LookUpVersions(path, merge.Ours, merge.Theirs)
		if err != nil {
			return err
		}
		switch {
		case slices.ContainsFunc(sides, trees.File.IsAbsent) || !slices.ContainsFunc(sides, func(file trees.File) bool { return snapshot.IsOpaque(repo, file) }):
			textConflicts = append(textConflicts, path)
		case shared.KeepsOurs.Match(path):
			chosenFiles, plan.CorrectedPaths = append(chosenFiles, sides[0]), append(plan.CorrectedPaths, path)
		case shared.TakesTheirs.Match(path):
			chosenFiles, plan.CorrectedPaths = append(chosenFiles, sides[1]), append(plan.CorrectedPaths, path)
		default:
			plan.UndecidedPaths = append(plan.UndecidedPaths, path)
		}
	}
	plan.TextConflicts = textConflicts
	plan.Tree, err = repo.Trees.ReplaceFiles(plan.Tree, chosenFiles)
	return err
}

// removeSquashedCarries removes from job.ours the carried versions that job.theirs has. The squash would otherwise
// not change those files, and a submit would withhold them as unedited carries.
func (m *Merger) removeSquashedCarries(ctx context.Context, job *mergeJob) error {
	local, err := localcarry.ReadCarries(ctx, m.repo, m.server, m.store, api.Branch{Name: m.repo.Branch, Scope: job.Scope}, job.ours)
	if err != nil {
		return err
	}
	isKept, isInSource := map[filekey.Key]bool{}, map[string]bool{}
	for key, file := range local.Files {
		isKept[key] = local.IsEdited[key]
		if file.IsMergeable || isKept[key] {
			continue
		}
		if _, isKnown := isInSource[file.Revision]; !isKnown {
			if isInSource[file.Revision], err = positions.ContainsRevision(m.repo, job.Theirs, file.Revision); err != nil {
				return err
			}
		}
		theirs, err := m.repo.Trees.LookUpFile(job.Theirs, file.Path)
		if err != nil {
			return err
		}
		isKept[key] = !isInSource[file.Revision] || theirs.ID != file.ID
	}
	isNeeded := local.FindNeeded(func(key filekey.Key) bool { return isKept[key] })
	remaining, err := local.Remove(ctx, isNeeded, mergeplan.NewResolver(ctx, m.repo, m.server, job.Scope))
	if checkout.IsUnmerged(err) {
		return nil // The user's commits depend on the carry, which the submit explains.
	}
	if err == nil && remaining != local.Tip {
		job.ours, job.carries = remaining, &local
	}
	return err
}

// applyMerge takes the locks and updates the working copy, in an order that
// leaves nothing changed if either is refused.
func (m *Merger) applyMerge(ctx context.Context, job mergeJob, result *MergeResult) error {
	textConflicts := job.Plan.TextConflicts
	if len(textConflicts) > 0 {
		// PrepareUpdate would stage a file that already has the merged content, and Git starts no merge then.
		changedPaths, err := m.repo.Trees.ListDifferentPaths(job.ours, job.Merged)
		if err != nil {
			return err
		}
		if err := checkout.CheckStartMerge(ctx, m.repo, append(changedPaths, result.Corrected...)); err != nil {
			return err
		}
	}
	if err := checkout.PrepareUpdate(ctx, m.repo, job.Merged); err != nil {
		return err
	}
	ledger, err := m.store.ReadLedger()
	if err != nil {
		return err
	}
	if err := m.lockForMerge(ctx, job.Plan.Locks, result); err != nil {
		return m.explainMergeLockRefusal(ctx, job, err)
	}
	if len(textConflicts) == 0 {
		if job.Merged != m.repo.Head {
			result.Revision = job.Merged.String()
		}
		return m.tracker.MoveBranch(ctx, job.Merged)
	}
	if err := m.tracker.MoveBranch(ctx, job.ours); err != nil {
		return err
	}
	if err := checkout.StartMerge(ctx, m.repo, job.Merged, job.Theirs, textConflicts); err != nil {
		return err
	}
	if err := lockledger.RecordMergeLocks(m.repo, result.Locks, ledger.Held); err != nil {
		return err
	}
	// The resolution can leave a squash with only its trailers.
	commit := advice.Run("git commit --no-edit").WithFlag("--allow-empty", job.IsSquash)
	if snapshot.IsSparse(m.repo) { // "git commit" stages no file outside the cone, and "git add" no delete there.
		paths := sliceutil.MapSlice(textConflicts, m.repo.GetRelativePath)
		commit = advice.Run("git update-index --add --remove --ignore-skip-worktree-entries --", paths...).Then(commit)
	} else {
		commit = commit.With("--include --").WithPathspecs(textConflicts...)
	}
	if len(job.relocations) > 0 {
		return mergeplan.RefuseRelocations(job.relocations, textConflicts, commit)
	}
	return refuseOpenConflicts(ctx, m.repo, textConflicts, commit, result.NextCommand)
}

// explainMergeLockRefusal advises a rescue if cause refuses the lock of a file whose unpushed edit lacks the head.
// cause advises a sync, which on a rewritten branch advises this merge again.
func (m *Merger) explainMergeLockRefusal(ctx context.Context, job mergeJob, cause error) error {
	if job.SourceBranch != m.repo.Branch || !refusal.IsRefusedOnlyAs(cause, api.CodeBehind) {
		return cause
	}
	local, err := localcarry.ReadLocalCarries(ctx, m.repo, m.server, m.store, api.Branch{Name: m.repo.Branch, Scope: job.Scope})
	if err != nil {
		return err
	}
	if refusal, isRefusal := errors.AsType[*api.Refusal](m.locker.RefuseReplacedLocalEdits(ctx, local, refusal.ListRefusedFiles(cause))); isRefusal {
		return refusal
	}
	return cause
}

// lockForMerge adds the granted locks to result.
func (m *Merger) lockForMerge(ctx context.Context, needed []api.PlannedLock, result *MergeResult) error {
	for _, request := range merge.GroupLockRequests(needed, m.repo.Branch) {
		locks, err := m.locker.RequestLocks(ctx, request)
		if err != nil {
			return err
		}
		result.Locks = append(result.Locks, locks...)
		if len(locks) == len(request.Paths) {
			continue
		}
		if locks, err = m.lockAbsentPaths(ctx, request); err != nil {
			return err
		}
		result.Locks = append(result.Locks, locks...)
	}
	return nil
}

// lockAbsentPaths locks the absent paths that SkipMergeable left out of request.
// The merge creates them with unmergeable content, which needs a lock even without an attribute.
func (m *Merger) lockAbsentPaths(ctx context.Context, request api.LockRequest) ([]api.Lock, error) {
	baseRevision := cmp.Or(request.BaseRevision, connection.GetBaseRevision(m.repo))
	statuses, _, err := filestate.CheckFiles(ctx, m.server, m.reporter, api.Branch{Name: request.Branch}, baseRevision, request.Paths)
	if err != nil {
		return nil, err
	}
	var absentPaths []string
	for index, status := range statuses {
		if !status.IsMergeable && status.Lock == nil {
			absentPaths = append(absentPaths, request.Paths[index])
		}
	}
	if len(absentPaths) == 0 {
		return nil, nil
	}
	request.Paths, request.SkipMergeable = absentPaths, false
	return m.locker.RequestLocks(ctx, request)
}

// explainBlockedMerge advises a commit of the blocking changes, with both halves of each move.
func explainBlockedMerge(ctx context.Context, repo *gitrepo.Repository, cause error, command advice.Script) error {
	blocked, isBlocked := errors.AsType[*checkout.BlockedError](cause)
	if !isBlocked || !blocked.CanBeCommitted() {
		return checkout.ExplainError(cause)
	}
	if err := guard.RefuseUnchosenPaths(ctx, repo, blocked.Paths); err != nil {
		return err
	}
	if err := guard.RefuseIgnoredObstacles(ctx, repo, blocked.Paths, command); err != nil {
		return err
	}
	unmerged, err := snapshot.ListUnmerged(repo)
	if err != nil {
		return err
	}
	// A commit of such a path has no change, and leaves its conflict in the index.
	deletedConflicts := slices.DeleteFunc(slices.Clone(blocked.Paths), func(path string) bool {
		conflict, isUnmerged := unmerged[path]
		return !isUnmerged || !conflict.Ours.IsAbsent() || repo.IsOnDisk(path)
	})
	if len(deletedConflicts) > 0 {
		return advice.Refuse(refusal.CodeLocalEdits, "The conflict of the deleted "+refusal.SummarizePaths(deletedConflicts)+" is not marked as resolved. Nothing was changed.",
			advice.NewRemedy("Mark it and merge again", advice.Run("git add --").WithPathspecs(deletedConflicts...), command))
	}
	selected := changeset.LocalFiles{}
	for _, path := range blocked.Paths {
		selected.Add(path)
	}
	if err := filestate.AddMoveHalves(ctx, repo, selected); err != nil {
		return err
	}
	paths := selected.ListPaths()
	stage, err := checkout.BuildStageCommand(repo, paths)
	if err != nil {
		return err
	}
	return advice.Refuse(refusal.CodeLocalEdits,
		"The merge would overwrite your uncommitted changes to "+refusal.SummarizePaths(blocked.Paths)+". Nothing was changed.",
		advice.NewRemedy("Commit them and merge again", stage, advice.Run("git commit -m", advice.ExampleMessage).With("--").WithPathspecs(paths...), command))
}

// formatKeepTrailers returns a trailer for each carried file of job.ours that the user has kept in a conflict of plan.
// Without that carry the merge would have another result, so the file must count as edited.
func (m *Merger) formatKeepTrailers(ctx context.Context, job *mergeJob, plan mergeplan.MergePlan) (string, error) {
	keptPaths := slices.DeleteFunc(slices.Clone(plan.CorrectedPaths), func(path string) bool { return !job.KeepsOurs.Match(path) })
	if len(keptPaths) == 0 {
		return "", nil
	}
	local, err := localcarry.ReadCarries(ctx, m.repo, m.server, m.store, api.Branch{Name: m.repo.Branch, Scope: job.Scope}, job.ours)
	if err != nil {
		return "", err
	}
	var lines []string
	for _, path := range keptPaths {
		if file, isCarried := local.Files[filekey.FromPath(path)]; isCarried {
			lines = append(lines, carry.FormatKeepTrailer(file))
		}
	}
	return strings.Join(lines, ""), nil
}
