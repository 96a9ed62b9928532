package artist

import (
	"context"
	"fmt"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// virtualCommit has files on top of its first parent, if it has one.
type virtualCommit struct {
	id      oid.ID
	parents []oid.ID
	files   []gitrepo.File
}

// positionQuery asks the server where commits are in the chains of paths.
type positionQuery struct {
	scope string
	paths []string
	// commits are local commits, the ids of virtualCommits, or zero for the empty tree.
	commits        []oid.ID
	virtualCommits []virtualCommit
	// remoteCommit, if set, is a pushed commit that the clone may lack. Its position follows those of commits.
	remoteCommit string
}

// addVirtualCommit appends a commit that has files on top of parents, which may be none.
func (q *positionQuery) addVirtualCommit(files []gitrepo.File, parents ...oid.ID) {
	id := oid.ID{byte(len(q.virtualCommits) + 1)}
	q.virtualCommits = append(q.virtualCommits, virtualCommit{id, parents, files})
	q.commits = append(q.commits, id)
}

// findPositions returns one answer per path. The server places unpushed commits by
// checking a description of them as it would check their push to the current branch.
func (s *Session) findPositions(ctx context.Context, query positionQuery) ([]api.FilePositions, error) {
	if len(query.paths) == 0 {
		return nil, nil
	}
	defer s.reporter.StartSpinner("Comparing versions of", len(query.paths))()
	request, err := s.buildPositionsRequest(ctx, query, s.repo.SharedBase)
	if err != nil {
		return nil, err
	}
	var files []api.FilePositions
	for paths := range slices.Chunk(query.paths, api.MaxBatchSize) {
		request.Paths = mapSlice(paths, api.EncodePath)
		reply, _, err := s.server.FindPositions(ctx, request)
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

// previewPush returns the refusals and groups of a push of commit to the current branch, whose tip is oldTip.
func (s *Session) previewPush(ctx context.Context, scope string, oldTip, commit oid.ID) (api.PositionsReply, error) {
	if commit == oldTip {
		return api.PositionsReply{}, nil
	}
	request, err := s.buildPositionsRequest(ctx, positionQuery{scope: scope, commits: []oid.ID{commit}}, oldTip)
	if err != nil {
		return api.PositionsReply{}, err
	}
	reply, _, err := s.server.FindPositions(ctx, request)
	return reply, err
}

func (s *Session) buildPositionsRequest(
	ctx context.Context, query positionQuery, oldTip oid.ID,
) (api.PositionsRequest, error) {
	drafts, err := s.describeDrafts(ctx, query)
	request := api.PositionsRequest{
		Scope: query.scope, Branch: s.repo.GetOperationBranch(), OldTip: formatID(oldTip),
		Revisions: formatIDs(query.commits), Drafts: drafts,
	}
	if query.remoteCommit != "" {
		request.Revisions = append(request.Revisions, query.remoteCommit)
	}
	return request, err
}

// describeDrafts returns the unpushed ancestors of the query's commits, followed by its virtual commits.
func (s *Session) describeDrafts(ctx context.Context, query positionQuery) ([]api.Draft, error) {
	tips := slices.Clone(query.commits)
	for _, virtual := range query.virtualCommits {
		tips = slices.DeleteFunc(append(tips, virtual.parents...), func(tip oid.ID) bool { return tip == virtual.id })
	}
	drafts, err := snapshot.ListDrafts(ctx, s.repo, tips...)
	if err != nil {
		return nil, err
	}
	for _, virtual := range query.virtualCommits {
		changes, err := snapshot.DescribeFiles(ctx, s.repo, virtual.files)
		if err != nil {
			return nil, err
		}
		drafts = append(drafts, snapshot.Draft{ID: virtual.id, Parents: virtual.parents, Changes: changes})
	}
	return mapSlice(drafts, encodeDraft), nil
}

func encodeDraft(draft snapshot.Draft) api.Draft {
	return api.Draft{
		ID: draft.ID.String(), Parents: formatIDs(draft.Parents), Message: draft.Message, BaseParent: draft.BaseParent,
		Changes: mapSlice(draft.Changes, func(change snapshot.DraftChange) api.DraftChange {
			return api.DraftChange{
				Path: api.EncodePath(change.Path), Content: formatID(getBlob(change.File)),
				IsSymlink: change.Mode == object.ModeSymlink, IsOpaque: change.IsOpaque,
				RedirectorTarget: change.RedirectorTarget, GUID: change.GUID,
			}
		}),
	}
}

// getBlob treats a submodule as absent, as the server does.
func getBlob(file gitrepo.File) oid.ID {
	if !file.Mode.IsBlob() {
		return oid.Zero
	}
	return file.ID
}

// hasSameContent reports whether two files differ at most in spelling and the executable bit.
func hasSameContent(left, right gitrepo.File) bool {
	return getBlob(left) == getBlob(right) && (left.Mode == object.ModeSymlink) == (right.Mode == object.ModeSymlink)
}

func formatIDs(ids []oid.ID) []string { return mapSlice(ids, formatID) }

func mapSlice[From, To any](values []From, convert func(From) To) []To {
	converted := make([]To, len(values))
	for index, value := range values {
		converted[index] = convert(value)
	}
	return converted
}

// containsRevision reports whether commit is, or descends from, a revision that the clone may lack.
func (s *Session) containsRevision(ctx context.Context, commit oid.ID, revision string) (bool, error) {
	ancestor, err := oid.Parse(revision)
	if err != nil || commit.IsZero() {
		return false, err
	}
	return s.repo.IsAncestor(ctx, ancestor, commit)
}
