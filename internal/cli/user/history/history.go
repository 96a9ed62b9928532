// Package history answers questions about commits and branches: what is unpushed, where a branch forked, and
// what a ref pointed to before.
package history

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// findSharedBase returns the newest ancestor of HEAD on a shared branch, or zero if it has
// none. Comparing with every remote-tracking ref reads 12,000 commits in a large clone,
// so where it can, it compares only with the branch itself, and with its upstream or the default branch.
func findSharedBase(ctx context.Context, repo *gitrepo.Repository) (oid.ID, error) {
	if repo.Head.IsZero() {
		return oid.Zero, nil
	}
	base, tip, err := findCommonAncestor(ctx, repo, repo.Branch)
	repo.TrackingTip = tip
	if err != nil || !base.IsZero() {
		return base, err
	}
	base, _, err = findCommonAncestor(ctx, repo, cmp.Or(repo.GetUpstream(repo.Branch), api.DefaultBranch))
	if err != nil || base == repo.Head {
		return base, err
	}
	return FindForkPoint(ctx, repo, repo.Head)
}

// findCommonAncestor returns the merge base of HEAD and a branch of the server, and that branch's tip.
// Both are zero if the clone knows no such branch.
func findCommonAncestor(ctx context.Context, repo *gitrepo.Repository, branch string) (base, tip oid.ID, err error) {
	if branch == "" {
		return oid.Zero, oid.Zero, nil
	}
	tip, err = repo.ResolveCommit(ctx, repo.GetTrackingRef(branch))
	if err != nil || tip.IsZero() || tip == repo.Head {
		return tip, tip, err
	}
	if private := localstate.ReadPrivateBranch(repo); private.Tip == repo.Head && private.Parent == tip {
		return tip, tip, nil
	}
	base, err = repo.Ancestry.FindMergeBase(repo.Head, tip)
	return base, tip, err
}

// FindForkPoint returns the nearest first-parent ancestor of tip that is on
// any of the server's branches, or zero if there is none.
func FindForkPoint(ctx context.Context, repo *gitrepo.Repository, tip oid.ID) (oid.ID, error) {
	pushedTips, err := repo.ListPushedTips(ctx)
	if err != nil {
		return oid.Zero, err
	}
	return repo.Ancestry.FindForkPoint(tip, pushedTips)
}

// HasExclusiveCommits reports whether the local branch, or the merge in progress, contains a commit that
// the server's branch of that name has, and no other. tip is a revision of that branch that the clone may lack, or "".
func HasExclusiveCommits(ctx context.Context, repo *gitrepo.Repository, branch, tip string) (bool, error) {
	otherTips, err := repo.ListTrackingTips(ctx)
	if err != nil {
		return false, err
	}
	serverTip, _ := oid.Parse(tip) // "" gives zero, which the clone lacks.
	tips := slices.DeleteFunc([]oid.ID{otherTips[branch], serverTip}, func(id oid.ID) bool { return !repo.Objects.Has(id) })
	delete(otherTips, branch)
	exclusive, err := repo.Ancestry.ListFirstParents(tips, slices.Collect(maps.Values(otherTips)))
	if err != nil || len(exclusive) == 0 {
		return false, err
	}
	localTip, err := repo.ResolveCommit(ctx, api.BranchRefPrefix+branch)
	if err != nil || localTip.IsZero() || slices.Contains(exclusive, repo.GetMergeHead()) {
		return !localTip.IsZero(), err
	}
	return repo.Ancestry.IsAncestor(exclusive[0], localTip)
}

// ListUnpushed returns the ancestors of tips that are on none of the server's branches, parents first.
func ListUnpushed(ctx context.Context, repo *gitrepo.Repository, tips ...oid.ID) ([]oid.ID, error) {
	if len(tips) == 0 {
		return nil, nil
	}
	pushedTips, err := repo.ListPushedTips(ctx)
	if err != nil {
		return nil, err
	}
	return repo.Ancestry.ListCommits(tips, pushedTips)
}

// ListUnpushedMerges returns the merges in ListUnpushed.
func ListUnpushedMerges(ctx context.Context, repo *gitrepo.Repository, tip oid.ID) ([]oid.ID, error) {
	commits, err := ListUnpushed(ctx, repo, tip)
	if err != nil {
		return nil, err
	}
	return repo.SelectMerges(commits)
}

// collectPaths returns the paths that listPaths gives for each of commits, starting with the last commit.
func collectPaths(ctx context.Context, commits []oid.ID, listPaths func(commit oid.ID) ([]string, error)) (paths []string, err error) {
	for _, commit := range slices.Backward(commits) {
		commitPaths, err := listPaths(commit)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		paths = append(paths, commitPaths...)
	}
	return paths, nil
}

// HadContent reports whether a commit in base..tip gave path that content.
func HadContent(ctx context.Context, repo *gitrepo.Repository, base, tip oid.ID, path string, content oid.ID) (bool, error) {
	if base == tip || base.IsZero() {
		return false, nil
	}
	commits, err := repo.ListRange(base, tip)
	if err != nil {
		return false, err
	}
	for _, commit := range commits {
		parents, err := repo.Ancestry.ListParents(commit)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return false, err
		}
		if len(parents) == 0 {
			parents = []oid.ID{oid.Zero}
		}
		versions, err := repo.Trees.LookUpVersions(path, append([]oid.ID{commit}, parents...)...)
		if err != nil {
			return false, err
		}
		if versions[0].ID == content && slices.ContainsFunc(versions[1:], func(version trees.File) bool { return version != versions[0] }) {
			return true, nil
		}
	}
	return false, nil
}

// FindLastChange returns the commit from which tip has its version of path, or zero if its history never had path.
func FindLastChange(ctx context.Context, repo *gitrepo.Repository, tip oid.ID, path string) (oid.ID, error) {
	commits, err := gitrepo.ReadIDs(ctx, repo.Git, "rev-list", "--max-count=1", tip.String(), "--", ":(literal)"+path)
	return gitrepo.GetFirst(commits), err
}

// ListUnpushedPaths returns the paths that the unpushed commits of a local
// branch change, or nothing if there is no such branch.
func ListUnpushedPaths(ctx context.Context, repo *gitrepo.Repository, branch string) ([]string, error) {
	tip, err := repo.ResolveCommit(ctx, api.BranchRefPrefix+branch)
	if err != nil || tip.IsZero() {
		return nil, err
	}
	commits, err := ListUnpushed(ctx, repo, tip)
	if err != nil {
		return nil, err
	}
	return collectPaths(ctx, commits, repo.ListOwnPaths)
}

// ListEditedPaths returns the paths that the commits on the first-parent line from base to tip
// change, other than merges. It returns nothing for a single commit, whose diff has them all.
func ListEditedPaths(ctx context.Context, repo *gitrepo.Repository, base, tip oid.ID) ([]string, error) {
	if base == tip || base.IsZero() {
		return nil, nil
	}
	if commit, err := repo.Objects.ReadCommit(tip); err != nil || gitrepo.GetFirst(commit.Parents) == base {
		return nil, err
	}
	commits, err := repo.Ancestry.ListFirstParents([]oid.ID{tip}, []oid.ID{base})
	if err != nil {
		return nil, err
	}
	return collectPaths(ctx, commits, func(commit oid.ID) ([]string, error) {
		if parents, err := repo.Ancestry.ListParents(commit); err != nil || len(parents) > 1 {
			return nil, err
		}
		return repo.ListOwnPaths(commit)
	})
}

// ListChangedPaths returns the paths that any commit in base..tip changes relative to any parent.
func ListChangedPaths(ctx context.Context, repo *gitrepo.Repository, base, tip oid.ID) ([]string, error) {
	if base == tip || base.IsZero() {
		return nil, nil
	}
	commits, err := repo.ListRange(base, tip)
	if err != nil {
		return nil, err
	}
	return collectPaths(ctx, commits, func(commit oid.ID) ([]string, error) {
		differencesByParent, err := repo.DiffWithParents(commit)
		return trees.ListPaths(slices.Concat(differencesByParent...)), err
	})
}

// FindBaseRevision returns the newest pushed ancestor of HEAD, or zero if it has
// none. That is the tip of the private branch while HEAD builds on it. It sets SharedBase.
func FindBaseRevision(ctx context.Context, repo *gitrepo.Repository) (oid.ID, error) {
	base, err := findSharedBase(ctx, repo)
	repo.SharedBase = base
	private := localstate.ReadPrivateBranch(repo)
	if err != nil || private.Tip.IsZero() || private.Parent != base || repo.Head.IsZero() {
		return base, err
	}
	if isAncestor, err := repo.Ancestry.IsAncestor(private.Tip, repo.Head); err != nil || !isAncestor {
		return base, err
	}
	return private.Tip, nil
}

// IsUnpushedLine reports whether each of commits is unpushed and has exactly one parent.
func IsUnpushedLine(ctx context.Context, repo *gitrepo.Repository, commits []oid.ID) (bool, error) {
	unpushed, err := ListUnpushed(ctx, repo, commits...)
	isUnpushed := sets.FromSlice(unpushed)
	for _, commit := range commits {
		parents, parentError := repo.Ancestry.ListParents(commit)
		if err := cmp.Or(err, parentError); err != nil || len(parents) != 1 || !isUnpushed[commit] {
			return false, err
		}
	}
	return true, err
}
