package chain

import (
	"cmp"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// pendingCarry is a change that raises a file from floor to the link at index,
// and reaches or passes a delete on the way.
type pendingCarry struct {
	change       fileChange
	floor, index int
	// isByTrailer is set if a Causal-Carry trailer asks for the carry. The file
	// may then be unchanged, and if it is changed, it has a second pendingCarry.
	isByTrailer bool
}

// moveDefect is the reason why a pendingCarry is no carry. The zero value is none.
type moveDefect struct {
	// missingPath is a file that the commit needs and lacks.
	missingPath string
	// recreatedPath is a new file that continues the deleted one.
	recreatedPath string
}

// moveCheck decides the pending carries of one step. It visits each linkSet
// once, so its cost is linear in the size of the moves.
type moveCheck struct {
	*evaluation
	step *step
	// missingPaths memoizes findMissingFile. "" means that the commit has the set.
	missingPaths map[*linkSet]string
	// followedDeletes are the later deletes that excuse the commit from a file of a set.
	followedDeletes map[*linkSet][]followedDelete
	// createdByContent and createdByName index step.creations.
	createdByContent map[oid.ID]string
	createdByName    map[string]string
}

// followedDelete is a delete of a file that the commit lacks, with the sets that it needs in turn.
type followedDelete struct {
	link  fileLink
	needs []*linkSet
}

// checkCarries accepts the pending carries that leave no move half done, and
// checks the others as edits, which are behind.
func (e *evaluation) checkCarries(step *step) error {
	e.checkVoidMoves(step)
	if err := e.checkRevivals(step); err != nil {
		return err
	}
	// Content positions a file with or without a move, and the remaining checks rely on those positions.
	for _, carry := range step.carries {
		if !carry.change.result.getContent().IsZero() {
			if err := e.anchorLink(step, fileLink{carry.change.key, carry.index}); err != nil {
				return err
			}
		}
	}
	if err := e.checkTakenFiles(step); err != nil {
		return err
	}
	if len(step.carries)+len(step.landedDeletes) == 0 {
		return nil
	}
	check := newMoveCheck(e, step)
	for _, carry := range step.carries {
		if err := check.checkCarry(carry); err != nil {
			return err
		}
	}
	// A refused commit appends no link, so its destinations would only seem to be missing.
	if len(e.violations) > 0 {
		return nil
	}
	for _, landed := range step.landedDeletes {
		if err := check.checkLandedDelete(landed); err != nil {
			return err
		}
	}
	return nil
}

// noteLandedDelete queues a delete that a merge or fast-forward brings to a trunk. It
// was whole when it was accepted, but a retract may since have revived a destination
// that the branch lacks, and a carry of state format 1 was never checked.
func (e *evaluation) noteLandedDelete(step *step, chain *fileChain, change fileChange) error {
	oldTip, head := change.parents[0], chain.record.Head
	isLanding := step.branch.IsTrunk && step.spansUpdate && step.isMerge && !e.isImport
	canPassDelete := head.Content.IsZero() || head.Index > head.BaseIndex+1
	losesContent := !oldTip.getContent().IsZero() && !oldTip.hasSameContent(change.result)
	if !isLanding || !canPassDelete || !losesContent || head.IsBase() {
		return nil
	}
	if firstDelete, err := chain.findDeleteAbove(OffChain); err != nil || firstDelete == OffChain {
		return err
	}
	floor, err := chain.getPosition(oldTip)
	if err != nil {
		return err
	}
	index, err := chain.getPosition(change.result)
	if index > floor {
		step.landedDeletes = append(step.landedDeletes, pendingCarry{change: change, floor: floor, index: index})
	}
	return err
}

func (m *moveCheck) checkLandedDelete(landed pendingCarry) error {
	chain, link, err := m.readLink(m.step.scope.Name, fileLink{landed.change.key, landed.index})
	if err != nil {
		return err
	}
	needs, err := m.listNeeds(chain, landed.floor, landed.index)
	if err != nil {
		return err
	}
	missingPath, err := m.findMissingFile(needs)
	if err != nil {
		return err
	}
	if missingPath == "" {
		return m.anchorFollowedDeletes(needs)
	}
	m.addViolation(m.step.branch, landed.change.key, Violation{
		Cause: CauseLacksDestination, Commit: m.step.commit, Link: &link,
		Path: landed.change.getPath(), MissingPath: missingPath,
	})
	return nil
}

func newMoveCheck(e *evaluation, step *step) *moveCheck {
	check := &moveCheck{
		evaluation: e, step: step, missingPaths: map[*linkSet]string{}, followedDeletes: map[*linkSet][]followedDelete{},
		createdByContent: map[oid.ID]string{}, createdByName: map[string]string{},
	}
	for _, entry := range step.creations {
		check.createdByContent[entry.Blob] = entry.Path
		check.createdByName[getFileName(filekey.FromPath(entry.Path))] = entry.Path
	}
	return check
}

func (m *moveCheck) checkCarry(carry pendingCarry) error {
	chain, err := m.getChain(m.step.scope, carry.change.key)
	if err != nil {
		return err
	}
	isDelete := carry.change.result.getContent().IsZero()
	if isDelete {
		// A trailer, or the anchor of an earlier carry, may already have placed the commit there.
		position, err := chain.getPosition(carry.change.result)
		if err != nil || position >= carry.index {
			return err
		}
	}
	needs, err := m.listNeeds(chain, carry.floor, carry.index)
	if err != nil {
		return err
	}
	var defect moveDefect
	if defect.missingPath, err = m.findMissingFile(needs); err != nil {
		return err
	}
	if isDelete {
		if defect.recreatedPath, err = m.findRecreation(chain, carry); err != nil {
			return err
		}
	}
	if defect == (moveDefect{}) {
		return m.anchorDelete(followedDelete{fileLink{carry.change.key, carry.index}, needs})
	}
	if isDelete && carry.isByTrailer {
		return nil
	}
	carry.change.defect = defect
	return m.checkEdit(m.step, chain, carry.change, carry.floor)
}

// listNeeds returns the sets that a carry from floor to index needs: the
// destinations of each delete, and the files created with each link that it skips
// before a delete. Unreal moves an asset in one commit and deletes the redirector later.
func (e *evaluation) listNeeds(chain *fileChain, floor, index int) ([]*linkSet, error) {
	links, err := chain.listEdits(floor, index)
	if err != nil {
		return nil, err
	}
	for len(links) > 0 && !links[len(links)-1].Content.IsZero() {
		links = links[:len(links)-1]
	}
	needs := make([]*linkSet, len(links))
	for position, link := range links {
		findSet := e.findCreatedFiles
		if link.Content.IsZero() {
			findSet = e.findDestinations
		}
		if needs[position], err = findSet(chain, link); err != nil {
			return nil, err
		}
	}
	return needs, nil
}

// findMissingFile returns the path of a file in needs that the commit lacks, or "".
func (m *moveCheck) findMissingFile(needs []*linkSet) (string, error) {
	for _, set := range needs {
		if _, isChecked := m.missingPaths[set]; !isChecked {
			// Further moves lead only to later revisions, so this never returns to set.
			for _, needed := range set.links {
				missingPath, err := m.checkNeededLink(set, needed)
				if err != nil {
					return "", err
				}
				if m.missingPaths[set] = missingPath; missingPath != "" {
					break
				}
			}
		}
		if missingPath := m.missingPaths[set]; missingPath != "" {
			return missingPath, nil
		}
	}
	return "", nil
}

// checkNeededLink returns "" if the commit has the link, a later edit, or all that
// the file's next delete needs. Otherwise it returns the path of a missing file.
func (m *moveCheck) checkNeededLink(set *linkSet, needed fileLink) (string, error) {
	chain, link, err := m.readLink(m.step.scope.Name, needed)
	if err != nil || link.IsVoid || link.Index < chain.record.Head.BaseIndex {
		return "", err
	}
	at, err := m.readSnapshot(m.step.commit, needed.key)
	if err != nil {
		return "", err
	}
	position, err := chain.getPosition(at)
	if err != nil {
		return "", err
	}
	nextDelete, err := chain.findDeleteAbove(needed.index)
	if err != nil {
		return "", err
	}
	if isGone := nextDelete != OffChain && (at.getContent().IsZero() || position > nextDelete); !isGone {
		if position >= needed.index {
			return "", nil
		}
		return chain.record.Path, nil
	}
	needs, err := m.listNeeds(chain, needed.index, nextDelete)
	if err != nil {
		return "", err
	}
	m.followedDeletes[set] = append(m.followedDeletes[set], followedDelete{fileLink{needed.key, nextDelete}, needs})
	return m.findMissingFile(needs)
}

// findRecreation returns the path of a file that the commit creates in place of
// the one that it deletes, or "". Such a commit is a second move, not a carry.
func (m *moveCheck) findRecreation(chain *fileChain, carry pendingCarry) (string, error) {
	if len(m.step.creations) == 0 {
		return "", nil
	}
	link, err := chain.getLink(carry.index)
	if err != nil {
		return "", err
	}
	previous, err := chain.getPreviousLink(link)
	if err != nil {
		return "", err
	}
	deletedContent := carry.change.parents[0].getContent()
	recreatedPath := cmp.Or(
		m.createdByContent[deletedContent], m.createdByContent[previous.Content],
		m.createdByName[getFileName(chain.file.Key)],
	)
	// An editor rewrites an asset when it renames it. So any new file may be that
	// asset, without the skipped links, unless a trailer says otherwise.
	if recreatedPath == "" && !carry.isByTrailer && (deletedContent != previous.Content || !m.step.isMerge) {
		return m.step.creations[0].Path, nil
	}
	return recreatedPath, nil
}

// anchorDelete places the commit at an accepted link.
func (m *moveCheck) anchorDelete(accepted followedDelete) error {
	if err := m.anchorFollowedDeletes(accepted.needs); err != nil {
		return err
	}
	return m.anchorLink(m.step, accepted.link)
}

// anchorFollowedDeletes places the commit at the deletes that excused it from needs.
// Otherwise a later merge could bring back an intermediate path of a move beside its
// destination, and a retract could revive a file whose delete the trunk relies on.
func (m *moveCheck) anchorFollowedDeletes(needs []*linkSet) error {
	for _, set := range needs {
		followed := m.followedDeletes[set]
		delete(m.followedDeletes, set)
		for _, next := range followed {
			if err := m.anchorDelete(next); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *evaluation) anchorLink(step *step, link fileLink) error {
	chain, err := e.getChain(step.scope, link.key)
	if err != nil {
		return err
	}
	at, err := e.readSnapshot(step.commit, link.key)
	if err != nil {
		return err
	}
	return e.carryLink(chain, at, link.index)
}
