package gitstore

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"causal.example/causal/internal/gitstore/pack"
	"causal.example/causal/internal/oid"
)

const (
	// minMergeCount is the number of packs from which a merge is worth a git process.
	minMergeCount = 8
	// geometricFactor is how many times larger than all newer packs together a pack must be to stay as it is.
	geometricFactor = 2
)

// Repack merges the newest packs so that sizes fall geometrically, which keeps the
// pack count logarithmic. It never drops an object. It also runs in the background after each new pack.
func (r *Repository) Repack(ctx context.Context) error {
	r.maintenanceMutex.Lock()
	defer r.maintenanceMutex.Unlock()
	if !r.awaitedObject.IsZero() && r.HasObject(r.awaitedObject) {
		if err := r.attachDetachedPacks(ctx); err != nil {
			return wrapStorageError(err)
		}
	}
	inputs := selectMergeInputs(r.getPacks())
	if len(inputs) < minMergeCount {
		return nil
	}
	stem, file, err := r.runPackObjects(ctx, nil, func(visit func(oid.ID) error) error { return visitIDs(inputs, visit) })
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

// runPackObjects has "git pack-objects" write a synced temporary pack, given options and the IDs that listIDs streams.
func (r *Repository) runPackObjects(ctx context.Context, options []string, listIDs func(visit func(oid.ID) error) error) (string, *pack.File, error) {
	input, pipe := io.Pipe()
	defer func() { _ = input.Close() }() // It releases the goroutine, and never fails.
	go func() {
		buffered := bufio.NewWriter(pipe)
		err := listIDs(func(id oid.ID) error {
			_, err := buffered.WriteString(id.String() + "\n")
			return err
		})
		pipe.CloseWithError(errors.Join(err, buffered.Flush()))
	}()
	var checksum bytes.Buffer
	prefix := r.newTemporaryStem()
	arguments := append([]string{"pack-objects", "--delta-base-offset", "--quiet", prefix}, options...)
	err := r.runGit(ctx, gitCommand{arguments: arguments, input: input, output: &checksum})
	stem := prefix + "-" + strings.TrimSpace(checksum.String())
	var file *pack.File
	if err == nil {
		file, err = pack.Open(stem, r.caches.deltaBases)
		err = wrapStorageError(errors.Join(err, syncPackFiles(stem)))
	}
	if err != nil {
		r.removePackFiles(stem)
		// A git that fails or is killed leaves its own temporary files.
		isTemporary := func(name string) bool { return strings.HasPrefix(name, "tmp_") }
		return "", nil, errors.Join(err, removeEntries(r.getPath(packDirectory), isTemporary))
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
