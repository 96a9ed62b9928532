package gitstore

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/internal/git/pack"
	"causal.example/causal/internal/storage/durable"
)

// packNameFormat holds the range of numbers that a pack covers, then a unique suffix.
// A new pack takes the next number, and a merged pack the numbers of its inputs.
const packNameFormat = "pack-%012d-%012d-%s"

type packRange struct{ first, last uint64 }

// storedPack is a pack in packDirectory.
type storedPack struct {
	*pack.File
	packRange
	pathStem string
}

// loadPacks opens the packs that cover consecutive numbers from 1, and sets aside all others.
func (r *Repository) loadPacks() error {
	stems, err := listPackStems(r.getPath(packDirectory))
	if err != nil {
		return err
	}
	candidates := make([]*storedPack, len(stems))
	for index, stem := range stems {
		candidates[index] = &storedPack{packRange: parsePackRange(filepath.Base(stem)), pathStem: stem}
	}
	slices.SortFunc(candidates, func(left, right *storedPack) int {
		return cmp.Or(cmp.Compare(left.first, right.first), cmp.Compare(right.last, left.last))
	})
	for _, candidate := range candidates {
		if err := r.loadPack(candidate); err != nil {
			return err
		}
	}
	return r.removeOrphanedPackFiles()
}

func (r *Repository) loadPack(candidate *storedPack) (err error) {
	nextNumber := r.getNextPackNumber()
	if candidate.first > 0 && candidate.last < nextNumber {
		r.removePackFiles(candidate.pathStem) // A crash came between a merge and the removal of its inputs.
		return nil
	}
	if candidate.first == nextNumber {
		var formatError *pack.FormatError
		if candidate.File, err = pack.Open(candidate.pathStem, r.caches.deltaBases); err == nil {
			r.packs = append(r.packs, candidate)
			return nil
		} else if !errors.As(err, &formatError) && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	r.logger.Warn("pack is out of sequence or has no usable index; it will be checked again", "pack", candidate.pathStem, "error", err)
	return r.setPackAside(candidate.pathStem, detachedDirectory)
}

// removeOrphanedPackFiles deletes the files of packDirectory that belong to no open pack.
func (r *Repository) removeOrphanedPackFiles() error {
	return removeEntries(r.getPath(packDirectory), func(name string) bool {
		stem := r.getPath(packDirectory, strings.TrimSuffix(name, filepath.Ext(name)))
		return !slices.ContainsFunc(r.packs, func(open *storedPack) bool { return open.pathStem == stem })
	})
}

// listPackStems returns the paths of the packs in directory, without extension, in name order.
func listPackStems(directory string) (stems []string, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if stem, isPack := strings.CutSuffix(entry.Name(), pack.DataExtension); isPack {
			stems = append(stems, filepath.Join(directory, stem))
		}
	}
	return stems, err
}

func newPackName(numbers packRange) string {
	return fmt.Sprintf(packNameFormat, numbers.first, numbers.last, rand.Text())
}

// parsePackRange returns the zero range for a pack that another program named.
func parsePackRange(name string) (numbers packRange) {
	var suffix string
	if _, err := fmt.Sscanf(name, packNameFormat, &numbers.first, &numbers.last, &suffix); err != nil {
		return packRange{}
	}
	return numbers
}

// setPackAside moves a pack out of Git's sight. Its index follows, for ExportObject and PatchCorruptPacks.
func (r *Repository) setPackAside(pathStem, directory string) error {
	targetStem := r.getPath(directory, filepath.Base(pathStem))
	if err := renamePackFiles(pathStem, targetStem); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	r.removePackFiles(pathStem)
	return durable.SyncPaths(filepath.Dir(targetStem), filepath.Dir(pathStem))
}

// getNextPackNumber requires flushMutex, unless the repository is still being opened.
func (r *Repository) getNextPackNumber() uint64 {
	packs := r.getPacks()
	if len(packs) == 0 {
		return 1
	}
	return packs[len(packs)-1].last + 1
}

// syncPackFiles makes the content of a temporary pack durable.
func syncPackFiles(pathStem string) error {
	return durable.SyncPaths(pathStem+pack.DataExtension, pathStem+pack.IndexExtension)
}

// renamePackFiles moves the index last, because git takes an index as the sign of a complete pack.
func renamePackFiles(oldStem, newStem string) error {
	if err := os.Rename(oldStem+pack.DataExtension, newStem+pack.DataExtension); err != nil {
		return err
	}
	return os.Rename(oldStem+pack.IndexExtension, newStem+pack.IndexExtension)
}

// installPack durably moves a synced temporary pack into packDirectory. Readers do not see it yet.
func (r *Repository) installPack(temporaryStem string, file *pack.File, numbers packRange) (*storedPack, error) {
	stem := r.getPath(packDirectory, newPackName(numbers))
	err := renamePackFiles(temporaryStem, stem)
	if err == nil {
		err = durable.SyncPaths(filepath.Dir(stem))
	}
	if err != nil {
		r.removePackFiles(stem)
		return nil, err
	}
	return &storedPack{File: file, packRange: numbers, pathStem: stem}, nil
}

// appendPack installs a synced temporary pack as the newest, and in the same step
// drops the first flushedCount objects of the buffer. It requires flushMutex.
func (r *Repository) appendPack(temporaryStem string, file *pack.File, flushedCount int) error {
	number := r.getNextPackNumber()
	installed, err := r.installPack(temporaryStem, file, packRange{number, number})
	if err != nil {
		return wrapStorageError(err)
	}
	r.mutex.Lock()
	r.packs = append(slices.Clip(r.packs), installed)
	r.buffer.dropOldest(flushedCount)
	r.mutex.Unlock()
	r.maintenanceWorker.requestRun()
	return nil
}

// replacePacks substitutes merged for inputs, which are consecutive. It requires maintenanceMutex.
func (r *Repository) replacePacks(inputs []*storedPack, merged *storedPack) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	start := slices.Index(r.packs, inputs[0])
	r.packs = slices.Concat(r.packs[:start], []*storedPack{merged}, r.packs[start+len(inputs):])
}
