// Package objectsynctest starts clusters of objectsync.Service for tests.
package objectsynctest

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/objectsync"
	"causal.example/causal/internal/storage/blobcache"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/testing/objecttest"
)

// UploadQuota is the upload quota of every replica, in bytes.
const UploadQuota = 64 << 20

// Replica is a replica with all components of object replication.
type Replica struct {
	*objecttest.Replica
	*objectsync.Service
}

// StartCluster makes t parallel, and starts three replicas as objecttest.NewCluster does.
func StartCluster(t *testing.T, storeNames string) *objecttest.Cluster[*Replica] {
	return startCluster(t, storeNames, 0)
}

// StartClusterWithCache is StartCluster with the voters a and b, and c as a cache replica of capacity bytes.
func StartClusterWithCache(t *testing.T, capacity int64) *objecttest.Cluster[*Replica] {
	return startCluster(t, "xyz", capacity)
}

func startCluster(t *testing.T, storeNames string, cacheCapacity int64) *objecttest.Cluster[*Replica] {
	t.Parallel()
	cluster := objecttest.NewCluster(t, storeNames, func(replica *objecttest.Replica) *Replica {
		var store blobstore.Store = replica.Store
		if cacheCapacity > 0 && replica.Name == "c" {
			cache, err := blobcache.Open(t.Context(), replica.Store.Directory, "cache-c", cacheCapacity)
			require.NoError(t, err)
			store, replica.Role = cache, consensus.RoleCache
		}
		service, err := objectsync.New(objectsync.Config{
			Name: replica.Name, Directory: replica.Directory, State: replica.State, Git: replica.GitStore, LFS: store,
			Network: replica.Network, Logger: replica.Logger, ScrubPeriod: time.Hour, UploadQuota: UploadQuota,
		})
		require.NoError(t, err)
		return &Replica{Replica: replica, Service: service}
	})
	for _, replica := range cluster.Replicas {
		// A refresh ignores a peer that fails, as one can on a busy machine.
		objecttest.WaitUntil(t, "replica "+replica.Name+" knows every store", func() bool {
			require.NoError(t, replica.LFS.RefreshStoreIDs(t.Context()))
			return replica.LFS.GetStoreID("a") != "" && replica.LFS.GetStoreID("b") != "" && replica.LFS.GetStoreID("c") != ""
		})
	}
	return cluster
}

// StartJobs implements objecttest.Node.
func (r *Replica) StartJobs() {
	r.Start(r.Replica)
	r.Cluster.T.Cleanup(func() { require.NoError(r.Cluster.T, r.Close()) })
}

// GetServedTip returns the tip of the ref called name that a fetch gets.
func (r *Replica) GetServedTip(name string) oid.ID {
	r.Cluster.T.Helper()
	list, err := r.Git.ListServableRefs(r.Cluster.T.Context(), objecttest.Repository)
	require.NoError(r.Cluster.T, err)
	ref, _ := list.Get(name)
	return ref.ID
}

// Upload uploads object through r.
func (r *Replica) Upload(object objecttest.Object) error {
	return r.LFS.UploadLFS(r.Cluster.T.Context(), objecttest.Repository, "", object.Object, bytes.NewReader(object.Content))
}

// Confirm returns those of objects that a push at r finds missing.
func (r *Replica) Confirm(objects ...blobstore.Object) ([]blobstore.Object, error) {
	gcEpoch, err := r.LFS.ReadGCEpoch(objecttest.Repository)
	require.NoError(r.Cluster.T, err)
	return r.LFS.ConfirmLFS(r.Cluster.T.Context(), objecttest.Repository, gcEpoch, objects)
}

// Download returns the bytes of an object from offset on.
func (r *Replica) Download(id blobstore.ID, offset int64) ([]byte, error) {
	content, _, err := r.LFS.OpenLFS(r.Cluster.T.Context(), objecttest.Repository, id)
	if err != nil {
		return nil, err
	}
	defer content.Close()
	if _, err := content.Seek(offset, io.SeekStart); err != nil {
		return nil, err
	}
	return io.ReadAll(content)
}
