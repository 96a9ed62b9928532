package gitstore

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"causal.example/causal/internal/git/delta"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
)

// If every replica has set a pack aside, none can supply a tip, although each object may have intact copies. A
// replica then replaces only the damaged entries of its own pack.

// ObjectFetcher returns the result of ExportObject at another replica.
type ObjectFetcher func(id oid.ID) (pack.Entry, error)

// ExportObject returns an intact copy of an object, from the repository or from a pack that is set aside.
func (r *Repository) ExportObject(id oid.ID) (pack.Entry, error) {
	var entry pack.Entry
	acceptCopy := func(objectType object.Type, content delta.Rope, err error) bool {
		isIntact := err == nil && object.ComputeAcceptedID(objectType, content) == id
		if isIntact {
			entry = pack.Entry{Type: objectType, Data: content.Bytes()}
		}
		return isIntact
	}
	if found, isStored := r.locate(id); isStored && acceptCopy(r.readLocation(found, wholeContent)) {
		return entry, nil
	}
	for _, directory := range []string{detachedDirectory, corruptDirectory} {
		stems, err := listPackStems(r.getPath(directory))
		if err != nil {
			return entry, wrapStorageError(err)
		}
		for _, stem := range stems {
			file, err := pack.OpenDamaged(stem, r.caches.deltaBases)
			if err != nil {
				continue
			}
			if offset, isFound := file.FindOffset(id); isFound && acceptCopy(file.ReadPrefix(offset, wholeContent)) {
				return entry, nil
			}
		}
	}
	return entry, &MissingObjectError{ID: id}
}

// PatchCorruptPacks replaces the damaged entries of each corrupt pack, and receives the result as a detached
// pack, which hashes all its objects. It returns the number of packs that it patched, also with an error.
func (r *Repository) PatchCorruptPacks(ctx context.Context, fetchObject ObjectFetcher) (patchedCount int, err error) {
	stems, err := listPackStems(r.getPath(corruptDirectory))
	if len(stems) == 0 {
		return 0, wrapStorageError(err)
	}
	r.maintenanceMutex.Lock()
	defer r.maintenanceMutex.Unlock()
	for _, stem := range stems {
		if patchErr := r.patchPack(ctx, stem, fetchObject); patchErr != nil {
			err = errors.Join(err, fmt.Errorf("patch %s: %w", filepath.Base(stem), patchErr))
		} else {
			patchedCount++
		}
	}
	if patchedCount > 0 {
		err = errors.Join(err, r.attachDetachedPacks(context.WithoutCancel(ctx)))
	}
	return patchedCount, wrapStorageError(err)
}

// patchPack replaces the corrupt pack at pathStem with a detached one.
func (r *Repository) patchPack(ctx context.Context, pathStem string, fetchObject ObjectFetcher) error {
	corrupt, err := pack.OpenDamaged(pathStem, r.caches.deltaBases)
	if err != nil {
		return err
	}
	damagedIDs, err := corrupt.ListDamagedEntries(ctx)
	if err := errors.Join(err, r.checkSpaceForCopy([]*storedPack{{File: corrupt}})); err != nil {
		return err
	}
	if len(damagedIDs) == 0 {
		// Rewriting repairs a header or a checksum. Any other pack would be set aside again.
		if _, err := r.openVerifiedPack(ctx, pathStem, ScrubChecksums); err == nil {
			return errors.New("no entry fails its CRC")
		}
	}
	patchStem, patchedStem := r.newTemporaryStem(), r.newTemporaryStem()
	defer r.removePackFiles(patchStem)
	defer r.removePackFiles(patchedStem)
	_, patch, err := r.openTemporaryPack(patchStem, writeFetchedObjects(patchStem, damagedIDs, fetchObject))
	if err != nil {
		return err
	}
	if _, _, err := r.openTemporaryPack(patchedStem, corrupt.WritePatched(ctx, patchedStem, patch)); err != nil {
		return err
	}
	if err := r.setPackAside(patchedStem, detachedDirectory); err != nil {
		return err
	}
	r.removePackFiles(pathStem)
	return nil
}

func writeFetchedObjects(pathStem string, ids []oid.ID, fetchObject ObjectFetcher) (err error) {
	writer, err := pack.NewWriter(pathStem)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, writer.Close()) }()
	for _, id := range ids {
		entry, err := fetchObject(id)
		if err == nil {
			err = writer.Add(id, entry)
		}
		if err != nil {
			return err
		}
	}
	return writer.Finish()
}
