package chain

import (
	"cmp"
	"slices"

	"causal.example/causal/internal/git/filekey"
)

// retraction is the set of links that one Retract voids.
type retraction struct {
	*evaluation
	scope Scope
	// links has the selected links and the other halves of their moves.
	links orderedSet[LinkID]
	// files has the keys of links, targets first, and firstIndexes their lowest links.
	files        orderedSet[filekey.Key]
	firstIndexes map[filekey.Key]int
	// partnerPaths has, for a file that is only the other half of a move, the path of the first half.
	partnerPaths map[filekey.Key]string
	visitedMoves map[*Move]bool
	// isSelectable reports whether the request allows a link to be voided because it builds on a selected one.
	isSelectable func(filekey.Key, Link) bool
	// laterLinks has, by file, the other links of its group that build on a selected one.
	laterLinks map[filekey.Key][]keyedLink
	// moveGroups joins the files whose selected links are halves of one move.
	moveGroups disjointSets[filekey.Key]
	// trunkPositions caches locateTrunk.
	trunkPositions map[filekey.Key]int
}

// EvaluateRetract returns one update per file, with the new record and the voided
// links in ascending order, or a *Refusal. The targets come first, followed by
// the other halves of their moves: a retract voids both halves or neither. The
// result depends on the records of those files and on the tip of the scope's trunk.
func (r Rules) EvaluateRetract(retract Retract) ([]FileUpdate, error) {
	run, err := r.newRetraction(retract.Scope)
	if err != nil {
		return nil, err
	}
	isTargetGroup := map[filekey.Key]bool{}
	run.isSelectable = func(key filekey.Key, _ Link) bool { return isTargetGroup[filekey.GetGroupKey(key)] }
	for _, target := range retract.Targets {
		isTargetGroup[filekey.GetGroupKey(target.Key)] = true
		if err := run.selectGroupLinks(target); err != nil {
			return nil, err
		}
	}
	updates, err := run.voidSelectedLinks(retract)
	if err == nil && len(run.violations) > 0 {
		return nil, &Refusal{Violations: run.violations}
	}
	return updates, err
}

func (r Rules) newRetraction(scopeName string) (*retraction, error) {
	scope, err := r.getExistingScope(scopeName)
	return &retraction{
		evaluation: newEvaluation(r, Push{}), scope: scope, firstIndexes: map[filekey.Key]int{},
		partnerPaths: map[filekey.Key]string{}, visitedMoves: map[*Move]bool{},
		moveGroups: disjointSets[filekey.Key]{}, trunkPositions: map[filekey.Key]int{},
		laterLinks: map[filekey.Key][]keyedLink{},
	}, err
}

// voidSelectedLinks completes the moves among the selected links. It returns the
// update of each file that has no violation, and records the violations.
func (r *retraction) voidSelectedLinks(retract Retract) ([]FileUpdate, error) {
	for next := 0; next < len(r.links.values); next++ { //nolint:intrange // The loop appends to links.
		if err := r.addOtherHalves(r.links.values[next]); err != nil {
			return nil, err
		}
	}
	updates := make([]FileUpdate, 0, len(r.files.values))
	for _, key := range r.files.values {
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
func (r *retraction) selectLinks(target RetractTarget) error {
	chain, err := r.getChain(r.scope, target.Key)
	if err != nil {
		return err
	}
	var indexes []int
	for link := chain.record.Head; !link.IsBase(); {
		indexes = append(indexes, link.Index)
		if target.Revision.IsZero() || link.Revision == target.Revision {
			for _, index := range indexes {
				r.addLink(LinkID{target.Key, index})
			}
			return nil
		}
		if link, err = chain.getPreviousLink(link); err != nil {
			return err
		}
	}
	r.refuseFile(target.Key, Violation{Cause: CauseNoSuchLink, Path: chain.record.Path, Commit: target.Revision})
	return nil
}

func (r *retraction) addLink(link LinkID) {
	r.links.add(link)
	if r.files.add(link.Key) || link.Index < r.firstIndexes[link.Key] {
		r.firstIndexes[link.Key] = link.Index
	}
}

// addOtherHalves adds the other links of the move of voided, and the links of its group that depend on it.
func (r *retraction) addOtherHalves(voided LinkID) error {
	chain, link, err := r.readLink(r.scope.Name, voided)
	if err != nil {
		return err
	}
	partners, err := r.listDependentLinks(chain, link)
	if err != nil {
		return err
	}
	move, err := r.readMove(chain, link)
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
		partnerChain, err := r.getChain(r.scope, partner.Key)
		if err != nil {
			return err
		}
		// The file has been mergeable since, so that link no longer counts.
		if partner.Index < partnerChain.record.Head.BaseIndex {
			continue
		}
		r.moveGroups.joinSets(partner.Key, voided.Key)
		if !r.links.contains(partner) {
			r.partnerPaths[partner.Key] = chain.record.Path
			r.addLink(partner)
		}
	}
	return nil
}

// locateTrunk returns the chain of key, and the trunk's position in it.
func (r *retraction) locateTrunk(key filekey.Key) (*fileChain, int, error) {
	if position, isCached := r.trunkPositions[key]; isCached {
		chain, err := r.getChain(r.scope, key)
		return chain, position, err
	}
	trunk, err := r.readSnapshot(r.scope.TrunkTip, key)
	if err != nil {
		return nil, OffChain, err
	}
	chain, err := r.getChain(r.scope, key, trunk)
	if err != nil {
		return nil, OffChain, err
	}
	r.trunkPositions[key], err = chain.getPosition(trunk)
	return chain, r.trunkPositions[key], err
}

// voidLinks returns the update of one file, and records its violation if it has one.
func (r *retraction) voidLinks(key filekey.Key, retract Retract) (FileUpdate, error) {
	chain, trunkPosition, err := r.locateTrunk(key)
	if err != nil {
		return FileUpdate{}, err
	}
	links, err := chain.listEdits(r.firstIndexes[key]-1, chain.record.Head.Index)
	if err != nil {
		return FileUpdate{}, err
	}
	violation := findRetractViolation(retract, chain.holder, links, trunkPosition)
	for index, link := range slices.Backward(links) {
		if violation.Cause == "" && !r.links.contains(LinkID{key, link.Index}) {
			violation = Violation{Cause: CauseSplitsMove, Link: &links[index]}
		}
	}
	if later := r.findKeptLaterLink(key); violation.Cause == "" && later != nil {
		violation = Violation{Cause: CauseBuiltUpon, Link: later}
	}
	if violation.Cause != "" {
		violation.Path, violation.OtherPath = chain.record.Path, r.partnerPaths[key]
		r.refuseFile(key, violation)
		return FileUpdate{}, nil
	}
	for index := range links {
		links[index].IsVoid, links[index].RetractedBy = true, retract.User
	}
	update := FileUpdate{File: chain.file, Record: chain.record, Links: links}
	update.Record.Head, err = chain.getPreviousLink(links[0])
	return update, err
}

func (r *retraction) refuseFile(key filekey.Key, violation Violation) {
	violation.Path = cmp.Or(violation.Path, string(key))
	r.addViolation(&BranchPlan{Scope: r.scope.Name, Branch: r.scope.Trunk}, key, violation)
}

// findRetractViolation returns the zero Violation if links may be voided.
func findRetractViolation(retract Retract, holder string, links []Link, trunkPosition int) Violation {
	if links[0].Index <= trunkPosition {
		return Violation{Cause: CauseOnTrunk, Link: &links[0]}
	}
	if holder != "" && holder != retract.User {
		return Violation{Cause: CauseHeld, Holder: holder}
	}
	for index, link := range links {
		if link.Author != retract.User && !retract.IsAdmin {
			return Violation{Cause: CauseNotAuthor, Link: &links[index]}
		}
	}
	return Violation{}
}
