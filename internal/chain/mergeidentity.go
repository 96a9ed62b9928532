package chain

import (
	"cmp"
	"slices"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// sidecarIdentity tells which asset a sidecar describes. The zero value is an absent sidecar.
type sidecarIdentity struct {
	exists bool
	guid   string
}

func (r *Rules) readIdentities(versions ...snapshot) ([]sidecarIdentity, error) {
	identities := make([]sidecarIdentity, len(versions))
	for index, at := range versions {
		if at.isAbsent() {
			continue
		}
		guid, err := r.History.ReadGUID(at.getContent())
		if err != nil {
			return nil, err
		}
		identities[index] = sidecarIdentity{true, guid}
	}
	return identities, nil
}

// restoreIdentities establishes a postcondition of every plan: a file has the GUID that its selected version had.
// The sides can have two assets at one path, and Git would merge their sidecars as versions of one.
func (p *mergePlanner) restoreIdentities(
	plan *MergePlan, listed *orderedSet[filekey.Key], owner *mergedFile, sidecars []filekey.Key,
) error {
	isSelected := !owner.target.hasSameContent(owner.ours.at) || !owner.target.hasSameContent(owner.theirs.at)
	if !isSelected || owner.target.isAbsent() || p.isOwnVersion(owner) {
		return nil
	}
	for _, key := range sidecars {
		sidecar := p.files[key]
		// The user resolved the sidecar for the version of owner that Result has.
		isResolved := p.isResolved[key] && owner.target.hasSameContent(owner.result.at)
		if !CanHaveGUID(sidecar.path) || sidecar.isChosen || isResolved {
			continue
		}
		expected, err := p.readSnapshot(owner.target.commit, key)
		if err != nil {
			return err
		}
		isWrong, err := p.hasWrongIdentity(owner, sidecar, expected)
		if err != nil {
			return err
		}
		if isWrong && listed.add(key) {
			plan.Files = append(plan.Files, PlannedFile{cmp.Or(expected.getPath(), sidecar.path), expected.commit})
		}
	}
	return nil
}

// restoreSharedIdentities sets the target of each sidecar in group that both sides have with the same content, if
// Git's result has another identity, and returns those. Git has then followed a rename from a path that was reused.
func (p *mergePlanner) restoreSharedIdentities(group []*mergedFile) ([]*mergedFile, error) {
	var restored []*mergedFile
	for _, file := range group {
		shared := file.ours.at
		isChanged := !shared.isAbsent() && shared.hasSameContent(file.theirs.at) && !shared.hasSameContent(file.result.at)
		if !isChanged || !file.isMergeable || !CanHaveGUID(file.path) || p.isResolved[file.key] {
			continue
		}
		identities, err := p.readIdentities(shared, file.result.at)
		if err != nil {
			return nil, err
		}
		if identities[0] != identities[1] {
			file.target, restored = shared, append(restored, file)
		}
	}
	return restored, nil
}

// hasWrongIdentity reports whether Git's result for sidecar, or a side of its conflict, has another identity than
// expected, although no side has changed that identity apart from owner.
func (p *mergePlanner) hasWrongIdentity(owner, sidecar *mergedFile, expected snapshot) (bool, error) {
	left, right := sidecar.result.at, sidecar.result.at
	if p.isGitConflict[sidecar.key] || p.isRevertConflict[sidecar.key] {
		left, right = sidecar.ours.at, sidecar.theirs.at
		if left.isAbsent() || right.isAbsent() {
			return false, nil // Git has followed a rename, so the conflict can be one between edits of this sidecar.
		}
	}
	if expected.isAbsent() || left.hasSameContent(expected) && right.hasSameContent(expected) {
		return false, nil
	}
	identities, err := p.readIdentities(expected, left, right)
	if err != nil || len(slices.Compact(identities)) == 1 {
		return false, err
	}
	for _, side := range []tracedCommit{owner.ours, owner.theirs} {
		if isChanged, err := p.isIdentityChangedAlone(owner, sidecar.key, side); err != nil || isChanged {
			return false, err
		}
	}
	return true, nil
}

// isIdentityChangedAlone reports whether side has changed the identity in sidecar since it got its version of owner.
func (p *mergePlanner) isIdentityChangedAlone(owner *mergedFile, sidecar filekey.Key, side tracedCommit) (bool, error) {
	origin, position := owner.base.at.commit, side.position
	switch {
	case side.at.hasSameContent(owner.base.at):
	case position.Index == OffChain || position.IsEdit || position.IsVoid:
		return false, nil
	default:
		link, err := owner.stored.getLink(position.Index)
		if err != nil {
			return false, err
		}
		origin = link.Revision
	}
	versions, err := p.readSnapshots([]oid.ID{origin, side.at.commit}, sidecar)
	if err != nil {
		return false, err
	}
	identities, err := p.readIdentities(versions...)
	return err == nil && identities[0] != identities[1], err
}
