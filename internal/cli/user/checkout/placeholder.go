package checkout

import (
	"context"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/lfsstore"
	"causal.example/causal/internal/cli/user/snapshot"
)

// ReplacePlaceholders checks those of files out again whose objects the clone has now, and returns their paths.
// It returns an *UnfilteredError if that leaves one of them a placeholder.
func ReplacePlaceholders(ctx context.Context, repo *gitrepo.Repository, files []lfsfiles.PointerFile) ([]string, error) {
	var replaced []trees.File
	states := snapshot.FileStates{}
	for _, file := range files {
		// An extension also encodes a placeholder, so the write cannot recognize it by its blob.
		if lfsstore.HasExtensions(repo.Config) {
			snapshot.AddFileStates(repo, states, file.Path)
		}
		if lfsfiles.GetLFSStore(repo).HasObject(file.Pointer) && snapshot.IsPlaceholder(repo, file.File) {
			replaced = append(replaced, file.File)
		}
	}
	if len(replaced) == 0 {
		return nil, nil
	}
	paths := snapshot.ListFilePaths(replaced)
	staged, err := snapshot.ReadStagedFiles(repo, paths)
	if err != nil {
		return nil, err
	}
	write := treeWrite{files: replaced, needsContent: true}
	write.stored.Snapshot = states
	for position, file := range replaced {
		if staged[position].ID == file.ID {
			write.entries = append(write.entries, snapshot.NewEntry(staged[position]))
		}
	}
	if err := applyWrite(ctx, repo, write); err != nil {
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
func verifyReplaced(ctx context.Context, repo *gitrepo.Repository, files []trees.File) error {
	paths := snapshot.ListFilePaths(slices.DeleteFunc(files, func(file trees.File) bool { return !snapshot.IsPlaceholder(repo, file) }))
	isInLFS, err := snapshot.FindLFSPaths(ctx, repo, paths)
	if err != nil || len(paths) == 0 {
		return err
	}
	return &UnfilteredError{paths, slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return isInLFS[path] })}
}
