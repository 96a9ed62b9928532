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
}

func (s *Session) newSidecarMerge(plan carryPlan, owners []carry.File) sidecarMerge {
	merge := sidecarMerge{
		workingCopy: s.workingCopy, plan: plan, mergeBases: map[oid.ID]oid.ID{},
		owners: map[filekey.Key]carry.File{}, sources: map[filekey.Key]string{},
	}
	for _, owner := range owners {
		merge.owners[owner.GetKey()] = owner
	}
	for _, file := range plan.Files {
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
	// The sidecar of another asset, which had this path before, has nothing to merge.
	ourGUID, theirGUID := m.workingCopy.ReadGUID(ctx, ours), m.workingCopy.ReadGUID(ctx, file.File)
	if ourGUID != theirGUID && ourGUID != "" && theirGUID != "" {
		return true, nil
	}
	revision := m.plan.revisions[file.Revision]
	mergeBase, isKnown := m.mergeBases[revision]
	if !isKnown {
		mergeBase, err = m.workingCopy.FindMergeBase(ctx, m.plan.parent, revision)
		if err != nil {
			return false, err
		}
		m.mergeBases[revision] = mergeBase
	}
	ancestor, err := m.workingCopy.LookUpFile(mergeBase, ourPath)
	if err != nil {
		return false, err
	}
	theirs := file.File
	ours.Path = theirs.Path
	file.File, isMerged, err = m.workingCopy.MergeFile(ctx, ancestor.ID, ours, theirs)
	if isMerged || err != nil {
		return isMerged, err
	}
	// An earlier carry or squash gave the parent a version of the other branch, which the merge base does not show.
	isSuperseded, err := m.workingCopy.HadContent(ctx, mergeBase, revision, ourPath, ours.ID)
	if isSuperseded {
		file.File = theirs
	}
	return isSuperseded, err
}

// moveOrphanedSidecars appends the move of each mergeable GUID sidecar that files would leave at the old path of its
// owner. The move's author has not pushed the sidecar's move, or the branch that had it is gone.
func (m sidecarMerge) moveOrphanedSidecars(ctx context.Context, files []carry.File) ([]carry.File, error) {
	isPlanned := m.plan.findKeys()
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
			newPath := destination.Path + path.Ext(sidecar.Path)
			if isPlanned[filekey.FromPath(sidecar.Path)] || isPlanned[filekey.FromPath(newPath)] {
				continue
			}
			existing, err := m.workingCopy.LookUpFile(m.plan.parent, newPath)
			if err != nil {
				return nil, err
			}
			if existing.IsAbsent() && m.workingCopy.ReadGUID(ctx, sidecar) != "" {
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
		files = append(files, created, deleted)
		needs[owner.GetKey()] = append(needs[owner.GetKey()], created.GetKey(), deleted.GetKey())
	}
	for index, file := range files {
		files[index].Needs = append(files[index].Needs, needs[file.GetKey()]...)
	}
	return files, nil
}
