package push

import (
	"context"
	"maps"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/server/lfssync"
	"causal.example/causal/internal/storage/blobstore"
)

// refuseLostLFS refuses a push that introduces one of recordedPaths' objects, if every copy of it is lost. A record
// only shows that a majority stored the object once. The peers are asked only about objects that the local store lacks.
func (s *Service) refuseLostLFS(ctx context.Context, repository string, recordedPaths map[blobstore.ID]string) error {
	if len(recordedPaths) == 0 {
		return nil
	}
	ids := slices.Collect(maps.Keys(recordedPaths))
	sizes, err := s.Objects.LFS.StatLFS(ctx, repository, ids)
	var refusals []*api.Refusal
	for index, size := range sizes {
		if size == lfssync.LostSize {
			refusals = append(refusals, explain.RefuseLostLFSObject(recordedPaths[ids[index]], ids[index].String()))
		}
	}
	if err != nil || len(refusals) == 0 {
		return err
	}
	slices.SortFunc(refusals, func(left, right *api.Refusal) int { return strings.Compare(left.Path, right.Path) })
	return explain.CombineFiles(refusals, "Nothing was changed.")
}
