package gitsync

import (
	"bytes"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/testing/objecttest"
)

// Only a copy of b's packs brings the commit that no root reaches, and only the pull brings the one at a.
func TestEmptyReplicaCopiesThePacksOfAFollowerAndPullsTheRest(t *testing.T) {
	cluster := startTestCluster(t)
	copied, _ := cluster.B.CreateCommit(oid.Zero)
	unreachable, _ := cluster.B.CreateCommit(copied)
	pulled, _ := cluster.A.CreateCommit(oid.Zero)
	roots := map[string][]oid.ID{objecttest.Repository: {copied, pulled}}
	require.NoError(t, cluster.C.fetchSnapshotObjects(t.Context(), roots))
	for _, id := range []oid.ID{copied, unreachable, pulled} {
		require.True(t, cluster.C.GetGit().HasObject(id), id)
	}
}

func TestFileDownloadResumesWhereItBroke(t *testing.T) {
	cluster := startTestCluster(t)
	const content = "0123456789"
	ranges := make(chan string, 2)
	network := cluster.B.Network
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
	source := peer.Address{Name: "b", HostPort: cluster.B.Address}
	require.NoError(t, cluster.C.downloadFile(t.Context(), source, "/file", &output))
	require.Equal(t, content, output.String())
	require.Equal(t, []string{"bytes=0-", "bytes=4-"}, []string{<-ranges, <-ranges})
}
