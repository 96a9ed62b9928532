package objectsync

import (
	"context"
	"slices"

	"causal.example/causal/internal/storage/blobstore"
)

// SelectDurableLFS returns those of objects that an accepted commit references, and that enough stores have now.
// A record alone does not prove that. An object that is left out may still be on a replica that did not answer.
func (s *Service) SelectDurableLFS(ctx context.Context, repository string, objects []blobstore.Object) ([]blobstore.Object, error) {
	records, err := s.readLFSRecords(repository, objects)
	if err != nil {
		return nil, err
	}
	current := s.getCluster()
	isDurable := func(copies []lfsCopy) bool { return s.isDurable(current, copies) }
	var durable []blobstore.Object
	recorded := selectByIndex(objects, func(index int) bool { return records[index] == objects[index] })
	for batch := range slices.Chunk(recorded, lfsBatchSize) {
		search, err := s.locateLFS(ctx, findLFSRequest{Repository: repository, Objects: batch}, isDurable)
		if err != nil {
			return nil, err
		}
		durable = append(durable, selectByIndex(batch, func(index int) bool {
			return isDurable(slices.DeleteFunc(search.copies[index], func(stored lfsCopy) bool { return stored.size != batch[index].Size }))
		})...)
	}
	return durable, nil
}
