package snapshot

import (
	"context"
	"os"
	"path/filepath"
	"slices"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/object"
)

// SelectPlaceholders returns the pointers that are on disk at the paths of files, which are HEAD's and may be absent.
// A checkout writes them for lack of their LFS objects, and the user may have moved or copied them since.
func SelectPlaceholders(ctx context.Context, repo *gitrepo.Repository, files []trees.File) ([]lfsfiles.PointerFile, error) {
	var placeholders, moved []trees.File
	for _, file := range files {
		content := ReadSmallWorkingFile(repo, file.Path, lfspointer.MaxSize)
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
			moved = append(moved, trees.File{Path: file.Path, Mode: object.ModeFile, ID: id})
		}
	}
	if len(moved) > 0 {
		isUnmergeable, err := FindUnmergeable(ctx, repo, ListFilePaths(moved))
		if err != nil {
			return nil, err
		}
		placeholders = append(placeholders, slices.DeleteFunc(moved, func(file trees.File) bool { return !isUnmergeable[file.Path] })...)
	}
	return lfsfiles.SelectPointerFiles(ctx, repo, placeholders)
}

// IsPlaceholder reports whether the file on disk is small and has exactly the bytes of file's blob.
func IsPlaceholder(repo *gitrepo.Repository, file trees.File) bool {
	return IsPlaceholderIn(repo.GetWorktree(), file)
}

// IsPlaceholderIn is IsPlaceholder for the file in tree.
func IsPlaceholderIn(tree worktree.Worktree, file trees.File) bool {
	info, err := tree.Lstat(file.Path)
	if err != nil || !info.Mode().IsRegular() || info.Size() > lfspointer.MaxSize {
		return false
	}
	content, readError := os.ReadFile(filepath.Join(tree.Root, filepath.FromSlash(file.Path)))
	id, hashError := object.ComputeID(object.TypeBlob, content)
	return readError == nil && hashError == nil && id == file.ID
}
