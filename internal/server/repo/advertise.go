package repo

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/reflist"
	"causal.example/causal/internal/server/objectsync"
	"causal.example/causal/internal/storage/pushjournal"
	"causal.example/causal/internal/storage/state"
)

// Advertisement is the set of refs that this replica can serve.
type Advertisement struct {
	// IsStale reports that the replica had no majority, or has provisional pushes left to replay.
	IsStale bool

	// Listing includes the tips that exist only in this office.
	gitproto.Listing
}

// AdvertiseRefs returns the refs for a fetch or for a push. A fetch that has every committed
// tip counts as contact for the test of stale working copies. isSelected, unless it is nil, accepts the
// refs that the reply will have; any other may be out of date.
func (s *Service) AdvertiseRefs(
	ctx context.Context, request Request, service gitproto.Service, isSelected func(refName string) bool,
) (*Advertisement, error) {
	required := state.RoleWrite
	if service == gitproto.UploadPack {
		required = state.RoleRead
		s.waitForShortReplay(ctx, request.Repository)
	} else {
		s.restoreJournaledCommits(ctx, request.Repository)
	}
	// Reading the journal first cannot miss a push that is replayed in between.
	entries := s.listServableEntries(request.Repository)
	provisional, isReplayBlocked := collectTips(entries), s.isReplayBlocked(entries)
	advertisement := &Advertisement{IsStale: len(provisional) > 0}
	isListed := func(refName string) bool {
		return (isSelected == nil || isSelected(refName) || refName == defaultBranchRef && isSelected("HEAD")) && !isPrivateRef(refName)
	}
	listRefs := func() (*objectsync.RefList, error) {
		return s.objects.ListSelectedRefs(ctx, request.Repository, isListed)
	}
	// The reply must have every edit before the contact, so it is listed afterwards. This tells whether it will.
	isContact := service == gitproto.UploadPack && (!advertisement.IsStale || isReplayBlocked)
	if isContact {
		earlier, err := listRefs()
		if err != nil {
			return nil, convertError(err)
		}
		isContact = !earlier.IsStale
	}
	// Update is a read barrier, or else a write that serves as one.
	err := s.update(ctx, request, required, func(current *session) error {
		if isContact {
			current.recordFetch()
		}
		return nil
	})
	isCutOff := api.GetCode(err) == api.CodeNoQuorum || api.GetCode(err) == api.CodeOutcomeUnknown
	if isCutOff {
		advertisement.IsStale, isContact = true, false
		err = s.authorize(ctx, request, required)
	}
	if err != nil {
		return nil, err
	}
	var committed *objectsync.RefList
	if service == gitproto.ReceivePack && !advertisement.IsStale {
		committed, err = s.objects.ListRefsForPush(ctx, request.Repository)
	} else {
		committed, err = listRefs()
	}
	if err != nil {
		return nil, convertError(err)
	}
	if committed.IsStale && isContact {
		return nil, api.Refusef(api.CodeUnavailable,
			"Replica %s could not get the commits of the latest push, so nothing was fetched. Fetch again.", s.getStatus().Name)
	}
	advertisement.IsStale = advertisement.IsStale || committed.IsStale
	if isReplayBlocked {
		if err := s.omitOutdatedTips(request.Repository, committed.List, provisional); err != nil {
			return nil, convertError(err)
		}
	}
	served := committed.List
	advertisement.StaleRefs = listStaleRefs(provisional, committed.OutdatedRefs)
	if isCutOff {
		advertisement.StaleRefs = []string{api.StaleMarkAllRefs}
		served, err = s.objects.SelectCompleteTips(ctx, request.Repository, served, isListed)
	} else if service == gitproto.UploadPack {
		err = s.objects.RecordListing(request.Repository, isListed)
	}
	if err != nil {
		return nil, convertError(err)
	}
	advertisement.Refs, err = s.addProvisionalTips(request.Repository, served, provisional)
	advertisement.Refs = advertisement.Refs.RemovePrefix(privateRefPrefix)
	head, _ := advertisement.Refs.Get(defaultBranchRef)
	advertisement.Head = gitproto.Ref{Name: defaultBranchRef, ID: head.ID}
	return advertisement, convertError(err)
}

// recordFetch writes only for a user's first fetch, and for a writer's first
// fetch after an edit.
func (s *session) recordFetch() {
	contact := s.keys.LastContact(s.request.Caller.Name)
	sequence := contact.GetVersion(s.view)
	if sequence == 0 || s.role >= state.RoleWrite && sequence < s.keys.LastEdit().GetVersion(s.view) {
		contact.Put(s.txn, state.Marker{})
	}
}

// isReplayBlocked reports that the replay of one of entries keeps failing although there is a majority, so it may wait indefinitely.
// A transient failure does not count, because "git pull --rebase" drops the commits of an omitted tip from the local branch.
func (s *Service) isReplayBlocked(entries []*pushjournal.Entry) bool {
	return slices.ContainsFunc(entries, func(entry *pushjournal.Entry) bool {
		failure, _ := s.replay.getFailure(entry)
		return failure.isSuspended || failure.retryDelay >= maxReplayRetryDelay
	}) && s.canReplay()
}

// omitOutdatedTips deletes from tips those that lack the committed tip of their branch.
func (s *Service) omitOutdatedTips(name string, committed reflist.List, tips map[string]oid.ID) error {
	repository, err := s.objects.GetRepository(name)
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
	repository, err := s.objects.GetRepository(name)
	if err != nil {
		return committed, err
	}
	return objectsync.AddProvisionalTips(repository, committed, tips)
}
