package artist_test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSyncFetchesByIDOnlyIfItsFetchByRefFails(t *testing.T) {
	s := startSingleReplicaStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.join("bob", "a")
	var refusesRefs atomic.Bool
	var fetchByIDCount atomic.Int64
	s.routeThroughProxy(alice, func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/git-upload-pack") {
			body, _ := io.ReadAll(request.Body)
			request.Body = io.NopCloser(bytes.NewReader(body))
			if !bytes.Contains(body, []byte("want-ref ")) {
				fetchByIDCount.Add(1)
			} else if refusesRefs.Load() {
				writer.WriteHeader(http.StatusUnprocessableEntity)
				return
			}
		}
		replica.ServeHTTP(writer, request)
	})

	for expectedCount, content := range []string{"harbor v1", "harbor v2"} {
		bob.edit(harbor, content)
		alice.runCausal("lock", "--sync", harbor)
		alice.expectFile(harbor, content)
		require.EqualValues(t, expectedCount, fetchByIDCount.Load())
		require.Equal(t, bob.RunGit("rev-parse", "HEAD"), alice.RunGit("rev-parse", "origin/main"))
		alice.runCausal("unlock", harbor)
		refusesRefs.Store(true)
	}
	alice.RunGit("fsck")
}
