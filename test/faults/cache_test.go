package faults_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/client"
	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/testing/testcluster"
	"causal.example/causal/internal/timing"
)

const cacheSize = 1 << 20

// evictCache uploads unreferenced objects through the cache replica until ctx ends. Each takes half of its capacity.
// It returns the number that were acknowledged.
func (in *injector) evictCache(ctx context.Context) (uploadCount int) {
	uploader := in.cluster.NewClient(devcluster.AdminName, readerName, devcluster.RepositoryName)
	content := make([]byte, cacheSize/2)
	for index := uint64(0); timing.Sleep(ctx, 100*time.Millisecond); index++ {
		binary.LittleEndian.PutUint64(content, index)
		// An upload fails during some faults. The transport may still read its body then.
		if uploader.UploadObject(ctx, client.HashObject(content), bytes.NewReader(bytes.Clone(content))) == nil {
			uploadCount++
		}
	}
	return uploadCount
}

// The fourth replica is a cache that keeps an object for a fraction of a second, while the voters lose their disks.
// At the end all disks are lost, and the audit runs on a restore that is still copying.
func TestCacheEvictionAndLostDisks(t *testing.T) {
	t.Parallel()
	injectFaults := injectAll([]func(*injector){
		(*injector).killAll, (*injector).isolateLeader, (*injector).restartWhileCutOff, (*injector).wipeDisk,
		(*injector).wipeDiskDuringPartition, (*injector).restoreOldDiskDuringPartition,
	})
	options := newOptions(t, false)
	options.BackupDirectory = filepath.Join(t.TempDir(), "backup")
	report := runFaultsOn(t, testcluster.Options{CacheCount: 1, CacheSize: cacheSize}, options, func(in *injector) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		uploadCounts := make(chan int, 1)
		go func() { uploadCounts <- in.evictCache(ctx) }()
		injectFaults(in)
		testcluster.WaitUntil(t, "the cache has evicted its whole capacity since its last start", func() bool {
			return in.cluster.ReadMetric(readerName, "causal_lfs_cache_evicted_bytes_total") > cacheSize
		})
		cancel()
		require.Greater(t, <-uploadCounts, 2)
	})
	requireOutcomes(t, report, "push accepted", "submit accepted", "download accepted", "collect accepted")
}
