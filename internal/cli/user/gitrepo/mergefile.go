package gitrepo

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// MergeFile merges the change from the blob ancestor to theirs into ours, by line.
// If that conflicts, it returns ours and false.
func (repo *Repository) MergeFile(ctx context.Context, ancestor oid.ID, ours, theirs trees.File) (_ trees.File, isMerged bool, _ error) {
	switch {
	case theirs.ID == ancestor || theirs.ID == ours.ID:
		return ours, true, nil
	case ours.ID == ancestor:
		return theirs, true, nil
	case ancestor.IsZero() || !ours.Mode.IsRegular() || !theirs.Mode.IsRegular():
		return ours, false, nil
	}
	directory, err := os.MkdirTemp("", "git-causal-")
	if err != nil {
		return ours, false, err
	}
	defer os.RemoveAll(directory)
	var paths []string
	for index, id := range []oid.ID{ours.ID, ancestor, theirs.ID} {
		content, err := repo.Objects.ReadBlob(id)
		if err != nil {
			return ours, false, err
		}
		paths = append(paths, filepath.Join(directory, strconv.Itoa(index)))
		if err := os.WriteFile(paths[index], content, 0o600); err != nil {
			return ours, false, err
		}
	}
	// The result replaces the first file. Git fails for a conflict and for binary content.
	err = repo.Git.Run(ctx, append([]string{"merge-file", "--quiet", "--"}, paths...)...)
	if _, isGitError := errors.AsType[*gitcli.Error](err); isGitError {
		return ours, false, ctx.Err()
	}
	if err != nil {
		return ours, false, err
	}
	merged, err := os.ReadFile(paths[0])
	if err != nil {
		return ours, false, err
	}
	id, err := repo.Objects.WriteOne(object.TypeBlob, merged)
	return trees.File{Path: ours.Path, Mode: ours.Mode, ID: id}, err == nil, err
}

// MergeMode returns file, the version of one side, with the executable bit of the other if only that has changed it since base.
// A chain orders only contents, so the revision of a link can have an outdated bit.
func (repo *Repository) MergeMode(file trees.File, base, ours, theirs oid.ID) (trees.File, error) {
	if !file.Mode.IsRegular() {
		return file, nil
	}
	versions, err := repo.Trees.LookUpVersions(file.Path, base, ours, theirs)
	if err != nil || slices.ContainsFunc(versions, func(version trees.File) bool { return !version.Mode.IsRegular() }) {
		return file, err
	}
	if index := slices.IndexFunc(versions, func(version trees.File) bool { return version.Mode != versions[0].Mode }); index >= 0 {
		file.Mode = versions[index].Mode
	}
	return file, nil
}
