package objectsync

import (
	"context"
	"slices"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// AbsentObjects is what the state of one repository names and this replica lacks.
type AbsentObjects struct {
	Repository string
	// Refs have an absent tip. Retired tips are below RetiredPrefix.
	Refs []gitstore.Ref
	LFS  []blobstore.ID
}

// ListAbsentObjects returns an element for each repository that lacks objects. It asks no peer, and needs no Start.
func (s *Service) ListAbsentObjects(ctx context.Context) ([]AbsentObjects, error) {
	if err := s.ingestOutbox(ctx); err != nil {
		return nil, err
	}
	var incomplete []AbsentObjects
	err := s.forEachRepository(func(name string) error {
		refs, err := s.ListRefsWithAbsentTips(name)
		if err != nil {
			return err
		}
		absent := AbsentObjects{Repository: name, Refs: refs}
		err = s.scanAbsentLFS(ctx, name, func(objects []blobstore.Object) error {
			for _, object := range objects {
				absent.LFS = append(absent.LFS, object.ID)
			}
			return nil
		})
		if len(absent.Refs)+len(absent.LFS) > 0 {
			incomplete = append(incomplete, absent)
		}
		return err
	})
	return incomplete, err
}

// ListRefsWithAbsentTips returns the refs of a repository, retired ones too, whose tip the local store lacks.
func (s *Service) ListRefsWithAbsentTips(name string) (refs []gitstore.Ref, err error) {
	repository, err := s.GetRepository(name)
	if err != nil {
		return nil, err
	}
	addIfAbsent := func(refName string, tip oid.ID) {
		if !repository.HasObject(tip) {
			refs = append(refs, gitstore.Ref{Name: refName, ID: tip})
		}
	}
	err = s.config.State.Read(func(view *state.View) error {
		for ref := range state.RepositoryKeys(name).Refs("").Scan(view) {
			addIfAbsent(ref.Name, ref.Tip)
		}
		for _, ref := range ListRetiredRefs(view, name) {
			addIfAbsent(ref.Name, ref.ID)
		}
		return nil
	})
	return refs, err
}

// StoreLostObjects commits incoming if it has a tip that the state names and no peer has supplied. A push stores
// only commits that were not accepted before, so a clone could not otherwise put that tip back.
func (s *Service) StoreLostObjects(name string, incoming *gitstore.Incoming) error {
	repository, err := s.openGitRepository(name)
	if err != nil {
		return err
	}
	lost := repository.lostRoots.Load()
	if lost == nil || !slices.ContainsFunc(repository.listAbsent(*lost), incoming.HasObject) {
		return nil
	}
	if err := incoming.Commit(); err != nil {
		return err
	}
	return repository.Flush()
}
