package snapshot

import (
	"bufio"
	"bytes"
	"context"
	"os"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/evidence"
	"causal.example/causal/internal/chain/plans"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/oid"
)

// Draft describes an unpushed commit, or content that is in no commit.
type Draft struct {
	ID      oid.ID
	Parents []oid.ID
	Message string
	// Changes are all differences from the parent with the index BaseParent.
	Changes    []DraftChange
	BaseParent int
}

// DraftChange is a file in a Draft, with what the server would read from its content.
type DraftChange struct {
	trees.File
	IsOpaque               bool
	RedirectorTarget, GUID string
}

// ListDrafts returns the unpushed ancestors of tips, parents first. A tip may be zero.
func ListDrafts(ctx context.Context, repo *gitrepo.Repository, tips ...oid.ID) ([]Draft, error) {
	tips = slices.DeleteFunc(slices.Clone(tips), oid.ID.IsZero)
	if len(tips) == 0 {
		return nil, nil
	}
	commits, err := history.ListUnpushed(ctx, repo, tips...)
	drafts := make([]Draft, len(commits))
	for index := 0; err == nil && index < len(commits); index++ {
		drafts[index], err = describeCommit(ctx, repo, commits[index])
	}
	return drafts, err
}

func describeCommit(ctx context.Context, repo *gitrepo.Repository, id oid.ID) (Draft, error) {
	if cached, isCached := repo.Drafts.Load(id); isCached {
		return cached.(Draft), nil
	}
	commit, err := repo.Objects.ReadCommit(id)
	if err != nil {
		return Draft{}, err
	}
	draft, err := DescribeTree(ctx, repo, commit.Tree, commit.Parents...)
	draft.ID, draft.Message = id, commit.Message
	if err == nil {
		repo.Drafts.Store(id, draft)
	}
	return draft, err
}

// DescribeTree returns a draft without an id that has tree and parents. Its changes are from the
// parent with the fewest, so a merge of a busy trunk is as small as the branch's own work.
func DescribeTree(ctx context.Context, repo *gitrepo.Repository, tree oid.ID, parents ...oid.ID) (Draft, error) {
	draft := Draft{Parents: parents}
	differences, err := repo.Trees.Diff(gitrepo.GetFirst(parents), tree)
	for index := 1; err == nil && index < len(parents); index++ {
		var candidate []trees.Difference
		candidate, err = repo.Trees.Diff(parents[index], tree)
		if len(candidate) < len(differences) {
			draft.BaseParent, differences = index, candidate
		}
	}
	if err != nil {
		return draft, err
	}
	draft.Changes, err = DescribeFiles(ctx, repo, trees.ListNewFiles(differences))
	return draft, err
}

// DescribeFiles reads each of files from its blob if the clone has that, and otherwise from the working tree.
// It downloads nothing: the server has what the clone has not.
func DescribeFiles(ctx context.Context, repo *gitrepo.Repository, files []trees.File) ([]DraftChange, error) {
	isReadable, err := repo.FindSmallBlobs(ctx, files, chain.MaxSidecarSize)
	if err != nil {
		return nil, err
	}
	changes := make([]DraftChange, len(files))
	var unreadablePaths []string
	for index, file := range files {
		changes[index].File = file
		switch {
		case !file.Mode.IsRegular():
		case isReadable[file.ID]:
			err = describeBlob(repo, &changes[index])
		default:
			unreadablePaths = append(unreadablePaths, file.Path)
		}
		if err != nil {
			return nil, err
		}
	}
	isInLFS, err := FindLFSPaths(ctx, repo, unreadablePaths)
	for index, file := range files {
		if isStoredInLFS, isUnreadable := isInLFS[file.Path]; isUnreadable {
			changes[index].IsOpaque = isStoredInLFS || IsBinaryOnDisk(repo, file.Path)
			changes[index].addEvidence(func(maxSize int64) []byte { return ReadSmallWorkingFile(repo, file.Path, maxSize) })
		}
	}
	return changes, err
}

func describeBlob(repo *gitrepo.Repository, change *DraftChange) error {
	content, err := repo.Objects.ReadBlob(change.ID)
	pointer, isPointer := lfspointer.Parse(content)
	change.IsOpaque = isPointer || isBinary(bufio.NewReaderSize(bytes.NewReader(content), binaryProbeSize))
	change.addEvidence(func(maxSize int64) []byte {
		if !isPointer {
			return content
		}
		if pointer.Size > maxSize {
			return nil
		}
		stored, _ := os.ReadFile(lfsfiles.GetLFSStore(repo).GetPath(pointer)) // An object that is not here came from the server.
		return stored
	})
	return err
}

func (d *DraftChange) addEvidence(readContent func(maxSize int64) []byte) {
	switch {
	case evidence.CanBeRedirector(d.Path):
		d.RedirectorTarget, _ = evidence.ParseRedirector(readContent(evidence.MaxRedirectorSize))
	case plans.CanHaveGUID(d.Path):
		d.GUID, _ = evidence.ParseGUID(readContent(chain.MaxSidecarSize))
	}
}

// FindLFSPaths has, for each of paths, whether the local attributes store it in LFS.
func FindLFSPaths(ctx context.Context, repo *gitrepo.Repository, paths []string) (map[string]bool, error) {
	statesByPath, err := repo.LookUpAttributes(ctx, paths, "filter")
	isInLFS := make(map[string]bool, len(paths))
	for path, states := range statesByPath {
		isInLFS[path] = states[0] == "=lfs"
	}
	return isInLFS, err
}
