package chain_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/retraction"
	"causal.example/causal/internal/chain/scenario"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

const (
	moveWalkStepCount = 120
	sidecarSuffix     = ".meta"
)

var (
	firstSeed    = flag.Uint64("first-seed", 0, "first seed of the random histories of moves")
	moveBranches = []string{"main", "A", "B", "C"}
	movePaths    = strings.Fields("x/a.umap x/b.umap x/c.umap x/d.umap y/a.umap y/b.umap y/c.umap y/d.umap " +
		"z/a.umap z/b.umap z/c.umap z/d.umap")
)

// assetVersion is the ground truth about one content. The rules never see it.
type assetVersion struct {
	asset int
	edits []int
}

// listEditsNotIn returns the edits of v that none of others has.
func (v assetVersion) listEditsNotIn(others ...[]int) []int {
	known := slices.Concat(others...)
	return slices.DeleteFunc(slices.Clone(v.edits), func(edit int) bool { return slices.Contains(known, edit) })
}

// deliberateDelete is a version that a holder deleted.
type deliberateDelete struct {
	revision      oid.ID
	path, content string
}

// moveWalk is one random history of assets that move between paths, always with evidence.
type moveWalk struct {
	*memoryDriver
	seed   uint64
	random *rand.Rand
	// hasSidecars gives each asset a sidecar with its GUID, and replaces redirectors with that evidence.
	hasSidecars bool
	versions    map[string]assetVersion
	// discardedEdits were reverted, overwritten or retracted on purpose.
	discardedEdits []int
	deletes        []deliberateDelete
	commits        []oid.ID
	counts         map[string]int
	// copiedAssets were deleted at one path and restored by a holder at another. No commit connects the two paths, so
	// a branch that lacks the delete can have both.
	copiedAssets map[int]bool
	// restoreCounts has the number of times that a holder put each asset back on a branch that lacked it.
	restoreCounts map[int]int
	// trace describes each change of the server, for the failure message.
	trace []string
	// reportFailure gets a violation and the trace, and does not return.
	reportFailure func(...any)
}

// TestRandomMovesNeitherForkNorLoseAnAsset runs edits, moves, stock Git operations, partial checkouts and retracts. It
// checks that no tip has two copies of an asset or loses an edit, that edits never diverge, that a change with its
// locks is accepted, and that a planned carry is accepted and makes its files lockable.
func TestRandomMovesNeitherForkNorLoseAnAsset(t *testing.T) {
	t.Parallel()
	for _, hasSidecars := range []bool{false, true} {
		t.Run(fmt.Sprintf("sidecars=%t", hasSidecars), func(t *testing.T) {
			t.Parallel()
			counts := map[string]int{}
			for offset := range uint64(*walkCount / 6) {
				seed := *firstSeed + offset
				t.Run(fmt.Sprint(seed), func(t *testing.T) { runMoveWalk(t, seed, hasSidecars, counts, t.Fatal) })
			}
			t.Log(counts)
			for _, name := range []string{
				"accepted squash", "refused squash", "accepted merge", "refused merge", "accepted checkout",
				"refused checkout", "accepted sync", "accepted locked revert", "retracts of several files",
			} {
				require.Positive(t, counts[name], name)
			}
		})
	}
}

// A known failure: the revert moves the asset back to its redirector's target, and only the redirector counts as evidence.
func TestRevertOfARedirectorForksAsExpected(t *testing.T) {
	require.PanicsWithValue(t,
		"seed 17004771: two copies in map[x/a.umap:c16 x/b.umap:redirector:y/b#6 x/c.umap:c1 y/b.umap:c4#5 z/b.umap:c4#5#20]",
		func() { runMoveWalk(t, 17004771, false, map[string]int{}, func(report ...any) { panic(report[0]) }) })
}

func runMoveWalk(t *testing.T, seed uint64, hasSidecars bool, counts map[string]int, reportFailure func(...any)) {
	w := &moveWalk{
		memoryDriver: runScript(t, ""), seed: seed, random: rand.New(rand.NewPCG(seed, 2)), hasSidecars: hasSidecars,
		versions: map[string]assetVersion{}, counts: counts, copiedAssets: map[int]bool{}, restoreCounts: map[int]int{},
		reportFailure: reportFailure,
	}
	root := w.addSidecars(assetTree{"x/a.umap": w.createAsset(""), "x/b.umap": w.createAsset("")})
	w.commits = []oid.ID{w.createCommit(chain.Commit{}, root)}
	for _, branch := range moveBranches {
		w.localTips[branch] = w.commits[0]
		require.Empty(t, w.Push("admin", []string{branch}, nil).Cause)
	}
	operations := slices.Concat(
		slices.Repeat([]func(string){w.changeWithLocks}, 4), slices.Repeat([]func(string){w.retractHead}, 2),
		[]func(string){
			w.changeWithoutLocks, w.mergeBranch, w.squashBranch, w.pickCommit, w.checkOutFiles, w.revertCommit,
			w.revertWithLocks, w.mergeByPlan,
		},
	)
	for range moveWalkStepCount {
		chooseElement(w.random, operations)(chooseElement(w.random, moveBranches))
	}
}

// chooseElement returns the zero value if values is empty.
func chooseElement[T any](random *rand.Rand, values []T) (chosen T) {
	if len(values) > 0 {
		chosen = values[random.IntN(len(values))]
	}
	return chosen
}

func (w *moveWalk) require(condition bool, format string, arguments ...any) {
	if !condition {
		w.reportFailure(fmt.Sprintf("seed %d: %s", w.seed, fmt.Sprintf(format, arguments...)), "\n"+strings.Join(w.trace, "\n"))
	}
}

// assetTree maps paths to contents.
type assetTree map[string]string

func (w *moveWalk) getTip(branch string) oid.ID { return w.ledger.branches[branch].Tip }

func (w *moveWalk) readTree(commit oid.ID) assetTree {
	tree := assetTree{}
	for filePath, file := range w.getTree(commit) {
		tree[filePath] = file.Content
	}
	return tree
}

func (w *moveWalk) readParentTree(commit oid.ID) assetTree {
	return w.readTree(cmp.Or(cmp.Or(w.history.commits[commit].Parents...), commit))
}

func (w *moveWalk) createCommit(header chain.Commit, tree assetTree) oid.ID {
	var changes []scenario.Change
	for filePath, content := range tree {
		if content != "" {
			changes = append(changes, scenario.Change{Path: filePath, Content: content})
		}
	}
	return w.history.addCommit(header, memoryTree{}, changes...)
}

// createAsset returns the first content of an asset, which is a redirector unless targetPath is "".
func (w *moveWalk) createAsset(targetPath string) string {
	id := len(w.versions)
	content := fmt.Sprint("c", id)
	if targetPath != "" {
		content = fmt.Sprint("redirector:", strings.TrimSuffix(targetPath, ".umap"), "#", id)
	}
	w.versions[content] = assetVersion{id, []int{id}}
	return content
}

func (w *moveWalk) editAsset(content string) string {
	id, version := len(w.versions), w.versions[content]
	edited := fmt.Sprint(content, "#", id)
	w.versions[edited] = assetVersion{version.asset, append(slices.Clone(version.edits), id)}
	return edited
}

// addSidecars gives each asset of tree its sidecar, and removes all others.
func (w *moveWalk) addSidecars(tree assetTree) assetTree {
	for _, filePath := range movePaths {
		delete(tree, filePath+sidecarSuffix)
		if w.hasSidecars && tree[filePath] != "" {
			tree[filePath+sidecarSuffix] = fmt.Sprint("guid: ", w.versions[tree[filePath]].asset)
		}
	}
	return tree
}

// changeFiles edits, creates, deletes, moves, overwrites or swaps the files at paths.
func (w *moveWalk) changeFiles(old assetTree, paths []string) assetTree {
	tree, pending := maps.Clone(old), slices.Clone(paths)
	for ; len(pending) > 0; pending = pending[1:] {
		source, content := pending[0], tree[pending[0]]
		kind := chooseElement(w.random, strings.Fields("edit edit delete replace rename bytes name overwrite"))
		destination := chooseElement(w.random, slices.DeleteFunc(slices.Clone(movePaths), func(other string) bool {
			isTaken := old[other] != "" || tree[other] != "" || slices.Contains(paths, other)
			return isTaken || kind == "name" && path.Base(other) != path.Base(source)
		}))
		delete(tree, source)
		switch {
		case content == "":
			tree[source] = w.createAsset("")
		case kind == "overwrite" && len(pending) > 1:
			pending = pending[1:]
			tree[source] = chooseElement(w.random, []string{"", w.createAsset(""), tree[pending[0]]})
			tree[pending[0]] = content
		case kind == "edit" || kind == "overwrite" || destination == "" ||
			kind == "rename" && strings.HasPrefix(content, "redirector"):
			tree[source] = w.editAsset(content)
		case kind == "replace":
			tree[destination] = w.createAsset("")
		case kind == "bytes":
			tree[destination] = content
		case kind != "delete":
			tree[destination] = w.editAsset(content)
			if kind == "rename" && !w.hasSidecars {
				tree[source] = w.createAsset(destination)
			}
		}
	}
	return w.addSidecars(tree)
}

func (w *moveWalk) choosePaths(branch string) []string {
	tree, candidates := w.readTree(w.getTip(branch)), slices.Clone(movePaths)
	for _, filePath := range movePaths {
		if tree[filePath] != "" {
			candidates = append(candidates, slices.Repeat([]string{filePath}, 9)...)
		}
	}
	paths := make([]string, chooseElement(w.random, []int{1, 1, 2, 3}))
	for index := range paths {
		paths[index] = chooseElement(w.random, candidates)
	}
	return slices.Compact(slices.Sorted(slices.Values(paths)))
}

// listWithSidecars returns paths and their sidecars.
func (w *moveWalk) listWithSidecars(paths []string) []string {
	all := slices.Clone(paths)
	for index := 0; index < len(paths) && w.hasSidecars; index++ {
		all = append(all, paths[index]+sidecarSuffix)
	}
	return all
}

// mergeTrees merges by path, as Git does, and resolves each conflict with a random side. A sidecar follows its asset.
func (w *moveWalk) mergeTrees(base, ours, theirs assetTree) assetTree {
	merged := assetTree{}
	for _, filePath := range movePaths {
		sides := slices.DeleteFunc([]string{ours[filePath], theirs[filePath]}, func(content string) bool {
			return content == base[filePath]
		})
		if len(sides) == 0 {
			sides = []string{base[filePath]}
		}
		merged[filePath] = chooseElement(w.random, sides)
	}
	return w.addSidecars(merged)
}

// pushTree pushes a child of the branch's tip and of the parents in header, holding the locks of heldPaths.
func (w *moveWalk) pushTree(kind, branch string, header chain.Commit, tree assetTree, heldPaths []string) bool {
	for _, filePath := range heldPaths {
		check := w.checkLock(branch, filePath, "")
		w.require(check.TipContainsHead, "%s is behind on %s", filePath, branch)
		w.grantLock(check, "alice")
		defer w.ledger.releaseLock(check.File)
	}
	header.Parents = slices.Insert(header.Parents, 0, w.getTip(branch))
	commit := w.createCommit(header, tree)
	w.localTips[branch] = commit
	outcome := w.Push("alice", []string{branch}, nil)
	var changes []string
	for _, filePath := range listChangedPaths(w.getTree(header.Parents[0]), w.getTree(commit)) {
		changes = append(changes, filePath+"="+tree[filePath])
	}
	w.trace = append(w.trace, fmt.Sprintf("%s on %s: %.4s (parents %.4s) %v, holding %v %s",
		kind, branch, commit, header.Parents, changes, heldPaths, outcome.Cause))
	if outcome.Cause != "" {
		w.counts["refused "+kind]++
		return false
	}
	w.counts["accepted "+kind]++
	w.commits = append(w.commits, commit)
	w.checkCommit(commit, len(heldPaths) > 0)
	return true
}

func (w *moveWalk) listContents(tree assetTree) (contents []string) {
	for _, filePath := range movePaths {
		if tree[filePath] != "" {
			contents = append(contents, tree[filePath])
		}
	}
	return contents
}

// hasExtraCopy reports whether tree has more copies of an asset, besides its original, than allowedCounts.
func (w *moveWalk) hasExtraCopy(tree assetTree, allowedCounts map[int]int) bool {
	seenCounts := map[int]int{}
	for _, content := range w.listContents(tree) {
		asset := w.versions[content].asset
		if seenCounts[asset] > allowedCounts[asset] {
			return true
		}
		seenCounts[asset]++
	}
	return false
}

// countAllowedCopies returns, for each of copiedAssets, its restores less its deletes in the history of commit.
func (w *moveWalk) countAllowedCopies(commit oid.ID) map[int]int {
	counts := map[int]int{}
	for asset := range w.copiedAssets {
		counts[asset] = w.restoreCounts[asset]
	}
	for _, deleted := range w.deletes {
		if asset := w.versions[deleted.content].asset; counts[asset] > 0 && w.history.listAncestors(commit)[deleted.revision] {
			counts[asset]--
		}
	}
	return counts
}

// recordCopiedAssets updates restoreCounts and copiedAssets for a holder's change from before to after.
func (w *moveWalk) recordCopiedAssets(before, after assetTree) {
	for _, content := range w.listContents(after) {
		asset := w.versions[content].asset
		if !slices.ContainsFunc(w.listContents(before), func(old string) bool { return w.versions[old].asset == asset }) {
			w.restoreCounts[asset]++
		}
	}
	for _, deleted := range w.deletes {
		asset := w.versions[deleted.content].asset
		isAsset := func(content string) bool { return content != "" && w.versions[content].asset == asset }
		if !slices.ContainsFunc(w.listContents(before), isAsset) && !isAsset(after[deleted.path]) &&
			slices.ContainsFunc(w.listContents(after), isAsset) {
			w.copiedAssets[asset] = true
			w.counts["copies by a holder"]++
		}
	}
}

// isDeleted reports whether a holder deleted a version that has all of edits.
func (w *moveWalk) isDeleted(edits []int) bool {
	return slices.ContainsFunc(w.deletes, func(deleted deliberateDelete) bool {
		return len(assetVersion{edits: edits}.listEditsNotIn(w.versions[deleted.content].edits)) == 0
	})
}

func (w *moveWalk) checkCommit(commit oid.ID, isDeliberate bool) {
	tree, allowedCounts := w.readTree(commit), w.countAllowedCopies(commit)
	w.require(!w.hasExtraCopy(tree, allowedCounts), "two copies in %v", tree)
	byAsset := map[int]assetVersion{}
	for _, content := range w.listContents(tree) {
		version := w.versions[content]
		byAsset[version.asset] = assetVersion{version.asset, slices.Concat(byAsset[version.asset].edits, version.edits)}
	}
	for _, parent := range w.history.commits[commit].Parents {
		parentTree := w.readTree(parent)
		for _, filePath := range movePaths {
			content := parentTree[filePath]
			if content == "" {
				continue
			}
			kept, isKept := byAsset[w.versions[content].asset]
			switch lost := w.versions[content].listEditsNotIn(w.discardedEdits, kept.edits); {
			case isDeliberate && !isKept:
				w.deletes = append(w.deletes, deliberateDelete{commit, filePath, content})
			case isDeliberate:
				w.discardedEdits = append(w.discardedEdits, lost...)
			default:
				w.require(len(lost) == 0 || w.isDeleted(lost), "edits %v of %s are lost", lost, content)
			}
		}
	}
	for _, branch := range moveBranches {
		for _, content := range w.listContents(w.readTree(w.getTip(branch))) {
			theirs := w.versions[content]
			ours := byAsset[theirs.asset]
			onlyOurs := ours.listEditsNotIn(theirs.edits, w.discardedEdits)
			onlyTheirs := theirs.listEditsNotIn(ours.edits, w.discardedEdits)
			isLinear := len(onlyOurs) == 0 || len(onlyTheirs) == 0 || w.isDeleted(onlyOurs) || w.isDeleted(onlyTheirs)
			canBeCopy := allowedCounts[theirs.asset] > 0 || w.countAllowedCopies(w.getTip(branch))[theirs.asset] > 0
			w.require(isLinear || canBeCopy, "edits %v diverge from %s on %s", onlyOurs, content, branch)
		}
	}
}

// pushPlan pushes what the closure asks of a child of the branch's tip and of merged, which may be empty.
func (w *moveWalk) pushPlan(kind, branch string, merged []oid.ID, headPaths, floorPaths []string) {
	parents := append([]oid.ID{w.getTip(branch)}, merged...)
	links, err := computeClosure(w.rules, parents, headPaths, floorPaths)
	require.NoError(w.t, err)
	header, tree := chain.Commit{Parents: merged}, w.readTree(parents[0])
	for _, key := range slices.Sorted(maps.Keys(links)) {
		tree[string(key)] = w.history.blobs[links[key].Content].Content
		header.CarriedRevisions = append(header.CarriedRevisions, links[key].Revision)
	}
	w.require(w.pushTree(kind, branch, header, w.addSidecars(tree), nil), "the planned %s was refused", kind)
}

func (w *moveWalk) isBehind(branch string, paths []string) bool {
	return slices.ContainsFunc(paths, func(filePath string) bool {
		return !w.checkLock(branch, filePath, "").TipContainsHead
	})
}

func (w *moveWalk) changeWithLocks(branch string) {
	paths := w.choosePaths(branch)
	heldPaths := w.listWithSidecars(paths)
	if w.isBehind(branch, heldPaths) {
		w.pushPlan("sync", branch, nil, heldPaths, nil)
	}
	tree := w.changeFiles(w.readTree(w.getTip(branch)), paths)
	var createdPaths []string
	for _, filePath := range w.listWithSidecars(movePaths) {
		if tree[filePath] != "" && w.getTree(w.getTip(branch))[filePath].Path == "" {
			createdPaths = append(createdPaths, filePath)
		}
	}
	isHarmless := !w.isBehind(branch, createdPaths)
	isAccepted := w.pushTree("locked change", branch, chain.Commit{}, tree, heldPaths)
	w.require(isAccepted || !isHarmless, "a change on top of all heads was refused")
}

func (w *moveWalk) changeWithoutLocks(branch string) {
	tree := w.changeFiles(w.readTree(w.getTip(branch)), w.choosePaths(branch))
	w.pushTree("unlocked change", branch, chain.Commit{}, tree, nil)
}

func (w *moveWalk) chooseOtherTip(branch string) oid.ID {
	return w.getTip(chooseElement(w.random, slices.DeleteFunc(slices.Clone(moveBranches), func(other string) bool {
		return other == branch
	})))
}

func (w *moveWalk) mergeByPlan(branch string) {
	if other := w.chooseOtherTip(branch); other != w.getTip(branch) {
		w.pushPlan("plan", branch, []oid.ID{other}, nil, listChangedPaths(w.getTree(w.getTip(branch)), w.getTree(other)))
	}
}

// applyDifference pushes the result of applying the difference between base and theirs to the branch.
func (w *moveWalk) applyDifference(kind, branch string, base, theirs assetTree, merged ...oid.ID) {
	tree := w.mergeTrees(base, w.readTree(w.getTip(branch)), theirs)
	w.pushTree(kind, branch, chain.Commit{Parents: merged}, tree, nil)
}

func (w *moveWalk) mergeBranch(branch string) {
	if other := w.chooseOtherTip(branch); other != w.getTip(branch) {
		base := w.findMergeBase(w.getTip(branch), other)
		w.applyDifference("merge", branch, w.readTree(base), w.readTree(other), other)
	}
}

func (w *moveWalk) squashBranch(branch string) {
	other := w.chooseOtherTip(branch)
	w.applyDifference("squash", branch, w.readTree(w.findMergeBase(w.getTip(branch), other)), w.readTree(other))
}

func (w *moveWalk) pickCommit(branch string) {
	source := chooseElement(w.random, w.commits)
	w.applyDifference("cherry-pick", branch, w.readParentTree(source), w.readTree(source))
}

func (w *moveWalk) revertCommit(branch string) {
	source := chooseElement(w.random, w.commits)
	w.applyDifference("revert", branch, w.readTree(source), w.readParentTree(source))
}

func (w *moveWalk) checkOutFiles(branch string) {
	selected := w.readTree(chooseElement(w.random, w.commits))
	for _, filePath := range movePaths {
		if w.random.IntN(5) >= 2 {
			delete(selected, filePath)
		}
	}
	w.applyDifference("checkout", branch, assetTree{}, selected)
}

// revertWithLocks reverts a commit whose files are all still at the head, unless that would copy an asset or
// move one without evidence, as the revert of a squash can.
func (w *moveWalk) revertWithLocks(branch string) {
	source, ours := chooseElement(w.random, w.commits), w.readTree(w.getTip(branch))
	before, after := w.readParentTree(source), w.readTree(source)
	paths := slices.DeleteFunc(slices.Clone(movePaths), func(other string) bool { return before[other] == after[other] })
	tree, heldPaths := w.mergeTrees(after, ours, before), w.listWithSidecars(paths)
	isChangedSince := slices.ContainsFunc(paths, func(other string) bool { return ours[other] != after[other] })
	if !isChangedSince && !w.hasExtraCopy(tree, nil) && w.hasEvidence(ours, tree) && !w.isBehind(branch, heldPaths) {
		w.recordCopiedAssets(ours, tree)
		w.require(w.pushTree("locked revert", branch, chain.Commit{}, tree, heldPaths), "a revert was refused")
	}
}

// hasEvidence reports whether each asset that changes its path keeps its GUID, its bytes or its name, or
// returns over its redirector and leaves no file behind.
func (w *moveWalk) hasEvidence(before, after assetTree) bool {
	for _, source := range movePaths {
		for _, destination := range movePaths {
			oldContent, newContent := before[source], after[destination]
			isMove := oldContent != "" && newContent != "" && source != destination &&
				w.versions[oldContent].asset == w.versions[newContent].asset
			keepsName := before[destination] == "" && path.Base(source) == path.Base(destination)
			isRedirected := strings.HasPrefix(before[destination], "redirector:"+strings.TrimSuffix(source, ".umap"))
			isTraceable := after[source] == "" && (keepsName || isRedirected)
			if isMove && !w.hasSidecars && oldContent != newContent && !isTraceable {
				return false
			}
		}
	}
	return true
}

func (w *moveWalk) retractHead(string) {
	filePath := chooseElement(w.random, movePaths)
	updates, err := retraction.EvaluateRetract(w.rules, chain.Retract{
		Scope: chain.DefaultScope, Targets: []chain.RetractTarget{{Key: filekey.FromPath(filePath)}}, User: "alice",
	})
	if err != nil {
		return
	}
	w.applyRetract(updates)
	revision := updates[0].Links[0].Revision
	var oldEdits []int
	for _, content := range w.listContents(w.readParentTree(revision)) {
		oldEdits = append(oldEdits, w.versions[content].edits...)
	}
	for _, update := range updates {
		w.trace = append(w.trace, fmt.Sprintf("retract of %s voids %s at %.4s", filePath, update.Record.Path, revision))
		voided := w.versions[w.history.blobs[update.Links[0].Content].Content]
		w.discardedEdits = append(w.discardedEdits, voided.listEditsNotIn(oldEdits)...)
		w.deletes = slices.DeleteFunc(w.deletes, func(deleted deliberateDelete) bool {
			return deleted.revision == revision && deleted.content == w.history.blobs[update.Record.Head.Content].Content
		})
	}
	if len(updates) > 1 {
		w.counts["retracts of several files"]++
	}
}
