package chain

import (
	"cmp"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// CarryReason says why a carry includes a file.
type CarryReason string

// Reasons of a CarriedFile.
const (
	// ReasonRequested marks a file that the caller named.
	ReasonRequested CarryReason = "requested"
	// ReasonReferenced marks a Reference.
	ReasonReferenced CarryReason = "referenced"
	// ReasonDestination marks a path to which a carried file moved.
	ReasonDestination CarryReason = "destination"
	// ReasonSource marks a path from which a carried file moved.
	ReasonSource CarryReason = "source"
	// ReasonRetracted marks the other half of a retracted move that the commit has.
	ReasonRetracted CarryReason = "retracted"
	// ReasonSidecar marks a sidecar of a carried file, or the owner of a carried sidecar.
	ReasonSidecar CarryReason = "sidecar"
)

// Reference is a file that a carried file refers to. The carry takes it as Revision has it, unless it has a later link.
type Reference struct {
	Key      filekey.Key
	Revision oid.ID
	// RequestIndex is the index of a requested key that needs the file.
	RequestIndex int
}

// CarriedFile is one file of a carry, with the link to take.
type CarriedFile struct {
	File   FileID
	Path   string
	Link   Link
	Reason CarryReason
	// RequestIndex is the index of the first requested key that needs the file.
	RequestIndex int
	// Group is equal for the files that moves and sidecars connect, which are published or dropped together.
	Group int
	// KeepsContent reports that the commit has the content of Link already, as when a squash has hidden a revert.
	KeepsContent bool
	// ReplacesUnknown reports that the commit has an edit which is not a link, and which Link lacks.
	ReplacesUnknown bool
}

// CarryPlan is the result of PlanCarry.
type CarryPlan struct {
	Files []CarriedFile
	// MergeableReferences are the indexes of the references that have no chain, and are not carried.
	MergeableReferences []int
	// Conflicts has the paths of each asset that the carry would duplicate, or separate from its sidecar.
	Conflicts [][]string
}

// carryPlanner adds the requirements of a carry to a closure, and describes the result.
type carryPlanner struct {
	*closure
	commit oid.ID
	// origins has each key that the planner has required.
	origins map[filekey.Key]carryOrigin
	groups  disjointSets[filekey.Key]
	// mergeBases caches the merge bases of commit and a revision.
	mergeBases map[oid.ID][]oid.ID
}

type carryOrigin struct {
	reason       CarryReason
	requestIndex int
}

// PlanCarry returns what a child of commit must take to contain the heads of keys, to have references, and to split
// no move and no file from its sidecars. With a trailer for each link's revision, such a child is a carry. The
// result omits the files that commit already has.
func (r Rules) PlanCarry(
	scopeName string, commit oid.ID, keys []filekey.Key, references ...Reference,
) (CarryPlan, error) {
	scope, err := r.getExistingScope(scopeName)
	if err != nil {
		return CarryPlan{}, err
	}
	p := &carryPlanner{
		closure: newEvaluation(r, Push{}).newClosure(scope, []oid.ID{commit}, selectMinimum), commit: commit,
		origins: map[filekey.Key]carryOrigin{}, groups: disjointSets[filekey.Key]{}, mergeBases: map[oid.ID][]oid.ID{},
	}
	p.requiresOwners = true
	var plan CarryPlan
	for requestIndex, key := range keys {
		if err := p.requireGroupHeads(key, requestIndex); err != nil {
			return CarryPlan{}, err
		}
	}
	for index, reference := range references {
		origin := carryOrigin{ReasonReferenced, reference.RequestIndex}
		isUnmergeable, err := p.requireVersion(reference.Key, reference.Revision, origin)
		if err != nil {
			return CarryPlan{}, err
		}
		if !isUnmergeable {
			plan.MergeableReferences = append(plan.MergeableReferences, index)
		}
	}
	if plan.Files, err = p.listFilesWithGroups(); err != nil {
		return CarryPlan{}, err
	}
	if err := p.takeConflictsWhole(&plan); err != nil {
		return CarryPlan{}, err
	}
	p.numberGroups(plan)
	return plan, nil
}

// requireVersion raises an unmergeable file to its floor at revision, or to its head if revision is oid.Zero.
func (p *carryPlanner) requireVersion(
	key filekey.Key, revision oid.ID, origin carryOrigin,
) (isUnmergeable bool, err error) {
	versions, err := p.readSnapshots([]oid.ID{p.commit, revision}, key)
	if err != nil {
		return false, err
	}
	file, err := p.getFile(key)
	if err != nil {
		return false, err
	}
	isUnmergeable, err = file.chain.isUnmergeable(versions...)
	if err != nil || !isUnmergeable {
		return false, err
	}
	if isAhead, err := p.isAheadOfHead(file.chain, versions[0]); err != nil || isAhead {
		return true, err
	}
	index := file.chain.record.Head.Index
	if !revision.IsZero() {
		found, err := file.chain.locate(versions[1])
		if err != nil {
			return false, err
		}
		index = found.floor
	}
	if index <= file.position && len(file.voidIndexes) == 0 || index == OffChain {
		return true, nil
	}
	if _, isRequired := p.origins[key]; !isRequired {
		p.origins[key] = origin
	}
	return true, p.requireLink(LinkID{key, index})
}

// requireDestinationDeletes raises each destination of a move to its delete, if the revision taken for a required file
// that moves connect it to has that delete. The carry would otherwise add a file that neither its parent nor that revision has.
func (p *carryPlanner) requireDestinationDeletes() error {
	moveGroups := disjointSets[filekey.Key]{}
	p.joinMovedFiles(moveGroups)
	revisionsByGroup := map[filekey.Key]*orderedSet[oid.ID]{}
	for _, file := range p.raisedFiles {
		if _, isRequired := p.origins[file.chain.file.Key]; !isRequired {
			continue
		}
		link, err := file.chain.getLink(file.index)
		if err != nil {
			return err
		}
		root := moveGroups.findRoot(file.chain.file.Key)
		revisionsByGroup[root] = cmp.Or(revisionsByGroup[root], &orderedSet[oid.ID]{})
		revisionsByGroup[root].add(link.Revision)
	}
	// addRequirement appends to raisedFiles if a delete is the source of another move.
	for offset := 0; offset < len(p.raisedFiles); offset++ { //nolint:intrange // The slice grows in the loop.
		file := p.raisedFiles[offset]
		revisions := revisionsByGroup[moveGroups.findRoot(file.reason.origin)]
		if file.reason.cause.Index == 0 || file.reason.isRetracted || revisions == nil {
			continue
		}
		for _, revision := range revisions.values {
			if file.index >= file.chain.record.Head.Index {
				break
			}
			if err := p.requireDelete(file, revision); err != nil {
				return err
			}
		}
	}
	return nil
}

// requireDelete raises file to its position at revision, if it is absent there.
func (p *carryPlanner) requireDelete(file *closureFile, revision oid.ID) error {
	version, err := p.readSnapshot(revision, file.chain.file.Key)
	if err != nil || !version.isAbsent() {
		return err
	}
	position, err := file.chain.getPosition(version)
	if err != nil || position <= file.index {
		return err
	}
	return p.addRequirement(requirement{LinkID: LinkID{file.chain.file.Key, position}, origin: file.reason.origin})
}

// joinMovedFiles joins in groups the members of each move that the closure has passed.
func (p *carryPlanner) joinMovedFiles(groups disjointSets[filekey.Key]) {
	for move := range p.passedMoves {
		for _, member := range move.Members {
			groups.joinSets(member.Key, move.Members[0].Key)
		}
	}
}

// listFiles returns the files of the closure so far. It omits a file that was neither requested nor referenced and
// keeps its content, since the push check derives its position from the others.
func (p *carryPlanner) listFiles() ([]CarriedFile, error) {
	var files []CarriedFile
	for _, raised := range p.raisedFiles {
		file, err := p.describeFile(raised)
		if err != nil {
			return nil, err
		}
		ours, err := p.readSnapshot(p.commit, file.File.Key)
		if err != nil {
			return nil, err
		}
		file.KeepsContent = ours.hasSameContent(getLinkSnapshot(file.Link))
		if _, isRequired := p.origins[file.File.Key]; !isRequired && file.KeepsContent {
			continue
		}
		file.ReplacesUnknown, err = p.replacesUnknownEdit(raised, ours, file.Link)
		if err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	return files, nil
}

func (p *carryPlanner) describeFile(raised *closureFile) (CarriedFile, error) {
	link, err := raised.chain.getLink(raised.index)
	file := CarriedFile{
		File: raised.chain.file, Path: raised.chain.record.Path, Link: link,
		RequestIndex: p.origins[raised.reason.origin].requestIndex,
	}
	switch origin, isRequired := p.origins[file.File.Key]; {
	case isRequired:
		file.Reason = origin.reason
	case raised.reason.sidecar != "":
		file.Reason = ReasonSidecar
	case raised.reason.isRetracted:
		file.Reason = ReasonRetracted
	case link.Content.IsZero() || link.Move.IsSource():
		file.Reason = ReasonSource
	default:
		file.Reason = ReasonDestination
	}
	return file, err
}

// replacesUnknownEdit reports whether ours, the commit's version of file, was made while the file was mergeable: since
// the merge base with link, the commit got content that no link has, or went back to an earlier link.
func (p *carryPlanner) replacesUnknownEdit(file *closureFile, ours snapshot, link Link) (bool, error) {
	if p.commit.IsZero() || ours.getContent() == link.Content {
		return false, nil
	}
	indexes, err := file.chain.listIndexes(ours.getContent())
	if err != nil {
		return false, err
	}
	if p.mergeBases[link.Revision] == nil {
		p.mergeBases[link.Revision], err = p.History.FindMergeBases(p.commit, link.Revision)
		if err != nil {
			return false, err
		}
	}
	if len(p.mergeBases[link.Revision]) == 0 {
		return len(indexes) == 0 && !ours.getContent().IsZero(), nil
	}
	isExplained, err := containsMatch(p.mergeBases[link.Revision], func(mergeBase oid.ID) (bool, error) {
		common, err := p.readSnapshot(mergeBase, file.chain.file.Key)
		if err != nil || common.hasSameContent(ours) {
			return true, err
		}
		position, err := file.chain.getPosition(common)
		return len(indexes) > 0 && indexes[len(indexes)-1] >= position, err
	})
	return !isExplained, err
}

// numberGroups sets the Group of each file of plan, from 1 on.
func (p *carryPlanner) numberGroups(plan CarryPlan) {
	p.joinMovedFiles(p.groups)
	for _, file := range p.raisedFiles {
		if sidecar := file.reason.sidecar; sidecar != "" {
			p.groups.joinSets(sidecar, file.chain.file.Key)
		}
	}
	numbers := map[filekey.Key]int{}
	for index, file := range plan.Files {
		root := p.groups.findRoot(file.File.Key)
		if numbers[root] == 0 {
			numbers[root] = len(numbers) + 1
		}
		plan.Files[index].Group = numbers[root]
	}
}
