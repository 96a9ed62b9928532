package filestate

import (
	"context"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/pushcheck"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localcarry"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// One lock covers all local branches of a working copy, and the server sees only pushed edits.
// So only the client can tell that its holder is about to start a second edit from one version.

// BranchEdit is a file that the unpushed commits of another local branch change, and whose content HEAD does not have.
type BranchEdit struct {
	path, branch string
	// mergeBase is that of the branch and HEAD.
	mergeBase oid.ID
	// The contents are those of HEAD, the branch, its fork point and mergeBase.
	current, edited, forked, common oid.ID
	// isOlderThanLock reports that the branch has no commit since the file was locked.
	isOlderThanLock bool
}

func (e BranchEdit) isBasedOn(content oid.ID) bool { return content == e.forked || content == e.common }

// branchEditFilter selects the edits that matter to one command.
type branchEditFilter func(context.Context, BranchEdit) (bool, error)

// isEditOfCurrentVersion accepts an edit that can still land.
func isEditOfCurrentVersion(_ context.Context, edit BranchEdit) (bool, error) {
	return edit.isBasedOn(edit.current), nil
}

// IsDivergentEdit accepts an edit that the version of HEAD does not build on.
func IsDivergentEdit(ctx context.Context, repo *gitrepo.Repository, edit BranchEdit) (bool, error) {
	if edit.edited == edit.common {
		return false, nil
	}
	// An abandoned edit, which a pushed one has superseded, would keep every later lock.
	pushed, err := repo.Trees.LookUpFile(repo.BaseRevision, edit.path)
	if err != nil || (edit.isOlderThanLock && !edit.isBasedOn(pushed.ID)) {
		return false, err
	}
	// The lock does not cover the branch of another working copy.
	worktree, err := repo.OpenWorktree(ctx, edit.branch)
	if worktree != nil || err != nil {
		return false, err
	}
	isIncluded, err := history.HadContent(ctx, repo, edit.mergeBase, repo.Head, edit.path, edit.edited)
	return !isIncluded, err
}

// FindBranchesWithEdits maps each file of locks to another local branch with an edit of it that isSelected accepts.
func (c *Checker) FindBranchesWithEdits(
	ctx context.Context, locks []api.Lock, isSelected branchEditFilter,
) (map[filekey.Key]string, error) {
	if len(locks) == 0 || c.repo.Head.IsZero() || c.repo.GetOperationInProgress() != "" {
		return map[filekey.Key]string{}, nil
	}
	tips, err := listBranchesChangedUnder(ctx, c.repo, locks)
	if err != nil {
		return nil, err
	}
	branches := map[filekey.Key]string{}
	for _, branch := range slices.Sorted(maps.Keys(tips)) {
		if tips[branch] == c.repo.Head || pushcheck.IsRescueBranch(branch) {
			continue
		}
		edits, err := c.listEditsOfBranch(ctx, c.repo.Head, branch, tips[branch], locks)
		if err != nil {
			return nil, err
		}
		for _, edit := range edits {
			isMatch, err := isSelected(ctx, edit)
			if err != nil {
				return nil, err
			}
			if isMatch {
				key := filekey.FromPath(edit.path)
				branches[key], branches[filekey.GetGroupKey(key)] = branch, branch
			}
		}
	}
	return branches, nil
}

// listEditsOfBranch returns the edits that branch has of the files of locks. It takes the commit head for HEAD.
func (c *Checker) listEditsOfBranch(
	ctx context.Context, head oid.ID, branch string, tip oid.ID, locks []api.Lock,
) ([]BranchEdit, error) {
	locks = lockset.ExpandLocks(locks)
	isCommitted, err := FindUnpushedFiles(ctx, c.repo, branch)
	hasCommit := func(lock api.Lock) bool { return isCommitted[filekey.FromPath(lock.Path)] }
	if err != nil || !slices.ContainsFunc(locks, hasCommit) {
		return nil, err
	}
	if err := localcarry.RemoveCarriedFiles(ctx, c.repo, c.server, c.store, branch, &localcarry.UnpushedEdits{IsCommitted: isCommitted}); err != nil {
		return nil, err
	}
	forkPoint, err := history.FindForkPoint(ctx, c.repo, tip)
	if err != nil {
		return nil, err
	}
	mergeBase, err := c.repo.Ancestry.FindMergeBase(head, tip)
	if err != nil || mergeBase.IsZero() || forkPoint.IsZero() {
		return nil, err
	}
	tipCommit, err := c.repo.Objects.ReadCommit(tip)
	if err != nil {
		return nil, err
	}
	var edits []BranchEdit
	for _, lock := range locks {
		if !hasCommit(lock) {
			continue
		}
		versions, err := c.repo.Trees.LookUpVersions(lock.Path, head, tip, forkPoint, mergeBase)
		if err != nil {
			return nil, err
		}
		edit := BranchEdit{
			lock.Path, branch, mergeBase, versions[0].ID, versions[1].ID, versions[2].ID, versions[3].ID,
			tipCommit.Committer.Time.Before(lock.LockedAt.Add(-clockTolerance)),
		}
		if edit.current != edit.edited {
			edits = append(edits, edit)
		}
	}
	return edits, nil
}

func describeBranchWithEdit(branch string) (problem string, command advice.Script) {
	name := explain.FormatName(branch)
	problem = "Your branch " + name + " has an unpushed edit of it, and only one of two edits can land."
	return problem, advice.Run("git switch", branch)
}

// MarkEditsOnOtherBranches makes the held, unchanged files of reports unsafe to edit if another branch has edited them.
func (c *Checker) MarkEditsOnOtherBranches(ctx context.Context, reports []FileReport) error {
	var locks []api.Lock
	for _, report := range reports {
		if report.State == StateLocked && report.Change == changeset.ChangeNone {
			locks = append(locks, *report.Lock)
		}
	}
	branches, err := c.FindBranchesWithEdits(ctx, locks, isEditOfCurrentVersion)
	for index := range reports {
		report := &reports[index]
		if branch := branches[filekey.FromPath(report.Path)]; branch != "" {
			report.IsSafeToEdit = false
			report.Problem, report.NextCommand = describeBranchWithEdit(branch)
		}
	}
	return err
}

// ReportEditsOnOtherBranches tells of the files that another branch has edited. It checks only
// the granted locks that were in heldBefore, so a first lock starts no further process.
func (c *Checker) ReportEditsOnOtherBranches(
	ctx context.Context, granted []api.Lock, heldBefore map[string]api.Lock,
) error {
	var locks []api.Lock
	for _, lock := range granted {
		if _, wasHeld := heldBefore[lock.ID]; wasHeld {
			locks = append(locks, lock)
		}
	}
	branches, err := c.FindBranchesWithEdits(ctx, locks, isEditOfCurrentVersion)
	pathsByBranch := map[string][]string{}
	for _, lock := range locks {
		if branch := branches[filekey.FromPath(lock.Path)]; branch != "" {
			pathsByBranch[branch] = append(pathsByBranch[branch], lock.Path)
		}
	}
	for _, branch := range slices.Sorted(maps.Keys(pathsByBranch)) {
		problem, command := describeBranchWithEdit(branch)
		notice.NotifyInfo(c.reporter, "Do not edit "+refusal.DescribePaths(pathsByBranch[branch])+" here. "+problem, advice.NewRemedy("Continue there", command))
	}
	return err
}
