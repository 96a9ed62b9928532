package submit

import (
	"context"
	"slices"
	"strconv"
	"strings"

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
	"causal.example/causal/internal/cli/user/push"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/submission"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// releasePlan says which locks a submit releases.
type releasePlan struct {
	// locks are those of the files that unpushed commits change, and that have
	// no uncommitted or stashed changes.
	locks []api.Lock
	// isInPush reports that the push itself can release them: it releases every
	// file that it changes.
	isInPush bool
	// hasUncommitted reports uncommitted changes to a locked file.
	hasUncommitted bool
	// uncommittedCount counts the files with uncommitted changes, locked or not.
	uncommittedCount int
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
	plan := releasePlan{isInPush: !keepsLocks && !mayCarryHeldFile && len(stashed) == 0}
	for _, file := range files {
		if file.Change == changeset.ChangeUncommitted {
			plan.uncommittedCount++
		}
	}
	for _, lock := range locks {
		keys := sliceutil.MapSlice(lockset.ListLockedPaths(lock), filekey.FromPath)
		isPublished := slices.ContainsFunc(keys, func(key filekey.Key) bool {
			return !submitted.IsOmitted(key) && (files[key].Change == changeset.ChangeUnpushed || isPushed[key] || submitted.IsPublished[key])
		})
		switch {
		case lockset.IsHeldElsewhere(s.server, &lock):
		case lockset.HasUncommittedChange(files, lock):
			plan.isInPush, plan.hasUncommitted = false, true
		case stashed[lock.ID].Commands == nil && !keepsLocks && isPublished:
			plan.locks = append(plan.locks, lock)
		}
	}
	plan.isSaved = checkout.TrackSaves(s.repo, sliceutil.MapSlice(lockset.ExpandLocks(plan.locks), lockset.GetLockPath))
	return plan, s.keepLocksOfOtherBranches(ctx, &plan)
}

// keepEditedLocks removes from plan the locks of the files that were saved, stashed or committed
// during a transfer. plannedHead is the commit that the command has last seen as HEAD.
func keepEditedLocks(ctx context.Context, repo *gitrepo.Repository, plan *releasePlan, plannedHead oid.ID) error {
	if len(plan.locks) == 0 {
		return nil
	}
	edited := changeset.LocalFiles{}
	if err := edited.AddUncommitted(ctx, repo); err != nil {
		return err
	}
	stashed, err := filestate.FindStashedEdits(ctx, repo, plan.locks)
	if err != nil {
		return err
	}
	tip, err := repo.ResolveCommit(ctx, api.BranchRefPrefix+repo.Branch)
	if err != nil {
		return err
	}
	committedPaths, err := repo.ListDifferentPaths(ctx, plannedHead, tip)
	isCommitted := pathspec.MatchFiles(committedPaths)
	plan.locks = slices.DeleteFunc(plan.locks, func(lock api.Lock) bool {
		isEdited := lockset.HasUncommittedChange(edited, lock) || stashed[lock.ID].Commands != nil || slices.ContainsFunc(lockset.ListLockedPaths(lock), isCommitted)
		if isEdited {
			plan.isInPush = false
			plan.notices = append(plan.notices, explain.FormatName(lock.Path)+" was changed during the submit, so you keep its lock.")
		}
		return isEdited
	})
	return err
}

// keepLocksOfOtherBranches removes from plan the locks of the files that another local branch has edited too.
func (s *submitter) keepLocksOfOtherBranches(ctx context.Context, plan *releasePlan) error {
	branches, err := s.checker.FindBranchesWithEdits(ctx, plan.locks, func(ctx context.Context, edit filestate.BranchEdit) (bool, error) {
		return filestate.IsDivergentEdit(ctx, s.repo, edit)
	})
	for _, lock := range plan.locks {
		if branch := branches[filekey.FromPath(lock.Path)]; branch != "" {
			plan.isInPush = false
			plan.notices = append(plan.notices,
				"Your branch "+explain.FormatName(branch)+" has another unpushed edit of "+
					explain.FormatName(lock.Path)+", so you keep its lock.",
				advice.NewRemedy("If you still need that edit, continue there", advice.Run("git switch", branch), advice.Run("git causal status")),
			)
		}
	}
	plan.locks = slices.DeleteFunc(plan.locks, func(lock api.Lock) bool {
		return branches[filekey.FromPath(lock.Path)] != ""
	})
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
	if p.isInPush {
		options = append(options, api.PushOptionUnlock)
	}
	if overwrites {
		options = append(options, api.PushOptionOverwrite)
	}
	return options
}

// pushRelease is the server's report of a push's releases. version is 0 if there was none.
type pushRelease struct {
	lockCount, version uint64
}

func parsePushRelease(messages []string) (release pushRelease) {
	for _, message := range messages {
		// A malformed number gives 0.
		if text, isCount := strings.CutPrefix(message, api.ReleasedPrefix); isCount {
			release.lockCount, _ = strconv.ParseUint(text, 10, 64)
		} else if text, isVersion := strings.CutPrefix(message, api.VersionPrefix); isVersion {
			release.version, _ = strconv.ParseUint(text, 10, 64)
		}
	}
	return release
}

// releasePlanned sends no request if the push has released exactly as many locks as plan has.
func (s *submitter) releasePlanned(ctx context.Context, plan releasePlan) error {
	release := parsePushRelease(s.server.ReleaseMessages)
	s.server.ReleaseMessages = nil
	if !plan.isInPush || release.version == 0 || release.lockCount != uint64(len(plan.locks)) {
		return s.reconciler.ReleaseOwnLocks(ctx, plan.locks)
	}
	return s.store.UpdateLedger(func(ledger *localstate.Ledger) {
		ledger.SeenVersion = release.version
		for _, lock := range plan.locks {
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
	if !plan.isInPush {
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
	case err == nil || plan.isInPush:
		result.Released = append(result.Released, plan.locks...)
	case connection.IsOffline(err):
		result.Queued = append(result.Queued, plan.locks...)
	default:
		plan.locks = nil // The release is not confirmed, so the locks count as kept.
	}
	notice.NotifyInfo(s.reporter, plan.notices)
	isReleased := map[string]bool{}
	for _, lock := range plan.locks {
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
	if err := edited.AddUncommitted(ctx, s.repo); err != nil {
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
