package retraction

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
)

// A retract treats the edits of an asset and its sidecars as one sequence: a link is voided with the links that its
// revision gave the group, and not while a later link of the group stays.

// unlandedEdits are the live links of one file that the trunk lacks, in ascending order.
type unlandedEdits struct {
	chain *chain.FileChain
	links []chain.Link
}

type keyedLink struct {
	id   chain.LinkID
	link chain.Link
	path string
}

// findKeptLaterLink returns a link of the group of key that builds on a selected link of key and stays live, or nil.
func (r *retraction) findKeptLaterLink(key filekey.Key) *keyedLink {
	for _, later := range r.laterLinks[key] {
		if !r.links.Contains(later.id) {
			return &later
		}
	}
	return nil
}

// listGroupEdits returns the unlanded edits of the other files of the group of key. A file that has landed alone
// does not keep the others from being retracted.
func (r *retraction) listGroupEdits(key filekey.Key) (group []unlandedEdits, _ error) {
	for _, member := range filekey.ListGroupKeys(key) {
		record, exists, err := r.Ledger.GetRecord(chain.FileID{Scope: r.scope.Name, Key: member})
		if err != nil {
			return nil, err
		}
		if member == key || !exists || record.Head.IsBase() {
			continue
		}
		fileChain, trunkPosition, err := r.locateTrunk(member)
		if err != nil {
			return nil, err
		}
		links, err := fileChain.ListEdits(trunkPosition, fileChain.Record.Head.Index)
		if err != nil {
			return nil, err
		}
		if len(links) > 0 {
			group = append(group, unlandedEdits{fileChain, links})
		}
	}
	return group, nil
}

// selectGroupLinks selects the links of target. If its file has no such unlanded link, it selects those of the group.
func (r *retraction) selectGroupLinks(target chain.RetractTarget) error {
	fileChain, trunkPosition, err := r.locateTrunk(target.Key)
	if err != nil {
		return err
	}
	ownLinks, err := fileChain.ListEdits(trunkPosition, fileChain.Record.Head.Index)
	if err != nil {
		return err
	}
	isTarget := func(link chain.Link) bool { return target.Revision.IsZero() || link.Revision == target.Revision }
	group, err := r.listGroupEdits(target.Key)
	group = slices.DeleteFunc(group, func(edits unlandedEdits) bool { return !slices.ContainsFunc(edits.links, isTarget) })
	if err != nil {
		return err
	}
	if len(group) == 0 || slices.ContainsFunc(ownLinks, isTarget) {
		return r.selectLinks(target)
	}
	for _, edits := range group {
		if err := r.selectLinks(chain.RetractTarget{Key: edits.chain.File.Key, Revision: target.Revision}); err != nil {
			return err
		}
	}
	return nil
}

// listDependentLinks returns the unlanded links of the other files of the group of chain whose revisions have voided,
// a link of chain, or a later one. It adds those for which r.isSelectable is false to r.laterLinks instead.
func (r *retraction) listDependentLinks(fileChain *chain.FileChain, voided chain.Link) (dependents []chain.LinkID, _ error) {
	group, err := r.listGroupEdits(fileChain.File.Key)
	if err != nil {
		return nil, err
	}
	for _, edits := range group {
		for _, link := range slices.Backward(edits.links) {
			position, err := fileChain.GetCommitPosition(link.Revision)
			if err != nil {
				return nil, err
			}
			if position < voided.Index {
				continue
			}
			id := chain.LinkID{Key: edits.chain.File.Key, Index: link.Index}
			if link.Revision == voided.Revision || r.isSelectable(id.Key, link) {
				dependents = append(dependents, id)
			} else {
				r.laterLinks[fileChain.File.Key] = append(r.laterLinks[fileChain.File.Key], keyedLink{id, link, edits.chain.Record.Path})
			}
		}
	}
	return dependents, nil
}
