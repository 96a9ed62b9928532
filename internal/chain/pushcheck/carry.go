package pushcheck

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/closure"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// pendingFile is a change whose outcome can depend on the other files of its step.
type pendingFile struct {
	chain   *chain.FileChain
	change  fileChange
	parents chain.ParentLocations
	// carriedIndex is the link that the change takes, or OffChain for an edit.
	carriedIndex int
	// isOnHead is set for an edit that lacks no link.
	isOnHead bool
	// isMoved is set if evidence connects an edit to another.
	isMoved bool
	// newPath is set for a would-be carry that is a second move. It is the file that continues this one.
	newPath string
	// discardedLink is set by markForeignMoveDiscards. It is a link of another path.
	discardedLink *chain.Link
}

func (f *pendingFile) isEdit() bool { return f.carriedIndex == chain.OffChain }

// classifyChange accepts a change that is unchanged, mergeable or a carry, if no move can affect that. It returns any
// other for checkPendingFiles. It classifies the file last, so a merge reads no blob of a file that it only takes.
func (e *Evaluation) classifyChange(step *step, fileChain *chain.FileChain, change fileChange) (*pendingFile, error) {
	// A delete can be the source of a second move, and the create of a deleted file its destination.
	isDeleteOrCreate := change.result.IsAbsent() || change.parents[0].IsAbsent() && fileChain.Record.Head.Content.IsZero()
	canBeMoved := fileChain.Record.HasMoves || !step.isMerge && isDeleteOrCreate
	// No parent is above the head, so a result there is unchanged or a carry without a new anchor.
	isAtHead, err := fileChain.ContainsHead(change.result)
	if err != nil || isAtHead && !canBeMoved {
		return nil, err
	}
	if !step.isNewCommit {
		change.parents = change.listSnapshots()
	}
	file := &pendingFile{chain: fileChain, change: change}
	if file.parents, err = fileChain.LocateParents(change.parents); err != nil {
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
		return nil, e.carryLink(fileChain, change.result, file.carriedIndex)
	}
}

// keepsUnlinkedContent reports whether a change is none, or keeps a parent's off-chain or void content where no
// parent has a live link to discard.
func (e *Evaluation) keepsUnlinkedContent(step *step, file *pendingFile) (bool, error) {
	change, keptCount, isKeptAtFloor := file.change, 0, false
	for index, parent := range change.parents {
		if parent.HasSameContent(change.result) {
			keptCount++
			isKeptAtFloor = isKeptAtFloor || file.parents.Locations[index].Floor == file.parents.Floor
		}
	}
	if file.parents.Position != chain.OffChain || !isKeptAtFloor {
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
func (e *Evaluation) findCarriedIndex(step *step, file *pendingFile) (int, error) {
	if !step.isMerge {
		return file.chain.FindLinkAbove(file.parents.Floor-1, file.change.result, oid.Zero)
	}
	position, err := file.chain.GetPosition(file.change.result)
	if err != nil || position != chain.OffChain && position >= file.parents.Floor {
		return position, err
	}
	return e.findForeignCarry(step, file)
}

// carryLink makes the commit an anchor of the link at index, unless its
// position is already that high.
func (e *Evaluation) carryLink(fileChain *chain.FileChain, at chain.Snapshot, index int) error {
	position, err := fileChain.GetPosition(at)
	if err != nil || position >= index {
		return err
	}
	fileChain.AddAnchor(index, at.Commit)
	e.Chains[fileChain.File] = fileChain
	e.plan.Anchors = append(e.plan.Anchors, chain.Anchor{File: fileChain.File, LinkIndex: index, Commit: at.Commit})
	e.addReuse(fileChain.File, at.Commit)
	e.notePushedFile(fileChain)
	return nil
}

// commitClosure is the closure of a commit that exists, so that each file can only be at a link with its content.
type commitClosure struct {
	*closure.Closure
	check  *Evaluation
	commit oid.ID
	// pending has the changes that are being checked.
	pending map[filekey.Key]*pendingFile
}

func (e *Evaluation) newCommitClosure(step *step, pending []*pendingFile) *commitClosure {
	parents := step.parents
	if !step.isNewCommit {
		parents = append(slices.Clip(parents), step.commit)
	}
	c := &commitClosure{check: e, commit: step.commit, pending: make(map[filekey.Key]*pendingFile, len(pending))}
	c.Closure = closure.New(e.Overlay, step.scope, parents, c.selectMatch)
	for _, file := range pending {
		c.pending[file.change.key] = file
		c.AddFile(file.chain, file.parents)
	}
	return c
}

func (c *commitClosure) selectMatch(file *closure.File, minimum int) (int, error) {
	switch pending, head := c.pending[file.Chain.File.Key], file.Chain.Record.Head; {
	case pending == nil || !pending.isEdit():
		at, err := c.readResult(file)
		if err != nil {
			return chain.OffChain, err
		}
		return file.Chain.FindLinkAbove(minimum-1, at, oid.Zero)
	case pending.isOnHead:
		return head.Index, nil
	default:
		// checkEdit refuses the edit as behind, so it passes no link.
		return max(file.LowestFloor, head.BaseIndex), nil
	}
}

func (c *commitClosure) readResult(file *closure.File) (chain.Snapshot, error) {
	if pending := c.pending[file.Chain.File.Key]; pending != nil {
		return pending.change.result, nil
	}
	return c.ReadSnapshot(c.commit, file.Chain.File.Key)
}

// anchorFiles places the commit at the links of the closure, except for the files that refusedKeys required.
// That includes paths which a squash leaves absent: a later merge could otherwise bring them back.
func (c *commitClosure) anchorFiles(refusedKeys map[filekey.Key]bool) error {
	for _, file := range c.RaisedFiles {
		pending := c.pending[file.Chain.File.Key]
		if pending != nil && pending.isEdit() || refusedKeys[file.Reason.Origin] {
			continue
		}
		at, err := c.readResult(file)
		if err != nil {
			return err
		}
		if err := c.check.carryLink(file.Chain, at, file.Index); err != nil {
			return err
		}
	}
	return nil
}

// checkClosure anchors the carries of step and all that they imply, and refuses those that split a move.
func (e *Evaluation) checkClosure(step *step) error {
	c := e.newCommitClosure(step, step.pending)
	for _, file := range step.pending {
		link := chain.LinkID{Key: file.change.key, Index: file.carriedIndex}
		if file.isEdit() {
			link.Index = file.chain.Record.Head.Index
			passesLinks := file.parents.LowestFloor < link.Index || step.isMerge && len(file.parents.VoidIndexes) > 0
			if !file.isOnHead || !passesLinks {
				continue
			}
		}
		if err := c.RequireLink(link); err != nil {
			return err
		}
	}
	// An import moves a trunk regardless, and a trunk must stay on its chain.
	if e.IsImport && step.branch.IsTrunk {
		return c.anchorFiles(nil)
	}
	refusedKeys := map[filekey.Key]bool{}
	for _, need := range c.Unmet {
		refusedKeys[need.Origin] = true
		if err := c.refuseSplitMove(step, need); err != nil {
			return err
		}
	}
	return c.anchorFiles(refusedKeys)
}

// refuseSplitMove refuses the changed file that is nearest to the unmet requirement need.
func (c *commitClosure) refuseSplitMove(step *step, need closure.Requirement) error {
	// The refused change of an earlier commit has no link, so it only seems to be missing.
	if c.check.RefusedFiles.Contains(chain.FileID{Scope: step.scope.Name, Key: need.Key}) {
		return nil
	}
	file := c.pending[need.Cause.Key]
	if file == nil {
		file = c.pending[need.Origin]
	}
	violation := findLockViolation(file.chain, c.check.Push.Pusher, false, false)
	if file.change.key == need.Cause.Key {
		link, err := file.chain.GetLink(need.Cause.Index)
		if err != nil {
			return err
		}
		violation.Link = &link
	}
	violation.Commit, violation.Path = step.commit, file.change.getPath()
	violation.MissingPath, violation.IsRetracted = c.Files[need.Key].Chain.Record.Path, need.IsRetracted
	c.check.AddViolation(step.branch, file.change.key, violation)
	return nil
}

// applyTrailers carries the links of revisions that have the commit's content. Only repeated links need this: content
// alone places a commit at any other. A trailer names a whole revision, so it skips a link that would split a move,
// or separate a recreated sidecar from its file.
func (e *Evaluation) applyTrailers(step *step, revisions []oid.ID) error {
	var applied sets.Ordered[oid.ID]
	tried := triedClosures{moves: map[*chain.Move]bool{}, floorKeys: map[filekey.Key]bool{}}
	for _, revision := range revisions {
		if revision.IsZero() || !applied.Add(revision) {
			continue
		}
		if _, isRecorded, err := e.Ledger.GetStanding(revision, step.scope.Name); err != nil {
			return err
		} else if !isRecorded {
			e.plan.UnknownTrailers = append(e.plan.UnknownTrailers, chain.Membership{Commit: revision, Scope: step.scope.Name})
		}
		keys, err := e.ListReusedKeys(step.scope.Name, revision)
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

func (e *Evaluation) applyTrailer(step *step, key filekey.Key, revision oid.ID, tried triedClosures) error {
	c := e.newCommitClosure(step, nil)
	c.RequiresOwners = true
	file, err := c.GetFile(key)
	if err != nil {
		return err
	}
	result, err := c.readResult(file)
	if err != nil {
		return err
	}
	index, err := file.Chain.FindLinkAbove(max(file.Position, file.Floor-1), result, revision)
	if err != nil || index == chain.OffChain {
		return err
	}
	link, err := file.Chain.GetLink(index)
	if err != nil {
		return err
	}
	if isNew, err := tried.addLink(c, file, link); err != nil || !isNew {
		return err
	}
	if err := c.RequireLink(chain.LinkID{Key: key, Index: index}); err != nil {
		return err
	}
	tried.addConnectedFloors(c, file)
	if len(c.Unmet) > 0 {
		return nil
	}
	return c.anchorFiles(nil)
}
