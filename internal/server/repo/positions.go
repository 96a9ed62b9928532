package repo

import (
	"cmp"
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/state"
)

// FindPositions places pushed and unpushed commits in the chains of body.Paths.
func (s *Service) FindPositions(
	ctx context.Context, request Request, body api.PositionsRequest,
) (reply api.PositionsReply, isStale bool, err error) {
	preview, err := parsePreviewQuery(body)
	if err != nil {
		return reply, false, err
	}
	preview.User = request.Caller.Name
	return query(ctx, s, request, func(current *session) (api.PositionsReply, error) {
		return current.previewFiles(preview, findOpaqueBlobs(body.Drafts))
	})
}

func (s *session) previewFiles(query chain.PreviewQuery, isOpaque map[oid.ID]bool) (api.PositionsReply, error) {
	var reply api.PositionsReply
	if _, err := s.findScope(query.Scope); err != nil {
		return reply, err
	}
	rules, objects, err := s.openRules(nil)
	if err != nil {
		return reply, err
	}
	if err := objects.resolvePushedCommits(query); err != nil {
		return reply, err
	}
	objects.skipsLFSContent = true
	rules.History = previewHistory{objects, isOpaque}
	previews, err := rules.Preview(query)
	if err != nil {
		return reply, s.explainViolations(err)
	}
	reply.Files = make([]api.FilePositions, len(previews))
	for index, preview := range previews {
		id := chain.FileID{Scope: query.Scope, Key: query.Keys[index]}
		if reply.Files[index], err = s.renderPreview(id, preview); err != nil {
			return reply, err
		}
	}
	return reply, nil
}

func (s *session) renderPreview(id chain.FileID, preview chain.FilePreview) (_ api.FilePositions, err error) {
	file := api.FilePositions{
		IsMergeable: preview.IsMergeable, HeadIndex: preview.Head.Index, HeadBranch: preview.Head.Branch,
		HasEdits: !preview.Head.IsBase(),
	}
	if !preview.IsMergeable {
		file.HeadRevision = preview.Head.Revision.String()
	}
	for _, position := range preview.Positions {
		file.Positions = append(file.Positions, api.Position(position))
	}
	if violation := preview.Violation; violation != nil {
		var link *api.Link
		if violation.Link != nil {
			if link, err = s.renderLink(id, state.Link{Link: *violation.Link, Path: violation.Path}); err != nil {
				return file, err
			}
		}
		record, _ := s.getFileID(id).Record().Get(s.reader)
		file.Refusal = explain.RefuseViolation(*violation, link, record.RenderLock(id.Scope))
	}
	return file, nil
}

// resolvePushedCommits refuses a query that names a commit which is neither an earlier draft nor on the server.
func (h *history) resolvePushedCommits(query chain.PreviewQuery) error {
	isResolved := map[oid.ID]bool{oid.Zero: true}
	resolve := func(commits []oid.ID) error {
		for _, commit := range commits {
			if isResolved[commit] {
				continue
			}
			if _, err := h.resolveBase(commit.String()); err != nil {
				return err
			}
			isResolved[commit] = true
		}
		return nil
	}
	for _, draft := range query.Drafts {
		if err := resolve(draft.Parents); err != nil {
			return err
		}
		if isResolved[draft.ID] {
			return api.Refusef(
				api.CodeInvalid,
				"Draft %s is repeated, or follows a draft that has it as a parent.", draft.ID,
			)
		}
		isResolved[draft.ID] = true
	}
	return resolve(query.Commits)
}

// previewHistory answers for the blobs that only drafts have.
type previewHistory struct {
	*history
	isOpaque map[oid.ID]bool
}

func findOpaqueBlobs(drafts []api.Draft) map[oid.ID]bool {
	isOpaque := map[oid.ID]bool{}
	for _, draft := range drafts {
		for _, change := range draft.Changes {
			if blob, err := oid.Parse(change.Content); err == nil && change.IsOpaque {
				isOpaque[blob] = true
			}
		}
	}
	return isOpaque
}

func (h previewHistory) IsOpaque(blob oid.ID) (bool, error) {
	if !h.git.HasObject(blob) {
		return h.isOpaque[blob], nil
	}
	return h.history.IsOpaque(blob)
}

func (h previewHistory) ReadSmallContent(blob oid.ID, maxSize int64) ([]byte, error) {
	if !h.git.HasObject(blob) {
		return nil, nil
	}
	return h.history.ReadSmallContent(blob, maxSize)
}

func (h previewHistory) ReadRedirectorTarget(blob oid.ID) (string, error) {
	if !h.git.HasObject(blob) {
		return "", nil
	}
	return h.history.ReadRedirectorTarget(blob)
}

func (h previewHistory) ReadGUID(blob oid.ID) (string, error) {
	if !h.git.HasObject(blob) {
		return "", nil
	}
	return h.history.ReadGUID(blob)
}

func (h previewHistory) HasPointerConflict(blob oid.ID) (bool, error) {
	if !h.git.HasObject(blob) {
		return false, nil
	}
	return h.history.HasPointerConflict(blob)
}

func (h previewHistory) IsNew(id oid.ID) (bool, error) { return !h.git.HasObject(id), nil }

func parsePreviewQuery(body api.PositionsRequest) (chain.PreviewQuery, error) {
	query := chain.PreviewQuery{Scope: cmp.Or(body.Scope, chain.DefaultScope), Branch: "HEAD"}
	paths, err := cleanPaths(body.Paths)
	if err != nil {
		return query, err
	}
	for _, path := range paths {
		query.Keys = append(query.Keys, filekey.FromPath(path))
	}
	commitCount := len(body.Revisions)
	for _, draft := range body.Drafts {
		commitCount += max(1, len(draft.Parents))
	}
	if len(body.Revisions) > api.MaxPositionRevisions || commitCount*len(paths) > api.MaxPositionCount {
		return query, api.Refusef(
			api.CodeTooLarge,
			"The request has %d revisions, and %d commits for each of %d paths; the limits are %d revisions and %d pairs.",
			len(body.Revisions), commitCount, len(paths), api.MaxPositionRevisions, api.MaxPositionCount,
		)
	}
	if query.Commits, err = parseIDs(body.Revisions...); err != nil {
		return query, err
	}
	query.Drafts = make([]chain.Draft, len(body.Drafts))
	for index, draft := range body.Drafts {
		if query.Drafts[index], err = parseDraft(draft); err != nil {
			return query, err
		}
	}
	return query, nil
}

func parseDraft(body api.Draft) (chain.Draft, error) {
	ids, err := parseIDs(append([]string{body.ID}, body.Parents...)...)
	if err != nil {
		return chain.Draft{}, err
	}
	if slices.ContainsFunc(ids, oid.ID.IsZero) {
		return chain.Draft{}, api.Refusef(api.CodeInvalid, "Draft %q has an empty id or parent.", body.ID)
	}
	draft := chain.Draft{ID: ids[0]}
	draft.Parents, draft.CarriedRevisions = ids[1:], parseCarryTrailers(body.Message)
	for _, change := range body.Changes {
		path, err := cleanPath(change.Path)
		if err != nil {
			return chain.Draft{}, err
		}
		blobs, err := parseIDs(change.Content)
		if err != nil {
			return chain.Draft{}, err
		}
		draft.Changes = append(draft.Changes, chain.Entry{Path: path, Blob: blobs[0], IsSymlink: change.IsSymlink})
	}
	return draft, nil
}

// parseIDs reads "" as oid.Zero.
func parseIDs(texts ...string) ([]oid.ID, error) {
	ids := make([]oid.ID, len(texts))
	for index, text := range texts {
		id, err := oid.Parse(cmp.Or(text, oid.Zero.String()))
		if err != nil {
			return nil, api.Refusef(api.CodeInvalid, "An object id is invalid: %v.", err)
		}
		ids[index] = id
	}
	return ids, nil
}
