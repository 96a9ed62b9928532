package chain

import (
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// CarryReason says why a carry includes a file.
type CarryReason string

// Reasons of a CarriedFile.
const (
	// ReasonRequested marks a file that the caller named.
	ReasonRequested CarryReason = "requested"
	// ReasonDestination marks a destination of a carried delete.
	ReasonDestination CarryReason = "destination"
	// ReasonSource marks the delete or redirector that completes a move to a carried file.
	ReasonSource CarryReason = "source"
	// ReasonCreated marks a file that was created with a carried or skipped link.
	ReasonCreated CarryReason = "created"
	// ReasonRetracted marks the other half of a retracted move that the commit has.
	ReasonRetracted CarryReason = "retracted"
	// ReasonSidecar marks the sidecar of a carried file.
	ReasonSidecar CarryReason = "sidecar"
)

// CarriedFile is one file of a carry, with the link to take.
type CarriedFile struct {
	File   FileID
	Path   string
	Link   Link
	Reason CarryReason
	// RequestIndex is the index of the first requested key that needs the file.
	RequestIndex int
	// ReplacesUnknown reports that the commit has content which no link ever had.
	ReplacesUnknown bool
}

// CarryPlan is the result of PlanCarry.
type CarryPlan struct {
	Files []CarriedFile
	// MergeableFiles come along without a chain. The Link of each is that of the file that it comes with.
	MergeableFiles []CarriedFile
}

// carryPlanner computes the closure of a carry. It expands each link and each linkSet once.
type carryPlanner struct {
	*evaluation
	scope  Scope
	commit oid.ID
	// queue has the links that are still to be expanded.
	queue        []carryNeed
	expandedSets map[*linkSet]bool
	// passedIndexes has, for a path that the commit lacks, the link that moved a carried file
	// away from it. An earlier move to that path must not create it beside that file.
	passedIndexes map[filekey.Key]int
	// requestedRevisions has the revision of each requested file's head, by request index.
	requestedRevisions []oid.ID
	// files has the highest link so far of each key in keys.
	files             map[filekey.Key]CarriedFile
	keys              []filekey.Key
	expandedRevisions orderedSet[oid.ID]
	// edits has one entry for each of expandedRevisions.
	edits []carriedEdit
	// copies is nil until enqueueRetractedCopies has run.
	copies *copySearch
}

type carryNeed struct {
	link         fileLink
	reason       CarryReason
	requestIndex int
}

// PlanCarry returns what a child of commit must take to contain the heads of
// keys, to leave no move half done, and to have the files that those edits may
// refer to. With a trailer for each link's revision, such a child is a carry. The
// result omits the files that commit already has.
func (r Rules) PlanCarry(scopeName string, commit oid.ID, keys []filekey.Key) (CarryPlan, error) {
	scope, err := r.getExistingScope(scopeName)
	if err != nil {
		return CarryPlan{}, err
	}
	planner := &carryPlanner{
		evaluation: newEvaluation(r, Push{}), scope: scope, commit: commit,
		expandedSets: map[*linkSet]bool{}, files: map[filekey.Key]CarriedFile{},
		passedIndexes: map[filekey.Key]int{}, requestedRevisions: make([]oid.ID, len(keys)),
	}
	for requestIndex, key := range keys {
		planner.queue = append(planner.queue, carryNeed{fileLink{key: key}, ReasonRequested, requestIndex})
	}
	for ; len(planner.queue) > 0; planner.queue = planner.queue[1:] {
		if err := planner.addFile(planner.queue[0]); err != nil {
			return CarryPlan{}, err
		}
	}
	files := make([]CarriedFile, len(planner.keys))
	for index, key := range planner.keys {
		files[index] = planner.files[key]
		files[index].ReplacesUnknown, err = planner.hasUnknownContent(key)
		if err != nil {
			return CarryPlan{}, err
		}
	}
	mergeableFiles, err := planner.listMergeableFiles(files)
	return CarryPlan{files, mergeableFiles}, err
}

func (p *carryPlanner) addFile(need carryNeed) error {
	at, err := p.readSnapshot(p.commit, need.link.key)
	if err != nil {
		return err
	}
	chain, err := p.getChain(p.scope, need.link.key, at)
	if err != nil {
		return err
	}
	if isUnmergeable, err := chain.isUnmergeable(at); err != nil || !isUnmergeable {
		return err
	}
	position, err := chain.getPosition(at)
	if err != nil {
		return err
	}
	if need.reason == ReasonRequested {
		p.requestedRevisions[need.requestIndex] = chain.record.Head.Revision
	}
	isRetracted, err := p.enqueueRetractedHalves(chain, at, position, need.requestIndex)
	if err != nil || (need.reason == ReasonRetracted && !isRetracted) {
		return err
	}
	planned, isPlanned := p.files[need.link.key]
	if isPlanned {
		position = planned.Link.Index
	}
	if need.reason == ReasonSource && at.getContent().IsZero() && !isPlanned {
		// The commit has nothing to delete here, but may have the file at an earlier path.
		p.passedIndexes[need.link.key] = max(p.passedIndexes[need.link.key], need.link.index)
		return visitEdits(chain, position, need.link.index, need, p.enqueueSources)
	}
	index, err := p.chooseLink(chain, at, position, need)
	if err != nil {
		return err
	}
	if index > position {
		index = max(index, p.passedIndexes[need.link.key])
		if err := p.setLink(chain, index, need); err != nil {
			return err
		}
		if err := visitEdits(chain, position, index, need, p.expandLink); err != nil {
			return err
		}
		if at.getContent().IsZero() && !p.files[need.link.key].Link.Content.IsZero() {
			if err := p.enqueueRetractedCopies(fileLink{need.link.key, index}, need.requestIndex); err != nil {
				return err
			}
		}
	}
	if need.reason != ReasonDestination && need.reason != ReasonCreated {
		return nil
	}
	// The rule follows a needed file to its destinations even if the commit is past its delete.
	nextDelete, err := chain.findDeleteAbove(need.link.index)
	if err != nil || nextDelete > position {
		return err
	}
	return visitEdits(chain, need.link.index, nextDelete, need, p.expandLink)
}

func (p *carryPlanner) setLink(chain *fileChain, index int, need carryNeed) (err error) {
	file, isPlanned := p.files[need.link.key]
	if !isPlanned {
		file = CarriedFile{
			File: chain.file, Path: chain.record.Path, Reason: need.reason, RequestIndex: need.requestIndex,
		}
		p.keys = append(p.keys, need.link.key)
	}
	file.Link, err = chain.getLink(index)
	if err != nil {
		return err
	}
	p.files[need.link.key] = file
	return p.enqueueSidecar(file)
}

// visitEdits calls visit for each link of chain.listEdits(after, last).
func visitEdits(chain *fileChain, after, last int, need carryNeed, visit func(*fileChain, Link, int) error) error {
	links, err := chain.listEdits(after, last)
	if err != nil {
		return err
	}
	for _, link := range links {
		if err := visit(chain, link, need.requestIndex); err != nil {
			return err
		}
	}
	return nil
}

// chooseLink returns the index of the link that satisfies need, or OffChain if
// position does. A companion comes as its branch or the trunk last had it, so that
// the carry neither revives a replaced version nor publishes a third branch's work.
func (p *carryPlanner) chooseLink(chain *fileChain, at snapshot, position int, need carryNeed) (int, error) {
	head := chain.record.Head
	if need.reason == ReasonRetracted {
		return p.chooseRetractedHalf(chain, at, need)
	}
	if need.reason == ReasonRequested || (need.reason == ReasonSidecar && need.link.index == head.Index) {
		return head.Index, nil
	}
	needed, err := chain.getLink(need.link.index)
	if err != nil || needed.IsVoid || needed.Index <= max(position, head.BaseIndex) {
		return OffChain, err
	}
	if need.reason == ReasonSource {
		return needed.Index, nil
	}
	trunk, err := p.readSnapshot(p.scope.TrunkTip, chain.file.Key, at)
	if err != nil {
		return OffChain, err
	}
	trunkPosition, err := chain.getPosition(trunk)
	if err != nil || trunkPosition >= needed.Index {
		return trunkPosition, err
	}
	laterLinks, err := chain.listEdits(needed.Index, head.Index)
	for _, link := range laterLinks {
		if link.Branch != needed.Branch {
			break
		}
		needed = link
	}
	return needed.Index, err
}

func (p *carryPlanner) expandLink(chain *fileChain, link Link, requestIndex int) error {
	if p.expandedRevisions.add(link.Revision) {
		p.edits = append(p.edits, carriedEdit{link, chain.file.Key})
	}
	if link.Content.IsZero() {
		destinations, err := p.findDestinations(chain, link)
		if err != nil {
			return err
		}
		p.enqueueSet(destinations, ReasonDestination, requestIndex)
		return nil
	}
	if err := p.enqueueSources(chain, link, requestIndex); err != nil {
		return err
	}
	created, err := p.findCreatedFiles(chain, link)
	if err == nil {
		p.enqueueSet(created, ReasonCreated, requestIndex)
	}
	return err
}

func (p *carryPlanner) enqueueSources(chain *fileChain, link Link, requestIndex int) error {
	if link.Content.IsZero() {
		return nil
	}
	sources, err := p.listSources(chain, link)
	for _, set := range sources {
		p.enqueueSet(set, ReasonSource, requestIndex)
	}
	return err
}

func (p *carryPlanner) enqueueSet(set *linkSet, reason CarryReason, requestIndex int) {
	if p.expandedSets[set] {
		return
	}
	p.expandedSets[set] = true
	for _, link := range set.links {
		p.queue = append(p.queue, carryNeed{link, reason, requestIndex})
	}
}
