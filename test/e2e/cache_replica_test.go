package e2e_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"causal.example/causal/client"
	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/testing/testcluster"
)

func TestCacheReplicaServesManyReadersWithOneFetch(t *testing.T) {
	t.Parallel()
	const size, readerCount = 3 << 20, 100
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1, CacheCount: 1, CacheSize: 4 << 20, ProxyAllLinks: true})
	fixture := seedHTTPFixture(t, cluster)
	alice := fixture.Clone("alice", "b")
	statue, tower := generateBytes(1, size), generateBytes(2, size)
	for _, file := range [][2]string{{"Props/Statue.uasset", statue}, {"Props/Tower.uasset", tower}} {
		alice.CommitFile(file[0], file[1])
		alice.RunGit("push")
	}
	require.NotEmpty(t, fixture.findStoredObject("a", statue))
	testcluster.WaitUntil(t, "the cache has evicted the older object", func() bool { return fixture.findStoredObject("b", statue) == "" })

	cluster.UpdateLinks(func(conditions *netem.Conditions) { conditions.Delay = 30 * time.Millisecond })
	bytesBefore, object, reader := fixture.countBulkBytes(), client.HashObject([]byte(statue)), fixture.NewClient("bob", "b")
	var downloads errgroup.Group
	for range readerCount {
		downloads.Go(func() error { return reader.DownloadObject(t.Context(), object, io.Discard) })
	}
	require.NoError(t, downloads.Wait())
	require.Less(t, fixture.countBulkBytes()-bytesBefore, size*105/100)

	cluster.UpdateLinks(func(conditions *netem.Conditions) { conditions.Delay = 0 })
	require.Equal(t, tower, fixture.Clone("bob", "b").ReadFile("Props/Tower.uasset"))
	admin := newAdminShell(t, cluster, "a")
	admin.Run("causald", "verify")
	require.Zero(t, cluster.ReadMetric("a", "causal_last_backup_timestamp_seconds"))
	startTime := time.Now().Unix()
	admin.Run("causald", "backup", t.TempDir())
	require.GreaterOrEqual(t, cluster.ReadMetric("a", "causal_last_backup_timestamp_seconds"), float64(startTime))
	require.Regexp(t, `b +\S+ +cache`, admin.Run("causald", "member", "list"))
	admin.Run("causald", "member", "add", cluster.GetConfigDirectory(), "farm="+testcluster.ReservePorts(t).GetPeerAddress(0), "--cache-size", "2GiB")
	added, err := config.Load(filepath.Join(cluster.GetConfigDirectory(), "farm", "causald.toml"))
	require.NoError(t, err)
	require.Equal(t, config.ByteSize(2<<30), added.CacheSize)

	cache := cluster.GetReplica("b")
	require.NoError(t, cache.Stop())
	admin.RunExpectingFailure("is a cache replica", "causald", "recover", "--config", cache.ConfigPath)
	// The member table decides the role, whatever the configuration says.
	configText, err := os.ReadFile(cache.ConfigPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(cache.ConfigPath, bytes.Replace(configText, []byte("\ncache_size"), []byte("\n# cache_size"), 1), 0o600))
	admin.RunExpectingFailure("is a cache replica", "causald", "recover", "--config", cache.ConfigPath)
	admin.RunExpectingFailure("must set cache_size", "causald", "serve", "--config", cache.ConfigPath)
}
