package filestate

import (
	"context"
	"path"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// SubmoduleConflict is an unmerged submodule whose checkout lacks a side, which staging it would discard.
type SubmoduleConflict struct {
	Path string
	// MergeCommand merges the missing sides in the submodule. It is nil if that is not checked out.
	MergeCommand advice.Script
}

// FindSubmoduleConflict returns nil unless both sides of the conflict at filePath are submodule commits, and its checkout lacks one.
func FindSubmoduleConflict(ctx context.Context, repo *gitrepo.Repository, filePath string) (*SubmoduleConflict, error) {
	unmerged, err := snapshot.ListUnmerged(repo)
	sides := unmerged[filePath]
	if err != nil || sides.Ours.Mode != object.ModeGitlink || sides.Theirs.Mode != object.ModeGitlink {
		return nil, err
	}
	conflict := &SubmoduleConflict{Path: filePath}
	if _, err := repo.GetWorktree().Lstat(filePath + "/.git"); err != nil {
		return conflict, gitrepo.IgnoreAbsence(err)
	}
	submodule := gitrepo.RestrictDiscovery(gitrepo.NewRunner(repo.GetAbsolutePath(filePath)))
	var missingCommits []string
	for _, commit := range []oid.ID{sides.Ours.ID, sides.Theirs.ID} {
		// The command also fails if the submodule has not fetched commit.
		if submodule.Run(ctx, "merge-base", "--is-ancestor", commit.String(), "HEAD") != nil {
			missingCommits = append(missingCommits, commit.String())
		}
	}
	if len(missingCommits) == 0 {
		return nil, nil
	}
	directory := path.Clean(repo.GetRelativePath(filePath))
	merge := advice.Run("git -C", directory).With("merge --no-edit", missingCommits...)
	conflict.MergeCommand = advice.Run("git -C", directory).With("fetch").Then(merge)
	return conflict, ctx.Err()
}

// Describe returns the sentences that follow the submodule's name.
func (c SubmoduleConflict) Describe() string {
	if c.MergeCommand == nil {
		return "Both sides changed the submodule's commit. Cancel with git causal abort, run git submodule update --init, and try again."
	}
	return "Both sides changed the submodule's commit. Merge them in the submodule, and push the result there."
}

// isSubmoduleOnDisk reports whether the base revision has a submodule at the path of file, whose directory exists.
func isSubmoduleOnDisk(repo *gitrepo.Repository, file CheckedFile) bool {
	if file.base.Mode != object.ModeGitlink {
		return false
	}
	info, err := repo.GetWorktree().Lstat(file.Path)
	return err == nil && info.IsDir()
}
