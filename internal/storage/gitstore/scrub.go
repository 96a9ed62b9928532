package gitstore

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
	"causal.example/causal/internal/storage/durable"
)

// ScrubReport is the result of Scrub.
type ScrubReport struct {
	// PackCount is the number of packs that were verified.
	PackCount int
	// CorruptPacks are the file names of the packs that failed verification.
	CorruptPacks []string
	// DroppedObjectCount is the number of objects that are no longer readable.
	DroppedObjectCount int
}

// ScrubDepth says how much of a pack is verified. Each depth includes the lower ones.
type ScrubDepth int

const (
	// ScrubFiles checks that the pack and its index exist, and belong together.
	ScrubFiles ScrubDepth = iota
	// ScrubChecksums reads both.
	ScrubChecksums
	// ScrubIDs hashes every object.
	ScrubIDs
)

// openVerifiedPack opens the files at pathStem, also if they are open already, to notice one that was replaced or removed.
func (r *Repository) openVerifiedPack(ctx context.Context, pathStem string, depth ScrubDepth) (*pack.File, error) {
	file, err := pack.Open(pathStem, r.caches.deltaBases)
	if err == nil && depth >= ScrubChecksums {
		err = file.Verify(ctx)
	}
	if err == nil && depth >= ScrubIDs {
		err = file.VerifyIDs(ctx, getBulkWorkerCount())
	}
	return file, err
}

// Scrub is ScrubToDepth with ScrubIDs.
func (r *Repository) Scrub(ctx context.Context) (ScrubReport, error) {
	return r.ScrubToDepth(ctx, ScrubIDs)
}

// ScrubToDepth verifies every pack on disk.
//
// A corrupt pack is detached with all newer ones, so closure holds and HasObject
// turns false for every tip that needed it. Detached packs are received again:
// those that are intact and complete return at once, those that lack an object
// return once it is fetched, and corrupt ones stay in the "corrupt" directory.
func (r *Repository) ScrubToDepth(ctx context.Context, depth ScrubDepth) (report ScrubReport, err error) {
	r.maintenanceMutex.Lock()
	defer r.maintenanceMutex.Unlock()
	packs := r.getPacks()
	intactCount := len(packs)
	for index, stored := range packs {
		report.PackCount++
		_, err := r.openVerifiedPack(ctx, stored.pathStem, depth)
		var pathError *os.PathError
		switch {
		case ctx.Err() != nil:
			return report, ctx.Err()
		case errors.As(err, &pathError) && !errors.Is(err, os.ErrNotExist):
			return report, wrapStorageError(err) // The pack could not be examined, which says nothing about it.
		case err != nil:
			r.logger.Error("pack is corrupt", "pack", stored.pathStem, "error", err)
			report.CorruptPacks = append(report.CorruptPacks, filepath.Base(stored.pathStem)+pack.DataExtension)
			intactCount = min(intactCount, index)
		}
	}
	var detached []*storedPack
	if intactCount < len(packs) {
		if detached, err = r.detachPacks(intactCount); err != nil {
			return report, wrapStorageError(err)
		}
	}
	// Attaching may not be abandoned halfway: only the next start would resume it.
	err = r.attachDetachedPacks(context.WithoutCancel(ctx))
	for _, stored := range detached {
		_ = stored.VisitIDs(func(id oid.ID) error { // A corrupt index only makes the count inexact.
			if !r.HasObject(id) {
				report.DroppedObjectCount++
			}
			return nil
		})
	}
	return report, wrapStorageError(err)
}

// detachPacks moves all but the first keptCount packs, and the buffer, to detachedDirectory.
func (r *Repository) detachPacks(keptCount int) ([]*storedPack, error) {
	r.flushMutex.Lock()
	defer r.flushMutex.Unlock()
	r.commitMutex.Lock()
	defer r.commitMutex.Unlock()
	// The buffer's deltas may be unreadable now, so they are saved as they are, in a thin pack.
	if err := r.detachBuffer(); err != nil {
		return nil, err
	}
	r.mutex.Lock()
	detached := r.packs[keptCount:]
	r.packs, r.buffer = r.packs[:keptCount:keptCount], objectBuffer{}
	r.mutex.Unlock()
	r.resetHistory()
	var err error
	for _, stored := range detached {
		err = errors.Join(err, r.setPackAside(stored.pathStem, detachedDirectory))
	}
	return detached, err
}

// detachBuffer requires flushMutex and commitMutex, which together keep the buffer constant.
func (r *Repository) detachBuffer() error {
	if len(r.buffer.order) == 0 {
		return nil
	}
	var builder pack.Builder
	for _, buffered := range r.buffer.order {
		builder.Add(buffered.Entry)
	}
	number := r.getNextPackNumber()
	name := filepath.Join(detachedDirectory, newPackName(packRange{number, number})+pack.DataExtension)
	if err := replaceFile(r.directory, name, builder.Finish()); err != nil {
		return err
	}
	return durable.SyncPaths(r.getPath(detachedDirectory))
}

// attachDetachedPacks receives the detached packs, oldest first, until no more of
// them succeeds. It requires maintenanceMutex, unless the repository is still being opened.
func (r *Repository) attachDetachedPacks(ctx context.Context) error {
	for hasProgress := true; hasProgress; {
		stems, err := listPackStems(r.getPath(detachedDirectory))
		if err != nil {
			return err
		}
		hasProgress, r.awaitedObjects = false, nil
		for _, stem := range stems {
			var missing *MissingObjectError
			switch err = r.attachPack(ctx, stem); {
			case err == nil:
				hasProgress = true
			case errors.As(err, &missing):
				r.awaitedObjects = append(r.awaitedObjects, missing.ID)
			case errors.Is(err, ErrInvalid):
				r.logger.Error("corrupt pack is set aside", "pack", filepath.Base(stem), "directory", r.getPath(corruptDirectory), "error", err)
				if err := r.setPackAside(stem, corruptDirectory); err != nil {
					return err
				}
			default:
				return err
			}
		}
	}
	return r.dropDanglingRefs()
}

// abandonDetachedPacks moves the detached packs to corruptDirectory. It requires maintenanceMutex.
func (r *Repository) abandonDetachedPacks() error {
	stems, err := listPackStems(r.getPath(detachedDirectory))
	for _, stem := range stems {
		err = errors.Join(err, r.setPackAside(stem, corruptDirectory))
	}
	r.awaitedObjects = nil
	return err
}

// attachPack moves the objects of a detached pack into the repository, durably.
func (r *Repository) attachPack(ctx context.Context, pathStem string) error {
	file, err := os.Open(pathStem + pack.DataExtension)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // The file is read-only.
	incoming, err := r.ReceiveAccepted(ctx, file)
	if streamError := (*pack.StreamError)(nil); errors.As(err, &streamError) && errors.Is(err, syscall.EIO) {
		return newInvalidError("%w", err) // An unreadable sector is corruption too. A full disk is not.
	} else if err != nil {
		return err
	}
	defer incoming.Discard()
	if err := incoming.Commit(); err != nil {
		return err
	}
	if err := r.Flush(); err != nil {
		return err
	}
	r.removePackFiles(pathStem)
	return nil
}

// noteReadError returns err, and makes TakeFailedRead report it unless it is nil.
func (r *Repository) noteReadError(err error) error {
	if err != nil {
		r.hasFailedRead.Store(true)
	}
	return err
}

// TakeFailedRead reports whether a read has failed since the previous call in a
// way that calls for a Scrub.
func (r *Repository) TakeFailedRead() bool { return r.hasFailedRead.Swap(false) }
