package plans

import (
	"cmp"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/closure"
	"causal.example/causal/internal/chain/overlay"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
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
	File   chain.FileID
	Path   string
	Link   chain.Link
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
	*closure.Closure
	commit oid.ID
	// origins has each key that the planner has required.
	origins map[filekey.Key]carryOrigin
	groups  sets.Disjoint[filekey.Key]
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
func PlanCarry(
	rules chain.Rules, scopeName string, commit oid.ID, keys []filekey.Key, references ...Reference,
) (CarryPlan, error) {
	scope, err := rules.GetExistingScope(scopeName)
	if err != nil {
		return CarryPlan{}, err
	}
	p := &carryPlanner{
		Closure: closure.New(overlay.New(rules), scope, []oid.ID{commit}, closure.SelectMinimum), commit: commit,
		origins: map[filekey.Key]carryOrigin{}, groups: sets.Disjoint[filekey.Key]{}, mergeBases: map[oid.ID][]oid.ID{},
	}
	p.RequiresOwners = true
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
	versions, err := p.ReadSnapshots([]oid.ID{p.commit, revision}, key)
	if err != nil {
		return false, err
	}
	file, err := p.GetFile(key)
	if err != nil {
		return false, err
	}
	isUnmergeable, err = file.Chain.IsUnmergeable(versions...)
	if err != nil || !isUnmergeable {
		return false, err
	}
	if isAhead, err := p.IsAheadOfHead(file.Chain, versions[0]); err != nil || isAhead {
		return true, err
	}
	index := file.Chain.Record.Head.Index
	if !revision.IsZero() {
		found, err := file.Chain.Locate(versions[1])
		if err != nil {
			return false, err
		}
		index = found.Floor
	}
	if index <= file.Position && len(file.VoidIndexes) == 0 || index == chain.OffChain {
		return true, nil
	}
	if _, isRequired := p.origins[key]; !isRequired {
		p.origins[key] = origin
	}
	return true, p.RequireLink(chain.LinkID{Key: key, Index: index})
}

// requireDestinationDeletes raises each destination of a move to its delete, if the revision taken for a required file
// that moves connect it to has that delete. The carry would otherwise add a file that neither its parent nor that revision has.
func (p *carryPlanner) requireDestinationDeletes() error {
	moveGroups := sets.Disjoint[filekey.Key]{}
	p.joinMovedFiles(moveGroups)
	revisionsByGroup := map[filekey.Key]*sets.Ordered[oid.ID]{}
	for _, file := range p.RaisedFiles {
		if _, isRequired := p.origins[file.Chain.File.Key]; !isRequired {
			continue
		}
		link, err := file.Chain.GetLink(file.Index)
		if err != nil {
			return err
		}
		root := moveGroups.FindRoot(file.Chain.File.Key)
		revisionsByGroup[root] = cmp.Or(revisionsByGroup[root], &sets.Ordered[oid.ID]{})
		revisionsByGroup[root].Add(link.Revision)
	}
	// AddRequirement appends to RaisedFiles if a delete is the source of another move.
	for offset := 0; offset < len(p.RaisedFiles); offset++ { //nolint:intrange // The slice grows in the loop.
		file := p.RaisedFiles[offset]
		revisions := revisionsByGroup[moveGroups.FindRoot(file.Reason.Origin)]
		if file.Reason.Cause.Index == 0 || file.Reason.IsRetracted || revisions == nil {
			continue
		}
		for _, revision := range revisions.Values {
			if file.Index >= file.Chain.Record.Head.Index {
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
func (p *carryPlanner) requireDelete(file *closure.File, revision oid.ID) error {
	version, err := p.ReadSnapshot(revision, file.Chain.File.Key)
	if err != nil || !version.IsAbsent() {
		return err
	}
	position, err := file.Chain.GetPosition(version)
	if err != nil || position <= file.Index {
		return err
	}
	return p.AddRequirement(closure.Requirement{LinkID: chain.LinkID{Key: file.Chain.File.Key, Index: position}, Origin: file.Reason.Origin})
}

// joinMovedFiles joins in groups the members of each move that the closure has passed.
func (p *carryPlanner) joinMovedFiles(groups sets.Disjoint[filekey.Key]) {
	for move := range p.PassedMoves {
		for _, member := range move.Members {
			groups.JoinSets(member.Key, move.Members[0].Key)
		}
	}
}

// listFiles returns the files of the closure so far. It omits a file that was neither requested nor referenced and
// keeps its content, since the push check derives its position from the others.
func (p *carryPlanner) listFiles() ([]CarriedFile, error) {
	var files []CarriedFile
	for _, raised := range p.RaisedFiles {
		file, err := p.describeFile(raised)
		if err != nil {
			return nil, err
		}
		ours, err := p.ReadSnapshot(p.commit, file.File.Key)
		if err != nil {
			return nil, err
		}
		file.KeepsContent = ours.HasSameContent(chain.GetLinkSnapshot(file.Link))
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

func (p *carryPlanner) describeFile(raised *closure.File) (CarriedFile, error) {
	link, err := raised.Chain.GetLink(raised.Index)
	file := CarriedFile{
		File: raised.Chain.File, Path: raised.Chain.Record.Path, Link: link,
		RequestIndex: p.origins[raised.Reason.Origin].requestIndex,
	}
	switch origin, isRequired := p.origins[file.File.Key]; {
	case isRequired:
		file.Reason = origin.reason
	case raised.Reason.Sidecar != "":
		file.Reason = ReasonSidecar
	case raised.Reason.IsRetracted:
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
func (p *carryPlanner) replacesUnknownEdit(file *closure.File, ours chain.Snapshot, link chain.Link) (bool, error) {
	if p.commit.IsZero() || ours.GetContent() == link.Content {
		return false, nil
	}
	indexes, err := file.Chain.ListIndexes(ours.GetContent())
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
		return len(indexes) == 0 && !ours.GetContent().IsZero(), nil
	}
	isExplained, err := sets.ContainsMatch(p.mergeBases[link.Revision], func(mergeBase oid.ID) (bool, error) {
		common, err := p.ReadSnapshot(mergeBase, file.Chain.File.Key)
		if err != nil || common.HasSameContent(ours) {
			return true, err
		}
		position, err := file.Chain.GetPosition(common)
		return len(indexes) > 0 && indexes[len(indexes)-1] >= position, err
	})
	return !isExplained, err
}

// numberGroups sets the Group of each file of plan, from 1 on.
func (p *carryPlanner) numberGroups(plan CarryPlan) {
	p.joinMovedFiles(p.groups)
	for _, file := range p.RaisedFiles {
		if sidecar := file.Reason.Sidecar; sidecar != "" {
			p.groups.JoinSets(sidecar, file.Chain.File.Key)
		}
	}
	numbers := map[filekey.Key]int{}
	for index, file := range plan.Files {
		root := p.groups.FindRoot(file.File.Key)
		if numbers[root] == 0 {
			numbers[root] = len(numbers) + 1
		}
		plan.Files[index].Group = numbers[root]
	}
}
