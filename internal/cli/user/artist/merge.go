package artist

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// MergeOptions are the arguments of Merge.
type MergeOptions struct {
	// Source is a branch on the server. It defaults to the current branch.
	Source string
	// Ours and Theirs choose a side for the files that both sides edited.
	Ours, Theirs []string
	// Squash makes one commit with a single parent, whose trailers keep the positions of a merge.
	Squash bool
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
	NextCommand string `json:"next_command"`
}

// Merge merges a branch of the server into the current one, without pushing. It
// also corrects the unpushed merges that Git has already made.
func (s *Session) Merge(ctx context.Context, options MergeOptions) (MergeResult, error) {
	name := s.repo.TrimBranchPrefix(cmp.Or(options.Source, s.repo.Branch))
	result := MergeResult{Source: name, Corrected: []string{}, Locks: []api.Lock{}, NextCommand: s.readRefusedSubmit().formatCommand()}
	command := "git causal merge "
	if options.Squash {
		command += "--squash "
	}
	command += explain.QuotePaths(name)
	if err := s.requireBranch(ctx, command); err != nil {
		return result, err
	}
	job, err := s.prepareMerge(ctx, name, options)
	if err != nil {
		return result, err
	}
	// A carry whose lock was forced is still on the branch, and counts as a stale edit once it is retracted.
	if err := s.dropUnusedCarries(ctx, job.scope, nil); err != nil {
		return result, err
	}
	if err := s.buildMerge(ctx, &job); err != nil {
		return result, err
	}
	foreignHeads, err := s.groupForeignHeads(ctx, slices.Concat(job.plan.undecidedPaths, job.plan.listOverwrittenPaths()))
	if err != nil {
		return result, err
	}
	if err := refuseConflicts(job.plan, options, command); err != nil {
		s.notifyInfo(foreignHeads.describe("Your choice keeps or replaces work from another branch:")...)
		return result, err
	}
	hasForeignHead := pathspec.MatchFiles(slices.Concat(slices.Collect(maps.Values(foreignHeads))...))
	result.Corrected = append(result.Corrected, job.plan.correctedPaths...)
	result.PathsByOutcome = map[string][]string{}
	for _, path := range result.Corrected {
		versions, err := s.repo.LookUpVersions(path, s.repo.Head, job.merged)
		if err != nil {
			return result, err
		}
		outcome := describeMergeOutcome(versions[0], versions[1])
		if hasForeignHead(path) {
			outcome = "Chose the version of"
		}
		result.PathsByOutcome[outcome] = append(result.PathsByOutcome[outcome], path)
	}
	if job.plan.isOverwrite() {
		result.NextCommand += " --overwrite"
	}
	if !job.theirs.IsZero() && name != s.repo.Branch {
		if err := s.recordChosenMerge(job.theirs); err != nil {
			return result, err
		}
	}
	previousHead := s.repo.Head
	err = s.applyMerge(ctx, job, &result)
	if err == nil || api.GetCode(err) == CodeMergeConflict {
		s.notifyInfo(foreignHeads.describe("This merge replaces work from another branch:")...)
	}
	if job.carries != nil && s.repo.Head != previousHead {
		err = cmp.Or(err, s.updatePrivateBranch(ctx, *job.carries, job.ours))
	}
	if err == nil && job.plan.isOverwrite() {
		err = s.recordConfirmedMerge(ctx)
	}
	if (result.Revision == "" || name == s.repo.Branch) && s.repo.Head == s.base {
		result.NextCommand = ""
	}
	if err == nil && result.Revision == "" && options.Source == "" && !job.plan.isOverwrite() {
		err = s.refuseUnsubmittableBranch(ctx, job.scope)
	}
	return result, s.explainBlockedMerge(ctx, err, command+formatChoices(options.Ours, options.Theirs))
}

// mergeJob is the state of one merge command.
type mergeJob struct {
	mergeContext
	// theirs is the source's tip. It is zero for a branch that no longer exists, whose merges can still be corrected.
	theirs oid.ID
	// isForeign reports a source in another scope.
	isForeign bool
	// ours is HEAD with its merges corrected. merged has conflict markers if plan has textConflicts.
	ours, merged oid.ID
	plan         mergePlan
	// relocations are those of plan.textConflicts that a renamed directory causes.
	relocations []rewrite.Relocation
	// carries is set if ours omits carried files, because a squash brings them.
	carries *localCarries
}

// refuseConflicts returns nil if the plan leaves the user nothing to decide.
func refuseConflicts(plan mergePlan, options MergeOptions, command string) error {
	if paths := plan.stalePaths; len(paths) > 0 {
		return refuse(CodeMergeConflict,
			"Your unpushed change to "+summarizePaths(paths)+" conflicts with a newer edit. Nothing was changed.",
			"Save your version to a branch of its own, then merge:  git causal rescue "+explain.QuotePaths(paths...)+
				" && "+command+formatChoices(options.Ours, options.Theirs))
	}
	paths := plan.undecidedPaths
	if len(paths) == 0 {
		return nil
	}
	ours, theirs := slices.Concat(options.Ours, paths), slices.Concat(options.Theirs, paths)
	summary := summarizePaths(paths)
	return refuse(
		CodeMergeConflict,
		"The branches have conflicting versions of "+summary+", which cannot be merged. Nothing was changed.",
		"Keep this branch's version:  "+command+formatChoices(ours, options.Theirs),
		"Or take the other one:       "+command+formatChoices(options.Ours, theirs),
	)
}

// summarizePaths names a few of paths in a sentence.
func summarizePaths(paths []string) string {
	const maxNamedCount = 3
	if len(paths) <= maxNamedCount {
		return explain.QuotePaths(paths...)
	}
	return fmt.Sprintf(
		"%s and %d more files", explain.QuotePaths(paths[:maxNamedCount-1]...), len(paths)-maxNamedCount+1,
	)
}

func formatChoices(ours, theirs []string) string {
	var text strings.Builder
	for _, path := range ours {
		text.WriteString(" --ours " + explain.QuotePaths(path))
	}
	for _, path := range theirs {
		text.WriteString(" --theirs " + explain.QuotePaths(path))
	}
	return text.String()
}

// prepareMerge fetches the source.
func (s *Session) prepareMerge(ctx context.Context, name string, options MergeOptions) (mergeJob, error) {
	job := mergeJob{mergeContext: mergeContext{sourceBranch: name, isSquash: options.Squash}}
	if options.Squash && name == s.repo.Branch {
		return job, refuse(CodeUsage, "--squash needs another branch than the current one.")
	}
	ours, err := s.parseUniqueSelectors(options.Ours)
	if err != nil {
		return job, err
	}
	theirs, err := s.parseUniqueSelectors(options.Theirs)
	if err != nil {
		return job, err
	}
	job.keepsOurs, job.takesTheirs = pathspec.NewMatcher(ours), pathspec.NewMatcher(theirs)
	// A replica without a majority still plans a merge, and takes its push if only mergeable files change.
	if _, err := s.connect(ctx); err != nil && api.GetCode(err) != api.CodeNoQuorum {
		return job, err
	}
	branch, err := s.registerBranch(ctx)
	if err != nil {
		return job, err
	}
	source, _, err := s.server.GetBranch(ctx, name)
	if err != nil && api.GetCode(err) != api.CodeUnknownBranch {
		return job, err
	}
	job.scope, job.isForeign = branch.Scope, source.Scope != branch.Scope
	if source.Tip != "" {
		job.theirs, err = s.fetchBranch(ctx, source)
		return job, err
	}
	if name == s.repo.Branch {
		return job, nil
	}
	merges, err := history.ListUnpushed(ctx, s.repo, s.repo.Head, "--merges")
	if err == nil && len(merges) == 0 {
		err = refuse(api.CodeUnknownBranch, "The server has no branch "+explain.FormatName(name)+".",
			"If it is yours, push it first:  git push origin "+explain.QuotePaths(name))
	}
	return job, err
}

// buildMerge sets the commits and the plan of job, without changing the working copy.
func (s *Session) buildMerge(ctx context.Context, job *mergeJob) error {
	repairContext := job.mergeContext
	repairContext.isSquash = false
	repaired, err := s.repairBranch(ctx, repairContext, nil)
	if conflict, isConflict := errors.AsType[*rewrite.ConflictError](err); isConflict {
		job.plan.stalePaths = conflict.Paths
		return nil
	}
	job.ours, job.merged, job.plan = repaired.tip, repaired.tip, repaired.mergePlan
	if err != nil || job.theirs.IsZero() {
		return err
	}
	ancestor, err := s.repo.FindMergeBase(ctx, job.ours, job.theirs)
	if err != nil || ancestor == job.theirs {
		return err
	}
	if ancestor == job.ours && job.sourceBranch == s.repo.Branch {
		// The branch's own commits were accepted on it, whatever became of their links.
		job.merged = job.theirs
		return nil
	}
	if job.isSquash && !job.isForeign {
		if err := s.removeSquashedCarries(ctx, job); err != nil {
			return err
		}
	}
	merge, err := rewrite.MergeCommits(ctx, s.repo, job.ours, job.theirs)
	if err != nil {
		return err
	}
	plan, err := s.planMerge(ctx, merge, job.mergeContext)
	if err == nil {
		err = s.decideWholeFileConflicts(ctx, merge, job.mergeContext, &plan)
	}
	if err == nil {
		job.relocations, err = s.addRelocationConflicts(ctx, merge, &plan)
	}
	if err != nil {
		return err
	}
	job.plan.extend(plan)
	subject := "Merge"
	if job.isSquash {
		subject = "Squash"
	} else if ancestor == job.ours && plan.Tree == merge.Tree && len(plan.CarriedRevisions) == 0 && !job.isForeign {
		job.merged = job.theirs
		return nil
	}
	merge.Conflicts = plan.textConflicts
	subject += " branch " + job.sourceBranch + " into " + s.repo.Branch + "\n"
	if job.isSquash {
		subject += "\n" + squashTrailer + job.theirs.String() + "\n"
	} else if trailers, err := s.formatKeepTrailers(ctx, job, plan); err != nil {
		return err
	} else if trailers != "" {
		subject += "\n" + trailers
	}
	job.merged, err = rewrite.CommitResolution(ctx, s.repo, merge, plan.Resolution, subject)
	return err
}

// decideWholeFileConflicts applies the choices of shared to the text conflicts in which a side is a symbolic link, an
// LFS pointer or binary, or marks them as undecided. The working tree cannot show both sides of those with conflict markers.
func (s *Session) decideWholeFileConflicts(ctx context.Context, merge rewrite.Merge, shared mergeContext, plan *mergePlan) (err error) {
	var textConflicts []string
	var chosenFiles []gitrepo.File
	for _, path := range plan.textConflicts {
		sides, err := s.repo.LookUpVersions(path, merge.Ours, merge.Theirs)
		if err != nil {
			return err
		}
		switch {
		case slices.ContainsFunc(sides, gitrepo.File.IsAbsent) || !slices.ContainsFunc(sides, func(file gitrepo.File) bool { return snapshot.IsOpaque(s.repo, file) }):
			textConflicts = append(textConflicts, path)
		case shared.keepsOurs.Match(path):
			chosenFiles, plan.correctedPaths = append(chosenFiles, sides[0]), append(plan.correctedPaths, path)
		case shared.takesTheirs.Match(path):
			chosenFiles, plan.correctedPaths = append(chosenFiles, sides[1]), append(plan.correctedPaths, path)
		default:
			plan.undecidedPaths = append(plan.undecidedPaths, path)
		}
	}
	plan.textConflicts = textConflicts
	plan.Tree, err = s.repo.ReplaceFiles(ctx, plan.Tree, chosenFiles)
	return err
}

// removeSquashedCarries removes from job.ours the carried versions that job.theirs has. The squash would otherwise
// not change those files, and a submit would withhold them as unedited carries.
func (s *Session) removeSquashedCarries(ctx context.Context, job *mergeJob) error {
	local, err := s.readCarries(ctx, api.Branch{Name: s.repo.Branch, Scope: job.scope}, job.ours)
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
			if isInSource[file.Revision], err = s.containsRevision(ctx, job.theirs, file.Revision); err != nil {
				return err
			}
		}
		theirs, err := s.repo.LookUpFile(job.theirs, file.Path)
		if err != nil {
			return err
		}
		isKept[key] = !isInSource[file.Revision] || theirs.ID != file.ID
	}
	isNeeded := local.FindNeeded(func(key filekey.Key) bool { return isKept[key] })
	remaining, err := local.Remove(ctx, isNeeded, s.newResolver(ctx, job.scope))
	if isUnmerged(err) {
		return nil // The user's commits depend on the carry, which the submit explains.
	}
	if err == nil && remaining != local.Tip {
		job.ours, job.carries = remaining, &local
	}
	return err
}

// applyMerge takes the locks and updates the working copy, in an order that
// leaves nothing changed if either is refused.
func (s *Session) applyMerge(ctx context.Context, job mergeJob, result *MergeResult) error {
	textConflicts := job.plan.textConflicts
	if len(textConflicts) > 0 {
		// PrepareUpdate would stage a file that already has the merged content, and Git starts no merge then.
		changedPaths, err := s.repo.ListDifferentPaths(ctx, job.ours, job.merged)
		if err != nil {
			return err
		}
		if err := checkout.CheckStartMerge(ctx, s.repo, append(changedPaths, result.Corrected...)); err != nil {
			return err
		}
	}
	if err := checkout.PrepareUpdate(ctx, s.repo, job.merged); err != nil {
		return err
	}
	ledger, err := s.store.ReadLedger()
	if err != nil {
		return err
	}
	if err := s.lockForMerge(ctx, job.plan.locks, result); err != nil {
		return s.explainMergeLockRefusal(ctx, job, err)
	}
	if len(textConflicts) == 0 {
		if job.merged != s.repo.Head {
			result.Revision = job.merged.String()
		}
		return s.moveBranch(ctx, job.merged)
	}
	if err := s.moveBranch(ctx, job.ours); err != nil {
		return err
	}
	if err := checkout.StartMerge(ctx, s.repo, job.merged, job.theirs, textConflicts); err != nil {
		return err
	}
	if err := s.recordMergeLocks(result.Locks, ledger.Held); err != nil {
		return err
	}
	commit := "git commit --no-edit "
	if job.isSquash {
		commit += "--allow-empty " // The resolution can leave a squash with only its trailers.
	}
	if snapshot.IsSparse(s.repo) { // "git commit" stages no file outside the cone, and "git add" no delete there.
		paths := explain.QuotePaths(mapSlice(textConflicts, s.repo.GetRelativePath)...)
		commit = "git update-index --add --remove --ignore-skip-worktree-entries -- " + paths + " && " + strings.TrimSpace(commit)
	} else {
		commit += "--include -- " + explain.QuotePathspecs(textConflicts...)
	}
	if len(job.relocations) > 0 {
		return refuseRelocations(job.relocations, textConflicts, commit)
	}
	return refuse(CodeMergeConflict,
		"The assets are merged, but these text files have conflicts: "+explain.FormatList(textConflicts),
		"Resolve them in a text editor, then finish:  "+commit+" && "+result.NextCommand)
}

// explainMergeLockRefusal advises a rescue if cause refuses the lock of a file whose unpushed edit lacks the head.
// cause advises a sync, which on a rewritten branch advises this merge again.
func (s *Session) explainMergeLockRefusal(ctx context.Context, job mergeJob, cause error) error {
	if job.sourceBranch != s.repo.Branch || !isRefusedOnlyAs(cause, api.CodeBehind) {
		return cause
	}
	local, err := s.readLocalCarries(ctx, api.Branch{Name: s.repo.Branch, Scope: job.scope})
	if err != nil {
		return err
	}
	if refusal, isRefusal := errors.AsType[*api.Refusal](s.refuseStrandedEdits(ctx, local, listRefusedFiles(cause))); isRefusal {
		return refusal
	}
	return cause
}

// lockForMerge sends one request per branch and merged revisions that the locks are based on.
func (s *Session) lockForMerge(ctx context.Context, needed []api.PlannedLock, result *MergeResult) error {
	var requests []api.LockRequest
	for _, lock := range needed {
		branch := cmp.Or(lock.Branch, s.repo.Branch)
		index := slices.IndexFunc(requests, func(request api.LockRequest) bool {
			return request.Branch == branch && request.BaseRevision == lock.BaseRevision &&
				slices.Equal(request.MergedRevisions, lock.MergedRevisions)
		})
		if index < 0 {
			request := api.LockRequest{Branch: branch, BaseRevision: lock.BaseRevision, MergedRevisions: lock.MergedRevisions, SkipMergeable: true}
			index, requests = len(requests), append(requests, request)
		}
		requests[index].Paths = append(requests[index].Paths, lock.Path)
	}
	for _, request := range requests {
		locks, err := s.requestLocks(ctx, request)
		if err != nil {
			return err
		}
		result.Locks = append(result.Locks, locks...)
		if len(locks) == len(request.Paths) {
			continue
		}
		if locks, err = s.lockAbsentPaths(ctx, request); err != nil {
			return err
		}
		result.Locks = append(result.Locks, locks...)
	}
	return nil
}

// lockAbsentPaths locks the absent paths that SkipMergeable left out of request.
// The merge creates them with unmergeable content, which needs a lock even without an attribute.
func (s *Session) lockAbsentPaths(ctx context.Context, request api.LockRequest) ([]api.Lock, error) {
	baseRevision := cmp.Or(request.BaseRevision, s.getBaseRevision())
	statuses, _, err := s.checkFiles(ctx, api.Branch{Name: request.Branch}, baseRevision, request.Paths)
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
	return s.requestLocks(ctx, request)
}

// explainBlockedMerge advises a commit of the blocking changes, with both halves of each move.
func (s *Session) explainBlockedMerge(ctx context.Context, cause error, command string) error {
	blocked, isBlocked := errors.AsType[*checkout.BlockedError](cause)
	if !isBlocked {
		return explainObstruction(cause)
	}
	if err := s.refuseUnchosenPaths(ctx, blocked.Paths); err != nil {
		return err
	}
	unmerged, err := snapshot.ListUnmerged(ctx, s.repo)
	if err != nil {
		return err
	}
	// A commit of such a path has no change, and leaves its conflict in the index.
	deletedConflicts := slices.DeleteFunc(slices.Clone(blocked.Paths), func(path string) bool {
		conflict, isUnmerged := unmerged[path]
		return !isUnmerged || !conflict.Ours.IsAbsent() || s.repo.IsOnDisk(path)
	})
	if len(deletedConflicts) > 0 {
		return refuse(CodeLocalEdits, "The conflict of the deleted "+summarizePaths(deletedConflicts)+" is not marked as resolved. Nothing was changed.",
			"Mark it and merge again:  git add -- "+explain.QuotePathspecs(deletedConflicts...)+" && "+command)
	}
	selected := localFiles{}
	for _, path := range blocked.Paths {
		selected.add(path)
	}
	if err := s.addMoveHalves(ctx, selected); err != nil {
		return err
	}
	paths := selected.listPaths()
	command = `git commit -m "Describe the change" -- ` + explain.QuotePathspecs(paths...) + " && " + command
	// "git add" fails for a path whose delete is already staged.
	paths = slices.DeleteFunc(paths, func(path string) bool { return !s.repo.IsOnDisk(path) })
	if len(paths) > 0 {
		command = "git add --force -- " + explain.QuotePathspecs(paths...) + " && " + command
	}
	return refuse(CodeLocalEdits,
		"The merge would overwrite your uncommitted changes to "+summarizePaths(blocked.Paths)+". Nothing was changed.",
		"Commit them and merge again:  "+command)
}

func describeMergeOutcome(ours, merged gitrepo.File) string {
	switch {
	case ours.IsAbsent() && merged.IsAbsent():
		return "Did not add"
	case merged.IsAbsent():
		return "Deleted"
	case ours.IsAbsent():
		return "Added"
	case ours.ID == merged.ID:
		return "Kept this branch's version of"
	default:
		return "Replaced this branch's version of"
	}
}
