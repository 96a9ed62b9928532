package provisional

import (
	"cmp"
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/storage/state"
)

// MaxNotices bounds the notices that accompany one reply.
const MaxNotices = 5

// ListDiverged returns the diverged refs of author, or of everyone if author is empty.
func (s *Service) ListDiverged(ctx context.Context, request evaluation.Request, author string) (list api.DivergedList, isStale bool, err error) {
	return evaluation.Query(ctx, s.Evaluator, request, func(current *evaluation.Session) (api.DivergedList, error) {
		return api.DivergedList{Refs: listDivergedRefs(current.View, current.Keys, author)}, nil
	})
}

// listDivergedRefs returns the oldest first, because the advice for a push may need the one that it builds on.
func listDivergedRefs(view *state.View, keys state.RepositoryKeys, author string) []api.DivergedRef {
	refs := slices.AppendSeq([]api.DivergedRef{}, keys.DivergedRefs(author).Scan(view))
	baseByRevision := map[string]string{}
	for index, ref := range refs {
		_, exists := keys.Ref(state.BranchPrefix + ref.Branch).Get(view)
		refs[index].IsBranchAbsent = !exists
		baseByRevision[ref.Revision] = ref.BaseRevision
		// A branch of another scope has only taken the name, so the commits must not be rebased onto it.
		branch, _ := keys.Branch(state.BranchPrefix + ref.Branch).Get(view)
		if exists && ref.BaseRevision != "" && ref.Scope != "" && ref.Scope != branch.Scope {
			refs[index].IsRewritten, refs[index].BaseRevision = true, ""
		}
	}
	// The state keeps whole seconds, so the number of diverged predecessors breaks ties.
	predecessorCounts := map[string]int{}
	var countPredecessors func(revision string) int
	countPredecessors = func(revision string) int {
		if _, isCounted := predecessorCounts[revision]; !isCounted && baseByRevision[revision] != "" {
			predecessorCounts[revision] = 0 // An empty update is its own base.
			predecessorCounts[revision] = 1 + countPredecessors(baseByRevision[revision])
		}
		return predecessorCounts[revision]
	}
	slices.SortStableFunc(refs, func(left, right api.DivergedRef) int {
		return cmp.Or(left.Time.Compare(right.Time), countPredecessors(left.Revision)-countPredecessors(right.Revision))
	})
	return refs
}

// ListNotices tells an authorized caller of their diverged refs and failing replays, from the
// local state. A notice repeats until its ref is deleted, so a lost reply loses nothing.
func (s *Service) ListNotices(request evaluation.Request) []string {
	var notices []string
	_ = s.Database.Read(func(view *state.View) error { // A failed read delays the notice to the next contact.
		for _, diverged := range listDivergedRefs(view, request.GetKeys(), request.Caller.Name) {
			notices = append(notices, explain.DescribeDiverged(diverged, "origin"))
			if len(notices) == MaxNotices {
				break
			}
		}
		return nil
	})
	for _, entry := range s.listFailingEntries(request.Repository) {
		if entry.User == request.Caller.Name && len(notices) < MaxNotices {
			notices = append(notices, s.describeFailingEntry(entry))
		}
	}
	return notices
}
