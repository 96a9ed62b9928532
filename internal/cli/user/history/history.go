// Package history answers questions about commits and branches: what is unpushed, where a branch forked, and
// what a ref pointed to before.
package history

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// findSharedBase returns the newest ancestor of HEAD on a shared branch, or zero if it has
// none. Comparing with every remote-tracking ref takes 100 ms at 12,000 branches,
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
	base, err = repo.FindMergeBase(ctx, repo.Head, tip)
	return base, tip, err
}

// FindForkPoint returns the nearest first-parent ancestor of tip that is on
// any of the server's branches, or zero if there is none.
func FindForkPoint(ctx context.Context, repo *gitrepo.Repository, tip oid.ID) (oid.ID, error) {
	unpushed, err := ListUnpushed(ctx, repo, tip, "--first-parent")
	if err != nil || len(unpushed) == 0 {
		return tip, err
	}
	oldest, err := repo.ReadCommit(unpushed[0])
	if err != nil || len(oldest.Parents) == 0 {
		return oid.Zero, err
	}
	return oldest.Parents[0], nil
}

// HasExclusiveCommits reports whether the local branch, or the merge in progress, contains a commit that
// the server's branch of that name has, and no other. tip is a revision of that branch that the clone may lack, or "".
func HasExclusiveCommits(ctx context.Context, repo *gitrepo.Repository, branch, tip string) (bool, error) {
	// An id that the clone lacks would make a partial clone fetch it, unless "--missing" is given.
	git := repo.Git.WithInput(strings.TrimSpace(repo.GetTrackingRef(branch)+"\n"+tip) + "\n")
	exclusive, err := gitrepo.ReadIDs(ctx, git, "rev-list", "--missing=allow-any", "--ignore-missing", "--topo-order", "--first-parent", "--stdin",
		"--not", "--exclude="+repo.Remote+"/"+branch, "--exclude="+repo.Remote+"/HEAD", "--remotes="+repo.Remote)
	if err != nil || len(exclusive) == 0 {
		return false, err
	}
	localTip, err := repo.ResolveCommit(ctx, api.BranchRefPrefix+branch)
	if err != nil || localTip.IsZero() || slices.Contains(exclusive, repo.GetMergeHead()) {
		return !localTip.IsZero(), err
	}
	return repo.IsAncestor(ctx, exclusive[len(exclusive)-1], localTip)
}

// ListUnpushed returns the ancestors of tip that are on none of the server's
// branches, parents first. options are further options of "git rev-list".
func ListUnpushed(ctx context.Context, repo *gitrepo.Repository, tip oid.ID, options ...string) ([]oid.ID, error) {
	return repo.ListCommits(ctx, slices.Concat(options, []string{tip.String(), "--not", "--remotes=" + repo.Remote})...)
}

// HadContent reports whether a commit in base..tip gave path that content.
func HadContent(ctx context.Context, repo *gitrepo.Repository, base, tip oid.ID, path string, content oid.ID) (bool, error) {
	return hadVersion(ctx, repo, base, tip, path, func(version gitrepo.File) bool { return version.ID == content })
}

func hadVersion(ctx context.Context, repo *gitrepo.Repository, base, tip oid.ID, path string, isMatch func(gitrepo.File) bool) (bool, error) {
	if base == tip || base.IsZero() {
		return false, nil
	}
	commits, err := repo.ListCommits(ctx, "--full-history", tip.String(), "^"+base.String(), "--", ":(literal)"+path)
	if err != nil {
		return false, err
	}
	for _, commit := range commits {
		if entry, err := repo.LookUpFile(commit, path); err != nil || isMatch(entry) {
			return err == nil, err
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
	output, err := repo.Git.Read(ctx, "log", "--ignore-missing", "--format=", "--name-only", "--no-renames", "--no-show-signature", "-z",
		"--diff-merges=combined", "refs/heads/"+branch, "--not", "--remotes="+repo.Remote, "--")
	return gitcli.SplitFields(output), err
}

// ListEditedPaths returns the paths that the commits on the first-parent line from base to tip
// change, other than merges. It returns nothing for a single commit, whose diff has them all.
func ListEditedPaths(ctx context.Context, repo *gitrepo.Repository, base, tip oid.ID) ([]string, error) {
	if base == tip || base.IsZero() {
		return nil, nil
	}
	if commit, err := repo.ReadCommit(tip); err != nil || gitrepo.GetFirst(commit.Parents) == base {
		return nil, err
	}
	output, err := repo.Git.Read(ctx, "log", "--format=", "--name-only", "--no-renames", "--no-show-signature", "-z",
		"--first-parent", "--no-merges", base.String()+".."+tip.String(), "--")
	return gitcli.SplitFields(output), err
}

// ListChangedPaths returns the paths that any commit in base..tip changes relative to any parent.
func ListChangedPaths(ctx context.Context, repo *gitrepo.Repository, base, tip oid.ID) ([]string, error) {
	if base == tip || base.IsZero() {
		return nil, nil
	}
	output, err := repo.Git.Read(ctx, "log", "--format=", "--name-only", "--no-renames", "--no-show-signature", "-z",
		"--diff-merges=separate", base.String()+".."+tip.String(), "--")
	return gitcli.SplitFields(output), err
}

// FindBaseRevision returns the newest pushed ancestor of HEAD, or zero if it has
// none. That is the tip of the private branch while HEAD builds on it. It sets SharedBase.
func FindBaseRevision(ctx context.Context, repo *gitrepo.Repository) (oid.ID, error) {
	base, err := findSharedBase(ctx, repo)
	repo.SharedBase = base
	private := localstate.ReadPrivateBranch(repo)
	if err != nil || private.Tip.IsZero() || private.Parent != base {
		return base, err
	}
	// The command also fails for a carry that Git has pruned, which is no ancestor either.
	isAncestor := private.Tip == repo.Head ||
		repo.Git.Run(ctx, "merge-base", "--is-ancestor", private.Tip.String(), repo.Head.String()) == nil
	if isAncestor {
		return private.Tip, nil
	}
	return base, ctx.Err()
}
