package e2e_test

import (
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/blobstore/s3test"
	"causal.example/causal/internal/testing/testcluster"
)

const leakedPath = "Props/Leaked.uasset"

// pushLeak adds leakedPath to main, and returns the clone and the object.
func (f *httpFixture) pushLeak(content string) (*testcluster.Shell, client.Object) {
	alice := f.Clone("alice", "a")
	alice.CommitFile(leakedPath, content)
	alice.RunGit("push")
	return alice, client.HashObject([]byte(content))
}

// deleteLeak leaves the leaked version at the tag v1 only.
func (f *httpFixture) deleteLeak(alice *testcluster.Shell) {
	alice.RunGit("tag", "v1")
	_, err := f.NewClient("alice", "a").Lock(f.t.Context(), api.LockRequest{Branch: "main", BaseRevision: alice.GetRevision("HEAD"), Paths: []string{leakedPath}})
	require.NoError(f.t, err)
	alice.RunGit("revert", "--no-edit", "HEAD")
	alice.RunGit("push", "origin", "main", "v1")
}

func (f *httpFixture) requirePurged(replicaName, content string) {
	f.t.Helper()
	objectURL := f.getLFSURL(replicaName) + "/objects/" + client.HashObject([]byte(content)).OID
	f.sendRequest("bob", http.MethodGet, objectURL, "").expect(f.t, http.StatusGone, "by admin", "under embargo")
	f.sendRequest("bob", http.MethodPut, objectURL, content).expect(f.t, http.StatusGone)
	testcluster.WaitUntil(f.t, "replica "+replicaName+" has deleted its copies", func() bool { return f.findStoredObject(replicaName, content) == "" })
}

func TestPurgeDeletesEveryCopyAndOutlastsARestore(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{CacheCount: 1, CacheSize: 4 << 20})
	fixture, content := seedHTTPFixture(t, cluster), generateBytes(1, 5000)
	alice, object := fixture.pushLeak(content)
	admin, directory := newAdminShell(t, cluster, "a"), t.TempDir()
	purge := []string{"purge", fixture.Name, "sha256:" + strings.ToUpper(object.OID), "--reason", "under embargo"}
	require.Regexp(t, `trunk +refs/heads/main +`+leakedPath, admin.RunExpectingFailure("nothing was purged", "causald", purge...))
	fixture.deleteLeak(alice)
	require.Regexp(t, `tip +refs/tags/v1 +`+leakedPath, admin.Run("causald", append(purge, "--dry-run")...))
	lines := strings.Fields(admin.Run("causald", "backup", directory))
	for _, name := range []string{"a", "b", "c", "d"} {
		fixture.sendRequest("bob", http.MethodGet, fixture.getLFSURL(name)+"/objects/"+object.OID, "").expect(t, http.StatusOK)
		testcluster.WaitUntil(t, "replica "+name+" has a copy", func() bool { return fixture.findStoredObject(name, content) != "" })
	}
	cluster.GetReplica("c").Kill()
	cluster.WaitForReplicas("a", "b")
	for _, suffix := range []string{"@corrupt", "@trash-c"} {
		admin.WriteFile(filepath.Join(cluster.GetReplica("c").DataDirectory, "lfs", "objects", fixture.Name+suffix, object.OID[:2], object.OID), content)
	}

	require.Contains(t, admin.Run("causald", purge...), "replica c may still have its copies")

	for _, name := range []string{"a", "b", "d"} {
		require.Empty(t, fixture.findStoredObject(name, content), "copy at replica %s", name)
		fixture.requirePurged(name, content)
	}
	cluster.Restart("c")
	fixture.requirePurged("c", content)
	query := url.Values{"revision": {alice.GetRevision("v1")}, "path": {leakedPath}}
	fixture.sendRequest("bob", http.MethodGet, cluster.GetReplica("b").URL+"/ui/"+fixture.Name+"/download?"+query.Encode(), "").expect(t, http.StatusGone, "purged")
	fixture.sendRequest("bob", http.MethodGet, fixture.getAPIURL("b")+"/audit", "").expect(t, http.StatusOK, `"purge"`, object.OID, "under embargo")
	alice.RunExpectingFailure("under embargo", "git", "lfs", "push", "--object-id", "origin", object.OID)
	bob := fixture.Clone("bob", "b")
	bob.RunExpectingFailure("under embargo", "git", "checkout", "v1")
	bob.RunGit("-c", "lfs.skipdownloaderrors=true", "checkout", "--force", "v1")
	require.Contains(t, bob.ReadFile(leakedPath), object.OID)
	require.NotContains(t, admin.Run("causald", purge...), "may still have")
	admin.Run("causald", "verify")

	backupPath := filepath.Join(directory, "lfs", "objects", fixture.Name, object.OID[:2], object.OID)
	require.FileExists(t, backupPath)
	admin.Run("causald", "backup", directory)
	_, err := os.Stat(backupPath)
	require.ErrorIs(t, err, os.ErrNotExist)
	arguments := []string{directory, "--keep-tokens", "--snapshot", lines[len(lines)-1]}
	for _, name := range []string{"a", "b", "c"} {
		arguments = append(arguments, name+"="+cluster.GetReplica(name).PeerAddress)
	}
	restoreCluster(t, cluster, arguments...)
	fixture.requirePurged("b", content)
	admin.Run("causald", "verify")
}

func TestPurgeDeletesFromABucket(t *testing.T) {
	t.Parallel()
	bucket := s3test.Start(t).NewConfig("purge")
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1, EditConfig: func(settings *config.Config) { settings.S3 = &bucket }})
	fixture, admin := seedHTTPFixture(t, cluster), newAdminShell(t, cluster, "a")
	alice, object := fixture.pushLeak("leaked")
	fixture.deleteLeak(alice)
	store, err := blobstore.OpenS3(bucket, t.TempDir())
	require.NoError(t, err)
	id, err := blobstore.ParseID(object.OID)
	require.NoError(t, err)
	_, err = store.Stat(t.Context(), fixture.Name, id)
	require.NoError(t, err)

	admin.Run("causald", "purge", fixture.Name, object.OID, "--reason", "under embargo")

	_, err = store.Stat(t.Context(), fixture.Name, id)
	require.ErrorIs(t, err, blobstore.ErrNotFound)
	fixture.requirePurged("a", "leaked")
}

func TestAProvisionalPushOfAPurgedObjectDiverges(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ProxyAllLinks: true})
	repository := cluster.NewRepository()
	repository.Seed(map[string]string{".gitattributes": "*.log filter=lfs -lockable\n"})
	fixture, carol := &httpFixture{Repository: repository, t: t, cluster: cluster}, repository.Clone("carol", "c")
	cluster.Partition("c")
	cluster.WaitForQuorumLoss("c")
	carol.CommitFile("build.log", "leaked")
	require.Contains(t, carol.Run("git", "push"), api.ProvisionalPrefix)
	cluster.WaitForReplicas("a", "b")
	object := client.HashObject([]byte("leaked"))
	require.NoError(t, repository.NewClient("alice", "a").UploadObject(t.Context(), object, strings.NewReader("leaked")))
	admin := newAdminShell(t, cluster, "a")
	admin.Run("causald", "purge", repository.Name, object.OID, "--reason", "under embargo")

	cluster.Heal()

	testcluster.WaitUntil(t, "the push has diverged", func() bool {
		return strings.Contains(fixture.sendRequest("carol", http.MethodGet, fixture.getAPIURL("a")+"/diverged", "").body, "A purged version of build.log")
	})
	for _, name := range replicaNames {
		fixture.requirePurged(name, "leaked")
	}
	admin.Run("causald", "verify")
}

func TestAnImportCanBeRepeatedAfterAPurge(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	repository, source, admin := cluster.NewRepository(), cluster.NewUserShell("admin"), newAdminShell(t, cluster, "a")
	source.RunGit("init")
	source.CommitFile(".gitattributes", testcluster.Attributes)
	source.CommitFile(leakedPath, "leaked")
	source.CommitFile(leakedPath, "replacement")
	admin.Run("causald", "import", repository.Name, source.Directory)
	admin.Run("causald", "purge", repository.Name, client.HashObject([]byte("leaked")).OID, "--reason", "under embargo")

	source.CommitFile(leakedPath, "leaked")
	admin.RunExpectingFailure("A purged version of "+leakedPath, "causald", "import", repository.Name, source.Directory)
	source.CommitFile(leakedPath, "second replacement")
	admin.Run("causald", "import", repository.Name, source.Directory)
}
