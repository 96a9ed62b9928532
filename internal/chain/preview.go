package chain

import (
	"slices"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// PreviewQuery asks where commits are in the chains of files, and what a push of the unpushed ones would get.
type PreviewQuery struct {
	Scope, Branch, User string
	Keys                []filekey.Key
	// Commits are accepted commits, ids of Drafts, or oid.Zero for the empty tree.
	Commits []oid.ID
	// Drafts have distinct ids, and each precedes the drafts that name it as a parent.
	Drafts []Draft
}

// FilePreview is the answer for one key. Only IsMergeable is set for a mergeable file.
type FilePreview struct {
	IsMergeable bool
	Head        Link
	// Positions is in the order of PreviewQuery.Commits.
	Positions []Position
	// Violation is the first reason to refuse the drafts' changes to the file, or nil.
	Violation *Violation
}

// Position is where one commit is in a chain.
type Position struct {
	// Index is a link's index, or OffChain. For an edit, it is the position that the edit is based on.
	Index int
	// IsEdit reports content that a draft introduced and that is no carry.
	IsEdit bool
	// IsVoid reports the content of a retracted link.
	IsVoid bool
	// VoidRevision is the revision of that link, if it is known, or of the file's creation if that is void too.
	VoidRevision string
	// LiveIndex and LiveRevision then name the live link that it was based on.
	LiveIndex    int
	LiveRevision string
	// IsInferred reports that a draft reached the repeated link at Index without naming its revision,
	// so the user may have made the same change independently. Floor is then the draft's parent's position.
	IsInferred bool
	Floor      int
	// Candidates, for a draft without parents, are the indexes that any commit with its content can have.
	Candidates []int
}

// Preview checks the drafts as a push would, and returns one FilePreview per key.
// Clients thus need no copy of the rule to place their unpushed commits.
func (r Rules) Preview(query PreviewQuery) ([]FilePreview, error) {
	scope, err := r.getExistingScope(query.Scope)
	if err != nil {
		return nil, err
	}
	drafts, err := r.omitAcceptedDrafts(scope.Name, query.Drafts)
	if err != nil {
		return nil, err
	}
	history := newDraftHistory(r.History, drafts, query.Keys)
	r.History = history
	e := newEvaluation(r, Push{Pusher: query.User})
	branch := &BranchPlan{Branch: query.Branch, Scope: scope.Name}
	for _, draft := range drafts {
		if err := e.checkDraft(branch, scope, draft); err != nil {
			return nil, err
		}
	}
	violations := map[filekey.Key]*Violation{}
	for index, violation := range e.violations {
		violations[filekey.FromPath(violation.Path)] = &e.violations[index]
	}
	previews := make([]FilePreview, len(query.Keys))
	for index, key := range query.Keys {
		stored, err := e.openChain(scope, key)
		if err != nil {
			return nil, err
		}
		tracer := positionTracer{history: history, stored: stored, drafted: e.chains[stored.file]}
		if previews[index], err = tracer.previewFile(query.Commits); err != nil {
			return nil, err
		}
		previews[index].Violation = violations[key]
	}
	return previews, nil
}

// omitAcceptedDrafts returns the drafts that a push to scope would check. A clone takes an accepted commit
// for unpushed once no branch has it, and its retracted content would then pass for a new edit.
func (r Rules) omitAcceptedDrafts(scope string, drafts []Draft) ([]Draft, error) {
	var unaccepted []Draft
	for _, draft := range drafts {
		_, isAccepted, err := r.Ledger.GetStanding(draft.ID, scope)
		if err != nil {
			return nil, err
		}
		if !isAccepted {
			unaccepted = append(unaccepted, draft)
		}
	}
	return unaccepted, nil
}

func (e *evaluation) checkDraft(branch *BranchPlan, scope Scope, draft Draft) error {
	current := &step{
		branch: branch, scope: scope, commit: draft.ID, parents: draft.Parents,
		appliesRule: true, isMerge: len(draft.Parents) > 1, isNewCommit: true,
	}
	if len(current.parents) == 0 {
		current.parents = []oid.ID{oid.Zero}
	}
	if err := e.applyTrailers(current, draft.CarriedRevisions); err != nil {
		return err
	}
	return e.checkStep(current)
}

// positionTracer places commits in the chain of one file.
type positionTracer struct {
	history *draftHistory
	// stored is the chain in the Ledger. drafted also has the drafts' links and anchors, or is nil if they add none.
	stored, drafted *fileChain
	traced          map[oid.ID]tracedCommit
}

type tracedCommit struct {
	at       snapshot
	position Position
}

func (t *positionTracer) previewFile(commits []oid.ID) (FilePreview, error) {
	t.traced = map[oid.ID]tracedCommit{}
	preview := FilePreview{Head: t.stored.record.Head, Positions: make([]Position, len(commits))}
	snapshots := make([]snapshot, len(commits))
	for index, commit := range commits {
		traced, err := t.traceCommit(commit)
		if err != nil {
			return FilePreview{}, err
		}
		snapshots[index], preview.Positions[index] = traced.at, traced.position
	}
	isUnmergeable, err := t.stored.isUnmergeable(snapshots...)
	if err != nil || !isUnmergeable {
		return FilePreview{IsMergeable: true}, err
	}
	return preview, nil
}

func (t *positionTracer) traceCommit(commit oid.ID) (tracedCommit, error) {
	if traced, isTraced := t.traced[commit]; isTraced {
		return traced, nil
	}
	at, err := t.stored.rules.readSnapshot(commit, t.stored.file.Key)
	if err != nil {
		return tracedCommit{}, err
	}
	traced := tracedCommit{at: at}
	switch draft := t.history.drafts[commit]; {
	case draft == nil:
		traced.position, err = t.placeAccepted(at)
	case len(draft.Parents) == 0:
		traced.position, err = t.placeContent(at)
	default:
		traced.position, err = t.placeDraft(at, draft.Commit)
	}
	t.traced[commit] = traced
	return traced, err
}

func (t *positionTracer) placeAccepted(at snapshot) (Position, error) {
	index, err := t.stored.getPosition(at)
	if err != nil || index == t.stored.record.LinkCount-1 {
		return Position{Index: index}, err
	}
	links, err := t.listLinks(at)
	if err != nil {
		return Position{}, err
	}
	position := Position{Index: index}
	for _, link := range links {
		if !link.IsVoid || link.Index < index || at.commit.IsZero() {
			continue
		}
		position.IsVoid = position.IsVoid || index == OffChain
		// Only ancestry identifies a retracted revert or delete.
		if index != OffChain || link.Content.IsZero() {
			isDescendant, err := t.history.IsAncestor(link.Revision, at.commit)
			if err != nil {
				return Position{}, err
			}
			if !isDescendant {
				continue
			}
		}
		previous, err := t.stored.getPreviousLink(link)
		if err != nil {
			return Position{}, err
		}
		// The creation leads to the source of a retracted move, however often the file changed since.
		for previous.Content.IsZero() && link.Index > previous.Index+1 && !link.Move.IsDestination() && err == nil {
			link, err = t.stored.getLink(link.Index - 1)
		}
		position.IsVoid, position.VoidRevision = true, link.Revision.String()
		position.LiveIndex, position.LiveRevision = previous.Index, previous.Revision.String()
		return position, err
	}
	if at.getContent().IsZero() && !at.commit.IsZero() {
		return t.placeAbsent(at.commit, position)
	}
	return position, nil
}

// placeAbsent marks position as void if commit has deleted a retracted version. Such a delete is
// no link, and leaves the file at an earlier absence, below the live link that the version was based on.
func (t *positionTracer) placeAbsent(commit oid.ID, position Position) (Position, error) {
	record := t.stored.record
	if position.Index == OffChain || position.Index == record.Head.Index {
		return position, nil
	}
	for index := record.LinkCount - 1; index > position.Index; index-- {
		link, err := t.stored.getLink(index)
		if err != nil {
			return Position{}, err
		}
		if !link.IsVoid {
			continue
		}
		isDescendant, err := t.history.IsAncestor(link.Revision, commit)
		if err != nil {
			return Position{}, err
		}
		if !isDescendant {
			continue
		}
		previous, err := t.stored.getPreviousLink(link)
		if previous.Index > position.Index {
			position.IsVoid, position.VoidRevision = true, link.Revision.String()
			position.LiveIndex, position.LiveRevision = previous.Index, previous.Revision.String()
		}
		return position, err
	}
	return position, nil
}

// placeContent places content whose commit is unknown. Without ancestry, a repeated link is only a candidate.
func (t *positionTracer) placeContent(at snapshot) (Position, error) {
	links, err := t.listLinks(at)
	candidates := []int{OffChain}
	for _, link := range links {
		switch {
		case link.IsVoid:
		case link.IsRepeated:
			candidates = append(candidates, link.Index)
		default:
			candidates = []int{link.Index}
		}
	}
	return Position{Index: candidates[0], Candidates: candidates}, err
}

// placeDraft reads the outcome of the draft's check: unchanged, a carry or an edit.
func (t *positionTracer) placeDraft(at snapshot, draft Commit) (Position, error) {
	floor := OffChain
	var unchanged *Position
	for _, parent := range draft.Parents {
		traced, err := t.traceCommit(parent)
		if err != nil {
			return Position{}, err
		}
		if traced.position.Index > floor {
			floor, unchanged = traced.position.Index, nil
		}
		if traced.position.Index == floor && traced.at.hasSameContent(at) {
			unchanged = &traced.position
		}
	}
	chain := t.drafted
	if chain == nil {
		chain = t.stored
	}
	index, err := chain.getPosition(at)
	switch {
	case err != nil:
		return Position{}, err
	case index > floor && index <= t.stored.record.Head.Index:
		link, err := t.stored.getLink(index)
		// A draft that leaves the file unchanged made no edit of its own. It is there by following a move.
		isChange := len(draft.Parents) == 1 && unchanged == nil
		if link.IsRepeated && isChange && !slices.Contains(draft.CarriedRevisions, link.Revision) {
			return Position{Index: index, IsInferred: true, Floor: floor}, err
		}
		return Position{Index: index}, err
	case unchanged != nil:
		unchanged.Candidates = nil
		return *unchanged, nil
	}
	return Position{Index: floor, IsEdit: true}, nil
}

// listLinks returns the stored links that have the snapshot's content, in ascending order.
func (t *positionTracer) listLinks(at snapshot) ([]Link, error) {
	indexes, err := t.stored.listIndexes(at.getContent())
	start, _ := slices.BinarySearch(indexes, t.stored.record.Head.BaseIndex)
	indexes = indexes[start:]
	links := make([]Link, len(indexes))
	for offset, index := range indexes {
		if err == nil {
			links[offset], err = t.stored.getLink(index)
		}
		links[offset].IsVoid = links[offset].IsVoid || index > t.stored.record.Head.Index
	}
	return links, err
}
