package gitrepo

import (
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// HasSidecarOwner reports whether filePath is the sidecar of a file or directory of commit.
func (repo *Repository) HasSidecarOwner(commit oid.ID, filePath string) (bool, error) {
	ownerKey, isSidecar := filekey.GetSidecarOwner(filekey.FromPath(filePath))
	if !isSidecar {
		return false, nil
	}
	owner, err := repo.Trees.LookUpEntry(commit, string(ownerKey))
	return !owner.IsAbsent(), err
}
