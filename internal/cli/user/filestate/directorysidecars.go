package filestate

import (
	"maps"
	"path"

	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// ListMissingSidecars returns the sidecars of directory that revision has and parent lacks, except those whose
// path has an uncommitted new file.
func ListMissingSidecars(repo *gitrepo.Repository, parent, revision oid.ID, directory string) ([]trees.File, error) {
	sidecars, err := repo.Trees.ListSidecars(revision, directory)
	var missing []trees.File
	for _, sidecar := range sidecars {
		versions, err := repo.Trees.LookUpVersions(sidecar.Path, parent, repo.Head)
		if err != nil {
			return nil, err
		}
		// applyCarry reports a committed version as a conflict, and keeps it.
		if versions[0].IsAbsent() && (!versions[1].IsAbsent() || !repo.IsOnDisk(sidecar.Path)) {
			missing = append(missing, sidecar)
		}
	}
	return missing, err
}

// AddDirectorySidecars adds the created and deleted sidecars of the directories that have a change in l. It adds all or
// none, since one end of a move alone would duplicate or lose the directory's GUID: none if l lacks a change in a
// directory whose sidecar isIndivisible accepts. isCreatedOrDeleted has an entry for every changed path.
func AddDirectorySidecars(l changeset.LocalFiles, isCreatedOrDeleted map[string]bool, isIndivisible func(sidecarPath string) bool) {
	hasSelectedChange := map[string]bool{}
	for changedPath := range isCreatedOrDeleted {
		if l.HasPath(changedPath) {
			markAncestors(hasSelectedChange, string(filekey.FromPath(changedPath)))
		}
	}
	sidecarDirectories, hasOtherChange := map[string]string{}, map[string]bool{}
	for changedPath, isCandidate := range isCreatedOrDeleted {
		key := filekey.FromPath(changedPath)
		if owner, _ := filekey.GetSidecarOwner(key); isCandidate && hasSelectedChange[string(owner)] {
			sidecarDirectories[changedPath] = string(owner)
		} else if !l.HasPath(changedPath) {
			markAncestors(hasOtherChange, string(key))
		}
	}
	for sidecarPath, directory := range sidecarDirectories {
		if hasOtherChange[directory] && isIndivisible(sidecarPath) {
			return
		}
	}
	for sidecarPath := range sidecarDirectories {
		l.Add(sidecarPath)
	}
}

// SelectDirectorySidecars extends isSelected to the sidecars of the directories that the selected changes create or empty.
func SelectDirectorySidecars(repo *gitrepo.Repository, changes []snapshot.Change, isSelected func(path string) bool) (func(path string) bool, error) {
	selected, isCreatedOrDeleted := changeset.LocalFiles{}, map[string]bool{}
	for _, change := range changes {
		if isCreatedOrDeleted[change.Path] = false; isSelected(change.Path) {
			selected.Add(change.Path)
		}
		if _, isSidecar := filekey.GetSidecarOwner(filekey.FromPath(change.Path)); isSidecar && !isSelected(change.Path) {
			committed, err := repo.Trees.LookUpFile(repo.Head, change.Path)
			if err != nil {
				return nil, err
			}
			isCreatedOrDeleted[change.Path] = committed.IsAbsent() || !repo.IsOnDisk(change.Path)
		}
	}
	explicit := maps.Clone(selected)
	AddDirectorySidecars(selected, isCreatedOrDeleted, func(sidecarPath string) bool { return !repo.IsOnDisk(sidecarPath) })
	return func(path string) bool { return isSelected(path) || selected.HasPath(path) && !explicit.HasPath(path) }, nil
}

// MatchEveryPath is the path filter that excludes nothing.
func MatchEveryPath(string) bool { return true }

// markAncestors adds the directories above filePath, a relative path, to directories.
func markAncestors(directories map[string]bool, filePath string) {
	for directory := path.Dir(filePath); directory != "."; directory = path.Dir(directory) {
		directories[directory] = true
	}
}
