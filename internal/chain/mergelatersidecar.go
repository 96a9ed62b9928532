package chain

import (
	"cmp"
	"slices"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// maxIntermediateLinks limits the links through which selectLaterSidecar traces a version. Beyond it, the conflict stays.
const maxIntermediateLinks = 8

// selectLaterSidecar decides a conflict that Git reports only because Base is older than a squash or a carry. One side
// must have sidecar as it came with a link that Base lacks, and the other must have taken that version since Base.
func (p *mergePlanner) selectLaterSidecar(sidecar *mergedFile) (_ snapshot, isDecided bool, _ error) {
	owner := p.findOwner(sidecar)
	index := min(owner.ours.position.Index, owner.theirs.position.Index)
	if owner.isConflict || index <= owner.base.position.Index || p.source.isExternal {
		return snapshot{}, false, nil
	}
	atLink, err := p.readSidecarAtLink(sidecar, index)
	if err != nil || atLink.commit.IsZero() {
		return snapshot{}, false, err
	}
	later, isDecided := selectChangedSide(atLink, sidecar.ours.at, sidecar.theirs.at)
	if !isDecided {
		return snapshot{}, false, nil
	}
	if isReverted, err := p.sharesVersionAfterLink(sidecar, atLink); err != nil || isReverted {
		return snapshot{}, false, err
	}
	if hasTaken, err := p.hasTakenSidecar(later.commit, sidecar, atLink); err != nil || hasTaken {
		return later, hasTaken, err
	}
	// A squash has only the version of a later link, whose own history took the earlier one.
	lastIndex := owner.theirs.position.Index
	if later.commit == sidecar.ours.at.commit {
		lastIndex = owner.ours.position.Index
	}
	successors := []snapshot{atLink}
	for next := max(index, lastIndex-maxIntermediateLinks) + 1; next <= min(lastIndex, owner.stored.record.LinkCount-1); next++ {
		atNext, err := p.readSidecarAtLink(sidecar, next)
		if err != nil {
			return snapshot{}, false, err
		}
		isSuccessor, err := p.hasTakenSidecar(atNext.commit, sidecar, successors...)
		if err != nil {
			return snapshot{}, false, err
		}
		if isSuccessor {
			successors = append(successors, atNext)
		}
	}
	hasTaken, err := p.hasTakenSidecar(later.commit, sidecar, successors[1:]...)
	return later, hasTaken, err
}

// sharesVersionAfterLink reports whether both sides have had a version of sidecar that is newer than atLink.
// The side that equals atLink has then reverted it.
func (p *mergePlanner) sharesVersionAfterLink(sidecar *mergedFile, atLink snapshot) (bool, error) {
	sides := []snapshot{sidecar.ours.at, sidecar.theirs.at}
	if !sides[0].hasSameContent(atLink) {
		slices.Reverse(sides)
	}
	revertedVersions, err := p.listVersionsAfterLink(sides[0].commit, sidecar, atLink)
	if err != nil || len(revertedVersions.values) == 0 {
		return false, err
	}
	versions, err := p.listVersionsAfterLink(sides[1].commit, sidecar, atLink)
	return slices.ContainsFunc(versions.values, revertedVersions.contains), err
}

// listVersionsAfterLink returns the other contents of sidecar in the commits of tip that both Base and atLink lack.
func (p *mergePlanner) listVersionsAfterLink(tip oid.ID, sidecar *mergedFile, atLink snapshot) (orderedSet[oid.ID], error) {
	var versions orderedSet[oid.ID]
	changes, err := p.listVersionsSinceBase(tip, sidecar.key)
	if err != nil {
		return versions, err
	}
	for _, at := range changes {
		if at.hasSameContent(atLink) || at.hasSameContent(sidecar.base.at) || versions.contains(at.getContent()) {
			continue
		}
		isOlder, err := p.History.IsAncestor(at.commit, atLink.commit)
		if err != nil {
			return versions, err
		}
		if !isOlder {
			versions.add(at.getContent())
		}
	}
	return versions, nil
}

// readSidecarAtLink returns the zero snapshot for a base link, whose revision is an arbitrary tip of the trunk.
func (p *mergePlanner) readSidecarAtLink(sidecar *mergedFile, index int) (snapshot, error) {
	link, err := p.findOwner(sidecar).stored.getLink(index)
	if err != nil || link.IsBase() {
		return snapshot{}, err
	}
	return p.readSnapshot(link.Revision, sidecar.key)
}

// hasTakenSidecar reports whether a commit that tip has and Base lacks has one of versions, or is a carry
// that merged it. versions are results of readSidecarAtLink.
func (p *mergePlanner) hasTakenSidecar(tip oid.ID, sidecar *mergedFile, versions ...snapshot) (bool, error) {
	if tip.IsZero() || len(versions) == 0 {
		return false, nil
	}
	changes, err := p.listVersionsSinceBase(tip, sidecar.key)
	if err != nil {
		return false, err
	}
	return containsMatch(changes, func(at snapshot) (bool, error) {
		if slices.ContainsFunc(versions, at.hasSameContent) {
			return true, nil
		}
		return p.isMergingCarry(at, sidecar, versions)
	})
}

// isMergingCarry reports whether the commit of at, which changes sidecar, carries the link of one of versions without
// an edit. A carry keeps the content of a sidecar if it cannot merge it, also in a move, so a new path proves no merge.
func (p *mergePlanner) isMergingCarry(at snapshot, sidecar *mergedFile, versions []snapshot) (bool, error) {
	commit, err := p.History.ReadCommit(at.commit)
	if err != nil || len(commit.Parents) != 1 {
		return false, err
	}
	index := slices.IndexFunc(versions, func(version snapshot) bool { return slices.Contains(commit.CarriedRevisions, version.commit) })
	if index < 0 {
		return false, nil
	}
	if previous, err := p.readSnapshot(commit.Parents[0], sidecar.key); err != nil || previous.isAbsent() {
		return false, err
	}
	owners, err := p.readSnapshots([]oid.ID{at.commit, versions[index].commit}, p.findOwner(sidecar).key)
	return err == nil && owners[0].hasSameContent(owners[1]), err
}

// listVersionsSinceBase returns the versions of key, one of Git's conflicts, that were made by the commits
// that tip has and Base lacks. It reads each commit's changes once for all keys.
func (p *mergePlanner) listVersionsSinceBase(tip oid.ID, key filekey.Key) ([]snapshot, error) {
	if p.changesSinceBase[tip] == nil {
		commits, err := p.listCommits(tip, func(commit oid.ID) (bool, error) {
			if p.query.Base.IsZero() {
				return false, nil
			}
			return p.History.IsAncestor(commit, p.query.Base)
		})
		if err != nil {
			return nil, err
		}
		commitsByKey := map[filekey.Key][]oid.ID{}
		for _, commit := range commits {
			keys, err := p.listChangedConflicts(commit)
			if err != nil {
				return nil, err
			}
			for _, changed := range keys {
				commitsByKey[changed] = append(commitsByKey[changed], commit)
			}
		}
		p.changesSinceBase[tip] = commitsByKey
	}
	return p.readSnapshots(p.changesSinceBase[tip][key], key)
}

// listChangedConflicts returns those of Git's conflicts in which id differs from its first parent.
func (p *mergePlanner) listChangedConflicts(id oid.ID) ([]filekey.Key, error) {
	// A merge into an old branch has a large diff, so fewer conflicts than this are looked up one by one.
	const minDiffedConflictCount = 32
	if keys, isKnown := p.changedConflicts[id]; isKnown {
		return keys, nil
	}
	commit, err := p.History.ReadCommit(id)
	if err != nil {
		return nil, err
	}
	var keys []filekey.Key
	if parent := cmp.Or(commit.Parents...); len(p.query.ConflictKeys) < minDiffedConflictCount {
		keys, err = selectMatches(p.query.ConflictKeys, func(key filekey.Key) (bool, error) {
			versions, err := p.readSnapshots([]oid.ID{parent, id}, key)
			return err == nil && !versions[0].hasSameContent(versions[1]), err
		})
	} else {
		err = p.History.Diff(parent, id, func(change Change) error {
			if key := filekey.FromPath(change.Path); p.isGitConflict[key] {
				keys = append(keys, key)
			}
			return nil
		})
	}
	p.changedConflicts[id] = keys
	return keys, err
}
