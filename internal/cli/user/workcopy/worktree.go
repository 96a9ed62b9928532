package workcopy

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitattr"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// Change is an uncommitted change of a path.
type Change struct {
	Path     string
	IsStaged bool
	// IsMissing reports a tracked file that is not on disk, with nothing staged.
	IsMissing bool

	// IsFlagged reports an edit that Git ignores, because of the bit assume-unchanged or skip-worktree.
	IsFlagged bool
	// isUnstaged reports a file that differs from the index.
	isUnstaged bool
	isUnmerged bool
	// staged is the index's version if only the content of a regular file differs from it, and nothing is staged.
	staged File
}

// ListChanges returns the uncommitted changes, including untracked files. It omits the files that only Git takes for modified.
func (c *Copy) ListChanges(ctx context.Context) ([]Change, error) {
	var flaggedPaths []string
	var scan errgroup.Group
	scan.Go(func() (err error) { flaggedPaths, err = c.listFlaggedEdits(ctx); return err })
	changes, err := readStatus(ctx, c.Git, "all")
	if err = cmp.Or(scan.Wait(), err); err == nil {
		changes, err = c.removeUneditedFiles(ctx, changes)
	}
	for _, path := range flaggedPaths {
		changes = append(changes, Change{Path: path, IsFlagged: true, isUnstaged: true})
	}
	return changes, err
}

// HashWorkingFile returns the blob that committing path would store, or zero if
// it is not a file on disk.
func (c *Copy) HashWorkingFile(ctx context.Context, path string) (oid.ID, error) {
	info, err := c.GetWorktree().Lstat(path)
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

// IsReadOnly reports whether path is a regular file that its owner may not write.
func (c *Copy) IsReadOnly(path string) bool {
	info, err := c.GetWorktree().Lstat(path)
	return err == nil && info.Mode().IsRegular() && info.Mode()&0o200 == 0
}

// GetWorktree returns the directories that package worktree needs.
func (c *Copy) GetWorktree() worktree.Worktree {
	return worktree.Worktree{Root: c.Root, GitDirectory: c.gitDirectory}
}

// MakeWritable undoes the read-only mode of those of paths that are on disk.
func (c *Copy) MakeWritable(paths []string) error {
	return c.GetWorktree().MakeWritable(paths)
}

// WriteFiles gives the index and the working tree the entries of files in place of replaced, and makes them writable.
// It fails instead of writing a placeholder.
func (c *Copy) WriteFiles(ctx context.Context, files []File, replaced Inventory) error {
	tree, err := c.ReplaceInCommit(ctx, c.Head, files)
	if err != nil {
		return err
	}
	if err := c.restoreFilesWith(ctx, tree, replaced, withSmudge); err != nil {
		return err
	}
	return c.MakeWritable(listFilePaths(files))
}

// FindUnmergeable returns the paths that the local attributes mark as
// unmergeable, and the sidecars of unmergeable files. Only the server's decision is authoritative.
func (c *Copy) FindUnmergeable(ctx context.Context, paths []string) (map[string]bool, error) {
	return c.findUnmergeableWith(ctx, paths, func(string) bool { return false })
}

// FindUnmergeableOnDisk is like FindUnmergeable, and adds the binary working files that no attribute exempts.
func (c *Copy) FindUnmergeableOnDisk(ctx context.Context, paths []string) (map[string]bool, error) {
	return c.findUnmergeableWith(ctx, paths, c.IsBinaryOnDisk)
}

func (c *Copy) findUnmergeableWith(ctx context.Context, paths []string, hasBinaryContent func(path string) bool) (map[string]bool, error) {
	queried := slices.Concat(paths, listOwnerPaths(paths))
	output, err := c.Git.WithInput(gitcli.JoinFields(queried)).Read(ctx, "check-attr", "-z", "--stdin", "lockable", "filter", "merge")
	attributesByPath, isInLFS := map[string]gitattr.Attributes{}, map[string]bool{}
	// Each path has three records of the form (path, attribute, value).
	for fields := range slices.Chunk(gitcli.SplitFields(output), 9) {
		if len(fields) == 9 {
			attributesByPath[fields[0]] = gitattr.Attributes{Lockable: parseState(fields[2]), Merge: parseState(fields[8])}
			isInLFS[fields[0]] = fields[5] == "lfs"
		}
	}
	isUnmergeable := func(path string, isBinary func(string) bool) bool {
		attributes := attributesByPath[path]
		return attributes.IsLockable() || !attributes.IsExempt() && (attributes.IsBinary() || isInLFS[path] || isBinary(path))
	}
	unmergeable := make(map[string]bool, len(paths))
	for _, path := range paths {
		owner := filekey.GetGroupPath(path)
		unmergeable[path] = isUnmergeable(path, hasBinaryContent) ||
			owner != path && !attributesByPath[path].IsExempt() && !c.isDirectoryOnDisk(owner) && isUnmergeable(owner, c.IsBinaryOnDisk)
	}
	return unmergeable, err
}

// listOwnerPaths returns the owner of each sidecar among paths.
func listOwnerPaths(paths []string) (owners []string) {
	for _, path := range paths {
		if owner := filekey.GetGroupPath(path); owner != path {
			owners = append(owners, owner)
		}
	}
	return owners
}

func (c *Copy) isDirectoryOnDisk(path string) bool {
	info, err := os.Lstat(c.GetAbsolutePath(path))
	return err == nil && info.IsDir()
}

// parseState decodes a value that "git check-attr" prints.
func parseState(value string) gitattr.State {
	states := map[string]gitattr.State{"set": gitattr.Set, "unset": gitattr.Unset, "unspecified": gitattr.Unspecified}
	return cmp.Or(states[value], gitattr.State("="+value))
}
