package artist

import (
	"context"
	"maps"
	"slices"

	"causal.example/causal/internal/chain/explain"
)

// formatAbortCommand returns the command that cancels the unfinished Git operation and loses no edit.
func (s *Session) formatAbortCommand(ctx context.Context, operation string) (string, error) {
	command := "git " + operation + " --abort"
	paths, err := s.listEditsInConflicts(ctx)
	if len(paths) > 0 {
		command = "git causal rescue " + explain.QuotePaths(paths...) + " && " + command
	}
	return command, err
}

// listEditsInConflicts returns the uncommitted edits that an abort would overwrite. Git starts a merge
// over such an edit if only one side has the conflicting file, because it need not write that file.
func (s *Session) listEditsInConflicts(ctx context.Context) ([]string, error) {
	unmerged, err := s.workingCopy.ListUnmerged(ctx)
	if err != nil {
		return nil, err
	}
	paths := slices.DeleteFunc(slices.Sorted(maps.Keys(unmerged)), func(path string) bool {
		return !unmerged[path].Ours.IsAbsent() && !unmerged[path].Theirs.IsAbsent()
	})
	files, err := s.workingCopy.ReadWorkingFiles(ctx, paths, false)
	var editedPaths []string
	for _, file := range files {
		sides := unmerged[file.Path]
		if !file.IsAbsent() && !hasSameContent(file, sides.Ours) && !hasSameContent(file, sides.Theirs) {
			editedPaths = append(editedPaths, file.Path)
		}
	}
	return editedPaths, err
}
