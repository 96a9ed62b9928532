package workcopy

import (
	"context"
	"slices"
	"strings"

	"causal.example/causal/internal/git/oid"
)

// commitPair is a commit and its copy, one on each side of a comparison.
type commitPair struct {
	left, right oid.ID
	// hasSameCommitter holds for the copy that a submit or a replay makes, and not for another user's cherry-pick.
	hasSameCommitter bool
}

// findCopies pairs the commits that only left has with those that only right has, in the order of left, oldest first.
// Both commits of a pair have the same author, author date, message and change.
func (c *Copy) findCopies(ctx context.Context, left, right oid.ID) ([]commitPair, error) {
	output, err := c.Git.Read(ctx, "rev-list", "--topo-order", "--reverse", "--min-parents=1", "--max-parents=1", "--left-right",
		"--no-commit-header", "--format=%m%H %at %ae %s", left.String()+"..."+right.String())
	if err != nil {
		return nil, err
	}
	var leftCommits []oid.ID
	identities, candidates := map[oid.ID]string{}, map[string][]oid.ID{}
	for line := range strings.Lines(output) {
		idText, identity, _ := strings.Cut(strings.TrimSpace(line[1:]), " ")
		id, err := oid.Parse(idText)
		if err != nil {
			return nil, err
		}
		if line[0] == '<' {
			leftCommits, identities[id] = append(leftCommits, id), identity
		} else {
			candidates[identity] = append(candidates[identity], id)
		}
	}
	var pairs []commitPair
	for _, id := range leftCommits {
		identity := identities[id]
		for index, candidate := range candidates[identity] {
			pair, isCopy, err := c.compareCommits(ctx, id, candidate)
			if err != nil {
				return nil, err
			}
			if isCopy {
				pairs, candidates[identity] = append(pairs, pair), slices.Delete(candidates[identity], index, index+1)
				break
			}
		}
	}
	return pairs, nil
}

// findLandedCommits returns the commits of local that a rebase onto target omits. Another user's cherry-pick
// is no submit, so it does not count if target has undone it, and neither do the later ones.
func (c *Copy) findLandedCommits(ctx context.Context, local, target oid.ID) (map[oid.ID]bool, error) {
	pairs, err := c.findCopies(ctx, local, target)
	isLanded := map[oid.ID]bool{}
	for index, pair := range pairs {
		if !slices.ContainsFunc(pairs[index:], func(later commitPair) bool { return later.hasSameCommitter }) {
			if isUndone, err := c.lacksMergeableChange(ctx, target, pair.left); err != nil || isUndone {
				return isLanded, err
			}
		}
		isLanded[pair.left] = true
	}
	return isLanded, err
}

// lacksMergeableChange reports whether a cherry-pick of commit changes a mergeable file of target without a conflict, and no unmergeable one.
func (c *Copy) lacksMergeableChange(ctx context.Context, target, commit oid.ID) (bool, error) {
	picked, err := c.PickCommit(ctx, target, commit)
	if err != nil {
		return false, err
	}
	paths, err := c.ListDifferentPaths(ctx, target, picked.Tree)
	if err != nil {
		return false, err
	}
	if paths = slices.DeleteFunc(paths, MatchFiles(picked.Conflicts)); len(paths) == 0 {
		return false, nil
	}
	isUnmergeable, err := c.FindUnmergeable(ctx, paths)
	return !slices.ContainsFunc(paths, func(path string) bool { return isUnmergeable[path] }), err
}

// compareCommits reports whether left and right have the same change and message, apart from appended lines.
func (c *Copy) compareCommits(ctx context.Context, left, right oid.ID) (pair commitPair, isCopy bool, _ error) {
	leftCommit, err := c.ReadCommit(left)
	if err != nil {
		return pair, false, err
	}
	rightCommit, err := c.ReadCommit(right)
	if err != nil {
		return pair, false, err
	}
	if !strings.HasPrefix(leftCommit.Message, rightCommit.Message) && !strings.HasPrefix(rightCommit.Message, leftCommit.Message) {
		return pair, false, nil
	}
	pair = commitPair{left: left, right: right, hasSameCommitter: leftCommit.Committer.Email == rightCommit.Committer.Email}
	leftDiff, err := c.Diff(ctx, leftCommit.Parents[0], left)
	if err != nil {
		return pair, false, err
	}
	rightDiff, err := c.Diff(ctx, rightCommit.Parents[0], right)
	if isEqual := slices.Equal(leftDiff, rightDiff); isEqual || len(rightDiff) == 0 || err != nil {
		return pair, isEqual, err
	}
	// A copy that needed a line merge has other blobs.
	merge, err := c.PickCommit(ctx, rightCommit.Parents[0], left)
	return pair, len(merge.Conflicts) == 0 && merge.Tree == rightCommit.Tree, err
}

// listRewrittenTips returns the tips of the current branch that an amend or a rebase has replaced since it got SharedBase.
func (c *Copy) listRewrittenTips(ctx context.Context) (tips []oid.ID, _ error) {
	entries, err := readReflogEntries(ctx, c.Git, "refs/heads/"+c.Branch)
	for index := 1; index < len(entries); index++ {
		if !rewritePattern.MatchString(entries[index-1].subject) {
			continue
		}
		tip := entries[index].commit
		if hasBase, err := c.IsAncestor(ctx, c.SharedBase, tip); !hasBase {
			return tips, err
		}
		tips = append(tips, tip)
	}
	return tips, err
}

// FindRewrittenSubmit returns the newest ancestor of rewrittenTips that the user has
// landed on pushedTip as a copy, and of which HEAD has no version, or zero if there is none.
func (c *Copy) FindRewrittenSubmit(ctx context.Context, pushedTip oid.ID) (oid.ID, error) {
	rewrittenTips, err := c.listRewrittenTips(ctx)
	if err != nil || len(rewrittenTips) == 0 {
		return oid.Zero, err
	}
	keptPairs, err := c.findCopies(ctx, c.Head, pushedTip)
	if err != nil {
		return oid.Zero, err
	}
	for _, tip := range rewrittenTips {
		pairs, err := c.findCopies(ctx, tip, pushedTip)
		if err != nil {
			return oid.Zero, err
		}
		for _, pair := range pairs {
			if !pair.hasSameCommitter || slices.ContainsFunc(keptPairs, func(kept commitPair) bool { return kept.right == pair.right }) {
				continue
			}
			if isPulled, err := c.IsAncestor(ctx, pair.right, c.Head); !isPulled {
				return pairs[len(pairs)-1].left, err
			}
		}
	}
	return oid.Zero, nil
}
