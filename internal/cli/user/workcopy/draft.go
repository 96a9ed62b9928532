package workcopy

import (
	"context"
	"slices"
	"strings"

	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// CarryTrailer precedes the revision whose links a commit carries, in its message.
const CarryTrailer = "Causal-Carry: "

// Draft describes an unpushed commit, or content that is in no commit.
type Draft struct {
	ID      oid.ID
	Parents []oid.ID
	Message string
	// Changes are relative to the first parent.
	Changes []File

	// isCommit reports a commit of the clone, whose Changes DescribeDrafts computes.
	isCommit bool
}

// ListDrafts returns the unpushed ancestors of tips, parents first, followed by virtual.
// A tip may be zero or the id of a virtual draft, whose parents are commits of the clone.
func (c *Copy) ListDrafts(ctx context.Context, tips []oid.ID, virtual []Draft) ([]Draft, error) {
	tips = slices.Clone(tips)
	for _, draft := range virtual {
		tips = slices.DeleteFunc(append(tips, draft.Parents...), func(tip oid.ID) bool { return tip == draft.ID })
	}
	tips = slices.DeleteFunc(tips, oid.ID.IsZero)
	if len(tips) == 0 {
		return virtual, nil
	}
	var otherTips []string
	for _, tip := range tips[1:] {
		otherTips = append(otherTips, tip.String())
	}
	commits, err := c.ListUnpushed(ctx, tips[0], otherTips...)
	if err != nil {
		return nil, err
	}
	drafts := make([]Draft, len(commits))
	for index, id := range commits {
		commit, err := c.ReadCommit(id)
		if err != nil {
			return nil, err
		}
		drafts[index] = Draft{ID: id, Parents: commit.Parents, Message: commit.Message, isCommit: true}
	}
	return slices.Concat(drafts, virtual), nil
}

// DescribeDrafts returns drafts with their changes to paths. If a draft deletes one of paths, the result
// has all changes, because any created file may be the destination of a move. A trailer can carry the
// delete of a file that is already absent, so it counts as one.
func (c *Copy) DescribeDrafts(ctx context.Context, drafts []Draft, paths []string) ([]Draft, error) {
	described, hasDelete := slices.Clone(drafts), false
	for index, draft := range described {
		if draft.isCommit {
			changes, err := c.listChangesTo(paths, getFirst(draft.Parents), draft.ID)
			if err != nil {
				return nil, err
			}
			described[index].Changes = changes
		}
		hasDelete = hasDelete || slices.ContainsFunc(described[index].Changes, File.IsAbsent) ||
			strings.Contains(draft.Message, CarryTrailer)
	}
	for index, draft := range described {
		if !hasDelete || !draft.isCommit || len(draft.Parents) == 0 {
			continue
		}
		differences, err := c.Diff(ctx, draft.Parents[0], draft.ID)
		if err != nil {
			return nil, err
		}
		described[index].Changes = make([]File, len(differences))
		for offset, difference := range differences {
			described[index].Changes[offset] = difference.New
		}
	}
	return described, nil
}

// listChangesTo returns the entries of paths in commit that differ in parent. It starts no process.
func (c *Copy) listChangesTo(paths []string, parent, commit oid.ID) ([]File, error) {
	var changes []File
	for _, path := range paths {
		versions, err := c.LookUpVersions(path, parent, commit)
		if err != nil {
			return nil, err
		}
		if versions[0].ID != versions[1].ID || versions[0].Mode != versions[1].Mode {
			changes = append(changes, versions[1])
		}
	}
	return changes, nil
}

// FindOpaqueFiles returns the paths that the local attributes store in LFS, or that are binary on disk.
func (c *Copy) FindOpaqueFiles(ctx context.Context, paths []string) (map[string]bool, error) {
	if len(paths) == 0 {
		return nil, nil
	}
	output, err := c.Git.WithInput(gitcli.JoinFields(paths)).Read(ctx, "check-attr", "-z", "--stdin", "filter")
	isOpaque := map[string]bool{}
	// Each path has a record of the form (path, attribute, value).
	for fields := range slices.Chunk(gitcli.SplitFields(output), 3) {
		isOpaque[fields[0]] = fields[len(fields)-1] == "lfs" || c.IsBinaryOnDisk(fields[0])
	}
	return isOpaque, err
}
