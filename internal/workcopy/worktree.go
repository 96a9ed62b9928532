package workcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"causal.example/causal/internal/filekey"
	"causal.example/causal/internal/gitcli"
	"causal.example/causal/internal/gitstore/object"
	"causal.example/causal/internal/oid"
)

// Change is an uncommitted change of a path.
type Change struct {
	Path     string
	IsStaged bool
	// IsMissing reports a tracked file that is not on disk, with nothing staged.
	IsMissing bool

	// isUnstaged reports a file that differs from the index.
	isUnstaged bool
	isUnmerged bool
}

// ListChanges returns the uncommitted changes, including untracked files.
func (c *Copy) ListChanges(ctx context.Context) ([]Change, error) {
	output, err := c.Git.Read(ctx, "status", "--porcelain=v1", "-z", "--no-renames", "--untracked-files=all", "--ignore-submodules=all")
	var changes []Change
	for _, record := range gitcli.SplitFields(output) {
		// A record is "XY path": X is the state of the index and Y that of the file.
		state := record[:2]
		changes = append(changes, Change{
			Path: record[3:], IsStaged: state[0] != ' ' && state[0] != '?', IsMissing: state == " D",
			isUnstaged: state[1] != ' ', isUnmerged: strings.Contains(state, "U") || state == "AA" || state == "DD",
		})
	}
	return changes, err
}

// HashWorkingFile returns the blob that committing path would store, or zero if
// it is not a file on disk.
func (c *Copy) HashWorkingFile(ctx context.Context, path string) (oid.ID, error) {
	info, err := os.Lstat(c.GetAbsolutePath(path))
	switch {
	case errors.Is(err, fs.ErrNotExist) || (err == nil && info.IsDir()):
		return oid.Zero, nil
	case err != nil:
		return oid.Zero, err
	case info.Mode()&fs.ModeSymlink != 0:
		target, err := os.Readlink(c.GetAbsolutePath(path))
		if err != nil {
			return oid.Zero, err
		}
		return object.ComputeID(object.TypeBlob, []byte(target))
	}
	return readID(ctx, c.Git, "hash-object", "--", path)
}

func listChangedPaths(changes []Change, isSelected func(Change) bool) []string {
	var paths []string
	for _, change := range changes {
		if isSelected(change) {
			paths = append(paths, change.Path)
		}
	}
	return paths
}

func (c *Copy) stageFiles(ctx context.Context, paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	return c.Git.WithInput(gitcli.JoinFields(paths)).Run(ctx, "update-index", "--add", "--remove", "--replace", "-z", "--stdin")
}

// UnmergedError reports conflicts that are not marked as resolved, such as those
// that "git stash pop" leaves.
type UnmergedError struct{ Paths []string }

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
	if unmerged := listChangedPaths(changes, func(change Change) bool { return change.isUnmerged }); len(unmerged) > 0 {
		return &UnmergedError{Paths: unmerged}
	}
	// Git lists a nested repository as a directory, and it is never added.
	paths := listChangedPaths(changes, func(change Change) bool {
		return change.isUnstaged && isSelected(change.Path) && !strings.HasSuffix(change.Path, "/")
	})
	if err := c.stageFiles(ctx, paths); err != nil {
		return err
	}
	// Staging a file can also undo its change.
	output, err := c.Git.Read(ctx, "diff", "--cached", "--name-only", "--no-renames", "-z")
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

// BlockedError reports uncommitted changes that an update would overwrite.
type BlockedError struct{ Paths []string }

// Error lists the paths.
func (e *BlockedError) Error() string {
	return "the update would overwrite uncommitted changes to " + strings.Join(e.Paths, ", ")
}

// MoveBranch moves the current branch and the working tree to target and keeps
// uncommitted changes. It returns a *BlockedError, having changed no file, if
// target changes a file that has any.
func (c *Copy) MoveBranch(ctx context.Context, target oid.ID) error {
	if target == c.Head {
		return nil
	}
	if err := c.checkOut(ctx, target); err != nil {
		if _, isGitError := errors.AsType[*gitcli.Error](err); !isGitError {
			return err
		}
		if err := c.PrepareUpdate(ctx, target); err != nil {
			return err
		}
		if err := c.checkOut(ctx, target); err != nil {
			return err
		}
	}
	c.Head = target
	return nil
}

func (c *Copy) checkOut(ctx context.Context, target oid.ID) error {
	current, err := c.Git.Read(ctx, "rev-parse", "HEAD", "--symbolic-full-name", "HEAD")
	if err != nil {
		return err
	}
	if current != c.Head.String()+"\nrefs/heads/"+c.Branch {
		return fmt.Errorf("another program moved HEAD away from %s on branch %s; repeat the command", c.Head, c.Branch)
	}
	return c.withProgress().Run(ctx, "checkout", c.getProgressOption(), "--no-overwrite-ignore", "-B", c.Branch, target.String(), "--")
}

// PrepareUpdate returns a *BlockedError if uncommitted changes block an update
// to target. Otherwise it stages the files that already have target's content,
// which is what an interrupted update leaves, so that Git accepts them.
func (c *Copy) PrepareUpdate(ctx context.Context, target oid.ID) error {
	changes, err := c.ListChanges(ctx)
	if err != nil {
		return err
	}
	differences, err := c.Diff(ctx, c.Head, target)
	if err != nil {
		return err
	}
	newContents := make(map[filekey.Key]oid.ID, len(differences))
	for _, difference := range differences {
		key := filekey.FromPath(difference.New.Path)
		newContents[key] = cmp.Or(difference.New.ID, newContents[key])
	}
	var blockedPaths, updatedPaths []string
	for _, change := range changes {
		newContent, isUpdated := newContents[filekey.FromPath(change.Path)]
		if !isUpdated || change.IsMissing {
			continue
		}
		content, err := c.HashWorkingFile(ctx, change.Path)
		switch {
		case err != nil:
			return err
		case content != newContent:
			blockedPaths = append(blockedPaths, change.Path)
		case !change.IsStaged:
			updatedPaths = append(updatedPaths, change.Path)
		}
	}
	if len(blockedPaths) > 0 {
		return &BlockedError{Paths: blockedPaths}
	}
	return c.stageFiles(ctx, updatedPaths)
}

// MakeWritable undoes the read-only mode that git-lfs gives to lockable files.
// It reports whether path is on disk.
func (c *Copy) MakeWritable(path string) (bool, error) {
	const ownerWrite = 0o200
	info, err := os.Lstat(c.GetAbsolutePath(path))
	if err != nil {
		return false, nil //nolint:nilerr // A path that cannot be examined is not checked out.
	}
	if !info.Mode().IsRegular() || info.Mode()&ownerWrite != 0 {
		return true, nil
	}
	return true, os.Chmod(c.GetAbsolutePath(path), info.Mode()|ownerWrite)
}

// FindUnmergeable returns the paths that the local attributes mark as
// unmergeable. Only the server's decision is authoritative.
func (c *Copy) FindUnmergeable(ctx context.Context, paths []string) (map[string]bool, error) {
	output, err := c.Git.WithInput(gitcli.JoinFields(paths)).Read(ctx, "check-attr", "-z", "--stdin", "lockable", "filter", "merge")
	unmergeable := map[string]bool{}
	// Each path has three records of the form (path, attribute, value).
	for fields := range slices.Chunk(gitcli.SplitFields(output), 9) {
		if len(fields) == 9 {
			lockable, filter, merge := fields[2], fields[5], fields[8]
			unmergeable[fields[0]] = lockable == "set" || (lockable != "unset" && (filter == "lfs" || merge == "unset"))
		}
	}
	return unmergeable, err
}
