package model_test

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// This file defines what a user chooses by putting a version back.

// restoredPattern matches the report of one file: its path, its path in the restored revision, and that revision.
var restoredPattern = regexp.MustCompile(`(?m)^Restored (\S+) from (?:(\S+) of )?revision ([0-9a-f]{40})`)

// restoreRevisionPattern matches the revision argument of git causal restore.
var restoreRevisionPattern = regexp.MustCompile(`git causal restore (\w\S*)`)

// restoreDestinationPattern matches the value of --to in git causal restore.
var restoreDestinationPattern = regexp.MustCompile(`git causal restore [^&]* --to (\S+)`)

// recordRestoredVersions lets the named assets regain edits, in a restore without --overwrite.
func (o *oracle) recordRestoredVersions(change transition) {
	oldFiles, files := change.oldState.files, change.actor.state.files
	if len(oldFiles.listChangedPaths(files)) == 0 && change.result.exitCode != 0 {
		return
	}
	inputs := append(o.world.listTipSnapshots(change.oldTips), oldFiles)
	for _, asset := range o.listRelatedAssets(change.advice.command).listSorted() {
		kind := consentRestore
		if slices.ContainsFunc(inputs, func(input snapshot) bool { return len(input.listPaths(asset)) == 0 }) {
			kind = consentRecreate
		}
		o.consents.add(kind, asset, files.groupEdits()[asset])
		// A user who names both ends of a move repeats it, which deletes the source even if a copy is at the destination.
		if pathCount := len(files.listPaths(asset)); 0 < pathCount && pathCount < len(oldFiles.listPaths(asset)) {
			o.consents.add(consentDelete, asset, oldFiles.groupEdits()[asset])
		}
	}
	historyEdits := set{}
	if match := restoreRevisionPattern.FindStringSubmatch(change.advice.command); match != nil {
		revision := cmp.Or(o.world.tips[match[1]], change.actor.resolveRevision(match[1]))
		historyEdits = o.world.observer.listHistoryEdits(revision)
	}
	o.recordRestoredLosses(oldFiles, files, historyEdits)
}

// recordRestoredLosses covers a restored version that is a user's revert or delete, even a rescued one. That
// version can have removed only historyEdits, which are the edits in the history of the restored revision.
func (o *oracle) recordRestoredLosses(oldFiles, files snapshot, historyEdits set) {
	oldEdits, newEdits := oldFiles.groupEdits(), files.groupEdits()
	// A new file with a deleted one's name counts as its move, so restoring the first repeats the delete.
	for _, asset := range oldFiles.listAssets() {
		o.consents.renew(o.consents.entries, asset, oldEdits[asset].subtract(newEdits[asset]).intersect(historyEdits))
	}
}

// recordRestoredCopies keeps the name of a copy that a restore writes to another path.
// If any working tree or tip has that copy beside the replaced file, the restore only gives that file its bytes.
func (o *oracle) recordRestoredCopies(change transition) {
	state, oldFiles := change.actor.state, change.oldState.files
	for _, match := range restoredPattern.FindAllStringSubmatch(change.result.output, -1) {
		path, sourcePath, source := match[1], cmp.Or(match[2], match[1]), o.world.observer.readCommit(match[3]).files
		if source[sourcePath].digest == state.files[path].digest {
			o.copies.inheritName(source, sourcePath, state.files, path)
		}
		file := state.files[path]
		oldName, newName := o.copies.getName(oldFiles, path), o.copies.getName(state.files, path)
		hasBothFiles := func(files snapshot) bool {
			groups := o.copies.groupPaths(files, file.asset)
			return slices.Contains(groups[oldName], path) && groups[newName] != nil
		}
		isDuplicate := slices.Contains(o.copies.findDuplicates(state.files, file.asset), path)
		if oldFiles[path].asset == file.asset && (isDuplicate || slices.ContainsFunc(o.world.listSnapshots(), hasBothFiles)) {
			o.copies.names[occurrence{path, file.digest}] = oldName
		}
	}
}

// recordChosenDestination accepts a duplicate at the path of --to, unless that path already had the asset
// and the user has not chosen to keep both files.
func (o *oracle) recordChosenDestination(change transition) {
	match := restoreDestinationPattern.FindStringSubmatch(change.advice.command)
	if match == nil || change.result.exitCode != 0 {
		return
	}
	files, path := change.actor.state.files, match[1]
	asset := files[path].asset
	isDuplicate := len(o.copies.groupPaths(files, asset)[o.copies.getName(files, path)]) > 1
	isNew := change.oldState.files[path].asset != asset
	if strings.Contains(change.advice.label, "keep both") {
		// The restored file is the copy even at the destination of a retracted move, whose source the sync brings back.
		isNew = isNew || isDuplicate
		// The user can also choose to keep a file that only another branch has.
		isDuplicate = isDuplicate || slices.ContainsFunc(o.world.listSnapshots(), func(other snapshot) bool {
			return slices.ContainsFunc(other.listPaths(asset), func(otherPath string) bool { return otherPath != path })
		})
	}
	if asset != "" && isNew && isDuplicate {
		o.copies.addCopy(files, path, o.world.getStepID())
		// Like a copy that the user saves, it outlives a delete of its original.
		o.consents.add(consentRecreate, asset, files[path].edits)
	}
}

// isWrongGUIDAnswer reports the answer to a question about a changed GUID that a user who knows the assets rejects.
// The user keeps the current GUID only if the restored revision has a sidecar apart from its asset.
func (w *world) isWrongGUIDAnswer(actor *workingCopy, option advice) bool {
	keepsGUID := option.label == "Keep the current sidecar and its GUID"
	if !keepsGUID && !strings.HasSuffix(option.label, "replace the GUID") {
		return false
	}
	name := restoreRevisionPattern.FindStringSubmatch(option.command)[1]
	files := w.observer.readCommit(cmp.Or(actor.state.tips[name], w.tips[name], name)).files
	return keepsGUID != slices.ContainsFunc(w.textures, files.isSidecarSeparated)
}

// resolveRestoredSidecars returns the working tree after change. A restored sidecar that had several GUIDs
// in its revision has only the GUID and settings of its asset there, if the restore wrote exactly that sidecar.
func (o *oracle) resolveRestoredSidecars(change transition) snapshot {
	files := maps.Clone(change.actor.state.files)
	for _, match := range restoredPattern.FindAllStringSubmatch(change.result.output, -1) {
		sourcePath, source := cmp.Or(match[2], match[1]), o.world.observer.readCommit(match[3]).files
		sidecar, path := source[sourcePath+sidecarSuffix], match[1]+sidecarSuffix
		if sidecar.hasSeveralGUIDs && files[path].digest == sidecar.digest {
			owner := source[sourcePath]
			settings := sidecar.settings.intersect(owner.listPairedEdits())
			files[path] = version{digest: sidecar.digest, guid: computeGUID(owner.asset), settings: settings}
		}
	}
	return files
}
