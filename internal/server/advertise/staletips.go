package advertise

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/provisional"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/state"
)

// listStaleRefs returns the sorted names of the refs that are served with a provisional tip or with one older than the state's.
func listStaleRefs(provisionalTips map[string]oid.ID, outdatedRefs []string) []string {
	names := slices.AppendSeq(slices.Clone(outdatedRefs), maps.Keys(provisionalTips))
	slices.Sort(names)
	return slices.Compact(slices.DeleteFunc(names, refname.IsPrivate))
}

// DescribeStaleTips returns the warning for a fetch from a replica that has a majority and pushes left to replay, or "".
func (s *Service) DescribeStaleTips(ctx context.Context, repository string) (string, error) {
	entries := s.Provisional.ListServableEntries(repository)
	if len(entries) == 0 {
		return "", nil
	}
	tips := provisional.CollectTips(entries)
	refs, err := s.Objects.Git.ListLocalRefs(ctx, repository)
	if err == nil && s.Provisional.IsReplayBlocked(entries) {
		err = s.omitOutdatedTips(repository, refs.List, tips)
	}
	if err != nil {
		return "", evaluation.ConvertError(err)
	}
	names := listStaleRefs(tips, refs.OutdatedRefs)
	if len(names) == 0 {
		return "", nil
	}
	for index, refName := range names {
		names[index] = state.GetBranchName(refName)
	}
	return fmt.Sprintf("Replica %s has not replayed its provisional pushes yet, so these branches are stale and may lack other offices' pushes: %s",
		s.GetStatus().Name, explain.FormatList(names)), nil
}

// RecordAcknowledgements keeps this replica from later serving a branch without the commit that commands have pushed to it.
func (s *Service) RecordAcknowledgements(repository string, commands []gitproto.Command) {
	for _, command := range commands {
		s.Objects.Git.RecordAcknowledgement(repository, refname.GetTarget(command), command.New)
	}
}

// ConfirmAncestry tells a clone, before it fetches a stale tip, whether that has the commit of its remote-tracking ref.
func (s *Service) ConfirmAncestry(ctx context.Context, request evaluation.Request, body api.AncestryList) (api.AncestryList, error) {
	confirmed := api.AncestryList{Queries: []api.AncestryQuery{}}
	if len(body.Queries) > api.MaxBatchSize {
		return confirmed, api.Refusef(api.CodeTooLarge, "The request has %d queries; the limit is %d.", len(body.Queries), api.MaxBatchSize)
	}
	if err := s.Evaluator.Authorize(ctx, request, state.RoleRead); err != nil {
		return confirmed, err
	}
	repository, err := s.Objects.Git.GetRepository(request.Repository)
	if err != nil {
		return confirmed, evaluation.ConvertError(err)
	}
	isCommit := func(id oid.ID) bool {
		objectType, err := repository.GetType(id)
		return err == nil && objectType == object.TypeCommit
	}
	for _, query := range body.Queries {
		ancestor, ancestorError := oid.Parse(query.Ancestor)
		descendant, descendantError := oid.Parse(query.Descendant)
		if err := cmp.Or(ancestorError, descendantError); err != nil {
			return confirmed, api.Refusef(api.CodeInvalid, "A revision is invalid: %v.", err)
		}
		if !isCommit(ancestor) || !isCommit(descendant) {
			continue
		}
		isAncestor, err := repository.IsAncestor(ancestor, descendant)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return confirmed, evaluation.ConvertError(err)
		}
		if isAncestor {
			confirmed.Queries = append(confirmed.Queries, query)
		}
	}
	return confirmed, nil
}
