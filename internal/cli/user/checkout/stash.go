package checkout

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/oid"
)

// stashDisplacedEdits adds a stash of plan.displaced, if there are any, without changing a file. Its first
// parent is HEAD with the edits' bases, so that applying it over another version is a conflict.
func stashDisplacedEdits(ctx context.Context, repo *gitrepo.Repository, plan abortPlan, message string) (StashedEdits, error) {
	if len(plan.displaced) == 0 {
		return StashedEdits{}, nil
	}
	var bases, staged, working, colliding []trees.File
	for _, edit := range plan.displaced {
		bases, staged, working = append(bases, edit.base), append(staged, edit.staged), append(working, edit.working)
	}
	for _, path := range plan.collidingPaths {
		colliding = append(colliding, trees.File{Path: path})
	}
	working, err := snapshot.StoreDroppedContent(ctx, repo, working, plan.write.stored)
	if err != nil {
		return StashedEdits{}, err
	}
	headTree, err := repo.Trees.ReplaceInCommit(repo.Head, colliding)
	commitFiles := func(files []trees.File, parents ...oid.ID) (commit oid.ID) {
		var tree oid.ID
		if err == nil {
			tree, err = repo.Trees.ReplaceFiles(headTree, files)
		}
		if err == nil {
			commit, err = repo.GetCommitWriter().CreateUnsigned(ctx, tree, message, parents...)
		}
		return commit
	}
	base := commitFiles(bases, repo.Head)
	stash := commitFiles(working, base, commitFiles(staged, base))
	if err != nil {
		return StashedEdits{}, err
	}
	return StashedEdits{Stash: stash, Paths: listEditPaths(plan.displaced)}, repo.Git.Run(ctx, "stash", "store", "--message", message, stash.String())
}

// findStash returns the index of stash in the stash list, or -1.
func findStash(ctx context.Context, repo *gitrepo.Repository, stash oid.ID) (int, error) {
	if stash.IsZero() {
		return -1, nil
	}
	output, err := repo.Git.Read(ctx, "stash", "list", "--no-show-signature", "--format=%H")
	return slices.Index(strings.Fields(output), stash.String()), err
}

// dropStash removes the entry for stash, if there is one.
func dropStash(ctx context.Context, repo *gitrepo.Repository, stash oid.ID) error {
	index, err := findStash(ctx, repo, stash)
	if err != nil || index < 0 {
		return err
	}
	return repo.Git.Run(ctx, "stash", "drop", "--quiet", fmt.Sprintf("stash@{%d}", index))
}

// moveStashToTop makes stash, unless it is zero, the entry that "git stash pop" takes.
func moveStashToTop(ctx context.Context, repo *gitrepo.Repository, stash oid.ID) error {
	index, err := findStash(ctx, repo, stash)
	if err != nil || index <= 0 {
		return err
	}
	commit, err := repo.Objects.ReadCommit(stash)
	if err != nil {
		return err
	}
	if err := repo.Git.Run(ctx, "stash", "store", "--message", commit.Message, stash.String()); err != nil {
		return err
	}
	return repo.Git.Run(ctx, "stash", "drop", "--quiet", fmt.Sprintf("stash@{%d}", index+1))
}
