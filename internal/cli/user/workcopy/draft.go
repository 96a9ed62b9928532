package workcopy

import (
	"bufio"
	"bytes"
	"context"
	"os"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/evidence"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/object"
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
	File
	IsOpaque               bool
	RedirectorTarget, GUID string
}

// ListDrafts returns the unpushed ancestors of tips, parents first. A tip may be zero.
func (c *Copy) ListDrafts(ctx context.Context, tips ...oid.ID) ([]Draft, error) {
	tips = slices.DeleteFunc(slices.Clone(tips), oid.ID.IsZero)
	if len(tips) == 0 {
		return nil, nil
	}
	var otherTips []string
	for _, tip := range tips[1:] {
		otherTips = append(otherTips, tip.String())
	}
	commits, err := c.ListUnpushed(ctx, tips[0], otherTips...)
	drafts := make([]Draft, len(commits))
	for index := 0; err == nil && index < len(commits); index++ {
		drafts[index], err = c.describeCommit(ctx, commits[index])
	}
	return drafts, err
}

func (c *Copy) describeCommit(ctx context.Context, id oid.ID) (Draft, error) {
	if cached, isCached := c.objects.drafts.Load(id); isCached {
		return cached.(Draft), nil
	}
	commit, err := c.ReadCommit(id)
	if err != nil {
		return Draft{}, err
	}
	draft, err := c.DescribeTree(ctx, commit.Tree, commit.Parents...)
	draft.ID, draft.Message = id, commit.Message
	if err == nil {
		c.objects.drafts.Store(id, draft)
	}
	return draft, err
}

// DescribeTree returns a draft without an id that has tree and parents. Its changes are from the
// parent with the fewest, so a merge of a busy trunk is as small as the branch's own work.
func (c *Copy) DescribeTree(ctx context.Context, tree oid.ID, parents ...oid.ID) (Draft, error) {
	draft := Draft{Parents: parents}
	differences, err := c.Diff(ctx, getFirst(parents), tree)
	for index := 1; err == nil && index < len(parents); index++ {
		var candidate []Difference
		candidate, err = c.Diff(ctx, parents[index], tree)
		if len(candidate) < len(differences) {
			draft.BaseParent, differences = index, candidate
		}
	}
	if err != nil {
		return draft, err
	}
	files := make([]File, len(differences))
	for index, difference := range differences {
		files[index] = difference.New
	}
	draft.Changes, err = c.DescribeFiles(ctx, files)
	return draft, err
}

// DescribeFiles reads each of files from its blob if the clone has that, and otherwise from the working tree.
// It downloads nothing: the server has what the clone has not.
func (c *Copy) DescribeFiles(ctx context.Context, files []File) ([]DraftChange, error) {
	isReadable, err := c.findSmallBlobs(ctx, files, chain.MaxSidecarSize)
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
			err = c.describeBlob(&changes[index])
		default:
			unreadablePaths = append(unreadablePaths, file.Path)
		}
		if err != nil {
			return nil, err
		}
	}
	isInLFS, err := c.findLFSPaths(ctx, unreadablePaths)
	for index, file := range files {
		if isStoredInLFS, isUnreadable := isInLFS[file.Path]; isUnreadable {
			changes[index].IsOpaque = isStoredInLFS || c.IsBinaryOnDisk(file.Path)
			changes[index].addEvidence(func(maxSize int64) []byte { return c.ReadSmallWorkingFile(file.Path, maxSize) })
		}
	}
	return changes, err
}

func (c *Copy) describeBlob(change *DraftChange) error {
	content, err := c.objects.read(c.Git, change.ID, object.TypeBlob)
	pointer, isPointer := lfspointer.Parse(content)
	change.IsOpaque = isPointer || isBinary(bufio.NewReaderSize(bytes.NewReader(content), binaryProbeSize))
	change.addEvidence(func(maxSize int64) []byte {
		if !isPointer {
			return content
		}
		if pointer.Size > maxSize {
			return nil
		}
		stored, _ := os.ReadFile(c.GetLFSStore().getPath(pointer)) // An object that is not here came from the server.
		return stored
	})
	return err
}

func (d *DraftChange) addEvidence(readContent func(maxSize int64) []byte) {
	switch {
	case evidence.CanBeRedirector(d.Path):
		d.RedirectorTarget, _ = evidence.ParseRedirector(readContent(evidence.MaxRedirectorSize))
	case chain.CanHaveGUID(d.Path):
		d.GUID, _ = evidence.ParseGUID(readContent(chain.MaxSidecarSize))
	}
}

// findLFSPaths has, for each of paths, whether the local attributes store it in LFS.
func (c *Copy) findLFSPaths(ctx context.Context, paths []string) (map[string]bool, error) {
	if len(paths) == 0 {
		return nil, nil
	}
	output, err := c.Git.WithInput(gitcli.JoinFields(paths)).Read(ctx, "check-attr", "-z", "--stdin", "filter")
	isInLFS := map[string]bool{}
	// Each path has a record of the form (path, attribute, value).
	for fields := range slices.Chunk(gitcli.SplitFields(output), 3) {
		isInLFS[fields[0]] = fields[len(fields)-1] == "lfs"
	}
	return isInLFS, err
}
