// Package treemerge builds commits on the server: it merges a submit, and
// merges or copies a provisional push.
//
// It never chooses between two versions of a file. A path that both sides
// changed, even identically, is an *OverlapError, except as Merger.MergesText allows.
package treemerge

import (
	"context"
	"errors"
	"fmt"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
)

// OverlapError reports a path that both sides changed.
type OverlapError struct {
	Path string
	// IsIdentical reports that both gave it the same version.
	IsIdentical bool
}

func (e *OverlapError) Error() string { return fmt.Sprintf("both sides changed %q", e.Path) }

// ErrNoMergeBase reports histories without a usable merge base.
var ErrNoMergeBase = errors.New("the histories do not have exactly one merge base")

// Merger writes new objects to Workspace.
type Merger struct {
	Workspace *gitstore.Incoming
	// Source has the commits to bring in. It reads Workspace.
	Source *gitstore.Reader
	// MergesText allows a clean line merge of a text file that both sides changed, and an identical write.
	// An identical delete stays an overlap, because it may be half of a move.
	MergesText bool
	// AttributeCommits are the commits whose attributes must all allow the line merge of a file.
	AttributeCommits []oid.ID
	// Originals, if not nil, receives from Rebase the original of each commit that it writes.
	Originals map[oid.ID]oid.ID
}

// Rebase writes a copy of each of commits, which have one parent each and are
// oldest first, on top of tip, and returns the new tip.
func (m Merger) Rebase(ctx context.Context, tip oid.ID, commits []oid.ID) (oid.ID, error) {
	oldTip := tip
	for _, id := range commits {
		commit, err := m.Source.ReadCommit(id)
		if err != nil {
			return oid.Zero, err
		}
		rebuilt := *commit
		rebuilt.Parents = []oid.ID{tip}
		if tip, err = m.applyDiff(ctx, &rebuilt, tip, commit.Parents[0], id); err != nil {
			return oid.Zero, err
		}
		if m.Originals != nil {
			m.Originals[tip] = id
		}
	}
	return tip, m.checkNetChanges(ctx, oldTip, tip, commits)
}

// applyDiff stores commit with the tree of target plus the changes from base to source.
func (m Merger) applyDiff(ctx context.Context, commit *object.Commit, target, base, source oid.ID) (oid.ID, error) {
	var files []gitstore.File
	if err := m.Source.DiffCommits(ctx, base, source, m.newChangeResolver(ctx, target, &files)); err != nil {
		return oid.Zero, err
	}
	return m.writeCommit(commit, target, files)
}

// newChangeResolver returns a function that appends to files the result of a change on target.
func (m Merger) newChangeResolver(ctx context.Context, target oid.ID, files *[]gitstore.File) func(gitstore.Change) error {
	return func(change gitstore.Change) error {
		// If the path is a directory that stays, EditTree reports the clash.
		current, err := findFile(m.Workspace.Reader, target, change.Path)
		if err != nil {
			return err
		}
		result := change.New
		switch current {
		case change.Old:
		case change.New:
			if !m.MergesText || current == (gitstore.Entry{}) {
				err = &OverlapError{Path: change.Path, IsIdentical: true}
			}
		default:
			result, err = m.mergeText(ctx, change, current)
		}
		*files = append(*files, gitstore.File{Path: change.Path, Entry: result})
		return err
	}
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
