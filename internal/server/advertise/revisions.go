package advertise

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/overlay"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/ancestry"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/provisional"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/state"
)

// ListMissingRevisions tells a clone which of its pushed commits a majority does not have.
func (s *Service) ListMissingRevisions(
	ctx context.Context, request evaluation.Request, body api.RevisionList,
) (missing api.RevisionList, isStale bool, err error) {
	if len(body.Revisions) > api.MaxBatchSize {
		return missing, false, api.Refusef(api.CodeTooLarge,
			"The request names %d revisions; the limit is %d.", len(body.Revisions), api.MaxBatchSize)
	}
	s.Provisional.WaitForShortReplay(ctx, request.Repository)
	// Reading the journal before the state cannot miss a push that is replayed in between.
	entries := s.Provisional.ListServableEntries(request.Repository)
	servedTips, isReplayBlocked := provisional.CollectTips(entries), s.Provisional.IsReplayBlocked(entries)
	readView := func(ctx context.Context, read func(*state.View) error) (isStale bool, err error) {
		isStale = s.Database.ReadBarrier(ctx) != nil
		// The store then has every tip as of the barrier, so a commit that it has not received was not accepted.
		refs, err := s.Objects.Git.ListServableRefs(ctx, request.Repository)
		if err == nil && isReplayBlocked {
			err = s.omitOutdatedTips(request.Repository, refs.List, servedTips)
		}
		if err != nil {
			return isStale, err
		}
		return isStale || refs.IsStale, s.Database.Read(read)
	}
	missing, isStale, err = evaluation.QueryView(ctx, s.Evaluator, request, readView, func(current *evaluation.Session) (api.RevisionList, error) {
		return listMissingRevisions(current, body.Revisions)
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

func listMissingRevisions(current *evaluation.Session, revisions []api.BranchRevision) (api.RevisionList, error) {
	missing := api.RevisionList{Revisions: []api.BranchRevision{}}
	rules, objects, err := current.OpenRules(nil)
	if err != nil {
		return missing, err
	}
	isDiverged := map[string]bool{}
	for diverged := range current.Keys.DivergedRefs("").Scan(current.View) {
		isDiverged[diverged.Revision] = true
	}
	listOldTips := sync.OnceValue(func() oldTipsByRef { return readOldTips(current) })
	for _, pushed := range revisions {
		isStored, err := isRevisionStored(objects, rules, pushed, listOldTips)
		if err != nil {
			return missing, err
		}
		if !isStored && !isDiverged[pushed.Revision] {
			missing.Revisions = append(missing.Revisions, pushed)
		}
	}
	return missing, nil
}

func isRevisionStored(objects *evaluation.History, rules chain.Rules, pushed api.BranchRevision, listOldTips func() oldTipsByRef) (bool, error) {
	commit, err := oid.Parse(pushed.Revision)
	if err != nil {
		return false, api.Refusef(api.CodeInvalid, "A revision is invalid: %v.", err)
	}
	switch {
	case pushed.IsRemoval:
		return isOldTip(objects, pushed, commit, listOldTips), nil
	case pushed.Ref != "":
		return hasRefHad(objects, pushed, commit, listOldTips)
	}
	trunkTip := oid.Zero
	if pushed.Branch != "" {
		refName := refname.GetBranchRef(pushed.Branch)
		if err := refname.Validate(refName); err != nil {
			return false, err
		}
		if _, hasLanded := objects.Keys.SubmittedCommit(refName, commit).Get(objects.View); hasLanded {
			return true, nil
		}
		trunkTip = findTipIfTrunk(objects.Session, refName)
	}
	if isReceived, err := hasReceivedCommit(objects, commit); !isReceived {
		return false, err
	}
	// A trunk takes no forced update, so it has lost a commit that only another branch has.
	if !trunkTip.IsZero() {
		return objects.IsAncestor(commit, trunkTip)
	}
	return overlay.IsAccepted(rules, commit)
}

func hasReceivedCommit(objects *evaluation.History, id oid.ID) (bool, error) {
	isReceived, err := objects.LocalObjects.HasReceivedObject(objects.Context, objects.Request.Repository, id)
	if !isReceived || id.IsZero() {
		return false, err
	}
	objectType, err := objects.Git.GetType(id)
	return err == nil && objectType == object.TypeCommit, err
}

// oldTipsByRef has the tips that forced updates and deletions have replaced.
type oldTipsByRef map[string][]removedTip

// removedTip is the old tip in the audit entry with this sequence number.
type removedTip struct {
	id       oid.ID
	sequence uint64
}

// readOldTips reads the whole audit log, so callers first check that the ref can have an entry.
func readOldTips(current *evaluation.Session) oldTipsByRef {
	oldTips := oldTipsByRef{}
	for entry := range current.View.ScanAudit(current.Request.Repository, 0) {
		if tip, err := oid.Parse(entry.OldTip); err == nil {
			oldTips[entry.Ref] = append(oldTips[entry.Ref], removedTip{tip, entry.Sequence})
		}
	}
	return oldTips
}

func isOldTip(objects *evaluation.History, pushed api.BranchRevision, id oid.ID, listOldTips func() oldTipsByRef) bool {
	if _, isRetired := objects.Keys.RetiredTip(id).Get(objects.View); !isRetired {
		return false
	}
	return slices.ContainsFunc(listOldTips()[pushed.Ref], func(oldTip removedTip) bool {
		return oldTip.id == id && oldTip.sequence > pushed.AfterSequence
	})
}

// hasRefHad reports whether pushed.Ref has id, or had it before a forced update or a deletion.
func hasRefHad(objects *evaluation.History, pushed api.BranchRevision, id oid.ID, listOldTips func() oldTipsByRef) (bool, error) {
	refName := pushed.Ref
	if refname.Validate(refName) != nil {
		return false, nil //nolint:nilerr // A clone can have a tag whose name the server refuses.
	}
	ref, exists := objects.Keys.Ref(refName).Get(objects.View)
	_, hasLanded := objects.Keys.SubmittedCommit(refName, id).Get(objects.View)
	if hasLanded || (exists && ref.Tip == id) {
		return true, nil
	}
	if strings.HasPrefix(refName, refname.TagPrefix) {
		return isOldTip(objects, pushed, id, listOldTips), nil
	}
	if isReceived, err := hasReceivedCommit(objects, id); !isReceived {
		return false, err
	}
	if exists {
		if isContained, err := ancestry.IsCommitAncestor(objects, id, ref.Tip); err != nil || isContained {
			return isContained, err
		}
	}
	if objects.Keys.BranchDeletion(refName).GetVersion(objects.View) <= pushed.AfterSequence && refname.IsBranch(refName) {
		return false, nil
	}
	for _, oldTip := range listOldTips()[refName] {
		// A recovery has discarded an old tip that is not retired.
		if _, isRetired := objects.Keys.RetiredTip(oldTip.id).Get(objects.View); !isRetired || oldTip.sequence <= pushed.AfterSequence {
			continue
		}
		if isContained, err := ancestry.IsCommitAncestor(objects, id, oldTip.id); err != nil || isContained {
			return isContained, err
		}
	}
	return false, nil
}

// findTipIfTrunk returns the tip of a scope's trunk, and oid.Zero for any other ref.
func findTipIfTrunk(current *evaluation.Session, refName string) oid.ID {
	branch, _ := current.Keys.Branch(refName).Get(current.View)
	if scope, _ := current.Keys.Scope(branch.Scope).Get(current.View); scope.Trunk != refName {
		return oid.Zero
	}
	ref, _ := current.Keys.Ref(refName).Get(current.View)
	return ref.Tip
}
