package importer_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

func TestGroupUploadStopsAtItsFirstInvalidObject(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	repository := cluster.NewRepository()
	alice, config := repository.NewClient("alice", "a"), cluster.NewClientConfig("a", repository.Name, "alice")
	first, empty, last := client.HashObject([]byte("one\n")), client.HashObject(nil), client.HashObject([]byte("last"))

	err := alice.SendGroup(t.Context(), []client.Object{first, empty, client.HashObject([]byte("right")), last},
		[][]byte{[]byte("one\n"), nil, []byte("wrong"), []byte("last")})
	require.Equal(t, api.CodeInvalid, api.GetCode(err), "%v", err)
	require.NoError(t, alice.DownloadObject(t.Context(), first, io.Discard))

	for _, body := range []string{
		last.OID, last.OID + " 4\nla", last.OID + " -4\nlast", last.OID + "\nlast", "last 4\nlast", strings.Repeat("x", 5000) + "\n",
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, alice.GetGitURL()+"/info/lfs/objects/group", strings.NewReader(body))
		require.NoError(t, err)
		request.SetBasicAuth(config.User, config.Token)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusUnprocessableEntity, response.StatusCode, "body %.80q", body)
	}
	require.Equal(t, api.CodeNotFound, api.GetCode(alice.DownloadObject(t.Context(), last, io.Discard)))
}
