package checkout

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// MatchLFSAttributes returns files with the same content, each as an LFS pointer exactly if "git add" would apply the LFS filter to its path.
// A version that HEAD already has at that path is unchanged.
func MatchLFSAttributes(ctx context.Context, repo *gitrepo.Repository, files []gitrepo.File) ([]gitrepo.File, error) {
	paths := snapshot.ListFilePaths(files)
	attributesFiles, err := readEffectiveAttributes(ctx, repo, paths)
	if err != nil {
		return nil, err
	}
	filteredPaths, err := lfsfiles.SelectByFilter(ctx, repo, attributesFiles, paths, true)
	if err != nil {
		return nil, err
	}
	committed, err := repo.LookUpFiles(repo.Head, paths)
	if err != nil {
		return nil, err
	}
	pointerFiles, err := lfsfiles.SelectPointerFiles(ctx, repo, files)
	if err != nil {
		return nil, err
	}
	pointersByID := map[oid.ID]lfsfiles.PointerFile{}
	for _, file := range pointerFiles {
		pointersByID[file.ID] = file
	}
	hasFilter, converted := pathspec.MatchFiles(filteredPaths), slices.Clone(files)
	for index, file := range files {
		switch pointerFile, isPointer := pointersByID[file.ID]; {
		case !file.Mode.IsRegular() || file.ID == committed[index].ID || isPointer == hasFilter(file.Path):
		case isPointer:
			converted[index].ID, err = storeLFSContent(ctx, repo, pointerFile)
		default:
			converted[index].ID, _, err = storeOutput(ctx, repo, "--path="+file.Path, repo.Git, "cat-file", "blob", file.ID.String())
		}
		if err != nil {
			return nil, err
		}
	}
	return converted, nil
}

// readEffectiveAttributes returns the attributes files of paths: those on disk, and the index's version of the others.
func readEffectiveAttributes(ctx context.Context, repo *gitrepo.Repository, paths []string) ([]gitrepo.File, error) {
	var pathsOnDisk, otherPaths []string
	for _, path := range lfsfiles.ListAttributesPaths(paths) {
		if repo.IsOnDisk(path) {
			pathsOnDisk = append(pathsOnDisk, path)
		} else {
			otherPaths = append(otherPaths, path)
		}
	}
	working, err := snapshot.ReadWorkingFiles(ctx, repo, pathsOnDisk, true)
	if err != nil {
		return nil, err
	}
	staged, err := snapshot.ReadStagedFiles(repo, otherPaths)
	return append(working, staged...), err
}

// storeLFSContent stores the object that file points to as a blob.
func storeLFSContent(ctx context.Context, repo *gitrepo.Repository, file lfsfiles.PointerFile) (oid.ID, error) {
	pointer, err := repo.Objects.ReadBlob(file.ID)
	if err != nil {
		return oid.Zero, err
	}
	id, size, err := storeOutput(ctx, repo, "--no-filters", lfsfiles.WithSmudge(repo.Git).WithInput(string(pointer)), "lfs", "smudge", "--", file.Path)
	if err == nil && !file.AcceptsSize(size) {
		err = fmt.Errorf("git-lfs wrote %d bytes of %q; expected %d", size, file.Path, file.Pointer.Size)
	}
	return id, err
}

// storeOutput stores the output of a Git command as a blob, and returns the output's size. filterOption is an option of "git hash-object".
func storeOutput(ctx context.Context, repo *gitrepo.Repository, filterOption string, git gitcli.Runner, arguments ...string) (oid.ID, int64, error) {
	output, err := os.CreateTemp(repo.GitDirectory, "causal-blob-")
	if err != nil {
		return oid.Zero, 0, err
	}
	defer os.Remove(output.Name())
	runError := git.WithStreams(nil, output).Run(ctx, arguments...)
	info, err := output.Stat()
	if err := errors.Join(runError, err, output.Close()); err != nil {
		return oid.Zero, 0, err
	}
	ids, err := gitrepo.ReadIDs(ctx, repo.Git, "hash-object", "-w", filterOption, "--", output.Name())
	if err != nil {
		return oid.Zero, 0, err
	}
	return ids[0], info.Size(), nil
}
