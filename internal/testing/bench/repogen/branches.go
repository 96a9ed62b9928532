package repogen

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
)

const (
	// staleProbability is the share of branches that fork anywhere in history.
	// The others fork in its last recentShare.
	staleProbability = 0.2
	recentShare      = 0.02
	// One in squashDivisor branches was squashed into main, and another one creates an asset.
	squashDivisor = 10
)

// branchPlan describes a branch that is not written yet.
type branchPlan struct {
	*Branch
	index       int
	commitCount int
	isSquashed  bool
	// newObjectNumber is the LFS object of the asset that the branch creates, or 0 for none.
	newObjectNumber int
	forkTree        *Tree
}

// getBranchCommitCount returns the number of commits outside main's history.
func (r *Repository) getBranchCommitCount() int {
	return min(3*(r.Size.BranchCount-1), r.Size.CommitCount/4)
}

func (r *Repository) getMainCommitCount() int { return r.Size.CommitCount - r.getBranchCommitCount() }

// planBranches fills Branches and returns a plan for each but main, in the order of their forks.
func (g *generator) planBranches() []*branchPlan {
	random := rand.New(rand.NewPCG(g.Seed, streamForks))
	firstRelease := g.Size.BranchCount - g.Size.getReleaseCount()
	g.Branches = []*Branch{{}}
	plans := make([]*branchPlan, g.Size.BranchCount-1)
	for index := range plans {
		plans[index] = &branchPlan{Branch: &Branch{}, index: index + 1}
	}
	for range g.getBranchCommitCount() {
		plans[random.IntN(len(plans))].commitCount++
	}
	for _, plan := range plans {
		g.Branches = append(g.Branches, plan.Branch)
		age := random.Float64()
		if plan.index >= firstRelease {
			plan.Name = fmt.Sprintf("release/%d", plan.index-firstRelease+1)
			plan.Scope = fmt.Sprintf("release-%d", plan.index-firstRelease+1)
		} else {
			plan.Name = fmt.Sprintf("work/team%02d/task%06d", plan.index%40, plan.index)
			if random.Float64() >= staleProbability {
				age *= recentShare
			}
		}
		plan.forkTime = int((1 - age) * float64(g.getMainCommitCount()))
		switch kind := random.IntN(squashDivisor); {
		case plan.commitCount == 0 || plan.Scope != "":
		case kind == 0:
			plan.isSquashed = true
		case kind == 1:
			plan.newObjectNumber = g.LFSObjectCount
			g.LFSObjectCount++
		}
	}
	slices.SortStableFunc(plans, func(left, right *branchPlan) int { return cmp.Compare(left.forkTime, right.forkTime) })
	return plans
}

// drawBranchEdits returns the edits of each commit of a branch, the same in
// every call, and adds their blobs to pack.
func (r *Repository) drawBranchEdits(plan *branchPlan, pack *Pack) [][]Edit {
	random := rand.New(rand.NewPCG(r.Seed, streamFirstBranch+uint64(plan.index)))
	commits := make([][]Edit, plan.commitCount)
	for index := range commits {
		commits[index] = r.drawTextEdits(random, pack)
	}
	if plan.newObjectNumber != 0 {
		commits[0] = append(commits[0], Edit{
			Path: fmt.Sprintf("Content/Incoming/Task%06d/SM_Draft.uasset", plan.index),
			Blob: pack.AddBlob(NewLFSObject(r.Seed, uint64(plan.newObjectNumber)).Pointer.Encode()),
		})
	}
	return commits
}

// writeBranches writes the commits of forked branches into batch.
func (r *Repository) writeBranches(plans []*branchPlan, batch *Batch) {
	var pack Pack
	for _, plan := range plans {
		random := rand.New(rand.NewPCG(r.Seed, uint64(plan.index)))
		tree := plan.forkTree
		commits := r.drawBranchEdits(plan, &pack)
		for index, edits := range commits {
			tree = tree.Apply(edits, &pack)
			plan.Tip = pack.AddCommit(r.newCommit(random, plan.forkTime+index+1, "Work on "+plan.Name, tree, plan.Tip))
		}
		if plan.index < r.Size.WorkingBranchCount {
			plan.Tree, plan.Edits = tree, slices.Concat(commits...)
		}
		plan.forkTree = nil // Lets the garbage collector free old trees.
		batch.Branches = append(batch.Branches, plan.Branch)
	}
	batch.Pack = pack.Encode()
}
