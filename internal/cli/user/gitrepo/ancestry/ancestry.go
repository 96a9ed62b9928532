// Package ancestry answers questions about the commit history of a clone without starting Git.
//
// It uses Git's commit-graph file, respects the boundary of a shallow clone and grafts, and ignores replacement refs.
// IsAncestor and FindMergeBases are exact. The lists are exact for commits in the commit graph. For
// others they end their search by commit times like "git rev-list", and tolerate the same clock skew.
package ancestry

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"causal.example/causal/internal/cli/user/gitrepo/objectdb"
	"causal.example/causal/internal/git/oid"
)

// skewAllowance is the number of further commits that a list examines once their times say that it is complete.
const skewAllowance = 5

// Graph is the history of a clone. It is safe for concurrent use.
type Graph struct {
	objects         *objectdb.DB
	commonDirectory string
	getCommitGraph  func() commitGraph
}

// New returns the history in objects. It reads the commit-graph file at the first query that needs a walk.
func New(objects *objectdb.DB, commonDirectory string) *Graph {
	return &Graph{
		objects: objects, commonDirectory: commonDirectory,
		getCommitGraph: sync.OnceValue(func() commitGraph { return readCommitGraph(objects.GetDirectory()) }),
	}
}

// ListParents returns the parents of commit that walks follow.
func (g *Graph) ListParents(commit oid.ID) ([]oid.ID, error) {
	if parents, isGrafted := readGrafts(g.commonDirectory)[commit]; isGrafted {
		return parents, nil
	}
	decoded, err := g.objects.ReadCommit(commit)
	if err != nil {
		return nil, err
	}
	return decoded.Parents, nil
}

// IsAncestor reports whether descendant is, or descends from, ancestor, which need not be in the clone.
func (g *Graph) IsAncestor(ancestor, descendant oid.ID) (bool, error) {
	if isPresent := g.objects.Has(ancestor); !isPresent || ancestor == descendant {
		return isPresent, nil
	}
	return g.IsReachable(ancestor, []oid.ID{descendant})
}

// IsReachable reports whether one of tips is, or descends from, commit.
func (g *Graph) IsReachable(commit oid.ID, tips []oid.ID) (bool, error) {
	if slices.Contains(tips, commit) {
		return true, nil
	}
	w := g.newWalk()
	target, err := w.getNode(commit)
	if err != nil {
		return false, err
	}
	w.mark(target, fromLeft)
	if err := w.markAll(tips, fromRight); err != nil {
		return false, err
	}
	// Only a proper ancestor of target can be settled, so every path from tips to target stays open.
	_, err = w.findCommonAncestors(func() bool { return target.flags&fromRight != 0 || w.queue[0].level < target.level })
	return target.flags&fromRight != 0, err
}

// findCommonAncestors spreads fromLeft and fromRight until isDone, and returns the commits that got both
// other than through a child that had both. Under clock skew one of them can be an ancestor of another.
func (w *walk) findCommonAncestors(isDone func() bool) (common []*node, err error) {
	for w.openCount > 0 && !isDone() {
		next := w.popNode()
		inherited := next.flags & (fromLeft | fromRight | settled)
		if inherited == fromLeft|fromRight {
			common, inherited = append(common, next), inherited|settled
		}
		parents, err := w.listParents(next)
		if err != nil {
			return nil, err
		}
		for _, parent := range parents {
			w.mark(parent, inherited)
		}
	}
	return slices.DeleteFunc(common, func(candidate *node) bool { return candidate.flags&settled != 0 }), nil
}

// FindMergeBases returns the common ancestors of left and right that no other one descends from, newest first.
func (g *Graph) FindMergeBases(left, right oid.ID) ([]oid.ID, error) {
	w := g.newWalk()
	if err := cmp.Or(w.markAll([]oid.ID{left}, fromLeft), w.markAll([]oid.ID{right}, fromRight)); err != nil {
		return nil, err
	}
	common, err := w.findCommonAncestors(func() bool { return false })
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(common, func(left, right *node) int { return cmp.Compare(right.time, left.time) })
	bases := listIDs(common)
	for index := len(bases) - 1; index >= 0 && len(bases) > 1; index-- {
		others := slices.Delete(slices.Clone(bases), index, index+1)
		isRedundant, err := g.IsReachable(bases[index], others)
		if err != nil {
			return nil, err
		}
		if isRedundant {
			bases = others
		}
	}
	return bases, nil
}

// FindMergeBase returns the first of FindMergeBases, or zero if there is none.
func (g *Graph) FindMergeBase(left, right oid.ID) (oid.ID, error) {
	bases, err := g.FindMergeBases(left, right)
	if len(bases) == 0 {
		return oid.Zero, err
	}
	return bases[0], nil
}

// ListCommits returns the ancestors of tips, which count too, that are no ancestors of excluded.
// The order is that of "git rev-list --topo-order --reverse": parents first.
func (g *Graph) ListCommits(tips, excluded []oid.ID) ([]oid.ID, error) {
	return g.listExclusive(tips, excluded, math.MaxInt)
}

// ListFirstParents is ListCommits that follows only first parents from tips.
func (g *Graph) ListFirstParents(tips, excluded []oid.ID) ([]oid.ID, error) {
	return g.listExclusive(tips, excluded, 1)
}

// FindForkPoint returns the nearest commit on the first-parent line of tip that is an ancestor of excluded, or zero.
func (g *Graph) FindForkPoint(tip oid.ID, excluded []oid.ID) (oid.ID, error) {
	exclusive, err := g.ListFirstParents([]oid.ID{tip}, excluded)
	if err != nil || len(exclusive) == 0 {
		return tip, err
	}
	parents, err := g.ListParents(exclusive[0])
	if len(parents) == 0 {
		return oid.Zero, err
	}
	return parents[0], nil
}

// listExclusive follows at most parentLimit parents of each listed commit.
func (g *Graph) listExclusive(tips, excluded []oid.ID, parentLimit int) ([]oid.ID, error) {
	// A pushed tip is the usual case, and then thousands of excluded commits need not be read.
	tips = slices.DeleteFunc(slices.Clone(tips), func(tip oid.ID) bool { return slices.Contains(excluded, tip) })
	if len(tips) == 0 {
		return nil, nil
	}
	w := g.newWalk()
	if err := cmp.Or(w.markAll(excluded, settled), w.markAll(tips, fromLeft)); err != nil {
		return nil, err
	}
	var listed []*node
	// oldestTime is that of the listed commits without a level. Only those can have been listed before a descendant was seen.
	oldestTime, allowance := int64(math.MaxInt64), skewAllowance
	for len(w.queue) > 0 {
		if first := w.queue[0]; w.openCount > 0 || (first.level == unknownLevel && first.time >= oldestTime) {
			allowance = skewAllowance
		} else if allowance--; allowance < 0 || first.level != unknownLevel || len(listed) == 0 {
			break
		}
		next := w.popNode()
		parents, err := w.listParents(next)
		if err != nil {
			return nil, err
		}
		if next.flags&settled != 0 {
			if err := w.settleAll(parents); err != nil {
				return nil, err
			}
			continue
		}
		if listed, next.flags = append(listed, next), next.flags|visited; next.level == unknownLevel {
			oldestTime = min(oldestTime, next.time)
		}
		for _, parent := range parents[:min(len(parents), parentLimit)] {
			w.mark(parent, fromLeft)
		}
	}
	return w.sortTopologically(slices.DeleteFunc(listed, func(candidate *node) bool { return candidate.flags&settled != 0 }))
}

// settleAll settles pending, and at once those of their ancestors that were already listed.
func (w *walk) settleAll(pending []*node) error {
	for len(pending) > 0 {
		next := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		if next.flags&(visited|settled) == visited {
			parents, err := w.listParents(next)
			if err != nil {
				return err
			}
			pending = append(pending, parents...)
		}
		w.mark(next, settled)
	}
	return nil
}

// sortTopologically puts parents first, and keeps the commits of each line of history together.
func (w *walk) sortTopologically(nodes []*node) ([]oid.ID, error) {
	childCounts, parentsByChild := make(map[*node]int, len(nodes)), make(map[*node][]*node, len(nodes))
	for _, child := range nodes {
		parents, err := w.listParents(child)
		if err != nil {
			return nil, err
		}
		parentsByChild[child] = slices.DeleteFunc(parents, func(parent *node) bool { return parent.flags&(visited|settled) != visited })
		for _, parent := range parentsByChild[child] {
			childCounts[parent]++
		}
	}
	stack := slices.DeleteFunc(slices.Clone(nodes), func(candidate *node) bool { return childCounts[candidate] > 0 })
	slices.SortStableFunc(stack, func(left, right *node) int { return cmp.Compare(right.time, left.time) })
	slices.Reverse(stack)
	var sorted []*node
	for len(stack) > 0 {
		next := stack[len(stack)-1]
		stack, sorted = stack[:len(stack)-1], append(sorted, next)
		for _, parent := range parentsByChild[next] {
			if childCounts[parent]--; childCounts[parent] == 0 {
				stack = append(stack, parent)
			}
		}
	}
	slices.Reverse(sorted)
	return listIDs(sorted), nil
}

func listIDs(nodes []*node) []oid.ID {
	var ids []oid.ID
	for _, listed := range nodes {
		ids = append(ids, listed.id)
	}
	return ids
}
