package model_test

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
			for _, candidate := range observer.readChain(scope, path) {
				switch {
				case candidate.isVoid:
					voidEdits.add(candidate.edits)
				case !pushed[candidate.revision]:
					liveEdits.add(candidate.edits)
				case len(observer.readCommit(candidate.revision).parents) == 1 || o.chosenAssets[candidate.asset]:
					newLinks = append(newLinks, candidate)
				}
			}
		}
		for _, added := range newLinks {
			o.consents.addPublished(consentRestore, added.asset, added.edits.intersect(voidEdits).subtract(liveEdits))
		}
	}
}
