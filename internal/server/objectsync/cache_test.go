package objectsync_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/server/objectsync/objectsynctest"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/testing/objecttest"
)

const cacheCapacity = 1 << 20

func storeAtVoters(t *testing.T, cluster *objecttest.Cluster[*objectsynctest.Replica], size int) objecttest.Object {
	object := objecttest.GenerateObject(size)
	require.NoError(t, cluster.A.Upload(object))
	cluster.A.RecordObjects(object)
	return object
}

func TestCacheFetchesOnlyOnDemandAndStaysWithinItsCapacity(t *testing.T) {
	cluster := objectsynctest.StartClusterWithCache(t, cacheCapacity)
	cache := cluster.C
	var objects []objecttest.Object
	for _, size := range []int{400 << 10, 400 << 10, 400 << 10, 3 * cacheCapacity} {
		objects = append(objects, storeAtVoters(t, cluster, size))
	}
	require.NoError(t, cache.CatchUp(t.Context()))
	require.NoError(t, cache.LFS.SweepLFS(t.Context()))
	report, err := cache.Scrubber.CheckObjects(t.Context(), objecttest.Repository, true)
	require.NoError(t, err)
	require.Zero(t, report)
	require.Zero(t, cache.GetStatistics().Cache.StoredBytes)

	for _, index := range []int{0, 1, 0, 2, 3} {
		content, err := cache.Download(objects[index].ID, 0)
		require.NoError(t, err)
		require.True(t, bytes.Equal(objects[index].Content, content))
		objecttest.WaitUntil(t, "the fetch has ended within the capacity", func() bool {
			key := lfsrecord.Key{Repository: objecttest.Repository, ID: objects[index].ID}
			return !cache.LFS.Fetcher.IsRunning(key) && cache.GetStatistics().Cache.StoredBytes <= cacheCapacity
		})
	}
	objecttest.WaitUntil(t, "the least recently used and the oversized object are evicted", func() bool {
		return !cache.HasValidCopy(objects[1]) && !cache.HasValidCopy(objects[3])
	})
	require.True(t, cache.HasValidCopy(objects[0]) && cache.HasValidCopy(objects[2]))
}

func TestUploadThroughACacheIsAcknowledgedOnlyWhenItIsDurableAtTheVoters(t *testing.T) {
	cluster := objectsynctest.StartClusterWithCache(t, cacheCapacity)
	cache, object := cluster.C, objecttest.GenerateObject(1000)
	uploadInBulk := func() error {
		return cache.LFS.UploadBulkLFS(t.Context(), objecttest.Repository, "alice", object.Object, bytes.NewReader(object.Content))
	}
	isUploadNeeded := func() bool {
		isNeeded, err := cache.LFS.ListNeededUploads(t.Context(), objecttest.Repository, []blobstore.Object{object.Object})
		require.NoError(t, err)
		return isNeeded[0]
	}
	cache.IsCutOff.Store(true)
	require.ErrorIs(t, cache.Upload(object), consensus.ErrNoQuorum)
	_, err := cache.LFS.ListNeededUploads(t.Context(), objecttest.Repository, []blobstore.Object{object.Object})
	require.Equal(t, api.CodeNoQuorum, api.GetCode(err))
	cache.IsCutOff.Store(false)
	cluster.B.Store.IsDown.Store(true)
	require.ErrorIs(t, uploadInBulk(), peerset.ErrUnavailable)
	require.True(t, cache.HasValidCopy(object) && isUploadNeeded(), "a cached copy does not replace the upload")

	cluster.B.Store.IsDown.Store(false)
	require.NoError(t, uploadInBulk())
	require.True(t, cluster.A.HasValidCopy(object) && cluster.B.HasValidCopy(object))
	require.False(t, isUploadNeeded())
	oversized := objecttest.GenerateObject(3 * cacheCapacity)
	require.NoError(t, cache.Upload(oversized))
	require.True(t, cluster.A.HasValidCopy(oversized) && cluster.B.HasValidCopy(oversized))
}

func TestUploadThroughACacheCountsTowardTheQuotaUntilTheVotersDeleteIt(t *testing.T) {
	cluster := objectsynctest.StartClusterWithCache(t, cacheCapacity)
	cache, object := cluster.C, objecttest.GenerateObject(2*cacheCapacity)
	isCharged := func() bool {
		objects := []blobstore.Object{{Size: objectsynctest.UploadQuota}}
		return api.GetCode(cache.LFS.CheckUploadQuota(objecttest.Repository, "alice", objects)) == api.CodeTooLarge
	}
	collectGarbage := func(replica *objectsynctest.Replica) error {
		_, err := replica.Collector.CollectGarbage(t.Context(), 0)
		return err
	}
	require.NoError(t, cache.LFS.ChargeUpload(objecttest.Repository, "alice", object.Object, func() error { return cache.Upload(object) }))
	objecttest.WaitUntil(t, "the object is evicted", func() bool { return !cache.HasValidCopy(object) })
	require.NoError(t, collectGarbage(cache))
	require.True(t, isCharged(), "after the eviction")

	require.NoError(t, collectGarbage(cluster.A))
	require.NoError(t, collectGarbage(cache))
	require.True(t, isCharged(), "while b has the object")

	require.NoError(t, collectGarbage(cluster.B))
	require.NoError(t, collectGarbage(cache))
	require.False(t, isCharged(), "after both voters have deleted it")
}

func TestNoVoterWaitsForASilentCacheOrReliesOnItsCopy(t *testing.T) {
	cluster := objectsynctest.StartClusterWithCache(t, cacheCapacity)
	cached := cluster.StoreObject(cluster.C)
	cluster.A.Store.PutGate.Lock()
	cluster.B.Store.PutGate.Lock()
	cluster.A.RecordObjects(cached)
	isNeeded, err := cluster.A.LFS.ListNeededUploads(t.Context(), objecttest.Repository, []blobstore.Object{cached.Object})
	cluster.A.Store.PutGate.Unlock()
	cluster.B.Store.PutGate.Unlock()
	require.NoError(t, err)
	require.True(t, isNeeded[0])
	objecttest.WaitUntil(t, "the voters rescue the cached copy", func() bool { return cluster.CountValidCopies(cached) == 3 })

	cluster.C.IsCutOff.Store(true)
	cluster.A.RecordObjects(objecttest.GenerateObject(10)) // Nobody has it.
	require.NoError(t, cluster.B.CatchUp(t.Context()))
}

func TestRoleMustAgreeWithTheConfiguration(t *testing.T) {
	cluster := objectsynctest.StartClusterWithCache(t, cacheCapacity)
	withRole := func(name string, role consensus.Role) consensus.Status {
		return consensus.Status{Members: []consensus.MemberStatus{{Member: consensus.Member{Name: name, Role: role}}}}
	}
	require.NoError(t, cluster.C.CheckRole(consensus.Status{}))
	require.ErrorContains(t, cluster.C.CheckRole(withRole("c", consensus.RoleReader)), "remove cache_size")
	require.ErrorContains(t, cluster.A.CheckRole(withRole("a", consensus.RoleCache)), "must set cache_size")
}
