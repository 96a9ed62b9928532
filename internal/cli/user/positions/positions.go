// Package positions asks the server where commits stand in the chains of their files, and which commits it has
// accepted.
package positions

import (
	"context"
	"fmt"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// virtualCommit has files on top of its first parent, if it has one.
type virtualCommit struct {
	id      oid.ID
	parents []oid.ID
	files   []trees.File
}

// PositionQuery asks the server where commits are in the chains of paths.
type PositionQuery struct {
	Scope string
	Paths []string
	// Commits are local commits, the ids of virtualCommits, or zero for the empty tree.
	Commits        []oid.ID
	virtualCommits []virtualCommit
	// RemoteCommit, if set, is a pushed commit that the clone may lack. Its position follows those of commits.
	RemoteCommit string
}

// AddVirtualCommit appends a commit that has files on top of parents, which may be none.
func (q *PositionQuery) AddVirtualCommit(files []trees.File, parents ...oid.ID) {
	id := oid.ID{byte(len(q.virtualCommits) + 1)}
	q.virtualCommits = append(q.virtualCommits, virtualCommit{id, parents, files})
	q.Commits = append(q.Commits, id)
}

// FindPositions returns one answer per path. The server places unpushed commits by
// checking a description of them as it would check their push to the current branch.
func FindPositions(
	ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, reporter notice.Reporter, query PositionQuery,
) ([]api.FilePositions, error) {
	if len(query.Paths) == 0 {
		return nil, nil
	}
	defer reporter.StartSpinner("Comparing versions of", len(query.Paths))()
	request, err := BuildPositionsRequest(ctx, repo, query, repo.SharedBase)
	if err != nil {
		return nil, err
	}
	var files []api.FilePositions
	for paths := range slices.Chunk(query.Paths, api.MaxBatchSize) {
		request.Paths = sliceutil.MapSlice(paths, api.EncodePath)
		reply, _, err := server.FindPositions(ctx, request)
		if err != nil {
			return nil, err
		}
		if len(reply.Files) != len(paths) {
			return nil, fmt.Errorf("the server placed %d files; expected %d", len(reply.Files), len(paths))
		}
		files = append(files, reply.Files...)
	}
	return files, nil
}

// PreviewPush returns the refusals and groups of a push of commit to the current branch, whose tip is oldTip.
func PreviewPush(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, scope string, oldTip, commit oid.ID) (api.PositionsReply, error) {
	if commit == oldTip {
		return api.PositionsReply{}, nil
	}
	request, err := BuildPositionsRequest(ctx, repo, PositionQuery{Scope: scope, Commits: []oid.ID{commit}}, oldTip)
	if err != nil {
		return api.PositionsReply{}, err
	}
	reply, _, err := server.FindPositions(ctx, request)
	return reply, err
}

// BuildPositionsRequest encodes query, with a draft of each of its commits that the server lacks.
func BuildPositionsRequest(
	ctx context.Context, repo *gitrepo.Repository, query PositionQuery, oldTip oid.ID,
) (api.PositionsRequest, error) {
	drafts, err := DescribeDrafts(ctx, repo, query)
	request := api.PositionsRequest{
		Scope: query.Scope, Branch: repo.GetOperationBranch(), OldTip: connection.FormatID(oldTip),
		Revisions: connection.FormatIDs(query.Commits), Drafts: drafts,
	}
	if query.RemoteCommit != "" {
		request.Revisions = append(request.Revisions, query.RemoteCommit)
	}
	return request, err
}

// DescribeDrafts returns the unpushed ancestors of the query's commits, followed by its virtual commits.
func DescribeDrafts(ctx context.Context, repo *gitrepo.Repository, query PositionQuery) ([]api.Draft, error) {
	tips := slices.Clone(query.Commits)
	for _, virtual := range query.virtualCommits {
		tips = slices.DeleteFunc(append(tips, virtual.parents...), func(tip oid.ID) bool { return tip == virtual.id })
	}
	drafts, err := snapshot.ListDrafts(ctx, repo, tips...)
	if err != nil {
		return nil, err
	}
	for _, virtual := range query.virtualCommits {
		changes, err := snapshot.DescribeFiles(ctx, repo, virtual.files)
		if err != nil {
			return nil, err
		}
		drafts = append(drafts, snapshot.Draft{ID: virtual.id, Parents: virtual.parents, Changes: changes})
	}
	return sliceutil.MapSlice(drafts, EncodeDraft), nil
}

// EncodeDraft returns the API's form of draft.
func EncodeDraft(draft snapshot.Draft) api.Draft {
	return api.Draft{
		ID: draft.ID.String(), Parents: connection.FormatIDs(draft.Parents), Message: draft.Message, BaseParent: draft.BaseParent,
		Changes: sliceutil.MapSlice(draft.Changes, func(change snapshot.DraftChange) api.DraftChange {
			return api.DraftChange{
				Path: api.EncodePath(change.Path), Content: connection.FormatID(GetBlob(change.File)),
				IsSymlink: change.Mode == object.ModeSymlink, IsOpaque: change.IsOpaque,
				RedirectorTarget: change.RedirectorTarget, GUID: change.GUID,
			}
		}),
	}
}

// GetBlob treats a submodule as absent, as the server does.
func GetBlob(file trees.File) oid.ID {
	if !file.Mode.IsBlob() {
		return oid.Zero
	}
	return file.ID
}

// HasSameContent reports whether two files differ at most in spelling and the executable bit.
func HasSameContent(left, right trees.File) bool {
	return GetBlob(left) == GetBlob(right) && (left.Mode == object.ModeSymlink) == (right.Mode == object.ModeSymlink)
}

// ContainsRevision reports whether commit is, or descends from, a revision that the clone may lack.
func ContainsRevision(repo *gitrepo.Repository, commit oid.ID, revision string) (bool, error) {
	ancestor, err := oid.Parse(revision)
	if err != nil || commit.IsZero() {
		return false, err
	}
	return repo.Ancestry.IsAncestor(ancestor, commit)
}
