package objectsync

import (
	"bytes"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/peer"
)

// Only a copy of b's packs brings the commit that no root reaches, and only the pull brings the one at a.
func TestEmptyReplicaCopiesThePacksOfAFollowerAndPullsTheRest(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	copied, _ := cluster.b.createCommit(oid.Zero)
	unreachable, _ := cluster.b.createCommit(copied)
	pulled, _ := cluster.a.createCommit(oid.Zero)
	roots := map[string][]oid.ID{testRepository: {copied, pulled}}
	require.NoError(t, cluster.c.fetchSnapshotObjects(t.Context(), roots))
	for _, id := range []oid.ID{copied, unreachable, pulled} {
		require.True(t, cluster.c.getGit().HasObject(id), id)
	}
}

func TestFileDownloadResumesWhereItBroke(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	const content = "0123456789"
	ranges := make(chan string, 2)
	network := cluster.b.config.Network
	network.Handle("GET /file", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ranges <- request.Header.Get("Range")
		if len(ranges) > 1 {
			http.ServeContent(writer, request, "", time.Time{}, strings.NewReader(content))
			return
		}
		writer.Header().Set("Content-Length", "10")
		_, _ = writer.Write([]byte(content[:4]))
	}))
	var output bytes.Buffer
	source := peer.Address{Name: "b", HostPort: cluster.b.address}
	require.NoError(t, cluster.c.downloadFile(t.Context(), source, "/file", &output))
	require.Equal(t, content, output.String())
	require.Equal(t, []string{"bytes=0-", "bytes=4-"}, []string{<-ranges, <-ranges})
}
