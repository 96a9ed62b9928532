package submit

import (
	"path"
	"slices"

	"causal.example/causal/internal/git/oid"
)

// Action is what a submit does with the commit that it has planned.
type Action int

// Values of Action.
const (
	// ActionNone has nothing to push, and still drops unused carries and releases locks.
	ActionNone Action = iota
	ActionPush
	// ActionAskForCommit refuses, because the only changes of the locked files are uncommitted.
	ActionAskForCommit
)

// ChooseAction takes the commit to publish, which is zero before the first one, and its newest pushed ancestor.
// A branch that the server lacks is pushed even without a new commit.
func ChooseAction(commit, base oid.ID, isBranchPushed bool, release Release) Action {
	switch {
	case !commit.IsZero() && (commit != base || !isBranchPushed):
		return ActionPush
	case release.HasUncommittedChange:
		return ActionAskForCommit
	}
	return ActionNone
}

// ListOmittedHalves returns the unselected paths of each of moves that has a selected one, sorted. Alone,
// the old path would remove the asset from the branch, and the new one would fork it.
func ListOmittedHalves(moves [][]string, isSelected func(path string) bool) []string {
	var omitted []string
	for _, paths := range moves {
		if slices.ContainsFunc(paths, isSelected) {
			omitted = append(omitted, paths...)
		}
	}
	slices.Sort(omitted)
	return slices.DeleteFunc(slices.Compact(omitted), isSelected)
}

// ListReplacedFiles returns the unselected ones of changedPaths that are a directory above a selected one.
// Each is a deleted file, and no commit can have both it and the directory.
func ListReplacedFiles(changedPaths []string, isSelected func(path string) bool) []string {
	isSelectedDirectory := map[string]bool{}
	for _, changedPath := range changedPaths {
		for directory := path.Dir(changedPath); directory != "." && isSelected(changedPath); directory = path.Dir(directory) {
			isSelectedDirectory[directory] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(changedPaths), func(path string) bool { return !isSelectedDirectory[path] || isSelected(path) })
}
