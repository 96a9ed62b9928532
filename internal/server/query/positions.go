package query

import (
	"cmp"
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/plans"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/input"
	"causal.example/causal/internal/server/linkreport"
	"causal.example/causal/internal/server/withdrawal"
	"causal.example/causal/internal/storage/state"
)

// FindPositions places pushed and unpushed commits in the chains of body.Paths, and checks their push.
func (s *Service) FindPositions(
	ctx context.Context, request evaluation.Request, body api.PositionsRequest,
) (reply api.PositionsReply, isStale bool, err error) {
	if len(body.Revisions) > api.MaxPositionRevisions {
		return reply, false, api.Refusef(api.CodeTooLarge,
			"The request has %d revisions; the limit is %d.", len(body.Revisions), api.MaxPositionRevisions)
	}
	drafts, err := parseDrafts(request, body.Scope, body.OldTip, body.Drafts)
	if err != nil {
		return reply, false, err
	}
	preview := plans.PreviewQuery{Unpushed: drafts.Unpushed, Overwrite: body.Overwrite, ListsUnchosen: body.ListsUnchosen}
	preview.Branch = cmp.Or(body.Branch, preview.Branch)
	preview.Keys, err = parseKeys(body.Paths)
	if err != nil {
		return reply, false, err
	}
	preview.Commits, err = parseIDs(body.Revisions...)
	if err != nil {
		return reply, false, err
	}
	return withdrawal.QueryLocks(ctx, s.Withdrawals, request, func(current *evaluation.Session) (api.PositionsReply, error) {
		rules, err := openDraftRules(current, drafts, preview.Commits...)
		if err != nil {
			return api.PositionsReply{}, err
		}
		answer, err := plans.PreviewPush(rules, preview)
		if err != nil {
			return api.PositionsReply{}, explainDraftError(current, err)
		}
		return renderPreview(current, preview, answer)
	})
}

func renderPreview(current *evaluation.Session, query plans.PreviewQuery, preview plans.Preview) (api.PositionsReply, error) {
	reply := api.PositionsReply{Files: make([]api.FilePositions, len(preview.Files))}
	indexes := make(map[filekey.Key]int, len(query.Keys))
	for index, file := range preview.Files {
		indexes[query.Keys[index]], reply.Files[index] = index, renderFilePreview(file)
	}
	for _, group := range preview.Groups {
		reply.Groups = append(reply.Groups, mapPaths(group, api.EncodePath))
	}
	for _, violation := range slices.Concat(preview.Violations, preview.Unchosen) {
		id := chain.FileID{Scope: query.Scope, Key: filekey.FromPath(violation.Path)}
		refusal, err := renderPreviewViolation(current, id, violation)
		if err != nil {
			return reply, err
		}
		switch index, isNamed := indexes[id.Key]; {
		case violation.Cause == chain.CauseUnchosen:
			refusal.Path = api.EncodePath(refusal.Path)
			reply.Unchosen = append(reply.Unchosen, refusal)
		case isNamed:
			reply.Files[index].Refusal = refusal
		default:
			refusal.Path = api.EncodePath(refusal.Path)
			reply.Refusals = append(reply.Refusals, refusal)
		}
	}
	return reply, nil
}

func renderFilePreview(preview plans.FilePreview) api.FilePositions {
	if preview.IsMergeable {
		return api.FilePositions{IsMergeable: true}
	}
	file := api.FilePositions{
		HeadIndex: preview.Head.Index, HeadBranch: preview.Head.Branch, HeadRevision: preview.Head.Revision.String(),
		HasEdits: !preview.Head.IsBase(),
	}
	for _, position := range preview.Positions {
		file.Positions = append(file.Positions, api.Position(position))
	}
	return file
}

func renderPreviewViolation(current *evaluation.Session, id chain.FileID, violation chain.Violation) (_ *api.Refusal, err error) {
	var link *api.Link
	if violation.Link != nil {
		link, err = linkreport.RenderLink(current, id, state.Link{Link: *violation.Link, Path: violation.Path})
		if err != nil {
			return nil, err
		}
	}
	_, record := current.FindLockRecord(current.GetFileID(id))
	return explain.RefuseViolation(violation, link, record.RenderLock(id.Scope)), nil
}

func parseKeys(paths []string) ([]filekey.Key, error) {
	if len(paths) == 0 {
		return nil, nil
	}
	cleaned, err := input.CleanPaths(paths)
	keys := make([]filekey.Key, len(cleaned))
	for index, path := range cleaned {
		keys[index] = filekey.FromPath(path)
	}
	return keys, err
}

func mapPaths(paths []string, convert func(string) string) []string {
	converted := make([]string, len(paths))
	for index, path := range paths {
		converted[index] = convert(path)
	}
	return converted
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
