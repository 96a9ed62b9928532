package plans

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/moves"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// listDraftGroups returns the sets of several paths that the commits among drafts change together.
func (e *draftEvaluation) listDraftGroups(drafts []Draft) ([][]string, error) {
	var groups fileGroups
	if err := e.joinDraftMoves(&groups, drafts); err != nil {
		return nil, err
	}
	var keys sets.Ordered[filekey.Key]
	paths := map[filekey.Key]string{}
	addPath := func(path string) filekey.Key {
		key := filekey.FromPath(path)
		keys.Add(key)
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
	for _, key := range keys.Values {
		groups.joinSidecar(key, &keys)
	}
	var listed [][]string
	for _, part := range groups.partition(keys.Values) {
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
	var createdBlobs sets.Ordered[oid.ID]
	oldPaths, newPaths := map[oid.ID][]string{}, map[oid.ID][]string{}
	err := e.History.Diff(draft.Parents[0], draft.ID, func(change chain.Change) error {
		if change.NewBlob.IsZero() {
			oldPaths[change.OldBlob] = append(oldPaths[change.OldBlob], change.Path)
		}
		if !change.OldBlob.IsZero() {
			return nil
		}
		parents, err := e.ReadSnapshots(draft.Parents[1:], filekey.FromPath(change.Path))
		if !slices.ContainsFunc(parents, func(parent chain.Snapshot) bool { return !parent.IsAbsent() }) {
			createdBlobs.Add(change.NewBlob)
			newPaths[change.NewBlob] = append(newPaths[change.NewBlob], change.Path)
		}
		return err
	})
	var renames [][]string
	for _, blob := range createdBlobs.Values {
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
	var changes, liveChanges, mergeableChanges []chain.Change
	var keys sets.Ordered[filekey.Key]
	err := e.History.Diff(parent, commit, func(change chain.Change) error {
		key := filekey.FromPath(change.Path)
		if !keys.Add(key) {
			return nil
		}
		snapshots, err := e.ReadSnapshots([]oid.ID{parent, commit}, key)
		if err != nil {
			return err
		}
		fileChain, err := e.GetChain(e.scope, key, snapshots...)
		if err != nil {
			return err
		}
		change.OldBlob, change.NewBlob = snapshots[0].GetContent(), snapshots[1].GetContent()
		isUnmergeable, err := fileChain.IsUnmergeable(snapshots...)
		if err != nil || !isUnmergeable {
			mergeableChanges = append(mergeableChanges, change)
			return err
		}
		changes = append(changes, change)
		if snapshots[0].IsAbsent() {
			// A move that was rebased onto a retracted delete of its source still replaces the live version.
			if change.OldBlob, err = fileChain.ReadLiveContent(snapshots[0]); err != nil {
				return err
			}
		}
		liveChanges = append(liveChanges, change)
		return e.joinStoredMoves(groups, fileChain, snapshots[0], snapshots[1])
	})
	if err != nil {
		return err
	}
	// A destination at a retracted delete is a create only in changes, and a file name is no evidence for an edit.
	detectedMoves, err := moves.DetectMoves(changes, mergeableChanges, e.History)
	if err == nil && !slices.Equal(changes, liveChanges) {
		var liveMoves [][]moves.MovedChange
		liveMoves, err = moves.DetectMoves(liveChanges, mergeableChanges, e.History)
		detectedMoves = append(detectedMoves, liveMoves...)
	}
	for _, move := range detectedMoves {
		for _, member := range move[1:] {
			groups.join(filekey.FromPath(changes[move[0].Index].Path), filekey.FromPath(changes[member.Index].Path))
		}
	}
	return err
}

// joinStoredMoves joins the file of chain with the other files of each move on its way from before to after.
// That way includes void links only if it ends at one, or leaves those of before, which undoes their moves.
func (e *draftEvaluation) joinStoredMoves(groups *fileGroups, fileChain *chain.FileChain, before, after chain.Snapshot) error {
	if !fileChain.Record.HasMoves {
		return nil
	}
	ends, err := fileChain.LocateParents([]chain.Snapshot{before, after})
	if err != nil {
		return err
	}
	start, end := ends.Locations[0], ends.Locations[1]
	startIndex, endIndex := max(start.Position, start.VoidIndex), max(end.Position, end.VoidIndex)
	undoneIndex := chain.OffChain
	if start.VoidIndex != chain.OffChain && (end.VoidIndex < start.VoidIndex || end.Floor > start.Floor) {
		startIndex, undoneIndex = start.Floor, start.VoidIndex
	}
	for index := max(startIndex, fileChain.Record.Head.BaseIndex) + 1; index <= max(endIndex, undoneIndex); index++ {
		link, err := fileChain.GetLink(index)
		if err != nil {
			return err
		}
		if link.IsVoid && undoneIndex < index && index < end.Floor {
			continue
		}
		move, err := e.ReadMove(fileChain, link)
		if err != nil {
			return err
		}
		groups.joinMove(move)
	}
	return nil
}

// CanHaveGUID reports whether the detector may read the GUID of the file at filePath, which a draft must then supply.
func CanHaveGUID(filePath string) bool {
	_, suffix := moves.CutGUIDSuffix(filekey.FromPath(filePath))
	return suffix != ""
}
