package lfslocal

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"causal.example/causal/internal/storage/blobstore"
)

// usersNamespace has one small object per cluster that has used a store. No
// repository's name contains "@".
const usersNamespace = "store@clusters"

// ErrSharedStore reports the marker of another cluster.
var ErrSharedStore = errors.New("another cluster has used this LFS store")

func buildUserMarker(clusterID uint64) (blobstore.Object, []byte) {
	content := fmt.Appendf(nil, "This store is used by cluster %016x.\n", clusterID)
	return blobstore.Object{ID: sha256.Sum256(content), Size: int64(len(content))}, content
}

// MarkStoreUsed stores this cluster's marker, again if an operator has deleted it.
func (s *Store) MarkStoreUsed(ctx context.Context) error {
	if s.peers.GetStatus().ClusterID == 0 {
		return nil
	}
	marker, content := buildUserMarker(s.peers.GetStatus().ClusterID)
	if _, err := s.blobs.Stat(ctx, usersNamespace, marker.ID); !errors.Is(err, blobstore.ErrNotFound) {
		return err
	}
	return blobstore.PutObject(ctx, s.blobs, usersNamespace, marker, bytes.NewReader(content))
}

// CheckStoreIsExclusive fails if another cluster, such as a trial restore, has
// used the local store. Its objects would look unreferenced here.
func (s *Store) CheckStoreIsExclusive(ctx context.Context) error {
	status := s.peers.GetStatus()
	clusterIDs := []uint64{status.ClusterID}
	// A replaced cluster may still use a bucket, but not this replica's own directory.
	if s.blobs.GetLocation() == blobstore.DirectoryLocation {
		clusterIDs = append(clusterIDs, status.ReplacedClusterIDs...)
	}
	ownMarkerIDs := map[blobstore.ID]bool{}
	for _, clusterID := range clusterIDs {
		marker, _ := buildUserMarker(clusterID)
		ownMarkerIDs[marker.ID] = true
	}
	for info, err := range s.blobs.List(ctx, usersNamespace) {
		if err != nil {
			return err
		}
		if !ownMarkerIDs[info.ID] {
			return fmt.Errorf("%w, so none of its objects is collected or purged; "+
				"once that cluster is gone for good, delete objects/%s/%.2s/%[3]s from the store", ErrSharedStore, usersNamespace, info.ID.String())
		}
	}
	return nil
}
