package chain

import (
	"slices"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// pendingFile is a change whose outcome can depend on the other files of its step.
type pendingFile struct {
	chain   *fileChain
	change  fileChange
	parents parentLocations
	// carriedIndex is the link that the change takes, or OffChain for an edit.
	carriedIndex int
	// isOnHead is set for an edit that lacks no link.
	isOnHead bool
	// isMoved is set if evidence connects an edit to another.
	isMoved bool
	// newPath is set for a would-be carry that is a second move. It is the file that continues this one.
	newPath string
	// discardedLink is set by markForeignMoveDiscards. It is a link of another path.
	discardedLink *Link
}

func (f *pendingFile) isEdit() bool { return f.carriedIndex == OffChain }

// classifyChange accepts a change that is unchanged, mergeable or a carry, if no move can affect that. It returns any
// other for checkPendingFiles. It classifies the file last, so a merge reads no blob of a file that it only takes.
func (e *evaluation) classifyChange(step *step, chain *fileChain, change fileChange) (*pendingFile, error) {
	// A delete can be the source of a second move, and the create of a deleted file its destination.
	isDeleteOrCreate := change.result.isAbsent() || change.parents[0].isAbsent() && chain.record.Head.Content.IsZero()
	canBeMoved := chain.record.HasMoves || !step.isMerge && isDeleteOrCreate
	// No parent is above the head, so a result there is unchanged or a carry without a new anchor.
	isAtHead, err := chain.containsHead(change.result)
	if err != nil || isAtHead && !canBeMoved {
		return nil, err
	}
	if !step.isNewCommit {
		change.parents = change.listSnapshots()
	}
	file := &pendingFile{chain: chain, change: change}
	if file.parents, err = chain.locateParents(change.parents); err != nil {
		return nil, err
	}
	if isKept, err := e.keepsUnlinkedContent(step, file); err != nil || isKept {
		return nil, err
	}
	if file.carriedIndex, err = e.findCarriedIndex(step, file); err != nil {
		return nil, err
	}
	switch {
	case file.isEdit():
		return e.classifyEdit(step, file)
	case canBeMoved:
		return file, nil
	default:
		return nil, e.carryLink(chain, change.result, file.carriedIndex)
	}
}

// keepsUnlinkedContent reports whether a change is none, or keeps a parent's off-chain or void content where no
// parent has a live link to discard.
func (e *evaluation) keepsUnlinkedContent(step *step, file *pendingFile) (bool, error) {
	change, keptCount, isKeptAtFloor := file.change, 0, false
	for index, parent := range change.parents {
		if parent.hasSameContent(change.result) {
			keptCount++
			isKeptAtFloor = isKeptAtFloor || file.parents.locations[index].floor == file.parents.floor
		}
	}
	if file.parents.position != OffChain || !isKeptAtFloor {
		return keptCount == len(change.parents), nil
	}
	if !step.isMerge {
		return true, nil
	}
	if isUnsafe, err := file.isUnsafeVoidMerge(); err != nil || isUnsafe {
		return false, err
	}
	isExternal, err := e.takesExternalContent(step, file.chain, change)
	return !isExternal, err
}

// findCarriedIndex returns the link at or above the floor that a change takes, or OffChain.
func (e *evaluation) findCarriedIndex(step *step, file *pendingFile) (int, error) {
	if !step.isMerge {
		return file.chain.findLinkAbove(file.parents.floor-1, file.change.result, oid.Zero)
	}
	position, err := file.chain.getPosition(file.change.result)
	if err != nil || position != OffChain && position >= file.parents.floor {
		return position, err
	}
	return e.findForeignCarry(step, file)
}

// carryLink makes the commit an anchor of the link at index, unless its
// position is already that high.
func (e *evaluation) carryLink(chain *fileChain, at snapshot, index int) error {
	position, err := chain.getPosition(at)
	if err != nil || position >= index {
		return err
	}
	chain.addAnchor(index, at.commit)
	e.chains[chain.file] = chain
	e.plan.Anchors = append(e.plan.Anchors, Anchor{chain.file, index, at.commit})
	e.addReuse(chain.file, at.commit)
	e.notePushedFile(chain)
	return nil
}

// commitClosure is the closure of a commit that exists, so that each file can only be at a link with its content.
type commitClosure struct {
	*closure
	commit oid.ID
	// pending has the changes that are being checked.
	pending map[filekey.Key]*pendingFile
}

func (e *evaluation) newCommitClosure(step *step, pending []*pendingFile) *commitClosure {
	parents := step.parents
	if !step.isNewCommit {
		parents = append(slices.Clip(parents), step.commit)
	}
	c := &commitClosure{commit: step.commit, pending: make(map[filekey.Key]*pendingFile, len(pending))}
	c.closure = e.newClosure(step.scope, parents, c.selectMatch)
	for _, file := range pending {
		c.pending[file.change.key] = file
		c.addFile(file.chain, file.parents)
	}
	return c
}

func (c *commitClosure) selectMatch(file *closureFile, minimum int) (int, error) {
	switch pending, head := c.pending[file.chain.file.Key], file.chain.record.Head; {
	case pending == nil || !pending.isEdit():
		at, err := c.readResult(file)
		if err != nil {
			return OffChain, err
		}
		return file.chain.findLinkAbove(minimum-1, at, oid.Zero)
	case pending.isOnHead:
		return head.Index, nil
	default:
		// checkEdit refuses the edit as behind, so it passes no link.
		return max(file.lowestFloor, head.BaseIndex), nil
	}
}

func (c *commitClosure) readResult(file *closureFile) (snapshot, error) {
	if pending := c.pending[file.chain.file.Key]; pending != nil {
		return pending.change.result, nil
	}
	return c.readSnapshot(c.commit, file.chain.file.Key)
}

// anchorFiles places the commit at the links of the closure, except for the files that refusedKeys required.
// That includes paths which a squash leaves absent: a later merge could otherwise bring them back.
func (c *commitClosure) anchorFiles(refusedKeys map[filekey.Key]bool) error {
	for _, file := range c.raisedFiles {
		pending := c.pending[file.chain.file.Key]
		if pending != nil && pending.isEdit() || refusedKeys[file.reason.origin] {
			continue
		}
		at, err := c.readResult(file)
		if err != nil {
			return err
		}
		if err := c.carryLink(file.chain, at, file.index); err != nil {
			return err
		}
	}
	return nil
}

// checkClosure anchors the carries of step and all that they imply, and refuses those that split a move.
func (e *evaluation) checkClosure(step *step) error {
	c := e.newCommitClosure(step, step.pending)
	for _, file := range step.pending {
		link := LinkID{file.change.key, file.carriedIndex}
		if file.isEdit() {
			link.Index = file.chain.record.Head.Index
			passesLinks := file.parents.lowestFloor < link.Index || step.isMerge && len(file.parents.voidIndexes) > 0
			if !file.isOnHead || !passesLinks {
				continue
			}
		}
		if err := c.requireLink(link); err != nil {
			return err
		}
	}
	// An import moves a trunk regardless, and a trunk must stay on its chain.
	if e.isImport && step.branch.IsTrunk {
		return c.anchorFiles(nil)
	}
	refusedKeys := map[filekey.Key]bool{}
	for _, need := range c.unmet {
		refusedKeys[need.origin] = true
		if err := c.refuseSplitMove(step, need); err != nil {
			return err
		}
	}
	return c.anchorFiles(refusedKeys)
}

// refuseSplitMove refuses the changed file that is nearest to the unmet requirement need.
func (c *commitClosure) refuseSplitMove(step *step, need requirement) error {
	// The refused change of an earlier commit has no link, so it only seems to be missing.
	if c.refusedFiles.contains(FileID{step.scope.Name, need.Key}) {
		return nil
	}
	file := c.pending[need.cause.Key]
	if file == nil {
		file = c.pending[need.origin]
	}
	violation := findLockViolation(file.chain, c.push.Pusher, false, false)
	if file.change.key == need.cause.Key {
		link, err := file.chain.getLink(need.cause.Index)
		if err != nil {
			return err
		}
		violation.Link = &link
	}
	violation.Commit, violation.Path = step.commit, file.change.getPath()
	violation.MissingPath, violation.IsRetracted = c.files[need.Key].chain.record.Path, need.isRetracted
	c.addViolation(step.branch, file.change.key, violation)
	return nil
}

// applyTrailers carries the links of revisions that have the commit's content. Only repeated links need this: content
// alone places a commit at any other. A trailer names a whole revision, so it skips a link that would split a move,
// or separate a recreated sidecar from its file.
func (e *evaluation) applyTrailers(step *step, revisions []oid.ID) error {
	var applied orderedSet[oid.ID]
	tried := triedClosures{moves: map[*Move]bool{}, floorKeys: map[filekey.Key]bool{}}
	for _, revision := range revisions {
		if revision.IsZero() || !applied.add(revision) {
			continue
		}
		if _, isRecorded, err := e.Ledger.GetStanding(revision, step.scope.Name); err != nil {
			return err
		} else if !isRecorded {
			e.plan.UnknownTrailers = append(e.plan.UnknownTrailers, Membership{Commit: revision, Scope: step.scope.Name})
		}
		keys, err := e.listReusedKeys(step.scope.Name, revision)
		if err != nil {
			return err
		}
		for _, key := range keys {
			if err := e.applyTrailer(step, key, revision, tried); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *evaluation) applyTrailer(step *step, key filekey.Key, revision oid.ID, tried triedClosures) error {
	c := e.newCommitClosure(step, nil)
	c.requiresOwners = true
	file, err := c.getFile(key)
	if err != nil {
		return err
	}
	result, err := c.readResult(file)
	if err != nil {
		return err
	}
	index, err := file.chain.findLinkAbove(max(file.position, file.floor-1), result, revision)
	if err != nil || index == OffChain {
		return err
	}
	link, err := file.chain.getLink(index)
	if err != nil {
		return err
	}
	if isNew, err := tried.addLink(c, file, link); err != nil || !isNew {
		return err
	}
	if err := c.requireLink(LinkID{key, index}); err != nil {
		return err
	}
	tried.addConnectedFloors(c, file)
	if len(c.unmet) > 0 {
		return nil
	}
	return c.anchorFiles(nil)
}
