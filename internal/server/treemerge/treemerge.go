// Package treemerge builds commits on the server: it rebases a submit and
// merges a provisional push.
//
// It never chooses between two versions of a file. A path that both sides
// changed is an *OverlapError, unless the caller allows text merges and Git
// merges the lines cleanly.
package treemerge

import (
	"context"
	"errors"
	"fmt"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
)

// OverlapError reports a path that both sides changed in different ways.
type OverlapError struct{ Path string }

func (e *OverlapError) Error() string { return fmt.Sprintf("both sides changed %q", e.Path) }

// ErrNoMergeBase reports histories that have no merge base, or several.
var ErrNoMergeBase = errors.New("the histories do not have exactly one merge base")

// Merger writes new objects to Workspace.
type Merger struct {
	Workspace *gitstore.Incoming
	// Source has the commits to bring in. Rebase copies the blobs that it needs;
	// for Merge, Workspace must already have all of them.
	Source *gitstore.Reader
	// MergesText allows a line merge of text files that both sides changed.
	MergesText bool
	// Originals, if not nil, receives from Rebase the original of each commit that it writes.
	Originals map[oid.ID]oid.ID
}

// Rebase applies commits, which have one parent each and are oldest first, on
// top of tip, and returns the new tip. It drops a commit whose changes tip
// already has, so repeating a rebase adds nothing.
func (m Merger) Rebase(ctx context.Context, tip oid.ID, commits []oid.ID) (oid.ID, error) {
	// Several commits would overlap their own earlier rebase if they were applied one by one.
	if len(commits) > 1 {
		if isLanded, err := m.IsLanded(ctx, tip, commits); isLanded || err != nil {
			return tip, err
		}
	}
	for _, id := range commits {
		commit, err := m.Source.ReadCommit(id)
		if err != nil {
			return oid.Zero, err
		}
		changes, err := m.resolveChanges(ctx, tip, commit.Parents[0], id)
		if err != nil {
			return oid.Zero, err
		}
		if changes.isLanded() {
			continue
		}
		rebuilt := *commit
		rebuilt.Parents = []oid.ID{tip}
		if tip, err = m.writeCommit(&rebuilt, tip, changes.files); err != nil {
			return oid.Zero, err
		}
		if m.Originals != nil {
			m.Originals[tip] = id
		}
	}
	return tip, nil
}

// IsLanded reports whether tip has the net effect of commits, a linear series that is not empty.
func (m Merger) IsLanded(ctx context.Context, tip oid.ID, commits []oid.ID) (bool, error) {
	parents, err := m.Source.GetParents(commits[0])
	if err != nil {
		return false, err
	}
	changes, err := m.resolveChanges(ctx, tip, parents[0], commits[len(commits)-1])
	return changes.isLanded(), err
}

// Merge returns a new commit whose parents are tip and other.
func (m Merger) Merge(ctx context.Context, tip, other oid.ID, message string) (oid.ID, error) {
	return m.merge(ctx, []oid.ID{tip, other}, tip, other, message)
}

// MergeLarge is Merge at the cost of what tip has changed, however much other has.
func (m Merger) MergeLarge(ctx context.Context, tip, other oid.ID, message string) (oid.ID, error) {
	return m.merge(ctx, []oid.ID{tip, other}, other, tip, message)
}

// merge applies the changes of source to target, which are the two parents. The second one gives the author.
func (m Merger) merge(ctx context.Context, parents []oid.ID, target, source oid.ID, message string) (oid.ID, error) {
	bases, err := m.Workspace.FindMergeBases(target, source)
	if err != nil {
		return oid.Zero, err
	}
	if len(bases) != 1 {
		return oid.Zero, ErrNoMergeBase
	}
	changes, err := m.resolveChanges(ctx, target, bases[0], source)
	if err != nil {
		return oid.Zero, err
	}
	commit, err := m.Source.ReadCommit(parents[1])
	if err != nil {
		return oid.Zero, err
	}
	merge := &object.Commit{Parents: parents, Author: commit.Committer, Committer: commit.Committer, Message: message}
	return m.writeCommit(merge, target, changes.files)
}

// resolvedChanges is what remains of a diff once it is applied to a tip.
type resolvedChanges struct {
	files       []gitstore.File
	changeCount int
}

func (r resolvedChanges) isLanded() bool { return r.changeCount > 0 && len(r.files) == 0 }

func (m Merger) resolveChanges(ctx context.Context, tip, base, other oid.ID) (resolvedChanges, error) {
	var resolved resolvedChanges
	sharedPath := ""
	err := m.Source.DiffCommits(ctx, base, other, func(change gitstore.Change) error {
		resolved.changeCount++
		current, err := m.Workspace.FindEntry(tip, change.Path)
		if err != nil {
			return err
		}
		if current.Mode == object.ModeTree {
			current = gitstore.Entry{} // EditTree reports the clash if the directory stays.
		}
		result := change.New
		switch current {
		case change.New:
			sharedPath = change.Path
			return nil
		case change.Old:
			err = m.copyBlob(result)
		default:
			result, err = m.mergeText(ctx, change, current)
		}
		resolved.files = append(resolved.files, gitstore.File{Path: change.Path, Entry: result})
		return err
	})
	// A change that tip already has may be half of a move, whose other half would land as
	// a second copy of the file. Only the planner can tell, so the client rebuilds the commit.
	if err == nil && sharedPath != "" && len(resolved.files) > 0 && !m.MergesText {
		err = &OverlapError{Path: sharedPath}
	}
	return resolved, err
}

func (m Merger) copyBlob(entry gitstore.Entry) error {
	if !entry.Mode.IsBlob() || m.Workspace.HasObject(entry.ID) {
		return nil
	}
	content, err := m.Source.ReadBlob(entry.ID)
	if err == nil {
		_, err = m.Workspace.WriteObject(object.TypeBlob, content)
	}
	return err
}

// writeCommit stores commit with the tree of parent plus files.
func (m Merger) writeCommit(commit *object.Commit, parent oid.ID, files []gitstore.File) (oid.ID, error) {
	tree, err := m.Workspace.GetTree(parent)
	if err != nil {
		return oid.Zero, err
	}
	if err := commit.AdvanceCommitTime(m.Workspace.ReadCommit); err != nil {
		return oid.Zero, err
	}
	if commit.Tree, err = m.Workspace.EditTree(tree, files); err != nil {
		return oid.Zero, err
	}
	return m.Workspace.WriteCommit(commit)
}
