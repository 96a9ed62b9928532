package workcopy

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// ResolveCommit returns the commit that revision names, or zero if there is none.
func (c *Copy) ResolveCommit(ctx context.Context, revision string) (oid.ID, error) {
	return readID(ctx, c.Git, "rev-parse", "--verify", "--quiet", "--end-of-options", revision+"^{commit}")
}

// GetTrackingRef returns the name of the remote-tracking ref of branch.
func (c *Copy) GetTrackingRef(branch string) string {
	return "refs/remotes/" + c.Remote + "/" + branch
}

// GetUpstream returns the server's branch that the local branch tracks, or "".
func (c *Copy) GetUpstream(branch string) string {
	if c.Config.Get("branch."+branch+".remote") != c.Remote {
		return ""
	}
	return strings.TrimPrefix(c.Config.Get("branch."+branch+".merge"), "refs/heads/")
}

// findSharedBase returns the newest ancestor of HEAD on a shared branch, or zero if it has
// none. Comparing with every remote-tracking ref takes 100 ms at 12,000 branches,
// so where it can, it compares only with the branch itself, and with its upstream or the default branch.
func (c *Copy) findSharedBase(ctx context.Context) (oid.ID, error) {
	if c.Head.IsZero() {
		return oid.Zero, nil
	}
	base, tip, err := c.findCommonAncestor(ctx, c.Branch)
	c.TrackingTip = tip
	if err != nil || !base.IsZero() {
		return base, err
	}
	base, _, err = c.findCommonAncestor(ctx, cmp.Or(c.GetUpstream(c.Branch), api.DefaultBranch))
	if err != nil || base == c.Head {
		return base, err
	}
	return c.FindForkPoint(ctx, c.Head)
}

// findCommonAncestor returns the merge base of HEAD and a branch of the server, and that branch's tip.
// Both are zero if the clone knows no such branch.
func (c *Copy) findCommonAncestor(ctx context.Context, branch string) (base, tip oid.ID, err error) {
	if branch == "" {
		return oid.Zero, oid.Zero, nil
	}
	tip, err = c.ResolveCommit(ctx, c.GetTrackingRef(branch))
	if err != nil || tip.IsZero() || tip == c.Head {
		return tip, tip, err
	}
	if private := c.ReadPrivateBranch(); private.Tip == c.Head && private.Parent == tip {
		return tip, tip, nil
	}
	base, err = c.FindMergeBase(ctx, c.Head, tip)
	return base, tip, err
}

// FindForkPoint returns the nearest first-parent ancestor of tip that is on
// any of the server's branches, or zero if there is none.
func (c *Copy) FindForkPoint(ctx context.Context, tip oid.ID) (oid.ID, error) {
	unpushed, err := c.ListUnpushed(ctx, tip, "--first-parent")
	if err != nil || len(unpushed) == 0 {
		return tip, err
	}
	oldest, err := c.ReadCommit(unpushed[0])
	if err != nil || len(oldest.Parents) == 0 {
		return oid.Zero, err
	}
	return oldest.Parents[0], nil
}

// HasExclusiveCommits reports whether the local branch, or the merge in progress, contains a commit that
// the server's branch of that name has, and no other. tip is a revision of that branch that the clone may lack, or "".
func (c *Copy) HasExclusiveCommits(ctx context.Context, branch, tip string) (bool, error) {
	// An id that the clone lacks would make a partial clone fetch it, unless "--missing" is given.
	git := c.Git.WithInput(strings.TrimSpace(c.GetTrackingRef(branch)+"\n"+tip) + "\n")
	exclusive, err := readIDs(ctx, git, "rev-list", "--missing=allow-any", "--ignore-missing", "--topo-order", "--first-parent", "--stdin",
		"--not", "--exclude="+c.Remote+"/"+branch, "--exclude="+c.Remote+"/HEAD", "--remotes="+c.Remote)
	if err != nil || len(exclusive) == 0 {
		return false, err
	}
	localTip, err := c.ResolveCommit(ctx, api.BranchRefPrefix+branch)
	if err != nil || localTip.IsZero() || slices.Contains(exclusive, c.GetMergeHead()) {
		return !localTip.IsZero(), err
	}
	return c.IsAncestor(ctx, exclusive[len(exclusive)-1], localTip)
}

// ListUnpushed returns the ancestors of tip that are on none of the server's
// branches, parents first. options are further options of "git rev-list".
func (c *Copy) ListUnpushed(ctx context.Context, tip oid.ID, options ...string) ([]oid.ID, error) {
	return c.listCommits(ctx, slices.Concat(options, []string{tip.String(), "--not", "--remotes=" + c.Remote})...)
}

func (c *Copy) listCommits(ctx context.Context, arguments ...string) ([]oid.ID, error) {
	// With a commit graph, this order is four times slower when it excludes thousands of branches.
	git := c.Git.WithSetting("core.commitGraph", "false")
	return readIDs(ctx, git, append([]string{"rev-list", "--topo-order", "--reverse"}, arguments...)...)
}

// FindMergeBase returns a best common ancestor, or zero if there is none.
func (c *Copy) FindMergeBase(ctx context.Context, left, right oid.ID) (oid.ID, error) {
	return readID(ctx, c.Git, "merge-base", left.String(), right.String())
}

// ListMissingCommits returns those of commits that are not in the clone. Unlike
// most git commands it does not make a partial clone download them.
func (c *Copy) ListMissingCommits(ctx context.Context, commits ...oid.ID) ([]oid.ID, error) {
	var input strings.Builder
	for _, commit := range commits {
		input.WriteString(commit.String() + "\n")
	}
	found, err := readIDs(ctx, c.Git.WithInput(input.String()), "rev-list", "--missing=allow-any", "--ignore-missing", "--no-walk", "--stdin")
	isPresent := make(map[oid.ID]bool, len(found))
	for _, commit := range found {
		isPresent[commit] = true
	}
	return slices.DeleteFunc(slices.Clone(commits), func(commit oid.ID) bool { return isPresent[commit] }), err
}

// IsAncestor reports whether descendant is, or descends from, ancestor, which
// need not be in the clone.
func (c *Copy) IsAncestor(ctx context.Context, ancestor, descendant oid.ID) (bool, error) {
	if missing, err := c.ListMissingCommits(ctx, ancestor); len(missing) > 0 {
		return false, err
	}
	err := c.Git.Run(ctx, "merge-base", "--is-ancestor", ancestor.String(), descendant.String())
	if gitcli.HasExitCode(err, 1) {
		return false, nil
	}
	return err == nil, err
}

// HadContent reports whether a commit in base..tip gave path that content.
func (c *Copy) HadContent(ctx context.Context, base, tip oid.ID, path string, content oid.ID) (bool, error) {
	return c.hadVersion(ctx, base, tip, path, func(version File) bool { return version.ID == content })
}

func (c *Copy) hadVersion(ctx context.Context, base, tip oid.ID, path string, isMatch func(File) bool) (bool, error) {
	if base == tip || base.IsZero() {
		return false, nil
	}
	commits, err := c.listCommits(ctx, "--full-history", tip.String(), "^"+base.String(), "--", ":(literal)"+path)
	if err != nil {
		return false, err
	}
	for _, commit := range commits {
		if entry, err := c.LookUpFile(commit, path); err != nil || isMatch(entry) {
			return err == nil, err
		}
	}
	return false, nil
}

// FindLastChange returns the commit from which tip has its version of path, or zero if its history never had path.
func (c *Copy) FindLastChange(ctx context.Context, tip oid.ID, path string) (oid.ID, error) {
	commits, err := readIDs(ctx, c.Git, "rev-list", "--max-count=1", tip.String(), "--", ":(literal)"+path)
	return getFirst(commits), err
}

// ListUnpushedPaths returns the paths that the unpushed commits of a local
// branch change, or nothing if there is no such branch.
func (c *Copy) ListUnpushedPaths(ctx context.Context, branch string) ([]string, error) {
	output, err := c.Git.Read(ctx, "log", "--ignore-missing", "--format=", "--name-only", "--no-renames", "--no-show-signature", "-z",
		"--diff-merges=combined", "refs/heads/"+branch, "--not", "--remotes="+c.Remote, "--")
	return gitcli.SplitFields(output), err
}

// TrimBranchPrefix converts "origin/x" or a full ref name to the branch name "x".
func (c *Copy) TrimBranchPrefix(name string) string {
	for _, prefix := range []string{"refs/heads/", c.GetTrackingRef(""), c.Remote + "/"} {
		if branch, ok := strings.CutPrefix(name, prefix); ok {
			return branch
		}
	}
	return name
}

// ListEditedPaths returns the paths that the commits on the first-parent line from base to tip
// change, other than merges. It returns nothing for a single commit, whose diff has them all.
func (c *Copy) ListEditedPaths(ctx context.Context, base, tip oid.ID) ([]string, error) {
	if base == tip || base.IsZero() {
		return nil, nil
	}
	if commit, err := c.ReadCommit(tip); err != nil || getFirst(commit.Parents) == base {
		return nil, err
	}
	output, err := c.Git.Read(ctx, "log", "--format=", "--name-only", "--no-renames", "--no-show-signature", "-z",
		"--first-parent", "--no-merges", base.String()+".."+tip.String(), "--")
	return gitcli.SplitFields(output), err
}

// ListChangedPaths returns the paths that any commit in base..tip changes relative to any parent.
func (c *Copy) ListChangedPaths(ctx context.Context, base, tip oid.ID) ([]string, error) {
	if base == tip || base.IsZero() {
		return nil, nil
	}
	output, err := c.Git.Read(ctx, "log", "--format=", "--name-only", "--no-renames", "--no-show-signature", "-z",
		"--diff-merges=separate", base.String()+".."+tip.String(), "--")
	return gitcli.SplitFields(output), err
}
