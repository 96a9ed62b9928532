package artist

import (
	"context"
	"errors"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/snapshot"
)

// AbortResult is the result of Abort.
type AbortResult struct {
	// Operation is the canceled Git subcommand, or empty if none was unfinished.
	Operation string `json:"operation,omitempty"`
	// StashedPaths were edited on top of a version that only the operation had. Stash has those edits.
	StashedPaths []string `json:"stashed_paths,omitempty"`
	Stash        string   `json:"stash,omitempty"`
	// Released, Queued and KeptLocks divide the locks that the canceled "git causal merge" had taken. KeptLocks have edits.
	Released  []api.Lock `json:"released,omitempty"`
	Queued    []api.Lock `json:"queued,omitempty"`
	KeptLocks []api.Lock `json:"kept_locks,omitempty"`
}

// Abort cancels the unfinished Git operation, and keeps the uncommitted edits. It needs no server.
func (s *Session) Abort(ctx context.Context) (AbortResult, error) {
	result := AbortResult{Operation: checkout.GetAbortableOperation(s.repo)}
	if result.Operation == "" {
		return result, nil
	}
	locks, err := s.readMergeLocks()
	if err != nil {
		return result, err
	}
	stashed, err := checkout.AbortOperation(ctx, s.repo)
	if errors.Is(err, checkout.ErrHeadMoved) {
		return result, refuse(CodeUsage, "The branch has moved since the git "+result.Operation+" stopped. Nothing was changed.",
			"Keep the branch as it is, and skip the remaining commits:  git "+result.Operation+" --quit",
			"Or apply them:  "+formatContinueCommand(result.Operation, nil))
	}
	if collision, isCollision := errors.AsType[*checkout.UntrackedCollisionError](err); isCollision {
		return result, refuse(CodeLocalEdits,
			"Canceling the git "+result.Operation+" would delete the untracked "+describePaths(collision.Paths)+". Nothing was changed.",
			"Move that work out of the working copy, then run:  git causal abort")
	}
	if !stashed.Autostash.IsZero() {
		s.notifyInfo("Your edits from before the git "+result.Operation+" conflict with later ones, and are in a stash.",
			"Commit or undo the later edits, then get them back:  git stash apply "+stashed.Autostash.String())
	}
	if len(stashed.Paths) > 0 {
		result.StashedPaths, result.Stash = stashed.Paths, stashed.Stash.String()
	}
	if err != nil {
		return result, err
	}
	err = s.releaseMergeLocks(ctx, locks, &result)
	return result, err
}

// formatAbortCommand returns the command that cancels the unfinished Git operation and loses no edit.
func (s *Session) formatAbortCommand(ctx context.Context) (string, error) {
	command := "git causal abort"
	paths, err := s.listEditsInConflicts(ctx)
	if len(paths) > 0 {
		command = "git causal rescue " + explain.QuotePaths(paths...) + " && " + command
	}
	return command, err
}

// formatFinishCommand returns the command that finishes an operation whose only unmerged files are
// mergeable ones from which the user has removed the conflict markers. Otherwise it returns "".
func (s *Session) formatFinishCommand(ctx context.Context, operation string) (string, error) {
	unmerged, err := snapshot.ListUnmerged(ctx, s.repo)
	if err != nil || len(unmerged) == 0 {
		return "", err
	}
	paths := slices.Sorted(maps.Keys(unmerged))
	isUnmergeable, err := snapshot.FindUnmergeable(ctx, s.repo, paths)
	if err != nil {
		return "", err
	}
	for _, path := range paths {
		// Git writes no markers where one side has no file.
		hadMarkers := !unmerged[path].Ours.IsAbsent() && !unmerged[path].Theirs.IsAbsent()
		isText := !isUnmergeable[path] && !snapshot.IsBinaryOnDisk(s.repo, path)
		if !hadMarkers || !isText || snapshot.HasWorkingMarkers(s.repo, path) {
			return "", nil
		}
	}
	return formatContinueCommand(operation, paths), nil
}

// formatContinueCommand returns the command that stages only unmergedPaths, and continues operation.
func formatContinueCommand(operation string, unmergedPaths []string) string {
	command := "git -c core.editor=true " + operation + " --continue"
	if len(unmergedPaths) == 0 {
		return command
	}
	return "git add -- " + explain.QuotePathspecs(unmergedPaths...) + " && " + command
}

// listEditsInConflicts returns the uncommitted edits that an abort would overwrite. Git starts a merge
// over such an edit if it need not write the conflicting file: only one side has it, or it is unmergeable.
func (s *Session) listEditsInConflicts(ctx context.Context) ([]string, error) {
	unmerged, err := snapshot.ListUnmerged(ctx, s.repo)
	if err != nil || len(unmerged) == 0 {
		return nil, err
	}
	paths := slices.Sorted(maps.Keys(unmerged))
	isUnmergeable, err := snapshot.FindUnmergeable(ctx, s.repo, paths)
	if err != nil {
		return nil, err
	}
	paths = slices.DeleteFunc(paths, func(path string) bool {
		hasBothSides := !unmerged[path].Ours.IsAbsent() && !unmerged[path].Theirs.IsAbsent()
		isText := !isUnmergeable[path] && !snapshot.IsBinaryOnDisk(s.repo, path)
		return hasBothSides && (isText || snapshot.HasWorkingMarkers(s.repo, path))
	})
	files, err := snapshot.ReadWorkingFiles(ctx, s.repo, paths, false)
	var editedPaths []string
	for _, file := range files {
		sides := unmerged[file.Path]
		if !file.IsAbsent() && !hasSameContent(file, sides.Ours) && !hasSameContent(file, sides.Theirs) {
			editedPaths = append(editedPaths, file.Path)
		}
	}
	return editedPaths, err
}
