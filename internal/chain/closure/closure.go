package closure

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/overlay"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// Closure computes the lowest positions of a commit that meet a list of requirements and split no move. The push
// check, the preview and every plan use it, and differ only in selectIndex and RequiresOwners.
//
// It visits each link and each move once, and reads no link of a file that never moved.
type Closure struct {
	*overlay.Overlay
	Scope   chain.Scope
	parents []oid.ID
	// selectIndex returns the index of the live link that the commit is to have of file, which is at least minimum, or
	// OffChain if there is none. It may be called again with a higher minimum.
	selectIndex func(file *File, minimum int) (int, error)
	// RequiresOwners makes a recreated sidecar require its file. See requireRecreatedOwner.
	RequiresOwners bool

	// Files has each file that a requirement has named, and RaisedFiles those that got an index, in that order.
	Files       map[filekey.Key]*File
	RaisedFiles []*File
	// Unmet has the requirements for which selectIndex returned OffChain.
	Unmet []Requirement

	queue        []Requirement
	PassedMoves  map[*chain.Move]bool
	visitedVoids map[chain.LinkID]bool
}

// Requirement asks for a file at or above a link. Index 0 asks for any live link at or above the file's floor.
type Requirement struct {
	chain.LinkID
	// Origin is the key that was passed to RequireLink.
	Origin filekey.Key
	// Cause is the link whose move asks for this one. It is zero if RequireLink did.
	Cause chain.LinkID
	// IsRetracted means that cause is a void link which the commit leaves.
	IsRetracted bool
	// Sidecar is the recreated sidecar that asks for its file, or "".
	Sidecar filekey.Key
}

// File is one file of a closure.
type File struct {
	Chain *chain.FileChain
	// ParentLocations describes the closure's parents.
	chain.ParentLocations
	// Index is the result of selectIndex, or OffChain.
	Index int
	// Reason is the first requirement that gave the file an index.
	Reason Requirement
}

// New returns an empty closure for a child of parents, in which oid.Zero is the empty tree.
func New(
	state *overlay.Overlay, scope chain.Scope, parents []oid.ID, selectIndex func(file *File, minimum int) (int, error),
) *Closure {
	return &Closure{
		Overlay: state, Scope: scope, parents: parents, selectIndex: selectIndex,
		Files: map[filekey.Key]*File{}, PassedMoves: map[*chain.Move]bool{}, visitedVoids: map[chain.LinkID]bool{},
	}
}

// SelectMinimum is the selectIndex of a plan, which can give the commit any content.
func SelectMinimum(_ *File, minimum int) (int, error) { return minimum, nil }

// RequireLink raises a file to at least link, which is live or has index 0, and then all that this implies.
func (c *Closure) RequireLink(link chain.LinkID) error {
	return c.AddRequirement(Requirement{LinkID: link, Origin: link.Key})
}

// AddRequirement meets need and all requirements that it implies.
func (c *Closure) AddRequirement(need Requirement) error {
	for c.queue = append(c.queue, need); len(c.queue) > 0; {
		next := c.queue[0]
		c.queue = c.queue[1:]
		if err := c.meetRequirement(next); err != nil {
			return err
		}
	}
	return nil
}

// AddFile saves GetFile the reads of a file whose parents the caller has located.
func (c *Closure) AddFile(fileChain *chain.FileChain, parents chain.ParentLocations) *File {
	c.Files[fileChain.File.Key] = &File{Chain: fileChain, ParentLocations: parents, Index: chain.OffChain}
	return c.Files[fileChain.File.Key]
}

// GetFile returns the file with key, without giving it an index.
func (c *Closure) GetFile(key filekey.Key) (*File, error) {
	if file := c.Files[key]; file != nil {
		return file, nil
	}
	snapshots, err := c.ReadSnapshots(c.parents, key)
	if err != nil {
		return nil, err
	}
	fileChain, err := c.GetChain(c.Scope, key, snapshots...)
	if err != nil {
		return nil, err
	}
	parents, err := fileChain.LocateParents(snapshots)
	return c.AddFile(fileChain, parents), err
}

func (c *Closure) meetRequirement(need Requirement) error {
	file, err := c.GetFile(need.Key)
	if err != nil || file.Index >= max(need.Index, file.Floor) {
		return err
	}
	if isWaived, err := c.isWaived(file, need); err != nil || isWaived {
		return err
	}
	minimum := max(need.Index, file.Floor, file.Chain.Record.Head.BaseIndex)
	// A parent's position meets a move's requirement, even if a later void link puts the floor above it.
	if need.Cause.Index != 0 && !need.IsRetracted && need.Index <= file.Position {
		minimum = file.Position
	}
	index, err := c.selectIndex(file, minimum)
	if err != nil {
		return err
	}
	if index == chain.OffChain {
		c.Unmet = append(c.Unmet, need)
		return nil
	}
	previousIndex := file.Index
	if file.Index = index; previousIndex == chain.OffChain {
		file.Reason, c.RaisedFiles = need, append(c.RaisedFiles, file)
	}
	if err := c.requireRecreatedOwner(file, need.Origin); err != nil {
		return err
	}
	if index >= file.Floor {
		if err := c.leaveVoidLinks(file, need.Origin); err != nil {
			return err
		}
	}
	return c.passMoves(file, max(previousIndex, file.LowestFloor), need.Origin)
}

// isWaived reports whether the requirement of a move needs no action: every parent has passed its link, the link
// precedes the file's base link, or the trunk has the move's other link without it. Only an import or an earlier
// release splits a move on the trunk, and every branch must still be able to take the trunk's files.
func (c *Closure) isWaived(file *File, need Requirement) (bool, error) {
	if need.Cause.Index == 0 || need.IsRetracted {
		return false, nil
	}
	if need.Index <= max(file.LowestFloor, file.Chain.Record.Head.BaseIndex) {
		return true, nil
	}
	causePosition, err := c.Files[need.Cause.Key].Chain.GetCommitPosition(c.Scope.TrunkTip)
	if err != nil || causePosition < need.Cause.Index {
		return false, err
	}
	trunk, err := c.ReadSnapshot(c.Scope.TrunkTip, need.Key)
	if err != nil {
		return false, err
	}
	found, err := file.Chain.Locate(trunk)
	return found.Floor < need.Index, err
}

// passMoves requires the other links of each move that file passes on its way from the index after to file.index.
func (c *Closure) passMoves(file *File, after int, origin filekey.Key) error {
	if !file.Chain.Record.HasMoves {
		return nil
	}
	links, err := file.Chain.ListEdits(after, file.Index)
	if err != nil {
		return err
	}
	for _, link := range links {
		members, err := c.listUnvisitedMembers(file.Chain, link)
		if err != nil {
			return err
		}
		for _, member := range members {
			cause := chain.LinkID{Key: file.Chain.File.Key, Index: link.Index}
			c.queue = append(c.queue, Requirement{LinkID: member.LinkID, Origin: origin, Cause: cause})
		}
	}
	return nil
}

// listUnvisitedMembers returns the members of the move of link, the first time that it is called for that move.
func (c *Closure) listUnvisitedMembers(fileChain *chain.FileChain, link chain.Link) ([]chain.MoveMember, error) {
	move, err := c.ReadMoveAmong(c.findOpenChain, fileChain, link)
	if err != nil || move == nil || c.PassedMoves[move] {
		return nil, err
	}
	c.PassedMoves[move] = true
	return move.Members, nil
}

// leaveVoidLinks requires live content of each file in which a parent has a void link that is connected, through
// moves and adjacent void links, to one that file leaves. Otherwise a retracted asset would be lost or doubled.
func (c *Closure) leaveVoidLinks(file *File, origin filekey.Key) error {
	if !file.Chain.Record.HasMoves {
		return nil
	}
	for _, index := range file.VoidIndexes {
		cause := chain.LinkID{Key: file.Chain.File.Key, Index: index}
		for queue := []chain.LinkID{cause}; len(queue) > 0; queue = queue[1:] {
			connected, isAtVoid, err := c.visitVoidLink(queue[0])
			if err != nil {
				return err
			}
			if isAtVoid {
				need := Requirement{LinkID: chain.LinkID{Key: queue[0].Key}, Origin: origin, Cause: cause, IsRetracted: true}
				c.queue = append(c.queue, need)
			}
			queue = append(queue, connected...)
		}
	}
	return nil
}

// visitVoidLink returns the neighbors of id, and whether a parent is at that link. It returns
// nothing if id is no void link or was visited before.
func (c *Closure) visitVoidLink(id chain.LinkID) (connected []chain.LinkID, isAtVoid bool, err error) {
	if c.visitedVoids[id] {
		return nil, false, nil
	}
	c.visitedVoids[id] = true
	file, err := c.GetFile(id.Key)
	if err != nil || id.Index >= file.Chain.Record.LinkCount || id.Index <= file.Chain.Record.Head.BaseIndex {
		return nil, false, err
	}
	link, err := file.Chain.GetLink(id.Index)
	if err != nil || !link.IsVoid {
		return nil, false, err
	}
	if isAtVoid = slices.Contains(file.VoidIndexes, id.Index); isAtVoid {
		if connected, err = c.listOwnerVoidLinks(file, link); err != nil {
			return nil, false, err
		}
	}
	members, err := c.listUnvisitedMembers(file.Chain, link)
	connected = append(connected, chain.LinkID{Key: id.Key, Index: id.Index - 1}, chain.LinkID{Key: id.Key, Index: id.Index + 1})
	for _, member := range members {
		connected = append(connected, member.LinkID)
	}
	return connected, isAtVoid, err
}

// findOpenChain returns the chain of key, or nil if no requirement has named it.
func (c *Closure) findOpenChain(key filekey.Key) *chain.FileChain {
	if file := c.Files[key]; file != nil {
		return file.Chain
	}
	return nil
}
