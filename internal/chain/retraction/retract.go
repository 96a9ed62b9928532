package retraction

import (
	"cmp"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/overlay"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/sets"
)

// retraction is the set of links that one Retract voids.
type retraction struct {
	*overlay.Overlay
	chain.ViolationSet
	scope chain.Scope
	// links has the selected links and the other halves of their moves.
	links sets.Ordered[chain.LinkID]
	// files has the keys of links, targets first, and firstIndexes their lowest links.
	files        sets.Ordered[filekey.Key]
	firstIndexes map[filekey.Key]int
	// partnerPaths has, for a file that is only the other half of a move, the path of the first half.
	partnerPaths map[filekey.Key]string
	visitedMoves map[*chain.Move]bool
	// isSelectable reports whether the request allows a link to be voided because it builds on a selected one.
	isSelectable func(filekey.Key, chain.Link) bool
	// laterLinks has, by file, the other links of its group that build on a selected one.
	laterLinks map[filekey.Key][]keyedLink
	// moveGroups joins the files whose selected links are halves of one move.
	moveGroups sets.Disjoint[filekey.Key]
	// trunkPositions caches locateTrunk.
	trunkPositions map[filekey.Key]int
}

// EvaluateRetract returns one update per file, with the new record and the voided
// links in ascending order, or a *Refusal. The targets come first, followed by
// the other halves of their moves: a retract voids both halves or neither. The
// result depends on the records of those files and on the tip of the scope's trunk.
func EvaluateRetract(rules chain.Rules, retract chain.Retract) ([]chain.FileUpdate, error) {
	run, err := newRetraction(rules, retract.Scope)
	if err != nil {
		return nil, err
	}
	isTargetGroup := map[filekey.Key]bool{}
	run.isSelectable = func(key filekey.Key, _ chain.Link) bool { return isTargetGroup[filekey.GetGroupKey(key)] }
	for _, target := range retract.Targets {
		isTargetGroup[filekey.GetGroupKey(target.Key)] = true
		if err := run.selectGroupLinks(target); err != nil {
			return nil, err
		}
	}
	updates, err := run.voidSelectedLinks(retract)
	if err == nil && len(run.Violations) > 0 {
		return nil, &chain.Refusal{Violations: run.Violations}
	}
	return updates, err
}

func newRetraction(rules chain.Rules, scopeName string) (*retraction, error) {
	scope, err := rules.GetExistingScope(scopeName)
	return &retraction{
		Overlay: overlay.New(rules), scope: scope, firstIndexes: map[filekey.Key]int{},
		partnerPaths: map[filekey.Key]string{}, visitedMoves: map[*chain.Move]bool{},
		moveGroups: sets.Disjoint[filekey.Key]{}, trunkPositions: map[filekey.Key]int{},
		laterLinks: map[filekey.Key][]keyedLink{},
	}, err
}

// voidSelectedLinks completes the moves among the selected links. It returns the
// update of each file that has no violation, and records the violations.
func (r *retraction) voidSelectedLinks(retract chain.Retract) ([]chain.FileUpdate, error) {
	for next := 0; next < len(r.links.Values); next++ { //nolint:intrange // The loop appends to links.
		if err := r.addOtherHalves(r.links.Values[next]); err != nil {
			return nil, err
		}
	}
	updates := make([]chain.FileUpdate, 0, len(r.files.Values))
	for _, key := range r.files.Values {
		update, err := r.voidLinks(key, retract)
		if err != nil {
			return nil, err
		}
		if len(update.Links) > 0 {
			updates = append(updates, update)
		}
	}
	return updates, nil
}

// selectLinks adds the live links from target.Revision to the head.
func (r *retraction) selectLinks(target chain.RetractTarget) error {
	fileChain, err := r.GetChain(r.scope, target.Key)
	if err != nil {
		return err
	}
	var indexes []int
	for link := fileChain.Record.Head; !link.IsBase(); {
		indexes = append(indexes, link.Index)
		if target.Revision.IsZero() || link.Revision == target.Revision {
			for _, index := range indexes {
				r.addLink(chain.LinkID{Key: target.Key, Index: index})
			}
			return nil
		}
		if link, err = fileChain.GetPreviousLink(link); err != nil {
			return err
		}
	}
	r.refuseFile(target.Key, chain.Violation{Cause: chain.CauseNoSuchLink, Path: fileChain.Record.Path, Commit: target.Revision})
	return nil
}

func (r *retraction) addLink(link chain.LinkID) {
	r.links.Add(link)
	if r.files.Add(link.Key) || link.Index < r.firstIndexes[link.Key] {
		r.firstIndexes[link.Key] = link.Index
	}
}

// addOtherHalves adds the other links of the move of voided, and the links of its group that depend on it.
func (r *retraction) addOtherHalves(voided chain.LinkID) error {
	fileChain, link, err := r.ReadLink(r.scope.Name, voided)
	if err != nil {
		return err
	}
	partners, err := r.listDependentLinks(fileChain, link)
	if err != nil {
		return err
	}
	move, err := r.ReadMove(fileChain, link)
	if err != nil {
		return err
	}
	if move != nil && !r.visitedMoves[move] {
		r.visitedMoves[move] = true
		for _, member := range move.Members {
			partners = append(partners, member.LinkID)
		}
	}
	for _, partner := range partners {
		partnerChain, err := r.GetChain(r.scope, partner.Key)
		if err != nil {
			return err
		}
		// The file has been mergeable since, so that link no longer counts.
		if partner.Index < partnerChain.Record.Head.BaseIndex {
			continue
		}
		r.moveGroups.JoinSets(partner.Key, voided.Key)
		if !r.links.Contains(partner) {
			r.partnerPaths[partner.Key] = fileChain.Record.Path
			r.addLink(partner)
		}
	}
	return nil
}

// locateTrunk returns the chain of key, and the trunk's position in it.
func (r *retraction) locateTrunk(key filekey.Key) (*chain.FileChain, int, error) {
	if position, isCached := r.trunkPositions[key]; isCached {
		fileChain, err := r.GetChain(r.scope, key)
		return fileChain, position, err
	}
	trunk, err := r.ReadSnapshot(r.scope.TrunkTip, key)
	if err != nil {
		return nil, chain.OffChain, err
	}
	fileChain, err := r.GetChain(r.scope, key, trunk)
	if err != nil {
		return nil, chain.OffChain, err
	}
	r.trunkPositions[key], err = fileChain.GetPosition(trunk)
	return fileChain, r.trunkPositions[key], err
}

// voidLinks returns the update of one file, and records its violation if it has one.
func (r *retraction) voidLinks(key filekey.Key, retract chain.Retract) (chain.FileUpdate, error) {
	fileChain, trunkPosition, err := r.locateTrunk(key)
	if err != nil {
		return chain.FileUpdate{}, err
	}
	links, err := fileChain.ListEdits(r.firstIndexes[key]-1, fileChain.Record.Head.Index)
	if err != nil {
		return chain.FileUpdate{}, err
	}
	violation := findRetractViolation(retract, fileChain.Holder, links, trunkPosition)
	for index, link := range slices.Backward(links) {
		if violation.Cause == "" && !r.links.Contains(chain.LinkID{Key: key, Index: link.Index}) {
			violation = chain.Violation{Cause: chain.CauseSplitsMove, Link: &links[index]}
		}
	}
	if later := r.findKeptLaterLink(key); violation.Cause == "" && later != nil {
		violation = chain.Violation{Cause: chain.CauseBuiltUpon, Link: &later.link, MissingPath: later.path}
	}
	if violation.Cause != "" {
		violation.Path, violation.OtherPath = fileChain.Record.Path, r.partnerPaths[key]
		r.refuseFile(key, violation)
		return chain.FileUpdate{}, nil
	}
	for index := range links {
		links[index].IsVoid, links[index].RetractedBy = true, retract.User
	}
	update := chain.FileUpdate{File: fileChain.File, Record: fileChain.Record, Links: links}
	update.Record.Head, err = fileChain.GetPreviousLink(links[0])
	return update, err
}

func (r *retraction) refuseFile(key filekey.Key, violation chain.Violation) {
	violation.Path = cmp.Or(violation.Path, string(key))
	r.AddViolation(&chain.BranchPlan{Scope: r.scope.Name, Branch: r.scope.Trunk}, key, violation)
}

// findRetractViolation returns the zero Violation if links may be voided.
func findRetractViolation(retract chain.Retract, holder string, links []chain.Link, trunkPosition int) chain.Violation {
	if links[0].Index <= trunkPosition {
		return chain.Violation{Cause: chain.CauseOnTrunk, Link: &links[0]}
	}
	if holder != "" && holder != retract.User {
		return chain.Violation{Cause: chain.CauseHeld, Holder: holder}
	}
	for index, link := range links {
		if link.Author != retract.User && !retract.IsAdmin {
			return chain.Violation{Cause: chain.CauseNotAuthor, Link: &links[index]}
		}
	}
	return chain.Violation{}
}
