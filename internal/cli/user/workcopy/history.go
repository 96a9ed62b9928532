package workcopy

import (
	"context"
	"slices"
	"strings"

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
// so where it can, it compares only with the branch itself or with its parent.
func (c *Copy) findSharedBase(ctx context.Context) (oid.ID, error) {
	if c.Head.IsZero() {
		return oid.Zero, nil
	}
	base, tip, err := c.findCommonAncestor(ctx, c.Branch)
	c.TrackingTip = tip
	if err != nil || !base.IsZero() {
		return base, err
	}
	origin, err := c.readBranchOrigin(ctx, c.Branch)
	if err != nil {
		return oid.Zero, err
	}
	base, _, err = c.findCommonAncestor(ctx, origin.parent)
	if err != nil || base == c.Head || (origin.hasOnlyOwnCommits && base.String() == origin.startCommit) {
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
	if base == tip || base.IsZero() {
		return false, nil
	}
	commits, err := c.listCommits(ctx, "--full-history", tip.String(), "^"+base.String(), "--", ":(literal)"+path)
	if err != nil {
		return false, err
	}
	for _, commit := range commits {
		if entry, err := c.LookUpFile(commit, path); err != nil || entry.ID == content {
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

// FindParentBranch returns the branch that branch was created from according to
// its upstream or the reflogs, or "" if they do not say.
func (c *Copy) FindParentBranch(ctx context.Context, branch string) (string, error) {
	origin, err := c.readBranchOrigin(ctx, branch)
	return origin.parent, err
}

// branchOrigin is what the clone remembers of a local branch's creation.
type branchOrigin struct {
	parent      string
	startCommit string
	// hasOnlyOwnCommits reports that nothing but "git commit" has moved the branch.
	hasOnlyOwnCommits bool
}

func (c *Copy) readBranchOrigin(ctx context.Context, branch string) (branchOrigin, error) {
	var origin branchOrigin
	if branch == "" {
		return origin, nil
	}
	if upstream := c.GetUpstream(branch); upstream != branch {
		origin.parent = upstream
	}
	entries, err := c.readReflog(ctx, "refs/heads/"+branch)
	if err != nil || len(entries) == 0 {
		return origin, err
	}
	startCommit, startPoint, isCreation := strings.Cut(entries[len(entries)-1], " branch: Created from ")
	if !isCreation {
		return origin, nil
	}
	origin.startCommit = startCommit
	origin.hasOnlyOwnCommits = !slices.ContainsFunc(entries[:len(entries)-1], func(entry string) bool {
		_, subject, _ := strings.Cut(entry, " ")
		return !strings.HasPrefix(subject, "commit: ")
	})
	if origin.parent == "" && startPoint != "HEAD" {
		origin.parent = c.TrimBranchPrefix(startPoint)
	}
	if origin.parent == "" {
		origin.parent, err = c.findCheckoutSource(ctx, branch, startCommit)
	}
	return origin, err
}

// findCheckoutSource returns the branch that HEAD was on when branch was created at startCommit.
// Checkouts from before that time were of a deleted branch with the same name.
func (c *Copy) findCheckoutSource(ctx context.Context, branch, startCommit string) (string, error) {
	selectors, err := c.readReflog(ctx, "refs/heads/"+branch, "--date=unix", "--format=%gd")
	if err != nil || len(selectors) == 0 {
		return "", err
	}
	_, creationTime, _ := strings.Cut(strings.TrimSuffix(selectors[len(selectors)-1], "}"), "@{")
	entries, err := c.readReflog(ctx, "HEAD", "--max-age="+creationTime)
	for _, entry := range slices.Backward(entries) {
		move, isCheckout := strings.CutPrefix(entry, startCommit+" checkout: moving from ")
		if source, isMatch := strings.CutSuffix(move, " to "+branch); isCheckout && isMatch {
			return source, nil
		}
	}
	return "", err
}

// readReflog returns the commit and subject of each entry, newest first. flags are further options of git log.
func (c *Copy) readReflog(ctx context.Context, ref string, flags ...string) ([]string, error) {
	arguments := []string{"log", "--ignore-missing", "--walk-reflogs", "--no-show-signature", "-z", "--format=%H %gs"}
	output, err := c.Git.Read(ctx, slices.Concat(arguments, flags, []string{ref, "--"})...)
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
