package chain

import (
	"slices"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// closure computes the lowest positions of a commit that meet a list of requirements and split no move. The push
// check, the preview and every plan use it, and differ only in selectIndex and requiresOwners.
//
// It visits each link and each move once, and reads no link of a file that never moved.
type closure struct {
	*evaluation
	scope   Scope
	parents []oid.ID
	// selectIndex returns the index of the live link that the commit is to have of file, which is at least minimum, or
	// OffChain if there is none. It may be called again with a higher minimum.
	selectIndex func(file *closureFile, minimum int) (int, error)
	// requiresOwners makes a recreated sidecar require its file. See requireRecreatedOwner.
	requiresOwners bool

	// files has each file that a requirement has named, and raisedFiles those that got an index, in that order.
	files       map[filekey.Key]*closureFile
	raisedFiles []*closureFile
	// unmet has the requirements for which selectIndex returned OffChain.
	unmet []requirement

	queue        []requirement
	passedMoves  map[*Move]bool
	visitedVoids map[LinkID]bool
}

// requirement asks for a file at or above a link. Index 0 asks for any live link at or above the file's floor.
type requirement struct {
	LinkID
	// origin is the key that was passed to requireLink.
	origin filekey.Key
	// cause is the link whose move asks for this one. It is zero if requireLink did.
	cause LinkID
	// isRetracted means that cause is a void link which the commit leaves.
	isRetracted bool
	// sidecar is the recreated sidecar that asks for its file, or "".
	sidecar filekey.Key
}

// closureFile is one file of a closure.
type closureFile struct {
	chain *fileChain
	// parentLocations describes the closure's parents.
	parentLocations
	// index is the result of selectIndex, or OffChain.
	index int
	// reason is the first requirement that gave the file an index.
	reason requirement
}

// newClosure returns an empty closure for a child of parents, in which oid.Zero is the empty tree.
func (e *evaluation) newClosure(
	scope Scope, parents []oid.ID, selectIndex func(file *closureFile, minimum int) (int, error),
) *closure {
	return &closure{
		evaluation: e, scope: scope, parents: parents, selectIndex: selectIndex,
		files: map[filekey.Key]*closureFile{}, passedMoves: map[*Move]bool{}, visitedVoids: map[LinkID]bool{},
	}
}

// selectMinimum is the selectIndex of a plan, which can give the commit any content.
func selectMinimum(_ *closureFile, minimum int) (int, error) { return minimum, nil }

// requireLink raises a file to at least link, which is live or has index 0, and then all that this implies.
func (c *closure) requireLink(link LinkID) error {
	return c.addRequirement(requirement{LinkID: link, origin: link.Key})
}

// addRequirement meets need and all requirements that it implies.
func (c *closure) addRequirement(need requirement) error {
	for c.queue = append(c.queue, need); len(c.queue) > 0; {
		next := c.queue[0]
		c.queue = c.queue[1:]
		if err := c.meetRequirement(next); err != nil {
			return err
		}
	}
	return nil
}

// addFile saves getFile the reads of a file whose parents the caller has located.
func (c *closure) addFile(chain *fileChain, parents parentLocations) *closureFile {
	c.files[chain.file.Key] = &closureFile{chain: chain, parentLocations: parents, index: OffChain}
	return c.files[chain.file.Key]
}

// getFile returns the file with key, without giving it an index.
func (c *closure) getFile(key filekey.Key) (*closureFile, error) {
	if file := c.files[key]; file != nil {
		return file, nil
	}
	snapshots, err := c.readSnapshots(c.parents, key)
	if err != nil {
		return nil, err
	}
	chain, err := c.getChain(c.scope, key, snapshots...)
	if err != nil {
		return nil, err
	}
	parents, err := chain.locateParents(snapshots)
	return c.addFile(chain, parents), err
}

func (c *closure) meetRequirement(need requirement) error {
	file, err := c.getFile(need.Key)
	if err != nil || file.index >= max(need.Index, file.floor) {
		return err
	}
	if isWaived, err := c.isWaived(file, need); err != nil || isWaived {
		return err
	}
	minimum := max(need.Index, file.floor, file.chain.record.Head.BaseIndex)
	// A parent's position meets a move's requirement, even if a later void link puts the floor above it.
	if need.cause.Index != 0 && !need.isRetracted && need.Index <= file.position {
		minimum = file.position
	}
	index, err := c.selectIndex(file, minimum)
	if err != nil {
		return err
	}
	if index == OffChain {
		c.unmet = append(c.unmet, need)
		return nil
	}
	previousIndex := file.index
	if file.index = index; previousIndex == OffChain {
		file.reason, c.raisedFiles = need, append(c.raisedFiles, file)
	}
	if err := c.requireRecreatedOwner(file, need.origin); err != nil {
		return err
	}
	if index >= file.floor {
		if err := c.leaveVoidLinks(file, need.origin); err != nil {
			return err
		}
	}
	return c.passMoves(file, max(previousIndex, file.lowestFloor), need.origin)
}

// isWaived reports whether the requirement of a move needs no action: every parent has passed its link, the link
// precedes the file's base link, or the trunk has the move's other link without it. Only an import or an earlier
// release splits a move on the trunk, and every branch must still be able to take the trunk's files.
func (c *closure) isWaived(file *closureFile, need requirement) (bool, error) {
	if need.cause.Index == 0 || need.isRetracted {
		return false, nil
	}
	if need.Index <= max(file.lowestFloor, file.chain.record.Head.BaseIndex) {
		return true, nil
	}
	causePosition, err := c.files[need.cause.Key].chain.getCommitPosition(c.scope.TrunkTip)
	if err != nil || causePosition < need.cause.Index {
		return false, err
	}
	trunk, err := c.readSnapshot(c.scope.TrunkTip, need.Key)
	if err != nil {
		return false, err
	}
	found, err := file.chain.locate(trunk)
	return found.floor < need.Index, err
}

// passMoves requires the other links of each move that file passes on its way from the index after to file.index.
func (c *closure) passMoves(file *closureFile, after int, origin filekey.Key) error {
	if !file.chain.record.HasMoves {
		return nil
	}
	links, err := file.chain.listEdits(after, file.index)
	if err != nil {
		return err
	}
	for _, link := range links {
		members, err := c.listUnvisitedMembers(file.chain, link)
		if err != nil {
			return err
		}
		for _, member := range members {
			cause := LinkID{file.chain.file.Key, link.Index}
			c.queue = append(c.queue, requirement{LinkID: member.LinkID, origin: origin, cause: cause})
		}
	}
	return nil
}

// listUnvisitedMembers returns the members of the move of link, the first time that it is called for that move.
func (c *closure) listUnvisitedMembers(chain *fileChain, link Link) ([]MoveMember, error) {
	move, err := c.readMoveAmong(c.files, chain, link)
	if err != nil || move == nil || c.passedMoves[move] {
		return nil, err
	}
	c.passedMoves[move] = true
	return move.Members, nil
}

// leaveVoidLinks requires live content of each file in which a parent has a void link that is connected, through
// moves and adjacent void links, to one that file leaves. Otherwise a retracted asset would be lost or doubled.
func (c *closure) leaveVoidLinks(file *closureFile, origin filekey.Key) error {
	if !file.chain.record.HasMoves {
		return nil
	}
	for _, index := range file.voidIndexes {
		cause := LinkID{file.chain.file.Key, index}
		for queue := []LinkID{cause}; len(queue) > 0; queue = queue[1:] {
			connected, isAtVoid, err := c.visitVoidLink(queue[0])
			if err != nil {
				return err
			}
			if isAtVoid {
				need := requirement{LinkID: LinkID{Key: queue[0].Key}, origin: origin, cause: cause, isRetracted: true}
				c.queue = append(c.queue, need)
			}
			queue = append(queue, connected...)
		}
	}
	return nil
}

// visitVoidLink returns the neighbors of id, and whether a parent is at that link. It returns
// nothing if id is no void link or was visited before.
func (c *closure) visitVoidLink(id LinkID) (connected []LinkID, isAtVoid bool, err error) {
	if c.visitedVoids[id] {
		return nil, false, nil
	}
	c.visitedVoids[id] = true
	file, err := c.getFile(id.Key)
	if err != nil || id.Index >= file.chain.record.LinkCount || id.Index <= file.chain.record.Head.BaseIndex {
		return nil, false, err
	}
	link, err := file.chain.getLink(id.Index)
	if err != nil || !link.IsVoid {
		return nil, false, err
	}
	if isAtVoid = slices.Contains(file.voidIndexes, id.Index); isAtVoid {
		if connected, err = c.listOwnerVoidLinks(file, link); err != nil {
			return nil, false, err
		}
	}
	members, err := c.listUnvisitedMembers(file.chain, link)
	connected = append(connected, LinkID{id.Key, id.Index - 1}, LinkID{id.Key, id.Index + 1})
	for _, member := range members {
		connected = append(connected, member.LinkID)
	}
	return connected, isAtVoid, err
}
