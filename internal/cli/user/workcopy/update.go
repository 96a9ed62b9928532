package workcopy

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// BlockedError reports uncommitted changes that an update would overwrite.
type BlockedError struct {
	Paths []string
	// DeletedPaths are those of Paths that are missing from disk, with nothing staged.
	DeletedPaths []string
}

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
	// Git itself accepts a new file outside a sparse checkout, which would then
	// pass for an edit of the file that target adds.
	if err := c.PrepareUpdate(ctx, target); err != nil {
		return err
	}
	if err := c.checkOut(ctx, target); err != nil {
		return err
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
	if err := os.WriteFile(c.getCheckoutMarkerPath(), []byte(c.Head.String()), 0o666); err != nil {
		return err
	}
	err = c.withProgress().Run(ctx, "checkout", c.getProgressOption(), "--no-overwrite-ignore", "-B", c.Branch, target.String(), "--")
	if err != nil {
		return err
	}
	return os.Remove(c.getCheckoutMarkerPath())
}

// getCheckoutMarkerPath names a file that has the old HEAD from the start of a checkout until its success.
func (c *Copy) getCheckoutMarkerPath() string {
	return filepath.Join(c.gitDirectory, "causal-checkout")
}

func (c *Copy) isCheckoutInterrupted() bool {
	oldHead, err := os.ReadFile(c.getCheckoutMarkerPath())
	return err == nil && string(oldHead) == c.Head.String()
}

// PrepareUpdate returns a *BlockedError if uncommitted changes block an update
// to target. Otherwise it stages the files that already have target's content,
// which is what an interrupted update leaves, so that Git accepts them. A missing
// file is the user's delete, unless an update was interrupted: Git removes files first.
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
	var blockedPaths, updatedPaths, deletedPaths []string
	hasUpdatedFile := false
	for _, change := range append(changes, c.listIgnoredObstacles(changes, differences)...) {
		newContent, isUpdated := newContents[filekey.FromPath(change.Path)]
		if change.IsMissing && !newContent.IsZero() {
			deletedPaths = append(deletedPaths, change.Path)
		}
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
		hasUpdatedFile = hasUpdatedFile || (content == newContent && !content.IsZero())
	}
	// An interrupted "git pull" writes no marker, and shows only in the files that it has updated.
	if hasUpdatedFile || c.isCheckoutInterrupted() {
		deletedPaths = nil
	}
	if len(blockedPaths)+len(deletedPaths) > 0 {
		return &BlockedError{Paths: append(blockedPaths, deletedPaths...), DeletedPaths: deletedPaths}
	}
	return c.StageFiles(ctx, updatedPaths)
}

// listIgnoredObstacles returns the files on disk at the paths that differences
// add, other than changes.
func (c *Copy) listIgnoredObstacles(changes []Change, differences []Difference) []Change {
	isKnown := map[filekey.Key]bool{}
	for _, change := range changes {
		isKnown[filekey.FromPath(change.Path)] = true
	}
	// The file system may find a renamed file under its new spelling.
	for _, difference := range differences {
		if difference.Old.Mode != 0 {
			isKnown[filekey.FromPath(difference.Old.Path)] = true
		}
	}
	var obstacles []Change
	for _, difference := range differences {
		if path := difference.New.Path; !isKnown[filekey.FromPath(path)] {
			if info, err := os.Lstat(c.GetAbsolutePath(path)); err == nil && !info.IsDir() {
				obstacles = append(obstacles, Change{Path: path})
			}
		}
	}
	return obstacles
}
