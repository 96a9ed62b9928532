package chain

import (
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// listDraftGroups returns the sets of several paths that the single-parent commits among drafts change together.
func (e *draftEvaluation) listDraftGroups(drafts []Draft) ([][]string, error) {
	var groups fileGroups
	if err := e.joinDraftMoves(&groups, drafts); err != nil {
		return nil, err
	}
	var keys orderedSet[filekey.Key]
	paths := map[filekey.Key]string{}
	for _, draft := range drafts {
		for index := 0; index < len(draft.Changes) && len(draft.Parents) == 1; index++ {
			key := filekey.FromPath(draft.Changes[index].Path)
			keys.add(key)
			paths[key] = draft.Changes[index].Path
		}
	}
	for _, key := range keys.values {
		groups.joinSidecar(key, &keys)
	}
	var listed [][]string
	for _, part := range groups.partition(keys.values) {
		if len(part) < 2 {
			continue
		}
		group := make([]string, len(part))
		for index, key := range part {
			group[index] = paths[key]
		}
		listed = append(listed, group)
	}
	return listed, nil
}

// joinDraftMoves joins the files of each move that a single-parent commit among drafts makes or carries.
// It calls the detector itself, because a refused move gets no links.
func (e *draftEvaluation) joinDraftMoves(groups *fileGroups, drafts []Draft) error {
	for _, draft := range drafts {
		if len(draft.Parents) != 1 || len(draft.Changes) < 2 {
			continue
		}
		if err := e.joinCommitMoves(groups, draft.Parents[0], draft.ID); err != nil {
			return err
		}
	}
	return nil
}

func (e *draftEvaluation) joinCommitMoves(groups *fileGroups, parent, commit oid.ID) error {
	var changes, mergeableChanges []Change
	var keys orderedSet[filekey.Key]
	err := e.History.Diff(parent, commit, func(change Change) error {
		key := filekey.FromPath(change.Path)
		if !keys.add(key) {
			return nil
		}
		snapshots, err := e.readSnapshots([]oid.ID{parent, commit}, key)
		if err != nil {
			return err
		}
		chain, err := e.getChain(e.scope, key, snapshots...)
		if err != nil {
			return err
		}
		change.OldBlob, change.NewBlob = snapshots[0].getContent(), snapshots[1].getContent()
		isUnmergeable, err := chain.isUnmergeable(snapshots...)
		if err != nil || !isUnmergeable {
			mergeableChanges = append(mergeableChanges, change)
			return err
		}
		if snapshots[0].isAbsent() {
			// A move that was rebased onto a retracted delete of its source still replaces the live version.
			if change.OldBlob, err = chain.readLiveContent(snapshots[0]); err != nil {
				return err
			}
		}
		changes = append(changes, change)
		return e.joinStoredMoves(groups, chain, snapshots[0], snapshots[1])
	})
	if err != nil {
		return err
	}
	moves, err := DetectMoves(changes, mergeableChanges, e.History)
	for _, move := range moves {
		for _, member := range move[1:] {
			groups.join(filekey.FromPath(changes[move[0].Index].Path), filekey.FromPath(changes[member.Index].Path))
		}
	}
	return err
}

// joinStoredMoves joins the file of chain with the other files of each move on its way from before to after.
// That way includes void links only if it ends at one.
func (e *draftEvaluation) joinStoredMoves(groups *fileGroups, chain *fileChain, before, after snapshot) error {
	if !chain.record.HasMoves {
		return nil
	}
	ends, err := chain.locateParents([]snapshot{before, after})
	if err != nil {
		return err
	}
	start, end := ends.locations[0], ends.locations[1]
	first := max(start.position, start.voidIndex, chain.record.Head.BaseIndex) + 1
	for index := first; index <= max(end.position, end.voidIndex); index++ {
		link, err := chain.getLink(index)
		if err != nil {
			return err
		}
		if link.IsVoid && index < end.floor {
			continue
		}
		move, err := e.readMove(chain, link)
		if err != nil {
			return err
		}
		groups.joinMove(move)
	}
	return nil
}

// CanHaveGUID reports whether the detector may read the GUID of the file at filePath, which a draft must then supply.
func CanHaveGUID(filePath string) bool {
	_, suffix := cutGUIDSuffix(filekey.FromPath(filePath))
	return suffix != ""
}
