package model_test

import (
	"regexp"
	"slices"
	"strings"
)

var (
	landPattern = regexp.MustCompile(`(-o |--)land\b`)
	// takingPattern matches the commands with which git-causal records that it has brought a version to a local branch.
	takingPattern = regexp.MustCompile(`git (?:-C \S+ )?causal (lock|merge|restore)\b`)
)

// listCarriedLinks returns, by path, the live links that the commits in newTip and not in oldTip carry without the link's
// revision, and that oldTip lacks. It selects those of other users than user, and in a sync commit all. Repeated content
// can be several links, so the second result has the paths that may have one.
func (w *world) listCarriedLinks(scope, oldTip, newTip, user string) (carried map[string]link, uncertain set) {
	carried, uncertain = map[string]link{}, set{}
	ancestors, oldFiles := w.observer.listAncestors(newTip), w.observer.readCommit(oldTip).files
	for _, id := range ancestors.subtract(w.observer.listAncestors(oldTip)).listSorted() {
		gained := w.observer.readCommit(id)
		for _, path := range w.oracle.listKnownPaths() {
			digest := gained.files[path].digest
			isKept := slices.ContainsFunc(gained.parents, func(parent string) bool { return w.observer.readCommit(parent).files[path].digest == digest })
			if isKept && !gained.isCarry {
				continue
			}
			links := w.observer.readChain(scope, path)
			findIndexes := func(digest string) (indexes []int) {
				for index, candidate := range links {
					if candidate.digest == digest {
						indexes = append(indexes, index)
					}
				}
				return indexes
			}
			indexes, oldIndexes := findIndexes(digest), findIndexes(oldFiles[path].digest)
			for _, index := range indexes {
				switch candidate := links[index]; {
				case candidate.author == "" || candidate.isVoid || ancestors[candidate.revision] || (candidate.author == user && !gained.isSync):
				case len(indexes) > 1 || len(oldIndexes) != 1:
					uncertain[path] = true
				case oldIndexes[0] < index && !isKept:
					carried[path] = candidate
				}
			}
		}
	}
	return carried, uncertain
}

// mayNeedLand reports whether a push of HEAD to the actor's branch can be refused for lack of the option "land".
func (c harmlessChecker) mayNeedLand() bool {
	if branch := c.actor.state.branch; branch != trunkBranch && branch != releaseBranch {
		return false
	}
	carried, uncertain := c.listCarriedLinks(c.scope, c.getTip().id, c.actor.state.head, c.actor.user)
	return len(carried)+len(uncertain) > 0
}

// recordTakenVersions adds the versions that a command of takingPattern has put into the working tree to takenVersions.
// A merge also takes those of its source that the working tree had already.
func (o *oracle) recordTakenVersions(change transition) {
	actor, command := change.actor, change.advice.command
	if !takingPattern.MatchString(command) {
		return
	}
	changed := change.oldState.files.listChangedPaths(actor.state.files)
	for _, path := range o.listKnownPaths() {
		digest := actor.state.files[path].digest
		isInSource := strings.Contains(command, "causal merge") && slices.ContainsFunc(strings.Fields(command), func(word string) bool {
			source := change.getMergeSource(word)
			return source != "" && o.world.observer.readCommit(source).files[path].digest == digest
		})
		if changed[path] || isInSource {
			o.takenVersions[takenVersion{actor.commonDirectory, path, digest}] = true
		}
	}
}

var fullCommitIDPattern = regexp.MustCompile(`^[0-9a-f]{40}$`)

// getMergeSource returns the commit that argument, a branch or a commit id, names in "git causal merge", or "".
func (t transition) getMergeSource(argument string) string {
	if fullCommitIDPattern.MatchString(argument) {
		return argument
	}
	return t.oldTips[argument]
}

// takenVersion is a version that the user of clone has asked git-causal for.
type takenVersion struct{ clone, path, digest string }

// checkTrunkGains reports each carried link that a trunk has gained without a later edit, the option "land", or a
// submit of a taken version. publicationChecker decides which of the taken versions a submit may publish.
func (o *oracle) checkTrunkGains(change transition, trunk string) {
	w, actor, command := o.world, change.actor, change.advice.command
	oldTip, newTip, scope := change.oldTips[trunk], w.tips[trunk], w.getScope(trunk)
	if oldTip == "" || oldTip == newTip || newTip == "" || landPattern.MatchString(command) {
		return
	}
	oldFiles, newFiles := w.observer.readCommit(oldTip).files, w.observer.readCommit(newTip).files
	gainedCommits := w.observer.listAncestors(newTip).subtract(w.observer.listAncestors(oldTip))
	carried, _ := w.listCarriedLinks(scope, oldTip, newTip, actor.user)
	for path, carriedLink := range carried {
		isTaken := strings.Contains(command, "causal submit") && o.takenVersions[takenVersion{actor.commonDirectory, path, carriedLink.digest}]
		hasLaterEdit := slices.ContainsFunc(o.publications.listNeededPaths(actor, set{path: true}).listSorted(), func(other string) bool {
			return slices.ContainsFunc(w.observer.readChain(scope, other), func(edit link) bool {
				isSquashed := edit.author == actor.user && edit.digest == newFiles[other].digest && edit.digest != oldFiles[other].digest
				return edit.revision != carriedLink.revision && (gainedCommits[edit.revision] || isSquashed)
			})
		})
		if newFiles[path].digest == carriedLink.digest && !isTaken && !hasLaterEdit {
			w.report(ruleLandedUnchosen, "%s has %s's edit of %s from %.8s", trunk, carriedLink.author, path, carriedLink.revision)
		}
	}
}
