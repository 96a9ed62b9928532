package e2e_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

func (f *httpFixture) requireObjectAbsent(object client.Object) {
	f.t.Helper()
	for _, replicaName := range replicaNames {
		f.sendRequest("bob", http.MethodGet, f.getLFSURL(replicaName)+"/objects/"+object.OID, "").expect(f.t, http.StatusNotFound)
	}
}

func TestAnAssetPushedAtOneReplicaIsPulledAtTheOthers(t *testing.T) {
	fixture := newHTTPFixture(t)
	content := generateBytes(2, 12<<20)
	writer := fixture.Clone("alice", "c")
	writer.CommitFile("Props/Statue.uasset", content)
	writer.RunGit("push")
	for _, replicaName := range []string{"a", "b"} {
		clone := fixture.Clone("bob", replicaName)
		require.True(t, clone.ReadFile("Props/Statue.uasset") == content, "has the content")
		clone.RunGit("lfs", "fsck")
	}
}

func TestDownloadsHonorRanges(t *testing.T) {
	fixture := newHTTPFixture(t)
	content := generateBytes(3, 1<<20)
	object := client.HashObject([]byte(content))
	require.NoError(t, fixture.NewClient("alice", "a").UploadObject(t.Context(), object, strings.NewReader(content)))

	for _, replicaName := range replicaNames {
		url := fixture.getLFSURL(replicaName) + "/objects/" + object.OID
		for byteRange, expected := range map[string]string{"10-19": content[10:20], "1000-": content[1000:], "-5": content[len(content)-5:]} {
			reply := fixture.sendRequest("bob", http.MethodGet, url, "", "Range", "bytes="+byteRange).expect(t, http.StatusPartialContent)
			require.True(t, reply.body == expected, "has bytes "+byteRange)
		}
		fixture.sendRequest("bob", http.MethodGet, url, "", "Range", "bytes=9999999-").expect(t, http.StatusRequestedRangeNotSatisfiable)
	}
}

func TestAReplicaThatMissedAnUploadReadsItThroughFromAPeer(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	repository := cluster.NewRepository()
	cluster.GetReplica("c").Kill()
	content := generateBytes(4, 3<<20)
	object := client.HashObject([]byte(content))
	require.NoError(t, repository.NewClient("alice", "a").UploadObject(t.Context(), object, strings.NewReader(content)))
	cluster.Restart("c")

	var downloaded bytes.Buffer
	require.NoError(t, repository.NewClient("bob", "c").DownloadObject(t.Context(), object, &downloaded))
	require.True(t, downloaded.String() == content, "has the content")
}

func TestBadUploadsAreRefusedAndStoreNothing(t *testing.T) {
	fixture := newHTTPFixture(t)
	const content = "the real content"
	object := client.HashObject([]byte(content))
	url := fmt.Sprintf("%s/objects/%s?size=%d", fixture.getLFSURL("b"), object.OID, object.Size)

	fixture.sendRequest("alice", http.MethodPut, url, strings.ToUpper(content)).expect(t, http.StatusUnprocessableEntity, "SHA-256")
	for _, body := range []string{content[1:], content + "!"} {
		fixture.sendRequest("alice", http.MethodPut, url, body).expect(t, http.StatusUnprocessableEntity, "bytes")
		// A reader of unknown length makes the request chunked.
		response := fixture.openRequest("alice", http.MethodPut, url, io.MultiReader(strings.NewReader(body)))
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusUnprocessableEntity, response.StatusCode, "status of a chunked upload")
	}
	fixture.requireObjectAbsent(object)
}

func TestABatchReportsBadObjectsOneByOne(t *testing.T) {
	fixture := newHTTPFixture(t)
	stored, absent := client.HashObject([]byte("harbor 0")), client.HashObject([]byte("absent"))
	objects := []client.Object{stored, absent, {OID: "../../state", Size: 1}, {OID: absent.OID, Size: -1}}
	for operation, expected := range map[client.Operation]string{client.OperationDownload: "action 404 422 422", client.OperationUpload: "none action 422 422"} {
		results, err := fixture.NewClient("alice", "a").RequestBatch(t.Context(), operation, objects)
		require.NoError(t, err)
		outcomes := make([]string, len(results))
		for index, result := range results {
			switch {
			case result.Error != nil:
				outcomes[index] = fmt.Sprint(result.Error.Code)
			case result.Actions[operation].Href != "":
				outcomes[index] = "action"
			default:
				outcomes[index] = "none"
			}
		}
		require.Equal(t, expected, strings.Join(outcomes, " "), string(operation))
	}
}

func TestGitLFSServerConformanceSuite(t *testing.T) {
	t.Parallel()
	const program = "git-lfs-test-server-api"
	testcluster.RequireProgram(t, program, "go install github.com/git-lfs/git-lfs/v3/t/"+program+"@v3.7.1")
	repository := testcluster.GetShared(t).NewRepository()
	output := repository.Clone("alice", "b").Run(program, "--url="+repository.GetURL("b")+"/info/lfs")
	testcluster.RequireContainsAll(t, output, "Running 7 tests", "All tests passed")
}
