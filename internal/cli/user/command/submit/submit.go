// Package submit is "git causal submit".
package submit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/guard"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localcarry"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/locking"
	"causal.example/causal/internal/cli/user/lockledger"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/lostwork"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/privatebranch"
	"causal.example/causal/internal/cli/user/push"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/submission"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// submitter commits, pushes and releases.
type submitter struct {
	repo     *gitrepo.Repository
	server   *connection.Connection
	store    *localstate.Store
	reporter notice.Reporter

	tracker    *branches.Tracker
	checker    *filestate.Checker
	guard      *guard.Guard
	locker     *locking.Locker
	reconciler *lockledger.Reconciler
	detector   *lostwork.Detector
	manager    *privatebranch.Manager
	pusher     *push.Pusher
	planner    *submission.Planner
}

func newSubmitter(repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, reporter notice.Reporter) *submitter {
	planner := submission.NewPlanner(repo, server, store, reporter)
	return &submitter{
		repo: repo, server: server, store: store, reporter: reporter,
		tracker:    branches.NewTracker(repo, server, reporter),
		checker:    filestate.NewChecker(repo, server, store, reporter),
		guard:      guard.NewGuard(repo, server, store, reporter),
		locker:     locking.NewLocker(repo, server, store, reporter),
		reconciler: lockledger.NewReconciler(repo, server, store, reporter),
		detector:   lostwork.NewDetector(repo, server, store, reporter),
		manager:    privatebranch.NewManager(repo, server, store, reporter),
		pusher:     planner.Pusher,
		planner:    planner,
	}
}

// Result is the result of Submit.
type Result struct {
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
	Waiters lockledger.Waiters `json:"waiters"`
}

// Submit pushes the current branch and releases the locks of the pushed files,
// except those that still have uncommitted changes.
func (s *submitter) Submit(ctx context.Context, options commandline.SubmitOptions) (Result, error) {
	result := Result{
		Branch: s.repo.Branch, Deleted: []string{}, Added: []string{},
		Released: []api.Lock{}, Queued: []api.Lock{}, Kept: []api.Lock{},
	}
	defer s.server.Early.Discard()
	// connect reports an unreadable ledger, after the commit.
	if ledger, err := s.store.ReadLedger(); err == nil && s.repo.Branch != "" {
		s.server.Early.StartOwnLocks(ctx, s.server.Credentials.GetAccountName(), connection.KnownLocks{Ledger: ledger, LFSLocks: lockset.ReadLFSLocks(s.repo, s.server)})
		s.server.Early.StartBranch(ctx, s.repo.Branch)
	}
	if err := s.commitForSubmit(ctx, options); err != nil {
		return result, err
	}
	// A replica without a majority still takes a push of mergeable files.
	own, err := s.reconciler.Connect(ctx)
	isCutOff := api.GetCode(err) == api.CodeNoQuorum
	if err != nil && !isCutOff {
		return result, explainOfflineSubmit(err, options)
	}
	branch, err := s.registerBranchForSubmit(ctx)
	if err != nil {
		return result, explainOfflineSubmit(err, options)
	}
	locks := slices.DeleteFunc(own.Locks, func(lock api.Lock) bool { return lock.Scope != branch.Scope })
	result.Waiters = own.Waiters.SelectLocks(locks)
	submitted, err := s.findUnsubmittedWork(ctx, branch, locks, options)
	if err == nil && submitted.Commit == s.repo.BaseRevision {
		submitted, err = s.verifyEmptySubmission(ctx, submitted, locks, options, isCutOff)
	}
	if err != nil {
		return result, err
	}
	plan, err := s.planRelease(ctx, locks, submitted, options.KeepLocks || isCutOff)
	if err != nil {
		return result, err
	}
	switch {
	case !submitted.Commit.IsZero() && (submitted.Commit != s.repo.BaseRevision || branch.Tip == ""):
		revision, err := s.pushSubmission(ctx, submitted, options, isCutOff, &plan, &result)
		if submission.RecordSubmitOutcome(s.repo, options, err); err != nil {
			return result, err
		}
		// What the server has left to do overlaps the checkout and the release.
		var background sync.WaitGroup
		defer background.Wait()
		if err := s.followSubmit(ctx, submitted, revision, &background); err != nil {
			if err := push.ReportFailedUpdate(ctx, s.reporter, result.Revision, err); err != nil {
				return result, err
			}
		}
	case plan.HasUncommittedChange:
		return result, advice.Refuse(refusal.CodeUsage, "Your changes are not committed, so there is nothing to push.", commandline.CommitRemedy)
	default:
		if err := s.reportUncommittedFiles(ctx); err != nil {
			return result, err
		}
	}
	if result.Revision == "" {
		if err := s.planner.FinishEmptySubmit(ctx, submitted); err != nil {
			return result, err
		}
	}
	if isCutOff {
		result.Kept = append(result.Kept, locks...)
		return result, nil
	}
	return result, s.finishRelease(ctx, locks, plan, &result)
}

// reportUncommittedFiles follows a submit that had nothing to push.
func (s *submitter) reportUncommittedFiles(ctx context.Context) error {
	files := changeset.LocalFiles{}
	err := files.AddUncommitted(ctx, s.repo)
	if err == nil && len(files) > 0 {
		notice.NotifyInfo(s.reporter, fmt.Sprintf("Files with changes that are not committed: %d", len(files)), commandline.CommitRemedy)
	}
	return err
}

// readLocalWork returns the carries and the changes of branch. Without a carry, only the uncommitted changes
// of the files of locks affect a submit, so no other file is examined.
func (s *submitter) readLocalWork(ctx context.Context, branch api.Branch, locks []api.Lock) (localcarry.LocalCarries, error) {
	local, err := localcarry.ReadCarries(ctx, s.repo, s.server, s.store, branch, s.repo.Head)
	if err == nil {
		local.Changes, err = changeset.ListUnpushedFiles(ctx, s.repo)
	}
	switch {
	case err != nil:
		return local, err
	case len(local.Files) > 0:
		return local, local.Changes.AddUncommitted(ctx, s.repo)
	}
	return local, addLockedChanges(ctx, s.repo, local.Changes, locks)
}

// findUnsubmittedWork plans the submission of the commits after SharedBase, and sets s.repo.BaseRevision to that.
func (s *submitter) findUnsubmittedWork(
	ctx context.Context, branch api.Branch, locks []api.Lock, options commandline.SubmitOptions,
) (submission.Submission, error) {
	// A carry is pushed only to the private branch, so for a submit it is unpushed work.
	s.repo.BaseRevision = s.repo.SharedBase
	local, err := s.readLocalWork(ctx, branch, locks)
	if err == nil {
		local, err = s.planner.SplitAmendedCarries(ctx, local)
	}
	if err != nil {
		return submission.Submission{}, err
	}
	submitted, err := submission.PlanSubmission(ctx, s.repo, s.server, local, options)
	if refusal.IsObstructed(err) {
		return submitted, submitted.RefuseInseparableCarry()
	}
	return submitted, explainOfflineSubmit(err, options)
}

// verifyEmptySubmission plans again if the server's branch lacks s.repo.BaseRevision. The remote-tracking
// ref does not prove that it has s.repo.BaseRevision, since it can name a provisional push.
func (s *submitter) verifyEmptySubmission(ctx context.Context, empty submission.Submission, locks []api.Lock, options commandline.SubmitOptions, isCutOff bool) (submission.Submission, error) {
	branch, repo := empty.Local.Branch, s.repo
	if s.repo.BaseRevision.IsZero() || branch.Tip == "" || repo.TrackingTip.IsZero() || branch.Tip == repo.TrackingTip.String() {
		return empty, nil
	}
	if !isCutOff {
		// Only Resend may push what a restore or a lost provisional push has removed.
		missing, _, err := s.detector.FindMissingWork(ctx)
		if err != nil {
			return empty, explainOfflineSubmit(err, options)
		}
		s.repo.BaseRevision = empty.Commit // findMissingWork rewinds it after a restore.
		if slices.ContainsFunc(missing, func(work lostwork.MissingWork) bool { return work.Branch == branch.Name }) {
			return empty, nil
		}
		if _, err := branches.FetchBranch(ctx, s.repo, s.server, branch); err != nil {
			return empty, explainOfflineSubmit(err, options)
		}
		if _, err := history.FindBaseRevision(ctx, repo); err != nil {
			return empty, err
		}
		if repo.SharedBase != s.repo.BaseRevision {
			return s.findUnsubmittedWork(ctx, branch, locks, options)
		}
	}
	return empty, s.checkUnconfirmedBase(ctx, branch)
}

// checkUnconfirmedBase returns nil if the committed branch.Tip has s.repo.BaseRevision. Otherwise it refuses the submit if s.repo.BaseRevision has a
// commit that the user added to branch and this clone has not pushed, and else notifies the user. No refusal reaches the
// submitter of a commit that only another user's provisional push has, if that push diverges.
func (s *submitter) checkUnconfirmedBase(ctx context.Context, branch api.Branch) error {
	committedTip, err := oid.Parse(branch.Tip)
	if err != nil {
		return err
	}
	if _, err := s.repo.Objects.ReadCommit(committedTip); err != nil {
		if err := s.server.FetchCommits(ctx, nil, []oid.ID{committedTip}); err != nil {
			return err
		}
	}
	if isCommitted, err := s.repo.Ancestry.IsAncestor(s.repo.BaseRevision, committedTip); isCommitted || err != nil {
		return err
	}
	unconfirmed, err := guard.FindUnconfirmedCommit(ctx, s.repo, s.store, branch.Name, committedTip)
	if err != nil {
		return err
	}
	if !unconfirmed.IsZero() {
		return explain.RefuseUnconfirmedCommit(unconfirmed.String(), branch.Name)
	}
	notice.NotifyInfo(s.reporter, fmt.Sprintf("The replica cannot confirm that commit %.12s will stay on %s, since a provisional push may have added it.",
		s.repo.BaseRevision, explain.FormatName(branch.Name)))
	return nil
}

// pushSubmission checks, uploads and lands submitted.commit, and returns the revision that it became.
// It removes from plan the locks that must be kept, and describes the push in result.
func (s *submitter) pushSubmission(
	ctx context.Context, submitted submission.Submission, options commandline.SubmitOptions, isCutOff bool, plan *releasePlan, result *Result,
) (oid.ID, error) {
	branch := submitted.Local.Branch
	deleted, added, err := listDeletesAndCreates(s.repo, submitted.Commit)
	if err != nil {
		return oid.Zero, err
	}
	request := submitted.BuildPushRequest(plan.listPushOptions(options.Overwrite))
	if err := s.guard.RefuseRewrittenBranch(ctx, branch, isCutOff, request, options); err != nil {
		return oid.Zero, explainOfflineSubmit(err, options)
	}
	if err := guard.RefuseRemovedCommits(ctx, s.repo, s.server, branch, request.Commit, options); err != nil {
		return oid.Zero, explainOfflineSubmit(err, options)
	}
	if err := guard.RefuseUnmaterializedEdits(ctx, s.repo, options, nil, s.repo.Head); err != nil {
		return oid.Zero, err
	}
	if err := guard.RefuseUnpushedSubmodules(ctx, s.repo, submitted.Commit, options); err != nil {
		return oid.Zero, err
	}
	// A wider cone would hide the unmaterialized edits.
	if err := checkout.KeepNewDirectories(ctx, s.repo, s.repo.BaseRevision, added); err != nil {
		return oid.Zero, err
	}
	_ = checkout.KeepRespelledDirectories(ctx, s.repo, s.repo.BaseRevision, submitted.Commit) // After an error, "git causal download" can add them.
	if err := submission.RefuseUncommittedReplacements(ctx, s.repo, submitted.Local, options); err != nil {
		return oid.Zero, err
	}
	// The push repeats an upload that another replica may accept.
	if err := s.pusher.UploadObjects(ctx, submitted.Commit); err != nil && !connection.IsOffline(err) {
		return oid.Zero, err
	}
	if err := keepEditedLocks(ctx, s.repo, plan, submitted.Local.Tip); err != nil {
		return oid.Zero, err
	}
	// During a wait the user can edit the files again, so only the end of the submit can tell which locks to release.
	plan.IsInPush = plan.IsInPush && !options.Wait && s.pusher.UploadedCommit == submitted.Commit
	request = submitted.BuildPushRequest(plan.listPushOptions(options.Overwrite))
	if !isCutOff && branch.Tip == connection.FormatID(s.repo.BaseRevision) {
		request.KnownTip = s.repo.BaseRevision
	}
	revision, err := s.planner.LandSubmission(ctx, submitted, request, options)
	if err != nil {
		return oid.Zero, s.listUnpushableFiles(ctx, submitted, s.explainConflict(ctx, submitted, err))
	}
	result.Revision, result.Deleted, result.Added = revision.String(), deleted, added
	notice.NotifyInfo(s.reporter, submitted.DescribeCarries())
	return revision, nil
}

// registerBranchForSubmit is RegisterBranch, except that it returns only the name of a branch that it cannot register.
func (s *submitter) registerBranchForSubmit(ctx context.Context) (api.Branch, error) {
	branch, err := s.tracker.RegisterBranch(ctx)
	if api.GetCode(err) == api.CodeNoQuorum {
		s.pusher.ParentScope, err = push.FindParentScope(ctx, s.repo, s.server)
		return api.Branch{Name: s.repo.Branch}, err
	}
	// The first branch of a repository or of a scope can only be created by a push.
	if code := api.GetCode(err); code == api.CodeUnknownBranch || (code == api.CodeInvalid && s.repo.BaseRevision.IsZero()) {
		return api.Branch{Name: s.repo.Branch}, nil
	}
	return branch, err
}

// listDeletesAndCreates compares commit with the base revision, if there is one. It ignores letter case.
func listDeletesAndCreates(repo *gitrepo.Repository, commit oid.ID) (deleted, added []string, err error) {
	deleted, added = []string{}, []string{}
	if repo.BaseRevision.IsZero() {
		return deleted, added, nil
	}
	differences, err := repo.Trees.Diff(repo.BaseRevision, commit)
	for _, difference := range differences {
		if !difference.Old.IsAbsent() && !difference.New.IsAbsent() {
			continue
		}
		switch versions, err := repo.Trees.LookUpVersions(difference.New.Path, repo.BaseRevision, commit); {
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

func explainOfflineSubmit(err error, options commandline.SubmitOptions) error {
	if !connection.IsOffline(err) {
		return err
	}
	return advice.Refuse(api.GetCode(err), "You are offline, so nothing was pushed. Your commits and locks are kept.",
		"  "+err.Error(), advice.NewRemedy("Once you are connected", options.BuildCommand()))
}

// checkSubmission is CheckChanges without the unedited carried files that submitted omits.
func (s *submitter) checkSubmission(ctx context.Context, submitted submission.Submission) ([]filestate.FileReport, error) {
	reports, err := s.checker.CheckChanges(ctx)
	return slices.DeleteFunc(reports, func(report filestate.FileReport) bool {
		return report.Change != changeset.ChangeUncommitted && submitted.IsOmitted(filekey.FromPath(report.Path))
	}), err
}

// listUnpushableFiles adds the files to a refusal of the server, which Git relays
// only as text, and the one command that cures them all.
func (s *submitter) listUnpushableFiles(ctx context.Context, submitted submission.Submission, err error) error {
	result, isRefusal := errors.AsType[*api.Refusal](err)
	if !isRefusal || !submission.IsRefusedEdit(err) {
		return err
	}
	// The server's text is complete without these facts.
	reports, _ := s.checkSubmission(ctx, submitted)
	isUnpushed, _ := filestate.FindUnpushedFiles(ctx, s.repo, s.repo.Branch)
	var paths, unpushablePaths []string
	for _, report := range reports {
		// No lock makes a merge that discards an edit pushable, and --overwrite may have allowed it already.
		isOnlyDiscarding := report.DiscardsEdit && !report.IsUnpushableEdit() && lockset.IsOwnLock(s.server, report.Lock)
		if report.IsSafeToPush || isOnlyDiscarding || !isUnpushed[filekey.FromPath(report.Path)] {
			continue
		}
		file := &api.Refusal{Code: api.CodeNoLock, Path: report.Path, Message: explain.FormatName(report.Path) + " is not locked."}
		if report.IsUnpushableEdit() {
			file, unpushablePaths = report.RefuseUnpushableEdit(), append(unpushablePaths, report.Path)
		}
		result.Files, paths = append(result.Files, file), append(paths, report.Path)
	}
	if len(result.Files) > 0 {
		first := result.Files[0]
		result.Path, result.Lock, result.MissingRevision = first.Path, first.Lock, first.MissingRevision
	}
	if len(unpushablePaths) > 0 {
		// A rescue without paths examines the changes since the last carry, so it selects no file that came with a carry.
		if len(submitted.IsPublished) == 0 {
			unpushablePaths = nil
		}
		return refusal.AddCommonRemedy(err, advice.NewRemedy("Save the edits that cannot land", advice.Run("git causal rescue", unpushablePaths...)))
	}
	return refusal.AddCommonRemedy(err, advice.NewRemedy("Lock them all", advice.Run("git causal lock", paths...)))
}

// explainConflict tells conflicts in unmergeable files, which need a rescue,
// from those in text files.
func (s *submitter) explainConflict(ctx context.Context, submitted submission.Submission, err error) error {
	if !refusal.IsObstructed(err) {
		return err
	}
	reports, checkError := s.checkSubmission(ctx, submitted)
	return cmp.Or(checkError, locking.RefuseUnpushableEdits(reports, "Nothing was pushed."), refusal.ExplainError(err))
}

// followSubmit moves the branch to the revision that it became, with the withheld carries on
// top. If the working copy blocks that, the branch still gets submitted.commit as an ancestor.
func (s *submitter) followSubmit(
	ctx context.Context, submitted submission.Submission, revision oid.ID, background *sync.WaitGroup,
) error {
	target, withheld, err := s.planner.CarryWithheldFiles(ctx, submitted, revision)
	if err != nil {
		return err
	}
	notice.NotifyInfo(s.reporter, submission.DescribeWithheld(withheld))
	if len(withheld) == 0 && privatebranch.HasPrivateBranch(s.repo, submitted.Local) {
		background.Go(func() { _ = privatebranch.DropPrivateBranch(ctx, s.repo, s.server) }) // After a failure, a later command repeats it.
	}
	err = s.tracker.MoveBranchOnto(ctx, target, revision)
	if refusal.IsObstructed(err) && submitted.Commit != s.repo.Head && submitted.Commit != revision {
		// The submit has landed a copy without the withheld carries. A later submit would refuse the originals.
		if copied, _, err := s.planner.CarryWithheldFiles(ctx, submitted, submitted.Commit); err == nil {
			_ = s.tracker.MoveBranchOnto(ctx, copied, submitted.Commit) // The first error is reported below.
		}
	}
	if err == nil && len(withheld) > 0 {
		// The locks are held already, and the next sync pushes the carry again if this fails.
		_ = s.manager.PushPrivateBranch(ctx, submitted.Local.Branch.Scope, target, revision)
	}
	if refusal.IsUnmerged(err) {
		notice.NotifyInfo(s.reporter, "The working copy was not updated, because it has unresolved conflicts.")
		return nil
	}
	if blocked, ok := errors.AsType[*checkout.BlockedError](err); ok {
		notice.NotifyInfo(s.reporter, "The working copy was not updated, because the branch has newer changes to files that you are editing: "+
			refusal.SummarizePaths(blocked.Paths)+".")
		return nil
	}
	return err
}
