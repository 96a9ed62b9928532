package model_test

import "slices"

// recordRecoveredVersions publishes a consent for each retracted edit that change has pushed again as a live link,
// in a commit with one parent or with the option overwrite. A branch that drops the void link has reverted nothing,
// so it can regain that edit. Call it after checkTransition, because the consent must not cover change itself.
func (o *oracle) recordRecoveredVersions(change transition) {
	observer := o.world.observer
	for _, branch := range sharedBranches {
		if len(o.voidLinks) == 0 || o.world.tips[branch] == change.oldTips[branch] {
			continue
		}
		pushed := observer.listAncestors(o.world.tips[branch])
		for _, other := range sharedBranches {
			pushed = pushed.subtract(observer.listAncestors(change.oldTips[other]))
		}
		var newLinks []link
		scope, voidEdits, liveEdits := o.world.getScope(branch), set{}, set{}
		for _, path := range o.listKnownPaths() {
			links := observer.readChain(scope, path)
			for index, candidate := range links {
				switch {
				case candidate.isVoid:
					voidEdits.add(candidate.edits)
				case !pushed[candidate.revision]:
					liveEdits.add(candidate.edits)
				case len(observer.readCommit(candidate.revision).parents) == 1 || o.chosenAssets[candidate.asset]:
					newLinks = append(newLinks, candidate)
					o.recordRepeatedDelete(links[:index], candidate)
				}
			}
		}
		for _, added := range newLinks {
			o.consents.addPublished(consentRestore, added.asset, added.edits.intersect(voidEdits).subtract(liveEdits))
		}
	}
}

// recordRepeatedDelete renews the consent to a retracted delete among earlierLinks, if the lock's holder has pushed it
// again as added. A branch that has regained the file since the retract can then lose it a second time.
func (o *oracle) recordRepeatedDelete(earlierLinks []link, added link) {
	isDelete := func(candidate link) bool { return candidate.digest == "" && len(candidate.movedTo) == 0 }
	hasVoidDelete := slices.ContainsFunc(earlierLinks, func(earlier link) bool { return earlier.isVoid && isDelete(earlier) })
	if deleted := getHead(earlierLinks); isDelete(added) && hasVoidDelete {
		uncovered := o.consents.listUncovered(deleted.asset, deleted.edits, "", consentDelete)
		o.consents.addPublished(consentDelete, deleted.asset, deleted.edits.subtract(uncovered))
	}
}
