package transfer_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"causal.example/causal/client"
	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/testing/testcluster"
)

var payloadBytesPattern = regexp.MustCompile(`(?m)^causal_link_payload_bytes_total\{.*\} (\S+)$`)

// countPeerBytes returns the payload bytes of all kinds that the replicas have sent to each other.
func countPeerBytes(b *testing.B, cluster *testcluster.Cluster) (total float64) {
	for _, replica := range cluster.Replicas {
		request, err := http.NewRequestWithContext(b.Context(), http.MethodGet, replica.URL+"/metrics", nil)
		require.NoError(b, err)
		request.SetBasicAuth(devcluster.AdminName, cluster.Tokens[devcluster.AdminName])
		response, err := http.DefaultClient.Do(request)
		require.NoError(b, err)
		text, err := io.ReadAll(response.Body)
		require.NoError(b, errors.Join(err, response.Body.Close()))
		for _, match := range payloadBytesPattern.FindAllSubmatch(text, -1) {
			value, err := strconv.ParseFloat(string(match[1]), 64)
			require.NoError(b, err)
			total += value
		}
	}
	return total
}

// storedVersions is a cluster whose three replicas have every version of some files.
type storedVersions struct {
	cluster    *testcluster.Cluster
	repository *testcluster.Repository
	// current has the objects of the trunk's tip.
	current []client.Object
}

func (s storedVersions) getPath(replicaName string, object client.Object) string {
	return filepath.Join(s.cluster.GetReplica(replicaName).DataDirectory, "lfs", "objects", s.repository.Name, object.OID[:2], object.OID)
}

func (s storedVersions) waitUntilStored(replicaName string, objects []client.Object) {
	for _, object := range objects {
		for _, err := os.Stat(s.getPath(replicaName, object)); err != nil; _, err = os.Stat(s.getPath(replicaName, object)) {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// pushVersions pushes incompressible files, and then gives each link a round trip of 80 ms and bytesPerSecond.
func pushVersions(b *testing.B, fileCount, fileSize, versionCount int, bytesPerSecond int64) storedVersions {
	cluster := testcluster.Start(b, testcluster.Options{ProxyAllLinks: true})
	stored := storedVersions{cluster: cluster, repository: cluster.NewRepository()}
	clone := stored.repository.Clone("alice", "a")
	clone.WriteFile(".gitattributes", "*.dat filter=lfs -text -lockable\n")
	content := make([]byte, fileSize)
	var all []client.Object
	for range versionCount {
		for index := range fileCount {
			_, _ = rand.Read(content)
			clone.WriteFile(fmt.Sprintf("%d.dat", index), string(content))
			all = append(all, client.HashObject(content))
		}
		clone.RunGit("add", "--all")
		clone.RunGit("commit", "--message", "Replace all files")
	}
	clone.RunGit("push", "origin", "HEAD:refs/heads/main")
	for _, replica := range cluster.Replicas {
		stored.waitUntilStored(replica.Name, all)
	}
	stored.current = all[len(all)-fileCount:]
	cluster.UpdateLinks(func(conditions *netem.Conditions) {
		conditions.Delay, conditions.BytesPerSecond = 40*time.Millisecond, bytesPerSecond
	})
	return stored
}

// BenchmarkAbsentObject has 100 clients download an object that their replica lacks, over links of 1 Gbit/s.
func BenchmarkAbsentObject(b *testing.B) {
	const readerCount = 100
	for _, megabyteCount := range []int{1, 24} {
		b.Run(fmt.Sprintf("%dMB", megabyteCount), func(b *testing.B) {
			stored := pushVersions(b, 1, megabyteCount*1_000_000, 1, 125_000_000)
			stored.cluster.Restart("a", "b", "c") // A replica classifies a link when it connects.
			object, reader := stored.current[0], stored.repository.NewClient("bob", "c")
			bytesBefore := countPeerBytes(b, stored.cluster)
			for b.Loop() {
				require.NoError(b, os.Remove(stored.getPath("c", object)))
				var downloads errgroup.Group
				for range readerCount {
					downloads.Go(func() error { return reader.DownloadObject(b.Context(), object, io.Discard) })
				}
				require.NoError(b, downloads.Wait())
				stored.waitUntilStored("c", stored.current)
			}
			b.ReportMetric((countPeerBytes(b, stored.cluster)-bytesBefore)/float64(int64(b.N)*object.Size), "link-bytes/byte")
		})
	}
}

// BenchmarkRebuild times an empty replica from its start until it has the trunk's files, which are a third of the
// history, over links of 100 Mbit/s. Their share of the link counts from the first fetch on.
func BenchmarkRebuild(b *testing.B) {
	const fileCount, fileSize, bytesPerSecond = 64, 4 << 20, 12_500_000
	stored := pushVersions(b, fileCount, fileSize, 3, bytesPerSecond)
	replica := stored.cluster.GetReplica("c")
	var copyDuration time.Duration
	for b.Loop() {
		b.StopTimer()
		require.NoError(b, replica.Wipe())
		b.StartTimer()
		require.NoError(b, replica.Start())
		testcluster.WaitUntil(b, "the first fetch has begun", func() bool {
			spools, _ := os.ReadDir(filepath.Join(replica.DataDirectory, "lfs", "incoming"))
			return len(spools) > 1 // One may be a probe of the store.
		})
		startTime := time.Now()
		stored.waitUntilStored("c", stored.current)
		copyDuration += time.Since(startTime)
	}
	b.ReportMetric(100*float64(b.N)*fileCount*fileSize/bytesPerSecond/copyDuration.Seconds(), "%-of-link")
}
