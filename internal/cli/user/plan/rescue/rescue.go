// Package rescue decides which changes "git causal rescue" sets aside, and which versions of a conflict it saves. It does no I/O.
package rescue

import (
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/submission"
	"causal.example/causal/internal/git/filekey"
)

// Clone is what a selection depends on.
type Clone struct {
	// Reports has the state of each changed file.
	Reports []filestate.FileReport
	// IsUnpushed has the files that unpushed commits change.
	IsUnpushed map[filekey.Key]bool
	// IgnoredPaths are the named files that Git ignores, and that an update would overwrite.
	IgnoredPaths []string
	// EditedConflicts are the unmerged files with an edit that an abort would overwrite.
	EditedConflicts []string
}

// Selection is what the user has named, and what status reports as unable to land.
type Selection struct {
	Committed, Uncommitted changeset.LocalFiles
	// IgnoredPaths are those of Uncommitted that Git ignores.
	IgnoredPaths []string
	// NeedsAbort reports a committed change, which cannot be removed during an unfinished Git operation.
	NeedsAbort bool
}

// Select returns the changes of namedPaths, and the edits that cannot land among the files that isSelected accepts.
func Select(clone Clone, namedPaths []string, isSelected func(path string) bool) Selection {
	selection, named := Selection{Committed: changeset.LocalFiles{}, Uncommitted: changeset.LocalFiles{}}, changeset.LocalFiles{}
	for _, path := range namedPaths {
		named.Add(path)
	}
	for _, report := range clone.Reports {
		if !named.HasPath(report.Path) && (!report.IsUnpushableEdit() || !isSelected(report.Path)) {
			continue
		}
		isUncommitted := report.Change == changeset.ChangeUncommitted
		selection.NeedsAbort = selection.NeedsAbort || report.HasStaleCommit || !isUncommitted
		if isUncommitted {
			selection.Uncommitted.Add(report.Path)
		} else if clone.IsUnpushed[filekey.FromPath(report.Path)] {
			selection.Committed.Add(report.Path)
		}
	}
	for _, path := range clone.IgnoredPaths {
		// A file that an unpushed commit has untracked may have private content.
		if !clone.IsUnpushed[filekey.FromPath(path)] {
			selection.IgnoredPaths = append(selection.IgnoredPaths, path)
			selection.Uncommitted.Add(path)
		}
	}
	for key, file := range named {
		if clone.IsUnpushed[key] || !selection.Uncommitted.HasPath(file.Path) {
			selection.Committed.Add(file.Path)
		}
	}
	// A rewrite needs an abort first, and these edits must be saved before that.
	if slices.ContainsFunc(clone.EditedConflicts, pathspec.MatchFiles(namedPaths)) {
		selection.NeedsAbort = false
	}
	return selection
}

// Method is how a rescue removes the selected changes.
type Method int

// Values of Method.
const (
	// MethodNone means that nothing is selected.
	MethodNone Method = iota
	// MethodRewrite rebuilds the branch without them.
	MethodRewrite
	// MethodInPlace replaces only uncommitted versions, and leaves an unfinished Git operation intact.
	MethodInPlace
	// MethodAfterOperation refuses until the user has ended that operation.
	MethodAfterOperation
	// MethodAfterResolution refuses until the user has resolved the conflicts in the index.
	MethodAfterResolution
)

// ChooseMethod returns the method for s. canCommit is false during a Git operation, and with conflicts in the index.
// isOnBranch is false during a Git operation, and with a detached HEAD.
func (s Selection) ChooseMethod(canCommit, isOnBranch bool) Method {
	switch {
	case canCommit:
		return MethodRewrite
	case !isOnBranch && (s.NeedsAbort || len(s.Uncommitted) == 0):
		return MethodAfterOperation
	case len(s.Uncommitted) > 0:
		return MethodInPlace
	case len(s.Committed) > 0:
		return MethodAfterResolution
	}
	return MethodNone
}

// DropSet has the files whose committed changes a rescue sets aside. It only grows.
type DropSet struct {
	Files changeset.LocalFiles
	// IsCreatedOrDeleted has an entry for each path that differs between the pushed base and HEAD.
	IsCreatedOrDeleted map[string]bool
	// groups has, for each file that an unpushed commit changes, the files that must stay with it.
	groups map[filekey.Key][]string
	// sidecarGroups has the paths of IsCreatedOrDeleted by their filekey.GetGroupKey. groups lacks those that a merge brought in.
	sidecarGroups map[filekey.Key][]string
}

// NewDropSet returns an empty set. differences lead from the pushed base to HEAD. encodedGroups are those of the server's preview.
func NewDropSet(differences []trees.Difference, encodedGroups [][]string) DropSet {
	set := DropSet{
		Files: changeset.LocalFiles{}, IsCreatedOrDeleted: map[string]bool{},
		groups: map[filekey.Key][]string{}, sidecarGroups: map[filekey.Key][]string{},
	}
	for _, difference := range differences {
		set.IsCreatedOrDeleted[difference.New.Path] = difference.Old.IsAbsent() || difference.New.IsAbsent()
		groupKey := filekey.GetGroupKey(filekey.FromPath(difference.New.Path))
		set.sidecarGroups[groupKey] = append(set.sidecarGroups[groupKey], difference.New.Path)
	}
	for _, encoded := range encodedGroups {
		group := sliceutil.MapSlice(encoded, api.DecodePath)
		for _, path := range group {
			set.groups[filekey.FromPath(path)] = group
		}
	}
	return set
}

// AddPaths adds paths and every file that groups and sidecarGroups connect to them, and reports whether any is new.
func (s DropSet) AddPaths(paths []string) bool {
	oldCount := len(s.Files)
	for _, path := range paths {
		s.addConnectedPaths(path)
	}
	filestate.AddDirectorySidecars(s.Files, s.IsCreatedOrDeleted, filestate.MatchEveryPath)
	return len(s.Files) > oldCount
}

// addConnectedPaths reads each group once, so the time is linear in their sizes.
func (s DropSet) addConnectedPaths(path string) {
	isExpanded := map[filekey.Key]bool{}
	for pending := []string{path}; len(pending) > 0; pending = pending[1:] {
		if s.Files.HasPath(pending[0]) {
			continue
		}
		s.Files.Add(pending[0])
		key := filekey.FromPath(pending[0])
		pending = append(pending, s.sidecarGroups[filekey.GetGroupKey(key)]...)
		if group := s.groups[key]; len(group) > 0 && !isExpanded[filekey.FromPath(group[0])] {
			isExpanded[filekey.FromPath(group[0])] = true
			pending = append(pending, group...)
		}
	}
}

// ListRefusedPaths returns the files of the server's refusals that a rescue must set aside, and whether a merge is left
// that needs the user's choice among undecidedPaths. A free lock is no obstacle, and another user's is one only if isSelected.
func ListRefusedPaths(refusals []*api.Refusal, undecidedPaths []string, isSelected func(path string) bool) (paths []string, hasDiscard bool) {
	isChoice := pathspec.MatchFiles(undecidedPaths)
	for _, refusal := range refusals {
		switch path := api.DecodePath(refusal.Path); {
		case submission.IsDiscard(refusal) && isChoice(path):
			hasDiscard = true
		case refusal.Code == api.CodeNoLock && !submission.IsDiscard(refusal):
		case refusal.Code != api.CodeHeld || refusal.MissingLink != nil || isSelected(path):
			paths = append(paths, path)
		}
	}
	return paths, hasDiscard
}
