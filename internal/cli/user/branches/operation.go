package branches

import (
	"context"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/snapshot"
)

// BuildAbortCommand returns the command that cancels the unfinished Git operation and loses no edit.
func BuildAbortCommand(ctx context.Context, repo *gitrepo.Repository) (advice.Script, error) {
	command := advice.Run("git causal abort")
	paths, err := ListEditsInConflicts(ctx, repo)
	if len(paths) > 0 {
		command = advice.Run("git causal rescue", paths...).Then(command)
	}
	return command, err
}

// buildFinishCommand returns the command that finishes an operation whose only unmerged files are
// mergeable ones from which the user has removed the conflict markers. Otherwise it returns nil.
func buildFinishCommand(ctx context.Context, repo *gitrepo.Repository, operation string) (advice.Script, error) {
	unmerged, err := snapshot.ListUnmerged(repo)
	if err != nil || len(unmerged) == 0 {
		return nil, err
	}
	paths := slices.Sorted(maps.Keys(unmerged))
	isUnmergeable, err := snapshot.FindUnmergeable(ctx, repo, paths)
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		// Git writes no markers where one side has no file, a symbolic link or a submodule.
		hadMarkers := unmerged[path].Ours.Mode.IsRegular() && unmerged[path].Theirs.Mode.IsRegular()
		isText := !isUnmergeable[path] && !snapshot.IsBinaryOnDisk(repo, path)
		if !hadMarkers || !isText || snapshot.HasWorkingMarkers(repo, path) {
			return nil, nil
		}
	}
	return BuildContinueCommand(operation, paths), nil
}

// BuildContinueCommand returns the command that stages only unmergedPaths, and continues operation.
func BuildContinueCommand(operation string, unmergedPaths []string) advice.Script {
	command := advice.Run("git -c core.editor=true", operation).With("--continue")
	if len(unmergedPaths) == 0 {
		return command
	}
	return advice.Run("git add --").WithPathspecs(unmergedPaths...).Then(command)
}

// ListEditsInConflicts returns the uncommitted edits that an abort would overwrite. Git starts a merge
// over such an edit if it need not write the conflicting file: only one side has it, or it is unmergeable.
func ListEditsInConflicts(ctx context.Context, repo *gitrepo.Repository) ([]string, error) {
	unmerged, err := snapshot.ListUnmerged(repo)
	if err != nil || len(unmerged) == 0 {
		return nil, err
	}
	paths := slices.Sorted(maps.Keys(unmerged))
	isUnmergeable, err := snapshot.FindUnmergeable(ctx, repo, paths)
	if err != nil {
		return nil, err
	}
	paths = slices.DeleteFunc(paths, func(path string) bool {
		hasBothSides := !unmerged[path].Ours.IsAbsent() && !unmerged[path].Theirs.IsAbsent()
		isText := !isUnmergeable[path] && !snapshot.IsBinaryOnDisk(repo, path)
		return hasBothSides && (isText || snapshot.HasWorkingMarkers(repo, path))
	})
	files, err := snapshot.ReadWorkingFiles(ctx, repo, paths, false)
	var editedPaths []string
	for _, file := range files {
		sides := unmerged[file.Path]
		if !file.IsAbsent() && !positions.HasSameContent(file, sides.Ours) && !positions.HasSameContent(file, sides.Theirs) {
			editedPaths = append(editedPaths, file.Path)
		}
	}
	return editedPaths, err
}

// FindOperationBranch is FindBranch for a working copy that may be in a rebase, where HEAD is detached.
func FindOperationBranch(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection) (api.Branch, error) {
	branch, _, err := findNamedBranch(ctx, repo, server, repo.GetOperationBranch())
	return branch, err
}

// GetContinueCommand returns the next step of a working copy that may be in a conflict or a Git operation.
func GetContinueCommand(ctx context.Context, repo *gitrepo.Repository) (advice.Script, error) {
	changes, err := snapshot.ListChanges(ctx, repo)
	operation := repo.GetOperationInProgress()
	isStaged := slices.ContainsFunc(changes, func(change snapshot.Change) bool { return change.IsStaged })
	switch {
	case operation == "" || slices.ContainsFunc(changes, snapshot.Change.IsUnmerged):
		return advice.Run("git causal status"), err
	case !isStaged && operation != "merge" && operation != "rebase":
		// These refuse to continue with an empty commit.
		return advice.Run("git", operation).With("--skip"), err
	}
	return BuildContinueCommand(operation, nil), err
}
