package chain_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/chain/scenario"
	"causal.example/causal/internal/git/oid"
)

var moveBranches = []string{"main", "A", "B", "C"}

// assetVersion is the ground truth about one content. The rules never see it.
type assetVersion struct {
	// asset identifies the file across moves.
	asset        int
	isRedirector bool
}

// assetEvent is the creation or the outright delete of an asset. A retract can undo it.
type assetEvent struct {
	path     string
	revision oid.ID
}

// moveWalk is one random history of several assets that move between paths.
type moveWalk struct {
	*memoryDriver
	seed      uint64
	step      int
	random    *rand.Rand
	versions  map[string]assetVersion
	creations []assetEvent
	deletes   map[int][]assetEvent
	counts    map[string]int
	// trace describes each change of the server, for the failure message.
	trace       []string
	lastRefusal string
}

// TestRandomMovesNeitherForkNorLoseAnAsset checks in every history that an asset
// has one head among all its paths, that each edit starts from that head, and that
// no branch loses an asset that nobody deleted. It also checks that a planned carry
// is always accepted and makes its file lockable.
func TestRandomMovesNeitherForkNorLoseAnAsset(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for seed := range uint64(*walkCount) {
		runMoveWalk(t, seed, counts)
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%8d %s", counts[name], name)
	}
	for _, name := range []string{
		"accepted move", "refused move", "accepted redirect", "accepted squash", "accepted merge",
		"accepted partial carry", "refused partial carry", "accepted planned carry", "retracts of several files",
	} {
		if counts[name] == 0 {
			t.Errorf("the histories contain no %s", name)
		}
	}
}

func runMoveWalk(t *testing.T, seed uint64, counts map[string]int) {
	w := &moveWalk{
		memoryDriver: runScript(t, "start g=g0\nfork A B C"), seed: seed, random: rand.New(rand.NewPCG(seed, 2)),
		versions: map[string]assetVersion{"v0": {asset: 0}, "g0": {asset: 1}}, creations: make([]assetEvent, 2),
		deletes: map[int][]assetEvent{}, counts: counts,
	}
	operations := slices.Concat(
		slices.Repeat([]func(string){w.moveFile, w.takeSomeFiles, w.takePlannedCarry}, 3),
		slices.Repeat([]func(string){w.editFile, w.mergeBranch, w.retractFile}, 2),
		[]func(string){w.createFile, w.deleteFile, w.redirectFile},
	)
	for w.step = 1; w.step <= walkStepCount; w.step++ {
		chooseElement(w.random, operations)(chooseElement(w.random, moveBranches))
		w.checkHeads()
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
		w.t.Fatalf("seed %d, step %d: %s\n%s\nlast refusal: %s",
			w.seed, w.step, fmt.Sprintf(format, arguments...), strings.Join(w.trace, "\n"), w.lastRefusal)
	}
}

func (w *moveWalk) getTip(branch string) oid.ID { return w.ledger.branches[branch].Tip }

// listLiveFiles returns the files of commit whose content is not void, in path order.
func (w *moveWalk) listLiveFiles(commit oid.ID) (files []scenario.Change) {
	tree := w.getTree(commit)
	for _, filePath := range slices.Sorted(maps.Keys(tree)) {
		position, err := w.rules.GetPosition(w.getFileID("main", filePath), commit)
		w.require(err == nil, "position of %s: %v", filePath, err)
		if position != chain.OffChain {
			files = append(files, tree[filePath])
		}
	}
	return files
}

// listKnownPaths returns every path that has had a file.
func (w *moveWalk) listKnownPaths() []string {
	paths := []string{"f", "g"}
	for _, record := range w.ledger.records {
		paths = append(paths, record.Path)
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

// listHeads returns the contents of the heads of each asset, without redirectors.
func (w *moveWalk) listHeads() map[int][]string {
	heads := map[int][]string{}
	for _, filePath := range w.listKnownPaths() {
		if head := w.checkLock("main", filePath, "").Record.Head; !head.Content.IsZero() {
			content := w.history.blobs[head.Content].Content
			if version := w.versions[content]; !version.isRedirector {
				heads[version.asset] = append(heads[version.asset], content)
			}
		}
	}
	return heads
}

func (w *moveWalk) isLive(event assetEvent) bool {
	isMatch := func(link chain.Link) bool { return link.Revision == event.revision && !link.IsVoid }
	return event.path == "" || slices.ContainsFunc(w.ledger.links[w.getFileID("main", event.path)], isMatch)
}

// isAlive reports whether the asset was created and not deleted, by links that are not void.
func (w *moveWalk) isAlive(asset int) bool {
	return w.isLive(w.creations[asset]) && !slices.ContainsFunc(w.deletes[asset], w.isLive)
}

func (w *moveWalk) checkHeads() {
	heads := w.listHeads()
	for asset := range w.creations {
		w.require(len(heads[asset]) <= 1, "asset %d has forked into %v", asset, heads[asset])
		w.require(len(heads[asset]) == 1 || !w.isAlive(asset), "asset %d has no head", asset)
	}
}

// pushCommit pushes a child of the branch's tip, holding the locks that the branch can get.
// Unless allowsLinks is set, it drops a commit that would append a link.
func (w *moveWalk) pushCommit(
	kind, branch string, header chain.Commit, allowsLinks bool, changes ...scenario.Change,
) bool {
	oldTip := w.getTip(branch)
	for _, change := range changes {
		if check := w.checkLock(branch, change.Path, ""); allowsLinks && check.TipContainsHead {
			w.grantLock(check, "alice")
			defer w.ledger.releaseLock(check.File)
		}
	}
	w.localTips[branch] = oldTip
	w.addCommit(branch, header, changes)
	plan, err := w.rules.EvaluatePush(w.buildPush("alice", []string{branch}, nil))
	if err != nil || len(plan.Files) > 0 && !allowsLinks {
		w.counts["refused "+kind]++
		w.lastRefusal = fmt.Sprintf("%s on %s of %v: %v", kind, branch, changes, err)
		return false
	}
	w.trace = append(w.trace, fmt.Sprintf("step %d: %s on %s: %v", w.step, kind, branch, changes))
	w.counts["accepted "+kind]++
	w.applyPlan(plan)
	return true
}

// checkAssetsKept checks that the branch still has each live asset of oldTip.
func (w *moveWalk) checkAssetsKept(branch string, oldTip oid.ID) {
	newFiles := w.listLiveFiles(w.getTip(branch))
	for _, file := range w.listLiveFiles(oldTip) {
		version := w.versions[file.Content]
		isKept := slices.ContainsFunc(newFiles, func(other scenario.Change) bool {
			return w.versions[other.Content].asset == version.asset
		})
		w.require(isKept || version.isRedirector || !w.isAlive(version.asset), "%s lost the asset of %v", branch, file)
	}
}

// newContent returns unique content for asset.
func (w *moveWalk) newContent(asset int, isRedirector bool) string {
	content := fmt.Sprint("c", len(w.versions))
	w.versions[content] = assetVersion{asset, isRedirector}
	return content
}

// chooseAsset returns a file of the branch that is no redirector, which may be behind.
func (w *moveWalk) chooseAsset(branch string) (file scenario.Change, asset int, exists bool) {
	file = chooseElement(w.random, w.listLiveFiles(w.getTip(branch)))
	version := w.versions[file.Content]
	return file, version.asset, file.Path != "" && !version.isRedirector
}

// pushEdit pushes changes that continue file, and checks that only its head can be continued.
func (w *moveWalk) pushEdit(kind, branch string, file scenario.Change, changes ...scenario.Change) {
	isCurrent := w.checkLock(branch, file.Path, "").TipContainsHead
	isAccepted := w.pushCommit(kind, branch, chain.Commit{}, true, changes...)
	w.require(isAccepted == isCurrent, "accepted is %t for a file whose currency is %t", isAccepted, isCurrent)
}

func (w *moveWalk) createFile(branch string) {
	filePath, content := fmt.Sprint("new", w.step), w.newContent(len(w.creations), false)
	isAccepted := w.pushCommit("creation", branch, chain.Commit{}, true,
		scenario.Change{Path: filePath, Content: content})
	w.require(isAccepted, "a creation was refused")
	w.creations = append(w.creations, assetEvent{filePath, w.getTip(branch)})
}

func (w *moveWalk) editFile(branch string) {
	if file, asset, exists := w.chooseAsset(branch); exists {
		w.pushEdit("edit", branch, file, scenario.Change{Path: file.Path, Content: w.newContent(asset, false)})
	}
}

// moveFile changes the name, the content or both.
func (w *moveWalk) moveFile(branch string) {
	file, asset, exists := w.chooseAsset(branch)
	if !exists {
		return
	}
	moved := scenario.Change{Path: fmt.Sprint("name", w.step), Content: w.newContent(asset, false)}
	switch w.random.IntN(3) {
	case 0:
		moved.Content = file.Content
	case 1:
		moved.Path = path.Join(fmt.Sprint("directory", w.step), path.Base(file.Path))
	default:
		// From the last version before another user's delete, this equals a carry beside a new asset.
		if w.isLastVersionBeforeDelete(file) {
			return
		}
	}
	w.pushEdit("move", branch, file, scenario.Change{Path: file.Path, Content: scenario.Absent}, moved)
}

func (w *moveWalk) isLastVersionBeforeDelete(file scenario.Change) bool {
	links := slices.Clone(w.ledger.links[w.getFileID("main", file.Path)])
	links = slices.DeleteFunc(links, func(link chain.Link) bool { return link.IsVoid })
	count := len(links)
	return count > 1 && links[count-1].Content.IsZero() && links[count-2].Content == hashBlob(file)
}

// redirectFile moves a file as Unreal does. deleteFile removes the redirector later.
func (w *moveWalk) redirectFile(branch string) {
	if file, asset, exists := w.chooseAsset(branch); exists {
		newPath := path.Join(fmt.Sprint("directory", w.step), path.Base(file.Path))
		w.pushEdit("redirect", branch, file,
			scenario.Change{Path: file.Path, Content: w.newContent(asset, true)},
			scenario.Change{Path: newPath, Content: w.newContent(asset, false)})
	}
}

// deleteFile deletes a file, which is a carry or refused if the branch is behind.
func (w *moveWalk) deleteFile(branch string) {
	oldTip := w.getTip(branch)
	file, asset, isAsset := w.chooseAsset(branch)
	if file.Path == "" {
		return
	}
	isAccepted := w.pushCommit("delete", branch, chain.Commit{}, true,
		scenario.Change{Path: file.Path, Content: scenario.Absent})
	if isAccepted && isAsset && len(w.lastPlan.Files) > 0 {
		w.deletes[asset] = append(w.deletes[asset], assetEvent{file.Path, w.getTip(branch)})
	}
	w.checkAssetsKept(branch, oldTip)
}

func (w *moveWalk) getFile(commit oid.ID, filePath string) scenario.Change {
	return cmp.Or(w.getTree(commit)[filePath], scenario.Change{Path: filePath, Content: scenario.Absent})
}

// mergeBranch merges or squashes another branch, and resolves each conflict at random.
func (w *moveWalk) mergeBranch(branch string) {
	ours, theirs := w.getTip(branch), w.getTip(chooseElement(w.random, moveBranches))
	base := w.findMergeBase(ours, theirs)
	var changes []scenario.Change
	for _, filePath := range listChangedPaths(w.getTree(base), w.getTree(theirs)) {
		if w.getFile(ours, filePath) == w.getFile(base, filePath) || w.random.IntN(2) == 0 {
			changes = append(changes, w.getFile(theirs, filePath))
		}
	}
	if w.random.IntN(2) == 0 {
		w.pushCommit("squash", branch, chain.Commit{}, false, changes...)
	} else if base != theirs {
		w.pushCommit("merge", branch, chain.Commit{Parents: []oid.ID{theirs}}, false, changes...)
		// A retract can leave theirs with half of a move, which only the trunk refuses.
		if branch != chain.DefaultBranch {
			return
		}
	}
	w.checkAssetsKept(branch, ours)
}

// takeSomeFiles copies a random part of another branch's differences, with random trailers.
func (w *moveWalk) takeSomeFiles(branch string) {
	ours, theirs := w.getTip(branch), w.getTip(chooseElement(w.random, moveBranches))
	var changes []scenario.Change
	var header chain.Commit
	for _, filePath := range listChangedPaths(w.getTree(ours), w.getTree(theirs)) {
		if w.random.IntN(3) == 0 {
			changes = append(changes, w.getFile(theirs, filePath))
		}
		if w.random.IntN(4) == 0 {
			head := w.checkLock(branch, filePath, "").Record.Head
			header.CarriedRevisions = append(header.CarriedRevisions, head.Revision)
		}
	}
	if len(changes) > 0 {
		w.pushCommit("partial carry", branch, header, false, changes...)
		w.checkAssetsKept(branch, ours)
	}
}

func (w *moveWalk) takePlannedCarry(branch string) {
	oldTip, filePath := w.getTip(branch), chooseElement(w.random, w.listKnownPaths())
	plan, err := w.rules.PlanCarry(chain.DefaultScope, oldTip, []filekey.Key{filekey.FromPath(filePath)})
	w.require(err == nil, "plan of %s: %v", filePath, err)
	var changes []scenario.Change
	var header chain.Commit
	for _, file := range plan.Files {
		changes = append(changes, w.getFile(file.Link.Revision, file.Path))
		header.CarriedRevisions = append(header.CarriedRevisions, file.Link.Revision)
	}
	if len(changes) > 0 {
		isAccepted := w.pushCommit("planned carry", branch, header, false, changes...)
		w.require(isAccepted, "the carry of %s was refused", filePath)
		w.checkAssetsKept(branch, oldTip)
	}
	check := w.checkLock(branch, filePath, "")
	w.require(check.TipContainsHead || check.IsMergeable, "%s is still behind on %s", filePath, branch)
}

func (w *moveWalk) retractFile(string) {
	filePath := chooseElement(w.random, w.listKnownPaths())
	trunkFiles := w.listLiveFiles(w.getTip("main"))
	updates, err := w.rules.EvaluateRetract(chain.Retract{
		Scope: chain.DefaultScope, Targets: []chain.RetractTarget{{Key: filekey.FromPath(filePath)}}, User: "alice",
	})
	if err != nil {
		w.lastRefusal = w.describeRefusal(err).Message
	}
	for _, update := range updates {
		w.trace = append(w.trace, fmt.Sprintf("step %d: retract of %s voids %s", w.step, filePath, update.Record.Path))
		w.ledger.applyFileUpdate(update)
	}
	w.require(slices.Equal(trunkFiles, w.listLiveFiles(w.getTip("main"))), "the retract voided content of the trunk")
	if len(updates) > 1 {
		w.counts["retracts of several files"]++
	}
}
