package repo

import (
	"cmp"
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/storage/state"
)

// maxNotices bounds the notices that accompany one reply.
const maxNotices = 5

// ListDiverged returns the diverged refs of author, or of everyone if author is empty.
func (s *Service) ListDiverged(ctx context.Context, request Request, author string) (list api.DivergedList, isStale bool, err error) {
	return query(ctx, s, request, func(current *session) (api.DivergedList, error) {
		return api.DivergedList{Refs: listDivergedRefs(current.view, current.keys, author)}, nil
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
func (s *Service) ListNotices(request Request) []string {
	var notices []string
	_ = s.database.Read(func(view *state.View) error { // A failed read delays the notice to the next contact.
		for _, diverged := range listDivergedRefs(view, request.getKeys(), request.Caller.Name) {
			notices = append(notices, explain.DescribeDiverged(diverged, "origin"))
			if len(notices) == maxNotices {
				break
			}
		}
		return nil
	})
	for _, entry := range s.listFailingEntries(request.Repository) {
		if entry.User == request.Caller.Name && len(notices) < maxNotices {
			notices = append(notices, s.describeFailingEntry(entry))
		}
	}
	return notices
}

// deleteDivergedRecord lets the author or an admin dismiss a diverged ref.
func (s *session) deleteDivergedRecord(refName string) error {
	author := s.request.Caller.Name
	if s.role == state.RoleAdmin {
		author = ""
	}
	for diverged := range s.keys.DivergedRefs(author).Scan(s.view) {
		if diverged.Ref == refName {
			s.keys.DivergedRef(diverged.Author, refName).Delete(s.txn)
			return nil
		}
	}
	return api.Refusef(api.CodeForbidden, "Only its author or an admin can delete %s.", refName)
}
