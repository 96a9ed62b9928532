package model_test

import (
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
	carriedFiles map[string]map[occurrence]bool
}

func newPublicationChecker(o *oracle) *publicationChecker {
	return &publicationChecker{o, map[string]set{}, map[string]map[occurrence]bool{}}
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
	if c.isFullyPushed(actor) {
		delete(c.editedPaths, actor.commonDirectory)
		delete(c.carriedFiles, actor.commonDirectory)
	}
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
	files, named := actor.state.files, set{}
	for _, path := range c.oracle.listKnownPaths() {
		if isPathSelected(arguments, path) {
			named[path] = true
		}
	}
	needed := c.listNeededPaths(named)
	pulledID := w.findPushedBase(actor.state.head)
	if tip := w.tips[actor.state.branch]; w.observer.listAncestors(actor.state.head)[tip] {
		pulledID = tip
	}
	pulled := w.observer.readCommit(pulledID).files
	for _, path := range changed.listSorted() {
		isLineMerge := !isBinaryPath(path) && files[path].asset != "" &&
			len(files[path].edits.subtract(pulled[path].edits, change.oldState.files[path].edits)) == 0
		if files[path].digest == pulled[path].digest || isLineMerge {
			continue
		}
		if c.carriedFiles[actor.commonDirectory] == nil {
			c.carriedFiles[actor.commonDirectory] = map[occurrence]bool{}
		}
		c.carriedFiles[actor.commonDirectory][occurrence{path, files[path].digest}] = true
		if !needed[path] && !c.isRepaired(actor, path) {
			w.report(ruleCarriedUnneeded, "the lock changed %s, which is not needed by %v", path, named.listSorted())
		}
	}
}

// isRepaired reports a path whose version a catch-up may have to replace, since it is connected to a void link.
func (c *publicationChecker) isRepaired(actor *workingCopy, path string) bool {
	scope := c.oracle.world.getScope(actor.state.branch)
	connected := c.listNeededPaths(set{strings.TrimSuffix(path, sidecarSuffix): true})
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
	needed := c.listNeededPaths(edited)
	for _, path := range base.listChangedPaths(files).subtract(needed).listSorted() {
		if c.carriedFiles[actor.commonDirectory][occurrence{path, files[path].digest}] && !c.isRepaired(actor, path) {
			w.report(rulePublishedUnasked, "%s has the carried change of %s, and the user changed only %v",
				branch, path, edited.listSorted())
		}
	}
}

// listNeededPaths returns paths with all that any version of them can need: the
// other ends of their moves, the binary files that they refer to, and their sidecars.
func (c *publicationChecker) listNeededPaths(paths set) set {
	needed, knownPaths := set{}, c.oracle.listKnownPaths()
	for pending := paths.listSorted(); len(pending) > 0; pending = pending[1:] {
		current := strings.TrimSuffix(pending[0], sidecarSuffix)
		if needed[current] {
			continue
		}
		needed[current], needed[current+sidecarSuffix] = true, true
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
