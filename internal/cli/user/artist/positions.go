package artist

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"unicode/utf8"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/threeway"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// maxPositionPaths keeps a request for positions within the server's limit on a body.
const maxPositionPaths = 100_000

// positionQuery asks the server where commits are in the chains of paths.
type positionQuery struct {
	scope string
	paths []string
	// commits are local commits, the ids of virtualCommits, or zero for the empty tree.
	commits []oid.ID
	// virtualCommits stand for content that is in no commit, such as the working tree.
	virtualCommits []workcopy.Draft
	// remoteCommit, if set, is a pushed commit that the clone may lack. Its position follows those of commits.
	remoteCommit string
}

// addVirtualCommit appends a commit that has files on top of parents, which may be none.
func (q *positionQuery) addVirtualCommit(files []workcopy.File, parents ...oid.ID) {
	id := oid.ID{byte(len(q.virtualCommits) + 1)}
	q.virtualCommits = append(q.virtualCommits, workcopy.Draft{ID: id, Parents: parents, Changes: files})
	q.commits = append(q.commits, id)
}

// findPositions returns one answer per path. The server places unpushed commits by
// checking a description of them as it would check their push.
func (s *Session) findPositions(ctx context.Context, query positionQuery) ([]api.FilePositions, error) {
	if len(query.paths) == 0 {
		return nil, nil
	}
	defer s.reporter.StartSpinner("Comparing versions of", len(query.paths))()
	drafts, err := s.workingCopy.ListDrafts(ctx, query.commits, query.virtualCommits)
	if err != nil {
		return nil, err
	}
	request := api.PositionsRequest{Scope: query.scope, Revisions: formatIDs(query.commits)}
	if query.remoteCommit != "" {
		request.Revisions = append(request.Revisions, query.remoteCommit)
	}
	commitCount := len(request.Revisions)
	for _, draft := range drafts {
		commitCount += max(1, len(draft.Parents))
	}
	var files []api.FilePositions
	for paths := range slices.Chunk(query.paths, min(maxPositionPaths, max(1, api.MaxPositionCount/commitCount))) {
		described, err := s.workingCopy.DescribeDrafts(ctx, drafts, paths)
		if err != nil {
			return nil, err
		}
		request.Paths = mapSlice(paths, encodePath)
		if request.Drafts, err = s.encodeDrafts(ctx, described); err != nil {
			return nil, err
		}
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

// encodeDrafts takes the working copy as evidence of which contents are opaque.
func (s *Session) encodeDrafts(ctx context.Context, drafts []workcopy.Draft) ([]api.Draft, error) {
	var paths []string
	for _, draft := range drafts {
		paths = append(paths, mapSlice(draft.Changes, func(file workcopy.File) string { return file.Path })...)
	}
	isOpaque, err := s.workingCopy.FindOpaqueFiles(ctx, paths)
	encodeChange := func(file workcopy.File) api.DraftChange {
		version := newVersion(file, api.Position{})
		return api.DraftChange{
			Path: encodePath(
				file.Path,
			),
			Content:   formatID(version.Blob),
			IsSymlink: version.IsSymlink,
			IsOpaque:  isOpaque[file.Path],
		}
	}
	return mapSlice(drafts, func(draft workcopy.Draft) api.Draft {
		return api.Draft{
			ID: draft.ID.String(), Parents: formatIDs(draft.Parents), Message: draft.Message,
			Changes: mapSlice(draft.Changes, encodeChange),
		}
	}), err
}

// encodePath quotes a path that is not UTF-8, which JSON cannot carry in any other way.
func encodePath(path string) string {
	if utf8.ValidString(path) {
		return path
	}
	return strconv.Quote(path)
}

// newVersion treats a submodule as absent, as the server does.
func newVersion(file workcopy.File, position api.Position) threeway.Version {
	if !file.Mode.IsBlob() {
		return threeway.Version{Position: position}
	}
	return threeway.Version{Blob: file.ID, IsSymlink: file.Mode == object.ModeSymlink, Position: position}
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
	return s.workingCopy.IsAncestor(ctx, ancestor, commit)
}
