// Package changeset has the files that the working copy or its unpushed commits have changed.
package changeset

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
)

// Change is how a file differs from the base revision.
type Change string

// Values of Change.
const (
	ChangeNone        Change = "none"
	ChangeUncommitted Change = "uncommitted"
	ChangeUnpushed    Change = "unpushed"
)

// LocalFile is a path with its local change.
type LocalFile struct {
	Path   string
	Change Change
	// IsMissing reports a tracked file that is not on disk, with nothing staged.
	IsMissing, IsUnmerged bool
}

// LocalFiles has the changed files by key.
type LocalFiles map[filekey.Key]LocalFile

// Add includes an unchanged path.
func (l LocalFiles) Add(path string) {
	if key := filekey.FromPath(path); l[key].Path == "" {
		l[key] = LocalFile{Path: path, Change: ChangeNone}
	}
}

// AddUncommitted adds all changes of the index and the working tree.
func (l LocalFiles) AddUncommitted(ctx context.Context, repo *gitrepo.Repository) error {
	changes, err := snapshot.ListChanges(ctx, repo)
	l.AddChanges(changes)
	return err
}

// AddChanges adds uncommitted changes, which replace the entries of unpushed commits.
func (l LocalFiles) AddChanges(changes []snapshot.Change) {
	for _, change := range changes {
		l[filekey.FromPath(change.Path)] = LocalFile{change.Path, ChangeUncommitted, change.IsMissing, change.IsUnmerged()}
	}
}

// AddSubmoduleUpdates adds the unstaged changes of submodules that a submit records.
func (l LocalFiles) AddSubmoduleUpdates(ctx context.Context, repo *gitrepo.Repository) error {
	changes, err := snapshot.ListSubmoduleChanges(ctx, repo)
	for _, change := range changes {
		if key := filekey.FromPath(change.Path); change.IsUpdate() && !l[key].IsUnmerged {
			l[key] = LocalFile{Path: change.Path, Change: ChangeUncommitted}
		}
	}
	return err
}

// HasPath reports whether path has an entry, in any letter case.
func (l LocalFiles) HasPath(path string) bool { return l[filekey.FromPath(path)].Path != "" }

// GetChange returns ChangeNone for a path without an entry.
func (l LocalFiles) GetChange(path string) Change {
	return cmp.Or(l[filekey.FromPath(path)].Change, ChangeNone)
}

// ListPaths returns the paths in the order of their keys.
func (l LocalFiles) ListPaths() []string {
	paths := make([]string, 0, len(l))
	for _, key := range slices.Sorted(maps.Keys(l)) {
		paths = append(paths, l[key].Path)
	}
	return paths
}

// ScanChanges returns the files that differ from the base revision, now or in an unpushed commit.
func ScanChanges(ctx context.Context, repo *gitrepo.Repository) (LocalFiles, error) {
	files, err := ListUnpushedFiles(ctx, repo)
	if err != nil {
		return nil, err
	}
	return files, files.AddUncommitted(ctx, repo)
}

// ListUnpushedFiles is ScanChanges without the uncommitted changes.
func ListUnpushedFiles(ctx context.Context, repo *gitrepo.Repository) (LocalFiles, error) {
	files := LocalFiles{}
	differences, err := repo.Trees.Diff(repo.BaseRevision, repo.Head)
	if err != nil {
		return nil, err
	}
	paths, err := history.ListEditedPaths(ctx, repo, repo.BaseRevision, repo.Head)
	if err != nil {
		return nil, err
	}
	for _, difference := range differences {
		if difference.Old.ID != difference.New.ID || !positions.HasSameContent(difference.Old, difference.New) {
			paths = append(paths, difference.New.Path)
		}
	}
	for _, path := range paths {
		files[filekey.FromPath(path)] = LocalFile{Path: path, Change: ChangeUnpushed}
	}
	return files, nil
}
