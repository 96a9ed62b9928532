package treemerge

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
)

// DirectoryMoveError reports a directory that one side moved, and that the other side added a file to.
type DirectoryMoveError struct {
	Directory string
}

func (e *DirectoryMoveError) Error() string {
	return fmt.Sprintf("one side moved directory %q, and the other added a file to it", e.Directory)
}

// CheckDirectoryMoves returns a *DirectoryMoveError if merge.Result has a directory that one side has moved.
// It reads the changes of merge.Tip only if that side has removed such a directory.
func (m Merger) CheckDirectoryMoves(ctx context.Context, merge CompletedMerge) error {
	changedDirectories := map[string]bool{}
	err := m.Source.DiffCommits(ctx, merge.Base, merge.Other, func(change gitstore.Change) error {
		addParentDirectories(changedDirectories, change.Path)
		return nil
	})
	if err != nil {
		return err
	}
	for _, side := range []oid.ID{merge.Tip, merge.Other} {
		var movedDirectories map[string]bool
		for _, directory := range slices.Sorted(maps.Keys(changedDirectories)) {
			isRestored, err := m.isDirectoryRestored(merge, side, directory)
			if err == nil && isRestored && movedDirectories == nil {
				movedDirectories, err = m.findMoveSources(ctx, merge.Base, side)
			}
			if err != nil {
				return err
			}
			if isRestored && movedDirectories[directory] {
				return &DirectoryMoveError{Directory: directory}
			}
		}
	}
	return nil
}

// isDirectoryRestored reports whether side has removed directory, and merge.Result has it.
func (m Merger) isDirectoryRestored(merge CompletedMerge, side oid.ID, directory string) (bool, error) {
	if entry, err := m.Source.FindEntry(side, directory); err != nil || entry.Mode == object.ModeTree {
		return false, err
	}
	baseEntry, baseError := m.Source.FindEntry(merge.Base, directory)
	resultEntry, resultError := m.Workspace.FindEntry(merge.Result, directory)
	return baseEntry.Mode == object.ModeTree && resultEntry.Mode == object.ModeTree, cmp.Or(baseError, resultError)
}

// findMoveSources selects the directories above each file that side has deleted while it added one with the same name or non-empty content.
func (m Merger) findMoveSources(ctx context.Context, base, side oid.ID) (map[string]bool, error) {
	var deletions []gitstore.Change
	isAddedName, isAddedContent := map[string]bool{}, map[oid.ID]bool{}
	err := m.Source.DiffCommits(ctx, base, side, func(change gitstore.Change) error {
		switch (gitstore.Entry{}) {
		case change.New:
			deletions = append(deletions, change)
		case change.Old:
			isAddedName[path.Base(change.Path)], isAddedContent[change.New.ID] = true, true
		}
		return nil
	})
	delete(isAddedContent, object.EmptyBlobID)
	isSource := map[string]bool{}
	for _, deletion := range deletions {
		if isAddedName[path.Base(deletion.Path)] || isAddedContent[deletion.Old.ID] {
			addParentDirectories(isSource, deletion.Path)
		}
	}
	return isSource, err
}

func addParentDirectories(directories map[string]bool, filePath string) {
	for directory := path.Dir(filePath); directory != "." && !directories[directory]; directory = path.Dir(directory) {
		directories[directory] = true
	}
}
