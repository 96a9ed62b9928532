package model_test

import (
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// This file defines "a user chose that". Each choice excuses only the edits or
// the assets that the user named or saw.

var (
	// versionChoicePattern matches a command that picks a version of the paths that it names.
	versionChoicePattern = regexp.MustCompile(` --(ours|theirs) |git (restore|checkout) `)
	overwritePattern     = regexp.MustCompile(`(-o |--)overwrite`)
	// replayPattern matches the stock commands that apply a change again as a new one.
	replayPattern = regexp.MustCompile(`git (rebase|pull --rebase|cherry-pick|revert|merge --squash|stash pop)`)
	// updatePattern matches the stock commands that update files beneath uncommitted changes.
	updatePattern = regexp.MustCompile(`git (pull|merge|switch)`)
)

func (o *oracle) recordWrite(path, asset string) {
	if o.assetsByPath[path] == nil {
		o.assetsByPath[path] = set{}
	}
	o.assetsByPath[path][asset] = true
}

func (o *oracle) recordDeletion(deleted version) {
	o.deletions[deleted.asset] = append(o.deletions[deleted.asset], deleted.edits)
}

// listNamedAssets returns the assets that were ever at a path that text names.
func (o *oracle) listNamedAssets(text string) set {
	assets := set{}
	for path, candidates := range o.assetsByPath {
		if strings.Contains(text, path) {
			assets.add(candidates)
		}
	}
	return assets
}

func (o *oracle) recordChoices(change transition) {
	command := change.advice.command
	o.chosenAssets = set{}
	if overwritePattern.MatchString(command) {
		o.chosenAssets = o.listNamedAssets(change.advice.refusal)
	}
	if versionChoicePattern.MatchString(command) || strings.Contains(change.advice.label, "discard your") {
		o.chosenAssets.add(o.listNamedAssets(command))
		o.recordChosenVersions(change)
	}
	if strings.Contains(change.advice.label, "keep both") {
		o.duplicated.add(o.listNamedAssets(command))
	}
	if strings.Contains(command, "git causal retract") {
		o.recordRetractions()
	}
	if replayPattern.MatchString(command) || updatePattern.MatchString(command) {
		o.recordStockCopies(change)
	}
}

// recordChosenVersions discards what the working tree now lacks of chosenAssets,
// compared with its earlier files and with the parents of its unpushed merges.
func (o *oracle) recordChosenVersions(change transition) {
	observer, state := o.world.observer, change.actor.state
	rejected := []snapshot{change.oldState.files}
	parents := strings.Fields(readOptionalFile(filepath.Join(change.actor.gitDirectory, "MERGE_HEAD")))
	for id := range observer.listAncestors(state.head).subtract(observer.listAncestors(change.oldState.head)) {
		if candidate := observer.readCommit(id); len(candidate.parents) > 1 || id == state.head {
			parents = append(parents, candidate.parents...)
		}
	}
	for _, parent := range parents {
		rejected = append(rejected, observer.readCommit(parent).files)
	}
	kept := state.files.groupEdits()
	for asset := range o.chosenAssets {
		for _, files := range rejected {
			o.discarded.add(files.groupEdits()[asset].subtract(kept[asset]))
		}
		o.restorable.add(kept[asset])
		o.recreated[asset] = true
		// Putting a rescued move's destination back creates it again, wherever else the asset is.
		paths := state.files.listPaths(asset)
		isRestoredMove := strings.Contains(change.advice.command, "git restore --source rescue/") &&
			slices.ContainsFunc(paths, func(path string) bool { return o.unpushedMoves[path] != "" })
		if len(paths) > 1 || isRestoredMove {
			o.duplicated[asset] = true
		}
	}
}

// recordRetractions discards the edits that only void links have. A retract can also
// void a revert or a delete, so the live links' edits may come back.
func (o *oracle) recordRetractions() {
	for _, scope := range o.world.observer.listScopes() {
		voidEdits, liveEdits := set{}, set{}
		for path := range o.assetsByPath {
			void, live := o.world.observer.readChain(scope, path)
			for _, linked := range void {
				voidEdits.add(linked.edits)
			}
			for _, linked := range live {
				liveEdits.add(linked.edits)
				if len(void) > 0 {
					o.restorable.add(linked.edits)
				}
			}
		}
		o.discarded.add(voidEdits.subtract(liveEdits))
	}
}

// recordStockCopies covers what stock Git does by itself, where no server sees it. It can
// replay a change that was undone. It also turns an unpushed move into a copy when the
// new base has already replaced the source: the server then receives only a new file.
func (o *oracle) recordStockCopies(change transition) {
	files := change.actor.state.files
	isReplay := replayPattern.MatchString(change.advice.command)
	if isReplay {
		o.restorable.add(files.listEdits())
	}
	committed := o.world.observer.readCommit(change.oldState.head).files
	for _, path := range slices.Sorted(maps.Keys(files)) {
		_, isCommitted := committed[path]
		if o.unpushedMoves[path] != "" && (isReplay || !isCommitted) {
			o.restorable.add(files[path].edits)
			o.recreated[files[path].asset] = true
			o.recordCopies(files[path].asset, files)
			o.recordSplitMove(change, path)
		}
	}
}

// recordSplitMove covers a user who stashes a move, commits a delete of its source, and pops the stash.
// No commit has both halves, so path is a new file, and a rescue of the delete restores the source beside it.
func (o *oracle) recordSplitMove(change transition, path string) {
	asset := change.actor.state.files[path].asset
	isDeleted := len(o.deletions[asset]) > 0 && len(change.oldState.files.listPaths(asset)) == 0
	if isDeleted && strings.Contains(change.advice.command, "git stash pop") {
		o.duplicated[asset] = true
	}
}

func (o *oracle) recordCopies(asset string, files snapshot) {
	if len(files.listPaths(asset)) > 1 && !o.duplicated[asset] {
		o.duplicated[asset] = true
		o.world.statistics.record("oracle: stock Git made a copy of an asset", true)
	}
}

// recordChange records a finished revert or cherry-pick of the change from before to after,
// whose result is files. Creating a file again is what the user asked for, even beside the
// one that it was moved to.
func (o *oracle) recordChange(before, after, files snapshot) {
	o.discarded.add(before.listEdits().subtract(after.listEdits()))
	for path, file := range after {
		if before[path].asset != file.asset {
			o.recreated[file.asset] = true
			o.recordCopies(file.asset, files)
		}
	}
}

// recordRevertedPaths records the paths at which a revert from before to after creates an asset again.
// A path that it moves the asset away from is no longer a user's choice.
func (o *oracle) recordRevertedPaths(before, after snapshot) {
	for path, file := range before {
		if after[path].asset != file.asset {
			delete(o.revertedPaths[file.asset], path)
		}
	}
	for path, file := range after {
		if before[path].asset == file.asset {
			continue
		}
		if o.revertedPaths[file.asset] == nil {
			o.revertedPaths[file.asset] = set{}
		}
		o.revertedPaths[file.asset][path] = true
	}
}

// recordRevertedCopies accepts the copies of asset in files if a user's revert created each of them.
func (o *oracle) recordRevertedCopies(asset string, files snapshot) {
	isUnchosen := func(path string) bool { return !o.revertedPaths[asset][path] }
	if !slices.ContainsFunc(files.listPaths(asset), isUnchosen) {
		o.recordCopies(asset, files)
	}
}

// recordForeignMerge records a stock merge from another scope. Scopes are independent, so each may
// have moved an asset, and the user's resolution of a conflict is the only rule.
func (o *oracle) recordForeignMerge(source, files snapshot, conflicts []string) {
	kept, offered := files.groupEdits(), source.groupEdits()
	for asset := range kept {
		o.recordCopies(asset, files)
	}
	for _, path := range conflicts {
		for _, asset := range []string{source[path].asset, files[path].asset} {
			o.discarded.add(offered[asset].subtract(kept[asset]))
		}
	}
}
