package moves

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/overlay"
	"causal.example/causal/internal/git/filekey"
)

// DetectStoredMoves returns the MoveMembership of each of ids, the stored links that one step appended in scope
// before moves were recorded. ids are all void or all live, and have distinct keys. The result depends only on
// the links and on Git and LFS objects, so an interrupted migration can start again.
func DetectStoredMoves(rules chain.Rules, scope string, ids []chain.LinkID) ([]chain.MoveMembership, error) {
	state := overlay.New(rules)
	changes := make([]chain.Change, len(ids))
	var lastLink chain.Link
	for index, id := range ids {
		fileChain, link, err := state.ReadLink(scope, id)
		if err != nil {
			return nil, err
		}
		previous, err := findReplacedLink(fileChain, link)
		if err != nil {
			return nil, err
		}
		changes[index] = chain.Change{Path: fileChain.Record.Path, OldBlob: previous.Content, NewBlob: link.Content}
		lastLink = link
	}
	sidecars, err := listStoredSidecars(&rules, lastLink, changes)
	if err != nil {
		return nil, err
	}
	moves, err := DetectMoves(changes, sidecars, rules.History)
	memberships := make([]chain.MoveMembership, len(ids))
	for _, move := range moves {
		members := make([]chain.MoveMember, len(move))
		for index, moved := range move {
			members[index] = chain.MoveMember{LinkID: ids[moved.Index], MoveRole: moved.MoveRole}
		}
		for index, membership := range chain.BuildRing(members) {
			memberships[move[index].Index] = membership
		}
	}
	return memberships, err
}

// findReplacedLink returns the link that was the head when link was appended.
func findReplacedLink(fileChain *chain.FileChain, link chain.Link) (chain.Link, error) {
	previous, err := fileChain.GetLink(link.Index - 1)
	if err != nil || !previous.IsVoid {
		return previous, err
	}
	// A void link can follow one that was voided after it was appended.
	if link.IsVoid {
		if isBuiltOn, err := fileChain.Rules.History.IsAncestor(previous.Revision, link.Revision); err != nil || isBuiltOn {
			return previous, err
		}
	}
	return fileChain.GetPreviousLink(link)
}

// listStoredSidecars returns the sidecars that the revision of link changed, unless changes are only edits.
func listStoredSidecars(rules *chain.Rules, link chain.Link, changes []chain.Change) (sidecars []chain.Change, err error) {
	if !slices.ContainsFunc(changes, chain.Change.IsDeleteOrCreate) {
		return nil, nil
	}
	parent, err := findLinkParent(rules, link)
	if err != nil {
		return nil, err
	}
	err = rules.History.Diff(parent, link.Revision, func(change chain.Change) error {
		if _, suffix := CutGUIDSuffix(filekey.FromPath(change.Path)); suffix != "" {
			sidecars = append(sidecars, change)
		}
		return nil
	})
	return sidecars, err
}
