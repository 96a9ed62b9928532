package repo

import (
	"context"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/state"
)

// ListMissingRevisions tells a clone which of its pushed commits a majority does not have.
func (s *Service) ListMissingRevisions(
	ctx context.Context, request Request, body api.RevisionList,
) (missing api.RevisionList, isStale bool, err error) {
	if len(body.Revisions) > api.MaxBatchSize {
		return missing, false, api.Refusef(api.CodeTooLarge,
			"The request names %d revisions; the limit is %d.", len(body.Revisions), api.MaxBatchSize)
	}
	s.waitForShortReplay(ctx, request.Repository)
	// Reading the journal before the state cannot miss a push that is replayed in between.
	hasUnreplayedPushes := len(s.listServableEntries(request.Repository)) > 0
	readView := func(ctx context.Context, read func(*state.View) error) (isStale bool, err error) {
		isStale = s.database.ReadBarrier(ctx) != nil
		// The store then has every tip as of the barrier, so a commit that it has not received was not accepted.
		refs, err := s.objects.ListServableRefs(ctx, request.Repository)
		if err != nil {
			return isStale, err
		}
		return isStale || refs.IsStale, s.database.Read(read)
	}
	missing, isStale, err = queryView(ctx, s, request, readView, func(current *session) (api.RevisionList, error) {
		return current.listMissingRevisions(body.Revisions)
	})
	return missing, isStale || hasUnreplayedPushes, err
}

func (s *session) listMissingRevisions(revisions []api.BranchRevision) (api.RevisionList, error) {
	missing := api.RevisionList{Revisions: []api.BranchRevision{}}
	rules, objects, err := s.openRules(nil)
	if err != nil {
		return missing, err
	}
	isDiverged := map[string]bool{}
	for diverged := range s.keys.DivergedRefs("").Scan(s.view) {
		isDiverged[diverged.Revision] = true
	}
	for _, pushed := range revisions {
		isStored, err := objects.isRevisionStored(rules, pushed)
		if err != nil {
			return missing, err
		}
		if !isStored && !isDiverged[pushed.Revision] {
			missing.Revisions = append(missing.Revisions, pushed)
		}
	}
	return missing, nil
}

func (h *history) isRevisionStored(rules chain.Rules, pushed api.BranchRevision) (bool, error) {
	commit, err := oid.Parse(pushed.Revision)
	if err != nil {
		return false, api.Refusef(api.CodeInvalid, "A revision is invalid: %v.", err)
	}
	trunkTip := oid.Zero
	if pushed.Branch != "" {
		refName := getBranchRef(pushed.Branch)
		if err := validateRefName(refName); err != nil {
			return false, err
		}
		if _, isRebuilt := h.keys.SubmittedCommit(refName, commit).Get(h.view); isRebuilt {
			return true, nil
		}
		trunkTip = h.findTipIfTrunk(refName)
	}
	isReceived, err := h.localObjects.HasReceivedObject(h.ctx, h.request.Repository, commit)
	if !isReceived || commit.IsZero() {
		return false, err
	}
	if objectType, err := h.git.GetType(commit); err != nil || objectType != object.TypeCommit {
		return false, err
	}
	// A trunk takes no forced update, so it has lost a commit that only another branch has.
	if !trunkTip.IsZero() {
		return h.IsAncestor(commit, trunkTip)
	}
	return rules.IsAccepted(commit)
}

// findTipIfTrunk returns the tip of a scope's trunk, and oid.Zero for any other ref.
func (s *session) findTipIfTrunk(refName string) oid.ID {
	branch, _ := s.keys.Branch(refName).Get(s.view)
	if scope, _ := s.keys.Scope(branch.Scope).Get(s.view); scope.Trunk != refName {
		return oid.Zero
	}
	ref, _ := s.keys.Ref(refName).Get(s.view)
	return ref.Tip
}
