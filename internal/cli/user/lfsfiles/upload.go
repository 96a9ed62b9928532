package lfsfiles

import (
	"context"
	"slices"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/oid"
)

// uploadBatchSize is the number of LFS object ids that fit in a command line on Windows.
const uploadBatchSize = 400

// ListUnpushedObjects returns the local LFS objects that the unpushed ancestors of tips introduce. It costs
// the size of their changes, whereas the pre-push hook of git-lfs reads every tree of the base revision.
// The oldest commit's objects are first: if the upload quota ends a transfer, that commit can be pushed alone.
func ListUnpushedObjects(ctx context.Context, repo *gitrepo.Repository, tips ...oid.ID) ([]lfspointer.Pointer, error) {
	git := repo.Git.WithInput(gitrepo.FormatIDLines(tips))
	files, err := gitrepo.ListCommittedFiles(ctx, git, "--stdin", "--not", "--remotes="+repo.Remote)
	if err != nil {
		return nil, err
	}
	pointerFiles, err := SelectPointerFiles(ctx, repo, files)
	var pointers []lfspointer.Pointer
	store, isListed := GetLFSStore(repo), map[string]bool{}
	for _, file := range pointerFiles {
		// An object that is not here came from the server, which refuses the push otherwise.
		if !isListed[file.Pointer.OID] && store.HasObject(file.Pointer) {
			pointers, isListed[file.Pointer.OID] = append(pointers, file.Pointer), true
		}
	}
	return pointers, err
}

// UploadLFSObjects runs git-lfs, which shows progress and repeats failed transfers.
func UploadLFSObjects(ctx context.Context, repo *gitrepo.Repository, pointers []lfspointer.Pointer) error {
	for batch := range slices.Chunk(pointers, uploadBatchSize) {
		arguments := []string{"lfs", "push", "--object-id", repo.Remote}
		for _, pointer := range batch {
			arguments = append(arguments, pointer.OID)
		}
		if err := gittransfer.WithProgress(repo).Run(ctx, arguments...); err != nil {
			return err
		}
	}
	return nil
}
