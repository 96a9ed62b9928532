package workcopy

import (
	"context"
	"slices"

	"causal.example/causal/internal/git/oid"
)

// ListNetMoves returns the moves that one commit on base would have, if it had the files of tip with the working
// versions of uncommittedPaths.
func (c *Copy) ListNetMoves(ctx context.Context, base, tip oid.ID, uncommittedPaths []string) (Moves, error) {
	differences, err := c.Diff(ctx, base, tip)
	if err != nil {
		return nil, err
	}
	isUncommitted := MatchFiles(uncommittedPaths)
	differences = slices.DeleteFunc(differences, func(difference Difference) bool {
		// The detector would download each merged edit that a sparse checkout omits.
		isEdit := !difference.Old.IsAbsent() && !difference.New.IsAbsent()
		return isUncommitted(difference.New.Path) || (isEdit && !c.IsOnDisk(difference.New.Path))
	})
	working, err := c.ReadWorkingFiles(ctx, uncommittedPaths, false)
	if err != nil {
		return nil, err
	}
	pathsOnDisk := map[oid.ID]string{}
	for _, file := range working {
		old, err := c.LookUpFile(base, file.Path)
		if err != nil {
			return nil, err
		}
		differences, pathsOnDisk[file.ID] = append(differences, Difference{Old: old, New: file}), file.Path
	}
	return c.detectMoves(ctx, differences, pathsOnDisk)
}
