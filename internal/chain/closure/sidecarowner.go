package closure

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
)

// listOwnerVoidLinks returns the parents' void links of the file that sidecar belongs to, if void creates or deletes
// sidecar. A commit must leave them together.
func (c *Closure) listOwnerVoidLinks(sidecar *File, void chain.Link) ([]chain.LinkID, error) {
	key, isSidecar := filekey.GetSidecarOwner(sidecar.Chain.File.Key)
	if !isSidecar {
		return nil, nil
	}
	previous, err := sidecar.Chain.GetPreviousLink(void)
	if err != nil || previous.Content.IsZero() == void.Content.IsZero() {
		return nil, err
	}
	owner, err := c.GetFile(key)
	if err != nil {
		return nil, err
	}
	var links []chain.LinkID
	for _, index := range owner.VoidIndexes {
		links = append(links, chain.LinkID{Key: owner.Chain.File.Key, Index: index})
	}
	return links, nil
}

// requireRecreatedOwner requires the file that sidecar belongs to at its link from the revision of sidecar's link, if
// sidecar passes a delete to reach that repeated link. Otherwise it would be past a delete that a later merge still
// applies to its file.
func (c *Closure) requireRecreatedOwner(sidecar *File, origin filekey.Key) error {
	key, isSidecar := filekey.GetSidecarOwner(sidecar.Chain.File.Key)
	if !c.RequiresOwners || !isSidecar {
		return nil
	}
	link, err := sidecar.Chain.GetLink(sidecar.Index)
	if err != nil || !link.IsRepeated || link.Content.IsZero() {
		return err
	}
	passed, err := sidecar.Chain.ListEdits(sidecar.Floor, link.Index)
	if err != nil || !slices.ContainsFunc(passed, func(other chain.Link) bool { return other.Content.IsZero() }) {
		return err
	}
	owner, err := c.GetFile(key)
	if err != nil {
		return err
	}
	version, err := c.ReadSnapshot(link.Revision, key)
	if err != nil {
		return err
	}
	index, err := owner.Chain.FindLinkAbove(max(owner.Floor, owner.Chain.Record.Head.BaseIndex), version, link.Revision)
	if err == nil && index != chain.OffChain {
		c.queue = append(c.queue, Requirement{LinkID: chain.LinkID{Key: key, Index: index}, Origin: origin, Sidecar: sidecar.Chain.File.Key})
	}
	return err
}
