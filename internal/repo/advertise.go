package repo

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/gitproto"
	"causal.example/causal/internal/objectsync"
	"causal.example/causal/internal/oid"
	"causal.example/causal/internal/state"
)

// Advertisement is the set of refs that this replica can serve.
type Advertisement struct {
	// IsStale reports that the replica had no majority.
	IsStale bool

	committed *objectsync.RefList
	// provisional holds the tips that exist only in this office.
	provisional map[string]oid.ID
}

// AdvertiseRefs returns the refs for a fetch or for a push. A fetch counts as
// contact for the test of stale working copies.
func (s *Service) AdvertiseRefs(ctx context.Context, request Request, service gitproto.Service) (*Advertisement, error) {
	required := state.RoleRead
	if service == gitproto.ReceivePack {
		required = state.RoleWrite
	}
	s.awaitReplay(ctx, request.Repository)
	// Update is a read barrier, or else a write that serves as one.
	err := s.update(ctx, request, required, func(current *session) error {
		if service == gitproto.UploadPack {
			current.recordFetch()
		}
		return nil
	})
	advertisement := &Advertisement{}
	if code := api.GetCode(err); code == api.CodeNoQuorum || code == api.CodeOutcomeUnknown {
		advertisement.IsStale = true
		err = s.authorize(ctx, request, required)
	}
	if err != nil {
		return nil, err
	}
	// Reading the journal first cannot miss a push that is replayed in between.
	provisional := s.listProvisionalTips(request.Repository)
	if advertisement.committed, err = s.objects.ListServableRefs(ctx, request.Repository); err != nil {
		return nil, convertError(err)
	}
	advertisement.provisional, err = s.dropCommittedTips(request.Repository, provisional, advertisement.committed)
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

// dropCommittedTips removes the provisional tips that their branch already contains.
func (s *Service) dropCommittedTips(name string, tips map[string]oid.ID, committed *objectsync.RefList) (map[string]oid.ID, error) {
	repository, err := s.objects.GetRepository(name)
	if err != nil {
		return nil, err
	}
	for refName, tip := range tips {
		if ref, exists := committed.Get(refName); exists {
			isCommitted, err := repository.IsAncestor(tip, ref.ID)
			if err != nil {
				return nil, err
			}
			if isCommitted {
				delete(tips, refName)
			}
		}
	}
	return tips, nil
}

// GetListing returns HEAD and the refs whose names start with one of prefixes,
// or all refs if there are none. prefixes is sorted, and none starts with another.
func (a *Advertisement) GetListing(prefixes []string) gitproto.Listing {
	if len(prefixes) == 0 {
		prefixes = []string{""}
	}
	head, _ := a.committed.Get(defaultBranchRef)
	return gitproto.Listing{
		Head: gitproto.Ref{Name: defaultBranchRef, ID: cmp.Or(a.provisional[defaultBranchRef], head.ID)},
		Refs: func(yield func(gitproto.Ref) bool) {
			for _, prefix := range prefixes {
				for ref := range a.listRefs(prefix) {
					if !yield(gitproto.Ref(ref)) {
						return
					}
				}
			}
		},
	}
}

func (a *Advertisement) listRefs(prefix string) iter.Seq[objectsync.Ref] {
	if len(a.provisional) == 0 {
		return a.committed.ListPrefix(prefix)
	}
	refs := map[string]objectsync.Ref{}
	for ref := range a.committed.ListPrefix(prefix) {
		refs[ref.Name] = ref
	}
	for name, tip := range a.provisional {
		if strings.HasPrefix(name, prefix) {
			refs[name] = objectsync.Ref{Name: name, ID: tip}
		}
	}
	return slices.Values(slices.SortedFunc(maps.Values(refs), func(left, right objectsync.Ref) int {
		return strings.Compare(left.Name, right.Name)
	}))
}
