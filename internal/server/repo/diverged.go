package repo

import (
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
		return api.DivergedList{Refs: slices.AppendSeq([]api.DivergedRef{}, current.keys.DivergedRefs(author).Scan(current.view))}, nil
	})
}

// ListNotices tells an authorized caller of their diverged refs and failing replays, from the
// local state. A notice repeats until its ref is deleted, so a lost reply loses nothing.
func (s *Service) ListNotices(request Request) []string {
	var notices []string
	_ = s.database.Read(func(view *state.View) error { // A failed read delays the notice to the next contact.
		for diverged := range request.getKeys().DivergedRefs(request.Caller.Name).Scan(view) {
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
