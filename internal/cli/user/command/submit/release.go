package submit

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/pathspec"
	submitplan "causal.example/causal/internal/cli/user/plan/submit"
	"causal.example/causal/internal/cli/user/push"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/submission"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// releasePlan is a submitplan.Release with what the command must report and watch.
type releasePlan struct {
	submitplan.Release
	// notices say why the submit keeps the lock of a pushed file.
	notices advice.Message
	// isSaved reports whether the file of one of locks has been written since the plan was made.
	isSaved func(path string) bool
}

func (s *submitter) planRelease(
	ctx context.Context, locks []api.Lock, submitted submission.Submission, keepsLocks bool,
) (releasePlan, error) {
	files := submitted.Local.Changes
	isPushed, err := findPushedFiles(ctx, s.repo, locks, files)
	if err != nil {
		return releasePlan{}, err
	}
	mayCarryHeldFile, err := s.guard.RefuseEditsHeldElsewhere(ctx, locks, files)
	if err != nil {
		return releasePlan{}, err
	}
	stashed, err := filestate.FindStashedEdits(ctx, s.repo, locks)
	if err != nil {
		return releasePlan{}, err
	}
	candidates := sliceutil.MapSlice(locks, func(lock api.Lock) submitplan.Candidate {
		keys := sliceutil.MapSlice(lockset.ListLockedPaths(lock), filekey.FromPath)
		return submitplan.Candidate{
			Lock: lock, IsHeldElsewhere: lockset.IsHeldElsewhere(s.server, &lock),
			HasUncommittedChange: lockset.HasUncommittedChange(files, lock), HasStashedEdit: stashed[lock.ID].Commands != nil,
			IsPublished: slices.ContainsFunc(keys, func(key filekey.Key) bool {
				return !submitted.IsOmitted(key) && (files[key].Change == changeset.ChangeUnpushed || isPushed[key] || submitted.IsPublished[key])
			}),
		}
	})
	plan := releasePlan{Release: submitplan.DecideRelease(candidates, keepsLocks, mayCarryHeldFile)}
	plan.isSaved = checkout.TrackSaves(s.repo, sliceutil.MapSlice(lockset.ExpandLocks(plan.Locks), lockset.GetLockPath))
	return plan, s.keepLocksOfOtherBranches(ctx, &plan)
}

// keepEditedLocks removes from plan the locks of the files that were saved, stashed or committed
// during a transfer. plannedHead is the commit that the command has last seen as HEAD.
func keepEditedLocks(ctx context.Context, repo *gitrepo.Repository, plan *releasePlan, plannedHead oid.ID) error {
	if len(plan.Locks) == 0 {
		return nil
	}
	edited := changeset.LocalFiles{}
	if err := lockset.AddLockedChanges(ctx, repo, edited, plan.Locks); err != nil {
		return err
	}
	stashed, err := filestate.FindStashedEdits(ctx, repo, plan.Locks)
	if err != nil {
		return err
	}
	tip, err := repo.ResolveCommit(ctx, api.BranchRefPrefix+repo.Branch)
	if err != nil {
		return err
	}
	committedPaths, err := repo.Trees.ListDifferentPaths(plannedHead, tip)
	isCommitted := pathspec.MatchFiles(committedPaths)
	for _, lock := range plan.Keep(func(lock api.Lock) bool {
		return lockset.HasUncommittedChange(edited, lock) || stashed[lock.ID].Commands != nil || slices.ContainsFunc(lockset.ListLockedPaths(lock), isCommitted)
	}) {
		plan.notices = append(plan.notices, explain.FormatName(lock.Path)+" was changed during the submit, so you keep its lock.")
	}
	return err
}

// keepLocksOfOtherBranches removes from plan the locks of the files that another local branch has edited too.
func (s *submitter) keepLocksOfOtherBranches(ctx context.Context, plan *releasePlan) error {
	branches, err := s.checker.FindBranchesWithEdits(ctx, plan.Locks, func(ctx context.Context, edit filestate.BranchEdit) (bool, error) {
		return filestate.IsDivergentEdit(ctx, s.repo, edit)
	})
	for _, lock := range plan.Keep(func(lock api.Lock) bool { return branches[filekey.FromPath(lock.Path)] != "" }) {
		branch := branches[filekey.FromPath(lock.Path)]
		plan.notices = append(plan.notices,
			"Your branch "+explain.FormatName(branch)+" has another unpushed edit of "+explain.FormatName(lock.Path)+", so you keep its lock.",
			advice.NewRemedy("If you still need that edit, continue there", advice.Run("git switch", branch), advice.Run("git causal status")))
	}
	return err
}

// findPushedFiles returns the files that unpushed commits change, unless changes has all of
// locks already. Otherwise a merge may have an edit and its revert on its other side.
func findPushedFiles(
	ctx context.Context, repo *gitrepo.Repository, locks []api.Lock, changes changeset.LocalFiles,
) (map[filekey.Key]bool, error) {
	if !slices.ContainsFunc(locks, func(lock api.Lock) bool { return changes.GetChange(lock.Path) == changeset.ChangeNone }) {
		return map[filekey.Key]bool{}, nil
	}
	return filestate.FindUnpushedFiles(ctx, repo, repo.Branch)
}

func (p releasePlan) listPushOptions(overwrites bool) []string {
	var options []string
	if p.IsInPush {
		options = append(options, api.PushOptionUnlock)
	}
	if overwrites {
		options = append(options, api.PushOptionOverwrite)
	}
	return options
}

// releasePlanned sends no request if the push has released exactly as many locks as plan has.
func (s *submitter) releasePlanned(ctx context.Context, plan releasePlan) error {
	version := plan.FindReleasedVersion(s.pusher.ReleaseMessages)
	if version == 0 {
		return s.reconciler.ReleaseOwnLocks(ctx, plan.Locks)
	}
	return s.store.UpdateLedger(func(ledger *localstate.Ledger) {
		ledger.SeenVersion = version
		for _, lock := range plan.Locks {
			delete(ledger.Held, lock.ID)
		}
	})
}

// finishRelease releases the planned locks, and sorts locks into result.
func (s *submitter) finishRelease(ctx context.Context, locks []api.Lock, plan releasePlan, result *Result) error {
	reportFailure := func(err error) error {
		if result.Revision == "" {
			return err
		}
		return push.ReportFailedUpdate(ctx, s.reporter, result.Revision, err)
	}
	var err error
	if !plan.IsInPush {
		err = keepEditedLocks(ctx, s.repo, &plan, s.repo.Head)
	}
	if err == nil {
		err = s.releasePlanned(ctx, plan)
	}
	if !connection.IsOffline(err) {
		if err := reportFailure(err); err != nil {
			return err
		}
	}
	switch {
	case err == nil || plan.IsInPush:
		result.Released = append(result.Released, plan.Locks...)
	case connection.IsOffline(err):
		result.Queued = append(result.Queued, plan.Locks...)
	default:
		plan.Locks = nil // The release is not confirmed, so the locks count as kept.
	}
	notice.NotifyInfo(s.reporter, plan.notices)
	isReleased := map[string]bool{}
	for _, lock := range plan.Locks {
		isReleased[lock.ID] = true
	}
	result.Kept = append(result.Kept, slices.DeleteFunc(locks, func(lock api.Lock) bool { return isReleased[lock.ID] })...)
	return reportFailure(s.relockSavedFiles(ctx, plan, result))
}

// relockSavedFiles locks the files again that were saved during the request that released them. A refusal is only a notice.
func (s *submitter) relockSavedFiles(ctx context.Context, plan releasePlan, result *Result) error {
	saved := slices.DeleteFunc(slices.Clone(result.Released), func(lock api.Lock) bool {
		return !slices.ContainsFunc(lockset.ListLockedPaths(lock), plan.isSaved)
	})
	if len(saved) == 0 {
		return nil
	}
	edited := changeset.LocalFiles{}
	if err := lockset.AddLockedChanges(ctx, s.repo, edited, saved); err != nil {
		return err
	}
	for _, released := range saved {
		if !lockset.HasUncommittedChange(edited, released) {
			continue
		}
		request := api.LockRequest{Branch: result.Branch, BaseRevision: result.Revision, Paths: []string{api.EncodePath(released.Path)}}
		locks, err := s.locker.RequestLocks(ctx, request)
		if err != nil {
			notice.NotifyInfo(s.reporter, explain.FormatName(released.Path)+" was changed during the submit, and could not be locked again.", err.Error())
			continue
		}
		notice.NotifyInfo(s.reporter, explain.FormatName(released.Path)+" was changed during the submit, so it is locked again.")
		result.Released = slices.DeleteFunc(result.Released, func(lock api.Lock) bool { return lock.ID == released.ID })
		result.Kept = append(result.Kept, locks...)
	}
	return nil
}
