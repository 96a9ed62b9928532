package advertise

import (
	"context"
	"fmt"
	"slices"
	"syscall"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/reflist"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/gitsync"
	"causal.example/causal/internal/server/provisional"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/state"
)

// Advertisement is the set of refs that this replica can serve.
type Advertisement struct {
	// IsStale reports that the replica had no majority, or has provisional pushes left to replay.
	IsStale bool

	// Listing includes the tips that exist only in this office.
	gitproto.Listing
}

// isListedRef reports whether the reply of AdvertiseRefs depends on refName.
func isListedRef(refName string, isSelected func(refName string) bool) bool {
	return (isSelected == nil || isSelected(refName) || refName == refname.DefaultBranch && isSelected("HEAD")) && !refname.IsPrivate(refName)
}

// AdvertiseRefs returns the refs for a fetch or for a push. A fetch that has every committed
// tip counts as contact for the test of stale working copies. isSelected, unless it is nil, accepts the
// refs that the reply will have; any other may be out of date.
func (s *Service) AdvertiseRefs(
	ctx context.Context, request evaluation.Request, service gitproto.Service, isSelected func(refName string) bool,
) (*Advertisement, error) {
	required := state.RoleWrite
	if service == gitproto.UploadPack {
		required = state.RoleRead
		s.Provisional.WaitForShortReplay(ctx, request.Repository)
	} else {
		s.Provisional.RestoreJournaledCommits(ctx, request.Repository)
	}
	// Reading the journal first cannot miss a push that is replayed in between.
	entries := s.Provisional.ListServableEntries(request.Repository)
	provisional, isReplayBlocked := provisional.CollectTips(entries), s.Provisional.IsReplayBlocked(entries)
	advertisement := &Advertisement{IsStale: len(provisional) > 0}
	isListed := func(refName string) bool { return isListedRef(refName, isSelected) }
	listRefs := func() (*gitsync.RefList, error) {
		return s.Objects.Git.ListSelectedRefs(ctx, request.Repository, isListed)
	}
	// The reply must have every edit before the contact, so it is listed afterwards. This tells whether it will.
	isContact := service == gitproto.UploadPack && (!advertisement.IsStale || isReplayBlocked)
	if isContact {
		earlier, err := listRefs()
		if err != nil {
			return nil, evaluation.ConvertError(err)
		}
		isContact = !earlier.IsStale
	}
	// Update is a read barrier, or else a write that serves as one.
	err := s.Evaluator.Update(ctx, request, required, func(current *evaluation.Session) error {
		if isContact {
			recordFetch(current)
		}
		return nil
	})
	isCutOff := api.GetCode(err) == api.CodeNoQuorum || api.GetCode(err) == api.CodeOutcomeUnknown
	if isCutOff {
		advertisement.IsStale, isContact = true, false
		err = s.Evaluator.Authorize(ctx, request, required)
	}
	if err != nil {
		return nil, err
	}
	var committed *gitsync.RefList
	if service == gitproto.ReceivePack && !advertisement.IsStale {
		committed, err = s.Objects.Git.ListRefsForPush(ctx, request.Repository)
	} else {
		committed, err = listRefs()
	}
	if err != nil {
		return nil, evaluation.ConvertError(err)
	}
	if committed.IsStale && service == gitproto.UploadPack {
		if err := s.refuseOutdatedRefs(request.Repository, committed.OutdatedRefs, isListed, len(provisional) > 0); err != nil {
			return nil, err
		}
	}
	if committed.IsStale && isContact {
		return nil, api.Refusef(api.CodeUnavailable,
			"Replica %s could not get the commits of the latest push, so nothing was fetched. Fetch again.", s.GetStatus().Name)
	}
	advertisement.IsStale = advertisement.IsStale || committed.IsStale
	if isReplayBlocked {
		if err := s.omitOutdatedTips(request.Repository, committed.List, provisional); err != nil {
			return nil, evaluation.ConvertError(err)
		}
	}
	served := committed.List
	advertisement.StaleRefs = listStaleRefs(provisional, committed.OutdatedRefs)
	if isCutOff {
		advertisement.StaleRefs = []string{api.StaleMarkAllRefs}
		served, err = s.Objects.Git.SelectCompleteTips(ctx, request.Repository, served, isListed)
	} else if service == gitproto.UploadPack {
		err = s.Objects.Git.RecordListing(request.Repository, isListed)
	}
	if err != nil {
		return nil, evaluation.ConvertError(err)
	}
	advertisement.Refs, err = s.addProvisionalTips(request.Repository, served, provisional)
	advertisement.Refs = advertisement.Refs.RemovePrefix(refname.PrivatePrefix)
	head, _ := advertisement.Refs.Get(refname.DefaultBranch)
	advertisement.Head = gitproto.Ref{Name: refname.DefaultBranch, ID: head.ID}
	return advertisement, evaluation.ConvertError(err)
}

// refuseOutdatedRefs returns nil if a fetch may get older tips of outdatedRefs. Its error for a full disk has a peer answer the fetch.
func (s *Service) refuseOutdatedRefs(repository string, outdatedRefs []string, isListed func(string) bool, hasProvisionalTips bool) error {
	if _, hasSubstitute := s.Objects.Git.FindSubstitute(repository); hasSubstitute && !hasProvisionalTips {
		return fmt.Errorf("store the commits of the latest push: %w", syscall.ENOSPC)
	}
	index := slices.IndexFunc(outdatedRefs, isListed)
	if index < 0 || !s.Objects.Git.HasServedUnstoredTips(repository) {
		return nil
	}
	return api.Refusef(api.CodeUnavailable, "Replica %s had no room for the latest commits of %s, and cannot get them from a peer now.\n"+
		"Its own tip is older than one that it has served, so nothing was fetched. Use another replica, or fetch again once it reconnects.",
		s.GetStatus().Name, outdatedRefs[index])
}

// recordFetch writes only for a user's first fetch, and for a writer's first
// fetch after an edit.
func recordFetch(current *evaluation.Session) {
	contact := current.Keys.LastContact(current.Request.Caller.Name)
	sequence := contact.GetVersion(current.View)
	if sequence == 0 || current.Role >= state.RoleWrite && sequence < current.Keys.LastEdit().GetVersion(current.View) {
		contact.Put(current.Txn, state.Marker{})
	}
}

// omitOutdatedTips deletes from tips those that lack the committed tip of their branch.
func (s *Service) omitOutdatedTips(name string, committed reflist.List, tips map[string]oid.ID) error {
	repository, err := s.Objects.Git.GetRepository(name)
	if err != nil {
		return err
	}
	for refName, tip := range tips {
		ref, exists := committed.Get(refName)
		if !exists {
			continue
		}
		hasCommittedTip, err := repository.IsAncestor(ref.ID, tip)
		if err != nil {
			return err
		}
		if !hasCommittedTip {
			delete(tips, refName)
		}
	}
	return nil
}

// addProvisionalTips returns committed with the tips that their branch does not contain yet.
func (s *Service) addProvisionalTips(name string, committed reflist.List, tips map[string]oid.ID) (reflist.List, error) {
	repository, err := s.Objects.Git.GetRepository(name)
	if err != nil {
		return committed, err
	}
	return gitsync.AddProvisionalTips(repository, committed, tips)
}
