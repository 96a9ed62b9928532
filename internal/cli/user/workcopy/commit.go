package workcopy

import (
	"context"
	"slices"
	"strings"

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
func (c *Copy) refuseUnmerged(ctx context.Context, changes []Change) error {
	return c.RefuseUnmergedPaths(ctx, listChangedPaths(changes, Change.IsUnmerged))
}

// RefuseUnmergedPaths returns an *UnmergedError for paths, or nil if there are none.
func (c *Copy) RefuseUnmergedPaths(ctx context.Context, paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	hasAttribute, err := c.FindUnmergeable(ctx, paths)
	if err != nil {
		return err
	}
	isText := func(path string) bool { return !hasAttribute[path] && !c.IsBinaryOnDisk(path) }
	return &UnmergedError{Paths: paths, UnmergeablePaths: slices.DeleteFunc(slices.Clone(paths), isText)}
}

// Error lists the paths.
func (e *UnmergedError) Error() string {
	return "unresolved conflicts in " + strings.Join(e.Paths, ", ")
}

// CommitChanges commits those of changes that isSelected accepts, if there are any, or returns an *UnmergedError.
func (c *Copy) CommitChanges(ctx context.Context, changes []Change, message string, isSelected func(path string) bool) error {
	if err := c.refuseUnmerged(ctx, changes); err != nil {
		return err
	}
	flagged := listChangedPaths(changes, func(change Change) bool { return change.IsFlagged && isSelected(change.Path) })
	if err := clearIndexFlags(ctx, c.Git, flagged); err != nil {
		return err
	}
	// Git lists a nested repository as a directory, and it is never added.
	paths := listChangedPaths(changes, func(change Change) bool {
		return change.isUnstaged && isSelected(change.Path) && !strings.HasSuffix(change.Path, "/")
	})
	if err := c.StageFiles(ctx, paths); err != nil {
		return err
	}
	// Staging a file can also undo its change.
	output, err := c.Git.Read(ctx, append([]string{"diff", "--cached", "--ignore-submodules=none"}, rawDiffOptions...)...)
	if err != nil {
		return err
	}
	staged, err := parseRawDiff(output)
	var unselected []File
	for _, difference := range staged {
		if !isSelected(difference.Old.Path) {
			unselected = append(unselected, difference.Old)
		}
	}
	if err != nil || len(unselected) == len(staged) {
		return err
	}
	commit := func(git gitcli.Runner) error {
		if err := setIndexEntries(ctx, git, unselected); err != nil {
			return err
		}
		return git.Run(ctx, "commit", "--quiet", "--message="+message)
	}
	if len(unselected) == 0 {
		err = commit(c.Git)
	} else {
		// "git commit PATHS" would take the working files, even one that the user has removed from the index.
		err = c.withTemporaryIndex(commit)
	}
	if err != nil {
		return err
	}
	c.Head, err = c.ResolveCommit(ctx, "HEAD")
	return err
}

// StageFiles gives the index the working tree's version of each of paths.
func (c *Copy) StageFiles(ctx context.Context, paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	if err := c.checkOutOmittedAttributes(ctx, paths); err != nil {
		return err
	}
	return c.Git.WithInput(gitcli.JoinFields(paths)).Run(ctx, "update-index", "--add", "--remove", "--replace", "-z", "--stdin")
}
