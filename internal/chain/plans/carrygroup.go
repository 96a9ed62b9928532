package plans

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/closure"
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
		file, err := p.GetFile(member)
		if err != nil {
			return err
		}
		_, wasRequired := p.origins[member]
		previousIndex := file.Index
		isUnmergeable, err := p.requireVersion(member, revision, carryOrigin{ReasonSidecar, requestIndex})
		if err != nil {
			return err
		}
		// A file that a move has raised so far keeps that reason.
		if !wasRequired && file.Index == previousIndex {
			delete(p.origins, member)
		}
		if isUnmergeable && file.Index != chain.OffChain {
			p.groups.JoinSets(member, key)
		}
	}
	return nil
}

// listFilesWithGroups completes the group of each file of the closure, as the revision of its link has it, and returns
// the files. A member may be part of a move, whose files have groups in turn.
func (p *carryPlanner) listFilesWithGroups() ([]CarriedFile, error) {
	isVisited := map[chain.LinkID]bool{}
	for {
		if err := p.requireDestinationDeletes(); err != nil {
			return nil, err
		}
		files, err := p.listFiles()
		unvisited := slices.DeleteFunc(slices.Clone(files), func(file CarriedFile) bool {
			return isVisited[chain.LinkID{Key: file.File.Key, Index: file.Link.Index}]
		})
		if err != nil || len(unvisited) == 0 {
			return files, err
		}
		for _, file := range unvisited {
			isVisited[chain.LinkID{Key: file.File.Key, Index: file.Link.Index}] = true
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
		sidecar := p.Files[key]
		if sidecar == nil || sidecar.Chain.OwnerKey != owner.File.Key {
			continue
		}
		next, err := findNextLink(sidecar.Chain, max(sidecar.Index, sidecar.Floor))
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
		ownerVersion, err := p.ReadSnapshot(next.Revision, owner.File.Key)
		if err != nil {
			return err
		}
		if planned.IsAbsent() == isAbsent || ownerVersion.IsAbsent() != isAbsent {
			continue
		}
		if _, err := p.requireVersion(key, next.Revision, carryOrigin{ReasonSidecar, owner.RequestIndex}); err != nil {
			return err
		}
		p.groups.JoinSets(key, owner.File.Key)
	}
	return nil
}

// readPlannedVersion returns the version that the carry gives file so far.
func (p *carryPlanner) readPlannedVersion(file *closure.File) (chain.Snapshot, error) {
	if file.Index == chain.OffChain {
		return p.ReadSnapshot(p.commit, file.Chain.File.Key)
	}
	link, err := file.Chain.GetLink(file.Index)
	return chain.GetLinkSnapshot(link), err
}

// findNextLink returns the first live link above the index after, or nil.
func findNextLink(fileChain *chain.FileChain, after int) (*chain.Link, error) {
	for index := max(after+1, fileChain.Record.Head.BaseIndex); index <= fileChain.Record.Head.Index; index++ {
		if link, err := fileChain.GetLink(index); err != nil || !link.IsVoid {
			return &link, err
		}
	}
	return nil, nil
}
