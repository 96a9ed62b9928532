package chain

import (
	"slices"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// findLateSidecars returns the revisions of the GUID sidecars that follow the create, delete or move of owner only in
// a commit after its link. It reads the link's branch, or the trunk if that branch lacks the link.
func (p *carryPlanner) findLateSidecars(owner CarriedFile) (map[filekey.Key]oid.ID, error) {
	ours, err := p.readSnapshot(p.commit, owner.File.Key)
	isDeleted := owner.Link.Content.IsZero()
	if isEdit := !ours.isAbsent() && !isDeleted && !owner.Link.IsMoved(); err != nil || isEdit {
		return nil, err
	}
	lastCommit, err := p.findLastAssetCommit(owner)
	if err != nil || lastCommit == owner.Link.Revision {
		return nil, err
	}
	revisions := map[filekey.Key]oid.ID{}
	for _, suffix := range guidSuffixes {
		key := owner.File.Key + filekey.Key(suffix)
		versions, err := p.readSnapshots([]oid.ID{p.commit, owner.Link.Revision, lastCommit}, key)
		if err != nil {
			return nil, err
		}
		if versions[2].isAbsent() != isDeleted || versions[2].hasSameContent(versions[1]) {
			continue
		}
		identities, err := p.readIdentities(versions...)
		if err != nil {
			return nil, err
		}
		switch atParent, atLink, atLast := identities[0], identities[1], identities[2]; {
		case isDeleted:
			revisions[key] = lastCommit
		case atLast != atLink && (!atLink.exists || atLink == atParent):
			if revisions[key], err = p.findIdentityOrigin(lastCommit, key, atLast); err != nil {
				return nil, err
			}
		}
	}
	return revisions, nil
}

// findLastAssetCommit returns the latest commit that has the link of owner, or only plain edits on top of it.
func (p *carryPlanner) findLastAssetCommit(owner CarriedFile) (oid.ID, error) {
	branch, _, err := p.Ledger.GetBranch(owner.Link.Branch)
	if err != nil {
		return oid.Zero, err
	}
	chain := p.files[owner.File.Key].chain
	for _, tip := range []oid.ID{branch.Tip, p.scope.TrunkTip} {
		if tip == owner.Link.Revision {
			break
		}
		if tip.IsZero() {
			continue
		}
		version, err := p.readSnapshot(tip, owner.File.Key)
		if err != nil {
			return oid.Zero, err
		}
		position, err := chain.getPosition(version)
		if err != nil {
			return oid.Zero, err
		}
		if position < owner.Link.Index {
			continue
		}
		links, err := chain.listEdits(owner.Link.Index, position)
		index := slices.IndexFunc(links, func(link Link) bool {
			return link.IsMoved() || link.Content.IsZero() != owner.Link.Content.IsZero()
		})
		if err != nil || index < 0 {
			return tip, err
		}
		return p.findParentWithLink(links[index].Revision, owner)
	}
	return owner.Link.Revision, nil
}

// findParentWithLink returns a parent of revision that descends from the link of owner, or else that link's revision.
func (p *carryPlanner) findParentWithLink(revision oid.ID, owner CarriedFile) (oid.ID, error) {
	commit, err := p.History.ReadCommit(revision)
	for _, parent := range commit.Parents {
		if hasLink, err := p.History.IsAncestor(owner.Link.Revision, parent); err != nil || hasLink {
			return parent, err
		}
	}
	return owner.Link.Revision, err
}

// findIdentityOrigin returns the commit that gave the sidecar at key the identity that it has at revision. A carry
// thus omits later edits of the sidecar, and does not change when the branch advances.
func (p *carryPlanner) findIdentityOrigin(revision oid.ID, key filekey.Key, identity sidecarIdentity) (oid.ID, error) {
	for {
		commit, err := p.History.ReadCommit(revision)
		if err != nil {
			return oid.Zero, err
		}
		versions, err := p.readSnapshots(commit.Parents, key)
		if err != nil {
			return oid.Zero, err
		}
		identities, err := p.readIdentities(versions...)
		index := slices.Index(identities, identity)
		if err != nil || index < 0 {
			return revision, err
		}
		revision = commit.Parents[index]
	}
}
