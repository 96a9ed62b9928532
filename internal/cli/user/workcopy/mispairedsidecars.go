package workcopy

import (
	"cmp"
	"context"
	"path"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/oid"
)

// restoreAddedSidecars takes edits out of the sidecars of other assets, which Git has taken for renames of the edited ones.
// The edit of a deleted sidecar is then the conflict that it would have been without that.
func (m *sidecarMerger) restoreAddedSidecars(ctx context.Context, edits []displacedEdit) error {
	if m.merge.IsCommitted && len(m.deletedEdits) > 0 {
		return nil
	}
	isPlanned, sourceCount := MatchFiles(m.PlannedPaths), len(m.sources)
	for _, mover := range []oid.ID{m.merge.Ours, m.merge.Theirs} {
		if !slices.ContainsFunc(edits, func(edit displacedEdit) bool { return edit.mover == mover && edit.other.IsAbsent() }) {
			continue
		}
		for guid, versions := range m.versionsBySide[mover] {
			for _, added := range versions.added {
				if guid == "" || isPlanned(added.Path) || m.isSettled(added.Path) {
					continue
				}
				if err := m.restoreAddedSidecar(ctx, added, mover, versions.removed); err != nil {
					return err
				}
			}
		}
	}
	if len(m.sources) == sourceCount {
		return nil
	}
	return m.addDeleteConflicts(ctx)
}

// addDeleteConflicts makes each of deletedEdits a conflict, unless its asset is unmergeable. The server's plan decides those.
func (m *sidecarMerger) addDeleteConflicts(ctx context.Context) error {
	if len(m.deletedEdits) == 0 {
		return nil
	}
	ownerPaths := make([]string, len(m.deletedEdits))
	for index, edited := range m.deletedEdits {
		ownerPaths[index] = trimSidecarSuffix(edited.Path)
	}
	isUnmergeable, err := m.FindUnmergeable(ctx, ownerPaths)
	for index, edited := range m.deletedEdits {
		if !isUnmergeable[ownerPaths[index]] || m.merge.IsCherryPick {
			m.results, m.conflicts = append(m.results, edited), append(m.conflicts, edited.Path)
		}
	}
	return err
}

// restoreAddedSidecar resets added, a version of mover, if the other side has not changed its asset's sidecar.
// origins are the base's sidecars with its GUID.
func (m *sidecarMerger) restoreAddedSidecar(ctx context.Context, added File, mover oid.ID, origins []File) error {
	editor := m.merge.getOtherSide(mover)
	current, currentError := m.LookUpInTree(m.Tree, added.Path)
	versions, versionsError := m.LookUpVersions(added.Path, m.base, editor)
	editorOrigins, err := m.LookUpFiles(editor, listFilePaths(origins))
	if err := cmp.Or(currentError, versionsError, err); err != nil {
		return err
	}
	isChanged := !current.IsAbsent() && current.ID != added.ID && versions[0].IsAbsent() && versions[1].IsAbsent()
	if !isChanged || !slices.Equal(origins, editorOrigins) || len(origins) > 0 && (m.isBaseInexact || m.isCorrected(added.Path)) {
		return nil
	}
	// An asset that is moved outside its editor gets a new GUID, and Git's rename is then right.
	for index := 0; len(origins) == 0 && index < len(m.deletedEdits); index++ {
		isMoved, err := m.isOwnerMoved(ctx, m.deletedEdits[index], added, mover)
		if isMoved {
			m.deletedEdits = slices.Delete(m.deletedEdits, index, index+1)
		}
		if err != nil || isMoved {
			return err
		}
	}
	m.sources = append(m.sources, added)
	return nil
}

// isOwnerMoved reports whether the asset of added, a sidecar of mover, has the name of the asset of edited, or has had its content.
func (m *sidecarMerger) isOwnerMoved(ctx context.Context, edited, added File, mover oid.ID) (bool, error) {
	earlier, earlierError := m.LookUpFile(m.merge.getOtherSide(mover), trimSidecarSuffix(edited.Path))
	owner, err := m.LookUpFile(mover, trimSidecarSuffix(added.Path))
	switch err := cmp.Or(earlierError, err); {
	case err != nil || path.Base(edited.Path) == path.Base(added.Path):
		return err == nil, err
	case earlier.IsAbsent() || owner.IsAbsent() || earlier.ID == owner.ID:
		return !owner.IsAbsent() && earlier.ID == owner.ID, nil
	default:
		return m.HadContent(ctx, m.merge.Base, mover, owner.Path, earlier.ID)
	}
}

// restoreRevertConflicts keeps the conflict of a revert at the new path of a moved sidecar. The server's plan
// compares the sides with the merge base, sees no edit, and takes the moved version.
func (m *sidecarMerger) restoreRevertConflicts(ctx context.Context) error {
	for _, filePath := range m.merge.Conflicts {
		if m.merge.IsCommitted || !chain.CanHaveGUID(filePath) || !m.isCorrected(filePath) || m.isConflict(filePath) || m.isSettled(filePath) {
			continue
		}
		sides, sidesError := m.LookUpVersions(filePath, m.merge.Ours, m.merge.Theirs)
		current, currentError := m.LookUpInTree(m.Tree, filePath)
		conflict, err := m.LookUpInTree(m.merge.Tree, filePath)
		if err := cmp.Or(sidesError, currentError, err); err != nil {
			return err
		}
		mover, guid := m.merge.Ours, m.ReadGUID(ctx, current)
		if sides[0].IsAbsent() {
			mover = m.merge.Theirs
		}
		if sides[0].IsAbsent() == sides[1].IsAbsent() || guid == "" || m.ReadGUID(ctx, conflict) != guid {
			continue
		}
		versions, err := m.findVersions(ctx, mover, guid)
		if err != nil {
			return err
		}
		if len(versions.removed) > 0 {
			m.results, m.conflicts = append(m.results, conflict), append(m.conflicts, filePath)
		}
	}
	return nil
}

// ListMispairedSidecars returns the paths at which the index has Git's merge of theirs, and a merge by GUID differs or conflicts.
func (c *Copy) ListMispairedSidecars(ctx context.Context, theirs oid.ID) (paths []string, _ error) {
	merge, err := c.MergeCommits(ctx, c.Head, theirs)
	if err != nil || merge.Base.IsZero() {
		return nil, err
	}
	correction, err := c.MergeSidecarsByGUID(ctx, merge, SidecarQuery{Tree: merge.Tree, TextConflicts: merge.Conflicts})
	if err != nil || len(correction.Files) == 0 {
		return nil, err
	}
	staged, err := c.readStagedFiles(ctx, listFilePaths(correction.Files))
	if err != nil {
		return nil, err
	}
	for index, file := range correction.Files {
		gitResult, err := c.LookUpInTree(merge.Tree, file.Path)
		if err != nil {
			return nil, err
		}
		if staged[index].ID == gitResult.ID && file.ID != gitResult.ID {
			paths = append(paths, file.Path)
		}
	}
	slices.Sort(paths)
	return paths, nil
}
