package repo

import (
	"cmp"
	"context"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/storage/state"
)

// PlanCarry returns the files and links that a carry of the heads of body.Paths brings.
func (s *Service) PlanCarry(ctx context.Context, request Request, body api.CarryRequest) (api.CarryReply, bool, error) {
	paths, err := cleanPaths(body.Paths)
	if err != nil {
		return api.CarryReply{}, false, err
	}
	keys := make([]filekey.Key, len(paths))
	for index, path := range paths {
		keys[index] = filekey.FromPath(path)
	}
	return query(ctx, s, request, func(current *session) (api.CarryReply, error) {
		origin, err := current.openWorkingCopy(body.Branch, body.Revision)
		if err != nil {
			return api.CarryReply{}, err
		}
		plan, err := origin.rules.PlanCarry(origin.scope, cmp.Or(origin.base, origin.tip), keys)
		if err != nil {
			return api.CarryReply{}, err
		}
		reply := api.CarryReply{Scope: origin.scope, Files: make([]api.CarriedFile, len(plan.Files))}
		for _, file := range plan.MergeableFiles {
			link := api.Link{
				Path: file.Path, Revision: file.Link.Revision.String(), Author: file.Link.Author, Branch: file.Link.Branch,
			}
			reply.MergeableFiles = append(reply.MergeableFiles, api.CarriedFile{
				Link: link, Reason: api.CarryReason(file.Reason), RequestedPath: body.Paths[file.RequestIndex],
			})
		}
		for index, file := range plan.Files {
			if reply.Files[index], err = origin.renderCarriedFile(file, body.Paths[file.RequestIndex]); err != nil {
				return api.CarryReply{}, err
			}
		}
		return reply, nil
	})
}

func (w *workingCopy) renderCarriedFile(file chain.CarriedFile, requestedPath string) (api.CarriedFile, error) {
	link := state.Link{Link: file.Link, Path: file.Path}
	// The stored link has the spelling at its revision, which may not be the latest.
	if stored, exists := w.getFileID(file.File).Link(link.Index).Get(w.reader); exists {
		link.Path = stored.Path
	}
	rendered, err := w.renderLink(file.File, link)
	if err != nil {
		return api.CarriedFile{}, err
	}
	err = w.markUnlanded(w.rules, file.File, rendered)
	branch, _ := w.keys.Branch(state.BranchPrefix + link.Branch).Get(w.reader)
	isUnlanded := rendered.IsUnlanded
	return api.CarriedFile{
		Link: *rendered, Reason: api.CarryReason(file.Reason), RequestedPath: requestedPath,
		ReplacesUnknown: file.ReplacesUnknown,
		IsUnlanded:      isUnlanded, IsBranchDeleted: isUnlanded && branch.Scope != w.scope,
	}, err
}
