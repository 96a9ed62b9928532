package lfsfiles

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/lfstransfer"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/oid"
)

// ListUnpushedObjects returns the local LFS objects that the unpushed ancestors of tips introduce. It costs
// the size of their changes, whereas the pre-push hook of git-lfs reads every tree of the base revision.
// The oldest commit's objects are first: if the upload quota ends a transfer, that commit can be pushed alone.
// The base of each is the version that the oldest change of its path replaces, since the server has that one.
func ListUnpushedObjects(ctx context.Context, repo *gitrepo.Repository, tips ...oid.ID) ([]lfstransfer.Request, error) {
	var tipCommits []oid.ID
	for _, tip := range tips {
		commit, err := repo.Objects.Peel(tip) // A stock push can name a tag, also of a tree or a blob.
		if err != nil {
			return nil, err
		}
		tipCommits = append(tipCommits, commit)
	}
	commits, err := history.ListUnpushed(ctx, repo, slices.DeleteFunc(tipCommits, oid.ID.IsZero)...)
	if err != nil {
		return nil, err
	}
	var files, replaced []trees.File
	isChanged := map[string]bool{}
	for _, commit := range commits {
		differences, err := repo.DiffWithFirstParent(commit)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		for _, difference := range differences {
			if files = append(files, difference.New); !isChanged[difference.New.Path] {
				replaced, isChanged[difference.New.Path] = append(replaced, difference.Old), true
			}
		}
	}
	return ListUploads(ctx, repo, files, replaced)
}

// ListUploads returns the local LFS objects of files. The base of each is the one of replaced that has its path.
func ListUploads(ctx context.Context, repo *gitrepo.Repository, files, replaced []trees.File) ([]lfstransfer.Request, error) {
	pointerFiles, err := SelectPointerFiles(ctx, repo, files)
	if err != nil {
		return nil, err
	}
	basesByPath, err := readPointersByPath(ctx, repo, replaced)
	var requests []lfstransfer.Request
	store := GetLFSStore(repo)
	for _, file := range pointerFiles {
		// An object that is not here came from the server, which refuses the push otherwise.
		if store.HasObject(file.Pointer) {
			requests = append(requests, lfstransfer.Request{Pointer: file.Pointer, Base: basesByPath[file.Path], WorkingPath: repo.GetAbsolutePath(file.Path)})
		}
	}
	return requests, err
}

// FindDownloadBases maps each object of files that the clone lacks to HEAD's version of its file, or to zero.
func FindDownloadBases(ctx context.Context, repo *gitrepo.Repository, files []PointerFile) (map[lfspointer.Pointer]lfspointer.Pointer, error) {
	store := GetLFSStore(repo)
	absent := slices.DeleteFunc(slices.Clone(files), func(file PointerFile) bool { return store.HasObject(file.Pointer) })
	var paths []string
	for _, file := range absent {
		if file.Path != "" && !repo.Head.IsZero() {
			paths = append(paths, file.Path)
		}
	}
	current, err := repo.Trees.LookUpFiles(repo.Head, paths)
	if err != nil {
		return nil, err
	}
	basesByPath, err := readPointersByPath(ctx, repo, current)
	bases := make(map[lfspointer.Pointer]lfspointer.Pointer, len(absent))
	for _, file := range absent {
		bases[file.Pointer] = cmp.Or(bases[file.Pointer], basesByPath[file.Path])
	}
	return bases, err
}

// DownloadFiles stores those objects of files that the clone lacks, or fails. They arrive as deltas
// against HEAD's versions, so call it before HEAD moves.
func DownloadFiles(ctx context.Context, repo *gitrepo.Repository, files []PointerFile) error {
	bases, err := FindDownloadBases(ctx, repo, files)
	if err != nil || len(bases) == 0 {
		return err
	}
	if repo.DownloadLFS == nil {
		return advice.AddRemedy(errors.New("the clone lacks the content of an LFS file"), advice.NewRemedy("Get it", advice.Run("git causal download")))
	}
	return repo.DownloadLFS(ctx, bases)
}

func readPointersByPath(ctx context.Context, repo *gitrepo.Repository, files []trees.File) (map[string]lfspointer.Pointer, error) {
	pointerFiles, err := SelectPointerFiles(ctx, repo, files)
	pointers := make(map[string]lfspointer.Pointer, len(pointerFiles))
	for _, file := range pointerFiles {
		pointers[file.Path] = file.Pointer
	}
	return pointers, err
}
