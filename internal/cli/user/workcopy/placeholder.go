package workcopy

import (
	"context"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// PlaceholderKey makes Git LFS write a file's pointer if it cannot download the object. Without
// it Git stops there, having deleted and replaced some files, and leaves HEAD where it was.
const PlaceholderKey = "lfs.skipdownloaderrors"

// withSmudge returns a runner whose Git LFS filter writes an object's content or fails, whatever the user's settings.
func withSmudge(git gitcli.Runner) gitcli.Runner {
	git = git.WithEnvironment("GIT_LFS_SKIP_SMUDGE=0").WithSetting(PlaceholderKey, "false")
	git = git.WithSetting("filter.lfs.process", "git-lfs filter-process") // "git lfs install --skip-smudge" adds an option that no variable overrides.
	return git.WithSetting("lfs.fetchinclude", "").WithSetting("lfs.fetchexclude", "")
}

// SelectPlaceholders returns the pointers that are on disk at the paths of files, which are HEAD's and may be absent.
// A checkout writes them for lack of their LFS objects, and the user may have moved or copied them since.
func (c *Copy) SelectPlaceholders(ctx context.Context, files []File) ([]PointerFile, error) {
	var placeholders, moved []File
	for _, file := range files {
		content := c.ReadSmallWorkingFile(file.Path, lfspointer.MaxSize)
		if pointer, isPointer := lfspointer.Parse(content); !isPointer || pointer.Size == 0 {
			continue
		}
		id, err := object.ComputeID(object.TypeBlob, content)
		if err != nil {
			return nil, err
		}
		if id == file.ID {
			placeholders = append(placeholders, file)
		} else {
			moved = append(moved, File{Path: file.Path, Mode: object.ModeFile, ID: id})
		}
	}
	if len(moved) > 0 {
		isUnmergeable, err := c.FindUnmergeable(ctx, listFilePaths(moved))
		if err != nil {
			return nil, err
		}
		placeholders = append(placeholders, slices.DeleteFunc(moved, func(file File) bool { return !isUnmergeable[file.Path] })...)
	}
	return c.SelectPointerFiles(ctx, placeholders)
}

// isPlaceholder reports whether the file on disk is small and has exactly the bytes of file's blob.
func (c *Copy) isPlaceholder(file File) bool { return isPlaceholderIn(c.GetWorktree(), file) }

func isPlaceholderIn(tree worktree.Worktree, file File) bool {
	info, err := tree.Lstat(file.Path)
	if err != nil || !info.Mode().IsRegular() || info.Size() > lfspointer.MaxSize {
		return false
	}
	content, readError := os.ReadFile(filepath.Join(tree.Root, filepath.FromSlash(file.Path)))
	id, hashError := object.ComputeID(object.TypeBlob, content)
	return readError == nil && hashError == nil && id == file.ID
}

// ReplacePlaceholders checks those of files out again whose objects the clone has now, and returns their paths.
// It returns an *UnfilteredError if that leaves one of them a placeholder.
func (c *Copy) ReplacePlaceholders(ctx context.Context, files []PointerFile) ([]string, error) {
	var replaced []File
	snapshot := fileSnapshot{}
	for _, file := range files {
		c.addToSnapshot(snapshot, file.Path)
		if c.GetLFSStore().HasObject(file.Pointer) && c.isPlaceholder(file.File) {
			replaced = append(replaced, file.File)
		}
	}
	if len(replaced) == 0 {
		return nil, nil
	}
	paths := listFilePaths(replaced)
	staged, err := c.readStagedFiles(ctx, paths)
	if err != nil {
		return nil, err
	}
	var stagedPaths []string
	var unstaged []File
	for index, file := range replaced {
		if getVersion(staged[index]) == getVersion(file) {
			stagedPaths = append(stagedPaths, file.Path)
		} else {
			unstaged = append(unstaged, file)
		}
	}
	err = c.applyWrite(ctx, treeWrite{snapshot: snapshot, checkOut: func(git gitcli.Runner) (_ []File, err error) {
		if git = withSmudge(git); len(stagedPaths) > 0 {
			err = git.WithInput(gitcli.JoinFields(stagedPaths)).Run(ctx, "checkout-index", "--index", "-z", "--stdin")
		}
		for index := 0; err == nil && index < len(unstaged); index++ {
			err = c.writeContent(ctx, unstaged[index].ID, filepath.Join(git.Directory, filepath.FromSlash(unstaged[index].Path)))
		}
		return replaced, err
	}})
	if err != nil {
		return nil, err
	}
	return paths, c.verifyReplaced(ctx, replaced)
}

// UnfilteredError reports placeholders that remain although the clone has their objects, because Git LFS does not write those files.
type UnfilteredError struct {
	Paths []string
	// PathsWithoutAttribute are those of Paths that lack filter=lfs in this clone. For the others, the filter's settings are the cause.
	PathsWithoutAttribute []string
}

// Error lists the paths.
func (e *UnfilteredError) Error() string {
	return "Git LFS did not replace the placeholders " + strings.Join(e.Paths, ", ")
}

// verifyReplaced returns an *UnfilteredError if one of files is still a placeholder.
func (c *Copy) verifyReplaced(ctx context.Context, files []File) error {
	paths := listFilePaths(slices.DeleteFunc(files, func(file File) bool { return !c.isPlaceholder(file) }))
	isInLFS, err := c.findLFSPaths(ctx, paths)
	if err != nil || len(paths) == 0 {
		return err
	}
	return &UnfilteredError{paths, slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return isInLFS[path] })}
}

// writeContent creates destination with the content that a checkout of blob would write.
func (c *Copy) writeContent(ctx context.Context, blob oid.ID, destination string) error {
	if err := os.MkdirAll(filepath.Dir(destination), 0o777); err != nil {
		return err
	}
	return c.ReadContent(ctx, blob, math.MaxInt64, func(content io.Reader) error {
		output, err := os.Create(destination)
		if err != nil {
			return err
		}
		_, err = io.Copy(output, content)
		return errors.Join(err, output.Close())
	})
}
