package checkout

import (
	"cmp"
	"context"
	"os"
	"path/filepath"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/oid"
)

// commitIndexName is the temporary index of runGitCommit. It is in the Git directory, where a split index has its shared part.
const commitIndexName = "causal-commit-index"

// runGitCommit commits plan with "git commit", which runs the user's hooks. Like "git commit PATHS", it holds
// the lock of the index meanwhile and commits a temporary one, so that no other program can add to the commit.
func runGitCommit(ctx context.Context, repo *gitrepo.Repository, plan CommitPlan, message string) error {
	// The files stay staged if a hook refuses the commit.
	if err := stagePlan(ctx, repo, plan, func() error { return nil }); err != nil {
		return err
	}
	staged, err := plan.index.Replace(plan.edits, repo.Objects.ReadTree)
	if err != nil {
		return err
	}
	plan.index = staged
	update, err := snapshot.BeginIndexUpdate(ctx, repo)
	if err != nil {
		return err
	}
	defer update.Release()
	if err := plan.requireBaseline(ctx, repo, update.Index); err != nil {
		return err
	}
	committed, err := update.Index.Replace(plan.unselected, repo.Objects.ReadTree)
	if err != nil {
		return err
	}
	indexPath := filepath.Join(repo.GitDirectory, commitIndexName)
	removeIndex := func() {
		// A failure shows when the next commit writes the file.
		_ = os.Remove(indexPath)
		_ = os.Remove(indexPath + ".lock")
	}
	removeIndex()
	defer removeIndex()
	if err := committed.WriteCopy(indexPath); err != nil {
		return err
	}
	git := repo.Git.WithEnvironment("GIT_INDEX_FILE="+indexPath, worktree.SkipVariable+"=1")
	commitError := git.Run(ctx, "commit", "--quiet", "--message="+message)
	hookEdits, err := listHookEdits(repo, committed, indexPath)
	if err == nil && len(hookEdits) > 0 {
		err = update.Commit(hookEdits, oid.Zero)
	}
	if err := cmp.Or(commitError, err); err != nil {
		return err
	}
	return acceptHookCommit(ctx, repo, plan)
}

// listHookEdits returns the edits that make the index at indexPath of original.
func listHookEdits(repo *gitrepo.Repository, original *gitindex.Index, indexPath string) ([]gitindex.Entry, error) {
	result, err := gitindex.NewFile(indexPath).Read()
	if err != nil {
		return nil, err
	}
	isCompared := map[string]bool{}
	var edits []gitindex.Entry
	for _, index := range []*gitindex.Index{original, result} {
		differences, err := snapshot.DiffIndex(repo, index)
		if err != nil {
			return nil, err
		}
		for _, difference := range differences {
			path := difference.Staged.Path
			if isCompared[path] {
				continue
			}
			isCompared[path] = true
			oldEntry, oldError := original.LookUp(path, repo.Objects.ReadTree)
			newEntry, newError := result.LookUp(path, repo.Objects.ReadTree)
			if err := cmp.Or(oldError, newError); err != nil {
				return nil, err
			}
			if newEntry.Stage != 0 {
				edits = append(edits, result.FindStages(path)...)
			} else if !gitindex.HaveSameVersion(oldEntry, newEntry) {
				newEntry.Stat = gitindex.Stat{}
				edits = append(edits, newEntry)
			}
		}
	}
	return edits, nil
}

// acceptHookCommit sets repo.Head to the result of "git commit". It refuses if that is not a child of the
// planned commit on the planned branch, changes a path outside the selection, or deletes a file that plan edits.
func acceptHookCommit(ctx context.Context, repo *gitrepo.Repository, plan CommitPlan) error {
	head, err := repo.Refs.ReadHead(ctx)
	if err != nil {
		return err
	}
	var parents []oid.ID
	if !head.Commit.IsZero() {
		if parents, err = repo.Ancestry.ListParents(head.Commit); err != nil {
			return err
		}
	}
	if head.Branch != repo.Branch || len(parents) > 1 || gitrepo.GetFirst(parents) != repo.Head {
		return refuseHookCommit("A hook or another program moved HEAD during the commit.")
	}
	differences, err := repo.Trees.Diff(repo.Head, head.Commit)
	if err != nil {
		return err
	}
	plannedFiles := snapshot.IndexByPath(plan.Files)
	var unplannedPaths []string
	for _, difference := range differences {
		file := difference.New
		if !plan.isSelected(file.Path) {
			unplannedPaths = append(unplannedPaths, file.Path)
		} else if file.IsAbsent() && !plannedFiles[file.Path].IsAbsent() {
			return refuseHookCommit("A hook replaced your edit of " + refusal.DescribePaths([]string{file.Path}) + " by a delete.")
		}
	}
	if len(unplannedPaths) > 0 {
		return refuseHookCommit("A hook added a change of " + refusal.SummarizePaths(unplannedPaths) + " to the commit, which you did not select.")
	}
	repo.Head = head.Commit
	return nil
}

func refuseHookCommit(fact string) error {
	return advice.Refuse(refusal.CodeLocalEdits, fact+" Nothing was pushed.",
		advice.NewRemedy("Check the commit", advice.Run("git --no-pager show --stat")),
		advice.NewRemedy("If it is right, push it", advice.Run("git causal submit")))
}
