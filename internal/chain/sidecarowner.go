package chain

import (
	"slices"

	"causal.example/causal/internal/git/filekey"
)

// listOwnerVoidLinks returns the parents' void links of the file that sidecar belongs to, if void creates or deletes
// sidecar. A commit must leave them together.
func (c *closure) listOwnerVoidLinks(sidecar *closureFile, void Link) ([]LinkID, error) {
	key, isSidecar := filekey.GetSidecarOwner(sidecar.chain.file.Key)
	if !isSidecar {
		return nil, nil
	}
	previous, err := sidecar.chain.getPreviousLink(void)
	if err != nil || previous.Content.IsZero() == void.Content.IsZero() {
		return nil, err
	}
	owner, err := c.getFile(key)
	if err != nil {
		return nil, err
	}
	var links []LinkID
	for _, index := range owner.voidIndexes {
		links = append(links, LinkID{owner.chain.file.Key, index})
	}
	return links, nil
}

// requireRecreatedOwner requires the file that sidecar belongs to at its link from the revision of sidecar's link, if
// sidecar passes a delete to reach that repeated link. Otherwise it would be past a delete that a later merge still
// applies to its file.
func (c *closure) requireRecreatedOwner(sidecar *closureFile, origin filekey.Key) error {
	key, isSidecar := filekey.GetSidecarOwner(sidecar.chain.file.Key)
	if !c.requiresOwners || !isSidecar {
		return nil
	}
	link, err := sidecar.chain.getLink(sidecar.index)
	if err != nil || !link.IsRepeated || link.Content.IsZero() {
		return err
	}
	passed, err := sidecar.chain.listEdits(sidecar.floor, link.Index)
	if err != nil || !slices.ContainsFunc(passed, func(other Link) bool { return other.Content.IsZero() }) {
		return err
	}
	owner, err := c.getFile(key)
	if err != nil {
		return err
	}
	version, err := c.readSnapshot(link.Revision, key)
	if err != nil {
		return err
	}
	index, err := owner.chain.findLinkAbove(max(owner.floor, owner.chain.record.Head.BaseIndex), version, link.Revision)
	if err == nil && index != OffChain {
		c.queue = append(c.queue, requirement{LinkID: LinkID{key, index}, origin: origin, sidecar: sidecar.chain.file.Key})
	}
	return err
}
