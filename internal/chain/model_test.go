package chain_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/scenario"
	"causal.example/causal/internal/git/oid"
)

var walkCount = flag.Int("walks", 300, "number of random histories per variant of the model test")

const (
	walkStepCount = 60
	modelPath     = "f"
)

// editSet has bit N set if the edit made in step N is incorporated.
type editSet uint64

// version is the ground truth about the file at one commit. The rules never see it.
type version struct {
	content string
	edits   editSet
}

// modelLink is an edit that a scope accepted.
type modelLink struct {
	version
	revision oid.ID
}

type modelScope struct {
	trunk string
	// links starts with link 0 and omits void links.
	links []modelLink
	// waivedEdits were retracted or precede the scope.
	waivedEdits editSet
	// voidFloors has the rank of the live link before each retracted content.
	voidFloors map[string]int
	// seenContents has each content that the file ever had in the scope.
	seenContents map[string]bool
	// hasRepeats is set once content alone stops identifying a link.
	hasRepeats bool
}

func (s *modelScope) getHead() modelLink { return s.links[len(s.links)-1] }

// isCurrent reports whether candidate has the head's bytes and live edits.
func (s *modelScope) isCurrent(candidate version) bool {
	return candidate.content == s.getHead().content && s.getHead().edits&^s.waivedEdits&^candidate.edits == 0
}

// getRank returns the index of the last live link with content, or -1.
func (s *modelScope) getRank(content string) int {
	for rank, link := range slices.Backward(s.links) {
		if link.content == content {
			return rank
		}
	}
	return -1
}

// getFloor is getRank, except that retracted content counts as the live link before it.
func (s *modelScope) getFloor(content string) int {
	if floor, isVoid := s.voidFloors[content]; isVoid {
		return max(floor, s.getRank(content))
	}
	return s.getRank(content)
}

// walk is one random history of one file in two scopes.
type walk struct {
	*memoryDriver
	seed         uint64
	step         int
	random       *rand.Rand
	allowsRepeat bool
	branches     []string
	scopes       map[string]*modelScope
	versions     map[oid.ID]version
	// ancestorEdits maps each content in a commit's history to its edits there.
	ancestorEdits map[oid.ID]map[string]editSet
	counts        map[string]int
	// trace describes each push, for the failure message.
	trace []string
}

// TestRandomHistoriesAgreeWithTheModel checks in every history that no lock is
// granted to a branch that lacks an edit, and that no link drops an edit
// without the overwrite option. As long as a scope's contents are unique, it
// also checks that nothing safe is refused.
func TestRandomHistoriesAgreeWithTheModel(t *testing.T) {
	t.Parallel()
	for _, allowsRepeat := range []bool{false, true} {
		t.Run(fmt.Sprintf("reverts_and_deletes=%t", allowsRepeat), func(t *testing.T) {
			t.Parallel()
			counts := map[string]int{}
			for seed := range uint64(*walkCount) {
				runWalk(t, seed, allowsRepeat, counts)
			}
			for _, name := range slices.Sorted(maps.Keys(counts)) {
				t.Logf("%8d %s", counts[name], name)
			}
			for _, name := range []string{"edits", "retracts", "forced updates", "links by merge or fast-forward", "refused moves"} {
				if counts[name] == 0 {
					t.Errorf("the histories contain no %s", name)
				}
			}
		})
	}
}

func runWalk(t *testing.T, seed uint64, allowsRepeat bool, counts map[string]int) {
	w := &walk{
		memoryDriver: runScript(t, ""), seed: seed, random: rand.New(rand.NewPCG(seed, 1)), allowsRepeat: allowsRepeat,
		branches: []string{"main", "A", "B", "C"}, scopes: map[string]*modelScope{}, counts: counts,
		versions: map[oid.ID]version{}, ancestorEdits: map[oid.ID]map[string]editSet{},
	}
	w.createScope(chain.DefaultScope, w.createCommit(version{"v0", 1}, oid.Zero), w.branches...)
	releaseStep := 1 + w.random.IntN(walkStepCount/2)
	operations := slices.Concat(
		slices.Repeat([]func(string){w.editAsHolder}, 7), slices.Repeat([]func(string){w.mergeBranch}, 6),
		slices.Repeat([]func(string){w.squashBranch, w.moveBranch, w.carryHead}, 2),
		[]func(string){w.editWithoutLock, w.retractHead, w.recreateBranch},
	)
	for w.step = 1; w.step <= walkStepCount; w.step++ {
		if w.step == releaseStep {
			w.createScope("release", w.chooseTip(), "R", "S")
			w.branches = append(w.branches, "R", "S")
		}
		operations[w.random.IntN(len(operations))](w.branches[w.random.IntN(len(w.branches))])
		for _, branch := range w.branches {
			w.checkGrant(branch)
		}
	}
}

func (w *walk) require(condition bool, format string, arguments ...any) {
	if !condition {
		w.t.Fatalf("seed %d, step %d: %s\n%s", w.seed, w.step, fmt.Sprintf(format, arguments...), strings.Join(w.trace, "\n"))
	}
}

func (w *walk) countIf(condition bool, name string) {
	if condition {
		w.counts[name]++
	}
}

func (w *walk) getTip(branch string) oid.ID { return w.ledger.branches[branch].Tip }

func (w *walk) chooseTip() oid.ID { return w.getTip(w.branches[w.random.IntN(len(w.branches))]) }

func (w *walk) getModelScope(branch string) *modelScope { return w.scopes[w.GetScope(branch)] }

// createCommit also credits the commit with the edits of each ancestor that has its bytes.
func (w *walk) createCommit(result version, carriedRevision oid.ID, parents ...oid.ID) oid.ID {
	header := chain.Commit{Parents: parents, CarriedRevisions: []oid.ID{carriedRevision}}
	commit := w.history.addCommit(header, memoryTree{}, scenario.Change{Path: modelPath, Content: result.content})
	editsByContent := map[string]editSet{result.content: result.edits}
	for _, parent := range parents {
		for content, edits := range w.ancestorEdits[parent] {
			editsByContent[content] |= edits
		}
	}
	w.ancestorEdits[commit], w.versions[commit] = editsByContent, version{result.content, editsByContent[result.content]}
	return commit
}

func (w *walk) createScope(name string, tip oid.ID, branches ...string) {
	scope := &modelScope{trunk: branches[0], links: []modelLink{{w.versions[tip], tip}}, seenContents: map[string]bool{}}
	for content := range w.ancestorEdits[tip] {
		scope.seenContents[content] = true
	}
	scope.waivedEdits, scope.voidFloors = w.versions[tip].edits, map[string]int{}
	w.scopes[name] = scope
	for _, branch := range branches {
		w.localTips[branch] = tip
		w.require(w.Push("admin", []string{branch}, []string{"scope=" + name}).Cause == "", "creating %s was refused", branch)
	}
}

// checkGrant compares the lock check on branch with the ground truth. It also
// counts the errors that the two simpler definitions would make.
func (w *walk) checkGrant(branch string) bool {
	scope, tip := w.getModelScope(branch), w.getTip(branch)
	isGranted, isCurrent := w.checkLock(branch, modelPath, "").TipContainsHead, scope.isCurrent(w.versions[tip])
	w.require(isCurrent || !isGranted, "%s is granted the lock with %v; the head is %v", branch, w.versions[tip], scope.getHead())
	w.require(isGranted == isCurrent || scope.hasRepeats, "%s is refused although it is current", branch)
	w.counts["lock checks"]++
	descends, _ := w.history.IsAncestor(scope.getHead().revision, tip)
	for rule, isGranted := range map[string]bool{
		"position": isGranted, "ancestry": descends, "bytes": w.versions[tip].content == scope.getHead().content,
	} {
		w.countIf(isGranted && !isCurrent, rule+": granted though behind")
		w.countIf(!isGranted && isCurrent, rule+": refused though current")
	}
	return isGranted
}

// pushCommit pushes tip to branch and adds the new link, if any, to the model.
func (w *walk) pushCommit(branch string, tip oid.ID, isHolder, overwrites bool) (isAccepted, isLinked bool) {
	scope, file := w.getModelScope(branch), w.getFileID(branch, modelPath)
	if isHolder {
		w.grantLock(w.checkLock(branch, modelPath, ""), "alice")
		defer w.ledger.releaseLock(file)
	}
	var options []string
	if overwrites {
		options = []string{"overwrite"}
	}
	w.localTips[branch] = tip
	cause := w.Push("alice", []string{branch}, options).Cause
	w.trace = append(w.trace, fmt.Sprintf("step %d: %s to %.4s (parents %.4s) with %s, holder %t, options %v, refusal %q, head %s",
		w.step, branch, tip, w.history.commits[tip].Parents, w.versions[tip].content, isHolder, options, cause, scope.getHead().content))
	if cause != "" {
		return false, false
	}
	w.countIf(w.lastPlan.Branches[0].IsForced, "forced updates")
	if len(w.lastPlan.Files) == 0 {
		return true, false
	}
	result, head, record := w.versions[tip], scope.getHead(), w.lastPlan.Files[0].Record
	w.require(isHolder || head.content == scenario.Absent, "a link was appended without the lock")
	w.require(record.Head.Revision == tip, "the new head has revision %s; expected the new tip", record.Head.Revision)
	dropsEdits := !overwrites && head.edits&^scope.waivedEdits&^result.edits != 0
	w.require(!dropsEdits, "link %v drops edits of the head %v", result, head.version)
	// The edits that another scope made on the way to this version are not edits of this scope.
	scope.waivedEdits |= result.edits &^ head.edits &^ (1 << w.step)
	_, isInTrunkHistory := w.ancestorEdits[w.ledger.links[file][0].Revision][result.content]
	scope.hasRepeats = scope.hasRepeats || isInTrunkHistory
	if scope.seenContents[result.content] || result.content == scenario.Absent {
		scope.hasRepeats = true
		w.markEdit(tip)
	}
	scope.seenContents[result.content] = true
	scope.links = append(scope.links, modelLink{w.versions[tip], tip})
	return true, true
}

// markEdit makes the choice of earlier bytes at revision an edit of its own,
// which only revision and its descendants have incorporated.
func (w *walk) markEdit(revision oid.ID) {
	content := w.versions[revision].content
	for commit, current := range w.versions {
		if w.history.listAncestors(commit)[revision] {
			w.ancestorEdits[commit][content] |= 1 << w.step
			w.versions[commit] = version{current.content, w.ancestorEdits[commit][current.content]}
		}
	}
}

// editAsHolder makes a new edit, a revert or a delete if the lock is granted.
func (w *walk) editAsHolder(branch string) {
	scope, tip := w.getModelScope(branch), w.getTip(branch)
	content, edits := fmt.Sprint("v", w.step), w.versions[tip].edits|1<<w.step
	if choice := w.random.IntN(8); w.allowsRepeat && choice == 0 {
		content = scenario.Absent
	} else if w.allowsRepeat && choice == 1 {
		restored := scope.links[w.random.IntN(len(scope.links))]
		content, edits = restored.content, edits|restored.edits
	}
	if content == w.versions[tip].content {
		return
	}
	isGranted := w.checkGrant(branch)
	if !isGranted && content != fmt.Sprint("v", w.step) {
		return // From a branch that is behind, old content can be a carry.
	}
	isExpected := isGranted || w.isPathFree(branch)
	commit := w.createCommit(version{content, edits | w.getCarriedEdits(branch)}, oid.Zero, tip)
	isAccepted, isLinked := w.pushCommit(branch, commit, true, false)
	w.require(isAccepted == isExpected && isLinked == isExpected,
		"accepted is %t and linked is %t; expected %t", isAccepted, isLinked, isExpected)
	w.countIf(isLinked, "edits")
}

// isPathFree reports whether the head, branch and its trunk all lack the file.
func (w *walk) isPathFree(branch string) bool {
	scope := w.getModelScope(branch)
	contents := []string{w.versions[w.getTip(branch)].content, w.versions[w.getTip(scope.trunk)].content}
	return !slices.ContainsFunc(append(contents, scope.getHead().content), func(content string) bool {
		return content != scenario.Absent
	})
}

// getCarriedEdits returns the edits of the delete that a create on branch carries first.
func (w *walk) getCarriedEdits(branch string) editSet {
	if !w.isPathFree(branch) {
		return 0
	}
	return w.getModelScope(branch).getHead().edits
}

func (w *walk) editWithoutLock(branch string) {
	tip := w.getTip(branch)
	isCreation := w.versions[tip].content == scenario.Absent && w.checkGrant(branch) || w.isPathFree(branch)
	edits := w.versions[tip].edits | w.getCarriedEdits(branch) | 1<<w.step
	commit := w.createCommit(version{fmt.Sprint("v", w.step), edits}, oid.Zero, tip)
	isAccepted, _ := w.pushCommit(branch, commit, false, false)
	w.require(isAccepted == isCreation, "accepted is %t for an edit without the lock; expected %t", isAccepted, isCreation)
}

// pushMove pushes a commit that takes an existing version in place of those of
// replaced, as a random choice of holder or not.
func (w *walk) pushMove(branch string, commit oid.ID, replaced ...oid.ID) {
	scope := w.getModelScope(branch)
	// Content that the scope never had is an edit, even on a branch that is off-chain.
	isSafe, isExact := scope.seenContents[w.versions[commit].content], !scope.hasRepeats
	for _, other := range replaced {
		isSafe = isSafe && scope.getRank(w.versions[commit].content) >= scope.getRank(w.versions[other].content) &&
			scope.getFloor(w.versions[commit].content) >= scope.getFloor(w.versions[other].content)
	}
	// The other scope's holder may have chosen a version below link 0, which makes it an edit too.
	isOffChain := scope.getRank(w.versions[commit].content) < 0
	isExact = isExact && (!isSafe || !isOffChain || w.versions[commit].content == w.versions[replaced[0]].content)
	isHolder := w.random.IntN(3) == 0
	isAccepted, isLinked := w.pushCommit(branch, commit, isHolder, isHolder && w.random.IntN(3) == 0)
	isCarried := isAccepted && !isLinked
	w.require(!isExact || isCarried == isSafe, "carried is %t for a move whose safety is %t", isCarried, isSafe)
	w.countIf(isLinked, "links by merge or fast-forward")
	w.countIf(!isAccepted, "refused moves")
	w.countIf(isCarried, "carried moves")
}

// mergeBranch takes the file from a random side.
func (w *walk) mergeBranch(branch string) {
	parents := []oid.ID{w.getTip(branch), w.chooseTip()}
	if parents[0] != parents[1] {
		w.pushMove(branch, w.createCommit(w.versions[parents[w.random.IntN(2)]], oid.Zero, parents...), parents...)
	}
}

// squashBranch copies a later version from the same chain, without its ancestry.
func (w *walk) squashBranch(branch string) {
	scope, tip, source := w.getModelScope(branch), w.getTip(branch), w.versions[w.chooseTip()]
	sourceIndex := slices.IndexFunc(scope.links, func(link modelLink) bool { return link.version == source })
	content := w.versions[tip].content
	if sourceIndex <= scope.getRank(content) || sourceIndex < scope.getFloor(content) {
		return
	}
	isAccepted, isLinked := w.pushCommit(branch, w.createCommit(source, oid.Zero, tip), false, false)
	w.require(isAccepted && !isLinked, "squash of %v onto %v: accepted is %t, linked is %t", source, w.versions[tip], isAccepted, isLinked)
}

// moveBranch fast-forwards or force-pushes branch to the tip of another.
func (w *walk) moveBranch(branch string) {
	scope, oldTip, newTip := w.getModelScope(branch), w.getTip(branch), w.chooseTip()
	if isFastForward, _ := w.history.IsAncestor(oldTip, newTip); isFastForward {
		w.pushMove(branch, newTip, oldTip)
		return
	}
	isAccepted, _ := w.pushCommit(branch, newTip, w.random.IntN(2) == 0, false)
	w.require(!isAccepted || branch != scope.trunk, "the trunk accepted a forced update")
}

// carryHead checks that a commit with a trailer makes any branch current.
func (w *walk) carryHead(branch string) {
	head := w.getModelScope(branch).getHead()
	isAccepted, isLinked := w.pushCommit(branch, w.createCommit(head.version, head.revision, w.getTip(branch)), false, false)
	w.require(isAccepted && !isLinked && w.checkGrant(branch), "carry: accepted is %t, linked is %t, or the lock is refused", isAccepted, isLinked)
}

func (w *walk) retractHead(branch string) {
	scope := w.getModelScope(branch)
	isExpected := len(scope.links) > 1 && !w.checkGrant(scope.trunk)
	isAccepted := w.Retract("admin", branch, modelPath, "").Cause == ""
	w.require(isAccepted == isExpected, "accepted is %t for a retract; expected %t", isAccepted, isExpected)
	if isAccepted {
		voided := scope.getHead()
		scope.links = scope.links[:len(scope.links)-1]
		scope.voidFloors[voided.content] = len(scope.links) - 1
		for content, floor := range scope.voidFloors {
			scope.voidFloors[content] = min(floor, len(scope.links)-1)
		}
		scope.waivedEdits |= voided.edits &^ scope.getHead().edits
		w.counts["retracts"]++
		w.trace = append(w.trace, fmt.Sprintf("step %d: retract on %s", w.step, branch))
	}
}

// recreateBranch deletes branch and pushes it again, which changes no chain.
func (w *walk) recreateBranch(branch string) {
	options := []string{"scope=" + w.GetScope(branch)}
	w.localTips[branch] = w.getTip(branch)
	for _, ref := range []string{":" + branch, branch} {
		w.require(w.Push("admin", []string{ref}, options).Cause == "" && len(w.lastPlan.Files) == 0, "push of %s was refused or linked", ref)
	}
}
