package artist

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/filekey"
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
}

func (s *Session) planRelease(
	ctx context.Context, locks []api.Lock, submitted submission, keepsLocks bool,
) (releasePlan, error) {
	files := submitted.local.changes
	isPushed, err := s.findPushedFiles(ctx, locks, files)
	if err != nil {
		return releasePlan{}, err
	}
	mayCarryHeldFile, err := s.refuseEditsHeldElsewhere(ctx, locks, files)
	if err != nil {
		return releasePlan{}, err
	}
	stashed, err := s.findStashedEdits(ctx, locks)
	if err != nil {
		return releasePlan{}, err
	}
	plan := releasePlan{isInPush: !keepsLocks && !mayCarryHeldFile && len(stashed) == 0}
	for _, file := range files {
		if file.change == ChangeUncommitted {
			plan.uncommittedCount++
		}
	}
	for _, lock := range locks {
		key := filekey.FromPath(lock.Path)
		switch change := files.getChange(lock.Path); {
		case s.isHeldElsewhere(&lock):
		case change == ChangeUncommitted:
			plan.isInPush, plan.hasUncommitted = false, true
		case stashed[lock.ID] != "":
		case submitted.isOmitted(key):
		case !keepsLocks && (change == ChangeUnpushed || isPushed[key] || submitted.isPublished[key]):
			plan.locks = append(plan.locks, lock)
		}
	}
	return plan, nil
}

// findPushedFiles returns the files that unpushed commits change, unless changes has all of
// locks already. Otherwise a merge may have an edit and its revert on its other side.
func (s *Session) findPushedFiles(
	ctx context.Context, locks []api.Lock, changes localFiles,
) (map[filekey.Key]bool, error) {
	if !slices.ContainsFunc(locks, func(lock api.Lock) bool { return changes.getChange(lock.Path) == ChangeNone }) {
		return map[filekey.Key]bool{}, nil
	}
	return s.findUnpushedFiles(ctx, s.workingCopy.Branch)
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

// finishRelease releases the planned locks, and sorts locks into result. The
// push may have released them already, which makes the request change nothing.
func (s *Session) finishRelease(ctx context.Context, locks []api.Lock, plan releasePlan, result *SubmitResult) error {
	switch err := s.releaseOwnLocks(ctx, plan.locks); {
	case err != nil && !isOffline(err):
		return err
	case err != nil && !plan.isInPush:
		result.Queued = append(result.Queued, plan.locks...)
	default:
		result.Released = append(result.Released, plan.locks...)
	}
	isReleased := map[string]bool{}
	for _, lock := range plan.locks {
		isReleased[lock.ID] = true
	}
	result.Kept = append(result.Kept, slices.DeleteFunc(locks, func(lock api.Lock) bool { return isReleased[lock.ID] })...)
	return nil
}
