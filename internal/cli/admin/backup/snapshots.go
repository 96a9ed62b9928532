package backup

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"causal.example/causal/internal/storage/state"
)

// snapshotFile is a snapshot of a backup directory. Its name is only a label: an operator may change it, and a clock may be wrong.
type snapshotFile struct {
	name string
	state.Position
	// err is set if Position could not be read.
	err error
}

// listSnapshots returns the names of the complete snapshots in alphabetical order.
func listSnapshots(root string) ([]string, error) {
	entries, err := os.ReadDir(filepath.Join(root, snapshotsName))
	var names []string
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == snapshotSuffix {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func parseSnapshotTime(name string) (_ time.Time, isTime bool) {
	parsed, err := time.Parse(snapshotTimeLayout, strings.TrimSuffix(name, snapshotSuffix))
	return parsed, err == nil
}

// readSnapshotFiles returns the snapshots of root in the order of their positions. The unreadable ones come first.
func readSnapshotFiles(root string) ([]snapshotFile, error) {
	names, err := listSnapshots(root)
	var files []snapshotFile
	for _, name := range names {
		position, err := readPosition(filepath.Join(root, snapshotsName, name))
		files = append(files, snapshotFile{name, position, err})
	}
	slices.SortStableFunc(files, func(left, right snapshotFile) int {
		return cmp.Or(cmp.Compare(left.Epoch, right.Epoch), cmp.Compare(left.Sequence, right.Sequence))
	})
	return files, err
}

func readPosition(path string) (state.Position, error) {
	file, err := os.Open(path)
	if err != nil {
		return state.Position{}, err
	}
	defer file.Close()
	return state.ReadSnapshotPosition(file)
}

// loadSnapshot replaces the state of store, and raises its epoch as state.Store.Restore does.
func loadSnapshot(root, name string, store *state.Store, minimumEpoch uint64) error {
	file, err := os.Open(filepath.Join(root, snapshotsName, name))
	if err != nil {
		return err
	}
	defer file.Close()
	if err := store.Restore(file, minimumEpoch); err != nil {
		return newSnapshotError(file.Name(), err)
	}
	return nil
}

func newSnapshotError(path string, cause error) error {
	return fmt.Errorf("restore %s: %w\nIf that file is damaged, choose another with --snapshot", path, cause)
}

// selectSnapshot returns the snapshot with name, or if name is empty, the latest one of the cluster that owns root.
// If root records no such cluster, it returns the latest of all, and the others as unverified: see checkAncestors.
func selectSnapshot(root, name string) (selected string, unverified []snapshotFile, _ error) {
	files, err := readSnapshotFiles(root)
	if len(files) == 0 {
		return "", nil, errors.Join(fmt.Errorf("%s holds no complete backup", root), err)
	}
	latest := files[len(files)-1]
	if name != "" {
		if !slices.ContainsFunc(files, func(file snapshotFile) bool { return file.name == name }) {
			return "", nil, fmt.Errorf("%s has no snapshot %q; its newest is %s", root, name, latest.name)
		}
		return name, nil, nil
	}
	owner, err := readOwner(root)
	if err != nil {
		return "", nil, err
	}
	unverified = files
	for _, file := range files {
		if file.err == nil && file.Epoch == owner.Epoch && !slices.Contains(owner.ForeignSequences, file.Sequence) {
			latest, unverified = file, nil
		}
	}
	for _, file := range slices.Backward(files) {
		// Only the names can show that an unreadable snapshot is the older one.
		_, isLatestTime := parseSnapshotTime(latest.name)
		if file.err != nil && (file.name >= latest.name || !isLatestTime) {
			return "", nil, newSnapshotError(filepath.Join(root, snapshotsName, file.name), file.err)
		}
	}
	return latest.name, unverified, nil
}

// checkAncestors fails if one of others has commands that store, which was loaded from the snapshot with name, lacks.
func checkAncestors(store *state.Store, name string, others []snapshotFile) error {
	return store.Read(func(view *state.View) error {
		for _, other := range slices.Backward(others) {
			ended, isRecorded := state.EndedEpochKey(other.Epoch).Get(view)
			if isRecorded && other.Sequence > ended.LastSequence {
				return fmt.Errorf("snapshot %s is of a restored or recovered cluster, such as a trial, that lacks changes which "+
					"snapshot %s has: choose one with --snapshot NAME", name, other.name)
			}
		}
		return nil
	})
}
