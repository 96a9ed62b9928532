package repo

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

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
	entries := s.listServableEntries(request.Repository)
	servedTips, isReplayBlocked := collectTips(entries), s.isReplayBlocked(entries)
	readView := func(ctx context.Context, read func(*state.View) error) (isStale bool, err error) {
		isStale = s.database.ReadBarrier(ctx) != nil
		// The store then has every tip as of the barrier, so a commit that it has not received was not accepted.
		refs, err := s.objects.ListServableRefs(ctx, request.Repository)
		if err == nil && isReplayBlocked {
			err = s.omitOutdatedTips(request.Repository, refs.List, servedTips)
		}
		if err != nil {
			return isStale, err
		}
		return isStale || refs.IsStale, s.database.Read(read)
	}
	missing, isStale, err = queryView(ctx, s, request, readView, func(current *session) (api.RevisionList, error) {
		return current.listMissingRevisions(body.Revisions)
	})
	if !isReplayBlocked {
		return missing, isStale || len(entries) > 0, err
	}
	// A fetch moves a branch back from an omitted tip, so the clone must learn that its commits are missing, as at any other replica.
	return missing, isStale || slices.ContainsFunc(missing.Revisions, func(pushed api.BranchRevision) bool {
		_, isServed := servedTips[cmp.Or(pushed.Ref, state.BranchPrefix+state.GetBranchName(pushed.Branch))]
		return isServed
	}), err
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
	listOldTips := sync.OnceValue(s.listOldTips)
	for _, pushed := range revisions {
		isStored, err := objects.isRevisionStored(rules, pushed, listOldTips)
		if err != nil {
			return missing, err
		}
		if !isStored && !isDiverged[pushed.Revision] {
			missing.Revisions = append(missing.Revisions, pushed)
		}
	}
	return missing, nil
}

func (h *history) isRevisionStored(rules chain.Rules, pushed api.BranchRevision, listOldTips func() oldTipsByRef) (bool, error) {
	commit, err := oid.Parse(pushed.Revision)
	if err != nil {
		return false, api.Refusef(api.CodeInvalid, "A revision is invalid: %v.", err)
	}
	switch {
	case pushed.IsRemoval:
		return h.isOldTip(pushed, commit, listOldTips), nil
	case pushed.Ref != "":
		return h.hasRefHad(pushed, commit, listOldTips)
	}
	trunkTip := oid.Zero
	if pushed.Branch != "" {
		refName := getBranchRef(pushed.Branch)
		if err := validateRefName(refName); err != nil {
			return false, err
		}
		if _, hasLanded := h.keys.SubmittedCommit(refName, commit).Get(h.view); hasLanded {
			return true, nil
		}
		trunkTip = h.findTipIfTrunk(refName)
	}
	if isReceived, err := h.hasReceivedCommit(commit); !isReceived {
		return false, err
	}
	// A trunk takes no forced update, so it has lost a commit that only another branch has.
	if !trunkTip.IsZero() {
		return h.IsAncestor(commit, trunkTip)
	}
	return rules.IsAccepted(commit)
}

func (h *history) hasReceivedCommit(id oid.ID) (bool, error) {
	isReceived, err := h.localObjects.HasReceivedObject(h.ctx, h.request.Repository, id)
	if !isReceived || id.IsZero() {
		return false, err
	}
	objectType, err := h.git.GetType(id)
	return err == nil && objectType == object.TypeCommit, err
}

// oldTipsByRef has the tips that forced updates and deletions have replaced.
type oldTipsByRef map[string][]removedTip

// removedTip is the old tip in the audit entry with this sequence number.
type removedTip struct {
	id       oid.ID
	sequence uint64
}

// listOldTips reads the whole audit log, so callers first check that the ref can have an entry.
func (s *session) listOldTips() oldTipsByRef {
	oldTips := oldTipsByRef{}
	for entry := range s.view.ScanAudit(s.request.Repository, 0) {
		if tip, err := oid.Parse(entry.OldTip); err == nil {
			oldTips[entry.Ref] = append(oldTips[entry.Ref], removedTip{tip, entry.Sequence})
		}
	}
	return oldTips
}

func (h *history) isOldTip(pushed api.BranchRevision, id oid.ID, listOldTips func() oldTipsByRef) bool {
	if _, isRetired := h.keys.RetiredTip(id).Get(h.view); !isRetired {
		return false
	}
	return slices.ContainsFunc(listOldTips()[pushed.Ref], func(oldTip removedTip) bool {
		return oldTip.id == id && oldTip.sequence > pushed.AfterSequence
	})
}

// hasRefHad reports whether pushed.Ref has id, or had it before a forced update or a deletion.
func (h *history) hasRefHad(pushed api.BranchRevision, id oid.ID, listOldTips func() oldTipsByRef) (bool, error) {
	refName := pushed.Ref
	if validateRefName(refName) != nil {
		return false, nil //nolint:nilerr // A clone can have a tag whose name the server refuses.
	}
	ref, exists := h.keys.Ref(refName).Get(h.view)
	_, hasLanded := h.keys.SubmittedCommit(refName, id).Get(h.view)
	if hasLanded || (exists && ref.Tip == id) {
		return true, nil
	}
	if strings.HasPrefix(refName, tagPrefix) {
		return h.isOldTip(pushed, id, listOldTips), nil
	}
	if isReceived, err := h.hasReceivedCommit(id); !isReceived {
		return false, err
	}
	if exists {
		if isContained, err := isCommitAncestor(h, id, ref.Tip); err != nil || isContained {
			return isContained, err
		}
	}
	if h.keys.BranchDeletion(refName).GetVersion(h.view) <= pushed.AfterSequence && isBranchRef(refName) {
		return false, nil
	}
	for _, oldTip := range listOldTips()[refName] {
		// A recovery has discarded an old tip that is not retired.
		if _, isRetired := h.keys.RetiredTip(oldTip.id).Get(h.view); !isRetired || oldTip.sequence <= pushed.AfterSequence {
			continue
		}
		if isContained, err := isCommitAncestor(h, id, oldTip.id); err != nil || isContained {
			return isContained, err
		}
	}
	return false, nil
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
