// Package submit is "git causal submit".
package submit

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filemode"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/guard"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/locking"
	"causal.example/causal/internal/cli/user/lockledger"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/lostwork"
	"causal.example/causal/internal/cli/user/notice"
	submitplan "causal.example/causal/internal/cli/user/plan/submit"
	"causal.example/causal/internal/cli/user/privatebranch"
	"causal.example/causal/internal/cli/user/push"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/submission"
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

// Submit pushes the current branch and releases the locks of the pushed files, except those that still have uncommitted
// changes. It plans and applies twice: the commit needs no server, so it is kept if the push is impossible or refused.
func (s *submitter) Submit(ctx context.Context, options commandline.SubmitOptions) (Result, error) {
	defer s.server.Early.Discard()
	// planSubmit reports an unreadable ledger, after the commit.
	if ledger, err := s.store.ReadLedger(); err == nil && s.repo.Branch != "" {
		s.server.Early.StartOwnLocks(ctx, s.server.Credentials.GetAccountName(), connection.KnownLocks{Ledger: ledger, LFSLocks: lockset.ReadLFSLocks(s.repo, s.server)})
		s.server.Early.StartBranch(ctx, s.repo.Branch)
	}
	commit, err := s.planCommit(ctx, options)
	if err == nil && options.Message != "" {
		err = s.applyCommit(ctx, commit, options.Message)
	}
	if err != nil {
		return Result{}, err
	}
	plan, err := s.planSubmit(ctx, options)
	if err != nil {
		return Result{}, err
	}
	return s.applySubmit(ctx, plan, options)
}

// applySubmit refuses nothing but what the server refuses.
func (s *submitter) applySubmit(ctx context.Context, plan submitPlan, options commandline.SubmitOptions) (result Result, err error) {
	result = Result{
		Branch: s.repo.Branch, Deleted: plan.deleted, Added: plan.added, Waiters: plan.waiters,
		Released: []api.Lock{}, Queued: []api.Lock{}, Kept: []api.Lock{},
	}
	// What the server has left to do overlaps the checkout and the release.
	var background sync.WaitGroup
	defer background.Wait()
	if plan.action == submitplan.ActionPush {
		revision, pushError := s.pushSubmission(ctx, &plan, options)
		if submission.RecordSubmitOutcome(s.repo, options, pushError); pushError != nil {
			return result, pushError
		}
		result.Revision = revision.String()
		err = push.ReportFailedUpdate(ctx, s.reporter, result.Revision, s.followSubmit(ctx, plan.submitted, revision, &background))
	} else if err = s.reportUncommittedFiles(ctx); err == nil {
		err = s.planner.FinishEmptySubmit(ctx, plan.submitted)
	}
	if err != nil || plan.isCutOff {
		result.Kept = append(result.Kept, plan.locks...)
		return result, err
	}
	return result, s.finishRelease(ctx, plan.locks, plan.release, &result)
}

// pushSubmission uploads and lands plan.submitted.Commit, and returns the revision that it became.
// It removes from plan.release the locks of the files that the user has edited meanwhile.
func (s *submitter) pushSubmission(ctx context.Context, plan *submitPlan, options commandline.SubmitOptions) (oid.ID, error) {
	submitted, release := plan.submitted, &plan.release
	if err := checkout.KeepNewDirectories(ctx, s.repo, s.repo.BaseRevision, plan.added); err != nil {
		return oid.Zero, err
	}
	_ = checkout.KeepRespelledDirectories(ctx, s.repo, s.repo.BaseRevision, submitted.Commit) // After an error, "git causal download" can add them.
	s.repo.Index.Preload()                                                                    // The checkout of a merge, and the read-only mode of a released file, edit the index again.
	// The push repeats an upload that another replica may accept.
	if err := s.pusher.UploadObjects(ctx, submitted.Commit); err != nil && !connection.IsOffline(err) {
		return oid.Zero, err
	}
	if err := keepEditedLocks(ctx, s.repo, release, submitted.Local.Tip); err != nil {
		return oid.Zero, err
	}
	// During a wait the user can edit the files again, so only the end of the submit can tell which locks to release.
	release.IsInPush = release.IsInPush && !options.Wait && s.pusher.UploadedCommit == submitted.Commit
	request := submitted.BuildPushRequest(release.listPushOptions(options.Overwrite))
	if !plan.isCutOff && submitted.Local.Branch.Tip == connection.FormatID(s.repo.BaseRevision) {
		request.KnownTip = s.repo.BaseRevision
	}
	if release.IsInPush { // A later release must not wait for the modes.
		request.StartOverlappedWork = func() func(isAccepted bool) {
			return filemode.StartEarlyCorrection(ctx, s.repo, sliceutil.MapSlice(release.Locks, lockset.GetLockPath), submitted.Commit)
		}
	}
	revision, err := s.planner.LandSubmission(ctx, submitted, request, options)
	if err != nil {
		return oid.Zero, s.listUnpushableFiles(ctx, submitted, s.explainConflict(ctx, submitted, err))
	}
	notice.NotifyInfo(s.reporter, submitted.DescribeCarries())
	return revision, nil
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
	if checkout.IsObstructed(err) && submitted.Commit != s.repo.Head && submitted.Commit != revision {
		// The submit has landed a copy without the withheld carries. A later submit would refuse the originals.
		if copied, _, err := s.planner.CarryWithheldFiles(ctx, submitted, submitted.Commit); err == nil {
			_ = s.tracker.MoveBranchOnto(ctx, copied, submitted.Commit) // The first error is reported below.
		}
	}
	if err == nil && len(withheld) > 0 {
		// The locks are held already, and the next sync pushes the carry again if this fails.
		_ = s.manager.PushPrivateBranch(ctx, submitted.Local.Branch.Scope, target, revision)
	}
	if checkout.IsUnmerged(err) {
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
