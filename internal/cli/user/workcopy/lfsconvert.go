package workcopy

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// MatchLFSAttributes returns files with the same content, each as an LFS pointer exactly if "git add" would apply the LFS filter to its path.
// A version that HEAD already has at that path is unchanged.
func (c *Copy) MatchLFSAttributes(ctx context.Context, files []File) ([]File, error) {
	paths := listFilePaths(files)
	attributesFiles, err := c.readEffectiveAttributes(ctx, paths)
	if err != nil {
		return nil, err
	}
	filteredPaths, err := c.selectByFilter(ctx, attributesFiles, paths, true)
	if err != nil {
		return nil, err
	}
	committed, err := c.LookUpFiles(c.Head, paths)
	if err != nil {
		return nil, err
	}
	pointerFiles, err := c.SelectPointerFiles(ctx, files)
	if err != nil {
		return nil, err
	}
	pointersByID := map[oid.ID]PointerFile{}
	for _, file := range pointerFiles {
		pointersByID[file.ID] = file
	}
	hasFilter, converted := MatchFiles(filteredPaths), slices.Clone(files)
	for index, file := range files {
		switch pointerFile, isPointer := pointersByID[file.ID]; {
		case !file.Mode.IsRegular() || file.ID == committed[index].ID || isPointer == hasFilter(file.Path):
		case isPointer:
			converted[index].ID, err = c.storeLFSContent(ctx, pointerFile)
		default:
			converted[index].ID, _, err = c.storeOutput(ctx, "--path="+file.Path, c.Git, "cat-file", "blob", file.ID.String())
		}
		if err != nil {
			return nil, err
		}
	}
	return converted, nil
}

// readEffectiveAttributes returns the attributes files of paths: those on disk, and the index's version of the others.
func (c *Copy) readEffectiveAttributes(ctx context.Context, paths []string) ([]File, error) {
	var pathsOnDisk, otherPaths []string
	for _, path := range listAttributesPaths(paths) {
		if c.IsOnDisk(path) {
			pathsOnDisk = append(pathsOnDisk, path)
		} else {
			otherPaths = append(otherPaths, path)
		}
	}
	working, err := c.ReadWorkingFiles(ctx, pathsOnDisk, true)
	if err != nil {
		return nil, err
	}
	staged, err := c.readStagedFiles(ctx, otherPaths)
	return append(working, staged...), err
}

// storeLFSContent stores the object that file points to as a blob.
func (c *Copy) storeLFSContent(ctx context.Context, file PointerFile) (oid.ID, error) {
	pointer, err := c.objects.read(c.Git, file.ID, object.TypeBlob)
	if err != nil {
		return oid.Zero, err
	}
	id, size, err := c.storeOutput(ctx, "--no-filters", withSmudge(c.Git).WithInput(string(pointer)), "lfs", "smudge", "--", file.Path)
	if err == nil && !file.acceptsSize(size) {
		err = fmt.Errorf("git-lfs wrote %d bytes of %q; expected %d", size, file.Path, file.Pointer.Size)
	}
	return id, err
}

// storeOutput stores the output of a Git command as a blob, and returns the output's size. filterOption is an option of "git hash-object".
func (c *Copy) storeOutput(ctx context.Context, filterOption string, git gitcli.Runner, arguments ...string) (oid.ID, int64, error) {
	output, err := os.CreateTemp(c.gitDirectory, "causal-blob-")
	if err != nil {
		return oid.Zero, 0, err
	}
	defer os.Remove(output.Name())
	runError := git.WithStreams(nil, output).Run(ctx, arguments...)
	info, err := output.Stat()
	if err := errors.Join(runError, err, output.Close()); err != nil {
		return oid.Zero, 0, err
	}
	ids, err := readIDs(ctx, c.Git, "hash-object", "-w", filterOption, "--", output.Name())
	if err != nil {
		return oid.Zero, 0, err
	}
	return ids[0], info.Size(), nil
}
