package checkout

import (
	"context"
	"errors"
	"io"
	"math"
	"os"
	"slices"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/oid"
)

// MatchLFSAttributes returns files with the same content, each as an LFS pointer exactly if "git add" would apply the LFS filter to its path.
// A version that HEAD already has at that path is unchanged.
func MatchLFSAttributes(ctx context.Context, repo *gitrepo.Repository, files []trees.File) ([]trees.File, error) {
	paths := snapshot.ListFilePaths(files)
	attributesFiles, err := readEffectiveAttributes(ctx, repo, paths)
	if err != nil {
		return nil, err
	}
	filteredPaths, err := lfsfiles.SelectByFilter(ctx, repo, attributesFiles, paths, true)
	if err != nil {
		return nil, err
	}
	committed, err := repo.Trees.LookUpFiles(repo.Head, paths)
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
			converted[index].ID, err = storeOutput(ctx, repo, "--path="+file.Path, func(output *os.File) error {
				return repo.Git.WithStreams(nil, output).Run(ctx, "cat-file", "blob", file.ID.String())
			})
		}
		if err != nil {
			return nil, err
		}
	}
	return converted, nil
}

// readEffectiveAttributes returns the attributes files of paths: those on disk, and the index's version of the others.
func readEffectiveAttributes(ctx context.Context, repo *gitrepo.Repository, paths []string) ([]trees.File, error) {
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
	if err := lfsfiles.DownloadFiles(ctx, repo, []lfsfiles.PointerFile{file}); err != nil {
		return oid.Zero, err
	}
	return storeOutput(ctx, repo, "--no-filters", func(output *os.File) error {
		if !file.HasExtensions {
			return lfsfiles.GetLFSStore(repo).WriteObject(ctx, file.Pointer, output, nil)
		}
		return lfsfiles.ReadContent(ctx, repo, file.ID, math.MaxInt64, func(content io.Reader) error {
			_, err := io.Copy(output, content)
			return err
		})
	})
}

// storeOutput stores what fill writes as a blob. filterOption is an option of "git hash-object".
func storeOutput(ctx context.Context, repo *gitrepo.Repository, filterOption string, fill func(*os.File) error) (oid.ID, error) {
	output, err := os.CreateTemp(repo.GitDirectory, "causal-blob-")
	if err != nil {
		return oid.Zero, err
	}
	defer os.Remove(output.Name())
	if err := errors.Join(fill(output), output.Close()); err != nil {
		return oid.Zero, err
	}
	ids, err := gitrepo.ReadIDs(ctx, repo.Git, "hash-object", "-w", filterOption, "--", output.Name())
	if err != nil {
		return oid.Zero, err
	}
	return ids[0], nil
}
