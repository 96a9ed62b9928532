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

// carryPlanner computes the closure of a carry.
type carryPlanner struct {
	*closure
	commit oid.ID
	// reasons has the files that the planner required itself, and requestIndexes the request of each.
	reasons        map[filekey.Key]CarryReason
	requestIndexes map[filekey.Key]int
}

// PlanCarry returns what a child of commit must take to contain the heads of keys and to
// leave no move half done. With a trailer for each link's revision, such a child is a carry.
// The result omits the files that commit already has.
func (r Rules) PlanCarry(scopeName string, commit oid.ID, keys []filekey.Key) (CarryPlan, error) {
	scope, err := r.getExistingScope(scopeName)
	if err != nil {
		return CarryPlan{}, err
	}
	planner := &carryPlanner{
		closure: newEvaluation(r, Push{}).newClosure(scope, []oid.ID{commit}, selectMinimum), commit: commit,
		reasons: map[filekey.Key]CarryReason{}, requestIndexes: map[filekey.Key]int{},
	}
	for requestIndex, key := range keys {
		if err := planner.requireHead(key, requestIndex); err != nil {
			return CarryPlan{}, err
		}
	}
	for next := 0; next < len(planner.raisedFiles); next++ { //nolint:intrange // The loop appends to raisedFiles.
		if err := planner.requireSidecar(planner.raisedFiles[next]); err != nil {
			return CarryPlan{}, err
		}
	}
	var files []CarriedFile
	for _, file := range planner.raisedFiles {
		if file.index == file.position {
			continue
		}
		carried, err := planner.describeFile(file)
		if err != nil {
			return CarryPlan{}, err
		}
		files = append(files, carried)
	}
	mergeableFiles, err := planner.listMergeableFiles(files)
	return CarryPlan{files, mergeableFiles}, err
}

func (p *carryPlanner) requireHead(key filekey.Key, requestIndex int) error {
	file, err := p.getFile(key)
	if err != nil || p.reasons[key] != "" {
		return err
	}
	at, err := p.readSnapshot(p.commit, key)
	if err != nil {
		return err
	}
	if isUnmergeable, err := file.chain.isUnmergeable(at); err != nil || !isUnmergeable {
		return err
	}
	p.reasons[key], p.requestIndexes[key] = ReasonRequested, requestIndex
	return p.requireLink(LinkID{key, file.chain.record.Head.Index})
}

func (p *carryPlanner) describeFile(file *closureFile) (CarriedFile, error) {
	key := file.chain.file.Key
	carried := CarriedFile{
		File: file.chain.file, Path: file.chain.record.Path,
		Reason: p.reasons[key], RequestIndex: p.requestIndexes[file.reason.origin],
	}
	required, err := file.chain.getLink(max(file.reason.Index, file.chain.record.Head.BaseIndex))
	if err != nil {
		return CarriedFile{}, err
	}
	switch {
	case carried.Reason != "":
	case file.reason.isRetracted:
		carried.Reason = ReasonRetracted
	case required.Move.IsDestination():
		carried.Reason = ReasonDestination
	default:
		carried.Reason = ReasonSource
	}
	if carried.Link, err = file.chain.getLink(file.index); err != nil {
		return CarriedFile{}, err
	}
	carried.ReplacesUnknown, err = p.hasUnknownContent(key)
	return carried, err
}
