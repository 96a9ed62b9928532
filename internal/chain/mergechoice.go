package chain

import (
	"cmp"
	"slices"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// buildPlan applies the user's choices to each group of files, and lists what differs from Result.
func (p *mergePlanner) buildPlan() (MergePlan, error) {
	var plan MergePlan
	for _, keys := range p.groups.partition(p.keys.values) {
		group := make([]*mergedFile, len(keys))
		for index, key := range keys {
			group[index] = p.files[key]
		}
		if conflict := p.chooseTargets(group); len(conflict.Paths) > 0 {
			plan.Conflicts = append(plan.Conflicts, conflict)
		}
	}
	var revisions orderedSet[oid.ID]
	sidecars := p.listSidecarsByOwner()
	var listed orderedSet[filekey.Key]
	for _, key := range p.keys.values {
		file := p.files[key]
		if file.isMergeable && !file.isChosen || file.isUndecided {
			continue
		}
		if (p.isGitConflict[key] || !file.target.hasSameContent(file.result.at)) && listed.add(key) {
			plan.Files = append(plan.Files, PlannedFile{file.path, file.target.commit})
		}
		revision, err := p.findCarriedRevision(file)
		if err != nil {
			return plan, err
		}
		if !revision.IsZero() {
			revisions.add(revision)
		}
		if err := p.addSidecars(&plan, &listed, file, sidecars[key]); err != nil {
			return plan, err
		}
	}
	plan.CarriedRevisions = revisions.values
	return plan, nil
}

// chooseTargets sets the target of each file in group. If the group is in conflict, all of
// its files come from one side. It returns the conflict if the user has chosen none.
func (p *mergePlanner) chooseTargets(group []*mergedFile) MergeConflict {
	hasFile := func(isMatch func(*mergedFile) bool) bool { return slices.ContainsFunc(group, isMatch) }
	hasKey := func(isMember map[filekey.Key]bool) bool {
		return hasFile(func(file *mergedFile) bool { return isMember[file.key] })
	}
	for _, file := range group {
		file.target, file.isChosen, file.isUndecided = file.ordered.at, false, false
		if p.isOwnVersion(file) {
			file.target = file.result.at
		}
	}
	if hasKey(p.isOmitted) {
		for _, file := range group {
			file.target, file.isChosen = file.ours.at, true
		}
		return MergeConflict{}
	}
	isChangedTwice := hasFile((*mergedFile).isChangedByOurs) && hasFile((*mergedFile).isChangedByTheirs) &&
		hasFile((*mergedFile).hasDifferentSides)
	conflict := MergeConflict{IsStale: isChangedTwice && hasKey(p.isRefused)}
	isMovedTwice := isChangedTwice && hasFile(p.isRemovedInBothScopes)
	if !conflict.IsStale && !isMovedTwice && !hasFile(func(file *mergedFile) bool { return file.isConflict }) {
		return MergeConflict{}
	}
	isStaleConflict := func(file *mergedFile) bool { return file.isConflict && p.isStale(file) }
	conflict.IsStale = conflict.IsStale || hasFile(isStaleConflict)
	keepsOurs, takesTheirs, isResolved := hasKey(p.isOurs), hasKey(p.isTheirs), hasKey(p.isResolved)
	for _, file := range group {
		switch {
		case !file.isConflict && !file.hasDifferentSides() && !p.isRefused[file.key]:
		case conflict.IsStale || !keepsOurs && !takesTheirs && !isResolved:
			file.isUndecided, conflict.Paths = true, append(conflict.Paths, file.path)
		case keepsOurs:
			file.target, file.isChosen = file.ours.at, true
		case takesTheirs:
			file.target, file.isChosen = file.theirs.at, true
		default:
			file.target = file.result.at
		}
	}
	return conflict
}

func (f *mergedFile) isChangedByOurs() bool {
	return !f.isMergeable && !f.ours.at.hasSameContent(f.base.at)
}

func (f *mergedFile) isChangedByTheirs() bool {
	return !f.isMergeable && !f.theirs.at.hasSameContent(f.base.at)
}

func (f *mergedFile) hasDifferentSides() bool {
	return !f.isMergeable && !f.ours.at.hasSameContent(f.theirs.at)
}

// isRemovedInBothScopes reports a file that each scope deleted or moved by itself. No chain orders the two.
func (p *mergePlanner) isRemovedInBothScopes(file *mergedFile) bool {
	isRemoved := file.isChangedByOurs() && file.ours.at.getContent().IsZero() && file.theirs.at.getContent().IsZero()
	return p.source.isExternal && isRemoved && file.theirs.position.Index <= file.base.position.Index
}

// reopenFile follows a discard of file. If it was in conflict already, the user's resolution is what discards.
func (p *mergePlanner) reopenFile(file *mergedFile) {
	if file.isConflict {
		for _, key := range p.groups.listMembers(file.key) {
			delete(p.isResolved, key)
		}
	}
	file.isConflict = true
}

// findCarriedRevision returns the revision of the file's target link if the commit is at that link only by a trailer.
func (p *mergePlanner) findCarriedRevision(file *mergedFile) (oid.ID, error) {
	if p.query.Kind == KindCherryPick || p.query.Kind == KindFile {
		return oid.Zero, nil
	}
	index, floor := file.ordered.position.Index, file.ours.position.Index
	if p.query.Kind == KindMerge {
		floor = max(floor, file.theirs.position.Index)
	}
	if !file.isAtLiveLink() || !file.target.hasSameContent(file.ordered.at) || index <= floor {
		return oid.Zero, nil
	}
	link, err := file.stored.getLink(index)
	if err != nil || !link.IsRepeated {
		return oid.Zero, err
	}
	return link.Revision, nil
}

func (p *mergePlanner) listSidecarsByOwner() map[filekey.Key][]filekey.Key {
	sidecars := map[filekey.Key][]filekey.Key{}
	for _, key := range p.keys.values {
		if owner, isSidecar := filekey.GetSidecarOwner(key); isSidecar && p.files[key].isMergeable {
			sidecars[owner] = append(sidecars[owner], key)
		}
	}
	return sidecars
}

// addSidecars makes the mergeable sidecars of file follow it, where a choice or the chain
// decides that it exists or not. Git merges them by themselves, and would leave them behind.
func (p *mergePlanner) addSidecars(
	plan *MergePlan, listed *orderedSet[filekey.Key], file *mergedFile, sidecars []filekey.Key,
) error {
	isPresent := func(at snapshot) bool { return !at.getContent().IsZero() }
	isExpected := isPresent(file.ours.at)
	if isExpected == isPresent(file.base.at) {
		isExpected = isPresent(file.theirs.at)
	}
	isChosenPresence := file.isChosen && isPresent(file.ours.at) != isPresent(file.theirs.at)
	isKeptByGit := isPresent(file.target) == isExpected && isPresent(file.result.at) == isExpected
	if p.query.Kind == KindFile || (isKeptByGit && !isChosenPresence) {
		return nil
	}
	// Neither side may have changed the sidecar, so the known suffixes are looked up too.
	for _, suffix := range guidSuffixes {
		if key := file.key + filekey.Key(suffix); p.files[key] == nil {
			sidecars = append(sidecars, key)
		}
	}
	for _, key := range sidecars {
		sidecar, err := p.readFile(key)
		if err != nil {
			return err
		}
		target, err := p.readSnapshot(file.target.commit, key)
		if err != nil {
			return err
		}
		isMisplaced := isPresent(target) != isPresent(sidecar.result.at) || p.isGitConflict[key]
		if sidecar.isMergeable && isMisplaced && listed.add(key) {
			plan.Files = append(plan.Files, PlannedFile{cmp.Or(target.getPath(), sidecar.path), target.commit})
		}
	}
	return nil
}
