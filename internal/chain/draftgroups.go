package chain

import (
	"slices"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// listDraftGroups returns the sets of several paths that the commits among drafts change together.
func (e *draftEvaluation) listDraftGroups(drafts []Draft) ([][]string, error) {
	var groups fileGroups
	if err := e.joinDraftMoves(&groups, drafts); err != nil {
		return nil, err
	}
	var keys orderedSet[filekey.Key]
	paths := map[filekey.Key]string{}
	addPath := func(path string) filekey.Key {
		key := filekey.FromPath(path)
		keys.add(key)
		paths[key] = path
		return key
	}
	for _, draft := range drafts {
		for index := 0; index < len(draft.Changes) && len(draft.Parents) == 1; index++ {
			addPath(draft.Changes[index].Path)
		}
		renames, err := e.listMergeRenames(draft)
		if err != nil {
			return nil, err
		}
		for _, rename := range renames {
			for _, path := range rename {
				groups.join(addPath(rename[0]), addPath(path))
			}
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

// listMergeRenames returns, for each blob that a merge draft moves to a path that no parent has, the old and the new
// paths. Git does that to a file in a directory that the other side has renamed.
func (e *draftEvaluation) listMergeRenames(draft Draft) ([][]string, error) {
	if len(draft.Parents) < 2 {
		return nil, nil
	}
	var createdBlobs orderedSet[oid.ID]
	oldPaths, newPaths := map[oid.ID][]string{}, map[oid.ID][]string{}
	err := e.History.Diff(draft.Parents[0], draft.ID, func(change Change) error {
		if change.NewBlob.IsZero() {
			oldPaths[change.OldBlob] = append(oldPaths[change.OldBlob], change.Path)
		}
		if !change.OldBlob.IsZero() {
			return nil
		}
		parents, err := e.readSnapshots(draft.Parents[1:], filekey.FromPath(change.Path))
		if !slices.ContainsFunc(parents, func(parent snapshot) bool { return !parent.isAbsent() }) {
			createdBlobs.add(change.NewBlob)
			newPaths[change.NewBlob] = append(newPaths[change.NewBlob], change.Path)
		}
		return err
	})
	var renames [][]string
	for _, blob := range createdBlobs.values {
		if len(oldPaths[blob]) > 0 {
			renames = append(renames, slices.Concat(oldPaths[blob], newPaths[blob]))
		}
	}
	return renames, err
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
	var changes, liveChanges, mergeableChanges []Change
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
		changes = append(changes, change)
		if snapshots[0].isAbsent() {
			// A move that was rebased onto a retracted delete of its source still replaces the live version.
			if change.OldBlob, err = chain.readLiveContent(snapshots[0]); err != nil {
				return err
			}
		}
		liveChanges = append(liveChanges, change)
		return e.joinStoredMoves(groups, chain, snapshots[0], snapshots[1])
	})
	if err != nil {
		return err
	}
	// A destination at a retracted delete is a create only in changes, and a file name is no evidence for an edit.
	moves, err := DetectMoves(changes, mergeableChanges, e.History)
	if err == nil && !slices.Equal(changes, liveChanges) {
		var liveMoves [][]MovedChange
		liveMoves, err = DetectMoves(liveChanges, mergeableChanges, e.History)
		moves = append(moves, liveMoves...)
	}
	for _, move := range moves {
		for _, member := range move[1:] {
			groups.join(filekey.FromPath(changes[move[0].Index].Path), filekey.FromPath(changes[member.Index].Path))
		}
	}
	return err
}

// joinStoredMoves joins the file of chain with the other files of each move on its way from before to after.
// That way includes void links only if it ends at one, or leaves those of before, which undoes their moves.
func (e *draftEvaluation) joinStoredMoves(groups *fileGroups, chain *fileChain, before, after snapshot) error {
	if !chain.record.HasMoves {
		return nil
	}
	ends, err := chain.locateParents([]snapshot{before, after})
	if err != nil {
		return err
	}
	start, end := ends.locations[0], ends.locations[1]
	startIndex, endIndex := max(start.position, start.voidIndex), max(end.position, end.voidIndex)
	undoneIndex := OffChain
	if start.voidIndex != OffChain && (end.voidIndex < start.voidIndex || end.floor > start.floor) {
		startIndex, undoneIndex = start.floor, start.voidIndex
	}
	for index := max(startIndex, chain.record.Head.BaseIndex) + 1; index <= max(endIndex, undoneIndex); index++ {
		link, err := chain.getLink(index)
		if err != nil {
			return err
		}
		if link.IsVoid && undoneIndex < index && index < end.floor {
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
