package query

import (
	"cmp"
	"context"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/plans"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/input"
	"causal.example/causal/internal/server/linkreport"
	"causal.example/causal/internal/server/locks"
	"causal.example/causal/internal/storage/state"
)

// PlanCarry returns the files and links that a carry of the heads of body.Paths brings.
func (s *Service) PlanCarry(ctx context.Context, request evaluation.Request, body api.CarryRequest) (api.CarryReply, bool, error) {
	paths, err := input.CleanPaths(body.Paths)
	if err != nil {
		return api.CarryReply{}, false, err
	}
	keys := make([]filekey.Key, len(paths))
	for index, path := range paths {
		keys[index] = filekey.FromPath(path)
	}
	references, err := parseReferences(body)
	if err != nil {
		return api.CarryReply{}, false, err
	}
	return evaluation.Query(ctx, s.Evaluator, request, func(current *evaluation.Session) (api.CarryReply, error) {
		origin, err := locks.OpenWorkingCopy(current, body.Branch, body.Revision)
		if err != nil {
			return api.CarryReply{}, err
		}
		if err := checkRevisions(current, body.References); err != nil {
			return api.CarryReply{}, err
		}
		plan, err := plans.PlanCarry(origin.Rules, origin.Scope, cmp.Or(origin.Base, origin.Tip), keys, references...)
		if err != nil {
			return api.CarryReply{}, err
		}
		reply := api.CarryReply{Scope: origin.Scope, Files: make([]api.CarriedFile, len(plan.Files))}
		if parent := cmp.Or(origin.Base, origin.Tip); !parent.IsZero() {
			reply.Revision = parent.String()
		}
		reply.Conflicts = plan.Conflicts
		for _, index := range plan.MergeableReferences {
			reply.MergeableReferences = append(reply.MergeableReferences, body.References[index])
		}
		for index, file := range plan.Files {
			if reply.Files[index], err = renderCarriedFile(origin, file, body.Paths[file.RequestIndex]); err != nil {
				return api.CarryReply{}, err
			}
		}
		return reply, nil
	})
}

func parseReferences(body api.CarryRequest) ([]plans.Reference, error) {
	if len(body.References) == 0 {
		return nil, nil
	}
	if err := input.CheckBatchSize(len(body.References), "references"); err != nil {
		return nil, err
	}
	requestIndexes := make(map[string]int, len(body.Paths))
	for index, path := range body.Paths {
		requestIndexes[path] = index
	}
	references := make([]plans.Reference, len(body.References))
	for index, reference := range body.References {
		path, err := input.CleanPath(reference.Path)
		if err != nil {
			return nil, err
		}
		revision, err := oid.Parse(reference.Revision)
		if err != nil || revision.IsZero() {
			return nil, api.Refusef(api.CodeInvalid, "The revision %.80q of a reference is invalid.", reference.Revision)
		}
		references[index] = plans.Reference{
			Key: filekey.FromPath(path), Revision: revision, RequestIndex: requestIndexes[reference.RequestedPath],
		}
	}
	return references, nil
}

// checkRevisions refuses a reference to a commit that the server does not have.
func checkRevisions(current *evaluation.Session, references []api.CarryReference) error {
	isChecked := map[string]bool{}
	for _, reference := range references {
		if isChecked[reference.Revision] {
			continue
		}
		isChecked[reference.Revision] = true
		_, objects, err := current.OpenRules(nil)
		if err != nil {
			return err
		}
		if _, err := objects.ResolveBase(reference.Revision); err != nil {
			return err
		}
	}
	return nil
}

func renderCarriedFile(origin *locks.WorkingCopy, file plans.CarriedFile, requestedPath string) (api.CarriedFile, error) {
	link := state.Link{Link: file.Link, Path: file.Path}
	// The stored link has the spelling at its revision, which may not be the latest.
	if stored, exists := origin.GetFileID(file.File).Link(link.Index).Get(origin.Reader); exists {
		link.Path = stored.Path
	}
	rendered, err := linkreport.RenderLinkFor(origin.Session, cmp.Or(origin.Base, origin.Tip), file.File, link)
	if err != nil {
		return api.CarriedFile{}, err
	}
	err = linkreport.MarkUnlanded(origin.Session, origin.Rules, file.File, rendered)
	branch, _ := origin.Keys.Branch(state.BranchPrefix + link.Branch).Get(origin.Reader)
	isUnlanded := rendered.IsUnlanded
	return api.CarriedFile{
		Link: *rendered, Reason: api.CarryReason(file.Reason), RequestedPath: requestedPath,
		Group: file.Group, ReplacesUnknown: file.ReplacesUnknown,
		IsUnlanded: isUnlanded, IsBranchDeleted: isUnlanded && !file.KeepsContent && branch.Scope != origin.Scope,
		HasBranch: branch.Scope == origin.Scope && hasLinkAtBranchTip(origin, file),
	}, err
}

// hasLinkAtBranchTip reports whether the branch that the link of file names is at that link or a later one.
// It may not be after a forced push, or if its name was reused. An unreadable tip cannot be merged, and gives false.
func hasLinkAtBranchTip(origin *locks.WorkingCopy, file plans.CarriedFile) bool {
	ref, _ := origin.Keys.Ref(state.BranchPrefix + file.Link.Branch).Get(origin.Reader)
	if ref.Tip.IsZero() {
		return false
	}
	position, err := origin.Rules.GetPosition(file.File, ref.Tip)
	return err == nil && position >= file.Link.Index
}
