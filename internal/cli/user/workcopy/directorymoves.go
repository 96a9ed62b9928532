package workcopy

import (
	"cmp"
	"context"
	"path"
	"slices"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// ListFilesInMovedDirectories returns the paths that one of ours and theirs has added to a directory
// which the other has moved, and that the commit merged still has there.
func (c *Copy) ListFilesInMovedDirectories(ctx context.Context, ours, theirs, merged oid.ID) (paths []string, _ error) {
	base, err := c.FindMergeBase(ctx, ours, theirs)
	if err != nil || base.IsZero() || base == ours || base == theirs {
		return nil, err
	}
	ourDifferences, oursError := c.Diff(ctx, base, ours)
	theirDifferences, theirsError := c.Diff(ctx, base, theirs)
	if err := cmp.Or(oursError, theirsError); err != nil {
		return nil, err
	}
	sides, differences := []oid.ID{ours, theirs}, [][]Difference{ourDifferences, theirDifferences}
	for index, mover := range sides {
		isMoved, err := c.findMovedDirectories(mover, differences[index])
		if err != nil {
			return nil, err
		}
		for _, difference := range differences[1-index] {
			added := difference.New.Path
			if !difference.Old.IsAbsent() || !slices.ContainsFunc(listAncestorDirectories(added), func(directory string) bool { return isMoved[directory] }) {
				continue
			}
			result, err := c.LookUpFile(merged, added)
			if err != nil {
				return nil, err
			}
			if !result.IsAbsent() && result.Path == added {
				paths = append(paths, added)
			}
		}
	}
	return paths, nil
}

// findMovedDirectories selects the directories that tip lacks in their exact spelling, and that filekey.FindMoveSources
// selects. A file has moved if differences delete it while they add one with the same name or non-empty content.
func (c *Copy) findMovedDirectories(tip oid.ID, differences []Difference) (map[string]bool, error) {
	isAdded, isAddedName, isAddedContent := map[filekey.Key]bool{}, map[string]bool{}, map[oid.ID]bool{}
	for _, difference := range differences {
		if difference.Old.IsAbsent() {
			isAddedName[path.Base(difference.New.Path)], isAddedContent[difference.New.ID] = true, true
			isAdded[filekey.FromPath(difference.New.Path)] = true
		}
	}
	delete(isAddedContent, object.EmptyBlobID)
	root, err := c.GetTreeID(tip)
	if err != nil {
		return nil, err
	}
	var movedPaths []string
	for _, difference := range differences {
		if difference.New.IsAbsent() && (isAddedName[path.Base(difference.Old.Path)] || isAddedContent[difference.Old.ID]) {
			movedPaths = append(movedPaths, difference.Old.Path)
		}
	}
	isMoved := filekey.FindMoveSources(movedPaths, isAdded, filekey.MinMovedFileCount)
	for directory := range isMoved {
		entries, err := c.findEntries(root, directory)
		if err != nil {
			return nil, err
		}
		isMoved[directory] = !slices.ContainsFunc(entries, func(entry File) bool { return entry.Mode == object.ModeTree && entry.Path == directory })
	}
	return isMoved, nil
}

// listAncestorDirectories returns the directories above filePath, nearest first, without the root.
func listAncestorDirectories(filePath string) (directories []string) {
	for directory := path.Dir(filePath); directory != "."; directory = path.Dir(directory) {
		directories = append(directories, directory)
	}
	return directories
}
