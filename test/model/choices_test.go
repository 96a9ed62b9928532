package model_test

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// This file defines "a user chose that". Each choice becomes a consent for the edits that it changed, or a copy.

var (
	overwritePattern = regexp.MustCompile(`(-o |--)overwrite`)
	// sidePattern matches a command that picks one side's version of the paths that it names.
	sidePattern = regexp.MustCompile(` --(ours|theirs)\b`)
	// discardLabelPattern matches the label of advice that says that it drops a version.
	discardLabelPattern = regexp.MustCompile(`(?i)\bdiscard(s|ing)? (your|the|that|their|its)\b`)
	// restorePattern matches a command that puts a version back. Without --overwrite it may replace no edit.
	restorePattern = regexp.MustCompile(`git (causal restore|restore|checkout) `)
	// replayPattern matches the stock commands that apply a change again as a new one.
	replayPattern = regexp.MustCompile(`git (rebase|pull --rebase|cherry-pick|revert|merge --squash|stash pop)`)
)

// isProduct reports whether git-causal, or a command that it composed, decides what the working tree gets.
func (t transition) isProduct() bool {
	return productPattern.MatchString(t.advice.command) || restorePattern.MatchString(t.advice.command)
}

// isOwnAbort reports an abort of a merge that no message advised. Git documents that it can lose uncommitted changes.
func (t transition) isOwnAbort() bool {
	return t.advice.label == "" && t.advice.command == "git merge --abort"
}

func (t transition) isReplay() bool {
	isContinued := t.oldState.operation != "" && t.oldState.operation != "merge" &&
		strings.Contains(t.advice.command, "--continue")
	return isContinued || replayPattern.MatchString(t.advice.command) && !strings.Contains(t.advice.command, "--abort")
}

// recordUserChange records what a user has changed in the working tree, which was oldFiles, without a command.
func (o *oracle) recordUserChange(actor *workingCopy, oldFiles snapshot) {
	o.consents.setActor(actor)
	files := actor.state.files
	changed := oldFiles.listChangedPaths(files)
	changedAssets := set{}
	for path := range changed {
		changedAssets.add(set{oldFiles[path].asset: true, files[path].asset: true})
		if target := oldFiles[path].redirectTarget; target != "" {
			changedAssets[files[target].asset] = true
		}
		if old := oldFiles[path]; len(files.listPaths(old.asset)) < len(oldFiles.listPaths(old.asset)) {
			o.consents.add(consentDelete, old.asset, old.edits)
		}
	}
	// A file created at the source of an uncommitted move removes the evidence of its name.
	head := o.world.observer.readCommit(actor.state.head)
	for path := range changed {
		if oldFiles[path].digest == "" {
			changedAssets[head.files[path].asset] = true
		}
	}
	o.recordWorkingTree(actor, changedAssets)
	o.publications.recordEdits(actor, changed)
}

// recordWorkingTree calls recordFile for the uncommitted changes of assets.
func (o *oracle) recordWorkingTree(actor *workingCopy, assets set) {
	head := o.world.observer.readCommit(actor.state.head)
	for _, path := range head.files.listChangedPaths(actor.state.files).listSorted() {
		if assets[actor.state.files[path].asset] {
			o.recordFile(actor, head, actor.state.files, path)
		}
	}
}

// listNamedAssets returns the assets that were ever at a path that text names.
func (o *oracle) listNamedAssets(text string) set {
	named := set{}
	for path, candidates := range o.assetsByPath {
		if strings.Contains(text, path) {
			named.add(candidates)
		}
	}
	return named
}

// listRelatedAssets returns the named assets of text, and those that shared a path with them.
func (o *oracle) listRelatedAssets(text string) set {
	named, assets := o.listNamedAssets(text), set{}
	for _, candidates := range o.assetsByPath {
		if len(candidates.intersect(named)) > 0 {
			assets.add(candidates)
		}
	}
	return assets
}

func (o *oracle) recordChoices(change transition) {
	command, label, state := change.advice.command, change.advice.label, change.actor.state
	o.consents.setActor(change.actor)
	o.chosenAssets = set{}
	switch {
	case overwritePattern.MatchString(command) && restorePattern.MatchString(command):
		o.recordChosenVersions(change, o.world.listTipSnapshots(o.world.tips))
	case overwritePattern.MatchString(command):
		o.chosenAssets = o.listNamedAssets(change.advice.refusal + command)
	case sidePattern.MatchString(command) || discardLabelPattern.MatchString(label):
		o.recordChosenVersions(change, nil)
	case restorePattern.MatchString(command):
		o.recordRestoredVersions(change)
	case strings.Contains(command, "causal rescue"):
		change.actor.regainedEdits.add(o.listRegainedEdits(change))
	}
	o.withdrawRescuedConsents(change.actor)
	o.recordRestoredCopies(change)
	o.recordChosenDestination(change)
	if strings.Contains(label, "keep both") {
		for asset := range o.listRelatedAssets(change.advice.refusal + command) {
			o.copies.addDuplicates(state.files, change.oldState.files, asset, o.world.getStepID())
		}
		o.recordCopiesOfUnmergedFiles(change)
	}
	if strings.Contains(command, "causal retract") {
		o.recordRetractions()
	}
	if state.operation == "" {
		o.recordStockChanges(change)
	}
	// A squash stops at a conflict without an unfinished operation.
	if state.operation == "" && !strings.Contains(command, "--squash") {
		return
	}
	for _, path := range change.actor.listConflicts() {
		o.recordRecreatedCode(path, state.files[path])
	}
}

// recordCopiesOfUnmergedFiles accepts as a copy each file that the user restored with "keep both", if the question
// named a path at which only another branch has that asset so far. A later merge gives the working tree both.
func (o *oracle) recordCopiesOfUnmergedFiles(change transition) {
	files := change.actor.state.files
	for path := range change.oldState.files.listChangedPaths(files) {
		asset := files[path].asset
		isNamedOnTip := slices.ContainsFunc(sharedBranches, func(branch string) bool {
			tip := o.world.tips[branch]
			return tip != "" && slices.ContainsFunc(o.world.observer.readCommit(tip).files.listPaths(asset), func(other string) bool {
				return other != path && strings.Contains(change.advice.refusal, " the same asset as "+other+".")
			})
		})
		if asset != "" && len(files.listPaths(asset)) == 1 && isNamedOnTip {
			o.copies.addCopy(files, path, o.world.getStepID())
		}
	}
}

// withdrawRescuedConsents withdraws the consents to a loss of actor.regainedEdits. The advice of a rescue can go on to a
// merge that stops at a conflict. An edit that HEAD lacks then counts only if the working tree has it when the merge ends.
func (o *oracle) withdrawRescuedConsents(actor *workingCopy) {
	if actor.state.operation != "" {
		o.consents.withdraw(actor.regainedEdits.intersect(o.world.observer.readCommit(actor.state.head).files.listEdits()))
		return
	}
	o.consents.withdraw(actor.regainedEdits.intersect(actor.state.files.listEdits()))
	clear(actor.regainedEdits)
}

// listRegainedEdits returns the edits that change has added to the working tree. It omits a copy that
// HEAD's history never had, because that is not the file which the user deleted or reverted.
func (o *oracle) listRegainedEdits(change transition) set {
	observer, files := o.world.observer, change.actor.state.files
	regained, history := set{}, observer.listAncestors(change.oldState.head).listSorted()
	for path, file := range files {
		name := o.copies.getName(files, path)
		hasCopy := func(id string) bool {
			return o.copies.groupPaths(observer.readCommit(id).files, file.asset)[name] != nil
		}
		if name == "" || slices.ContainsFunc(history, hasCopy) {
			regained.add(file.edits)
		}
	}
	return regained.subtract(change.oldState.files.listEdits())
}

// recordRecreatedCode records that stock Git, or the resolution of a conflict, puts back a mergeable file
// that a user has deleted. That version need not have the deleted edits, and no chain orders the two.
func (o *oracle) recordRecreatedCode(path string, file version) {
	if o.isDeletedCode(path, file) {
		o.consents.add(consentRecreate, file.asset, file.edits)
	}
}

// recordSurvivingCode covers a mergeable file that both parents of merge got after their merge base, as by a squash,
// and that a user has deleted on one side. Git sees no delete there, so it keeps the other side's version.
func (o *oracle) recordSurvivingCode(merge *commit) {
	observer := o.world.observer
	if len(merge.parents) != 2 {
		return
	}
	ours, theirs := observer.readCommit(merge.parents[0]).files, observer.readCommit(merge.parents[1]).files
	for path := range ours.listChangedPaths(theirs) {
		file := merge.files[path]
		hasAsset := func(id string) bool { return len(observer.readCommit(id).files.listPaths(file.asset)) > 0 }
		isKept := file.asset != "" && (file.digest == ours[path].digest || file.digest == theirs[path].digest)
		if isKept && o.isDeletedCode(path, file) && hasAsset(merge.parents[0]) != hasAsset(merge.parents[1]) &&
			!slices.ContainsFunc(observer.listMergeBases(merge.parents[0], merge.parents[1]), hasAsset) {
			o.consents.addPublished(consentRecreate, file.asset, file.edits)
		}
	}
}

// isDeletedCode reports a file that is always mergeable, and whose asset a user has deleted.
func (o *oracle) isDeletedCode(path string, file version) bool {
	return !isBinaryPath(path) && path != scenePath && len(o.consents.listValid(file.asset, consentDelete)) > 0
}

// recordChosenVersions discards what the working tree now lacks of the named assets, compared with
// rejected, its earlier files, and the commits that the command made or merged.
func (o *oracle) recordChosenVersions(change transition, rejected []snapshot) {
	observer, state := o.world.observer, change.actor.state
	rejected = append(rejected, change.oldState.files)
	commits := strings.Fields(readOptionalFile(filepath.Join(change.actor.gitDirectory, "MERGE_HEAD")))
	for id := range observer.listAncestors(state.head).subtract(o.knownCommits) {
		commits = append(append(commits, id), observer.readCommit(id).parents...)
	}
	for _, id := range commits {
		rejected = append(rejected, observer.readCommit(id).files)
	}
	if change.result.exitCode != 0 && len(change.oldState.files.listChangedPaths(state.files)) == 0 &&
		state.head == change.oldState.head && state.operation == change.oldState.operation {
		return
	}
	kept := state.files.groupEdits()
	for _, asset := range o.listRelatedAssets(change.advice.command).listSorted() {
		offered := set{}
		for _, files := range rejected {
			offered.add(files.groupEdits()[asset])
		}
		o.consents.add(consentDiscard, asset, offered.subtract(kept[asset]))
		recreation := o.consents.add(consentRecreate, asset, kept[asset])
		if !o.knownCommits[state.head] && len(observer.readCommit(state.head).parents) > 1 {
			recreation.mergeCommit = state.head
		}
		if o.copies.copiedAssets[asset] {
			o.consents.add(consentDelete, asset, offered)
		}
	}
}

// recordRetractions publishes consents for the links that have become void. Their edits may be lost,
// unless a head has them. A void link can be a revert or a delete, so the live links' edits may come back.
func (o *oracle) recordRetractions() {
	for _, scope := range o.world.observer.listScopes() {
		voided, revived, heads, undeletedAssets := []version{}, snapshot{}, snapshot{}, set{}
		for _, path := range o.listKnownPaths() {
			links := o.world.observer.readChain(scope, path)
			heads[path] = getHead(links).version
			for index, candidate := range links {
				key := linkKey{scope, path, index}
				if candidate.isVoid && !o.voidLinks[key] {
					o.voidLinks[key] = true
					voided, revived[path] = append(voided, candidate.version), heads[path]
					o.recordRetractedCreate(path, candidate.version, links)
					if index > 0 && candidate.digest == "" && len(candidate.movedTo) == 0 {
						undeletedAssets[links[index-1].asset] = true
					}
				}
			}
		}
		for asset := range undeletedAssets {
			liveEdits, _ := o.listLinkedEdits(scope)
			o.recordRetractedDelete(asset, liveEdits)
		}
		for _, file := range voided {
			o.consents.addPublished(consentDiscard, file.asset, file.edits.subtract(heads.listEdits()))
			if o.copies.copiedAssets[file.asset] {
				o.consents.addPublished(consentDelete, file.asset, file.edits)
			}
		}
		for asset, edits := range revived.groupEdits() {
			o.consents.addPublished(consentRestore, asset, edits)
		}
	}
}

// recordRetractedDelete lets asset lack its deleted edits, other than liveEdits. The retract of a
// delete puts back this scope's version, without the edits that another scope made and deleted.
func (o *oracle) recordRetractedDelete(asset string, liveEdits set) {
	for _, deleted := range o.consents.listValid(asset, consentDelete) {
		if deleted.clone == "" {
			o.consents.addPublished(consentDiscard, asset, deleted.edits.subtract(liveEdits))
		}
	}
}

// recordRetractedCreate lets file, a void version among the links of path, vanish if its asset's create is void too.
// A head at another path can still have its edits, if a user has published the same bytes there as a new file.
func (o *oracle) recordRetractedCreate(path string, file version, links []link) {
	isLive := func(other link) bool { return !other.isVoid && other.asset == file.asset }
	if path == getCreationPath(file.asset) && !slices.ContainsFunc(links, isLive) {
		o.consents.addPublished(consentDelete, file.asset, file.edits)
	}
}

// recordStockChanges covers what stock Git does by itself, where no server sees it. It can replay a change
// that was undone. It also turns an unpushed move into a create when the new base lacks the source.
func (o *oracle) recordStockChanges(change transition) {
	observer, actor := o.world.observer, change.actor
	o.recordDroppedDestinations(change)
	if change.isReplay() {
		for _, id := range observer.sortCommits(observer.listAncestors(actor.state.head).subtract(o.knownCommits)) {
			if made := observer.readCommit(id); len(made.parents) == 1 {
				o.recordReplay(actor, observer.readCommit(made.parents[0]), made.files)
			}
		}
		o.recordReplay(actor, observer.readCommit(actor.state.head), actor.state.files)
		return
	}
	isChanged := actor.state.head != change.oldState.head ||
		len(change.oldState.files.listChangedPaths(actor.state.files)) > 0
	if isChanged && change.isProduct() {
		o.recordOutdatedCreates(change)
	} else if isChanged {
		assets := set{}
		for _, asset := range actor.state.files.listAssets() {
			assets[asset] = true
		}
		o.recordWorkingTree(actor, assets)
	}
}

// recordDroppedDestinations covers an uncommitted move of which stock Git keeps only the source's delete or redirector:
// a stash pop cannot write an occupied destination, and the user's own abort resets one that was in conflict.
// If the user commits that, a server sees only a delete.
func (o *oracle) recordDroppedDestinations(change transition) {
	if !change.isOwnAbort() && !strings.Contains(change.result.output, "could not restore untracked files from stash") {
		return
	}
	committedEdits := o.world.observer.readCommit(change.actor.state.head).files.groupEdits()
	for asset, edits := range change.oldState.files.groupEdits() {
		if len(change.actor.state.files.listPaths(asset)) == 0 {
			o.consents.add(consentDelete, asset, edits.intersect(committedEdits[asset]))
		}
	}
}

func (o *oracle) recordReplay(actor *workingCopy, parent *commit, child snapshot) {
	oldEdits, newEdits := parent.files.groupEdits(), child.groupEdits()
	for _, path := range parent.files.listChangedPaths(child).listSorted() {
		o.recordFile(actor, parent, child, path)
	}
	for _, asset := range parent.files.listAssets() {
		o.consents.renew(o.consents.listValid(asset, lossKinds...), asset, oldEdits[asset].subtract(newEdits[asset]))
	}
	for _, asset := range child.listAssets() {
		gained := newEdits[asset].subtract(oldEdits[asset])
		o.consents.add(consentRestore, asset, gained.subtract(o.consents.listUncovered(asset, gained, "", lossKinds...)))
	}
}

// recordStockMerge records a stock merge of source that the user is about to commit with conflicts
// unresolved, which keeps both sides' files. Scopes are independent, so in a merge from another one each
// side may have moved an asset, and the user's resolution of a conflict is the only rule.
func (o *oracle) recordStockMerge(actor *workingCopy, oldHead, source string, conflicts []string, isForeign bool) {
	observer, files := o.world.observer, actor.state.files
	ours, theirs := observer.readCommit(oldHead).files, observer.readCommit(source).files
	kept, offered := files.groupEdits(), theirs.groupEdits()
	for _, asset := range files.listAssets() {
		isConflicted := slices.ContainsFunc(conflicts, func(path string) bool { return files[path].asset == asset })
		if isForeign || isConflicted {
			o.copies.addDuplicates(files, ours, asset, o.world.getStepID())
		}
	}
	for _, path := range conflicts {
		// No chain has the edits from while the scene was mergeable, so no rule decides their conflict either.
		if !isForeign && (path != scenePath || !o.world.isSceneToggled) {
			continue
		}
		assets := set{theirs[path].asset: true, files[path].asset: true}
		// A user who keeps a redirector chooses the move of the asset that the merge base has at its path.
		if files[path].redirectTarget != "" {
			for _, id := range observer.listMergeBases(oldHead, source) {
				assets[observer.readCommit(id).files[path].asset] = true
			}
		}
		for asset := range assets {
			o.consents.add(consentDiscard, asset, offered[asset].subtract(kept[asset]))
			o.consents.add(consentRecreate, asset, kept[asset])
		}
	}
}

// recordOutdatedCreates covers an uncommitted file whose asset HEAD lacked, and has at another path after an update.
// git-causal must keep that file, as "git pull" does, so it is the user's copy.
func (o *oracle) recordOutdatedCreates(change transition) {
	observer, files := o.world.observer, change.actor.state.files
	oldHead, head := observer.readCommit(change.oldState.head), observer.readCommit(change.actor.state.head)
	for _, path := range head.files.listChangedPaths(files).listSorted() {
		file := files[path]
		isKeptCreate := file.digest == change.oldState.files[path].digest && len(oldHead.files.listPaths(file.asset)) == 0
		if isKeptCreate && head.files[path].digest == "" && len(head.files.listPaths(file.asset)) > 0 {
			o.recordFile(change.actor, head, files, path)
		}
	}
}

// recordForeignRetractedEdits covers a stock merge of source, from another scope, that has an edit which is void in
// this scope. A retract does not void the other scope's link, and it is no revert or delete that the merge could undo.
func (o *oracle) recordForeignRetractedEdits(actor *workingCopy, source string) {
	observer, scope := o.world.observer, o.world.getScope(actor.state.branch)
	liveEdits, voidEdits := o.listLinkedEdits(scope)
	foreignEdits := set{}
	for _, otherScope := range observer.listScopes() {
		otherEdits, _ := o.listLinkedEdits(otherScope)
		foreignEdits.add(otherEdits.subtract(liveEdits))
	}
	for asset, edits := range observer.readCommit(source).files.groupEdits() {
		o.consents.add(consentRestore, asset, edits.intersect(voidEdits).intersect(foreignEdits))
	}
}

// listLinkedEdits returns the edits that the live links and the void links of scope have.
func (o *oracle) listLinkedEdits(scope string) (liveEdits, voidEdits set) {
	liveEdits, voidEdits = set{}, set{}
	for _, path := range o.listKnownPaths() {
		for _, candidate := range o.world.observer.readChain(scope, path) {
			if candidate.isVoid {
				voidEdits.add(candidate.edits)
			} else {
				liveEdits.add(candidate.edits)
			}
		}
	}
	return liveEdits, voidEdits
}

// recordSquashDeletes calls recordRenameDeletes for a stock squash of source into HEAD.
func (o *oracle) recordSquashDeletes(actor *workingCopy, source string) {
	observer := o.world.observer
	ours, theirs := observer.readCommit(actor.state.head).files, observer.readCommit(source).files
	for _, id := range observer.listMergeBases(actor.state.head, source) {
		o.recordRenameDeletes(actor, observer.readCommit(id).files, ours, theirs)
	}
}

// recordRenameDeletes covers a stock squash, cherry-pick or revert of the change from base to theirs. If theirs moves
// an asset to a path where ours has equal bytes, Git deletes the file that ours has at the old path, without a conflict
// and whatever the merge driver returns. The commit has one parent, so a server sees only a delete.
func (o *oracle) recordRenameDeletes(actor *workingCopy, base, ours, theirs snapshot) {
	for path, file := range theirs {
		oldPath := findSource(base, theirs, path)
		isMoved := oldPath != "" && theirs[oldPath].digest == ""
		if isMoved && ours[path].digest == file.digest && actor.state.files[oldPath].digest == "" {
			o.consents.add(consentDelete, ours[oldPath].asset, ours[oldPath].edits)
		}
	}
}
