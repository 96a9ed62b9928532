package backup

import (
	"context"
	"slices"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// PurgedHead is a file whose head or trunk's version in a snapshot was purged after that snapshot.
type PurgedHead struct {
	Repository, Scope, Path string
	ID                      blobstore.ID
}

// listPurgedHeads searches the repositories of tombstones, which restoreTombstones has added to store.
func listPurgedHeads(ctx context.Context, store *state.Store, git *gitstore.Store, tombstones []Tombstone) (heads []PurgedHead, _ error) {
	isSearched := map[string]bool{}
	err := store.Read(func(view *state.View) error {
		for _, tombstone := range tombstones {
			if isSearched[tombstone.Repository] {
				continue
			}
			isSearched[tombstone.Repository] = true
			repository, err := git.OpenRepository(tombstone.Repository)
			if err != nil {
				return err
			}
			for scope := range state.RepositoryKeys(tombstone.Repository).Scopes().Scan(view) {
				found, err := searchScope(ctx, view, tombstone.Repository, repository, scope)
				if err != nil {
					return err
				}
				heads = append(heads, found...)
			}
		}
		return nil
	})
	return heads, err
}

func searchScope(
	ctx context.Context, view *state.View, name string, repository *gitstore.Repository, scope state.Scope,
) (heads []PurgedHead, _ error) {
	keys := state.RepositoryKeys(name)
	addIfPurged := func(path string, blob oid.ID) error {
		if blob.IsZero() || !repository.HasObject(blob) {
			return nil
		}
		class, err := repository.ClassifyBlob(blob)
		if err != nil || class.Kind != gitstore.BlobLFSPointer {
			return err
		}
		id, err := blobstore.ParseID(class.Pointer.OID)
		if err != nil {
			return err
		}
		head := PurgedHead{name, scope.Name, path, id}
		if keys.Tombstone(id).GetVersion(view) != 0 && !slices.Contains(heads, head) {
			heads = append(heads, head)
		}
		return nil
	}
	for file := range view.ScanFiles(name, scope.Name, "") {
		if err := addIfPurged(file.Path, file.Head.Content); err != nil {
			return nil, err
		}
	}
	trunk, exists := keys.Ref(scope.Trunk).Get(view)
	if !exists || !repository.HasObject(trunk.Tip) {
		return heads, nil
	}
	err := repository.DiffCommits(ctx, oid.Zero, trunk.Tip, func(change gitstore.Change) error {
		if !change.New.Mode.IsBlob() {
			return nil
		}
		return addIfPurged(change.Path, change.New.ID)
	})
	return heads, err
}
