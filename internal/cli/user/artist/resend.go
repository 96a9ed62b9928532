package artist

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/lockview"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// ResendOptions are the arguments of Resend.
type ResendOptions struct {
	// IncludesOthers also sends the missing commits of other users.
	IncludesOthers bool
	// Discards sends nothing, and only removes the missing commits from the local branches.
	Discards bool
}

// ResendResult is the result of Resend.
type ResendResult struct {
	Branches []ResentBranch `json:"branches"`
	// Repeated describes each tag, forced push and retract that was sent again.
	Repeated []string `json:"repeated,omitempty"`
	// Remaining describes what the server lacks, or has again, and was left to the user.
	Remaining []string `json:"remaining,omitempty"`
}

// ResentBranch is the result for one kept ref.
type ResentBranch struct {
	Branch string `json:"branch"`
	// Revision is the branch's new tip. It is empty if nothing was sent.
	Revision  string `json:"revision,omitempty"`
	SentCount int    `json:"sent_count"`
	// OmittedCount counts the commits that are still missing, and OmittedAuthors names their authors.
	OmittedCount   int    `json:"omitted_count"`
	OmittedAuthors string `json:"omitted_authors,omitempty"`
	// ArchivedRef keeps all of the commits in the clone.
	ArchivedRef string `json:"archived_ref"`

	// pendingCommits are the omitted commits, unless the user has chosen to send all commits or none.
	pendingCommits []workcopy.CommitSummary
}

// resender is the state of one Resend.
type resender struct {
	*Session
	options ResendOptions
	record  lockview.PushRecord
	result  ResendResult
	// hasUnsentWork and replacements are by the full name of a branch.
	hasUnsentWork map[string]bool
	replacements  map[string]*replacement
}

func (r *resender) addRemaining(format string, arguments ...any) {
	if line := fmt.Sprintf(format, arguments...); !slices.Contains(r.result.Remaining, line) {
		r.result.Remaining = append(r.result.Remaining, line)
	}
}

// Resend pushes the user's commits that the server reported as saved and a majority does not have, with their LFS
// objects and under new locks, and repeats the clone's lost forced pushes, retracts and tags. It then rebuilds
// the local branches on the result. It publishes no commit that was never pushed, and can be repeated.
func (s *Session) Resend(ctx context.Context, options ResendOptions) (ResendResult, error) {
	r := &resender{Session: s, options: options, result: ResendResult{Branches: []ResentBranch{}}}
	s.hasCheckedMissingWork = true
	if err := s.requireBranch(ctx, "git causal resend"); err != nil {
		return r.result, err
	}
	_, isStale, err := s.server.ListScopes(ctx)
	if err := requireCurrent(isStale, err); err != nil {
		return r.result, err
	}
	if options.IncludesOthers {
		if err := r.unarchiveOmittedWork(ctx); err != nil {
			return r.result, err
		}
	}
	missing, _, err := s.findMissingWork(ctx)
	if err != nil {
		return r.result, err
	}
	if r.record, err = s.store.ReadPushRecord(); err != nil {
		return r.result, err
	}
	if err := r.resendAll(ctx, missing); err != nil {
		// A refusal replaces the result, and a repetition would not report these again.
		s.notifyInfo(slices.Concat(r.result.Repeated, r.result.Remaining)...)
		return r.result, err
	}
	err = r.reportUnrecordedRefs(ctx)
	return r.result, err
}

// resendAll returns the first refusal. One on a branch does not stop the other branches.
func (r *resender) resendAll(ctx context.Context, missing []missingWork) error {
	// Edits that the backup has are retracted first, because a missing commit may replace them.
	var laterRetracts []lockview.Retract
	r.hasUnsentWork, r.replacements = map[string]bool{}, map[string]*replacement{}
	for _, work := range missing {
		laterRetracts, r.hasUnsentWork[api.BranchRefPrefix+work.Branch] = append(laterRetracts, r.listRetractsIn(work.commits)...), true
	}
	for _, retract := range slices.Clone(r.record.Retracts) {
		if retract.IsLost && !slices.ContainsFunc(laterRetracts, retract.IsSame) {
			if err := r.repeatRetract(ctx, retract, nil); err != nil {
				return err
			}
		}
	}
	// The first branch that is pushed to a scope becomes its trunk.
	var trunks, others []missingWork
	for _, work := range missing {
		switch {
		case work.Branch == api.DefaultBranch:
			trunks = slices.Insert(trunks, 0, work)
		case r.record.FindLastUpdate(api.BranchRefPrefix + work.Branch).CreatesScope:
			trunks = append(trunks, work)
		default:
			others = append(others, work)
		}
	}
	var firstError error
	updateErrors, isDeferred := map[string]error{}, map[string]bool{}
	for _, work := range slices.Concat(trunks, others) {
		workRef := api.BranchRefPrefix + work.Branch
		err, isRepeated := updateErrors[workRef]
		if !isRepeated {
			err = r.repeatUpdates(ctx, func(ref string) bool { return ref == workRef })
			updateErrors[workRef], isDeferred[workRef] = err, r.replacements[workRef] != nil
		}
		if err == nil {
			err = r.resendWork(ctx, work)
		}
		firstError, isDeferred[workRef] = cmp.Or(firstError, err), isDeferred[workRef] && err == nil
	}
	// A deferred update stays marked after a refusal. Otherwise it is complete now, or must be reported.
	maps.DeleteFunc(r.hasUnsentWork, func(ref string, _ bool) bool { return isDeferred[ref] })
	clear(r.replacements)
	firstError = cmp.Or(firstError, r.repeatUpdates(ctx, func(ref string) bool { return !r.hasUnsentWork[ref] }))
	if firstError != nil || len(r.record.LostCommits)+len(r.record.LandedCommits)+len(r.record.Omissions) == 0 {
		return firstError
	}
	return r.store.UpdatePushRecord(func(record *lockview.PushRecord) {
		record.LostCommits, record.LandedCommits = nil, nil
		if r.options.IncludesOthers || r.options.Discards {
			record.Omissions = nil
		}
	})
}

func (r *resender) resendWork(ctx context.Context, work missingWork) error {
	result, branch, tip, err := r.sendWork(ctx, &work, nil)
	if retracts := r.listRetractsIn(work.commits); len(retracts) > 0 && api.GetCode(err) != "" && !isOffline(err) {
		// The edit that replaced a retracted one may be back already, and then only the rest can be sent.
		var versions []workcopy.File
		if versions, err = r.listRetractedVersions(ctx, retracts); err == nil {
			result, branch, tip, err = r.sendWork(ctx, &work, versions)
		}
	}
	if err != nil {
		return err
	}
	// These remain if their edits were not sent, or were sent by an interrupted command.
	if err := r.repeatRetractsOn(ctx, r.listRetractsIn(work.commits), tip, work.Commit); err != nil {
		return err
	}
	if err := r.rebuildFollowers(ctx, branch, work, tip, result.pendingCommits); err != nil {
		return err
	}
	if err := r.recordOmission(work, result.pendingCommits); err != nil {
		return err
	}
	if result.ArchivedRef, err = archiveKeptRef(ctx, r.workingCopy.Git, work.KeptRef); err == nil {
		r.result.Branches = append(r.result.Branches, result)
	}
	return err
}

// sendWork pushes kept without retractedVersions, and returns its branch with the new tip. It sets kept.rebuilt.
func (r *resender) sendWork(
	ctx context.Context, kept *missingWork, retractedVersions []workcopy.File,
) (result ResentBranch, branch api.Branch, tip oid.ID, err error) {
	work := *kept
	result.Branch = work.Branch
	branch, _, err = r.server.GetBranch(ctx, work.Branch)
	if isUnpushedBranch(branch, err) {
		// A lock since the restore may have registered the branch in another scope than it had.
		branch, err = api.Branch{Name: work.Branch}, nil
	}
	if err == nil {
		tip, err = r.fetchBranch(ctx, branch)
	}
	if err == nil {
		err = r.fetchSourceBranches(ctx, work)
	}
	if err == nil && !tip.IsZero() {
		work.rebuilt, err = r.listRebuiltCommits(ctx, work, tip)
		kept.rebuilt = work.rebuilt
	} else if err == nil {
		tip, err = r.workingCopy.FindForkPoint(ctx, work.Commit)
	}
	if err != nil {
		return result, branch, tip, err
	}
	pending := r.replacements[api.BranchRefPrefix+work.Branch]
	if isReplaced, err := r.isReplacedBy(ctx, pending, work.Commit); err != nil {
		return result, branch, tip, err
	} else if isReplaced {
		tip = pending.base
	}
	sent, omitted, err := r.selectResentCommits(ctx, &work, tip)
	result.SentCount, result.OmittedCount, result.OmittedAuthors = len(sent), len(omitted), formatAuthors(omitted)
	if !r.options.IncludesOthers && !r.options.Discards {
		result.pendingCommits = omitted
	}
	if landed := r.selectLandedCommits(work.Branch, result.pendingCommits); err == nil && len(landed) > 0 {
		if pending == nil {
			err = r.pushIndependentPrefix(ctx, branch, tip, work, sent, omitted)
		}
		return result, branch, tip, cmp.Or(err, refuseMissingLanding(work, landed))
	}
	isRefMissing := len(work.commits) == 0 || (branch.Tip == "" && len(omitted) == 0)
	if err != nil || r.options.Discards || (len(sent) == 0 && !isRefMissing) {
		return result, branch, tip, err
	}
	oldTip := tip
	tip, err = r.pushMissingCommits(ctx, branch, tip, work, sent, omitted, retractedVersions)
	if isCopyConflict(err) && len(result.pendingCommits) > 0 && pending == nil {
		err = cmp.Or(r.pushIndependentPrefix(ctx, branch, oldTip, work, sent, omitted), err)
	}
	result.Revision = tip.String()
	return result, branch, tip, explainResendConflict(err, work, omitted, r.options)
}

// selectResentCommits divides the commits of which tip has no copy or amend.
func (r *resender) selectResentCommits(
	ctx context.Context, work *missingWork, tip oid.ID,
) (sent, omitted []workcopy.CommitSummary, err error) {
	if err := work.classifyCommits(ctx, r.workingCopy, tip); err != nil {
		return nil, nil, err
	}
	r.excludeResentCommits(work)
	if err := r.prefetchLandedBlobs(ctx, work); err != nil {
		return nil, nil, err
	}
	if err := r.omitAmendedCommits(ctx, work); err != nil {
		return nil, nil, err
	}
	isIncomplete, err := r.findIncompleteCommits(ctx, work)
	for _, commit := range slices.Concat(work.own, work.foreign) {
		if r.options.Discards || isIncomplete[commit.ID] || (!work.isOwn(commit) && !r.options.IncludesOthers) {
			omitted = append(omitted, commit)
		} else {
			sent = append(sent, commit)
		}
	}
	// A merge may be all that is missing, and then it is what lands another branch.
	if work.lacksOwnMerge && !r.options.Discards && len(sent) == 0 {
		sent = slices.DeleteFunc(slices.Clone(work.commits), func(commit workcopy.CommitSummary) bool {
			return len(commit.Parents) < 2 || !work.isOwn(commit)
		})
	}
	return sent, omitted, err
}

// selectLandedCommits returns those of commits that a push of this clone brought to branch.
func (r *resender) selectLandedCommits(branch string, commits []workcopy.CommitSummary) []workcopy.CommitSummary {
	isLanded := map[oid.ID]bool{}
	for _, id := range r.record.LandedCommits[branch] {
		isLanded[id] = true
	}
	return slices.DeleteFunc(slices.Clone(commits), func(commit workcopy.CommitSummary) bool { return !isLanded[commit.ID] })
}

// prefetchLandedBlobs downloads the blobs of the landed commits in work, if their authors have sent them again.
func (r *resender) prefetchLandedBlobs(ctx context.Context, work *missingWork) error {
	var files []workcopy.File
	for _, commit := range r.selectLandedCommits(work.Branch, slices.Concat(work.own, work.foreign)) {
		differences, err := r.workingCopy.DiffWithParent(ctx, commit.ID)
		if err != nil {
			return err
		}
		for _, difference := range differences {
			if difference.New.Mode.IsBlob() {
				files = append(files, difference.New)
			}
		}
	}
	_ = r.workingCopy.FetchFiles(ctx, files) // A commit whose blobs stay absent is omitted.
	return nil
}

func refuseMissingLanding(work missingWork, landed []workcopy.CommitSummary) error {
	return refuse(CodeMergeConflict,
		fmt.Sprintf("Your push had landed missing commits of %s on %s, and only this clone can repeat that. It is kept at %s",
			formatAuthors(landed), explain.FormatName(work.Branch), work.GetName()),
		"Repeat the command after their resend. If that does not help, or they cannot resend, send them too:  git causal resend --all",
		"Or leave them in this clone only:  git causal resend --discard")
}

func formatDependencyAdvice(omitted []workcopy.CommitSummary) string {
	return "They may build on missing commits of " + formatAuthors(omitted) +
		". Repeat the command once those are back, or send them too:  git causal resend --all"
}

func explainResendConflict(err error, work missingWork, omitted []workcopy.CommitSummary, options ResendOptions) error {
	if dependency, isDependent := errors.AsType[*workcopy.DependencyError](err); isDependent {
		err = &workcopy.ConflictError{Paths: dependency.Paths}
	}
	conflict, isConflict := errors.AsType[*workcopy.ConflictError](err)
	if !isConflict {
		return err
	}
	lines := []string{
		fmt.Sprintf(
			"Your missing commits do not apply to %s, which has another version of %s. They are kept at %s",
			explain.FormatName(
				work.Branch,
			),
			explain.QuotePaths(conflict.Paths[:min(len(conflict.Paths), maxListedCommits)]...),
			work.GetName(),
		),
	}
	if _, isShared := errors.AsType[*workcopy.SharedChangeError](err); isShared {
		lines = append(lines, "They undo or replace a change of theirs that another commit there has made too. Check which version should stay.")
	}
	if len(omitted) > 0 && !options.IncludesOthers {
		lines = append(lines, formatDependencyAdvice(omitted))
	} else {
		lines = append(lines, "On that branch, submit them and follow its advice:  git merge --no-edit "+
			explain.QuotePaths(work.GetName())+" && git causal submit")
	}
	return refuse(CodeMergeConflict, append(lines, "Or leave them in this clone only:  git causal resend --discard")...)
}

// rebuildFollowers replaces the missing commits in the local branches that follow work.Branch
// with tip, and keeps their other commits.
func (s *Session) rebuildFollowers(
	ctx context.Context, branch api.Branch, work missingWork, tip oid.ID, pendingCommits []workcopy.CommitSummary,
) error {
	followers, err := s.workingCopy.ListFollowers(ctx)
	if err != nil || tip.IsZero() {
		return err
	}
	for _, follower := range followers[work.Branch] {
		err := s.rebuildFollower(ctx, branch, follower, work, tip, pendingCommits)
		if dependency, isDependent := errors.AsType[*workcopy.DependencyError](err); isDependent {
			return refuse(CodeMergeConflict, "Local branch "+explain.FormatName(follower)+
				" was not updated, because its unpushed commits would lose changes to "+summarizePaths(dependency.Paths)+".",
				formatDependencyAdvice(pendingCommits))
		}
		if isObstructed(err) {
			remedy := "Set those changes aside, and repeat the command:  git stash --include-untracked && git causal resend && git stash pop"
			if _, isConflict := errors.AsType[*workcopy.ConflictError](err); isConflict {
				remedy = fmt.Sprintf("Move your unpushed commits yourself, then repeat the command:  git rebase --onto %s %s %s",
					tip, work.Commit, explain.QuotePaths(follower))
			}
			return refuse(
				CodeLocalEdits,
				"Local branch "+explain.FormatName(follower)+" was not updated: "+err.Error()+".",
				remedy,
			)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Session) rebuildFollower(
	ctx context.Context, branch api.Branch, follower string, work missingWork, tip oid.ID, pendingCommits []workcopy.CommitSummary,
) error {
	oldTip, err := s.workingCopy.ResolveCommit(ctx, api.BranchRefPrefix+follower)
	if err != nil {
		return err
	}
	isOmitted, err := s.findLocalCopies(ctx, work, oldTip, tip)
	if err != nil {
		return err
	}
	// Without missing commits, only a current branch that has no unpushed ones is moved.
	if len(isOmitted) == 0 {
		isBehind, err := s.workingCopy.IsAncestor(ctx, oldTip, tip)
		if err != nil || !isBehind || follower != s.workingCopy.Branch {
			return err
		}
	}
	newTip, err := s.transplantCommits(ctx, branch, oldTip, tip, isOmitted, pendingCommits)
	if err != nil {
		return err
	}
	if follower == s.workingCopy.Branch {
		return s.moveBranch(ctx, newTip)
	}
	worktree, err := s.workingCopy.OpenWorktree(ctx, follower)
	if err != nil {
		return err
	}
	if worktree == nil {
		return s.workingCopy.Git.Run(
			ctx,
			"update-ref",
			"-m",
			"resend",
			api.BranchRefPrefix+follower,
			newTip.String(),
			oldTip.String(),
		)
	}
	defer worktree.Close()
	worktree.Git = s.workingCopy.Git
	worktree.Git.Directory = worktree.Root
	return worktree.MoveBranch(ctx, newTip)
}

// findLocalCopies returns the commits in tip..localTip that are in work, or are a rebase of one that is.
// A copy must make the same changes, so an amended commit is kept.
func (s *Session) findLocalCopies(
	ctx context.Context,
	work missingWork,
	localTip, tip oid.ID,
) (map[oid.ID]bool, error) {
	localCommits, err := s.workingCopy.SummarizeCommits(ctx, []oid.ID{localTip}, []oid.ID{tip}, -1)
	if err != nil {
		return nil, err
	}
	originals := map[string][]oid.ID{}
	for _, commit := range slices.Concat(work.commits, work.rebuilt) {
		originals[commit.CopyKey] = append(originals[commit.CopyKey], commit.ID)
	}
	isCopy := map[oid.ID]bool{}
	for _, local := range localCommits {
		for _, original := range originals[local.CopyKey] {
			isSame, err := s.workingCopy.HaveSameChanges(ctx, original, local.ID)
			if err != nil {
				return nil, err
			}
			if isSame {
				isCopy[local.ID] = true
				break
			}
		}
	}
	return isCopy, nil
}
