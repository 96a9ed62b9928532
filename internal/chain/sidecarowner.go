package chain

import (
	"slices"

	"causal.example/causal/internal/chain/filekey"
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

// findRecreatedOwner returns the file that sidecar belongs to and the index of its link from link.Revision, if sidecar
// passes a delete to reach the repeated link. It returns nil if there is no such link above the file's floor.
func (c *closure) findRecreatedOwner(sidecar *closureFile, link Link) (*closureFile, int, error) {
	key, isSidecar := filekey.GetSidecarOwner(sidecar.chain.file.Key)
	if !isSidecar || !link.IsRepeated || link.Content.IsZero() {
		return nil, OffChain, nil
	}
	passed, err := sidecar.chain.listEdits(sidecar.floor, link.Index)
	if err != nil || !slices.ContainsFunc(passed, func(other Link) bool { return other.Content.IsZero() }) {
		return nil, OffChain, err
	}
	owner, err := c.getFile(key)
	if err != nil {
		return nil, OffChain, err
	}
	version, err := c.readSnapshot(link.Revision, owner.chain.file.Key)
	if err != nil {
		return nil, OffChain, err
	}
	index, err := owner.chain.findLinkAbove(max(owner.floor, owner.chain.record.Head.BaseIndex), version, link.Revision)
	if err != nil || index == OffChain {
		return nil, OffChain, err
	}
	return owner, index, nil
}

// lacksRecreatedOwner reports whether the commit is below the link of findRecreatedOwner. At link, sidecar would then
// be past a delete that a later merge still applies to its file.
func (c *commitClosure) lacksRecreatedOwner(sidecar *closureFile, link Link) (bool, error) {
	owner, minimum, err := c.findRecreatedOwner(sidecar, link)
	if err != nil || owner == nil {
		return false, err
	}
	index, err := c.selectMatch(owner, minimum)
	return index == OffChain, err
}
