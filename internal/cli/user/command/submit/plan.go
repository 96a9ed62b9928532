package submit

import (
	"context"
	"fmt"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/guard"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localcarry"
	"causal.example/causal/internal/cli/user/lockledger"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/lostwork"
	"causal.example/causal/internal/cli/user/notice"
	submitplan "causal.example/causal/internal/cli/user/plan/submit"
	"causal.example/causal/internal/cli/user/push"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/submission"
	"causal.example/causal/internal/git/oid"
)

// submitPlan is what a submit has decided about the committed work, before it uploads anything.
type submitPlan struct {
	action    submitplan.Action
	submitted submission.Submission
	release   releasePlan
	// locks are the user's in the branch's scope, and waiters are their queues.
	locks   []api.Lock
	waiters lockledger.Waiters
	// isCutOff reports a replica without a majority, which still takes a push of mergeable files.
	isCutOff bool
	// deleted and added are the paths that the push removes and creates.
	deleted, added []string
}

// planSubmit reads the server and the branch, and makes every refusal that the client decides. It changes no working
// file and publishes nothing, but it registers a new branch, and splits a carry that the user has amended.
func (s *submitter) planSubmit(ctx context.Context, options commandline.SubmitOptions) (submitPlan, error) {
	own, err := s.reconciler.Connect(ctx)
	plan := submitPlan{isCutOff: api.GetCode(err) == api.CodeNoQuorum, deleted: []string{}, added: []string{}}
	if err != nil && !plan.isCutOff {
		return plan, explainOfflineSubmit(err, options)
	}
	branch, err := s.registerBranchForSubmit(ctx)
	if err != nil {
		return plan, explainOfflineSubmit(err, options)
	}
	plan.locks = slices.DeleteFunc(own.Locks, func(lock api.Lock) bool { return lock.Scope != branch.Scope })
	plan.waiters = own.Waiters.SelectLocks(plan.locks)
	plan.submitted, err = s.findUnsubmittedWork(ctx, branch, plan.locks, options)
	if err == nil && plan.submitted.Commit == s.repo.BaseRevision {
		plan.submitted, err = s.verifyEmptySubmission(ctx, plan.submitted, plan.locks, options, plan.isCutOff)
	}
	if err == nil {
		plan.release, err = s.planRelease(ctx, plan.locks, plan.submitted, options.KeepLocks || plan.isCutOff)
	}
	if err != nil {
		return plan, err
	}
	switch plan.action = submitplan.ChooseAction(plan.submitted.Commit, s.repo.BaseRevision, branch.Tip != "", plan.release.Release); plan.action {
	case submitplan.ActionAskForCommit:
		err = advice.Refuse(refusal.CodeUsage, "Your changes are not committed, so there is nothing to push.", commandline.CommitRemedy)
	case submitplan.ActionPush:
		if plan.deleted, plan.added, err = listDeletesAndCreates(s.repo, plan.submitted.Commit); err == nil {
			err = explainOfflineSubmit(s.refuseUnsafePush(ctx, plan, options), options)
		}
		if err != nil {
			submission.RecordSubmitOutcome(s.repo, options, err)
		}
	case submitplan.ActionNone:
	}
	return plan, err
}

// refuseUnsafePush precedes any change of the sparse checkout, because a wider cone would hide the unmaterialized edits.
func (s *submitter) refuseUnsafePush(ctx context.Context, plan submitPlan, options commandline.SubmitOptions) error {
	submitted, branch := plan.submitted, plan.submitted.Local.Branch
	request := submitted.BuildPushRequest(plan.release.listPushOptions(options.Overwrite))
	if err := s.guard.RefuseRewrittenBranch(ctx, branch, plan.isCutOff, request, options); err != nil {
		return err
	}
	if err := guard.RefuseRemovedCommits(ctx, s.repo, s.server, branch, request.Commit, options); err != nil {
		return err
	}
	if err := guard.RefuseUnmaterializedEdits(ctx, s.repo, options, nil, s.repo.Head); err != nil {
		return err
	}
	if err := guard.RefuseUnpushedSubmodules(ctx, s.repo, submitted.Commit, options); err != nil {
		return err
	}
	if err := submission.RefuseUncommittedReplacements(ctx, s.repo, submitted.Local, options); err != nil {
		return err
	}
	return guard.RefuseIdentityChanges(ctx, s.repo, submitted.Commit, options)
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
		if local.IsMoved, err = local.FindMovedDeletes(ctx, s.repo, s.repo.SharedBase, true); err != nil {
			return local, err
		}
		return local, local.Changes.AddUncommitted(ctx, s.repo)
	}
	return local, lockset.AddLockedChanges(ctx, s.repo, local.Changes, locks)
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
	if checkout.IsObstructed(err) {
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
