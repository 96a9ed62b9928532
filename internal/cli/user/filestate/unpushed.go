package filestate

import (
	"context"
	"maps"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/pushcheck"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localcarry"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// clockTolerance is how far the clone's clock may be behind the server's.
const clockTolerance = time.Hour

// LockedEdits maps the id of a lock to the advice that pushes its file's unpushed edit.
type LockedEdits map[string]api.Remedy

// FindLockedEdits looks at the current branch, the one on which each lock was
// taken, those with unpushed or later commits, and the stash.
func (c *Checker) FindLockedEdits(ctx context.Context, locks []api.Lock) (LockedEdits, error) {
	if len(locks) == 0 {
		return LockedEdits{}, nil
	}
	edits, err := FindStashedEdits(ctx, c.repo, locks)
	if err != nil {
		return nil, err
	}
	recentTips, err := listBranchesChangedUnder(ctx, c.repo, locks)
	if err != nil {
		return nil, err
	}
	branches := slices.Collect(maps.Keys(recentTips))
	for _, lock := range locks {
		branches = append(branches, lock.Branch)
	}
	branches = slices.DeleteFunc(sliceutil.ListDistinct(branches), func(branch string) bool { return branch == c.repo.Branch })
	// The current branch is last, so that its advice replaces any other.
	for _, branch := range append(branches, c.repo.Branch) {
		if err := c.addBranchEdits(ctx, branch, recentTips[branch], locks, edits); err != nil {
			return nil, err
		}
	}
	return edits, nil
}

// listBranchesChangedUnder returns the tips of the local branches with unpushed commits, or committed to since the oldest of locks was taken.
func listBranchesChangedUnder(ctx context.Context, repo *gitrepo.Repository, locks []api.Lock) (map[string]oid.ID, error) {
	oldest := slices.MinFunc(locks, func(left, right api.Lock) int { return left.LockedAt.Compare(right.LockedAt) })
	return snapshot.ListActiveBranches(ctx, repo, oldest.LockedAt.Add(-clockTolerance))
}

// addBranchEdits adds the unpushed edits of branch. recentTip is its tip, or zero if listBranchesChangedUnder omits it.
func (c *Checker) addBranchEdits(
	ctx context.Context, branch string, recentTip oid.ID, locks []api.Lock, edits LockedEdits,
) error {
	unpushed, err := FindUnpushedEdits(ctx, c.repo, branch, locks)
	if err != nil {
		return err
	}
	if err := localcarry.RemoveCarriedFiles(ctx, c.repo, c.server, c.store, branch, &unpushed); err != nil {
		return err
	}
	// On an unrelated branch, an edit that has landed or has been superseded does not count.
	canLand := map[string]bool{}
	if branch != c.repo.Branch && !recentTip.IsZero() && !c.repo.BaseRevision.IsZero() && !pushcheck.IsRescueBranch(branch) {
		branchEdits, err := c.listEditsOfBranch(ctx, c.repo.BaseRevision, branch, recentTip, locks)
		if err != nil {
			return err
		}
		for _, edit := range branchEdits {
			canLand[edit.path] = edit.isBasedOn(edit.current)
		}
	}
	// The asset is last, so that its advice replaces that of a sidecar. A submit of its path includes the sidecars.
	for _, lock := range slices.Backward(lockset.ExpandLocks(locks)) {
		command := unpushed.GetRemedy(lock.Path)
		isEdited := command != nil && (branch == lock.Branch || branch == c.repo.Branch || canLand[lock.Path])
		if isEdited {
			edits[lock.ID] = advice.NewRemedy("Push them and release the lock", command)
		}
	}
	return nil
}

// RefuseLockedEdits refuses the release of those locks that have an entry in edits.
func RefuseLockedEdits(repo *gitrepo.Repository, locks []api.Lock, edits LockedEdits) error {
	var refusals []*api.Refusal
	for _, lock := range locks {
		if remedy, isEdited := edits[lock.ID]; isEdited {
			refusal := advice.Refuse(refusal.CodeLocalEdits,
				explain.FormatName(lock.Path)+" has unpushed edits, which could not land once someone else edits it.",
				remedy, advice.NewRemedy("Or release it anyway", advice.Run("git causal unlock --force", repo.GetRelativePath(lock.Path))))
			refusal.Path = lock.Path
			refusals = append(refusals, refusal)
		}
	}
	combined := explain.CombineFiles(refusals, "Nothing was unlocked.")
	if len(refusals) > explain.MaxListedFiles {
		paths := sliceutil.MapSlice(refusals, func(refusal *api.Refusal) string { return repo.GetRelativePath(refusal.Path) })
		advice.Append(combined,
			advice.NewRemedy("Push this branch's edits", advice.Run("git causal submit -m", advice.ExampleMessage).With("", paths...)),
			advice.NewRemedy("Or release them all anyway", advice.Run("git causal unlock --force", paths...)))
	}
	return combined
}

// FindUnpushedEdits includes the uncommitted changes of the worktree, if any, that is on branch. Of those it examines only the files of locks.
func FindUnpushedEdits(ctx context.Context, repo *gitrepo.Repository, branch string, locks []api.Lock) (edits localcarry.UnpushedEdits, err error) {
	if edits.IsCommitted, err = FindUnpushedFiles(ctx, repo, branch); err != nil {
		return edits, err
	}
	if branch == repo.Branch {
		edits.SubmitCommand, edits.PathPrefix = advice.Run("git causal submit"), repo.GetRelativePath("")
		if edits.Changes, err = changeset.ListUnpushedFiles(ctx, repo); err != nil {
			return edits, err
		}
		return edits, lockset.AddLockedChanges(ctx, repo, edits.Changes, locks)
	}
	worktree, err := repo.OpenWorktree(ctx, branch)
	if worktree == nil {
		edits.SubmitCommand = advice.Run("git switch", branch).Then(advice.Run("git causal submit"))
		return edits, err
	}
	edits.SubmitCommand, edits.Changes = advice.Run("git -C", worktree.Root).With("causal submit"), changeset.LocalFiles{}
	return edits, lockset.AddLockedChanges(ctx, worktree, edits.Changes, locks)
}

// FindUnpushedFiles returns the files that the unpushed commits of a local branch change.
func FindUnpushedFiles(ctx context.Context, repo *gitrepo.Repository, branch string) (map[filekey.Key]bool, error) {
	isUnpushed := map[filekey.Key]bool{}
	if branch == "" || (branch == repo.Branch && repo.Head == repo.BaseRevision) {
		return isUnpushed, nil
	}
	paths, err := history.ListUnpushedPaths(ctx, repo, branch)
	for _, path := range paths {
		isUnpushed[filekey.FromPath(path)] = true
	}
	return isUnpushed, err
}
