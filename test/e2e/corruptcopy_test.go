package e2e_test

import (
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

// The only copy has a wrong byte that no read has met.
func TestCorruptSoleCopyIsNeitherDurableNorServedInRanges(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	w, replica := startWorkload(t, cluster, "a"), cluster.GetReplica("a")
	commitCorruptFile := func(name string) (client.Object, url.Values) {
		content := strings.Repeat(name, 1000)
		w.alice.CommitFile(name, content)
		w.alice.RunGit("push")
		require.NoError(t, os.WriteFile(w.getObjectPath(cluster, "a", content), []byte("?"+content[1:]), 0o600))
		revision := strings.TrimSpace(w.alice.RunGit("rev-parse", "HEAD"))
		return client.HashObject([]byte(content)), url.Values{"revision": {revision}, "path": {name}}
	}

	intact := client.HashObject([]byte(w.content))
	corrupt, _ := commitCorruptFile("Maps/Pruned.umap")
	durable, err := w.NewClient("alice", "a").SelectDurableObjects(t.Context(), []client.Object{corrupt, intact})
	require.NoError(t, err)
	require.Equal(t, []client.Object{intact}, durable)

	object, _ := commitCorruptFile("Maps/Resumed.umap")
	_, query := commitCorruptFile("Maps/Browsed.umap")
	for _, path := range []string{w.Name + ".git/info/lfs/objects/" + object.OID, "ui/" + w.Name + "/download?" + query.Encode()} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, replica.URL+"/"+path, nil)
		require.NoError(t, err)
		request.SetBasicAuth("bob", cluster.Tokens["bob"])
		request.Header.Set("Range", "bytes=0-9")
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		_, err = io.ReadAll(response.Body)
		require.NoError(t, response.Body.Close())
		require.ErrorIs(t, err, io.ErrUnexpectedEOF, path)
	}
}

func TestSoleVoterWithoutAnyObjectDoesNotAdoptAMountPoint(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	repository, replica := cluster.NewRepository(), cluster.GetReplica("a")
	require.NoError(t, replica.Stop())
	storePath := filepath.Join(replica.DataDirectory, "lfs")
	require.NoError(t, os.Rename(storePath, storePath+".volume"))
	startReplicas(t, cluster, "a")
	waitForLog(t, cluster, "a", "mount its volume")

	const content = "the first asset"
	upload := func() error {
		return repository.NewClient("alice", "a").UploadObject(t.Context(), client.HashObject([]byte(content)), strings.NewReader(content))
	}
	require.ErrorContains(t, upload(), "mount its volume")

	require.NoError(t, replica.Stop())
	require.NoError(t, os.Remove(filepath.Join(replica.DataDirectory, "objectsync", "objectsync.json")))
	cluster.Restart("a")
	require.NoError(t, upload())
}
