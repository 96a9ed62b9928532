package plans

import (
	"cmp"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/threeway"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// Position is where one commit is in a chain.
type Position = threeway.Position

// positionTracer places commits in the chain of one file.
type positionTracer struct {
	history *draftHistory
	// stored is the chain in the Ledger. drafted also has the drafts' links and anchors.
	stored, drafted *chain.FileChain
	traced          map[oid.ID]tracedCommit
}

type tracedCommit struct {
	at       chain.Snapshot
	position Position
}

// traceVersions returns the chain of key as it is stored, and the file at each of commits with its position there.
func (e *draftEvaluation) traceVersions(key filekey.Key, commits ...oid.ID) (*chain.FileChain, []tracedCommit, error) {
	stored, err := e.OpenChain(e.scope, key)
	if err != nil {
		return nil, nil, err
	}
	tracer := positionTracer{
		history: e.history, stored: stored, drafted: cmp.Or(e.Chains[stored.File], stored),
		traced: map[oid.ID]tracedCommit{},
	}
	versions := make([]tracedCommit, len(commits))
	for index, commit := range commits {
		versions[index], err = tracer.traceCommit(commit)
		if err != nil {
			return nil, nil, err
		}
	}
	return stored, versions, nil
}

func hasUnmergeableVersion(fileChain *chain.FileChain, versions []tracedCommit) (bool, error) {
	snapshots := make([]chain.Snapshot, len(versions))
	for index, version := range versions {
		snapshots[index] = version.at
	}
	return fileChain.IsUnmergeable(snapshots...)
}

func (t *positionTracer) traceCommit(commit oid.ID) (tracedCommit, error) {
	if traced, isTraced := t.traced[commit]; isTraced {
		return traced, nil
	}
	at, err := t.stored.Rules.ReadSnapshot(commit, t.stored.File.Key)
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

func (t *positionTracer) placeAccepted(at chain.Snapshot) (Position, error) {
	found, err := t.drafted.Locate(at)
	if head := t.stored.Record.Head.Index; found.Position > head {
		// An unpushed merge or fast-forward brings this content in from another scope.
		return Position{Index: head, IsEdit: true}, err
	}
	if err != nil || found.VoidIndex == chain.OffChain {
		return Position{Index: found.Position}, err
	}
	void, err := t.stored.GetLink(found.VoidIndex)
	if err != nil {
		return Position{}, err
	}
	live, err := t.stored.GetLink(found.Floor)
	return Position{
		Index: found.Position, IsVoid: true, VoidRevision: void.Revision.String(),
		LiveIndex: live.Index, LiveRevision: live.Revision.String(),
	}, err
}

// placeContent places content whose commit is unknown. Without ancestry, a repeated link is only a candidate.
func (t *positionTracer) placeContent(at chain.Snapshot) (Position, error) {
	links, err := t.listLinks(at)
	candidates := []int{chain.OffChain}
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
func (t *positionTracer) placeDraft(at chain.Snapshot, draft chain.Commit) (Position, error) {
	// A void parent has no position, but the push check accepts no carry below its live link, at liveIndex.
	floor, liveIndex := chain.OffChain, 0
	var unchanged *Position
	for _, parent := range draft.Parents {
		if err := t.history.spendSteps(1); err != nil {
			return Position{}, err
		}
		traced, err := t.traceCommit(t.history.skipUnchanged(parent, t.stored.File.Key))
		if err != nil {
			return Position{}, err
		}
		liveIndex = max(liveIndex, traced.position.LiveIndex)
		if traced.position.Index > floor {
			floor, unchanged = traced.position.Index, nil
		}
		if traced.position.Index == floor && traced.at.HasSameContent(at) {
			unchanged = &traced.position
		}
	}
	index, err := t.drafted.GetPosition(at)
	switch {
	case err != nil:
		return Position{}, err
	case index > floor && index >= liveIndex && index <= t.stored.Record.Head.Index:
		link, err := t.stored.GetLink(index)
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
func (t *positionTracer) listLinks(at chain.Snapshot) ([]chain.Link, error) {
	indexes, err := t.stored.ListIndexes(at.GetContent())
	start, _ := slices.BinarySearch(indexes, t.stored.Record.Head.BaseIndex)
	indexes = indexes[start:]
	links := make([]chain.Link, len(indexes))
	for offset, index := range indexes {
		if err == nil {
			links[offset], err = t.stored.GetLink(index)
		}
		links[offset].IsVoid = links[offset].IsVoid || index > t.stored.Record.Head.Index
	}
	return links, err
}
