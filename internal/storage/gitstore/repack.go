package gitstore

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/storage/diskspace"
	"causal.example/causal/internal/storage/gitstore/treeindex"
)

const (
	// minMergeCount is the number of packs from which a merge is worth its syncs.
	minMergeCount = 8
	// geometricFactor is how many times larger than all newer packs together a pack must be to stay as it is.
	geometricFactor = 2
	// maxCopiedObjectCount bounds the heap of a merge to about 64 MB. The git program does a larger one.
	maxCopiedObjectCount = 1 << 20
	// maxMergedDeltaDepth leaves room for the chains of a flush on a base that becomes a delta.
	maxMergedDeltaDepth = 2 * maxFlushedDeltaDepth
	// minSearchedBlobSize is the size from which the git program searches a delta for a blob. LFS pointers are smaller.
	minSearchedBlobSize = 1024
)

// Repack merges the newest packs so that sizes fall geometrically, which keeps the
// pack count logarithmic. It never drops an object. It also runs in the background after each new pack.
func (r *Repository) Repack(ctx context.Context) error {
	r.maintenanceMutex.Lock()
	defer r.maintenanceMutex.Unlock()
	if slices.ContainsFunc(r.awaitedObjects, r.HasObject) {
		if err := r.attachDetachedPacks(ctx); err != nil {
			return wrapStorageError(err)
		}
	}
	inputs := selectMergeInputs(r.getPacks())
	if len(inputs) < minMergeCount {
		return nil
	}
	if err := r.checkSpaceForCopy(inputs); err != nil {
		return err
	}
	stem, file, err := r.mergePacks(ctx, inputs)
	if err != nil {
		return err
	}
	defer r.removePackFiles(stem)
	err = visitIDs(inputs, func(id oid.ID) error {
		if _, isFound := file.FindOffset(id); !isFound {
			return errors.New("the merged pack lacks object " + id.String())
		}
		return nil
	})
	if err == nil {
		err = r.installMergedPack(stem, file, inputs)
	}
	if err == nil {
		r.removeMergeInputs(inputs)
	}
	return wrapStorageError(err)
}

// mergePacks writes a synced temporary pack of all objects of inputs. It keeps their deltas, and searches
// for new ones only among wide trees and large blobs; see journal/wide-trees.md.
func (r *Repository) mergePacks(ctx context.Context, inputs []*storedPack) (string, *pack.File, error) {
	var files []*pack.File
	objectCount := 0
	for _, input := range inputs {
		files, objectCount = append(files, input.File), objectCount+input.GetObjectCount()
	}
	if objectCount > maxCopiedObjectCount {
		return r.rewritePacks(ctx, inputs, nil, streamIDs(nil, inputs))
	}
	var blobs []oid.ID
	for _, file := range files {
		if err := file.VisitWholeBlobs(minSearchedBlobSize, func(id oid.ID) { blobs = append(blobs, id) }); err != nil {
			return "", nil, r.noteReadError(wrapStorageError(err))
		}
	}
	if len(blobs) > 1 {
		blobStem, blobFile, err := r.runPackObjects(ctx, nil, streamIDs(blobs, nil))
		if err != nil {
			return "", nil, err
		}
		defer r.removePackFiles(blobStem)
		files = slices.Insert(files, 0, blobFile)
	}
	stem, encoder := r.newTemporaryStem(), treeEncoder{reader: r.Reader}
	err := pack.Merge(ctx, stem, files, pack.MergeOptions{
		MaxDepth: maxMergedDeltaDepth, EncodeTree: encoder.encodeTree, MinTreeSize: treeindex.MinWideSize,
	})
	if _, isCorrupt := errors.AsType[*pack.FormatError](err); isCorrupt {
		err = r.noteReadError(err)
	}
	return r.openTemporaryPack(stem, err)
}

// openTemporaryPack opens and syncs a pack, unless writing it failed with writeErr. It removes the files on any error.
func (r *Repository) openTemporaryPack(stem string, writeErr error) (_ string, file *pack.File, err error) {
	if err = writeErr; err == nil {
		file, err = pack.Open(stem, r.caches.deltaBases)
	}
	if err == nil {
		err = syncPackFiles(stem)
	}
	if err != nil {
		r.removePackFiles(stem)
		return "", nil, wrapStorageError(err)
	}
	return stem, file, nil
}

// checkSpaceForCopy fails unless the disk has room for a temporary pack as large as packs together.
func (r *Repository) checkSpaceForCopy(packs []*storedPack) error {
	var byteCount int64
	for _, stored := range packs {
		byteCount += stored.GetByteCount()
	}
	return wrapStorageError(diskspace.Check(r.getPath(temporaryDirectory), diskspace.Small, byteCount))
}

// HasSpaceForClone reports whether the disk has room for the pack that PrepareClone may generate.
func (r *Repository) HasSpaceForClone() bool { return r.checkSpaceForCopy(r.getPacks()) == nil }

// selectMergeInputs returns the longest run of newest packs whose oldest is not much larger than the rest.
func selectMergeInputs(packs []*storedPack) []*storedPack {
	start, newerByteCount := len(packs), int64(0)
	for index, stored := range slices.Backward(packs) {
		if stored.GetByteCount() < geometricFactor*newerByteCount {
			start = index
		}
		newerByteCount += stored.GetByteCount()
	}
	return packs[start:]
}

func visitIDs(packs []*storedPack, visit func(oid.ID) error) error {
	for _, stored := range packs {
		if err := stored.VisitIDs(visit); err != nil {
			return err
		}
	}
	return nil
}

// streamIDs returns a function that writes ids and the IDs in packs, one to a line.
func streamIDs(ids []oid.ID, packs []*storedPack) func(io.Writer) error {
	return func(output io.Writer) error {
		buffered := bufio.NewWriter(output)
		writeID := func(id oid.ID) error {
			_, err := buffered.WriteString(id.String() + "\n")
			return err
		}
		return cmp.Or(visitEach(ids, writeID), visitIDs(packs, writeID), buffered.Flush())
	}
}

// runPackObjects has "git pack-objects" write a synced temporary pack, given options and the input that writeInput streams.
func (r *Repository) runPackObjects(ctx context.Context, options []string, writeInput func(io.Writer) error) (string, *pack.File, error) {
	input, pipe := io.Pipe()
	defer func() { _ = input.Close() }() // It releases the goroutine, and never fails.
	go func() { pipe.CloseWithError(panics.Catch(func() error { return writeInput(pipe) })) }()
	// git writes to a private object directory, so that a killed process leaves nothing among the packs.
	stem := r.newTemporaryStem()
	if err := os.Mkdir(stem, directoryMode); err != nil {
		return "", nil, wrapStorageError(err)
	}
	defer func() { _ = os.RemoveAll(stem) }() // The next start removes what remains.
	var checksum bytes.Buffer
	err := r.runGit(ctx, gitCommand{
		arguments:   append([]string{"pack-objects", "--delta-base-offset", "--quiet", filepath.Join(stem, "pack")}, options...),
		environment: []string{"GIT_OBJECT_DIRECTORY=" + stem, "GIT_ALTERNATE_OBJECT_DIRECTORIES=objects"},
		input:       input,
		output:      &checksum,
	})
	if err != nil {
		return "", nil, err
	}
	return r.openTemporaryPack(stem, renamePackFiles(filepath.Join(stem, "pack-"+strings.TrimSpace(checksum.String())), stem))
}

// rewritePacks is runPackObjects for a pack that replaces inputs. git trusts their indexes and writes new checksums,
// which would hide corruption, so they are verified after it has read them.
func (r *Repository) rewritePacks(
	ctx context.Context, inputs []*storedPack, options []string, writeInput func(io.Writer) error,
) (string, *pack.File, error) {
	stem, file, err := r.runPackObjects(ctx, options, writeInput)
	if err != nil {
		return "", nil, err
	}
	for _, input := range inputs {
		if err := input.Verify(ctx); err != nil {
			r.removePackFiles(stem)
			if ctx.Err() == nil {
				err = r.noteReadError(wrapStorageError(err))
			}
			return "", nil, err
		}
	}
	return stem, file, nil
}

// getWriteTime returns a time at or after which none of the pack's objects was committed.
func (p *storedPack) getWriteTime() (time.Time, error) {
	info, err := os.Stat(p.pathStem + pack.DataExtension)
	if err != nil {
		return time.Time{}, err
	}
	return info.ModTime(), nil
}

// installMergedPack replaces inputs, for readers, with a temporary pack that inherits their age.
func (r *Repository) installMergedPack(temporaryStem string, file *pack.File, inputs []*storedPack) error {
	newest := inputs[len(inputs)-1]
	writeTime, err := newest.getWriteTime()
	if err != nil {
		return err
	}
	if err := os.Chtimes(temporaryStem+pack.DataExtension, writeTime, writeTime); err != nil {
		return err
	}
	merged, err := r.installPack(temporaryStem, file, packRange{first: inputs[0].first, last: newest.last})
	if err == nil {
		r.replacePacks(inputs, merged)
	}
	return err
}

func (r *Repository) removeMergeInputs(inputs []*storedPack) {
	for _, input := range inputs {
		r.removePackFiles(input.pathStem)
	}
}
