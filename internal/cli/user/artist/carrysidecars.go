package artist

import (
	"context"
	"maps"
	"path"
	"slices"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// sidecarMerge computes the versions that a carry gives to mergeable sidecars.
type sidecarMerge struct {
	workingCopy *workcopy.Copy
	plan        carryPlan
	mergeBases  map[oid.ID]oid.ID
	// owners has the carry's unmergeable files.
	owners map[filekey.Key]carry.File
	// sources maps the destination of a carried move to the path that the carry's parent has the asset at.
	sources map[filekey.Key]string
	// isMovePath has the sources and destinations of all carried moves.
	isMovePath map[filekey.Key]bool
	// baseRevisions has the BaseRevision of each sidecar in the plan.
	baseRevisions map[filekey.Key]oid.ID
	// parentVersions caches, by merge base and path, the versions that the carry's parent has had since that base.
	parentVersions map[oid.ID]map[string][]workcopy.CommittedVersion
}

func (s *Session) newSidecarMerge(plan carryPlan, owners []carry.File) sidecarMerge {
	merge := sidecarMerge{
		workingCopy: s.workingCopy, plan: plan, mergeBases: map[oid.ID]oid.ID{},
		owners: map[filekey.Key]carry.File{}, sources: map[filekey.Key]string{}, baseRevisions: map[filekey.Key]oid.ID{},
		isMovePath: map[filekey.Key]bool{}, parentVersions: map[oid.ID]map[string][]workcopy.CommittedVersion{},
	}
	for _, sidecar := range plan.MergeableFiles {
		merge.baseRevisions[filekey.FromPath(sidecar.Link.Path)] = plan.revisions[sidecar.BaseRevision]
	}
	for _, owner := range owners {
		merge.owners[owner.GetKey()] = owner
	}
	for _, file := range plan.Files {
		for _, destination := range file.Link.MovedTo {
			merge.isMovePath[filekey.FromPath(file.Link.Path)], merge.isMovePath[filekey.FromPath(destination)] = true, true
		}
		if file.Link.MovedToCount == 1 && !merge.owners[filekey.FromPath(file.Link.Path)].PreviousID.IsZero() {
			merge.sources[filekey.FromPath(file.Link.MovedTo[0])] = file.Link.Path
		}
	}
	return merge
}

// mergeFile replaces the version of file, which is that of its revision, by its merge with the parent's. In a conflict
// the parent's content stays. A sidecar arrives, moves and leaves with its owner.
func (m sidecarMerge) mergeFile(ctx context.Context, file *carry.File) (isMerged bool, err error) {
	ownerKey, _ := filekey.GetSidecarOwner(file.GetKey())
	owner, ourPath := m.owners[ownerKey], file.Path
	if source := m.sources[ownerKey]; source != "" {
		ourPath = source + path.Ext(file.Path)
	}
	ours, err := m.workingCopy.LookUpFile(m.plan.parent, ourPath)
	if err != nil || (owner.IsAbsent() && file.IsAbsent()) || (ours.IsAbsent() && owner.PreviousID.IsZero()) {
		return true, err
	}
	revision := m.plan.revisions[file.Revision]
	mergeBase, err := m.findMergeBase(ctx, revision)
	if err != nil {
		return false, err
	}
	ancestor, err := m.workingCopy.LookUpFile(mergeBase, ourPath)
	if err != nil {
		return false, err
	}
	linked, isShared, err := m.findLinkedVersion(ctx, ancestor, m.baseRevisions[filekey.FromPath(ourPath)], revision)
	if err != nil {
		return false, err
	}
	if isOther, err := m.isOtherAsset(ctx, mergeBase, ownerKey, linked, ours, file.File); err != nil || isOther {
		return true, err
	}
	theirs := file.File
	ours.Path = theirs.Path
	file.File, isMerged, err = m.workingCopy.MergeFile(ctx, linked.ID, ours, theirs)
	if err == nil && isMerged && !isShared {
		// Either version can be the base, so both must give the result.
		var fromAncestor workcopy.File
		fromAncestor, isMerged, err = m.workingCopy.MergeFile(ctx, ancestor.ID, ours, theirs)
		if isMerged = isMerged && fromAncestor.ID == file.ID; !isMerged {
			file.File = ours
		}
	}
	if isMerged && err == nil {
		var isAmbiguous bool
		if isAmbiguous, err = m.dropsRevert(ctx, ourPath, revision, ours, theirs, file.File); isAmbiguous {
			file.File = ours
			return false, err
		}
	}
	if isMerged || err != nil {
		return isMerged, err
	}
	// An earlier carry or squash gave the parent a version of the other branch, which the merge base does not show.
	versions, err := m.workingCopy.ListVersions(ctx, revision, mergeBase, ourPath)
	for _, version := range slices.Backward(versions) {
		if version.ID == ours.ID {
			file.File = theirs
			return true, err
		}
		// If the parent has had the linked version, its return to an older one is a revert.
		if isShared && linked.ID != ancestor.ID && version.ID == linked.ID {
			break
		}
	}
	return false, err
}

// isOtherAsset reports whether ours is the sidecar of an asset that a move has taken from the path of ownerKey or has
// replaced there, or that was created there separately. It has nothing to merge with theirs.
// Otherwise a GUID that a side has changed is merged like any line.
func (m sidecarMerge) isOtherAsset(
	ctx context.Context, mergeBase oid.ID, ownerKey filekey.Key, linked, ours, theirs workcopy.File,
) (bool, error) {
	if m.sources[ownerKey] != "" {
		return false, nil
	}
	if !m.isMovePath[ownerKey] {
		// The sides share the asset if the parent has a live link of it, or mergeBase has the file.
		if !linked.IsAbsent() || !m.baseRevisions[filekey.FromPath(theirs.Path)].IsZero() {
			return false, nil
		}
		owner := m.owners[ownerKey]
		if owner.IsAbsent() || owner.ID == owner.PreviousID {
			return false, nil
		}
		if baseOwner, err := m.workingCopy.LookUpFile(mergeBase, owner.Path); err != nil || !baseOwner.IsAbsent() {
			return false, err
		}
	}
	ourGUID, theirGUID := m.workingCopy.ReadGUID(ctx, ours), m.workingCopy.ReadGUID(ctx, theirs)
	return ourGUID != theirGUID && ourGUID != "" && theirGUID != "" && m.workingCopy.ReadGUID(ctx, linked) != theirGUID, nil
}

// dropsRevert reports whether the parent and revision have both had a version of a sidecar that is newer than
// the linked one, as after a squash, and the merge of ours and theirs from that version does not give result.
func (m sidecarMerge) dropsRevert(ctx context.Context, ourPath string, revision oid.ID, ours, theirs, result workcopy.File) (bool, error) {
	mergeBase := m.mergeBases[revision]
	if mergeBase.IsZero() || ours.ID == theirs.ID || ours.IsAbsent() || theirs.IsAbsent() {
		return false, nil
	}
	if _, isKnown := m.parentVersions[mergeBase]; !isKnown {
		versions, err := m.workingCopy.ListVersionsByPath(ctx, m.plan.parent, mergeBase)
		if err != nil {
			return false, err
		}
		m.parentVersions[mergeBase] = versions
	}
	ourVersions := m.parentVersions[mergeBase][ourPath]
	if len(ourVersions) == 0 {
		return false, nil
	}
	theirVersions, err := m.workingCopy.ListVersions(ctx, revision, mergeBase, ourPath, theirs.Path)
	if err != nil {
		return false, err
	}
	baseRevision := m.baseRevisions[filekey.FromPath(ourPath)]
	older, err := m.workingCopy.LookUpVersions(ourPath, mergeBase, baseRevision)
	if err != nil {
		return false, err
	}
	for _, version := range slices.Backward(theirVersions) {
		if version.ID.IsZero() || version.ID == older[0].ID || version.ID == older[1].ID {
			continue
		}
		for _, ourVersion := range ourVersions {
			if ourVersion.ID != version.ID {
				continue
			}
			isNewer, err := m.isAfterLink(ctx, baseRevision, mergeBase, ourVersion.Commit, version.Commit)
			if err != nil {
				return false, err
			}
			if isNewer {
				fromShared, isMerged, err := m.workingCopy.MergeFile(ctx, version.ID, ours, theirs)
				return !isMerged || fromShared.ID != result.ID, err
			}
		}
	}
	return false, nil
}

// isAfterLink reports whether one of commits, which mergeBase lacks, descends from baseRevision, or mergeBase does.
func (m sidecarMerge) isAfterLink(ctx context.Context, baseRevision, mergeBase oid.ID, commits ...oid.ID) (bool, error) {
	if baseRevision.IsZero() {
		return true, nil
	}
	for _, commit := range append(commits, mergeBase) {
		if isNewer, err := m.workingCopy.IsAncestor(ctx, baseRevision, commit); err != nil || isNewer {
			return isNewer, err
		}
	}
	return false, nil
}

// mergeMode gives owner the parent's executable bit, if only the parent has changed it.
func (m sidecarMerge) mergeMode(ctx context.Context, owner *carry.File) error {
	ours, err := m.workingCopy.LookUpFile(m.plan.parent, owner.Path)
	if err != nil || ours.IsAbsent() || owner.IsAbsent() || ours.Mode == owner.Mode {
		return err
	}
	revision := m.plan.revisions[owner.Revision]
	mergeBase, err := m.findMergeBase(ctx, revision)
	if err == nil {
		owner.File, err = m.workingCopy.MergeMode(ctx, owner.File, mergeBase, m.plan.parent, revision)
	}
	return err
}

func (m sidecarMerge) findMergeBase(ctx context.Context, revision oid.ID) (_ oid.ID, err error) {
	if _, isKnown := m.mergeBases[revision]; !isKnown {
		m.mergeBases[revision], err = m.workingCopy.FindMergeBase(ctx, m.plan.parent, revision)
	}
	return m.mergeBases[revision], err
}

// findLinkedVersion returns a sidecar as baseRevision has it, if that is newer than the merge base, and otherwise ancestor.
// Carries do not advance the merge base. isShared reports that both the parent and revision have had the result.
func (m sidecarMerge) findLinkedVersion(
	ctx context.Context, ancestor workcopy.File, baseRevision, revision oid.ID,
) (_ workcopy.File, isShared bool, _ error) {
	linked, err := m.workingCopy.LookUpFile(baseRevision, ancestor.Path)
	if err != nil || linked.IsAbsent() || linked.ID == ancestor.ID {
		return ancestor, true, err
	}
	mergeBase, sharingCount := m.mergeBases[revision], 0
	if !mergeBase.IsZero() {
		if isOlder, err := m.workingCopy.IsAncestor(ctx, baseRevision, mergeBase); err != nil || isOlder {
			return ancestor, true, err
		}
	}
	for _, side := range []oid.ID{m.plan.parent, revision} {
		hadContent, err := m.workingCopy.HadContent(ctx, mergeBase, side, linked.Path, linked.ID)
		if err != nil {
			return linked, false, err
		}
		if hadContent {
			sharingCount++
		}
	}
	return linked, sharingCount == 2, nil
}

// isOrphan reports whether sidecar, a file of the parent, must follow the move that revision made to newPath.
// If the carry deletes it, that holds only if the history of revision lacks it.
func (m sidecarMerge) isOrphan(
	ctx context.Context, sidecar workcopy.File, newPath string, revision oid.ID, isDeleted bool,
) (bool, error) {
	existing, err := m.workingCopy.LookUpFile(m.plan.parent, newPath)
	if err != nil || !existing.IsAbsent() {
		return false, err
	}
	if !isDeleted {
		return m.workingCopy.ReadGUID(ctx, sidecar) != "", nil
	}
	mergeBase, err := m.findMergeBase(ctx, revision)
	if err != nil {
		return false, err
	}
	ancestor, err := m.workingCopy.LookUpFile(mergeBase, sidecar.Path)
	if err != nil || !ancestor.IsAbsent() {
		return false, err
	}
	hadContent, err := m.workingCopy.HadContent(ctx, mergeBase, revision, sidecar.Path, sidecar.ID)
	return !hadContent, err
}

// moveOrphanedSidecars appends the move of each mergeable GUID sidecar that files would leave at the old path of its
// owner. The move's author has not pushed the sidecar's move, or the branch that had it is gone. It also
// moves each sidecar that files delete only because that author never had it.
func (m sidecarMerge) moveOrphanedSidecars(ctx context.Context, files []carry.File) ([]carry.File, error) {
	isPlanned, isDeleted := m.plan.findKeys(), map[filekey.Key]bool{}
	for _, file := range files {
		isDeleted[file.GetKey()] = file.IsMergeable && file.IsAbsent()
	}
	var orphans []workcopy.File
	destinations := map[string]carry.File{}
	for _, key := range slices.Sorted(maps.Keys(m.sources)) {
		source, destination := m.owners[filekey.FromPath(m.sources[key])], m.owners[key]
		if !source.IsAbsent() || source.IsOnBranch || destination.IsAbsent() {
			continue
		}
		sidecars, err := m.workingCopy.ListSidecars(m.plan.parent, source.Path)
		if err != nil {
			return nil, err
		}
		for _, sidecar := range sidecars {
			key, newPath := filekey.FromPath(sidecar.Path), destination.Path+path.Ext(sidecar.Path)
			if isPlanned[filekey.FromPath(newPath)] || (isPlanned[key] && !isDeleted[key]) {
				continue
			}
			isOrphan, err := m.isOrphan(ctx, sidecar, newPath, m.plan.revisions[source.Revision], isDeleted[key])
			if err != nil {
				return nil, err
			}
			if isOrphan {
				orphans, destinations[sidecar.Path] = append(orphans, sidecar), destination
			}
		}
	}
	if len(orphans) == 0 {
		return files, nil
	}
	isUnmergeable, err := m.workingCopy.FindUnmergeable(ctx, slices.Collect(maps.Keys(destinations)))
	if err != nil {
		return nil, err
	}
	needs := map[filekey.Key][]filekey.Key{}
	for _, sidecar := range orphans {
		if isUnmergeable[sidecar.Path] {
			continue
		}
		owner := destinations[sidecar.Path]
		created := carry.File{
			File: sidecar, Revision: owner.Revision, Author: owner.Author, Branch: owner.Branch,
			IsMergeable: true, Needs: []filekey.Key{owner.GetKey()},
		}
		deleted := created
		created.Path = owner.Path + path.Ext(sidecar.Path)
		deleted.File, deleted.PreviousID = workcopy.File{Path: sidecar.Path}, sidecar.ID
		if files = append(files, created); !isDeleted[deleted.GetKey()] {
			files = append(files, deleted)
		}
		needs[owner.GetKey()] = append(needs[owner.GetKey()], created.GetKey(), deleted.GetKey())
	}
	for index, file := range files {
		files[index].Needs = append(files[index].Needs, needs[file.GetKey()]...)
	}
	return files, nil
}
