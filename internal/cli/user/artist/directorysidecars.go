package artist

import (
	"context"
	"maps"
	"path"
	"slices"

	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// addDirectorySidecars appends the sidecars of the directories that files create. Without one, Unity generates
// another GUID for the directory, which conflicts when the other branch is merged.
func (s *Session) addDirectorySidecars(ctx context.Context, plan carryPlan, files []carry.File) ([]carry.File, error) {
	createdIndexes, hasDelete := map[string][]int{}, map[string]bool{}
	for index, file := range files {
		for directory := path.Dir(file.Path); directory != "."; directory = path.Dir(directory) {
			if file.IsAbsent() {
				hasDelete[directory] = true
			} else if file.PreviousID.IsZero() {
				createdIndexes[directory] = append(createdIndexes[directory], index)
			}
		}
	}
	// A directory that the other branch moved keeps its GUID at the old path here, and no GUID may occur twice.
	isUsedGUID := map[string]bool{}
	for directory := range hasDelete {
		sidecars, err := s.repo.ListSidecars(plan.parent, directory)
		if err != nil {
			return nil, err
		}
		for _, sidecar := range sidecars {
			isUsedGUID[snapshot.ReadGUID(ctx, s.repo, sidecar)] = true
		}
	}
	for _, directory := range slices.Sorted(maps.Keys(createdIndexes)) {
		indexes := createdIndexes[directory]
		created := mapSlice(indexes, func(index int) carry.File { return files[index] })
		first, sidecars, err := s.findDirectorySidecars(plan, created, directory)
		if err != nil {
			return nil, err
		}
		for _, sidecar := range sidecars {
			if guid := snapshot.ReadGUID(ctx, s.repo, sidecar); guid == "" || isUsedGUID[guid] {
				continue
			}
			file := carry.File{
				File: sidecar, Revision: first.Revision, Author: first.Author, Branch: first.Branch,
				IsMergeable: true, IsOnBranch: first.IsOnBranch,
			}
			files = append(files, file)
			for _, index := range indexes {
				files[index].Needs = append(files[index].Needs, file.GetKey())
			}
		}
	}
	return files, nil
}

// findDirectorySidecars returns the first of created whose revision has missing sidecars of directory, and those.
// They can be in a later commit than the directory's first asset, as that asset's own can.
func (s *Session) findDirectorySidecars(
	plan carryPlan, created []carry.File, directory string,
) (carry.File, []gitrepo.File, error) {
	hasSameRevision := func(left, right carry.File) bool { return left.Revision == right.Revision }
	for _, file := range slices.CompactFunc(created, hasSameRevision) {
		sidecars, err := s.listMissingSidecars(plan.parent, plan.revisions[file.Revision], directory)
		if err != nil || len(sidecars) > 0 {
			return file, sidecars, err
		}
	}
	return carry.File{}, nil, nil
}

// listMissingSidecars returns the sidecars of directory that revision has and parent lacks, except those whose
// path has an uncommitted new file.
func (s *Session) listMissingSidecars(parent, revision oid.ID, directory string) ([]gitrepo.File, error) {
	sidecars, err := s.repo.ListSidecars(revision, directory)
	var missing []gitrepo.File
	for _, sidecar := range sidecars {
		versions, err := s.repo.LookUpVersions(sidecar.Path, parent, s.repo.Head)
		if err != nil {
			return nil, err
		}
		// applyCarry reports a committed version as a conflict, and keeps it.
		if versions[0].IsAbsent() && (!versions[1].IsAbsent() || !s.repo.IsOnDisk(sidecar.Path)) {
			missing = append(missing, sidecar)
		}
	}
	return missing, err
}

// addDirectorySidecars adds the created and deleted sidecars of the directories that have a change in l. It adds all or
// none, since one end of a move alone would duplicate or lose the directory's GUID: none if l lacks a change in a
// directory whose sidecar isIndivisible accepts. isCreatedOrDeleted has an entry for every changed path.
func (l localFiles) addDirectorySidecars(isCreatedOrDeleted map[string]bool, isIndivisible func(sidecarPath string) bool) {
	hasSelectedChange := map[string]bool{}
	for changedPath := range isCreatedOrDeleted {
		if l.hasPath(changedPath) {
			markAncestors(hasSelectedChange, string(filekey.FromPath(changedPath)))
		}
	}
	sidecarDirectories, hasOtherChange := map[string]string{}, map[string]bool{}
	for changedPath, isCandidate := range isCreatedOrDeleted {
		key := filekey.FromPath(changedPath)
		if owner, _ := filekey.GetSidecarOwner(key); isCandidate && hasSelectedChange[string(owner)] {
			sidecarDirectories[changedPath] = string(owner)
		} else if !l.hasPath(changedPath) {
			markAncestors(hasOtherChange, string(key))
		}
	}
	for sidecarPath, directory := range sidecarDirectories {
		if hasOtherChange[directory] && isIndivisible(sidecarPath) {
			return
		}
	}
	for sidecarPath := range sidecarDirectories {
		l.add(sidecarPath)
	}
}

// selectDirectorySidecars extends isSelected to the sidecars of the directories that the selected changes create or empty.
func (s *Session) selectDirectorySidecars(changes []snapshot.Change, isSelected func(path string) bool) (func(path string) bool, error) {
	selected, isCreatedOrDeleted := localFiles{}, map[string]bool{}
	for _, change := range changes {
		if isCreatedOrDeleted[change.Path] = false; isSelected(change.Path) {
			selected.add(change.Path)
		}
		if _, isSidecar := filekey.GetSidecarOwner(filekey.FromPath(change.Path)); isSidecar && !isSelected(change.Path) {
			committed, err := s.repo.LookUpFile(s.repo.Head, change.Path)
			if err != nil {
				return nil, err
			}
			isCreatedOrDeleted[change.Path] = committed.IsAbsent() || !s.repo.IsOnDisk(change.Path)
		}
	}
	explicit := maps.Clone(selected)
	selected.addDirectorySidecars(isCreatedOrDeleted, func(sidecarPath string) bool { return !s.repo.IsOnDisk(sidecarPath) })
	return func(path string) bool { return isSelected(path) || selected.hasPath(path) && !explicit.hasPath(path) }, nil
}

func matchEveryPath(string) bool { return true }

// markAncestors adds the directories above filePath, a relative path, to directories.
func markAncestors(directories map[string]bool, filePath string) {
	for directory := path.Dir(filePath); directory != "."; directory = path.Dir(directory) {
		directories[directory] = true
	}
}
