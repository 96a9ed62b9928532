package checkout

import (
	"context"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/gitcli"
)

// UnmergedError reports conflicts that are not marked as resolved, such as those
// that "git stash pop" leaves.
type UnmergedError struct {
	Paths []string
	// UnmergeablePaths are those of Paths that no text editor can resolve.
	UnmergeablePaths []string
}

// refuseUnmerged returns an *UnmergedError if one of changes is unmerged.
func refuseUnmerged(ctx context.Context, repo *gitrepo.Repository, changes []snapshot.Change) error {
	return RefuseUnmergedPaths(ctx, repo, snapshot.ListChangedPaths(changes, snapshot.Change.IsUnmerged))
}

// RefuseUnmergedPaths returns an *UnmergedError for paths, or nil if there are none.
func RefuseUnmergedPaths(ctx context.Context, repo *gitrepo.Repository, paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	hasAttribute, err := snapshot.FindUnmergeable(ctx, repo, paths)
	if err != nil {
		return err
	}
	isText := func(path string) bool { return !hasAttribute[path] && !snapshot.IsBinaryOnDisk(repo, path) }
	return &UnmergedError{Paths: paths, UnmergeablePaths: slices.DeleteFunc(slices.Clone(paths), isText)}
}

// Error lists the paths.
func (e *UnmergedError) Error() string {
	return "unresolved conflicts in " + strings.Join(e.Paths, ", ")
}

// CommitChanges commits those of changes that isSelected accepts, if there are any, or returns an *UnmergedError.
func CommitChanges(ctx context.Context, repo *gitrepo.Repository, changes []snapshot.Change, message string, isSelected func(path string) bool) error {
	if err := refuseUnmerged(ctx, repo, changes); err != nil {
		return err
	}
	flagged := snapshot.ListChangedPaths(changes, func(change snapshot.Change) bool { return change.IsFlagged && isSelected(change.Path) })
	if err := snapshot.ClearIndexFlags(ctx, repo.Git, flagged); err != nil {
		return err
	}
	// Git lists a nested repository as a directory, and it is never added.
	paths := snapshot.ListChangedPaths(changes, func(change snapshot.Change) bool {
		return change.IsUnstaged && isSelected(change.Path) && !strings.HasSuffix(change.Path, "/")
	})
	if err := StageFiles(ctx, repo, paths); err != nil {
		return err
	}
	// Staging a file can also undo its change.
	output, err := repo.Git.Read(ctx, append([]string{"diff", "--cached", "--ignore-submodules=none"}, gitrepo.RawDiffOptions...)...)
	if err != nil {
		return err
	}
	staged, err := gitrepo.ParseRawDiff(output)
	var unselected []gitrepo.File
	for _, difference := range staged {
		if !isSelected(difference.Old.Path) {
			unselected = append(unselected, difference.Old)
		}
	}
	if err != nil || len(unselected) == len(staged) {
		return err
	}
	commit := func(git gitcli.Runner) error {
		if err := snapshot.SetIndexEntries(ctx, git, unselected); err != nil {
			return err
		}
		return git.Run(ctx, "commit", "--quiet", "--message="+message)
	}
	if len(unselected) == 0 {
		err = commit(repo.Git)
	} else {
		// "git commit PATHS" would take the working files, even one that the user has removed from the index.
		err = snapshot.WithTemporaryIndex(repo, commit)
	}
	if err != nil {
		return err
	}
	repo.Head, err = repo.ResolveCommit(ctx, "HEAD")
	return err
}

// StageFiles gives the index the working tree's version of each of paths.
func StageFiles(ctx context.Context, repo *gitrepo.Repository, paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	if err := checkOutOmittedAttributes(ctx, repo, paths); err != nil {
		return err
	}
	return repo.Git.WithInput(gitcli.JoinFields(paths)).Run(ctx, "update-index", "--add", "--remove", "--replace", "-z", "--stdin")
}
