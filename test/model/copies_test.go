package model_test

import (
	"fmt"
	"maps"
	"path"
	"slices"
)

// occurrence is one content at one path.
type occurrence struct{ path, digest string }

// copyLog names the copies that a user or stock Git made without evidence of a move. A copy has the
// bytes of its original, so it is known by its occurrences. Its edits and moves inherit its name, and
// the oracle checks it as an asset of its own.
type copyLog struct {
	names map[occurrence]string
	// copiedAssets are the assets that have a copy.
	copiedAssets set
	// destinationNames are the copies that equal their original on a branch that has moved it.
	// A merge of that move makes the two one file again.
	destinationNames set
}

// getName returns "" for an original.
func (l copyLog) getName(files snapshot, path string) string {
	return l.names[occurrence{path, files[path].digest}]
}

func formatCopyName(path string, stepID int) string {
	return fmt.Sprintf("copied to %s in step %d", path, stepID)
}

func (l copyLog) addCopy(files snapshot, path string, stepID int) {
	l.names[occurrence{path, files[path].digest}] = formatCopyName(path, stepID)
	l.copiedAssets[files[path].asset] = true
}

func (l copyLog) inheritName(parent snapshot, source string, child snapshot, destination string) {
	if name := l.getName(parent, source); name != "" {
		l.names[occurrence{destination, child[destination].digest}] = name
	}
}

// groupPaths returns the paths of asset's original and of each of its copies, by name.
func (l copyLog) groupPaths(files snapshot, asset string) map[string][]string {
	groups := map[string][]string{}
	for _, path := range files.listPaths(asset) {
		name := l.getName(files, path)
		groups[name] = append(groups[name], path)
	}
	return groups
}

// findDuplicates returns the paths of the original or of a copy of asset that files has more than once.
func (l copyLog) findDuplicates(files snapshot, asset string) []string {
	groups := l.groupPaths(files, asset)
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		if len(groups[name]) > 1 {
			return groups[name]
		}
	}
	return nil
}

// addDuplicates accepts the duplicates of asset in files as copies. The one that previous has stays what it was.
func (l copyLog) addDuplicates(files, previous snapshot, asset string, stepID int) {
	for _, paths := range l.groupPaths(files, asset) {
		original := max(0, slices.IndexFunc(paths, func(path string) bool { return previous[path].asset == asset }))
		for _, path := range slices.Delete(paths, original, original+1) {
			l.addCopy(files, path, stepID)
		}
	}
}

// findSource returns the path in parent from which child's file at destination was edited or moved, or "".
func findSource(parent, child snapshot, destination string) string {
	asset := child[destination].asset
	if parent[destination].asset == asset {
		return destination
	}
	source, bestRank := "", -1
	for _, path := range parent.listPaths(asset) {
		if rank := rankEvidence(parent, child, path, destination); child[path].asset != asset && rank > bestRank {
			source, bestRank = path, rank
		}
	}
	return source
}

// hasStrongerDestination reports whether source was moved to another file than destination, which then only shares
// its GUID or name, as an uncommitted copy does.
func hasStrongerDestination(parent, child snapshot, source, destination string) bool {
	asset, rank := parent[source].asset, rankEvidence(parent, child, source, destination)
	return slices.ContainsFunc(child.listPaths(asset), func(other string) bool {
		return parent[other].asset != asset && rankEvidence(parent, child, source, other) > rank
	})
}

// rankEvidence orders the sources of destination, and is 0 for one without evidence. Copies share their GUID
// and often their file name, so a redirector counts most, then the same bytes, and then the name.
func rankEvidence(parent, child snapshot, source, destination string) int {
	switch {
	case !hasEvidence(parent, child, source, destination):
		return 0
	case child[source].redirectTarget == destination || parent[destination].redirectTarget == source:
		return 5
	case parent[source].digest == child[destination].digest && path.Base(source) == path.Base(destination):
		return 4
	case parent[source].digest == child[destination].digest:
		return 3
	case path.Base(source) == path.Base(destination):
		return 2
	default:
		return 1
	}
}

// hasEvidence reports whether the change from parent to child shows that source was moved to destination:
// by the same bytes, a redirector, the GUID in their sidecars, or the name of a deleted and a created file.
func hasEvidence(parent, child snapshot, source, destination string) bool {
	oldGUID, newGUID := parent[source+sidecarSuffix].guid, child[destination+sidecarSuffix].guid
	isVacant := func(file version) bool { return file.digest == "" || file.redirectTarget != "" }
	switch {
	case parent[source].digest == child[destination].digest:
		return true
	case child[source].redirectTarget == destination || parent[destination].redirectTarget == source:
		return true
	case oldGUID != "" && newGUID != "":
		return oldGUID == newGUID
	default:
		return path.Base(source) == path.Base(destination) && isVacant(child[source]) && isVacant(parent[destination])
	}
}

// recordFile follows the file at path from parent to child, a change that a user or stock Git made.
// Without evidence of where the file came from, it is a copy, and its source is deleted.
func (o *oracle) recordFile(actor *workingCopy, parent *commit, child snapshot, path string) {
	file := child[path]
	if parent.files[path].digest == "" {
		o.recordRecreatedCode(path, file)
	}
	if !isBinaryPath(file.asset) || file.digest == parent.files[path].digest {
		return
	}
	source := findSource(parent.files, child, path)
	if source == path || (source != "" && hasEvidence(parent.files, child, source, path)) {
		if source == path || !hasStrongerDestination(parent.files, child, source, path) {
			o.copies.inheritName(parent.files, source, child, path)
		}
		return
	}
	if o.isCarried(actor, parent, path, file) {
		return
	}
	if source != "" {
		o.consents.add(consentDelete, file.asset, parent.files[source].edits)
	}
	isElsewhere := slices.ContainsFunc(o.world.listSnapshots(), func(files snapshot) bool {
		return slices.ContainsFunc(files.listPaths(file.asset), func(other string) bool { return other != path })
	})
	if isElsewhere || source != "" {
		isDestination := slices.ContainsFunc(o.world.listTipSnapshots(o.world.tips), func(files snapshot) bool {
			return files[path].digest == file.digest && o.copies.getName(files, path) == ""
		})
		isDestination = isDestination || o.copies.destinationNames[o.copies.getName(child, path)]
		o.copies.addCopy(child, path, o.world.getStepID())
		o.copies.destinationNames[o.copies.getName(child, path)] = isDestination
	}
	if o.copies.copiedAssets[file.asset] || len(o.consents.listValid(file.asset, lossKinds...)) > 0 {
		o.consents.add(consentRecreate, file.asset, file.edits)
	}
}

// isCarried reports whether file is a live link of path that parent has not passed. The server has stored
// that link's move, so the change needs no evidence of its own.
func (o *oracle) isCarried(actor *workingCopy, parent *commit, path string, file version) bool {
	observer := o.world.observer
	isLive := slices.ContainsFunc(observer.readChain(o.world.getScope(actor.state.branch), path), func(l link) bool {
		return !l.isVoid && l.digest == file.digest
	})
	if !isLive {
		return false
	}
	for id := range observer.listAncestors(parent.id) {
		if earlier := observer.readCommit(id).files[path]; len(file.edits.subtract(earlier.edits)) == 0 {
			return false
		}
	}
	// A squash passes links without having them in its history.
	return len(file.edits.subtract(parent.files.listEdits())) > 0
}

// recordMergedDestinations covers a stock merge of source, from another scope, that leaves an asset at both ends of
// a move of source. A later merge of that move deletes the old path, and makes the two one file again.
func (o *oracle) recordMergedDestinations(actor *workingCopy, source string) {
	files, theirs := actor.state.files, o.world.observer.readCommit(source).files
	for path, file := range theirs {
		name := o.copies.getName(files, path)
		isOnlyFile := len(theirs.listPaths(file.asset)) == 1
		if name == formatCopyName(path, o.world.getStepID()) && files[path].digest == file.digest && isOnlyFile {
			o.copies.destinationNames[name] = true
		}
	}
}
