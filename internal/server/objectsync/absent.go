package objectsync

import (
	"context"

	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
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
	if err := s.Git.IngestOutbox(ctx); err != nil {
		return nil, err
	}
	var incomplete []AbsentObjects
	err := s.state.ForEachRepository(func(name string) error {
		refs, err := s.Git.ListRefsWithAbsentTips(name)
		if err != nil {
			return err
		}
		absent := AbsentObjects{Repository: name, Refs: refs}
		err = s.LFS.ScanAbsentLFS(ctx, name, func(objects []blobstore.Object) error {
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
