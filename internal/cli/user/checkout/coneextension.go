package checkout

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// ExtendCone adds directories to a sparse checkout, and writes their files. If it fails, the cone is unchanged.
func ExtendCone(ctx context.Context, repo *gitrepo.Repository, directories []string) error {
	if _, err := pathspec.ReadCone(repo); err != nil || !snapshot.IsSparse(repo) || len(directories) == 0 {
		return err
	}
	patternsPath := filepath.Join(repo.GitDirectory, "info", "sparse-checkout")
	oldPatterns, err := os.ReadFile(patternsPath)
	if err != nil {
		return err
	}
	if _, err = runSparseCheckout(ctx, repo, repo.Git.WithInput(gitrepo.QuoteLines(directories...)), nil, "add", "--skip-checks", "--stdin"); err == nil {
		err = fillCone(ctx, repo)
	}
	if err != nil {
		return errors.Join(err, atomicfile.WriteFile(patternsPath, oldPatterns, 0o666))
	}
	return nil
}

// fillCone writes the files in the cone that the index still omits. It returns a *BlockedError if one is on disk with other content.
func fillCone(ctx context.Context, repo *gitrepo.Repository) error {
	cone, coneError := pathspec.ReadCone(repo)
	index, err := repo.Index.Read()
	if err := cmp.Or(coneError, err); err != nil {
		return err
	}
	write := treeWrite{index: index}
	var visitEntries func(entries []gitindex.Entry) error
	visitEntries = func(entries []gitindex.Entry) error {
		for _, entry := range entries {
			directory, isDirectory := strings.CutSuffix(entry.Path, "/")
			if !isDirectory && entry.SkipWorktree && cone.HasFile(entry.Path) {
				write.addFile(snapshot.GetFile(entry))
			} else if isDirectory && cone.HasDirectory(directory) {
				children, err := gitindex.ReadChildren(repo.Objects.ReadTree, entry.Path, entry.ID)
				if err := cmp.Or(err, visitEntries(children)); err != nil {
					return err
				}
			}
		}
		return nil
	}
	if err := visitEntries(index.Entries); err != nil {
		return err
	}
	return applyWrite(ctx, repo, write)
}

// KeepNewDirectories adds to a sparse checkout the directories of addedPaths that are on disk and that base lacks.
// Otherwise a stock Git command could remove their files.
func KeepNewDirectories(ctx context.Context, repo *gitrepo.Repository, base oid.ID, addedPaths []string) error {
	if len(addedPaths) == 0 {
		return nil
	}
	cone, err := pathspec.ReadCone(repo)
	if errors.Is(err, pathspec.ErrSparsePatterns) {
		return nil
	}
	if err != nil {
		return err
	}
	isOutside := map[string]bool{}
	for _, path := range addedPaths {
		if cone.HasFile(path) || !repo.IsOnDisk(path) {
			continue
		}
		for directory := gitrepo.GetParent(path); directory != ""; directory = gitrepo.GetParent(directory) {
			isOutside[directory] = true
		}
	}
	root, err := repo.Trees.GetRoot(base)
	if err != nil {
		return err
	}
	var newDirectories []string
	for _, directory := range slices.Sorted(maps.Keys(isOutside)) {
		entries, err := repo.Trees.FindEntries(root, directory)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(entries, func(entry trees.File) bool { return entry.Mode == object.ModeTree }) {
			newDirectories = append(newDirectories, directory)
		}
	}
	if len(newDirectories) == 0 {
		return nil
	}
	// Inside the cone, an uncommitted save would pass for an edit of the version that it replaces.
	changes, err := snapshot.ListChanges(ctx, repo)
	if err != nil || slices.ContainsFunc(changes, func(change snapshot.Change) bool {
		committed, _ := repo.Trees.LookUpFile(repo.Head, change.Path)
		return !committed.IsAbsent() && !cone.HasFile(change.Path)
	}) {
		return err
	}
	// The cone then also has the files directly in their parents. Without those, as when offline, it stays as it is.
	_ = ExtendCone(ctx, repo, newDirectories)
	return nil
}

// KeepRespelledDirectories adds to a sparse checkout the spellings of its directories that target has and source lacks.
// Otherwise a checkout of target would remove their files.
func KeepRespelledDirectories(ctx context.Context, repo *gitrepo.Repository, source, target oid.ID) error {
	if !snapshot.IsSparse(repo) || target == source {
		return nil
	}
	cone, err := pathspec.ReadCone(repo)
	if errors.Is(err, pathspec.ErrSparsePatterns) {
		return nil
	}
	oldRoot, oldError := repo.Trees.GetRoot(source)
	newRoot, newError := repo.Trees.GetRoot(target)
	if err := cmp.Or(err, oldError, newError); err != nil {
		return err
	}
	var respelled []string
	for _, directory := range cone {
		oldEntries, oldError := repo.Trees.FindEntries(oldRoot, strings.TrimSuffix(directory, "/"))
		newEntries, newError := repo.Trees.FindEntries(newRoot, strings.TrimSuffix(directory, "/"))
		if err := cmp.Or(oldError, newError); err != nil {
			return err
		}
		for _, entry := range newEntries {
			isListed := slices.ContainsFunc(cone, func(listed string) bool { return strings.HasPrefix(entry.Path+"/", listed) })
			if entry.Mode == object.ModeTree && !isListed && !slices.Contains(snapshot.ListFilePaths(oldEntries), entry.Path) {
				respelled = append(respelled, entry.Path)
			}
		}
	}
	if len(respelled) == 0 {
		return nil
	}
	return ExtendCone(ctx, repo, respelled)
}
