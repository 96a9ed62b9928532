package snapshot

import (
	"context"
	"path"
	"slices"
	"strings"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/evidence"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/object"
)

// ListIgnoredSidecars returns the ignored sidecars with a GUID of the files that changes create, and of their new directories.
// It omits a kind that the project does not track: no file of changes, and none of the nearest committed directory, has its suffix.
func ListIgnoredSidecars(ctx context.Context, repo *gitrepo.Repository, changes []Change) ([]string, error) {
	isChanged, isTrackedSuffix := map[string]bool{}, map[string]bool{}
	for _, change := range changes {
		isChanged[change.Path], isTrackedSuffix[path.Ext(change.Path)] = true, true
	}
	owners, err := listCreatedOwners(repo, changes)
	if err != nil {
		return nil, err
	}
	var selectors []pathspec.Selector
	for _, owner := range owners {
		for _, suffix := range filekey.SidecarSuffixes {
			sidecarPath := owner + suffix
			if isChanged[sidecarPath] || !repo.IsOnDisk(sidecarPath) {
				continue
			}
			if _, hasGUID := evidence.ParseGUID(ReadSmallWorkingFile(repo, sidecarPath, chain.MaxSidecarSize)); !hasGUID {
				continue
			}
			if !isTrackedSuffix[suffix] {
				if isTrackedSuffix[suffix], err = hasCommittedNeighbor(repo, sidecarPath, suffix); err != nil {
					return nil, err
				}
			}
			if isTrackedSuffix[suffix] {
				selectors = append(selectors, pathspec.Selector{Kind: pathspec.KindFile, Path: sidecarPath})
			}
		}
	}
	return ListIgnoredFiles(ctx, repo, selectors)
}

// listCreatedOwners returns the paths of changes, and the directories above them, that HEAD lacks. It omits sidecars.
func listCreatedOwners(repo *gitrepo.Repository, changes []Change) (owners []string, _ error) {
	isVisited := map[string]bool{"": true}
	for _, change := range changes {
		if _, isSidecar := filekey.GetSidecarOwner(filekey.FromPath(change.Path)); isSidecar {
			continue
		}
		for current := change.Path; !isVisited[current]; current = gitrepo.GetParent(current) {
			isVisited[current] = true
			committed, err := repo.Trees.LookUpEntry(repo.Head, current)
			if err != nil {
				return nil, err
			}
			if !committed.IsAbsent() {
				break
			}
			owners = append(owners, current)
		}
	}
	return owners, nil
}

// hasCommittedNeighbor reports whether the nearest directory above filePath that HEAD has contains a name with suffix.
func hasCommittedNeighbor(repo *gitrepo.Repository, filePath, suffix string) (bool, error) {
	root, err := repo.Trees.GetRoot(repo.Head)
	if err != nil {
		return false, err
	}
	for directory := filePath; directory != ""; {
		directory = gitrepo.GetParent(directory)
		entry, err := repo.Trees.LookUpExact(root, directory)
		if err != nil {
			return false, err
		}
		if entry.Mode == object.ModeTree {
			entries, err := repo.Trees.ListEntries(entry.ID)
			return slices.ContainsFunc(entries, func(entry object.TreeEntry) bool { return strings.HasSuffix(string(entry.Name), suffix) }), err
		}
	}
	return false, nil
}
