package workcopy

import (
	"cmp"
	"context"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/oid"
)

// restoreNewSidecars takes edits out of the sidecars of new assets, which Git has taken for renames of the edited ones.
// The edit of a deleted sidecar is then the conflict that it would have been without that.
func (m *sidecarMerger) restoreNewSidecars(edits []displacedEdit) error {
	if m.merge.IsCommitted && len(m.deletedEdits) > 0 {
		return nil
	}
	isPlanned, sourceCount := MatchFiles(m.PlannedPaths), len(m.sources)
	for _, mover := range []oid.ID{m.merge.Ours, m.merge.Theirs} {
		if !slices.ContainsFunc(edits, func(edit displacedEdit) bool { return edit.mover == mover && edit.other.IsAbsent() }) {
			continue
		}
		for guid, versions := range m.versionsBySide[mover] {
			if guid == "" || len(versions.removed) > 0 {
				continue
			}
			for _, added := range versions.added {
				isChanged, err := m.hasForeignEdit(added, mover)
				if err != nil {
					return err
				}
				if isChanged && !isPlanned(added.Path) && !m.isSettled(added.Path) {
					m.sources = append(m.sources, added)
				}
			}
		}
	}
	if len(m.sources) > sourceCount {
		m.results, m.conflicts = append(m.results, m.deletedEdits...), append(m.conflicts, listFilePaths(m.deletedEdits)...)
	}
	return nil
}

// hasForeignEdit reports whether the result differs from added, a file that only side has.
func (m *sidecarMerger) hasForeignEdit(added File, side oid.ID) (bool, error) {
	current, currentError := m.LookUpInTree(m.Tree, added.Path)
	versions, err := m.LookUpVersions(added.Path, m.base, m.merge.getOtherSide(side))
	if err := cmp.Or(currentError, err); err != nil {
		return false, err
	}
	return !current.IsAbsent() && current.ID != added.ID && versions[0].IsAbsent() && versions[1].IsAbsent(), nil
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
