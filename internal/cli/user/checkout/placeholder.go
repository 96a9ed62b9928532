package checkout

import (
	"context"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/gitcli"
)

// ReplacePlaceholders checks those of files out again whose objects the clone has now, and returns their paths.
// It returns an *UnfilteredError if that leaves one of them a placeholder.
func ReplacePlaceholders(ctx context.Context, repo *gitrepo.Repository, files []lfsfiles.PointerFile) ([]string, error) {
	var replaced []gitrepo.File
	states := snapshot.FileStates{}
	for _, file := range files {
		snapshot.AddFileStates(repo, states, file.Path)
		if lfsfiles.GetLFSStore(repo).HasObject(file.Pointer) && snapshot.IsPlaceholder(repo, file.File) {
			replaced = append(replaced, file.File)
		}
	}
	if len(replaced) == 0 {
		return nil, nil
	}
	paths := snapshot.ListFilePaths(replaced)
	staged, err := snapshot.ReadStagedFiles(ctx, repo, paths)
	if err != nil {
		return nil, err
	}
	var stagedPaths []string
	var unstaged []gitrepo.File
	for index, file := range replaced {
		if snapshot.GetVersion(staged[index]) == snapshot.GetVersion(file) {
			stagedPaths = append(stagedPaths, file.Path)
		} else {
			unstaged = append(unstaged, file)
		}
	}
	err = applyWrite(ctx, repo, treeWrite{snapshot: states, checkOut: func(git gitcli.Runner) (_ []gitrepo.File, err error) {
		if git = lfsfiles.WithSmudge(git); len(stagedPaths) > 0 {
			err = git.WithInput(gitcli.JoinFields(stagedPaths)).Run(ctx, "checkout-index", "--index", "-z", "--stdin")
		}
		for index := 0; err == nil && index < len(unstaged); index++ {
			err = snapshot.WriteContent(ctx, repo, unstaged[index].ID, filepath.Join(git.Directory, filepath.FromSlash(unstaged[index].Path)))
		}
		return replaced, err
	}})
	if err != nil {
		return nil, err
	}
	return paths, verifyReplaced(ctx, repo, replaced)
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
func verifyReplaced(ctx context.Context, repo *gitrepo.Repository, files []gitrepo.File) error {
	paths := snapshot.ListFilePaths(slices.DeleteFunc(files, func(file gitrepo.File) bool { return !snapshot.IsPlaceholder(repo, file) }))
	isInLFS, err := snapshot.FindLFSPaths(ctx, repo, paths)
	if err != nil || len(paths) == 0 {
		return err
	}
	return &UnfilteredError{paths, slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return isInLFS[path] })}
}
