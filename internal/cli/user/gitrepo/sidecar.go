package gitrepo

import (
	"path"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// ListSidecars returns the files of commit that are sidecars of ownerPath, which commit need not have.
func (repo *Repository) ListSidecars(commit oid.ID, ownerPath string) ([]File, error) {
	directory, err := repo.FindEntry(commit, GetParent(ownerPath))
	if err != nil || directory.Mode != object.ModeTree {
		return nil, err
	}
	decoded, err := repo.readTree(directory.ID)
	if err != nil {
		return nil, err
	}
	var sidecars []File
	for _, index := range decoded.getSidecarIndexes()[filekey.FromPath(path.Base(ownerPath))] {
		sidecars = append(sidecars, NewChild(directory, decoded.entries[index]))
	}
	return sidecars, nil
}

// HasSidecarOwner reports whether filePath is the sidecar of a file or directory of commit.
func (repo *Repository) HasSidecarOwner(commit oid.ID, filePath string) (bool, error) {
	ownerKey, isSidecar := filekey.GetSidecarOwner(filekey.FromPath(filePath))
	if !isSidecar {
		return false, nil
	}
	owner, err := repo.FindEntry(commit, string(ownerKey))
	return !owner.IsAbsent(), err
}

// indexSidecars maps the key of a name to the indexes of its sidecars in entries.
func indexSidecars(entries []object.TreeEntry) map[filekey.Key][]int {
	indexes := map[filekey.Key][]int{}
	for index, entry := range entries {
		owner, isSidecar := filekey.GetSidecarOwner(filekey.FromPath(string(entry.Name)))
		if isSidecar && entry.Mode.IsBlob() {
			indexes[owner] = append(indexes[owner], index)
		}
	}
	return indexes
}
