package chain

import (
	"cmp"
	"slices"

	"causal.example/causal/internal/chain/filekey"
)

// retraction is the set of links that one Retract voids.
type retraction struct {
	*evaluation
	scope Scope
	// links has the selected links and the other halves of their moves.
	links orderedSet[fileLink]
	// files has the keys of links, targets first, and firstIndexes their lowest links.
	files        orderedSet[filekey.Key]
	firstIndexes map[filekey.Key]int
	// partnerPaths has, for a file that is only the other half of a move, the path of the first half.
	partnerPaths map[filekey.Key]string
	// setMembers has one file of each visited set, or "" if the set has no live link.
	setMembers map[*linkSet]filekey.Key
	// moveGroups joins the files whose selected links are halves of one move.
	moveGroups keyGroups
	// trunkPositions caches locateTrunk.
	trunkPositions map[filekey.Key]int
	// redirectors caches findRedirectors.
	redirectors map[*revision]*linkSet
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
	for _, target := range retract.Targets {
		if err := run.selectLinks(target); err != nil {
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
		partnerPaths: map[filekey.Key]string{}, setMembers: map[*linkSet]filekey.Key{}, moveGroups: keyGroups{},
		trunkPositions: map[filekey.Key]int{}, redirectors: map[*revision]*linkSet{},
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
				r.addLink(fileLink{target.Key, index})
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

func (r *retraction) addLink(link fileLink) {
	r.links.add(link)
	if r.files.add(link.key) || link.index < r.firstIndexes[link.key] {
		r.firstIndexes[link.key] = link.index
	}
}

// addOtherHalves adds the destinations and the sources of a link.
func (r *retraction) addOtherHalves(voided fileLink) error {
	chain, link, err := r.readLink(r.scope.Name, voided)
	if err != nil {
		return err
	}
	sets, err := r.listOtherHalves(chain, link)
	if err != nil {
		return err
	}
	for _, set := range sets {
		if _, isVisited := r.setMembers[set]; !isVisited {
			if r.setMembers[set], err = r.addSet(set, chain); err != nil {
				return err
			}
		}
		if member := r.setMembers[set]; member != "" {
			r.moveGroups.joinGroups(voided.key, member)
		}
	}
	return nil
}

// addSet adds the live links of set as the other halves of a link of partner, and returns the file of one, or "".
func (r *retraction) addSet(set *linkSet, partner *fileChain) (member filekey.Key, err error) {
	for _, half := range set.links {
		chain, link, err := r.readLink(r.scope.Name, half)
		if err != nil {
			return "", err
		}
		if link.IsVoid || half.index < chain.record.Head.BaseIndex {
			continue
		}
		member = half.key
		r.moveGroups.joinGroups(member, partner.file.Key)
		if !r.links.contains(half) {
			r.partnerPaths[half.key] = partner.record.Path
			r.addLink(half)
		}
	}
	return member, nil
}

func (r *retraction) listOtherHalves(chain *fileChain, link Link) ([]*linkSet, error) {
	destinations, err := r.findDestinations(chain, link)
	if err != nil || link.Content.IsZero() {
		return []*linkSet{destinations}, err
	}
	sources, err := r.listSources(chain, link)
	if err != nil {
		return nil, err
	}
	sources = append(slices.Clip(sources), destinations)
	previous, err := chain.getPreviousLink(link)
	if err != nil || !previous.Content.IsZero() {
		return sources, err
	}
	redirectors, err := r.findRedirectors(chain, link)
	return append(sources, redirectors), err
}

// findRedirectors returns the edits by the revision of link that a delete follows
// directly. Without the files that the revision created, that delete would remove the asset.
func (r *retraction) findRedirectors(chain *fileChain, link Link) (*linkSet, error) {
	indexed, err := r.loadRevision(chain, link)
	if err != nil {
		return nil, err
	}
	if r.redirectors[indexed] == nil {
		edits, err := r.resolveLinks(&indexed.edited)
		if err != nil {
			return nil, err
		}
		if edits, err = selectMatches(edits, r.isRedirector); err != nil {
			return nil, err
		}
		r.redirectors[indexed] = &linkSet{links: edits}
	}
	return r.redirectors[indexed], nil
}

func (r *retraction) isRedirector(edit fileLink) (bool, error) {
	chain, err := r.getChain(r.scope, edit.key)
	if err != nil {
		return false, err
	}
	nextDelete, err := chain.findDeleteAbove(edit.index)
	if err != nil {
		return false, err
	}
	links, err := chain.listEdits(edit.index, nextDelete)
	if err != nil || len(links) != 1 {
		return false, err
	}
	destinations, err := r.findMatchingFiles(chain, links[0])
	return err == nil && len(destinations.links) == 0, err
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
	violation := findRetractViolation(retract, chain.record.Holder, links, trunkPosition)
	for index, link := range slices.Backward(links) {
		if violation.Cause == "" && !r.links.contains(fileLink{key, link.Index}) {
			violation = Violation{Cause: CauseSplitsMove, Link: &links[index]}
		}
	}
	if violation.Cause != "" {
		violation.Path, violation.OtherPath = chain.record.Path, r.partnerPaths[key]
		r.refuseFile(key, violation)
		return FileUpdate{}, nil
	}
	for index := range links {
		links[index].IsVoid = true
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
