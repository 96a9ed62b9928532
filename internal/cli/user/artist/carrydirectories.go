package artist

import (
	"context"
	"maps"
	"path"
	"slices"

	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/workcopy"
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
		sidecars, err := s.workingCopy.ListSidecars(plan.parent, directory)
		if err != nil {
			return nil, err
		}
		for _, sidecar := range sidecars {
			isUsedGUID[s.workingCopy.ReadGUID(ctx, sidecar)] = true
		}
	}
	for _, directory := range slices.Sorted(maps.Keys(createdIndexes)) {
		indexes := createdIndexes[directory]
		first := files[indexes[0]]
		sidecars, err := s.listMissingSidecars(plan.parent, plan.revisions[first.Revision], directory)
		if err != nil {
			return nil, err
		}
		for _, sidecar := range sidecars {
			if guid := s.workingCopy.ReadGUID(ctx, sidecar); guid == "" || isUsedGUID[guid] {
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

// listMissingSidecars returns the sidecars of directory that revision has and parent lacks, except those whose
// path has an uncommitted new file.
func (s *Session) listMissingSidecars(parent, revision oid.ID, directory string) ([]workcopy.File, error) {
	sidecars, err := s.workingCopy.ListSidecars(revision, directory)
	var missing []workcopy.File
	for _, sidecar := range sidecars {
		versions, err := s.workingCopy.LookUpVersions(sidecar.Path, parent, s.workingCopy.Head)
		if err != nil {
			return nil, err
		}
		// applyCarry reports a committed version as a conflict, and keeps it.
		if versions[0].IsAbsent() && (!versions[1].IsAbsent() || !s.workingCopy.IsOnDisk(sidecar.Path)) {
			missing = append(missing, sidecar)
		}
	}
	return missing, err
}
