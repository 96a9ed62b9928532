package snapshot

import (
	"context"
	"path"
	"slices"

	"causal.example/causal/internal/chain/moves"
	"causal.example/causal/internal/chain/plans"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// IdentityChanges has the paths of the sidecars by which a commit breaks the references to an asset.
type IdentityChanges struct {
	// Replaced had the GUID of an asset that is still beside them, and have another one or are deleted.
	Replaced []string
	// Abandoned had the GUID of an asset that has moved without it.
	Abandoned []string
	// Repeated have the same GUID as another one of them.
	Repeated []string
}

// IsEmpty reports that every asset keeps its identity.
func (c IdentityChanges) IsEmpty() bool {
	return len(c.Replaced)+len(c.Abandoned)+len(c.Repeated) == 0
}

// identityCheck is the state of FindIdentityChanges.
type identityCheck struct {
	ctx          context.Context
	repo         *gitrepo.Repository
	base, commit oid.ID
	// mergeParents has the parents of each unpushed merge.
	mergeParents [][]oid.ID
	// createdPaths has the paths of the created files by their blob.
	createdPaths map[oid.ID][]string
	// pathsByGUID has the sidecars that have gained each GUID.
	pathsByGUID map[string][]string
}

// FindIdentityChanges compares the unpushed commit with its pushed ancestor base. It reads only the sidecars that
// the user has changed, so it misses the copy of a GUID that neither the user nor a merge of theirs has touched.
// An asset that changes together with its GUID is a new one.
func FindIdentityChanges(ctx context.Context, repo *gitrepo.Repository, base, commit oid.ID) (IdentityChanges, error) {
	differences, err := repo.Trees.Diff(base, commit)
	if err != nil {
		return IdentityChanges{}, err
	}
	check := identityCheck{
		ctx: ctx, repo: repo, base: base, commit: commit,
		createdPaths: map[oid.ID][]string{}, pathsByGUID: map[string][]string{},
	}
	for _, difference := range differences {
		if difference.Old.IsAbsent() && difference.New.ID != moves.EmptyBlob {
			check.createdPaths[difference.New.ID] = append(check.createdPaths[difference.New.ID], difference.New.Path)
		}
	}
	differences = slices.DeleteFunc(differences, func(difference trees.Difference) bool {
		isMoved := difference.New.IsAbsent() && len(check.createdPaths[difference.Old.ID]) > 0
		return !isSidecarDifference(difference) && !isMoved
	})
	if len(differences) == 0 {
		return IdentityChanges{}, nil
	}
	if differences, err = check.selectOwnDifferences(differences); err != nil {
		return IdentityChanges{}, err
	}
	var sidecars, movedFiles []trees.Difference
	for _, difference := range differences {
		if isSidecarDifference(difference) {
			sidecars = append(sidecars, difference)
		} else {
			movedFiles = append(movedFiles, difference)
		}
	}
	changes, err := check.compareSidecars(sidecars)
	if err != nil {
		return changes, err
	}
	return changes, check.addRemainingSidecars(movedFiles, &changes)
}

// addRemainingSidecars adds to changes the unchanged sidecars at the old paths of movedFiles, if those have moved without a GUID.
func (c *identityCheck) addRemainingSidecars(movedFiles []trees.Difference, changes *IdentityChanges) error {
	for _, moved := range movedFiles {
		sidecars, err := c.repo.Trees.ListSidecars(c.commit, moved.Old.Path)
		if err != nil {
			return err
		}
		for _, sidecar := range sidecars {
			old, err := c.repo.Trees.LookUpFile(c.base, sidecar.Path)
			if err != nil {
				return err
			}
			if old.ID != sidecar.ID {
				continue
			}
			if err := c.checkMovedOwner(sidecar.Path, moved.Old, ReadGUID(c.ctx, c.repo, sidecar), changes); err != nil {
				return err
			}
		}
	}
	return c.ctx.Err()
}

func isSidecarDifference(difference trees.Difference) bool {
	return plans.CanHaveGUID(difference.New.Path)
}

// selectOwnDifferences omits the versions that a carry or a merge has taken from another branch. It sets c.mergeParents.
func (c *identityCheck) selectOwnDifferences(differences []trees.Difference) ([]trees.Difference, error) {
	own, err := ListOwnDifferences(c.ctx, c.repo, c.commit)
	if err != nil {
		return nil, err
	}
	merges, err := history.ListUnpushedMerges(c.ctx, c.repo, c.commit)
	if err != nil {
		return nil, err
	}
	isOwn := map[string]bool{}
	for _, difference := range own {
		isOwn[difference.New.Path] = true
	}
	for _, merge := range merges {
		parents, err := c.repo.Ancestry.ListParents(merge)
		if err != nil {
			return nil, err
		}
		c.mergeParents = append(c.mergeParents, parents)
		for _, difference := range differences {
			versions, err := c.repo.Trees.LookUpVersions(difference.New.Path, append([]oid.ID{merge}, parents...)...)
			if err != nil {
				return nil, err
			}
			if !slices.Contains(versions[1:], versions[0]) {
				isOwn[difference.New.Path] = true
			}
		}
	}
	return slices.DeleteFunc(differences, func(difference trees.Difference) bool { return !isOwn[difference.New.Path] }), nil
}

func (c *identityCheck) compareSidecars(sidecars []trees.Difference) (changes IdentityChanges, _ error) {
	lostGUIDs, gainedGUIDs := make([]string, len(sidecars)), make([]string, len(sidecars))
	var gained []trees.File
	isOrphanedGUID := map[string]bool{}
	for index, sidecar := range sidecars {
		oldGUID, newGUID := ReadGUID(c.ctx, c.repo, sidecar.Old), ReadGUID(c.ctx, c.repo, sidecar.New)
		if oldGUID == newGUID {
			continue
		}
		lostGUIDs[index], gainedGUIDs[index] = oldGUID, newGUID
		owner, err := c.repo.Trees.LookUpEntry(c.base, filekey.GetGroupPath(sidecar.Old.Path))
		if err != nil {
			return changes, err
		}
		if oldGUID != "" && owner.IsAbsent() {
			isOrphanedGUID[oldGUID] = true
		}
		if newGUID != "" {
			c.pathsByGUID[newGUID] = append(c.pathsByGUID[newGUID], sidecar.New.Path)
			gained = append(gained, sidecar.New)
		}
	}
	for index, sidecar := range sidecars {
		// A sidecar that an earlier move has left without an asset may follow that asset.
		if !isOrphanedGUID[gainedGUIDs[index]] {
			if err := c.checkLostGUID(sidecar.Old.Path, lostGUIDs[index], &changes); err != nil {
				return changes, err
			}
		}
		if hasOtherOwner(c.pathsByGUID[gainedGUIDs[index]], sidecar.New.Path) {
			changes.Repeated = append(changes.Repeated, sidecar.New.Path)
		}
	}
	merged, err := c.listMergedCopies(gained)
	changes.Repeated = append(changes.Repeated, merged...)
	slices.Sort(changes.Repeated)
	changes.Repeated = slices.Compact(changes.Repeated)
	if err != nil {
		return changes, err
	}
	return changes, c.ctx.Err()
}

// hasOtherOwner reports whether one of sidecarPaths belongs to another asset than sidecarPath.
func hasOtherOwner(sidecarPaths []string, sidecarPath string) bool {
	owner := filekey.GetGroupKey(filekey.FromPath(sidecarPath))
	return slices.ContainsFunc(sidecarPaths, func(other string) bool { return filekey.GetGroupKey(filekey.FromPath(other)) != owner })
}

// checkLostGUID adds sidecarPath, which no longer has guid, to changes if its asset still exists and no asset has guid.
func (c *identityCheck) checkLostGUID(sidecarPath, guid string, changes *IdentityChanges) error {
	if guid == "" {
		return nil
	}
	for _, successor := range c.pathsByGUID[guid] {
		owner, err := c.repo.Trees.LookUpEntry(c.commit, filekey.GetGroupPath(successor))
		if err != nil || !owner.IsAbsent() {
			return err
		}
	}
	ownerPath := filekey.GetGroupPath(sidecarPath)
	oldOwner, err := c.repo.Trees.LookUpEntry(c.base, ownerPath)
	if err != nil || oldOwner.IsAbsent() {
		return err
	}
	newOwner, err := c.repo.Trees.LookUpEntry(c.commit, ownerPath)
	if err != nil {
		return err
	}
	if newOwner.IsAbsent() {
		return c.checkMovedOwner(sidecarPath, oldOwner, guid, changes)
	}
	hasGUID, err := c.hasGUID(ownerPath)
	if !hasGUID || oldOwner.ID == newOwner.ID {
		changes.Replaced = append(changes.Replaced, sidecarPath)
	}
	return err
}

// checkMovedOwner adds sidecarPath, which had guid, to changes if the bytes of its deleted owner are at a new path without guid.
func (c *identityCheck) checkMovedOwner(sidecarPath string, owner trees.File, guid string, changes *IdentityChanges) error {
	if guid == "" || len(c.pathsByGUID[guid]) > 0 {
		return nil
	}
	for _, newPath := range c.createdPaths[owner.ID] {
		if filekey.FromPath(newPath) == filekey.FromPath(owner.Path) {
			return nil // Only its spelling has changed.
		}
		hasGUID, err := c.hasGUID(newPath)
		if err != nil {
			return err
		}
		// A file with another name and a GUID of its own is a duplicate.
		if !hasGUID || path.Base(newPath) == path.Base(owner.Path) {
			changes.Abandoned = append(changes.Abandoned, sidecarPath)
			break
		}
	}
	return nil
}

func (c *identityCheck) hasGUID(ownerPath string) (bool, error) {
	sidecars, err := c.repo.Trees.ListSidecars(c.commit, ownerPath)
	return slices.ContainsFunc(sidecars, func(sidecar trees.File) bool { return ReadGUID(c.ctx, c.repo, sidecar) != "" }), err
}

// listMergedCopies returns each of sidecars that has the blob of a sidecar in which the parents of a merge differ, and that sidecar.
// Git writes such a pair if it takes a new sidecar for the rename of one that the other side has renamed.
func (c *identityCheck) listMergedCopies(sidecars []trees.File) (copies []string, _ error) {
	if len(sidecars) == 0 {
		return nil, nil
	}
	pathsByBlob := map[oid.ID]string{}
	for _, sidecar := range sidecars {
		pathsByBlob[sidecar.ID] = sidecar.Path
	}
	for _, parents := range c.mergeParents {
		differences, err := c.repo.Trees.Diff(parents[0], parents[1])
		if err != nil {
			return nil, err
		}
		for _, difference := range differences {
			if !isSidecarDifference(difference) {
				continue
			}
			other, err := c.repo.Trees.LookUpFile(c.commit, difference.New.Path)
			if err != nil {
				return nil, err
			}
			if ownPath := pathsByBlob[other.ID]; ownPath != "" && hasOtherOwner([]string{ownPath}, other.Path) {
				copies = append(copies, ownPath, other.Path)
			}
		}
	}
	return copies, nil
}
