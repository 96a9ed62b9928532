package model_test

import (
	"maps"
	"regexp"
	"slices"
	"strings"
)

// The rules of invariants 1 to 3. advice_test.go has those of invariant 4.
const (
	// ruleEditLost: a shared tip lacks an edit that its history or its previous tip has.
	ruleEditLost = "edit-lost"
	// ruleEditDestroyed: an edit is no longer on any branch, stash or working tree.
	ruleEditDestroyed = "edit-destroyed"
	// ruleUndoLost: a shared tip regained what a revert or a delete had removed from it.
	ruleUndoLost = "undo-lost"
	// ruleChangeIgnored: a revert or cherry-pick succeeded without changing an asset.
	ruleChangeIgnored = "change-ignored"
	// ruleCorrupt: a shared tip or a working tree has binary content that nobody wrote.
	ruleCorrupt = "corrupt"
	// ruleForked: a shared tip has two copies of an asset, or two tips of a scope have diverged ones.
	ruleForked = "forked"
	// ruleVanished: a shared tip lacks an asset, and nobody deleted that version.
	ruleVanished = "vanished"
	// ruleLockChangedBranch: a lock or unlock command changed a shared branch.
	ruleLockChangedBranch = "lock-changed-branch"
)

// transition is one command, with the state before it. The world has the state after it.
type transition struct {
	actor    *workingCopy
	advice   advice
	result   result
	oldState localState
	oldTips  map[string]string
	oldEdits set
}

// oracle checks invariants 1 to 3. Its fields record what users did on purpose;
// choices_test.go fills them.
type oracle struct {
	world *world
	// assetsByPath has every asset that a user ever wrote to a path.
	assetsByPath map[string]set
	// discarded are the edits that a user reverted, retracted or chose against.
	discarded set
	// reverting are the edits that the unfinished revert or cherry-pick removes.
	reverting set
	// abandoned are the edits of deleted branches. The server's chains still have them.
	abandoned set
	// recreated are the assets that a user put back on purpose, whatever was deleted before.
	recreated set
	// deletions has, for each time that a user deleted an asset, the edits that it had.
	deletions map[string][]set
	// restorable are the edits that a user brought back after a revert or a delete.
	restorable set
	// duplicated are the assets that a user made a second copy of.
	duplicated set
	// revertedPaths has, for each asset, the paths at which a user's revert created it again.
	revertedPaths map[string]set
	// chosenAssets are those whose version the current command chooses explicitly.
	chosenAssets set
	// unpushedMoves maps the destination of each move that no shared tip has had to its source.
	unpushedMoves map[string]string
	// removed has, for each shared branch, the edits that its tip had and then lacked.
	removed map[string]set
}

func newOracle(w *world) *oracle {
	return &oracle{
		world: w, assetsByPath: map[string]set{}, discarded: set{}, deletions: map[string][]set{}, restorable: set{},
		duplicated: set{}, unpushedMoves: map[string]string{}, removed: map[string]set{},
		abandoned: set{}, recreated: set{}, revertedPaths: map[string]set{},
	}
}

var (
	lockCommandPattern = regexp.MustCompile(`^git (causal|lfs) (un)?lock [^&]*$`)
	// discardPattern matches the commands that discard work by definition.
	discardPattern = regexp.MustCompile(`git (push origin --delete|reset --hard|branch -D|clean|stash drop)`)
)

func (o *oracle) checkTransition(change transition) {
	o.recordChoices(change)
	for _, branch := range sharedBranches {
		oldTip, newTip := change.oldTips[branch], o.world.tips[branch]
		if oldTip == newTip {
			continue
		}
		if newTip == "" {
			delete(o.removed, branch)
			o.abandoned.add(o.world.observer.readCommit(oldTip).files.listEdits())
		} else {
			o.checkTip(branch, oldTip, newTip)
			o.checkScope(branch)
		}
		if lockCommandPattern.MatchString(change.advice.command) {
			o.world.report(ruleLockChangedBranch, "%s moved from %.8s to %.8s", branch, oldTip, newTip)
		}
	}
	// Git documents that an abort can lose uncommitted changes. An abort that a message advises must not.
	isOwnAbort := change.advice.label == "" && change.advice.command == "git merge --abort"
	if !isOwnAbort && !discardPattern.MatchString(change.advice.command) {
		o.checkConservation(change)
	}
	o.checkWorkingTree(change)
}

// checkTip compares a branch's new tip with its old tip and with each commit that it gained.
func (o *oracle) checkTip(branch, oldTip, newTip string) {
	observer := o.world.observer
	files := observer.readCommit(newTip).files
	sources := observer.listAncestors(newTip).subtract(observer.listAncestors(oldTip)).listSorted()
	if oldTip != "" {
		sources = slices.Insert(sources, 0, oldTip)
		o.checkUndos(branch, observer.readCommit(oldTip).files, files)
	}
	for _, id := range sources {
		source := observer.readCommit(id)
		o.checkContains(branch, files, source)
	}
	for _, path := range slices.Sorted(maps.Keys(files)) {
		delete(o.unpushedMoves, path)
		asset := files[path].asset
		if files[path].isCorrupt {
			o.world.report(ruleCorrupt, "%s has content in %s that nobody wrote", branch, path)
		}
		o.recordRevertedCopies(asset, files)
		if paths := files.listPaths(asset); len(paths) > 1 && !o.duplicated[asset] {
			o.world.report(ruleForked, "%s has asset %s at %v", branch, asset, paths)
		}
	}
}

// checkContains checks that files, which is called name, has every edit of a commit.
// A loss in one of chosenAssets is recorded as discarded instead.
func (o *oracle) checkContains(name string, files snapshot, sourceCommit *commit) {
	kept, source, sourceName := files.groupEdits(), sourceCommit.files, sourceCommit.subject
	for _, path := range slices.Sorted(maps.Keys(source)) {
		asset := source[path].asset
		lost := source[path].edits.subtract(kept[asset], o.discarded, o.reverting)
		isAbsent := kept[asset] == nil
		switch {
		case len(lost) == 0 || ((isAbsent || o.duplicated[asset] || o.recreated[asset]) && o.isDeleted(asset, lost)):
		case o.chosenAssets[asset]:
			o.discarded.add(lost)
		case isAbsent:
			o.world.report(ruleVanished, "%s lacks asset %s, which %q has at %s with the edits %v",
				name, asset, sourceName, path, lost.listSorted())
		default:
			o.world.report(ruleEditLost, "%s has asset %s at %v without the edits %v, which %q has at %s",
				name, asset, files.listPaths(asset), lost.listSorted(), sourceName, path)
		}
	}
}

// isDeleted reports whether a user deleted a version of asset that had all of edits.
func (o *oracle) isDeleted(asset string, edits set) bool {
	return slices.ContainsFunc(o.deletions[asset], func(seen set) bool { return len(edits.subtract(seen)) == 0 })
}

// checkUndos treats a revert or a delete of a binary file as an edit that a tip must keep.
func (o *oracle) checkUndos(branch string, oldFiles, newFiles snapshot) {
	if o.removed[branch] == nil {
		o.removed[branch] = set{}
	}
	for _, path := range slices.Sorted(maps.Keys(newFiles)) {
		file := newFiles[path]
		regained := file.edits.subtract(file.edits.subtract(o.removed[branch]), o.restorable)
		if len(regained) > 0 && isBinaryAsset(file.asset) && !o.chosenAssets[file.asset] {
			o.world.report(ruleUndoLost, "%s has the edits %v again, at %s", branch, regained.listSorted(), path)
		}
	}
	o.removed[branch].add(oldFiles.listEdits())
	o.removed[branch] = o.removed[branch].subtract(newFiles.listEdits())
}

// checkScope checks that of two tips in a scope, one has all the other's edits of a binary asset.
func (o *oracle) checkScope(branch string) {
	observer := o.world.observer
	ours := observer.readCommit(o.world.tips[branch]).files.groupEdits()
	for _, other := range sharedBranches {
		if other == branch || o.world.tips[other] == "" {
			continue
		}
		theirs := observer.readCommit(o.world.tips[other]).files.groupEdits()
		for _, asset := range slices.Sorted(maps.Keys(ours)) {
			onlyOurs := ours[asset].subtract(theirs[asset], o.discarded)
			onlyTheirs := theirs[asset].subtract(ours[asset], o.discarded)
			isDiverged := len(onlyOurs) > 0 && len(onlyTheirs) > 0 && isBinaryAsset(asset) && !o.duplicated[asset]
			// A branch can still have a version that was deleted before a user put another one back.
			if o.recreated[asset] && (o.isDeleted(asset, onlyOurs) || o.isDeleted(asset, onlyTheirs)) {
				isDiverged = false
			}
			switch {
			case !isDiverged || observer.readScope(branch) != observer.readScope(other):
			case o.chosenAssets[asset]:
				o.discarded.add(onlyTheirs)
			default:
				o.world.report(ruleForked, "asset %s has the edits %v only on %s, and %v only on %s",
					asset, onlyOurs.listSorted(), branch, onlyTheirs.listSorted(), other)
			}
		}
	}
}

// checkConservation covers the edits that no shared tip has yet.
func (o *oracle) checkConservation(change transition) {
	destroyed := change.oldEdits.subtract(o.world.listKeptEdits(), o.discarded, o.reverting, o.abandoned)
	for _, deletions := range o.deletions {
		destroyed = destroyed.subtract(deletions...)
	}
	if len(destroyed) > 0 {
		o.world.report(ruleEditDestroyed, "no branch, stash or working tree has the edits %v", destroyed.listSorted())
	}
}

// checkWorkingTree checks that git-causal leaves no pointer or conflict marker in an asset.
func (o *oracle) checkWorkingTree(change transition) {
	if getProductVerb(change.advice.command) == "" || strings.Contains(change.advice.command, "&&") {
		return
	}
	for _, path := range slices.Sorted(maps.Keys(change.actor.state.files)) {
		if change.actor.state.files[path].isCorrupt && !change.oldState.files[path].isCorrupt {
			o.world.report(ruleCorrupt, "the working tree has content in %s that nobody wrote", path)
		}
	}
}

// checkApplied checks a successful cherry-pick of the change from before to after, or
// a revert of the opposite one. Each changed binary file that result has must show it.
func (o *oracle) checkApplied(before, after, result snapshot) {
	for _, path := range slices.Sorted(maps.Keys(result)) {
		file := result[path]
		if !isBinaryPath(path) || file.asset != before[path].asset || file.asset != after[path].asset {
			continue
		}
		undone := before[path].edits.subtract(after[path].edits)
		kept := undone.subtract(undone.subtract(file.edits))
		missing := after[path].edits.subtract(before[path].edits, file.edits, o.discarded)
		if len(kept)+len(missing) > 0 {
			o.world.report(ruleChangeIgnored, "%s still has the edits %v and lacks %v",
				path, kept.listSorted(), missing.listSorted())
		}
	}
}
