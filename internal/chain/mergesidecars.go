package chain

import (
	"cmp"
	"slices"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// decideSidecars sets the target of each mergeable sidecar in group that needs no line merge, and returns those for
// which Git has another result. Sidecars resemble each other, so Git takes unrelated ones for renames. Its
// result stands only if a move in group removes an edited sidecar, whose edit Git has taken to the new path.
func (p *mergePlanner) decideSidecars(group []*mergedFile) ([]*mergedFile, error) {
	sidecars := slices.DeleteFunc(slices.Clone(group), func(file *mergedFile) bool { return p.findOwner(file) == nil })
	isKept := func(file *mergedFile) bool { return !file.isMergeable && (file.isUndecided || !file.target.isAbsent()) }
	isDeleted := !slices.ContainsFunc(group, isKept)
	hasMovedEdit := !isDeleted && p.removesEditedSidecar(sidecars)
	decided, err := p.restoreSharedIdentities(group)
	if err != nil {
		return nil, err
	}
	for _, file := range sidecars {
		isLanded, err := p.isLandedSidecar(file)
		if err != nil {
			return nil, err
		}
		hasOwnEdit, err := p.hasEditOfSameGUID(file)
		if err != nil {
			return nil, err
		}
		target, isDecided := selectChangedSide(file.base.at, file.ours.at, file.theirs.at)
		switch {
		case file.isChosen || p.isResolved[file.key] || hasOwnEdit:
			continue
		case isLanded:
			target, isDecided = file.ours.at, true
		case isDecided:
			// No rename involves a path that all versions have, and Result may be from a better base than Base.
			isInAllVersions := !file.base.at.isAbsent() && !file.ours.at.isAbsent() && !file.theirs.at.isAbsent()
			isDecided = !hasMovedEdit && !isInAllVersions
		case isDeleted && p.isPickedSidecarEdit(file):
			file.keepsConflict = true
		case isDeleted:
			// The sidecar of a deleted file goes with it, even if the other side has edited it.
			target, isDecided = file.ours.at, true
			if !target.isAbsent() {
				target = file.theirs.at
			}
		case p.isGitConflict[file.key]:
			if target, isDecided, err = p.selectLaterSidecar(file); err != nil {
				return nil, err
			}
		}
		isCorrect := target.hasSameContent(file.result.at) && !p.isGitConflict[file.key]
		if isDecided && !isCorrect && target.isAbsent() == p.findOwner(file).target.isAbsent() {
			file.target, decided = target, append(decided, file)
		}
	}
	return decided, nil
}

// selectChangedSide returns false if the sides have changed base in different ways.
func selectChangedSide(base, ours, theirs snapshot) (_ snapshot, isDecided bool) {
	if ours.hasSameContent(base) {
		return theirs, true
	}
	return ours, theirs.hasSameContent(base) || theirs.hasSameContent(ours)
}

// isPickedSidecarEdit reports a cherry-picked commit that deletes sidecar, or changes it and not its owner. Only a merge
// may drop an edit of it, because that keeps the commit, and sees a move that takes several commits.
func (p *mergePlanner) isPickedSidecarEdit(sidecar *mergedFile) bool {
	return p.query.Kind == KindCherryPick && (sidecar.theirs.at.isAbsent() || !p.findOwner(sidecar).isChangedByTheirs())
}

// hasEditOfSameGUID reports whether one side has added sidecar, and has removed an edited one with the same GUID.
// Git's rename is then a true one, even if no commit moved the asset together with it.
func (p *mergePlanner) hasEditOfSameGUID(sidecar *mergedFile) (bool, error) {
	isOurs := sidecar.theirs.at.isAbsent()
	added := sidecar.theirs.at
	if isOurs {
		added = sidecar.ours.at
	}
	isAddedOnce := sidecar.base.at.isAbsent() && sidecar.ours.at.isAbsent() != isOurs
	if !isAddedOnce || !CanHaveGUID(sidecar.path) || (added.hasSameContent(sidecar.result.at) && !p.isGitConflict[sidecar.key]) {
		return false, nil
	}
	if err := p.findRemovedGUIDs(); err != nil {
		return false, err
	}
	guid, err := p.History.ReadGUID(added.getContent())
	return guid != "" && p.isRemovedGUID[removedGUID{guid, isOurs}], err
}

// removedGUID identifies a sidecar that one side has edited and the other, Ours if isByOurs, has removed.
type removedGUID struct {
	guid     string
	isByOurs bool
}

// findRemovedGUIDs sets isRemovedGUID, once, from the sidecars whose edit Git has taken to another path.
func (p *mergePlanner) findRemovedGUIDs() error {
	if p.isRemovedGUID != nil {
		return nil
	}
	p.isRemovedGUID = map[removedGUID]bool{}
	for _, key := range p.keys.values {
		source := p.files[key]
		_, isDecided := selectChangedSide(source.base.at, source.ours.at, source.theirs.at)
		isRemoved := !source.base.at.isAbsent() && source.ours.at.isAbsent() != source.theirs.at.isAbsent()
		if isDecided || !isRemoved || !source.isMergeable || !source.result.at.isAbsent() || !CanHaveGUID(source.path) {
			continue
		}
		// The plan restores the source if it keeps its asset.
		if owner := p.findOwner(source); owner != nil && owner.isKept() {
			continue
		}
		guid, err := p.History.ReadGUID(source.base.at.getContent())
		if err != nil {
			return err
		}
		p.isRemovedGUID[removedGUID{guid, source.ours.at.isAbsent()}] = true
	}
	return nil
}

// isLandedSidecar reports whether a cherry-pick only repeats the version of sidecar that came with a link of its owner,
// and Ours descends from that link's revision. Ours may have reverted it since.
func (p *mergePlanner) isLandedSidecar(sidecar *mergedFile) (bool, error) {
	owner := p.findOwner(sidecar)
	position := owner.theirs.position
	isLink := position.Index != OffChain && !position.IsEdit && !position.IsVoid
	isPicked := p.query.Kind == KindCherryPick && owner.isChangedByTheirs() && !p.source.isExternal
	if !isPicked || !isLink || owner.ours.position.Index < position.Index || sidecar.ours.at.isAbsent() {
		return false, nil
	}
	atLink, err := p.readSidecarAtLink(sidecar, position.Index)
	if err != nil || atLink.commit.IsZero() || !atLink.hasSameContent(sidecar.theirs.at) {
		return false, err
	}
	return p.History.IsAncestor(atLink.commit, p.query.Ours)
}

// findOwner returns the unmergeable file of the merge that file is a mergeable sidecar of, or nil.
func (p *mergePlanner) findOwner(file *mergedFile) *mergedFile {
	key, _ := filekey.GetSidecarOwner(file.key)
	if owner := p.files[key]; file.isMergeable && owner != nil && !owner.isMergeable {
		return owner
	}
	return nil
}

// removesEditedSidecar reports whether a removed file has a sidecar with content that nothing else in sidecars has.
func (p *mergePlanner) removesEditedSidecar(sidecars []*mergedFile) bool {
	var knownBlobs orderedSet[oid.ID]
	knownBlobs.add(oid.Zero)
	var removed []*mergedFile
	for _, file := range sidecars {
		knownBlobs.add(file.base.at.getContent())
		if p.findOwner(file).target.isAbsent() {
			removed = append(removed, file)
		} else {
			knownBlobs.add(file.ours.at.getContent())
			knownBlobs.add(file.theirs.at.getContent())
		}
	}
	return slices.ContainsFunc(removed, func(file *mergedFile) bool {
		return !knownBlobs.contains(file.ours.at.getContent()) || !knownBlobs.contains(file.theirs.at.getContent())
	})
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
