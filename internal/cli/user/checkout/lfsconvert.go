package checkout

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"os"
	"slices"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/lfsstore"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/object"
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
			converted[index].ID, err = storeInLFS(ctx, repo, file)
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
	content, err := writeTemporaryFile(repo, func(output *os.File) error {
		if !file.HasExtensions {
			return lfsfiles.GetLFSStore(repo).WriteObject(ctx, file.Pointer, output, nil)
		}
		return lfsfiles.ReadContent(ctx, repo, file.ID, math.MaxInt64, func(content io.Reader) error {
			_, err := io.Copy(output, content)
			return err
		})
	})
	defer os.Remove(content)
	if err != nil {
		return oid.Zero, err
	}
	return gitrepo.ReadID(ctx, repo.Git, "hash-object", "-w", "--no-filters", "--", content)
}

// storeInLFS stores the blob of file as an LFS object, and returns its pointer's blob. The clean filter of
// Git LFS 3.3 cannot do that for file.Path: it stops after 1,024 bytes if a smaller file is at that path.
func storeInLFS(ctx context.Context, repo *gitrepo.Repository, file trees.File) (oid.ID, error) {
	content, err := writeTemporaryFile(repo, func(output *os.File) error {
		return repo.Git.WithStreams(nil, output).Run(ctx, "cat-file", "blob", file.ID.String())
	})
	defer os.Remove(content)
	if err != nil {
		return oid.Zero, err
	}
	pointerFile, err := cleanLFSFile(ctx, repo, content)
	if err != nil {
		return oid.Zero, err
	}
	return repo.Objects.WriteOne(object.TypeBlob, pointerFile)
}

// cleanLFSFile stores the file at absolutePath as an LFS object, and returns its pointer file.
func cleanLFSFile(ctx context.Context, repo *gitrepo.Repository, absolutePath string) ([]byte, error) {
	if !lfsstore.HasExtensions(repo.Config) {
		cleaned, err := lfsfiles.GetLFSStore(repo).AddFile(ctx, absolutePath, nil)
		return cleaned.Blob, err
	}
	input, err := os.Open(absolutePath)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	var output bytes.Buffer
	err = repo.Git.WithStreams(input, &output).Run(ctx, "lfs", "clean", "--", absolutePath)
	return output.Bytes(), err
}

// writeTemporaryFile returns the path of a new file that has what fill writes. The caller must remove it, also after an error.
func writeTemporaryFile(repo *gitrepo.Repository, fill func(*os.File) error) (string, error) {
	output, err := os.CreateTemp(repo.GitDirectory, "causal-blob-")
	if err != nil {
		return "", err
	}
	return output.Name(), errors.Join(fill(output), output.Close())
}
