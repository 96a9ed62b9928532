// Package treemerge builds commits on the server: it rebases a submit and
// merges a provisional push.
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

// ErrNoMergeBase reports histories that have no merge base, or several.
var ErrNoMergeBase = errors.New("the histories do not have exactly one merge base")

// Merger writes new objects to Workspace.
type Merger struct {
	Workspace *gitstore.Incoming
	// Source has the commits to bring in. Rebase copies the blobs that it needs;
	// for Merge, Workspace must already have all of them.
	Source *gitstore.Reader
	// MergesText allows a clean line merge of a text file that both sides changed, and an identical write.
	// An identical delete stays an overlap, because it may be half of a move.
	MergesText bool
	// AttributeCommits are the commits whose attributes must all allow the line merge of a file.
	AttributeCommits []oid.ID
	// Originals, if not nil, receives from Rebase the original of each commit that it writes.
	Originals map[oid.ID]oid.ID
}

// Side is the second parent of a merge.
type Side struct {
	Tip oid.ID
	// ChangeCounts is of its commits that have not landed on the first parent.
	ChangeCounts ChangeCounts
	// CopiedCommits are its commits of which only the first parent has copies, oldest first.
	CopiedCommits []oid.ID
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

// Merge returns a new commit whose parents are tip and side.Tip. The merge base
// includes side.CopiedCommits, so either parent can undo their changes.
func (m Merger) Merge(ctx context.Context, tip oid.ID, side Side, message string) (oid.ID, error) {
	merge, base, err := m.prepareMerge(tip, side.Tip, message)
	if err != nil {
		return oid.Zero, err
	}
	if base, err = m.addCopiedChanges(ctx, base, side.CopiedCommits); err != nil {
		return oid.Zero, err
	}
	if err := m.CheckRepeatedChanges(tip, base, side.ChangeCounts); err != nil {
		return oid.Zero, err
	}
	return m.applyDiff(ctx, merge, tip, base, side.Tip)
}

// MergeSeries returns a new commit whose parents are tip and the last of commits. Its tree is that of their Rebase.
func (m Merger) MergeSeries(ctx context.Context, tip oid.ID, commits []oid.ID, message string) (oid.ID, error) {
	merge, _, err := m.prepareMerge(tip, commits[len(commits)-1], message)
	if err != nil {
		return oid.Zero, err
	}
	oldTip := tip
	// Each step writes the merge with one more commit applied, and only the last one becomes reachable.
	for _, commit := range commits {
		parents, err := m.Source.GetParents(commit)
		if err != nil {
			return oid.Zero, err
		}
		if tip, err = m.applyDiff(ctx, new(*merge), tip, parents[0], commit); err != nil {
			return oid.Zero, err
		}
	}
	return tip, m.checkNetChanges(ctx, oldTip, tip, commits)
}

// MergeLarge is Merge at the cost of what tip has changed, however much side has. It ignores
// side.CopiedCommits. Any path of side.ChangeCounts that tip has changed is an overlap.
func (m Merger) MergeLarge(ctx context.Context, tip oid.ID, side Side, message string) (oid.ID, error) {
	merge, base, err := m.prepareMerge(tip, side.Tip, message)
	if err != nil {
		return oid.Zero, err
	}
	err = m.Source.DiffCommits(ctx, base, tip, func(change gitstore.Change) error {
		if side.ChangeCounts[change.Path] > 0 {
			return &OverlapError{Path: change.Path}
		}
		return nil
	})
	if err != nil {
		return oid.Zero, err
	}
	return m.applyDiff(ctx, merge, side.Tip, base, tip)
}

// prepareMerge returns a merge commit without a tree, and the merge base of its parents. other gives the author.
func (m Merger) prepareMerge(tip, other oid.ID, message string) (*object.Commit, oid.ID, error) {
	bases, err := m.Workspace.FindMergeBases(tip, other)
	if err != nil {
		return nil, oid.Zero, err
	}
	if len(bases) != 1 {
		return nil, oid.Zero, ErrNoMergeBase
	}
	commit, err := m.Source.ReadCommit(other)
	if err != nil {
		return nil, oid.Zero, err
	}
	parents := []oid.ID{tip, other}
	return &object.Commit{Parents: parents, Author: commit.Committer, Committer: commit.Committer, Message: message}, bases[0], nil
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
			err = m.copyBlob(result)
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
