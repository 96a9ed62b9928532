package checkout

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/oid"
)

// abortTarget is the state to which an abort returns.
type abortTarget struct {
	operation string
	// branch is empty for a detached HEAD.
	branch       string
	commit, tree oid.ID
	// autostash has the edits from before the operation, or is zero.
	autostash oid.ID
}

// ErrHeadMoved reports that the abort of a cherry-pick or revert of several commits would drop other work.
var ErrHeadMoved = errors.New("HEAD has moved since the operation stopped")

// findAbortTarget reads the state that Git has recorded for the unfinished operation.
func findAbortTarget(ctx context.Context, repo *gitrepo.Repository) (target abortTarget, err error) {
	target = abortTarget{operation: GetAbortableOperation(repo), branch: repo.Branch}
	switch target.operation {
	case "rebase":
		target.autostash = cmp.Or(slices.Concat(readStateIDs(repo, "rebase-merge/autostash"), readStateIDs(repo, "rebase-apply/autostash"))...)
		target.branch, target.commit, err = findRebaseStart(ctx, repo)
	case "am":
		// Like Git, it keeps the applied patches once the user has moved HEAD, or if the index had staged changes.
		_, statError := os.Stat(filepath.Join(repo.GitDirectory, "rebase-apply", "dirtyindex"))
		if !worktree.MayExist(statError) && cmp.Or(readStateIDs(repo, "rebase-apply/abort-safety")...) == repo.Head {
			target.commit = repo.ReadPseudoRef("ORIG_HEAD")
		}
	case "cherry-pick", "revert":
		// Git records nothing that distinguishes a commit that concludes a step from an unrelated one.
		if stoppedAt := cmp.Or(readStateIDs(repo, "sequencer/abort-safety")...); !stoppedAt.IsZero() && stoppedAt != repo.Head {
			return target, ErrHeadMoved
		}
		target.commit = cmp.Or(readStateIDs(repo, "sequencer/head")...)
	default:
		target.autostash = repo.ReadPseudoRef(gitrepo.AutostashRefName)
	}
	if err != nil {
		return target, err
	}
	target.commit = cmp.Or(target.commit, repo.Head)
	target.tree, err = repo.Trees.GetRoot(target.commit)
	return target, err
}

// findRebaseStart returns the rebased branch with its tip, which has any commit that was added to it during the rebase.
func findRebaseStart(ctx context.Context, repo *gitrepo.Repository) (branch string, commit oid.ID, _ error) {
	_, originalHead := ReadRebase(repo)
	branch = repo.GetOperationBranch()
	if branch == "" {
		return "", originalHead, nil
	}
	tip, err := repo.ResolveCommit(ctx, api.BranchRefPrefix+branch)
	return branch, cmp.Or(tip, originalHead), err
}

// lookUpFile returns the file at exactly path. A directory counts as absent.
func (t abortTarget) lookUpFile(repo *gitrepo.Repository, path string) (trees.File, error) {
	file, err := repo.Trees.LookUpInTree(t.tree, path)
	if file.Path != path {
		file = trees.File{Path: path}
	}
	return file, err
}

// endOperation removes Git's state of the operation, and changes no file. Git adds an autostash to the stash list.
func endOperation(ctx context.Context, repo *gitrepo.Repository, target abortTarget) error {
	var commands [][]string
	if _, err := os.Stat(filepath.Join(repo.GitDirectory, "MERGE_RR")); err == nil {
		commands = append(commands, []string{"rerere", "clear"})
	}
	switch target.operation {
	case "rebase":
		commands = append(commands, listReturnCommands(target)...)
		// The first one removes the state of the step at which the rebase has stopped.
		commands = append(commands, []string{"cherry-pick", "--quit"}, []string{"update-ref", "-d", "REBASE_HEAD"}, []string{"rebase", "--quit"})
	case squashOperation:
		commands = append(commands, []string{"merge", "--quit"})
	default:
		commands = append(commands, []string{target.operation, "--quit"})
	}
	for _, arguments := range commands {
		if err := injectFault(repo); err != nil {
			return err
		}
		if err := repo.Git.Run(ctx, arguments...); err != nil {
			return err
		}
	}
	repo.Branch, repo.Head = target.branch, target.commit
	return gitrepo.IgnoreAbsence(os.Remove(filepath.Join(repo.GitDirectory, "SQUASH_MSG")))
}

// listReturnCommands returns the Git commands that move HEAD from a rebase to target.
func listReturnCommands(target abortTarget) [][]string {
	const subjectPrefix = "rebase (abort): returning to "
	commit := target.commit.String()
	if target.branch == "" {
		return [][]string{{"update-ref", "-m", subjectPrefix + commit, "--no-deref", "HEAD", commit}}
	}
	ref := api.BranchRefPrefix + target.branch
	return [][]string{{"update-ref", "-m", subjectPrefix + ref, ref, commit}, {"symbolic-ref", "-m", subjectPrefix + ref, "HEAD", ref}}
}

// applyAutostash writes the edits of stash, and drops it. It changes nothing if one of them overlaps a later change.
func applyAutostash(ctx context.Context, repo *gitrepo.Repository, stash oid.ID) (isApplied bool, _ error) {
	write, err := planAutostash(ctx, repo, stash)
	if err == nil {
		err = applyWrite(ctx, repo, write)
	}
	if IsObstructed(err) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	return true, dropStash(ctx, repo, stash)
}

// planAutostash stages new files, as "git stash apply" does, and each version that only the index had.
func planAutostash(ctx context.Context, repo *gitrepo.Repository, stash oid.ID) (write treeWrite, _ error) {
	commit, err := repo.Objects.ReadCommit(stash)
	if err != nil {
		return write, err
	}
	if len(commit.Parents) < 2 {
		return write, errors.New("the autostash " + stash.String() + " is no stash")
	}
	working, workingError := repo.Trees.Diff(commit.Parents[0], stash)
	staged, stagedError := repo.Trees.Diff(commit.Parents[0], commit.Parents[1])
	index, err := snapshot.ReadIndex(repo)
	if err := cmp.Or(workingError, stagedError, err); err != nil {
		return write, err
	}
	differences := slices.Concat(working, staged)
	committed, err := repo.Trees.LookUpFiles(repo.Head, trees.ListPaths(differences))
	if err != nil {
		return write, err
	}
	for position, difference := range differences {
		if committed[position].Path == difference.Old.Path && committed[position] != difference.Old {
			return write, &BlockedError{Paths: []string{difference.Old.Path}}
		}
	}
	if _, err := checkLocalChanges(ctx, repo, index, differences, nil); err != nil {
		return write, err
	}
	write = treeWrite{index: index, files: trees.ListNewFiles(working), needsContent: true}
	workingByPath := snapshot.IndexByPath(write.files)
	for _, difference := range staged {
		file := difference.New
		if !file.IsAbsent() && (difference.Old.IsAbsent() || file != workingByPath[file.Path]) {
			write.entries = append(write.entries, snapshot.NewEntry(file))
		}
	}
	return write, nil
}
