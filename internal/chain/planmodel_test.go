package chain_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/plans"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// planWalk is a moveWalk in two scopes, in which every merge, squash and carry is a plan of the rules.
type planWalk struct{ *moveWalk }

var planBranches = []string{"main", "A", "B", "R", "H"}

// TestRandomPlansNeitherDuplicateNorSeparateAnAsset checks that no plan has an asset more often than its inputs or apart
// from its sidecar, that one choice ends each conflict, and that the planned commit is accepted.
func TestRandomPlansNeitherDuplicateNorSeparateAnAsset(t *testing.T) {
	t.Parallel()
	for _, hasSidecars := range []bool{false, true} {
		t.Run(fmt.Sprintf("sidecars=%t", hasSidecars), func(t *testing.T) {
			t.Parallel()
			counts := map[string]int{}
			for offset := range uint64(*walkCount / 6) {
				seed := *firstSeed + offset
				t.Run(fmt.Sprint(seed), func(t *testing.T) { runPlanWalk(t, seed, hasSidecars, counts) })
			}
			t.Log(counts)
			for _, name := range []string{"sync", "merge", "squash", "merge between scopes", "choice"} {
				require.Positive(t, counts[name], name)
			}
		})
	}
}

func runPlanWalk(t *testing.T, seed uint64, hasSidecars bool, counts map[string]int) {
	w := planWalk{&moveWalk{
		memoryDriver: runScript(t, ""), seed: seed, random: rand.New(rand.NewPCG(seed, 4)), hasSidecars: hasSidecars,
		versions: map[string]assetVersion{}, counts: counts, reportFailure: t.Fatal,
	}}
	root := w.createCommit(chain.Commit{}, w.addSidecars(assetTree{"x/a.umap": w.createAsset(""), "x/b.umap": w.createAsset("")}))
	for _, branch := range planBranches {
		w.localTips[branch] = root
		options := map[string][]string{"R": {"scope=release"}, "H": {"scope=release"}}[branch]
		require.Empty(t, w.Push("admin", []string{branch}, options).Cause)
	}
	operations := []func(string){w.changeFile, w.changeFile, w.changeFile, w.mergeOther, w.mergeOther, w.retractFile}
	for range moveWalkStepCount {
		chooseElement(w.random, operations)(chooseElement(w.random, planBranches))
	}
}

// pushCommit pushes a child of the branch's tip with the locks of heldPaths, and returns the cause of a refusal.
func (w planWalk) pushCommit(kind, branch string, header chain.Commit, tree assetTree, heldPaths []string, options ...string) string {
	for _, filePath := range heldPaths {
		check := w.checkLock(branch, filePath, "")
		w.grantLock(check, "alice")
		defer w.ledger.releaseLock(check.File)
	}
	tip := w.getTip(branch)
	header.Parents = slices.Insert(header.Parents, 0, tip)
	w.localTips[branch] = w.createCommit(header, tree)
	outcome := w.Push("alice", []string{branch}, append(options, "land"))
	var changes []string
	for _, filePath := range listChangedPaths(w.getTree(tip), w.getTree(w.localTips[branch])) {
		changes = append(changes, filePath+"="+tree[filePath])
	}
	w.trace = append(w.trace, fmt.Sprintf("%s on %s: %.4s (parents %.4s) %v, holding %v %v %s",
		kind, branch, w.localTips[branch], header.Parents, changes, heldPaths, options, outcome.Cause))
	return outcome.Cause
}

func (w planWalk) countAssets(tree assetTree) map[int]int {
	counts := map[int]int{}
	for _, content := range w.listContents(tree) {
		if !strings.HasPrefix(content, "redirector") {
			counts[w.versions[content].asset]++
		}
	}
	return counts
}

// checkTree compares the result of a plan with the ground truth of its inputs.
func (w planWalk) checkTree(kind string, tree assetTree, inputs ...oid.ID) {
	for asset, count := range w.countAssets(tree) {
		hasCount := func(input oid.ID) bool { return w.countAssets(w.readTree(input))[asset] >= count }
		w.require(count == 1 || slices.ContainsFunc(inputs, hasCount), "the %s of %.4s duplicates asset %d in %v", kind, inputs, asset, tree)
	}
	w.require(maps.Equal(tree, w.addSidecars(maps.Clone(tree))), "the %s of %.4s separates a sidecar in %v", kind, inputs, tree)
	w.counts[kind]++
}

func (w planWalk) takeFile(tree assetTree, filePath string, commit oid.ID) {
	if tree[filePath] = w.readTree(commit)[filePath]; tree[filePath] == "" {
		delete(tree, filePath)
	}
}

// syncPaths gives the branch the heads of paths, and reports false if the plan asks.
func (w planWalk) syncPaths(branch string, paths []string) bool {
	var keys []filekey.Key
	for _, filePath := range paths {
		keys = append(keys, filekey.FromPath(filePath))
	}
	plan, err := plans.PlanCarry(w.rules, w.GetScope(branch), w.getTip(branch), keys)
	require.NoError(w.t, err)
	if len(plan.Conflicts) > 0 {
		w.counts["sync that asks"]++
		return false
	}
	header, tree := chain.Commit{}, w.readTree(w.getTip(branch))
	for _, file := range plan.Files {
		w.takeFile(tree, string(file.File.Key), file.Link.Revision)
		header.CarriedRevisions = append(header.CarriedRevisions, file.Link.Revision)
	}
	w.checkTree("sync", tree, append([]oid.ID{w.getTip(branch)}, header.CarriedRevisions...)...)
	w.require(w.pushCommit("sync", branch, header, tree, nil) == "", "the sync of %v was refused", paths)
	w.require(!w.isBehind(branch, paths), "%v are behind after their sync", paths)
	return true
}

func (w planWalk) changeFile(branch string) {
	paths := w.choosePaths(branch)
	if w.isBehind(branch, paths) && !w.syncPaths(branch, paths) {
		return
	}
	old := w.readTree(w.getTip(branch))
	if tree := w.changeFiles(old, paths); w.hasSidecars || !w.hasFalseEvidence(old, tree) {
		w.pushCommit("change", branch, chain.Commit{}, tree, paths)
	}
}

// hasFalseEvidence reports whether a change removes one asset and adds another with its file name. Without GUIDs, the
// rules store that as a move, and then count the two as one asset.
func (w planWalk) hasFalseEvidence(before, after assetTree) bool {
	for source, oldContent := range before {
		for destination, newContent := range after {
			isNamesake := source != destination && path.Base(source) == path.Base(destination)
			isChanged := after[source] != oldContent && before[destination] != newContent
			if isNamesake && isChanged && w.versions[oldContent].asset != w.versions[newContent].asset {
				return true
			}
		}
	}
	return false
}

func (w planWalk) retractFile(branch string) {
	filePath := chooseElement(w.random, movePaths)
	if w.Retract("alice", branch, filePath, "").Cause == "" {
		w.trace = append(w.trace, fmt.Sprintf("retract of %s on %s", filePath, branch))
	}
}

// buildMergeQuery returns the query for Git's merge of other into branch, and that merge.
func (w planWalk) buildMergeQuery(kind plans.MergeKind, branch, other string) (plans.MergeQuery, assetTree) {
	ours, theirs := w.getTip(branch), w.getTip(other)
	query := plans.MergeQuery{
		Unpushed: plans.Unpushed{Scope: w.GetScope(branch), User: "alice", OldTip: ours},
		Kind:     kind, Base: w.findMergeBase(ours, theirs), Ours: ours, Theirs: theirs, LockBase: ours, SourceBranch: other,
	}
	tree, base := w.readTree(ours), w.readTree(query.Base)
	for _, filePath := range listChangedPaths(w.getTree(query.Base), w.getTree(theirs)) {
		if tree[filePath] == base[filePath] {
			w.takeFile(tree, filePath, theirs)
		} else if tree[filePath] != w.readTree(theirs)[filePath] {
			query.ConflictKeys = append(query.ConflictKeys, filekey.FromPath(filePath))
		}
	}
	draft := plans.Draft{Commit: chain.Commit{Parents: []oid.ID{ours, theirs}}}
	draft.ID = w.createCommit(draft.Commit, tree)
	require.NoError(w.t, w.history.Diff(ours, draft.ID, func(change chain.Change) error {
		draft.Changes = append(draft.Changes, chain.Entry{Path: change.Path, Blob: change.NewBlob})
		return nil
	}))
	query.Drafts, query.Result = []plans.Draft{draft}, draft.ID
	return query, tree
}

// planWithChoices answers each conflict of query at random.
func (w planWalk) planWithChoices(query plans.MergeQuery) plans.MergePlan {
	for range movePaths {
		plan, err := plans.PlanMerge(w.rules, query)
		require.NoError(w.t, err)
		if len(plan.Conflicts) == 0 {
			return plan
		}
		for _, conflict := range plan.Conflicts {
			w.require(!conflict.IsStale, "pushed work is stale in %v", conflict.Paths)
			choices := chooseElement(w.random, []*[]filekey.Key{&query.OursKeys, &query.TheirsKeys})
			*choices = append(*choices, filekey.FromPath(conflict.Paths[0]))
			w.trace = append(w.trace, fmt.Sprintf("conflict %v: ours %v, theirs %v", conflict.Paths, query.OursKeys, query.TheirsKeys))
			w.counts["choice"]++
		}
	}
	w.require(false, "the conflicts of %.4s and %.4s do not end", query.Ours, query.Theirs)
	return plans.MergePlan{}
}

func (w planWalk) mergeOther(branch string) {
	other := chooseElement(w.random, planBranches)
	kind := chooseElement(w.random, []plans.MergeKind{plans.KindMerge, plans.KindMerge, plans.KindSquash})
	if w.history.listAncestors(w.getTip(branch))[w.getTip(other)] {
		return
	}
	query, tree := w.buildMergeQuery(kind, branch, other)
	choiceCount := w.counts["choice"]
	plan := w.planWithChoices(query)
	hasChoice := w.counts["choice"] > choiceCount
	inputs := []oid.ID{query.Ours, query.Theirs}
	for _, file := range plan.Files {
		w.takeFile(tree, file.Path, file.Commit)
		if file.Commit != query.Result {
			inputs = append(inputs, file.Commit)
		}
	}
	var heldPaths, options []string
	for _, lock := range plan.Locks {
		if lock.IsBehind { // The user must first take the head, which neither side has.
			w.counts["merge that is behind"]++
			return
		}
		if heldPaths = append(heldPaths, lock.Path); lock.IsOverwrite {
			options = []string{"overwrite"}
		}
	}
	w.checkTree(string(kind), tree, inputs...)
	if w.GetScope(branch) != w.GetScope(other) {
		w.counts["merge between scopes"]++
	}
	header := chain.Commit{CarriedRevisions: plan.CarriedRevisions}
	if kind == plans.KindMerge {
		header.Parents = []oid.ID{query.Theirs}
	}
	cause := w.pushCommit(string(kind)+" of "+other, branch, header, tree, heldPaths, options...)
	if cause == string(chain.CauseBehind) && kind == plans.KindSquash && (hasChoice || w.GetScope(branch) != w.GetScope(other)) {
		// The plan is checked as a merge. With one parent, a chosen version can be behind, and a delete that this
		// scope has too can look like a second move.
		w.counts["refused squash"]++
		return
	}
	w.require(cause == "", "the planned %s was refused", kind)
}
