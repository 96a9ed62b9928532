package artist

import (
	"context"
	"fmt"
	"slices"

	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/filekey"
)

// listWithheldDeletes returns the paths of the withheld, unedited deletes that have no carried destination.
func (u submission) listWithheldDeletes() []string {
	hasDestination := map[string]bool{}
	for _, file := range u.local.Files {
		if !file.IsMergeable && file.PreviousID.IsZero() && !file.ID.IsZero() {
			hasDestination[file.Revision] = true
		}
	}
	var paths []string
	isWithheld := func(key filekey.Key) bool { return u.isWithheld[key] && !u.local.isEdited(key) }
	for _, file := range u.local.ListFiles(isWithheld) {
		if file.IsRequested && file.ID.IsZero() && !file.PreviousID.IsZero() && !hasDestination[file.Revision] {
			paths = append(paths, file.Path)
		}
	}
	return paths
}

// refuseHiddenMove refuses a submit that creates an unmergeable file and withholds a locked, carried delete.
// A user who restores the deleted file and then moves it leaves no edit at its old path. The branch
// would get both paths, and only the user knows whether the new file is that asset.
func (s *Session) refuseHiddenMove(ctx context.Context, plan submission) error {
	deletedPaths := plan.listWithheldDeletes()
	if len(deletedPaths) == 0 {
		return nil
	}
	// A delete can outlast its lock, when another carried file needs it. Unlocking it again would change nothing.
	ledger, err := s.store.ReadLedger()
	if err != nil {
		return err
	}
	isHeld := map[filekey.Key]bool{}
	for _, lock := range ledger.Held {
		isHeld[filekey.FromPath(lock.Path)] = true
	}
	deletedPaths = slices.DeleteFunc(deletedPaths, func(path string) bool { return !isHeld[filekey.FromPath(path)] })
	if len(deletedPaths) == 0 {
		return nil
	}
	differences, err := s.workingCopy.Diff(ctx, s.base, plan.commit)
	if err != nil {
		return err
	}
	var createdPaths []string
	for _, difference := range differences {
		_, isCarried := plan.local.Files[filekey.FromPath(difference.New.Path)]
		if difference.Old.ID.IsZero() && !isCarried {
			createdPaths = append(createdPaths, difference.New.Path)
		}
	}
	isUnmergeable, err := s.workingCopy.FindUnmergeable(ctx, createdPaths)
	index := slices.IndexFunc(createdPaths, func(path string) bool { return isUnmergeable[path] })
	if err != nil || index < 0 {
		return err
	}
	words := explain.QuotePaths(deletedPaths...)
	return refuse(CodeUsage,
		fmt.Sprintf("You took the delete of %s from another branch, and %s is new. Nothing was pushed.",
			explain.FormatName(deletedPaths[0]), explain.FormatName(createdPaths[index])),
		"If you moved the file there, publish the delete with it:  git causal submit --land "+words,
		"Or, to keep both files on this branch, drop the delete and submit again:  git causal unlock "+words)
}
