package lfslocal

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/objectnotes"
	"causal.example/causal/internal/storage/blobstore"
)

// CheckLFSDirectory refuses those of objects that have no record, while this replica is the only voter and its LFS
// directory may be a mount point without its volume. The mount would hide their only durable copy. A recorded object
// passes, since that is how the directory is refilled.
func (s *Store) CheckLFSDirectory(ctx context.Context, repository string, objects ...blobstore.Object) error {
	if s.blobs.GetLocation() != blobstore.DirectoryLocation {
		return nil
	}
	isReplaced := s.IsFillingStore(ctx) && s.notes.Get().ReplacedStoreID != s.stores.GetStoreID(s.name)
	if !isReplaced && !s.directories.IsDetached() || len(s.peers.GetCluster().ListVotingPeers()) > 0 {
		return nil
	}
	if recorded, err := s.records.ReadLFSRecords(repository, objects); err != nil || slices.Equal(recorded, objects) {
		return err
	}
	if !isReplaced {
		return api.Refusef(api.CodeUnavailable, "An object directory of replica %s was unmounted or replaced: mount it and restart the replica.", s.name)
	}
	return api.Refusef(api.CodeUnavailable, "The lfs directory of replica %s is not its previous store, and takes no new object until it has the earlier "+
		"ones: mount its volume and restart it, or upload only those with \"git lfs push --all origin origin/BRANCH\" in a clone of all history. "+
		"If they are gone, stop it, delete objectsync/%s in its data directory and start it.",
		s.name, objectnotes.FileName)
}

// RefuseUnprovenDirectory returns an error if this replica is the only voter, and its LFS directory has replaced another store
// while no object has a record. Nothing is missing from such a directory, so filling it cannot tell it from a mount point.
func (s *Store) RefuseUnprovenDirectory(ctx context.Context) error {
	isReplaced := s.IsFillingStore(ctx) && s.notes.Get().ReplacedStoreID != s.stores.GetStoreID(s.name)
	if !isReplaced || s.blobs.GetLocation() != blobstore.DirectoryLocation || len(s.peers.GetCluster().ListVotingPeers()) > 0 {
		return nil
	}
	if hasRecord, err := s.records.HasAnyLFSRecord(); hasRecord || err != nil {
		return err
	}
	return fmt.Errorf("the lfs directory is not this replica's previous store: mount its volume and restart the replica, "+
		"or to keep this directory, stop the replica, delete %s and start it", s.notes.Path)
}

// mountGuard applies CheckLFSDirectory to each write, whether it comes from a client or from a read replica.
type mountGuard struct {
	blobstore.Store
	local *Store
}

func (g mountGuard) Put(ctx context.Context, namespace string, spool *blobstore.Spool, body io.Reader) error {
	if namespace != usersNamespace {
		if err := g.local.CheckLFSDirectory(ctx, namespace, spool.GetObject()); err != nil {
			return err
		}
	}
	return g.Store.Put(ctx, namespace, spool, body)
}

func (g mountGuard) PutGroup(ctx context.Context, namespace string, contents [][]byte) error {
	// A group has only objects without a record, so one decides for all.
	if len(contents) > 0 {
		first := blobstore.Object{ID: sha256.Sum256(contents[0]), Size: int64(len(contents[0]))}
		if err := g.local.CheckLFSDirectory(ctx, namespace, first); err != nil {
			return err
		}
	}
	return g.Store.PutGroup(ctx, namespace, contents)
}
