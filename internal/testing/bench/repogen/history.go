package repogen

import (
	"math"
	"math/rand/v2"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
)

const (
	mergeProbability    = 0.05
	wideEditProbability = 0.01
	// mergeCommitCount counts two commits on a side branch, one on main and the merge.
	mergeCommitCount = 4
	branchesPerBatch = 500
	// One in forkPointStride of main's last maxForkLag commits keeps its tree in the model.
	forkPointStride = 16
	maxForkLag      = 20_000
)

// writeHistory writes main and forks each planned branch from it on the way.
// Other goroutines write the branches, which is safe because trees are immutable.
func (g *generator) writeHistory(plans []*branchPlan) {
	mainBatch := &Batch{Branches: g.Branches[:1]}
	g.Batches = []*Batch{mainBatch}
	tasks := newTaskGroup()
	var ordinaryPlans, releasePlans, pendingSquashes []*branchPlan
	startBatch := func(plans []*branchPlan) {
		batch := &Batch{}
		g.Batches = append(g.Batches, batch)
		tasks.Go(func() error { g.writeBranches(plans, batch); return nil })
	}

	targetCount := g.getMainCommitCount()
	g.commitToMain("Add the project", g.writeFirstTree())
	for g.commitCount < targetCount {
		switch {
		case len(pendingSquashes) > 0:
			g.writeSquash(pendingSquashes[0])
			pendingSquashes = pendingSquashes[1:]
		case g.random.Float64() < mergeProbability && g.commitCount+mergeCommitCount <= targetCount:
			g.writeMerge()
		default:
			g.commitToMain("Update files", g.tree.Apply(g.drawEdits(g.commitCount+1), &g.pack))
		}
		for ; len(plans) > 0 && plans[0].forkTime <= g.commitCount; plans = plans[1:] {
			plan := plans[0]
			plan.forkTime, plan.Tip, plan.forkTree = g.commitCount, g.tip, g.tree
			if plan.isSquashed {
				pendingSquashes = append(pendingSquashes, plan)
			}
			if plan.Scope != "" {
				releasePlans = append(releasePlans, plan)
			} else if ordinaryPlans = append(ordinaryPlans, plan); len(ordinaryPlans) == branchesPerBatch {
				startBatch(ordinaryPlans)
				ordinaryPlans = nil
			}
		}
	}
	if len(ordinaryPlans) > 0 {
		startBatch(ordinaryPlans)
	}
	for plans := range slices.Chunk(releasePlans, 1) {
		startBatch(plans)
	}
	*g.Branches[0] = Branch{Name: api.DefaultBranch, Tip: g.tip, Tree: g.tree, forkTime: g.commitCount}
	mainBatch.Pack = g.pack.Encode()
	_ = tasks.Wait() // No task fails.
}

func (g *generator) commitToMain(message string, tree *Tree, mergedTips ...oid.ID) {
	var parents []oid.ID
	if !g.tip.IsZero() {
		parents = append([]oid.ID{g.tip}, mergedTips...)
	}
	g.commitCount++
	g.tip, g.tree = g.pack.AddCommit(g.newCommit(g.random, g.commitCount, message, tree, parents...)), tree
	if len(g.TrunkRevisions)%forkPointStride == 0 && g.getMainCommitCount()-g.commitCount <= maxForkLag {
		g.ForkPoints = append(g.ForkPoints, ForkPoint{g.tip, g.tree})
	}
	g.TrunkRevisions = append(g.TrunkRevisions, g.tip)
}

// writeMerge writes a side branch and a concurrent commit on main, and merges the two.
func (g *generator) writeMerge() {
	mergeTime := g.commitCount + mergeCommitCount
	mainTree := g.tree.Apply(g.drawEdits(mergeTime), &g.pack)
	sideTip, sideTree := g.tip, g.tree
	var sideEdits []Edit
	for range mergeCommitCount - 2 {
		edits := g.drawEdits(mergeTime)
		sideTree, sideEdits = sideTree.Apply(edits, &g.pack), append(sideEdits, edits...)
		g.commitCount++
		sideTip = g.pack.AddCommit(g.newCommit(g.random, g.commitCount, "Work on a feature", sideTree, sideTip))
	}
	g.commitToMain("Update files", mainTree)
	g.commitToMain("Merge a feature", g.tree.Apply(sideEdits, &g.pack), sideTip)
}

// writeSquash lands the text edits of a branch on main as one commit.
func (g *generator) writeSquash(plan *branchPlan) {
	edits := slices.Concat(g.drawBranchEdits(plan, &g.pack)...)
	g.commitToMain("Squash "+plan.Name, g.tree.Apply(edits, &g.pack))
}

// drawEdits returns edits of up to three files in one directory, which reach main at editTime.
func (g *generator) drawEdits(editTime int) []Edit {
	var edits []Edit
	if g.random.IntN(2) == 0 {
		source := &g.directories[g.firstAssetDirectory+PickSkewed(g.random, g.firstTextDirectory-g.firstAssetDirectory)]
		if g.Size.WideDirectoryCount > 0 && g.random.Float64() < wideEditProbability {
			source = &g.directories[1+g.random.IntN(g.Size.WideDirectoryCount)]
		}
		for _, asset := range source.drawFiles(g.random) {
			// One more edit must not cycle the asset back to its first shared object.
			hasUnusedObject := int(g.editCounts[asset])+1 < min(g.Size.SharedObjectCount, math.MaxUint16)
			if _, isEditable := g.FindEditableRank(asset); hasUnusedObject && !isEditable {
				g.editCounts[asset]++
				g.editTimes[asset] = int32(editTime)
				edits = append(edits, Edit{Path: g.GetPath(asset), Blob: g.addPointer(asset)})
			}
		}
	}
	if len(edits) > 0 {
		return edits
	}
	return g.drawTextEdits(g.random, &g.pack)
}

// drawTextEdits returns edits of up to three text files in one directory, and adds their blobs to pack.
func (r *Repository) drawTextEdits(random *rand.Rand, pack *Pack) []Edit {
	source := &r.directories[r.firstTextDirectory+PickSkewed(random, len(r.directories)-r.firstTextDirectory)]
	var edits []Edit
	for _, file := range source.drawFiles(random) {
		edits = append(edits, Edit{Path: r.GetPath(file), Blob: pack.AddBlob(NewText(random.Uint64(), uint64(file)))})
	}
	return edits
}

// drawFiles returns one to three distinct files of the directory.
func (d *directory) drawFiles(random *rand.Rand) []int {
	files := make([]int, 1+random.IntN(3))
	for index := range files {
		files[index] = d.firstFile + random.IntN(d.fileCount)
	}
	slices.Sort(files)
	return slices.Compact(files)
}
