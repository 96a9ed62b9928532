package model_test

import (
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
)

// This file has sufficient conditions for a command to be harmless. It decides nothing about other commands.

var (
	singleLockPattern = regexp.MustCompile(`^git causal lock( --sync| --wait| --wait --sync)? ([^-\s]\S*)$`)
	ownPushPattern    = regexp.MustCompile(`^git push -u( -o unlock)? origin \w+$`)
	landingPattern    = regexp.MustCompile(`^git causal merge( --squash)? (\w+)$`)
)

// expectation is why a command must succeed. The zero value expects nothing.
type expectation struct {
	reason string
	// publishedPaths must reach the branch on the server as they are in files.
	publishedPaths set
	files          snapshot
	// isLanding reports a merge whose result the server must then accept.
	isLanding bool
	// submitted are the commits that must become ancestors of the branch, if isSubmit is set.
	submitted []*commit
	isSubmit  bool
	// mayConflict allows a stop at a new file in a renamed directory.
	mayConflict bool
	// mayAskAboutRelated allows the question whether a carry takes related files.
	mayAskAboutRelated bool
	// mayAskAboutReturns has the paths to which the product may report that the locked file has moved back.
	mayAskAboutReturns []string
}

// harmlessChecker judges one command by the state before it.
type harmlessChecker struct {
	*world
	actor *workingCopy
	scope string
	// base is the newest first-parent ancestor of HEAD that a shared branch has had.
	base *commit
	// unpushed are the commits from base, exclusive, to HEAD.
	unpushed []*commit
}

// findPushedBase returns the newest first-parent ancestor of id that a shared branch had before the current command.
func (w *world) findPushedBase(id string) string {
	for !w.oracle.publishedCommits[id] {
		id = w.observer.readCommit(id).parents[0]
	}
	return id
}

func (w *world) findExpectation(actor *workingCopy, command string) expectation {
	state := actor.state
	isAmbiguous := w.tips[state.branch] == "" && (w.tips[releaseBranch] != "" || w.deletedBranches[state.branch])
	isCandidate := singleLockPattern.MatchString(command) || ownPushPattern.MatchString(command) ||
		landingPattern.MatchString(command) || plainSubmitPattern.MatchString(command)
	if !isCandidate || actor.isOffline || state.operation != "" || isAmbiguous ||
		!slices.Contains(sharedBranches, state.branch) {
		return expectation{}
	}
	c := harmlessChecker{world: w, actor: actor, scope: w.getScope(state.branch)}
	c.base = w.observer.readCommit(w.findPushedBase(state.head))
	for id := state.head; id != c.base.id; id = w.observer.readCommit(id).parents[0] {
		c.unpushed = slices.Insert(c.unpushed, 0, w.observer.readCommit(id))
	}
	if !w.observer.listAncestors(c.getTip().id)[c.base.id] || len(actor.listConflicts()) > 0 {
		return expectation{}
	}
	if match := singleLockPattern.FindStringSubmatch(command); match != nil {
		expected := expectation{reason: c.explainLock(match[2], match[1] != ""), mayAskAboutRelated: c.lacksRelatedFile(match[2])}
		if expected.reason != "" {
			expected.mayAskAboutReturns = c.listReplacedRedirectors(match[2])
		}
		return expected
	}
	if match := landingPattern.FindStringSubmatch(command); match != nil {
		return c.expectMerge(match[2])
	}
	if c.needsAdmin() {
		return expectation{}
	}
	if reason := c.explainLanding(command); reason != "" {
		return expectation{reason: reason}
	}
	return c.expectPublication(command)
}

func (w *world) checkExpectation(expected expectation, change transition) {
	if expected.reason == "" || (expected.mayConflict && strings.Contains(change.result.output, "to a directory that the other has moved")) {
		return
	}
	if expected.mayAskAboutRelated && strings.Contains(change.result.output, " --with-related ") {
		return
	}
	for _, path := range expected.mayAskAboutReturns {
		if strings.Contains(change.result.output, "copied or moved to "+path+" ") && strings.Contains(change.result.output, " --take ") {
			return
		}
	}
	w.statistics.record("harmless: "+summarizeCommand(change.advice.command), change.result.exitCode == 0)
	state := change.actor.state
	if change.result.exitCode != 0 {
		w.report(ruleHarmlessRefused, "the exit code is %d, although %s", change.result.exitCode, expected.reason)
		return
	}
	if expected.isSubmit {
		w.checkLanding(expected.submitted, change)
	}
	if expected.isLanding {
		w.harmlessMerges[state.head] = true
	}
	for _, path := range expected.publishedPaths.listSorted() {
		tip := w.tips[state.branch]
		if tip == "" || w.observer.readCommit(tip).files[path].digest != expected.files[path].digest {
			w.report(ruleHarmlessRefused, "%s lacks the change of %s, although %s", state.branch, path, expected.reason)
		}
	}
}

// lacksRelatedFile reports whether the revision of a head in the group of path has a version of another unmergeable
// file that the branch's tip lacks.
func (c harmlessChecker) lacksRelatedFile(path string) bool {
	for _, member := range listGroupPaths(path) {
		revision := getHead(c.readLinks(member)).revision
		if revision == "" {
			continue
		}
		for other, theirs := range c.observer.readCommit(revision).files {
			if getOwnerPath(other) != getOwnerPath(path) && (c.isUnmergeable(other) || c.isUndecided(other)) &&
				theirs.digest != c.getTip().files[other].digest {
				return true
			}
		}
	}
	return false
}

// listReplacedRedirectors returns the paths at which an asset replaced a redirector to path, in the revision of a
// link of path that the working copy lacks. The revert of a move onto an existing file has the same evidence.
func (c harmlessChecker) listReplacedRedirectors(path string) (paths []string) {
	links := c.readLinks(path)
	index := slices.IndexFunc(links, func(candidate link) bool { return candidate.digest == c.actor.state.files[path].digest })
	for _, later := range links[index+1:] {
		if later.author == "" {
			continue
		}
		revision := c.observer.readCommit(later.revision)
		for _, parent := range revision.parents {
			for other, oldVersion := range c.observer.readCommit(parent).files {
				if newVersion := revision.files[other]; oldVersion.redirectTarget == path && newVersion.digest != "" && newVersion.redirectTarget == "" {
					paths = append(paths, other)
				}
			}
		}
	}
	return paths
}

// getTip returns the tip of the actor's branch on the server, or base if there is none.
func (c harmlessChecker) getTip() *commit {
	if tip := c.tips[c.actor.state.branch]; tip != "" {
		return c.observer.readCommit(tip)
	}
	return c.base
}

func (c harmlessChecker) getTrunk() *commit {
	if c.scope == c.getScope(trunkBranch) {
		return c.observer.readCommit(c.tips[trunkBranch])
	}
	return c.observer.readCommit(c.tips[releaseBranch])
}

// readLinks returns the chain of path, which is the trunk's content if the server has no record.
func (c harmlessChecker) readLinks(path string) []link {
	if links := c.observer.readChain(c.scope, path); len(links) > 0 {
		return links
	}
	return []link{{version: c.getTrunk().files[path]}}
}

func (c harmlessChecker) isUnmergeable(path string) bool {
	return isBinaryPath(getOwnerPath(path)) || (path == scenePath && c.isSceneLockable)
}

// isUndecided reports a path whose attributes have changed, which this file does not model.
func (c harmlessChecker) isUndecided(path string) bool { return path == scenePath && c.isSceneToggled }

// needsAdmin reports another user's local change on the trunk that makes the scene mergeable. Snapshots omit the attributes.
func (c harmlessChecker) needsAdmin() bool {
	if !c.isSceneToggled || c.actor.name == adminName || c.actor.state.branch != trunkBranch {
		return false
	}
	diff := c.actor.run("git diff "+c.base.id+" -- "+attributesPath).output + "\n"
	return strings.Contains(diff, "\n-"+lockableAttribute) || strings.Contains(diff, "\n+"+mergeableAttribute)
}

func hasVoidLink(links []link) bool {
	return slices.ContainsFunc(links, func(candidate link) bool { return candidate.isVoid })
}

// containsHead reports whether source is certainly at the last of links, the chain of path.
func (c harmlessChecker) containsHead(source *commit, path string, links []link) bool {
	head, earlier := links[len(links)-1], links[:len(links)-1]
	isRepeated := slices.ContainsFunc(earlier, func(other link) bool { return other.digest == head.digest }) ||
		(head.digest == "" && len(earlier) > 0)
	return !hasVoidLink(links) && source.files[path].digest == head.digest &&
		(!isRepeated || c.observer.listAncestors(source.id)[head.revision])
}

// isCurrent reports whether files has the head's content of every unmergeable path, and no link is void.
func (c harmlessChecker) isCurrent(files snapshot) bool {
	return c.isHistorySimple() && !slices.ContainsFunc(c.oracle.listKnownPaths(), func(path string) bool {
		return c.isUnmergeable(path) && slices.ContainsFunc(listGroupPaths(path), func(member string) bool {
			return getHead(c.readLinks(member)).digest != files[member].digest
		})
	})
}

// listGroupPaths returns path, and that of its sidecar if it is a texture.
func listGroupPaths(filePath string) []string {
	if path.Ext(filePath) == textureExtension {
		return []string{filePath, filePath + sidecarSuffix}
	}
	return []string{filePath}
}

// isHistorySimple reports one scope in which nothing was retracted or copied and no attribute has changed.
func (c harmlessChecker) isHistorySimple() bool {
	return c.tips[releaseBranch] == "" && len(c.oracle.voidLinks) == 0 && !c.isSceneToggled &&
		len(c.oracle.copies.copiedAssets) == 0
}

// findHolder returns the name of the working copy that took the lock of path, or "".
func (c harmlessChecker) findHolder(path string) string {
	for _, lock := range c.locks {
		if lock.Path == getOwnerPath(path) && lock.Scope == c.scope {
			return c.lockHolders[lock.ID]
		}
	}
	return ""
}

func (c harmlessChecker) explainLock(path string, isSync bool) string {
	file, holder := c.actor.state.files[path], c.findHolder(path)
	isModified := slices.ContainsFunc(listGroupPaths(path), func(member string) bool {
		digest := c.actor.state.files[member].digest
		return digest != c.base.files[member].digest || slices.ContainsFunc(c.unpushed, func(made *commit) bool {
			return len(made.parents) > 1 || made.files[member].digest != digest
		})
	})
	if file.asset == "" || !c.isUnmergeable(path) || c.isUndecided(path) || isModified ||
		(holder != "" && holder != c.actor.name) {
		return ""
	}
	lacksHead := func(member string) bool {
		links := c.readLinks(member)
		return !c.containsHead(c.base, member, links) || !c.containsHead(c.getTip(), member, links)
	}
	if !slices.ContainsFunc(listGroupPaths(path), lacksHead) {
		return fmt.Sprintf("%s is free, and the working copy and its branch have the heads of its group", path)
	}
	if slices.ContainsFunc(listGroupPaths(path)[1:], func(sidecar string) bool { return lacksHead(sidecar) && !c.hasOnlyNewerSettings(sidecar) }) {
		return ""
	}
	links := c.readLinks(path)
	index := slices.IndexFunc(links, func(candidate link) bool { return candidate.digest == file.digest })
	if !isSync || index < 0 || hasVoidLink(links) || len(c.unpushed) > 0 || c.hasChanges(c.actor) {
		return ""
	}
	isPlainEdit := func(later link) bool {
		return later.asset == file.asset && len(c.references[file.asset]) == 0
	}
	isOnBranch := slices.ContainsFunc(sharedBranches, func(branch string) bool {
		return c.observer.listAncestors(c.tips[branch])[getHead(links).revision] && c.getScope(branch) == c.scope
	})
	if !isOnBranch || slices.ContainsFunc(links[index:], func(later link) bool { return !isPlainEdit(later) }) ||
		c.lacksMovedReference(getHead(links)) {
		return ""
	}
	return fmt.Sprintf("%s is free, its newer links are edits on a live branch, and there is no local change", path)
}

// hasOnlyNewerSettings reports whether the links of sidecar that the working copy lacks are edits on a live branch.
func (c harmlessChecker) hasOnlyNewerSettings(sidecar string) bool {
	file, links := c.actor.state.files[sidecar], c.readLinks(sidecar)
	index := slices.IndexFunc(links, func(candidate link) bool { return candidate.digest == file.digest })
	isOnBranch := slices.ContainsFunc(sharedBranches, func(branch string) bool {
		return c.observer.listAncestors(c.tips[branch])[getHead(links).revision] && c.getScope(branch) == c.scope
	})
	return index >= 0 && isOnBranch && !hasVoidLink(links) &&
		!slices.ContainsFunc(links[index:], func(later link) bool { return later.guid != file.guid })
}

// lacksMovedReference reports whether the revision of head has moved another asset to a path that base lacks, and whose
// file name occurs in an edit id of head. That is a reference by name, so a sync needs the move and must ask.
func (c harmlessChecker) lacksMovedReference(head link) bool {
	for destination, other := range c.observer.readCommit(head.revision).files {
		isNamed := slices.ContainsFunc(head.edits.listSorted(), func(edit string) bool {
			return strings.HasSuffix(edit, ":"+path.Base(destination))
		})
		isMoved := slices.ContainsFunc(c.oracle.listKnownPaths(), func(source string) bool {
			return source != destination && c.oracle.assetsByPath[source][other.asset]
		})
		if isNamed && isMoved && other.asset != head.asset && c.base.files[destination].digest == "" {
			return true
		}
	}
	return false
}

// expectMerge accepts a merge of pushed work in one scope, unless both sides have changed a mergeable file.
func (c harmlessChecker) expectMerge(branch string) expectation {
	if c.tips[branch] == "" || !c.isHistorySimple() || c.actor.state.head != c.getTip().id || c.hasChanges(c.actor) {
		return expectation{}
	}
	ours, theirs := c.getTip().files, c.observer.readCommit(c.tips[branch]).files
	for _, asset := range c.textures {
		if ours.isSidecarSeparated(asset) || theirs.isSidecarSeparated(asset) {
			return expectation{}
		}
	}
	bases := c.observer.listMergeBases(c.getTip().id, c.tips[branch])
	for _, path := range ours.listChangedPaths(theirs).listSorted() {
		switch base := c.observer.readCommit(bases[0]); {
		case c.isUnmergeable(path):
		case len(bases) == 1 && slices.Contains([]string{ours[path].digest, theirs[path].digest}, base.files[path].digest):
		default:
			return expectation{}
		}
	}
	return expectation{
		reason:      "both sides are pushed in one scope, nothing is retracted, and no mergeable file has two changes",
		isLanding:   true,
		mayConflict: slices.ContainsFunc(bases, func(id string) bool { return hasDirectoryConflict(c.observer.readCommit(id).files, ours, theirs) }),
	}
}

// explainLanding accepts one commit on the server's tip that only carries. Only a submit knows that the user chose a merge.
func (c harmlessChecker) explainLanding(command string) string {
	if len(c.unpushed) != 1 || c.base != c.getTip() || c.hasChanges(c.actor) || !c.isHistorySimple() {
		return ""
	}
	made := c.unpushed[0]
	if c.mayNeedLand() && (!c.harmlessMerges[made.id] || ownPushPattern.MatchString(command)) {
		return ""
	}
	if c.harmlessMerges[made.id] {
		return "the only unpushed commit is git-causal's merge of pushed work"
	}
	if len(made.parents) == 1 && c.isCurrent(made.files) {
		return "the only unpushed commit has the head of every unmergeable file"
	}
	return ""
}

// expectPublication accepts a user's own commits and changes if each file is held and at its head, new, or mergeable.
func (c harmlessChecker) expectPublication(command string) expectation {
	states := []snapshot{c.base.files}
	for _, made := range c.unpushed {
		if len(made.parents) > 1 || made.isCarry {
			return expectation{}
		}
		states = append(states, made.files)
	}
	published := states[len(states)-1]
	if strings.Contains(command, " -m ") {
		published = c.actor.state.files
	} else if len(c.unpushed) == 0 {
		return expectation{}
	}
	states = append(states, c.actor.state.files)
	changed := set{}
	for index, files := range states[1:] {
		changed.add(states[index].listChangedPaths(files))
	}
	if len(changed) == 0 || (ownPushPattern.MatchString(command) && c.base != c.getTip()) {
		return expectation{}
	}
	for path := range changed {
		if !c.isChangeHarmless(path, states) {
			return expectation{}
		}
	}
	return expectation{
		reason: fmt.Sprintf("each of %v is held and at its head, or new, or mergeable, and unchanged on the server",
			changed.listSorted()),
		publishedPaths: changed, files: published, submitted: c.unpushed, isSubmit: plainSubmitPattern.MatchString(command),
		mayConflict: hasDirectoryConflict(c.base.files, published, c.getTip().files),
	}
}

// isChangeHarmless judges the versions of path in states, the first of which is base.
func (c harmlessChecker) isChangeHarmless(path string, states []snapshot) bool {
	isIrregular := slices.ContainsFunc(states, func(files snapshot) bool {
		asset := files[path].asset
		return files[path].isCorrupt || c.oracle.copies.copiedAssets[asset] ||
			(asset != "" && (len(files.listPaths(asset)) > 1 || files.isSidecarSeparated(asset)))
	})
	if isIrregular || c.isUndecided(path) || c.getTip().files[path].digest != c.base.files[path].digest {
		return false
	}
	holder := c.findHolder(path)
	if !c.isUnmergeable(path) {
		return holder == "" || holder == c.actor.name
	}
	links := c.readLinks(path)
	isAtHead := c.containsHead(c.base, path, links) && c.containsHead(c.getTip(), path, links)
	if holder != "" || c.base.files[path].digest != "" {
		return holder == c.actor.name && isAtHead
	}
	isFree := isAtHead || (c.base == c.getTip() && c.getTrunk().files[path].digest == "" && c.isCurrent(c.base.files))
	return isFree && !c.isOldVersionCopied(path, links, states)
}

// isOldVersionCopied reports whether a state creates a version of path that links has, other than by a move.
func (c harmlessChecker) isOldVersionCopied(path string, links []link, states []snapshot) bool {
	for index, files := range states[1:] {
		parent, file := states[index], files[path]
		isOld := slices.ContainsFunc(links, func(old link) bool { return old.digest == file.digest })
		if file.digest == "" || file.digest == parent[path].digest || !isOld {
			continue
		}
		if source := findSource(parent, files, path); source == "" || !hasEvidence(parent, files, source, path) {
			return true
		}
	}
	return false
}
