package artist

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

const (
	commitCure = `Commit and submit them:  git causal submit -m "Describe the change"`
	retryCure  = "Try again:  "
)

// SubmitOptions are the arguments of Submit.
type SubmitOptions struct {
	// Message, if set, commits the changes to Paths first, or all changes without Paths.
	Message   string
	Paths     []string
	KeepLocks bool
	// Overwrite lets a merge discard an edit.
	Overwrite bool
	// OverwriteUnseen lets an edit replace a version that was never on disk.
	OverwriteUnseen bool
	// Land also publishes the unedited carries that Paths select, or without Paths those of all held files.
	// It chooses the unlanded edits in the user's commits that Paths select, or without Paths all of them.
	Land bool
}

// SubmitResult is the result of Submit.
type SubmitResult struct {
	Branch string `json:"branch"`
	// Revision is what HEAD became on the server. It is empty if there was nothing to push.
	Revision string `json:"revision,omitempty"`
	// Deleted are the paths that the submit removed from the branch.
	Deleted []string `json:"deleted"`
	// Added are the paths that it created.
	Added    []string   `json:"added"`
	Released []api.Lock `json:"released"`
	// Queued are the locks that will be released at the next contact.
	Queued []api.Lock `json:"queued"`
	// Kept are the user's remaining locks in the branch's scope.
	Kept []api.Lock `json:"kept"`
	// Waiters are the queues of Released, Queued and Kept when the submit began.
	Waiters Waiters `json:"waiters"`
}

// Submit pushes the current branch and releases the locks of the pushed files,
// except those that still have uncommitted changes.
func (s *Session) Submit(ctx context.Context, options SubmitOptions) (SubmitResult, error) {
	result := SubmitResult{
		Branch: s.repo.Branch, Deleted: []string{}, Added: []string{},
		Released: []api.Lock{}, Queued: []api.Lock{}, Kept: []api.Lock{},
	}
	defer s.early.discard()
	// connect reports an unreadable ledger, after the commit.
	if ledger, err := s.store.ReadLedger(); err == nil && s.repo.Branch != "" {
		s.early.startOwnLocks(ctx, s.credentials.GetAccountName(), knownLocks{ledger, s.readLFSLocks()})
		s.early.startBranch(ctx, s.repo.Branch)
	}
	if err := s.commitForSubmit(ctx, options); err != nil {
		return result, err
	}
	// A replica without a majority still takes a push of mergeable files.
	own, err := s.connect(ctx)
	isCutOff := api.GetCode(err) == api.CodeNoQuorum
	if err != nil && !isCutOff {
		return result, explainOfflineSubmit(err, options)
	}
	branch, err := s.registerBranchForSubmit(ctx)
	if err != nil {
		return result, explainOfflineSubmit(err, options)
	}
	locks := slices.DeleteFunc(own.locks, func(lock api.Lock) bool { return lock.Scope != branch.Scope })
	result.Waiters = own.waiters.selectLocks(locks)
	submitted, err := s.findUnsubmittedWork(ctx, branch, options)
	if err == nil && submitted.commit == s.base {
		submitted, err = s.verifyEmptySubmission(ctx, submitted, options, isCutOff)
	}
	if err != nil {
		return result, err
	}
	plan, err := s.planRelease(ctx, locks, submitted, options.KeepLocks || isCutOff)
	if err != nil {
		return result, err
	}
	switch {
	case !submitted.commit.IsZero() && (submitted.commit != s.base || branch.Tip == ""):
		revision, err := s.pushSubmission(ctx, submitted, options, isCutOff, &plan, &result)
		if s.recordSubmitOutcome(options, err); err != nil {
			return result, err
		}
		// What the server has left to do overlaps the checkout and the release.
		var background sync.WaitGroup
		defer background.Wait()
		if err := s.followSubmit(ctx, submitted, revision, &background); err != nil {
			if err := s.reportFailedUpdate(ctx, result.Revision, err); err != nil {
				return result, err
			}
		}
	case plan.hasUncommitted:
		return result, refuse(CodeUsage, "Your changes are not committed, so there is nothing to push.", commitCure)
	case plan.uncommittedCount > 0:
		s.notifyInfo(fmt.Sprintf("Files with changes that are not committed: %d", plan.uncommittedCount), commitCure)
	}
	if result.Revision == "" {
		if err := s.finishEmptySubmit(ctx, submitted); err != nil {
			return result, err
		}
	}
	if isCutOff {
		result.Kept = append(result.Kept, locks...)
		return result, nil
	}
	return result, s.finishRelease(ctx, locks, plan, &result)
}

// findUnsubmittedWork plans the submission of the commits after SharedBase, and sets s.base to that.
func (s *Session) findUnsubmittedWork(ctx context.Context, branch api.Branch, options SubmitOptions) (submission, error) {
	// A carry is pushed only to the private branch, so for a submit it is unpushed work.
	s.base = s.repo.SharedBase
	local, err := s.readLocalCarries(ctx, branch)
	if err == nil {
		local, err = s.splitAmendedCarries(ctx, local)
	}
	if err != nil {
		return submission{}, err
	}
	submitted, err := s.planSubmission(ctx, local, options)
	if isObstructed(err) {
		return submitted, submitted.refuseInseparableCarry()
	}
	return submitted, explainOfflineSubmit(err, options)
}

// verifyEmptySubmission plans again if the server's branch lacks s.base. The remote-tracking
// ref does not prove that it has s.base, since it can name a provisional push.
func (s *Session) verifyEmptySubmission(ctx context.Context, empty submission, options SubmitOptions, isCutOff bool) (submission, error) {
	branch, repo := empty.local.branch, s.repo
	if s.base.IsZero() || branch.Tip == "" || repo.TrackingTip.IsZero() || branch.Tip == repo.TrackingTip.String() {
		return empty, nil
	}
	if !isCutOff {
		// Only Resend may push what a restore or a lost provisional push has removed.
		missing, _, err := s.findMissingWork(ctx)
		if err != nil {
			return empty, explainOfflineSubmit(err, options)
		}
		s.base = empty.commit // findMissingWork rewinds it after a restore.
		if slices.ContainsFunc(missing, func(work missingWork) bool { return work.Branch == branch.Name }) {
			return empty, nil
		}
		if _, err := s.fetchBranch(ctx, branch); err != nil {
			return empty, explainOfflineSubmit(err, options)
		}
		if _, err := history.FindBaseRevision(ctx, repo); err != nil {
			return empty, err
		}
		if repo.SharedBase != s.base {
			return s.findUnsubmittedWork(ctx, branch, options)
		}
	}
	return empty, s.checkUnconfirmedBase(ctx, branch)
}

// checkUnconfirmedBase returns nil if the committed branch.Tip has s.base. Otherwise it refuses the submit if s.base has a
// commit that the user added to branch and this clone has not pushed, and else notifies the user. No refusal reaches the
// submitter of a commit that only another user's provisional push has, if that push diverges.
func (s *Session) checkUnconfirmedBase(ctx context.Context, branch api.Branch) error {
	committedTip, err := oid.Parse(branch.Tip)
	if err != nil {
		return err
	}
	if _, err := s.repo.ReadCommit(committedTip); err != nil {
		if err := s.fetchCommits(ctx, nil, []oid.ID{committedTip}); err != nil {
			return err
		}
	}
	if isCommitted, err := s.repo.IsAncestor(ctx, s.base, committedTip); isCommitted || err != nil {
		return err
	}
	unconfirmed, err := s.findUnconfirmedCommit(ctx, branch.Name, committedTip)
	if err != nil {
		return err
	}
	if !unconfirmed.IsZero() {
		return explain.RefuseUnconfirmedCommit(unconfirmed.String(), branch.Name)
	}
	s.notifyInfo(fmt.Sprintf("The replica cannot confirm that commit %.12s will stay on %s, since a provisional push may have added it.",
		s.base, explain.FormatName(branch.Name)))
	return nil
}

// pushSubmission checks, uploads and lands submitted.commit, and returns the revision that it became.
// It removes from plan the locks that must be kept, and describes the push in result.
func (s *Session) pushSubmission(
	ctx context.Context, submitted submission, options SubmitOptions, isCutOff bool, plan *releasePlan, result *SubmitResult,
) (oid.ID, error) {
	branch := submitted.local.branch
	deleted, added, err := s.listDeletesAndCreates(ctx, submitted.commit)
	if err != nil {
		return oid.Zero, err
	}
	request := submitted.buildPushRequest(plan.listPushOptions(options.Overwrite))
	if err := s.refuseRewrittenBranch(ctx, branch, isCutOff, request, options); err != nil {
		return oid.Zero, explainOfflineSubmit(err, options)
	}
	if err := s.refuseRemovedCommits(ctx, branch, request.Commit, options); err != nil {
		return oid.Zero, explainOfflineSubmit(err, options)
	}
	if err := s.refuseUnseenEdits(ctx, options, nil, s.repo.Head); err != nil {
		return oid.Zero, err
	}
	if err := s.refuseUnpushedSubmodules(ctx, submitted.commit, options); err != nil {
		return oid.Zero, err
	}
	// A wider cone would hide the unseen edits.
	if err := checkout.KeepNewDirectories(ctx, s.repo, s.base, added); err != nil {
		return oid.Zero, err
	}
	_ = checkout.KeepRespelledDirectories(ctx, s.repo, s.base, submitted.commit) // After an error, "git causal download" can add them.
	if err := s.refuseUncommittedReplacements(ctx, submitted.local, options); err != nil {
		return oid.Zero, err
	}
	// The push repeats an upload that another replica may accept.
	if err := s.uploadObjects(ctx, submitted.commit); err != nil && !isOffline(err) {
		return oid.Zero, err
	}
	if err := s.keepEditedLocks(ctx, plan, submitted.local.Tip); err != nil {
		return oid.Zero, err
	}
	plan.isInPush = plan.isInPush && s.uploadedCommit == submitted.commit
	request = submitted.buildPushRequest(plan.listPushOptions(options.Overwrite))
	if !isCutOff && branch.Tip == formatID(s.base) {
		request.KnownTip = s.base
	}
	revision, err := s.landSubmission(ctx, submitted, request, options)
	if err != nil {
		return oid.Zero, s.listUnpushableFiles(ctx, submitted, s.explainConflict(ctx, submitted, err))
	}
	result.Revision, result.Deleted, result.Added = revision.String(), deleted, added
	s.notifyInfo(submitted.describeCarries()...)
	return revision, nil
}

// registerBranchForSubmit is registerBranch, except that it returns only the name of a branch that it cannot register.
func (s *Session) registerBranchForSubmit(ctx context.Context) (api.Branch, error) {
	branch, err := s.registerBranch(ctx)
	if api.GetCode(err) == api.CodeNoQuorum {
		s.parentScope, err = s.findParentScope(ctx)
		return api.Branch{Name: s.repo.Branch}, err
	}
	// The first branch of a repository or of a scope can only be created by a push.
	if code := api.GetCode(err); code == api.CodeUnknownBranch || (code == api.CodeInvalid && s.base.IsZero()) {
		return api.Branch{Name: s.repo.Branch}, nil
	}
	return branch, err
}

// listDeletesAndCreates compares commit with the base revision, if there is one. It ignores letter case.
func (s *Session) listDeletesAndCreates(ctx context.Context, commit oid.ID) (deleted, added []string, err error) {
	deleted, added = []string{}, []string{}
	if s.base.IsZero() {
		return deleted, added, nil
	}
	differences, err := s.repo.Diff(ctx, s.base, commit)
	for _, difference := range differences {
		if !difference.Old.IsAbsent() && !difference.New.IsAbsent() {
			continue
		}
		switch versions, err := s.repo.LookUpVersions(difference.New.Path, s.base, commit); {
		case err != nil:
			return nil, nil, err
		case versions[1].IsAbsent():
			deleted = append(deleted, difference.New.Path)
		case versions[0].IsAbsent():
			added = append(added, difference.New.Path)
		}
	}
	return deleted, added, err
}

func explainOfflineSubmit(err error, options SubmitOptions) error {
	if !isOffline(err) {
		return err
	}
	return refuse(api.GetCode(err), "You are offline, so nothing was pushed. Your commits and locks are kept.",
		"  "+err.Error(), "Once you are connected:  "+options.formatCommand())
}

// landCommit pushes request.Commit and returns the revision that contains it. The server merges it with changes
// of other paths. If the branch has changed the same text file, landCommit merges it here. It does so too
// if only the server's merge is refused, since the server combines trees without their chains.
func (s *Session) landCommit(
	ctx context.Context, branch api.Branch, request gittransfer.PushRequest, options SubmitOptions,
) (_ oid.ID, err error) {
	// Only a decision of the server settles an earlier attempt's unknown outcome.
	var unknownOutcome error
	defer func() {
		if err != nil && !isObstructed(err) && (api.GetCode(err) == "" || client.IsRetryable(err)) {
			err = cmp.Or(unknownOutcome, err)
		}
		addRetryOptions(err, options)
	}()
	commit := request.Commit
	for attempt := 1; ; attempt++ {
		replicaURL := s.server.GetReplicaURL()
		revision, failure := s.pushToBranch(ctx, branch, request)
		if api.GetCode(failure) == api.CodeOutcomeUnknown {
			unknownOutcome = failure
		}
		mayBeMisbuilt := attempt == 1 && isRefusedEdit(failure) && branch.Tip != formatID(s.base)
		if attempt == maxAttempts || (api.GetCode(failure) != api.CodeRefMoved && !isOffline(failure) && !mayBeMisbuilt) {
			return revision, failure
		}
		current, isStale, err := s.getBranchAfterFailure(ctx, branch.Name, failure)
		if err != nil {
			return oid.Zero, failure
		}
		tip, err := s.fetchVisibleTip(ctx, current, isStale)
		if err == nil && branch.Tip == "" {
			err = s.refuseNameCollision(ctx, current) // Another user may have created it meanwhile.
		}
		if err == nil && !tip.IsZero() && attempt == 1 {
			err = s.refuseRewrittenSubmit(ctx, branch, commit, tip, options)
		}
		merged := commit
		if err == nil && !tip.IsZero() {
			merged, err = s.mergeSubmit(ctx, current, isStale, commit, tip)
		}
		switch {
		case mayBeMisbuilt && !isMergeConflict(err) && (err != nil || !s.isAcceptable(ctx, current.Scope, tip, merged)):
			return oid.Zero, failure
		case err != nil:
			return oid.Zero, err
		case merged == tip:
			return tip, nil
		case merged == request.Commit && s.server.GetReplicaURL() == replicaURL && (branch.Tip != "" || current.Tip == ""):
			return oid.Zero, failure
		}
		branch, request.Commit, request.KnownTip = current, merged, oid.Zero
	}
}

// addRetryOptions adds options to the advice of err, if that is to repeat the submit.
func addRetryOptions(err error, options SubmitOptions) {
	if refusal, isRefusal := errors.AsType[*api.Refusal](err); isRefusal {
		if summary, isRetry := strings.CutSuffix(refusal.Message, retryCure+SubmitOptions{}.formatCommand()); isRetry {
			refusal.Message = summary + retryCure + options.formatCommand()
		}
	}
}

// isMergeConflict reports a conflict that a merge resolves, as opposed to one with an edit that cannot land.
func isMergeConflict(err error) bool {
	conflict, isConflict := errors.AsType[*rewrite.ConflictError](err)
	return isConflict && len(conflict.StalePaths) == 0
}

func isRefusedEdit(err error) bool {
	return slices.Contains([]api.Code{api.CodeNoLock, api.CodeHeld, api.CodeBehind}, api.GetCode(err))
}

// isAcceptable reports whether the preview of a push from oldTip to newTip refuses no file.
func (s *Session) isAcceptable(ctx context.Context, scope string, oldTip, newTip oid.ID) bool {
	preview, err := s.previewPush(ctx, scope, oldTip, newTip)
	return err == nil && len(preview.Refusals) == 0
}

// assessSubmission is assessChanges without the unedited carried files that submitted omits.
func (s *Session) assessSubmission(ctx context.Context, submitted submission) ([]FileReport, error) {
	reports, err := s.assessChanges(ctx)
	return slices.DeleteFunc(reports, func(report FileReport) bool {
		return report.Change != ChangeUncommitted && submitted.isOmitted(filekey.FromPath(report.Path))
	}), err
}

// listUnpushableFiles adds the files to a refusal of the server, which Git relays
// only as text, and the one command that cures them all.
func (s *Session) listUnpushableFiles(ctx context.Context, submitted submission, err error) error {
	refusal, isRefusal := errors.AsType[*api.Refusal](err)
	if !isRefusal || !isRefusedEdit(err) {
		return err
	}
	// The server's text is complete without these facts.
	reports, _ := s.assessSubmission(ctx, submitted)
	isUnpushed, _ := s.findUnpushedFiles(ctx, s.repo.Branch)
	var paths []string
	hasUnpushableEdit := false
	for _, report := range reports {
		// No lock makes a merge that discards an edit pushable, and --overwrite may have allowed it already.
		isOnlyDiscarding := report.discardsEdit && !report.isUnpushableEdit() && s.isOwnLock(report.Lock)
		if report.IsSafeToPush || isOnlyDiscarding || !isUnpushed[filekey.FromPath(report.Path)] {
			continue
		}
		file := &api.Refusal{Code: api.CodeNoLock, Path: report.Path, Message: explain.FormatName(report.Path) + " is not locked."}
		if report.isUnpushableEdit() {
			file, hasUnpushableEdit = report.refuseUnpushableEdit(), true
		}
		refusal.Files, paths = append(refusal.Files, file), append(paths, report.Path)
	}
	if len(refusal.Files) > 0 {
		first := refusal.Files[0]
		refusal.Path, refusal.Lock, refusal.MissingRevision = first.Path, first.Lock, first.MissingRevision
	}
	if hasUnpushableEdit {
		return addCommonCure(err, "Save the edits that cannot land:  git causal rescue")
	}
	return addCommonCure(err, "Lock them all:  git causal lock "+explain.QuotePaths(paths...))
}

// explainConflict tells conflicts in unmergeable files, which need a rescue,
// from those in text files.
func (s *Session) explainConflict(ctx context.Context, submitted submission, err error) error {
	if !isObstructed(err) {
		return err
	}
	reports, assessError := s.assessSubmission(ctx, submitted)
	return cmp.Or(assessError, refuseUnpushableEdits(reports, "Nothing was pushed."), explainObstruction(err))
}

// followSubmit moves the branch to the revision that it became, with the withheld carries on
// top. If the working copy blocks that, the branch still gets submitted.commit as an ancestor.
func (s *Session) followSubmit(
	ctx context.Context, submitted submission, revision oid.ID, background *sync.WaitGroup,
) error {
	target, withheld, err := s.carryWithheldFiles(ctx, submitted, revision)
	if err != nil {
		return err
	}
	s.notifyInfo(describeWithheld(withheld)...)
	if len(withheld) == 0 && s.hasPrivateBranch(submitted.local) {
		background.Go(func() { _ = s.dropPrivateBranch(ctx) }) // After a failure, a later command repeats it.
	}
	err = s.moveBranchOnto(ctx, target, revision)
	if isObstructed(err) && submitted.commit != s.repo.Head && submitted.commit != revision {
		// The submit has landed a copy without the withheld carries. A later submit would refuse the originals.
		if copied, _, err := s.carryWithheldFiles(ctx, submitted, submitted.commit); err == nil {
			_ = s.moveBranchOnto(ctx, copied, submitted.commit) // The first error is reported below.
		}
	}
	if err == nil && len(withheld) > 0 {
		// The locks are held already, and the next sync pushes the carry again if this fails.
		_ = s.pushPrivateBranch(ctx, submitted.local.branch.Scope, target, revision)
	}
	if isUnmerged(err) {
		s.notifyInfo("The working copy was not updated, because it has unresolved conflicts.")
		return nil
	}
	if blocked, ok := errors.AsType[*checkout.BlockedError](err); ok {
		s.notifyInfo("The working copy was not updated, because the branch has newer changes to files that you are editing: " +
			summarizePaths(blocked.Paths) + ".")
		return nil
	}
	return err
}
