package workcopy

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"causal.example/causal/internal/cli/user/readonly"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/object"
)

const (
	// PlaceholderKey makes Git LFS write a file's pointer if it cannot download the object. Without
	// it Git stops there, having deleted and replaced some files, and leaves HEAD where it was.
	PlaceholderKey = "lfs.skipdownloaderrors"

	// maxPathArguments is the number of paths that fit in a command line on Windows.
	maxPathArguments = 100
)

// indexEntryPattern matches an entry of "git ls-files -z --debug": its path, and its file's size when Git last wrote or read it.
var indexEntryPattern = regexp.MustCompile(`([^\x00]+)\x00[^\x00]*?  size: (\d+)\t.*\n?`)

// AllowsPlaceholders reports whether a checkout writes the pointer of an LFS object that it cannot download.
func (c *Copy) AllowsPlaceholders() bool { return c.Config.Get(PlaceholderKey) == "true" }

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

func isPlaceholderIn(worktree readonly.Worktree, file File) bool {
	info, err := worktree.Lstat(file.Path)
	if err != nil || !info.Mode().IsRegular() || info.Size() > lfspointer.MaxSize {
		return false
	}
	content, readError := os.ReadFile(filepath.Join(worktree.Root, filepath.FromSlash(file.Path)))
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

// SelectOverwrittenPlaceholders returns those of paths with an unstaged edit that replaced a placeholder.
// The index then still has the size of HEAD's pointer, not that of its object.
func (c *Copy) SelectOverwrittenPlaceholders(ctx context.Context, paths []string) ([]string, error) {
	paths = slices.DeleteFunc(slices.Clone(paths), func(path string) bool {
		_, err := c.GetWorktree().Lstat(path)
		return err != nil
	})
	if len(paths) == 0 || !c.AllowsPlaceholders() {
		return nil, nil
	}
	// With --modified Git may hash each file, so the sizes first exclude nearly all of them.
	if len(paths) <= maxPathArguments {
		var err error
		if paths, err = c.selectPointerSized(ctx, paths, "--cached"); len(paths) == 0 {
			return nil, err
		}
	}
	return c.selectPointerSized(ctx, paths, "--modified")
}

// selectPointerSized returns those of paths that "git ls-files" lists with option, and that had the size of HEAD's pointer.
func (c *Copy) selectPointerSized(ctx context.Context, paths []string, option string) ([]string, error) {
	arguments := []string{"--literal-pathspecs", "ls-files", "-z", "--debug", option, "--sparse", "--"}
	if len(paths) <= maxPathArguments {
		arguments = append(arguments, paths...)
	}
	output, err := c.Git.Read(ctx, arguments...)
	if err != nil {
		return nil, err
	}
	var files []File
	isSelected, indexSizes := MatchFiles(paths), map[string]int{}
	for _, entry := range indexEntryPattern.FindAllStringSubmatch(output, -1) {
		if size, _ := strconv.Atoi(entry[2]); size <= lfspointer.MaxSize && isSelected(entry[1]) {
			file, err := c.LookUpFile(c.Head, entry[1])
			if err != nil {
				return nil, err
			}
			files, indexSizes[file.Path] = append(files, file), size
		}
	}
	pointerFiles, err := c.SelectPointerFiles(ctx, files)
	var overwritten []string
	for _, file := range pointerFiles {
		if size := indexSizes[file.Path]; size == len(file.Pointer.Encode()) && int64(size) != file.Pointer.Size {
			overwritten = append(overwritten, file.Path)
		}
	}
	return overwritten, err
}
