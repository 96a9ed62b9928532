package workcopy

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// BlockedError reports uncommitted changes that an update would overwrite.
type BlockedError struct {
	Paths []string
	// DeletedPaths are those of Paths that the user has only removed from disk, with nothing in their place.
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
	err = c.withProgress().Run(ctx,
		"checkout", c.getProgressOption(), "--no-overwrite-ignore", "-B", c.Branch, target.String(), "--")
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
// which is what an interrupted update leaves, so that Git accepts them.
func (c *Copy) PrepareUpdate(ctx context.Context, target oid.ID) error {
	var differences []Difference
	var download errgroup.Group
	download.Go(func() (err error) {
		differences, err = c.Diff(ctx, c.Head, target)
		if len(differences) > 0 {
			c.prefetchDifferences(ctx, differences)
		}
		return err
	})
	changes, err := c.ListChanges(ctx)
	if err := cmp.Or(download.Wait(), err); err != nil {
		return err
	}
	if err := c.refuseUnmerged(ctx, changes); err != nil && target != c.Head {
		return err
	}
	overlap, err := c.findOverlap(ctx, append(changes, c.listIgnoredObstacles(changes, differences)...), differences)
	if err != nil {
		return err
	}
	blocked, err := c.findBlockingDeletes(ctx, overlap)
	if err != nil {
		return err
	}
	blocked.Paths = append(overlap.editedPaths, blocked.Paths...)
	if len(blocked.Paths) > 0 {
		return &blocked
	}
	return c.StageFiles(ctx, overlap.unstagedPaths)
}

// overlap sorts uncommitted changes by what an update does to their files.
type overlap struct {
	// editedPaths have other content than the update gives them.
	editedPaths []string
	// unstagedPaths already have that content, but not in the index.
	unstagedPaths  []string
	hasUpdatedFile bool
	// missingPaths are deleted without staging, and the update has a new version of them.
	missingPaths []string
	// deletedPaths are deleted both in the working tree and by the update.
	deletedPaths []string
	// otherPaths are not changed by the update.
	otherPaths []string
}

func (c *Copy) findOverlap(ctx context.Context, changes []Change, differences []Difference) (overlap, error) {
	newContents := make(map[filekey.Key]oid.ID, len(differences))
	for _, difference := range differences {
		key := filekey.FromPath(difference.New.Path)
		newContents[key] = cmp.Or(difference.New.ID, newContents[key])
	}
	var result overlap
	for _, change := range changes {
		newContent, isUpdated := newContents[filekey.FromPath(change.Path)]
		if !isUpdated {
			result.otherPaths = append(result.otherPaths, change.Path)
			continue
		}
		content, err := c.HashWorkingFile(ctx, change.Path)
		switch {
		case err != nil:
			return result, err
		case content.IsZero() && newContent.IsZero():
			result.deletedPaths = append(result.deletedPaths, change.Path)
		case change.IsMissing:
			result.missingPaths = append(result.missingPaths, change.Path)
		case content != newContent:
			result.editedPaths = append(result.editedPaths, change.Path)
		default:
			result.hasUpdatedFile = true
		}
		if content == newContent && !change.IsStaged && !change.IsMissing {
			result.unstagedPaths = append(result.unstagedPaths, change.Path)
		}
	}
	return result, nil
}

// findBlockingDeletes returns the user's deletes that an update would undo. It must not
// absorb half of a move either, or the other half would land as a second copy of the file.
func (c *Copy) findBlockingDeletes(ctx context.Context, overlap overlap) (BlockedError, error) {
	// Git removes files first, so an interrupted update leaves some missing. An
	// interrupted "git pull" writes no marker, and shows only in the files that it has updated.
	if len(overlap.missingPaths)+len(overlap.deletedPaths) == 0 || overlap.hasUpdatedFile || c.isCheckoutInterrupted() {
		return BlockedError{}, nil
	}
	moves, err := c.ListUncommittedMoves(ctx)
	if err != nil {
		return BlockedError{}, err
	}
	deletedPaths := slices.Concat(overlap.missingPaths, overlap.deletedPaths)
	if slices.ContainsFunc(moves.ListConnected(MatchFiles(deletedPaths)), MatchFiles(overlap.otherPaths)) {
		return BlockedError{Paths: deletedPaths}, nil
	}
	return BlockedError{Paths: overlap.missingPaths, DeletedPaths: overlap.missingPaths}, nil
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
			if info, err := c.GetWorktree().Lstat(path); err == nil && !info.IsDir() {
				obstacles = append(obstacles, Change{Path: path})
			}
		}
	}
	return obstacles
}
