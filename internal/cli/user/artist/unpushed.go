package artist

import (
	"context"
	"maps"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// clockTolerance is how far the clone's clock may be behind the server's.
const clockTolerance = time.Hour

// unpushedEdits are the edits of one local branch that the server does not have.
type unpushedEdits struct {
	changes     localFiles
	isCommitted map[filekey.Key]bool
	// submitCommand submits that branch from the current directory.
	submitCommand string
	// pathPrefix leads from the directory of submitCommand to the root.
	pathPrefix string
}

// getCure returns the command that pushes the edit of path, or "" if it has none.
func (e unpushedEdits) getCure(path string) string {
	switch change := e.changes.getChange(path); {
	case change == ChangeUncommitted:
		return e.submitCommand + ` -m "Describe the change" ` + explain.QuotePaths(e.pathPrefix+path)
	case change == ChangeUnpushed || e.isCommitted[filekey.FromPath(path)]:
		return e.submitCommand
	}
	return ""
}

// lockedEdits maps the id of a lock to the advice that pushes its file's unpushed edit.
type lockedEdits map[string]string

// findLockedEdits looks at the current branch, the one on which each lock was
// taken, those with unpushed or later commits, and the stash.
func (s *Session) findLockedEdits(ctx context.Context, locks []api.Lock) (lockedEdits, error) {
	if len(locks) == 0 {
		return lockedEdits{}, nil
	}
	edits, err := s.findStashedEdits(ctx, locks)
	if err != nil {
		return nil, err
	}
	recentTips, err := s.listBranchesChangedUnder(ctx, locks)
	if err != nil {
		return nil, err
	}
	branches := slices.Collect(maps.Keys(recentTips))
	for _, lock := range locks {
		branches = append(branches, lock.Branch)
	}
	slices.Sort(branches)
	branches = slices.Compact(branches)
	branches = slices.DeleteFunc(branches, func(branch string) bool { return branch == s.repo.Branch })
	// The current branch is last, so that its advice replaces any other.
	for _, branch := range append(branches, s.repo.Branch) {
		if err := s.addBranchEdits(ctx, branch, recentTips[branch], locks, edits); err != nil {
			return nil, err
		}
	}
	return edits, nil
}

// listBranchesChangedUnder returns the tips of the local branches with unpushed commits, or committed to since the oldest of locks was taken.
func (s *Session) listBranchesChangedUnder(ctx context.Context, locks []api.Lock) (map[string]oid.ID, error) {
	oldest := slices.MinFunc(locks, func(left, right api.Lock) int { return left.LockedAt.Compare(right.LockedAt) })
	return snapshot.ListActiveBranches(ctx, s.repo, oldest.LockedAt.Add(-clockTolerance))
}

// addBranchEdits adds the unpushed edits of branch. recentTip is its tip, or zero if listBranchesChangedUnder omits it.
func (s *Session) addBranchEdits(
	ctx context.Context, branch string, recentTip oid.ID, locks []api.Lock, edits lockedEdits,
) error {
	unpushed, err := s.findUnpushedEdits(ctx, branch)
	if err != nil {
		return err
	}
	if err := s.removeCarriedFiles(ctx, branch, &unpushed); err != nil {
		return err
	}
	// On an unrelated branch, an edit that has landed or has been superseded does not count.
	canLand := map[string]bool{}
	if branch != s.repo.Branch && !recentTip.IsZero() && !s.base.IsZero() && !chain.IsRescueBranch(branch) {
		branchEdits, err := s.listEditsOfBranch(ctx, s.base, branch, recentTip, locks)
		if err != nil {
			return err
		}
		for _, edit := range branchEdits {
			canLand[edit.path] = edit.isBasedOn(edit.current)
		}
	}
	// The asset is last, so that its advice replaces that of a sidecar. A submit of its path includes the sidecars.
	for _, lock := range slices.Backward(expandLocks(locks)) {
		command := unpushed.getCure(lock.Path)
		isEdited := command != "" && (branch == lock.Branch || branch == s.repo.Branch || canLand[lock.Path])
		if isEdited {
			edits[lock.ID] = "Push them and release the lock:  " + command
		}
	}
	return nil
}

func (s *Session) refuseLockedEdits(locks []api.Lock, edits lockedEdits) error {
	var refusals []*api.Refusal
	for _, lock := range locks {
		if advice, isEdited := edits[lock.ID]; isEdited {
			refusal := refuse(CodeLocalEdits,
				explain.FormatName(lock.Path)+" has unpushed edits, which could not land once someone else edits it.",
				advice, "Or release it anyway:  git causal unlock --force "+explain.QuotePaths(s.repo.GetRelativePath(lock.Path)))
			refusal.Path = lock.Path
			refusals = append(refusals, refusal)
		}
	}
	combined := explain.CombineFiles(refusals, "Nothing was unlocked.")
	if len(refusals) > explain.MaxListedFiles {
		paths := mapSlice(refusals, func(refusal *api.Refusal) string { return s.repo.GetRelativePath(refusal.Path) })
		combined.Message += "\nPush this branch's edits:  git causal submit -m \"Describe the change\" " + explain.QuotePaths(paths...) +
			"\nOr release them all anyway:  git causal unlock --force " + explain.QuotePaths(paths...)
	}
	return combined
}

// findUnpushedEdits includes the uncommitted changes of the worktree, if any, that is on branch.
func (s *Session) findUnpushedEdits(ctx context.Context, branch string) (edits unpushedEdits, err error) {
	if edits.isCommitted, err = s.findUnpushedFiles(ctx, branch); err != nil {
		return edits, err
	}
	if branch == s.repo.Branch {
		edits.submitCommand, edits.pathPrefix = "git causal submit", s.repo.GetRelativePath("")
		edits.changes, err = s.scanChanges(ctx)
		return edits, err
	}
	worktree, err := s.repo.OpenWorktree(ctx, branch)
	if worktree == nil {
		edits.submitCommand = "git switch " + explain.QuotePaths(branch) + " && git causal submit"
		return edits, err
	}
	defer worktree.Close()
	edits.submitCommand, edits.changes = "git -C "+explain.QuotePaths(worktree.Root)+" causal submit", localFiles{}
	return edits, edits.changes.addUncommitted(ctx, worktree)
}

// findUnpushedFiles returns the files that the unpushed commits of a local branch change.
func (s *Session) findUnpushedFiles(ctx context.Context, branch string) (map[filekey.Key]bool, error) {
	isUnpushed := map[filekey.Key]bool{}
	if branch == "" || (branch == s.repo.Branch && s.repo.Head == s.base) {
		return isUnpushed, nil
	}
	paths, err := history.ListUnpushedPaths(ctx, s.repo, branch)
	for _, path := range paths {
		isUnpushed[filekey.FromPath(path)] = true
	}
	return isUnpushed, err
}
