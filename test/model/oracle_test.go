package model_test

import (
	"maps"
	"regexp"
	"slices"
	"strings"
)

// transition is one command, with the state before it. The world has the state after it.
type transition struct {
	actor    *workingCopy
	advice   advice
	result   result
	oldState localState
	oldTips  map[string]string
	// oldEdits are the edits that any history, stash or working tree had.
	oldEdits set
}

type linkKey struct {
	scope, path string
	index       int
}

// oracle checks invariants 1 to 3 after each command, and has publications check the second half of invariant 5.
type oracle struct {
	takenVersions map[takenVersion]bool
	world         *world
	// assetsByPath has every asset that a working tree ever had at a path.
	assetsByPath map[string]set
	consents     consentLog
	copies       copyLog
	publications *publicationChecker
	// chosenAssets are those whose latest version the current command overwrites explicitly.
	chosenAssets set
	// knownCommits are those that existed before the current command, or before the unfinished Git operation.
	knownCommits set
	// publishedCommits are those that a shared branch had before the current command.
	publishedCommits set
	// abandonedEdits are those of deleted branches. The server's chains still have them.
	abandonedEdits set
	// corruptDigests are the corrupt contents that a working tree has had, such as stock Git's conflict markers.
	corruptDigests set
	voidLinks      map[linkKey]bool
	// removedEdits has, for each shared branch, the edits that its history had and that its tip lacks.
	removedEdits map[string]set
}

func newOracle(w *world) *oracle {
	created := &oracle{
		takenVersions: map[takenVersion]bool{},
		world:         w, assetsByPath: map[string]set{}, copies: copyLog{map[occurrence]string{}, set{}, set{}},
		knownCommits: set{}, publishedCommits: set{}, abandonedEdits: set{}, voidLinks: map[linkKey]bool{},
		removedEdits: map[string]set{}, corruptDigests: set{},
	}
	created.publications = newPublicationChecker(created)
	return created
}

var (
	lockCommandPattern = regexp.MustCompile(`^git (causal|lfs) (un)?lock [^&]*$`)
	// discardPattern matches the commands that discard work by definition.
	discardPattern = regexp.MustCompile(`^git (push origin --delete|reset --hard|branch -D)`)
)

func (o *oracle) recordWrite(path, asset string) {
	if o.assetsByPath[path] == nil {
		o.assetsByPath[path] = set{}
	}
	o.assetsByPath[path][asset] = true
}

func (o *oracle) listKnownPaths() []string { return slices.Sorted(maps.Keys(o.assetsByPath)) }

// recordCommits updates publishedCommits and knownCommits.
func (o *oracle) recordCommits(actor *workingCopy) {
	observer := o.world.observer
	for _, branch := range sharedBranches {
		o.publishedCommits.add(observer.listAncestors(o.world.tips[branch]))
	}
	o.knownCommits.add(o.publishedCommits)
	if actor.state.operation == "" {
		o.knownCommits.add(observer.listAncestors(actor.state.head))
	}
}

func (o *oracle) checkTransition(change transition) {
	// Git's rename detection and a restore can put an asset where no user wrote it.
	for path, file := range change.actor.state.files {
		if file.asset != "" {
			o.recordWrite(path, file.asset)
		}
	}
	o.recordChoices(change)
	for _, branch := range sharedBranches {
		oldTip, newTip := change.oldTips[branch], o.world.tips[branch]
		if oldTip == newTip {
			continue
		}
		if lockCommandPattern.MatchString(change.advice.command) {
			o.world.report(ruleLockChangedBranch, "%s moved from %.8s to %.8s", branch, oldTip, newTip)
		}
		if !o.world.observer.listAncestors(newTip)[oldTip] {
			o.consents.resetBranch(branch)
			delete(o.removedEdits, branch)
		}
		if newTip == "" {
			o.abandonedEdits.add(o.world.observer.listHistoryEdits(oldTip))
		} else {
			o.checkTip(branch, oldTip, newTip)
			o.checkScope(branch)
		}
	}
	if branch, isDelete := strings.CutPrefix(change.advice.command, "git branch -D "); isDelete && change.advice.label == "" {
		o.recordDiscardedBranch(change.oldState.tips[branch])
	}
	isOwnDiscard := change.advice.label == "" && discardPattern.MatchString(change.advice.command)
	if !isOwnDiscard && !change.isOwnAbort() {
		o.checkConservation(change)
	}
	if change.isProduct() {
		o.checkWorkingTree(change)
		o.checkSidecars(change)
		o.checkMoveNotice(change)
		o.checkSquash(change)
	}
	for _, file := range change.actor.state.files {
		o.corruptDigests[file.digest] = file.isCorrupt
	}
	o.recordTakenVersions(change)
	o.checkTrunkGains(change, trunkBranch)
	o.checkTrunkGains(change, releaseBranch)
	o.publications.checkTransition(change)
	o.recordCommits(change.actor)
}

// checkTip compares a branch's new tip with its old tip and with each commit that it gained.
func (o *oracle) checkTip(branch, oldTip, newTip string) {
	observer := o.world.observer
	files := observer.readCommit(newTip).files
	for _, path := range slices.Sorted(maps.Keys(files)) {
		if files[path].isCorrupt {
			o.world.report(ruleCorrupt, "%s has content in %s that nobody wrote", branch, path)
		}
	}
	for _, asset := range files.listAssets() {
		if o.chosenAssets[asset] {
			o.copies.addDuplicates(files, nil, asset, o.world.getStepID())
		}
		if paths := o.copies.findDuplicates(files, asset); paths != nil {
			o.world.report(ruleForked, "%s has asset %s at %v", branch, asset, paths)
		}
	}
	gained := observer.sortCommits(observer.listAncestors(newTip).subtract(observer.listAncestors(oldTip)))
	for _, id := range gained {
		o.recordSurvivingCode(observer.readCommit(id))
	}
	if oldTip != "" {
		o.checkContains(branch, files, observer.readCommit(oldTip), branch)
	}
	for _, id := range gained {
		o.checkContains(branch, files, observer.readCommit(id), "")
	}
	o.checkUndos(branch, oldTip, files, gained)
	o.consents.publishMerges(gained)
}

// checkContains checks that the tip of branch, which is files, has every file and edit of source.
// usingBranch is branch if a loss uses up its consent, and otherwise empty.
func (o *oracle) checkContains(branch string, files snapshot, source *commit, usingBranch string) {
	for _, asset := range source.files.listAssets() {
		paths := files.listPaths(asset)
		kinds := o.listLossKinds(asset, len(paths) == 0)
		for _, sourcePath := range source.files.listPaths(asset) {
			lost := o.findSmallestLoss(source.files[sourcePath], files, kinds)
			switch uncovered := o.consents.listUncovered(asset, lost, usingBranch, kinds...); {
			case len(uncovered) == 0:
			case o.chosenAssets[asset]:
				o.consents.add(consentDiscard, asset, uncovered)
			case len(paths) == 0:
				o.world.report(ruleVanished, "%s lacks asset %s, which %s has at %s with the edits %v",
					branch, asset, source, sourcePath, uncovered.listSorted())
			default:
				o.world.report(ruleEditLost, "%s has asset %s at %v without the edits %v, which %s has at %s",
					branch, asset, paths, uncovered.listSorted(), source, sourcePath)
			}
			o.consents.use(asset, lost, "", kinds...)
			// A move without evidence publishes a delete, although the copy has every edit.
			if o.copies.groupPaths(files, asset)[o.copies.getName(source.files, sourcePath)] == nil {
				o.consents.use(asset, source.files[sourcePath].edits, "", consentDelete)
			}
		}
		o.consents.use(asset, source.files.groupEdits()[asset].subtract(files.listEdits()), usingBranch, kinds...)
		o.checkCopyCount(branch, files, source, asset)
	}
}

// listLossKinds returns the kinds of consent that let asset lose edits. A delete does not let
// a remaining file lose them, unless a user has put that file back or it may be a copy.
func (o *oracle) listLossKinds(asset string, isAbsent bool) []consentKind {
	if isAbsent || o.copies.copiedAssets[asset] || len(o.consents.listValid(asset, consentRecreate)) > 0 {
		return lossKinds
	}
	return []consentKind{consentDiscard}
}

// findSmallestLoss returns the edits of file that its best successor in files lacks.
func (o *oracle) findSmallestLoss(file version, files snapshot, kinds []consentKind) set {
	smallest := file.edits
	countUncovered := func(lost set) int { return len(o.consents.listUncovered(file.asset, lost, "", kinds...)) }
	for _, path := range files.listPaths(file.asset) {
		lost := file.edits.subtract(files[path].edits)
		difference := countUncovered(lost) - countUncovered(smallest)
		if difference < 0 || (difference == 0 && len(lost) < len(smallest)) {
			smallest = lost
		}
	}
	return smallest
}

// checkCopyCount finds the loss of a copy whose edits another file of asset also has.
func (o *oracle) checkCopyCount(branch string, files snapshot, source *commit, asset string) {
	paths, groups := files.listPaths(asset), o.copies.groupPaths(source.files, asset)
	missingCount := len(groups) - max(len(paths), 1)
	for name, copyPaths := range groups {
		if o.copies.destinationNames[name] && groups[""] != nil && slices.Contains(paths, copyPaths[0]) {
			missingCount--
			break
		}
	}
	if missingCount <= 0 {
		return
	}
	edits := source.files.groupEdits()[asset]
	if o.chosenAssets[asset] {
		o.consents.add(consentDelete, asset, edits)
	}
	if missingCount > len(o.consents.listValid(asset, consentDelete)) {
		o.world.report(ruleVanished, "%s has asset %s only at %v, and %s has it and its copies at %v",
			branch, asset, paths, source, source.files.listPaths(asset))
	}
	o.consents.use(asset, edits, "", consentDelete)
}

// checkUndos treats a revert or a delete of a binary file as an edit that a tip, which is files, must keep.
func (o *oracle) checkUndos(branch, oldTip string, files snapshot, gained []string) {
	observer := o.world.observer
	oldEdits, undone, tipEdits := set{}, set{}, files.listEdits()
	if oldTip != "" {
		oldEdits = observer.readCommit(oldTip).files.listEdits()
	}
	for _, id := range gained {
		if child := observer.readCommit(id); len(child.parents) == 1 {
			parentEdits := observer.readCommit(child.parents[0]).files.listEdits()
			undone.add(parentEdits.subtract(child.files.listEdits()))
			// A version that child puts back is published even if the tip lacks it, since a branch can merge child.
			for asset, edits := range child.files.groupEdits() {
				o.consents.use(asset, edits.subtract(parentEdits, tipEdits), "", gainKinds...)
				// So is a copy beside its original, although the branch gains no edit.
				if len(child.files.listPaths(asset)) > max(1, len(observer.readCommit(child.parents[0]).files.listPaths(asset))) {
					o.consents.use(asset, edits, "", consentRecreate)
				}
			}
		}
	}
	neverUndone := oldEdits.subtract(undone)
	// Another scope may add and revert an edit that this one keeps.
	if o.world.tips[releaseBranch] != "" {
		clear(undone)
	}
	kept := files.groupEdits()
	for _, asset := range files.listAssets() {
		regained, notUndone := kept[asset].intersect(o.removedEdits[branch]), kept[asset].intersect(undone)
		uncovered := o.consents.listUncovered(asset, regained, branch, gainKinds...)
		uncovered.add(o.consents.listUncovered(asset, notUndone, "", gainKinds...))
		if o.chosenAssets[asset] {
			o.consents.addPublished(consentRestore, asset, uncovered)
		} else if len(uncovered) > 0 && isBinaryPath(asset) {
			o.world.report(ruleUndoLost, "%s has asset %s at %v with the edits %v, which its history reverts or deletes",
				branch, asset, files.listPaths(asset), uncovered.listSorted())
		}
		o.consents.use(asset, regained, branch, gainKinds...)
		// The branch may be the first to publish a version that was put back.
		o.consents.use(asset, kept[asset].subtract(neverUndone), "", gainKinds...)
		if len(kept[asset].subtract(oldEdits)) > 0 {
			o.consents.use(asset, kept[asset], "", consentRecreate)
		}
	}
	oldEdits.add(o.removedEdits[branch])
	oldEdits.add(undone)
	o.removedEdits[branch] = oldEdits.subtract(tipEdits)
}

// checkScope checks that of two tips in a scope, one has all the other's edits of a binary asset.
func (o *oracle) checkScope(branch string) {
	observer := o.world.observer
	ours := observer.readCommit(o.world.tips[branch]).files
	for _, other := range sharedBranches {
		if other == branch || o.world.tips[other] == "" {
			continue
		}
		theirs := observer.readCommit(o.world.tips[other]).files
		for _, asset := range ours.listAssets() {
			theirPaths := o.copies.groupPaths(theirs, asset)
			for name, paths := range o.copies.groupPaths(ours, asset) {
				if isBinaryPath(asset) && theirPaths[name] != nil {
					o.checkDivergence(branch, other, ours[paths[0]], theirs[theirPaths[name][0]])
				}
			}
		}
	}
}

func (o *oracle) checkDivergence(branch, other string, ours, theirs version) {
	asset, kinds := ours.asset, o.listLossKinds(ours.asset, false)
	onlyOurs, onlyTheirs := ours.edits.subtract(theirs.edits), theirs.edits.subtract(ours.edits)
	if len(onlyOurs) == 0 || len(onlyTheirs) == 0 || o.world.getScope(branch) != o.world.getScope(other) {
		return
	}
	if o.chosenAssets[asset] {
		o.consents.add(consentDiscard, asset, onlyTheirs)
	}
	for _, edits := range []set{onlyTheirs, onlyOurs} {
		if len(o.consents.listUncovered(asset, edits, "", kinds...)) == 0 {
			o.consents.use(asset, edits, "", kinds...)
			return
		}
	}
	o.world.report(ruleForked, "asset %s has the edits %v only on %s, and %v only on %s",
		asset, onlyOurs.listSorted(), branch, onlyTheirs.listSorted(), other)
}

// recordDiscardedBranch abandons the edits of a deleted local branch with the given tip that no other branch's history has.
// A stash that is based on tip only delays their removal. Its own edits remain covered.
func (o *oracle) recordDiscardedBranch(tip string) {
	roots := slices.Collect(maps.Values(o.world.tips))
	for _, current := range o.world.copies {
		roots = slices.AppendSeq(append(roots, current.state.head), maps.Values(current.state.tips))
	}
	o.abandonedEdits.add(o.world.observer.listHistoryEdits(tip).subtract(o.world.observer.listHistoryEdits(roots...)))
}

// checkConservation covers the edits that no shared tip has yet.
func (o *oracle) checkConservation(change transition) {
	destroyed := change.oldEdits.subtract(o.world.listKeptEdits(), o.abandonedEdits)
	for _, entry := range o.consents.entries {
		if slices.Contains(o.consents.listValid(entry.asset, lossKinds...), entry) {
			destroyed = destroyed.subtract(entry.edits)
		}
	}
	if len(destroyed) > 0 {
		o.world.report(ruleEditDestroyed, "no branch's history, stash or working tree has the edits %v",
			destroyed.listSorted())
	}
}

// checkWorkingTree checks that git-causal and its advice leave no pointer, conflict marker or second copy.
func (o *oracle) checkWorkingTree(change transition) {
	files, oldFiles := change.actor.state.files, change.oldState.files
	for _, path := range slices.Sorted(maps.Keys(files)) {
		isNew := files[path].isCorrupt && !o.corruptDigests[files[path].digest]
		if isNew && !oldFiles[path].isCorrupt && !strings.Contains(change.advice.command, "&&") {
			o.world.report(ruleCorrupt, "the working tree has content in %s that nobody wrote", path)
		}
	}
	if change.actor.state.operation != "" {
		return
	}
	for _, asset := range files.listAssets() {
		paths := o.copies.findDuplicates(files, asset)
		if paths != nil && len(files.listPaths(asset)) > len(oldFiles.listPaths(asset)) {
			o.world.report(ruleCopiedUnasked, "the working tree has asset %s at %v, and had it at %v",
				asset, paths, oldFiles.listPaths(asset))
		}
	}
}

// checkSidecars checks that git-causal keeps each texture with its sidecar, if all that it started from did.
func (o *oracle) checkSidecars(change transition) {
	observer := o.world.observer
	inputs := append(o.world.listTipSnapshots(change.oldTips), change.oldState.files)
	history := observer.listAncestors(change.oldState.head).subtract(o.publishedCommits)
	// Advice can switch to another branch first.
	history.add(observer.listAncestors(change.oldState.tips[change.actor.state.branch]).subtract(o.publishedCommits))
	for id := range history {
		inputs = append(inputs, observer.readCommit(id).files)
	}
	inputs = append(inputs, observer.readCommit(change.oldState.head).files)
	outputs := map[string]snapshot{}
	if change.actor.state.operation == "" {
		outputs["the working tree"] = o.resolveRestoredSidecars(change)
	}
	for _, branch := range sharedBranches {
		if tip := o.world.tips[branch]; tip != "" {
			outputs[branch] = observer.readCommit(tip).files
		}
	}
	for _, name := range slices.Sorted(maps.Keys(outputs)) {
		for _, asset := range o.world.textures {
			isSeparated := func(files snapshot) bool { return files.isSidecarSeparated(asset) }
			if isSeparated(outputs[name]) && !slices.ContainsFunc(inputs, isSeparated) {
				o.world.report(ruleSidecarSeparated, "%s has asset %s at %v, and sidecars at %v",
					name, asset, outputs[name].listPaths(asset), outputs[name].listPaths(""))
			}
		}
	}
}

// checkMoveNotice checks that a lock which moves the named file says where to.
// Otherwise its user saves the open file at the old path, and has it twice.
func (o *oracle) checkMoveNotice(change transition) {
	match := singleLockPattern.FindStringSubmatch(change.advice.command)
	if match == nil || change.result.exitCode != 0 {
		return
	}
	files, opened := change.actor.state.files, change.oldState.files[match[2]]
	paths := files.listPaths(opened.asset)
	isNamed := func(path string) bool {
		return strings.Contains(change.result.output+change.advice.refusal, strings.TrimSuffix(path, packageExtension))
	}
	isMoved := opened.asset != "" && len(paths) > 0 && files[match[2]].asset != opened.asset
	if isMoved && !o.copies.copiedAssets[opened.asset] && !slices.ContainsFunc(paths, isNamed) {
		o.world.report(ruleMoveUntold, "asset %s went from %s to %v, and the output does not say so",
			opened.asset, match[2], paths)
	}
}

// checkSquash checks git-causal's squash against its source, which no history connects it to.
func (o *oracle) checkSquash(change transition) {
	match := landingPattern.FindStringSubmatch(change.advice.command)
	if match == nil || match[1] == "" || change.result.exitCode != 0 {
		return
	}
	observer := o.world.observer
	squashed, source := observer.readCommit(change.actor.state.head), observer.readCommit(change.oldTips[match[2]])
	o.checkContains("the squash", squashed.files, source, "")
}

// checkApplied checks a successful cherry-pick of the change from before to after, or
// a revert of the opposite one. Each changed binary file that result has must show it.
func (o *oracle) checkApplied(before, after, result snapshot) {
	for _, path := range slices.Sorted(maps.Keys(result)) {
		file := result[path]
		if !isBinaryPath(path) || file.asset != before[path].asset || file.asset != after[path].asset {
			continue
		}
		kept := before[path].edits.subtract(after[path].edits).intersect(file.edits)
		missing := after[path].edits.subtract(before[path].edits, file.edits)
		missing = o.consents.listUncovered(file.asset, missing, "", consentDiscard)
		if len(kept)+len(missing) > 0 {
			o.world.report(ruleChangeIgnored, "%s still has the edits %v and lacks %v",
				path, kept.listSorted(), missing.listSorted())
		}
	}
}
