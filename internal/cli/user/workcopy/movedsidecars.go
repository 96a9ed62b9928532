package workcopy

import (
	"cmp"
	"context"
	"path"
	"slices"
	"strings"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/oid"
)

// maxSidecarVersions limits the versions of a moved sidecar that are searched for an edit. Beyond it, the edit is merged again.
const maxSidecarVersions = 50

// SidecarQuery is a merge whose unmergeable files are decided.
type SidecarQuery struct {
	// Tree is the result so far, with conflict markers in TextConflicts. PlannedPaths are the files that the server's plan has replaced.
	Tree                        oid.ID
	TextConflicts, PlannedPaths []string
	// ChosenPaths are the files for which the user chooses a side. That side's sidecars come with them.
	ChosenPaths []string
}

// SidecarCorrection replaces Files in a merge's result. Those in Conflicts have conflict markers.
type SidecarCorrection struct {
	Files     []File
	Conflicts []string
}

// displacedEdit is one side's edit of a sidecar whose path has another GUID, or no file, on the other side.
type displacedEdit struct {
	guid                string
	editor, mover       oid.ID
	base, edited, other File
}

// sidecarMerger pairs the versions of sidecars by GUID. Git pairs them by path or by similarity,
// and sidecars resemble each other, so its result can lack an edit or give it to another asset.
type sidecarMerger struct {
	*Copy
	SidecarQuery
	merge Merge
	// base has the versions that both sides started from. bases are the merge bases, which it lacks a part of if isBaseInexact.
	base          oid.ID
	bases         []oid.ID
	isBaseInexact bool
	// isSettled selects the files that the user has resolved or chosen, and isConflict those of TextConflicts.
	isSettled, isConflict func(path string) bool
	// isCorrected and isGitConflict select merge.Corrected and merge.Conflicts.
	isCorrected, isGitConflict func(path string) bool
	// changesBySide has each side's changes of the files that can have a GUID.
	changesBySide map[oid.ID][]Difference
	// versionsBySide has, by GUID, the old and the new versions in changesBySide.
	versionsBySide map[oid.ID]map[string]*sidecarVersions
	// sources are the paths that an edit must leave, and results those that receive one.
	sources, results []File
	// deletedEdits are the edited sidecars whose GUID the other side has deleted.
	deletedEdits []File
	// destinations are the paths that have a moved edit, in results or by Git's own merge.
	destinations, conflicts []string
}

type sidecarVersions struct{ removed, added []File }

// MergeSidecarsByGUID returns the corrections that keep each edit of a text sidecar with its GUID, or make it a conflict.
func (c *Copy) MergeSidecarsByGUID(ctx context.Context, merge Merge, query SidecarQuery) (SidecarCorrection, error) {
	isResolved, isChosen := MatchFiles(merge.Resolved), MatchFiles(query.ChosenPaths)
	m := sidecarMerger{
		Copy: c, SidecarQuery: query, merge: merge, base: cmp.Or(merge.copiesBase, merge.Base),
		isSettled: func(filePath string) bool {
			return isResolved(filePath) || isChosen(filePath) || isChosen(trimSidecarSuffix(filePath))
		},
		isConflict: MatchFiles(query.TextConflicts), isCorrected: MatchFiles(merge.Corrected), isGitConflict: MatchFiles(merge.Conflicts),
		changesBySide: map[oid.ID][]Difference{}, versionsBySide: map[oid.ID]map[string]*sidecarVersions{},
	}
	if err := m.combineBases(ctx); err != nil {
		return SidecarCorrection{}, err
	}
	edits, err := m.listDisplacedEdits(ctx)
	for index := 0; index < len(edits) && err == nil; index++ {
		err = m.mergeEdit(ctx, edits[index])
	}
	if err == nil {
		err = m.restoreAddedSidecars(ctx, edits)
	}
	if err == nil {
		err = m.restoreRevertConflicts(ctx)
	}
	isDestination := MatchFiles(m.destinations)
	sources := slices.DeleteFunc(m.sources, func(source File) bool { return isDestination(source.Path) })
	return SidecarCorrection{Files: append(sources, m.results...), Conflicts: m.conflicts}, err
}

// combineBases merges two merge bases as Git does. Against one alone, the revert of the other's change would be no edit.
func (m *sidecarMerger) combineBases(ctx context.Context) (err error) {
	if m.bases = []oid.ID{m.merge.Base}; m.merge.IsCherryPick || m.merge.Base.IsZero() {
		return nil
	}
	bases, err := readIDs(ctx, m.Git, "merge-base", "--all", m.merge.Ours.String(), m.merge.Theirs.String())
	if err != nil || len(bases) < 2 {
		return err
	}
	if m.bases, m.isBaseInexact = bases, true; len(bases) > 2 || !m.merge.copiesBase.IsZero() {
		return nil
	}
	tree, _, err := m.mergeTrees(ctx, bases[0], bases[1])
	if err != nil {
		return ctx.Err() // Git cannot merge unrelated bases on their own.
	}
	m.base, err = m.createChild(ctx, bases[0], tree)
	m.isBaseInexact = false
	return err
}

func trimSidecarSuffix(filePath string) string {
	return strings.TrimSuffix(filePath, path.Ext(filePath))
}

// changesOwner reports whether edit.editor has also changed the asset.
func (m *sidecarMerger) changesOwner(edit displacedEdit) (bool, error) {
	owners, err := m.LookUpVersions(trimSidecarSuffix(edit.edited.Path), m.base, edit.editor)
	return err == nil && owners[0].ID != owners[1].ID, err
}

func (m *sidecarMerger) listChanges(ctx context.Context, side oid.ID) ([]Difference, error) {
	if changes, isKnown := m.changesBySide[side]; isKnown {
		return changes, nil
	}
	changes, err := m.Diff(ctx, m.base, side)
	m.changesBySide[side] = slices.DeleteFunc(changes, func(change Difference) bool { return !chain.CanHaveGUID(change.New.Path) })
	return m.changesBySide[side], err
}

// listDisplacedEdits reads only sidecars that both sides have changed, or that the plan has removed.
func (m *sidecarMerger) listDisplacedEdits(ctx context.Context) ([]displacedEdit, error) {
	changes, err := m.listChanges(ctx, m.merge.Theirs)
	if err != nil {
		return nil, err
	}
	paths := slices.DeleteFunc(slices.Clone(m.PlannedPaths), func(filePath string) bool { return !chain.CanHaveGUID(filePath) })
	isPlanned := MatchFiles(paths)
	for _, change := range changes {
		if !change.Old.IsAbsent() {
			paths = append(paths, change.Old.Path)
		}
	}
	var edits []displacedEdit
	var editedPaths []string
	sides := []oid.ID{m.merge.Ours, m.merge.Theirs}
	for _, filePath := range slices.Compact(slices.Sorted(slices.Values(paths))) {
		versions, err := m.LookUpVersions(filePath, sides[0], sides[1], m.base)
		if err != nil {
			return nil, err
		}
		for index, side := range sides {
			edit := displacedEdit{editor: side, mover: sides[1-index], edited: versions[index], other: versions[1-index], base: versions[2]}
			isChanged := edit.edited.ID != edit.base.ID || m.isCorrected(filePath) // A revert leaves the content of the base.
			isEdited := isChanged && edit.edited.Mode.IsRegular() && edit.edited.ID != edit.other.ID
			isDisplaced := edit.other.ID != edit.base.ID || edit.other.IsAbsent() && isPlanned(filePath)
			if !isEdited || !isDisplaced || m.isSettled(filePath) {
				continue
			}
			edit.guid = m.ReadGUID(ctx, edit.edited)
			if edit.guid != "" && m.ReadGUID(ctx, edit.other) != edit.guid && (edit.base.IsAbsent() || m.ReadGUID(ctx, edit.base) == edit.guid) {
				edits, editedPaths = append(edits, edit), append(editedPaths, edit.edited.Path)
			}
		}
	}
	if len(edits) == 0 {
		return nil, ctx.Err()
	}
	isUnmergeable, err := m.FindUnmergeable(ctx, editedPaths)
	return slices.DeleteFunc(edits, func(edit displacedEdit) bool { return isUnmergeable[edit.edited.Path] }), err
}

// findVersions returns the sidecars with guid that side has removed from their paths, and those that it has put at other ones.
func (m *sidecarMerger) findVersions(ctx context.Context, side oid.ID, guid string) (sidecarVersions, error) {
	if m.versionsBySide[side] == nil {
		changes, err := m.listChanges(ctx, side)
		if err != nil {
			return sidecarVersions{}, err
		}
		var files []File
		for _, change := range changes {
			files = append(files, change.Old, change.New)
		}
		if err := m.PrefetchFiles(ctx, slices.DeleteFunc(slices.Clone(files), func(file File) bool { return !file.Mode.IsRegular() })); err != nil {
			return sidecarVersions{}, err
		}
		versionsByGUID := map[string]*sidecarVersions{}
		getVersions := func(guid string) *sidecarVersions {
			versionsByGUID[guid] = cmp.Or(versionsByGUID[guid], &sidecarVersions{})
			return versionsByGUID[guid]
		}
		for _, change := range changes {
			if before, after := getVersions(m.ReadGUID(ctx, change.Old)), getVersions(m.ReadGUID(ctx, change.New)); before != after {
				before.removed, after.added = append(before.removed, change.Old), append(after.added, change.New)
			}
		}
		m.versionsBySide[side] = versionsByGUID
	}
	return *cmp.Or(m.versionsBySide[side][guid], &sidecarVersions{}), ctx.Err()
}

func (m *sidecarMerger) mergeEdit(ctx context.Context, edit displacedEdit) error {
	result, err := m.LookUpInTree(m.Tree, edit.edited.Path)
	owner, ownerError := m.LookUpInTree(m.Tree, trimSidecarSuffix(edit.edited.Path))
	if err := cmp.Or(err, ownerError); err != nil {
		return err
	}
	// Git reports an edit and a delete if the move has rewritten most of the sidecar, or has replaced another one.
	isOrphan := result == edit.edited && edit.other.IsAbsent() && owner.IsAbsent() && m.isConflict(result.Path) && !m.merge.IsCommitted
	if !isOrphan && m.ReadGUID(ctx, result) == edit.guid {
		return nil // The edit has stayed at its path, perhaps in a conflict.
	}
	versions, err := m.findVersions(ctx, edit.mover, edit.guid)
	if err != nil {
		return err
	}
	destinations := slices.DeleteFunc(slices.Clone(versions.added), func(file File) bool { return path.Ext(file.Path) != path.Ext(edit.edited.Path) })
	if len(destinations) == 0 && edit.other.IsAbsent() && !edit.base.IsAbsent() && result.IsAbsent() {
		m.deletedEdits = append(m.deletedEdits, edit.edited)
	}
	if len(destinations) == 0 {
		return m.mergeReplacedGUID(ctx, edit, result)
	}
	// A copy of an asset can repeat its GUID. Git's result stands if it may have paired those.
	if len(versions.removed) > 1 {
		return nil
	}
	for _, destination := range destinations {
		if current, err := m.LookUpInTree(m.Tree, destination.Path); err != nil || current != destination && len(destinations) > 1 {
			return err
		}
	}
	if edit.base.IsAbsent() && len(versions.removed) > 0 {
		edit.base = versions.removed[0]
	}
	return m.mergeIntoDestination(ctx, edit, destinations[0], result)
}

// mergeIntoDestination applies edit to moved, the version of edit.mover. atSource is the result at the edit's own path.
func (m *sidecarMerger) mergeIntoDestination(ctx context.Context, edit displacedEdit, moved, atSource File) error {
	current, err := m.LookUpInTree(m.Tree, moved.Path)
	isDecided := m.isSettled(moved.Path) || m.isCorrected(moved.Path)
	if err != nil || isDecided || m.ReadGUID(ctx, current) != edit.guid {
		return err
	}
	base, isContained := File{}, false
	switch {
	case moved.ID == edit.base.ID && current.ID == edit.edited.ID:
		m.destinations, isContained = append(m.destinations, moved.Path), true // This spares a moved directory several processes per file.
	case edit.edited.ID == edit.base.ID && !edit.other.IsAbsent() && m.isGitConflict(atSource.Path):
		// The conflict of a revert belongs at the new path. Without a base, it has every line that differs.
	default:
		if base, isContained, err = m.findSharedVersion(ctx, edit, moved.Path); err != nil {
			return err
		}
		isAmbiguous, err := m.isSharingAmbiguous(ctx, edit, moved, current, base, isContained)
		if err != nil {
			return err
		}
		if isAmbiguous {
			base, isContained = File{}, false
		}
	}
	if !isContained {
		if isHandled, err := m.mergeVersionsAt(ctx, edit, base, moved, current); err != nil || !isHandled {
			return err
		}
	}
	if !atSource.IsAbsent() && atSource != edit.other && (edit.other.IsAbsent() && atSource == edit.edited || m.ReadGUID(ctx, atSource) == m.ReadGUID(ctx, edit.other)) {
		m.sources = append(m.sources, edit.other)
	}
	return nil
}

// mergeReplacedGUID handles an edit whose GUID the other side has nowhere. result is the merge's version of its path.
func (m *sidecarMerger) mergeReplacedGUID(ctx context.Context, edit displacedEdit, result File) error {
	if edit.other.IsAbsent() || edit.base.IsAbsent() || result.IsAbsent() || m.isConflict(result.Path) {
		return nil
	}
	if isChanged, err := m.changesOwner(edit); err != nil || isChanged {
		return err // The chain has ordered two versions of the asset, each with its own sidecar.
	}
	newcomer, err := m.findVersions(ctx, edit.mover, m.ReadGUID(ctx, edit.other))
	switch {
	case err != nil:
	case len(newcomer.removed) == 0:
		// The GUID was generated again, which is an edit like any other.
		if m.isGitConflict(result.Path) && !m.merge.IsCommitted {
			result, err = m.LookUpInTree(m.merge.Tree, result.Path)
			m.results, m.conflicts = append(m.results, result), append(m.conflicts, result.Path)
		}
	case m.merge.IsCherryPick:
		// Another asset has replaced the edited one. Only a merge may drop the edit, because that keeps its commit.
		m.results, m.conflicts = append(m.results, edit.other), append(m.conflicts, result.Path)
	case result != edit.other:
		m.sources = append(m.sources, edit.other)
	}
	return err
}

// mergeVersionsAt makes the merge of edit into moved the result at that path, which is current so far.
// It returns false for a conflict that nobody can resolve, because the merge is committed.
func (m *sidecarMerger) mergeVersionsAt(ctx context.Context, edit displacedEdit, base, moved, current File) (isHandled bool, _ error) {
	ours, theirs := edit.edited, moved
	base.Path, ours.Path = moved.Path, moved.Path
	if edit.editor != m.merge.Ours {
		ours, theirs = theirs, ours
	}
	merged, isMerged, err := m.mergeVersions(ctx, m.merge.Ours, base, ours, theirs)
	if err == nil && isMerged && base.IsAbsent() && ours.ID != theirs.ID {
		// A driver that never conflicts, such as union, has kept both values of every key that differs.
		merged, err = m.writeWholeFileConflict(ctx, ours, theirs)
		isMerged = false
	}
	switch {
	case err != nil || !isMerged && m.merge.IsCommitted:
		return false, err
	case !isMerged:
		m.results, m.conflicts = append(m.results, merged), append(m.conflicts, moved.Path)
	case merged != current || m.isConflict(moved.Path):
		m.results = append(m.results, merged)
	}
	m.destinations = append(m.destinations, moved.Path)
	return true, nil
}

// findSharedVersion returns the newest version of the edited sidecar that both sides have had, as after a squash or a
// carry. isContained reports that edit.mover has had the whole edit, at its old path or at movedPath.
func (m *sidecarMerger) findSharedVersion(ctx context.Context, edit displacedEdit, movedPath string) (shared File, isContained bool, _ error) {
	shared = edit.base
	if m.base.IsZero() || edit.edited.ID == shared.ID {
		return shared, edit.edited.ID == shared.ID, nil
	}
	if m.merge.IsCherryPick && edit.editor == m.merge.Theirs {
		// Only the asset's chain can show that a picked commit has landed. Any other one is a new change from its parent.
		if isChanged, err := m.changesOwner(edit); err != nil || !isChanged {
			return shared, false, err
		}
	}
	moverVersions, moverError := m.listVersions(ctx, edit.mover, edit.guid, edit.edited.Path, movedPath)
	editorVersions, editorError := m.listVersions(ctx, edit.editor, edit.guid, edit.edited.Path)
	if err := cmp.Or(moverError, editorError); err != nil {
		return shared, false, err
	}
	for _, version := range editorVersions {
		if slices.ContainsFunc(moverVersions, func(other File) bool { return other.ID == version.ID }) {
			shared = version
		}
	}
	for _, version := range moverVersions[max(0, len(moverVersions)-maxSidecarVersions):] {
		merged, isMerged, err := m.MergeFile(ctx, shared.ID, version, edit.edited)
		if err != nil || isMerged && merged.ID == version.ID {
			return shared, err == nil, err
		}
	}
	return shared, false, nil
}

// isSharingAmbiguous reports whether edit merges into moved from the merge base, with another result than the shared
// version gives. One side has then undone a change, and equal content does not prove that it was the other side's.
func (m *sidecarMerger) isSharingAmbiguous(ctx context.Context, edit displacedEdit, moved, current, shared File, isContained bool) (bool, error) {
	// Nobody can resolve a conflict in a committed merge, whose edit must still leave the other asset.
	if m.merge.IsCommitted || m.merge.IsCherryPick && isContained || shared.ID == edit.base.ID && !isContained {
		return false, nil
	}
	fromBase, isMerged, err := m.MergeFile(ctx, edit.base.ID, moved, edit.edited)
	if err != nil || !isMerged {
		return false, err
	}
	if isContained {
		return fromBase.ID != moved.ID && fromBase.ID != current.ID, nil
	}
	fromShared, _, err := m.MergeFile(ctx, shared.ID, moved, edit.edited)
	return fromShared.ID != fromBase.ID, err
}

// listVersions returns, oldest first, the sidecars with guid that the commits of side since the base have at paths.
func (m *sidecarMerger) listVersions(ctx context.Context, side oid.ID, guid string, paths ...string) ([]File, error) {
	arguments := []string{"--full-history", side.String()}
	for _, base := range m.bases {
		arguments = append(arguments, "^"+base.String())
	}
	arguments = append(arguments, "--")
	for _, filePath := range paths {
		arguments = append(arguments, ":(literal)"+filePath)
	}
	commits, err := m.listCommits(ctx, arguments...)
	if err != nil {
		return nil, err
	}
	var versions []File
	for _, commit := range commits {
		isOutdated, err := m.lacksChangeOfBase(ctx, commit, paths[0])
		if err != nil {
			return nil, err
		}
		if isOutdated {
			continue
		}
		files, err := m.LookUpFiles(commit, paths)
		if err != nil {
			return nil, err
		}
		versions = append(versions, slices.DeleteFunc(files, func(file File) bool { return m.ReadGUID(ctx, file) != guid })...)
	}
	return versions, nil
}

// lacksChangeOfBase reports whether commit is from before its side merged the base's version of filePath.
// It then has older settings, which a later revert can equal.
func (m *sidecarMerger) lacksChangeOfBase(ctx context.Context, commit oid.ID, filePath string) (bool, error) {
	if m.merge.IsCherryPick {
		return false, nil
	}
	for _, base := range m.bases {
		forkPoint, err := m.FindMergeBase(ctx, commit, base)
		if err != nil {
			return false, err
		}
		if versions, err := m.LookUpVersions(filePath, forkPoint, base); err != nil || versions[0].ID != versions[1].ID {
			return err == nil, err
		}
	}
	return false, nil
}
