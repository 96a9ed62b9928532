package workcopy

import (
	"context"
	"os"
	"path/filepath"
	"slices"

	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/object"
)

// PlaceholderKey makes Git LFS write a file's pointer if it cannot download the object. Without
// it Git stops there, having deleted and replaced some files, and leaves HEAD where it was.
const PlaceholderKey = "lfs.skipdownloaderrors"

// withSmudge returns a runner whose Git LFS filter writes an object's content or fails, whatever the user's settings.
func withSmudge(git gitcli.Runner) gitcli.Runner {
	git = git.WithEnvironment("GIT_LFS_SKIP_SMUDGE=0").WithSetting(PlaceholderKey, "false")
	return git.WithSetting("lfs.fetchinclude", "").WithSetting("lfs.fetchexclude", "")
}

// SelectPlaceholders returns those of HEAD's files that a checkout wrote as pointers, for lack of their LFS objects.
func (c *Copy) SelectPlaceholders(ctx context.Context, files []File) ([]PointerFile, error) {
	return c.SelectPointerFiles(ctx, slices.DeleteFunc(files, func(file File) bool { return !c.isPlaceholder(file) }))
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
	return paths, c.applyWrite(ctx, treeWrite{snapshot: snapshot, checkOut: func(git gitcli.Runner) ([]File, error) {
		return replaced, withSmudge(git).WithInput(gitcli.JoinFields(paths)).Run(ctx, "checkout-index", "--index", "-z", "--stdin")
	}})
}
