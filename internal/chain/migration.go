package chain

import (
	"slices"

	"causal.example/causal/internal/git/filekey"
)

// DetectStoredMoves returns the MoveMembership of each of ids, the stored links that one step appended in scope
// before moves were recorded. ids are all void or all live, and have distinct keys. The result depends only on
// the links and on Git and LFS objects, so an interrupted migration can start again.
func (r Rules) DetectStoredMoves(scope string, ids []LinkID) ([]MoveMembership, error) {
	e := newEvaluation(r, Push{})
	changes := make([]Change, len(ids))
	var lastLink Link
	for index, id := range ids {
		chain, link, err := e.readLink(scope, id)
		if err != nil {
			return nil, err
		}
		previous, err := chain.findReplacedLink(link)
		if err != nil {
			return nil, err
		}
		changes[index] = Change{Path: chain.record.Path, OldBlob: previous.Content, NewBlob: link.Content}
		lastLink = link
	}
	sidecars, err := r.listStoredSidecars(lastLink, changes)
	if err != nil {
		return nil, err
	}
	moves, err := DetectMoves(changes, sidecars, r.History)
	memberships := make([]MoveMembership, len(ids))
	for _, move := range moves {
		members := make([]MoveMember, len(move))
		for index, moved := range move {
			members[index] = MoveMember{LinkID: ids[moved.Index], MoveRole: moved.MoveRole}
		}
		for index, membership := range buildRing(members) {
			memberships[move[index].Index] = membership
		}
	}
	return memberships, err
}

// findReplacedLink returns the link that was the head when link was appended.
func (c *fileChain) findReplacedLink(link Link) (Link, error) {
	previous, err := c.getLink(link.Index - 1)
	if err != nil || !previous.IsVoid {
		return previous, err
	}
	// A void link can follow one that was voided after it was appended.
	if link.IsVoid {
		if isBuiltOn, err := c.rules.History.IsAncestor(previous.Revision, link.Revision); err != nil || isBuiltOn {
			return previous, err
		}
	}
	return c.getPreviousLink(link)
}

// listStoredSidecars returns the sidecars that the revision of link changed, unless changes are only edits.
func (r *Rules) listStoredSidecars(link Link, changes []Change) (sidecars []Change, err error) {
	if !slices.ContainsFunc(changes, Change.isDeleteOrCreate) {
		return nil, nil
	}
	parent, err := r.findLinkParent(link)
	if err != nil {
		return nil, err
	}
	err = r.History.Diff(parent, link.Revision, func(change Change) error {
		if _, suffix := cutGUIDSuffix(filekey.FromPath(change.Path)); suffix != "" {
			sidecars = append(sidecars, change)
		}
		return nil
	})
	return sidecars, err
}
