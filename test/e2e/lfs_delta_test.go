package e2e_test

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/client"
	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/testing/testcluster"
)

var bulkBytesPattern = regexp.MustCompile(`causal_link_payload_bytes_total\{kind="bulk",member="\w+"\} (\S+)`)

// countBulkBytes returns the bulk bytes that all replicas have sent to each other.
func (f *httpFixture) countBulkBytes() (total int) {
	for _, replica := range f.cluster.Replicas {
		metrics := f.sendRequest("bob", http.MethodGet, replica.URL+"/metrics", "").expect(f.t, http.StatusOK)
		for _, match := range bulkBytesPattern.FindAllStringSubmatch(metrics.body, -1) {
			value, err := strconv.ParseFloat(match[1], 64)
			require.NoError(f.t, err)
			total += int(value)
		}
	}
	return total
}

// findStoredObject returns the file in which a replica stores content, or "".
func (f *httpFixture) findStoredObject(replicaName, content string) (found string) {
	id := client.HashObject([]byte(content)).OID
	// Temporary files come and go during the walk.
	_ = filepath.WalkDir(f.cluster.GetReplica(replicaName).DataDirectory, func(path string, _ os.DirEntry, _ error) error {
		if filepath.Base(path) == id {
			found = path
		}
		return nil
	})
	return found
}

func TestAnEditCrossesLongLinksAsADeltaUnlessAPeersBaseIsBad(t *testing.T) {
	t.Parallel()
	const size = 3 << 20
	cluster := testcluster.Start(t, testcluster.Options{ProxyAllLinks: true, ReaderCount: 1})
	// A replica classifies a link when it connects.
	cluster.UpdateLinks(func(conditions *netem.Conditions) { conditions.Delay, conditions.LossRate = 4*time.Millisecond, 0.01 })
	cluster.Restart("a", "b", "c", "d")
	fixture := seedHTTPFixture(t, cluster)
	alice := fixture.Clone("alice", "a")
	pushEverywhere := func(path, content string) (sentBytes int) {
		bytesBefore := fixture.countBulkBytes()
		alice.CommitFile(path, content)
		alice.RunGit("push")
		for _, replica := range cluster.Replicas {
			testcluster.WaitUntil(t, "replica "+replica.Name+" stores "+path, func() bool {
				stored, _ := os.ReadFile(fixture.findStoredObject(replica.Name, content))
				return string(stored) == content
			})
		}
		return fixture.countBulkBytes() - bytesBefore
	}
	// The decoy is nearer in size to the edit than its base is.
	statue := generateBytes(1, size)
	require.Greater(t, pushEverywhere("Props/Statue.uasset", statue), 3*size)
	pushEverywhere("Props/Decoy.uasset", generateBytes(2, size+1000))
	alice.RunGit("lfs", "lock", "Props/Statue.uasset")
	alice.RunGit("lfs", "lock", "Props/Decoy.uasset")

	statue = generateBytes(3, size/10+1000) + statue[size/10:]
	require.Less(t, pushEverywhere("Props/Statue.uasset", statue), 3*size/5)

	corruptPath := fixture.findStoredObject("b", statue)
	require.NoError(t, os.Remove(corruptPath))
	require.NoError(t, os.WriteFile(corruptPath, []byte(generateBytes(4, len(statue))), 0o600))
	require.NoError(t, os.Remove(fixture.findStoredObject("c", statue)))
	require.NoError(t, os.Remove(fixture.findStoredObject("d", statue)))
	require.Greater(t, pushEverywhere("Props/Statue.uasset", statue+"more"), 3*size)
}
