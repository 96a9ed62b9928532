package model_test

import (
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
)

var (
	productLockPattern = regexp.MustCompile(`^git causal lock ([^&]*)$`)
	// plainSubmitPattern matches a submit that names no path and lands no carry.
	plainSubmitPattern = regexp.MustCompile(`^git causal submit( --keep-locks)?( -m (\w+|"[^"]*"))?$`)
	// passivePattern matches the commands whose changes to the working tree are not the user's work.
	passivePattern = regexp.MustCompile(`^git (causal (lock|unlock|submit|status)|pull)\b[^&]*$`)
)

// publicationChecker checks that a carry takes only what the locked files need, and
// that a submit publishes a carried file only if the user's own changes need it.
type publicationChecker struct {
	oracle *oracle
	// editedPaths has, for each clone, the paths that its user has changed since it last had nothing unpushed.
	editedPaths map[string]set
	// carriedFiles has, for each clone, what locks have taken from other branches in that time.
	carriedFiles map[string]map[carriedFile]bool
	// relatedGroups has, for each clone, the files of each lock in that time whose user chose --with-related.
	relatedGroups map[string][]set
}

// carriedFile is a version that a lock has put on a local branch.
type carriedFile struct{ branch, path, digest string }

func newPublicationChecker(o *oracle) *publicationChecker {
	return &publicationChecker{o, map[string]set{}, map[string]map[carriedFile]bool{}, map[string][]set{}}
}

func (c *publicationChecker) recordEdits(actor *workingCopy, paths set) {
	edited := set{}
	edited.add(c.editedPaths[actor.commonDirectory])
	edited.add(paths)
	c.editedPaths[actor.commonDirectory] = edited
}

func (c *publicationChecker) checkTransition(change transition) {
	actor, command := change.actor, change.advice.command
	changed := change.oldState.files.listChangedPaths(actor.state.files)
	if match := productLockPattern.FindStringSubmatch(command); match != nil {
		c.checkCarry(change, match[1], changed)
	} else if plainSubmitPattern.MatchString(command) {
		c.checkSubmit(change)
	} else if !passivePattern.MatchString(command) {
		c.recordEdits(actor, changed)
	}
	// A restore can take a later edit and replace it with the bytes that the working tree had.
	for _, match := range restoredPattern.FindAllStringSubmatch(change.result.output, -1) {
		if strings.Contains(change.result.output, match[0]+"\n  This replaces ") {
			c.recordEdits(actor, set{match[1]: true})
		}
	}
	commands := strings.Split(command, " && ")
	if match := landingPattern.FindStringSubmatch(commands[len(commands)-1]); match != nil {
		c.removeMergedCarries(change, change.getMergeSource(match[2]))
	}
	if c.isFullyPushed(actor) {
		delete(c.editedPaths, actor.commonDirectory)
		delete(c.carriedFiles, actor.commonDirectory)
		delete(c.relatedGroups, actor.commonDirectory)
	}
}

// removeMergedCarries stops counting as carried the versions that the user's merge of sourceTip brings by itself:
// sourceTip has them, and either no merge base does or a merged commit has made them. If the command failed, that
// applies only to a version that it has removed from HEAD and left in the working tree, as a conflicting squash does.
func (c *publicationChecker) removeMergedCarries(change transition, sourceTip string) {
	if sourceTip == "" {
		return
	}
	observer := c.oracle.world.observer
	bases := observer.listMergeBases(change.oldState.head, sourceTip)
	merged := observer.listAncestors(sourceTip).subtract(observer.listAncestors(change.oldState.head)).listSorted()
	maps.DeleteFunc(c.carriedFiles[change.actor.commonDirectory], func(file carriedFile, _ bool) bool {
		hasVersion := func(id string) bool { return observer.readCommit(id).files[file.path].digest == file.digest }
		state := change.actor.state
		isUncommitted := file.branch == state.branch && hasVersion(change.oldState.head) && !hasVersion(state.head) &&
			state.files[file.path].digest == file.digest
		if change.result.exitCode != 0 && !isUncommitted {
			return false
		}
		makesVersion := func(id string) bool {
			return hasVersion(id) && !slices.ContainsFunc(observer.readCommit(id).parents, hasVersion)
		}
		return hasVersion(sourceTip) && (!slices.ContainsFunc(bases, hasVersion) || slices.ContainsFunc(merged, makesVersion))
	})
}

func (c *publicationChecker) isFullyPushed(actor *workingCopy) bool {
	w := c.oracle.world
	for _, other := range w.copies {
		if other.commonDirectory == actor.commonDirectory && w.hasChanges(other) {
			return false
		}
	}
	for branch, tip := range actor.state.tips {
		if !c.oracle.publishedCommits[tip] && tip != w.tips[branch] {
			return false
		}
	}
	return len(actor.state.stashes) == 0
}

// checkCarry checks the paths that a lock with arguments has changed, except as a pull would.
func (c *publicationChecker) checkCarry(change transition, arguments string, changed set) {
	w, actor := c.oracle.world, change.actor
	branch, files, named := actor.state.branch, actor.state.files, set{}
	for _, path := range c.oracle.listKnownPaths() {
		if isPathSelected(arguments, path) {
			named[path] = true
		}
	}
	// A sync also takes the head of a held file that an earlier carry has at an older link.
	for _, lock := range w.locks {
		old := carriedFile{branch, lock.Path, change.oldState.files[lock.Path].digest}
		if w.lockHolders[lock.ID] == actor.name && changed[lock.Path] && c.carriedFiles[actor.commonDirectory][old] {
			named[lock.Path] = true
		}
	}
	if strings.Contains(change.advice.command, " --with-related ") {
		group := set{}
		group.add(named)
		group.add(changed)
		c.relatedGroups[actor.commonDirectory] = append(c.relatedGroups[actor.commonDirectory], group)
	}
	needed := c.listNeededPaths(actor, named)
	pulledID := w.findPushedBase(actor.state.head)
	if tip := w.tips[branch]; w.observer.listAncestors(actor.state.head)[tip] {
		pulledID = tip
	}
	pulled := w.observer.readCommit(pulledID).files
	for _, path := range changed.listSorted() {
		isLineMerge := !isBinaryPath(path) && files[path].asset != "" &&
			len(files[path].edits.subtract(pulled[path].edits, change.oldState.files[path].edits)) == 0
		if files[path].digest == pulled[path].digest || isLineMerge || c.isCarryDropped(change, path) {
			continue
		}
		if c.carriedFiles[actor.commonDirectory] == nil {
			c.carriedFiles[actor.commonDirectory] = map[carriedFile]bool{}
		}
		c.carriedFiles[actor.commonDirectory][carriedFile{branch, path, files[path].digest}] = true
		if !needed[path] && !c.isRepaired(actor, path) && !c.isMoveCompleted(change, path) {
			w.report(ruleCarriedUnneeded, "the lock changed %s, which is not needed by %v", path, named.listSorted())
		}
	}
}

// isMoveCompleted reports whether change has removed the source of a recorded move, of which an unpushed commit had
// added only the destination. The sync replays that commit, and the push check accepts only whole moves.
func (c *publicationChecker) isMoveCompleted(change transition, path string) bool {
	w, state, source := c.oracle.world, change.actor.state, strings.TrimSuffix(path, sidecarSuffix)
	oldFiles := w.observer.readCommit(change.oldState.head).files
	pushedFiles := w.observer.readCommit(w.findPushedBase(change.oldState.head)).files
	for destination := range w.listRecordedDestinations(w.getScope(state.branch), source) {
		file := oldFiles[destination]
		isAdded := pushedFiles[destination].digest == "" && file.asset != "" && file.asset == oldFiles[source].asset
		if isAdded && state.files[destination].digest == file.digest && state.files[path].digest == "" {
			return len(change.oldState.files[source].edits.subtract(file.edits)) == 0
		}
	}
	return false
}

// isCarryDropped reports whether a carried version of path has given way to one that the user has merged.
func (c *publicationChecker) isCarryDropped(change transition, path string) bool {
	observer, state := c.oracle.world.observer, change.actor.state
	old := carriedFile{state.branch, path, change.oldState.files[path].digest}
	// carriedFiles lacks the carry of a version that the user's unpushed commits already had.
	isReported := strings.Contains(change.result.output, "because you did not edit it:\n  "+path+",")
	if !c.carriedFiles[change.actor.commonDirectory][old] && !isReported {
		return false
	}
	for id := range observer.listAncestors(change.oldState.head).subtract(c.oracle.publishedCommits) {
		parents := observer.readCommit(id).parents
		// Either parent can be the merged branch, or the carry, which then stands for the commit that it is based on.
		if len(parents) > 1 && slices.ContainsFunc(parents, func(parent string) bool {
			return observer.readCommit(c.oracle.world.findPushedBase(parent)).files[path].digest == state.files[path].digest
		}) {
			return true
		}
	}
	return false
}

// isRepaired reports a path whose version a catch-up may have to replace, since it is connected to a void link.
func (c *publicationChecker) isRepaired(actor *workingCopy, path string) bool {
	scope := c.oracle.world.getScope(actor.state.branch)
	connected := c.listNeededPaths(actor, set{strings.TrimSuffix(path, sidecarSuffix): true})
	for key := range c.oracle.voidLinks {
		if key.scope == scope && connected[key.path] {
			return true
		}
	}
	return false
}

// checkSubmit checks the commits that a submit has made public. A merge may rely on any carried file.
func (c *publicationChecker) checkSubmit(change transition) {
	w, actor := c.oracle.world, change.actor
	branch := actor.state.branch
	if w.tips[branch] == change.oldTips[branch] || w.tips[branch] == "" {
		return
	}
	for id := range w.observer.listAncestors(w.tips[branch]).subtract(c.oracle.publishedCommits) {
		if len(w.observer.readCommit(id).parents) > 1 {
			return
		}
	}
	files := w.observer.readCommit(w.tips[branch]).files
	base := w.observer.readCommit(w.findPushedBase(w.tips[branch])).files
	edited := c.editedPaths[actor.commonDirectory]
	needed := c.listNeededPaths(actor, edited)
	for _, path := range base.listChangedPaths(files).subtract(needed).listSorted() {
		if c.carriedFiles[actor.commonDirectory][carriedFile{branch, path, files[path].digest}] && !c.isRepaired(actor, path) {
			w.report(rulePublishedUnasked, "%s has the carried change of %s, and the user changed only %v",
				branch, path, edited.listSorted())
		}
	}
}

// listNeededPaths returns paths with all that any version of them can need: the
// other ends of their moves, the binary files that they refer to or that actor took with them, and their sidecars.
func (c *publicationChecker) listNeededPaths(actor *workingCopy, paths set) set {
	needed, knownPaths := set{}, c.oracle.listKnownPaths()
	for pending := paths.listSorted(); len(pending) > 0; pending = pending[1:] {
		current := strings.TrimSuffix(pending[0], sidecarSuffix)
		if needed[current] {
			continue
		}
		needed[current], needed[current+sidecarSuffix] = true, true
		for _, group := range c.relatedGroups[actor.commonDirectory] {
			if group[current] {
				pending = append(pending, group.listSorted()...)
			}
		}
		for _, other := range knownPaths {
			if isBinaryPath(other) && c.isConnected(current, other) {
				pending = append(pending, other)
			}
		}
	}
	return needed
}

// isConnected reports whether the file at source can need the file at other.
func (c *publicationChecker) isConnected(source, other string) bool {
	assets := c.oracle.assetsByPath[source]
	if path.Base(source) == path.Base(other) || len(assets.intersect(c.oracle.assetsByPath[other])) > 0 {
		return true
	}
	return slices.ContainsFunc(assets.listSorted(), func(asset string) bool {
		return c.oracle.world.references[asset][getStem(other)]
	})
}
