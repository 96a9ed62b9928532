package query

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/plans"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
)

// PlanMerge returns the corrections that make a merge, squash or cherry-pick keep every edit and pass the push check.
func (s *Service) PlanMerge(
	ctx context.Context, request evaluation.Request, body api.MergeRequest,
) (reply api.MergeReply, isStale bool, err error) {
	drafts, err := parseDrafts(request, body.Scope, body.OldTip, body.Drafts)
	if err != nil {
		return reply, false, err
	}
	merge, err := parseMergeQuery(drafts.Unpushed, body)
	if err != nil {
		return reply, false, err
	}
	return evaluation.Query(ctx, s.Evaluator, request, func(current *evaluation.Session) (api.MergeReply, error) {
		rules, err := openDraftRules(current, drafts, merge.Base, merge.Ours, merge.Theirs, merge.LockBase)
		if err != nil {
			return api.MergeReply{}, err
		}
		plan, err := plans.PlanMerge(rules, merge)
		if err != nil {
			return api.MergeReply{}, explainDraftError(current, err)
		}
		return renderMergePlan(plan), nil
	})
}

func parseMergeQuery(unpushed plans.Unpushed, body api.MergeRequest) (plans.MergeQuery, error) {
	query := plans.MergeQuery{
		Unpushed: unpushed, Kind: plans.MergeKind(body.Kind), SourceBranch: body.SourceBranch,
		ConflictKeys: decodeKeys(body.ConflictPaths), ResolvedKeys: decodeKeys(body.ResolvedPaths),
		OursKeys: decodeKeys(body.OursPaths), TheirsKeys: decodeKeys(body.TheirsPaths),
		OmittedKeys: decodeKeys(body.OmittedPaths), LockBranch: body.LockBranch,
	}
	commits, err := parseIDs(body.Base, body.Ours, body.Theirs, body.BaseRevision)
	if err != nil {
		return query, err
	}
	query.Base, query.Ours, query.Theirs, query.LockBase = commits[0], commits[1], commits[2], commits[3]
	switch query.Kind {
	case plans.KindFile:
		return query, nil
	case plans.KindMerge, plans.KindSquash, plans.KindCherryPick:
	default:
		return query, api.Refusef(api.CodeInvalid, "The kind %q is not merge, squash, cherry_pick or file.", body.Kind)
	}
	last := len(query.Drafts) - 1
	if last < 0 || !slices.Equal(query.Drafts[last].Parents, []oid.ID{query.Ours, query.Theirs}) {
		return query, api.Refusef(api.CodeInvalid, "The last draft must have the parents ours and theirs.")
	}
	query.Result = query.Drafts[last].ID
	return query, nil
}

func decodeKeys(paths []string) []filekey.Key {
	keys := make([]filekey.Key, len(paths))
	for index, path := range paths {
		keys[index] = filekey.FromPath(api.DecodePath(path))
	}
	return keys
}

func renderMergePlan(plan plans.MergePlan) api.MergeReply {
	reply := api.MergeReply{
		Files: []api.PlannedFile{}, CarriedRevisions: []string{}, Locks: []api.PlannedLock{},
		Conflicts: []api.MergeConflict{}, RenamedEdits: mapPaths(plan.RenamedEdits, api.EncodePath),
	}
	for _, file := range plan.Files {
		rendered := api.PlannedFile{Path: api.EncodePath(file.Path), Revision: file.Commit.String()}
		reply.Files = append(reply.Files, rendered)
	}
	for _, revision := range plan.CarriedRevisions {
		reply.CarriedRevisions = append(reply.CarriedRevisions, revision.String())
	}
	for _, lock := range plan.Locks {
		rendered := api.PlannedLock{
			Path: api.EncodePath(lock.Path), Branch: lock.Branch,
			IsOverwrite: lock.IsOverwrite, IsBehind: lock.IsBehind,
		}
		for _, revision := range lock.MergedRevisions {
			rendered.MergedRevisions = append(rendered.MergedRevisions, revision.String())
		}
		if lock.Branch != "" {
			rendered.BaseRevision = lock.Tip.String()
		}
		reply.Locks = append(reply.Locks, rendered)
	}
	for _, conflict := range plan.Conflicts {
		paths := mapPaths(conflict.Paths, api.EncodePath)
		reply.Conflicts = append(reply.Conflicts, api.MergeConflict{Paths: paths, IsStale: conflict.IsStale})
	}
	return reply
}
