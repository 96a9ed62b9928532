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

// CommitFiles commits the changes that isSelected accepts, if there are any, or
// returns an *UnmergedError. options are further options of "git commit".
func (c *Copy) CommitFiles(ctx context.Context, message string, isSelected func(path string) bool, options ...string) error {
	changes, err := c.ListChanges(ctx)
	if err != nil {
		return err
	}
	return c.CommitChanges(ctx, changes, message, isSelected, options...)
}

// CommitChanges is CommitFiles for a caller who has the result of ListChanges.
func (c *Copy) CommitChanges(
	ctx context.Context, changes []Change, message string, isSelected func(path string) bool, options ...string,
) error {
	if err := c.refuseUnmerged(ctx, changes); err != nil {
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
	output, err := c.Git.Read(ctx, "diff", "--cached", "--name-only", "--no-renames", "--ignore-submodules=none", "-z")
	staged := gitcli.SplitFields(output)
	paths = slices.DeleteFunc(slices.Clone(staged), func(path string) bool { return !isSelected(path) })
	if err != nil || len(paths) == 0 {
		return err
	}
	git, arguments := c.Git, append([]string{"commit", "--quiet", "--message=" + message}, options...)
	if len(paths) < len(staged) {
		// With paths, Git reads all of HEAD into a second index, so they are given only when needed.
		git, arguments = withPathspecs(git, arguments, paths)
	}
	if err := git.Run(ctx, arguments...); err != nil {
		return err
	}
	c.Head, err = c.ResolveCommit(ctx, "HEAD")
	return err
}

func withPathspecs(git gitcli.Runner, arguments, paths []string) (gitcli.Runner, []string) {
	pathspecs := make([]string, len(paths))
	for index, path := range paths {
		pathspecs[index] = ":(literal)" + path
	}
	return git.WithInput(gitcli.JoinFields(pathspecs)), append(arguments, "--pathspec-from-file=-", "--pathspec-file-nul")
}

// StageFiles gives the index the working tree's version of each of paths.
func (c *Copy) StageFiles(ctx context.Context, paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	return c.Git.WithInput(gitcli.JoinFields(paths)).Run(ctx, "update-index", "--add", "--remove", "--replace", "-z", "--stdin")
}
