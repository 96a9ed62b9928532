package chain

import (
	"slices"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// requireGroupHeads raises the file with key, its owner and their sidecars to their heads.
func (p *carryPlanner) requireGroupHeads(key filekey.Key, requestIndex int) error {
	isUnmergeable, err := p.requireVersion(key, oid.Zero, carryOrigin{ReasonRequested, requestIndex})
	if err != nil || !isUnmergeable {
		return err
	}
	return p.requireGroupVersions(key, oid.Zero, requestIndex)
}

// requireGroupVersions applies requireVersion to the other files of the group of key.
func (p *carryPlanner) requireGroupVersions(key filekey.Key, revision oid.ID, requestIndex int) error {
	for _, member := range filekey.ListGroupKeys(key) {
		if member == key {
			continue
		}
		file, err := p.getFile(member)
		if err != nil {
			return err
		}
		_, wasRequired := p.origins[member]
		previousIndex := file.index
		isUnmergeable, err := p.requireVersion(member, revision, carryOrigin{ReasonSidecar, requestIndex})
		if err != nil {
			return err
		}
		// A file that a move has raised so far keeps that reason.
		if !wasRequired && file.index == previousIndex {
			delete(p.origins, member)
		}
		if isUnmergeable && file.index != OffChain {
			p.groups.joinSets(member, key)
		}
	}
	return nil
}

// listFilesWithGroups completes the group of each file of the closure, as the revision of its link has it, and returns
// the files. A member may be part of a move, whose files have groups in turn.
func (p *carryPlanner) listFilesWithGroups() ([]CarriedFile, error) {
	isVisited := map[LinkID]bool{}
	for {
		if err := p.requireDestinationDeletes(); err != nil {
			return nil, err
		}
		files, err := p.listFiles()
		unvisited := slices.DeleteFunc(slices.Clone(files), func(file CarriedFile) bool {
			return isVisited[LinkID{file.File.Key, file.Link.Index}]
		})
		if err != nil || len(unvisited) == 0 {
			return files, err
		}
		for _, file := range unvisited {
			isVisited[LinkID{file.File.Key, file.Link.Index}] = true
			if err := p.requireGroupVersions(file.File.Key, file.Link.Revision, file.RequestIndex); err != nil {
				return nil, err
			}
			if err := p.requireLaterSidecars(file); err != nil {
				return nil, err
			}
		}
	}
}

// requireLaterSidecars raises each sidecar of owner to its next link, if the revision of that link still has the link
// of owner, and the sidecar would otherwise exist without owner or be absent beside it. An editor can create, move or
// delete a sidecar after the commit that did so with its asset.
func (p *carryPlanner) requireLaterSidecars(owner CarriedFile) error {
	isAbsent := owner.Link.Content.IsZero()
	for _, key := range filekey.ListGroupKeys(owner.File.Key)[1:] {
		sidecar := p.files[key]
		if sidecar == nil || sidecar.chain.ownerKey != owner.File.Key {
			continue
		}
		next, err := sidecar.chain.findNextLink(max(sidecar.index, sidecar.floor))
		if err != nil {
			return err
		}
		if next == nil || next.Content.IsZero() != isAbsent {
			continue
		}
		planned, err := p.readPlannedVersion(sidecar)
		if err != nil {
			return err
		}
		ownerVersion, err := p.readSnapshot(next.Revision, owner.File.Key)
		if err != nil {
			return err
		}
		if planned.isAbsent() == isAbsent || ownerVersion.isAbsent() != isAbsent {
			continue
		}
		if _, err := p.requireVersion(key, next.Revision, carryOrigin{ReasonSidecar, owner.RequestIndex}); err != nil {
			return err
		}
		p.groups.joinSets(key, owner.File.Key)
	}
	return nil
}

// readPlannedVersion returns the version that the carry gives file so far.
func (p *carryPlanner) readPlannedVersion(file *closureFile) (snapshot, error) {
	if file.index == OffChain {
		return p.readSnapshot(p.commit, file.chain.file.Key)
	}
	link, err := file.chain.getLink(file.index)
	return getLinkSnapshot(link), err
}

// findNextLink returns the first live link above the index after, or nil.
func (c *fileChain) findNextLink(after int) (*Link, error) {
	for index := max(after+1, c.record.Head.BaseIndex); index <= c.record.Head.Index; index++ {
		if link, err := c.getLink(index); err != nil || !link.IsVoid {
			return &link, err
		}
	}
	return nil, nil
}
