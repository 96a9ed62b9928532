package artist_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// addMirrorRemote adds an empty bare repository as the remote "mirror", and returns its directory.
func addMirrorRemote(t *testing.T, user artist) string {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "mirror.git")
	user.RunGit("init", "--bare", directory)
	user.RunGit("remote", "add", "mirror", "file://"+directory)
	return directory
}

func listMirrorObjects(t *testing.T, directory string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, "lfs", "objects", "*", "*", "*"))
	require.NoError(t, err)
	return paths
}

func TestMirrorGetsLFSObjectsDespiteAnUnscopedHeaderAndAFetchedLFSConfig(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "a")
	mirror := addMirrorRemote(t, bob)
	bob.RunGit("config", "http.extraHeader", "X-Office: north")
	bob.runCausal("setup")
	alice.CommitFile(".lfsconfig", "[lfs]\nurl = "+s.GetURL("a")+"/info/lfs\n")
	alice.RunGit("push", "origin", "HEAD:refs/heads/side")
	bob.RunGit("pull")

	bob.RunGit("push", "mirror", "main")

	require.NotEmpty(t, listMirrorObjects(t, mirror))
}

// pushToMirrorAsAdvised requires a refusal of a push to the URL of a new mirror, and that its advice uploads the LFS objects.
func pushToMirrorAsAdvised(t *testing.T, user artist) {
	t.Helper()
	mirror := filepath.Join(t.TempDir(), "mirror.git")
	user.RunGit("init", "--bare", mirror)
	user.RunExpectingFailure("git -c lfs.pushurl=file://"+mirror+" push", "git", "push", "file://"+mirror, "main")
	require.Empty(t, user.RunGit("--git-dir", mirror, "for-each-ref"))
	user.RunGit("-c", "lfs.pushurl=file://"+mirror, "push", "file://"+mirror, "main")
	require.NotEmpty(t, listMirrorObjects(t, mirror))
}

func TestPushToAMirrorIsRefusedIfItsLFSObjectsWouldGoToTheReplicas(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "a")
	bob.runCausal("setup")
	alice.CommitFile(".lfsconfig", "[lfs]\nurl = "+s.cluster.GetReplica("a").URL+"/other.git/info/lfs\n")
	alice.RunGit("push", "--no-verify", "origin", "HEAD:refs/heads/side")
	bob.RunGit("fetch")
	bob.RunGit("lfs", "install", "--local")

	pushToMirrorAsAdvised(t, bob)

	bob.CommitFile("Maps/New.umap", "new v0")
	bob.RunGit("push")
	bob.CommitFile("Maps/Other.umap", "other v0")
	bob.RunGit("push", s.GetURL("b"), "main")
	s.expectPushed("main", "Maps/New.umap", "new v0")
	s.expectPushed("main", "Maps/Other.umap", "other v0")
}

func TestReplacedAndResetPushHooksRefuseAPushWithoutLFSObjects(t *testing.T) {
	bob := newStudio(t).join("bob", "a")
	bob.RunGit("config", "http.extraHeader", "X-Office: north")
	bob.runCausal("setup")
	bob.runCausal("setup", "--replace-push-hook")
	require.Contains(t, bob.ReadFile(".git/hooks/pre-push"), "upload-objects")
	pushToMirrorAsAdvised(t, bob)

	bob.RunGit("lfs", "update", "--force")
	bob.runCausal("status")
	pushToMirrorAsAdvised(t, bob)
}

// countBatchRequestsAtPushURL runs setup and "git lfs push" with a push URL whose server answers /api/ with apiStatus and apiBody.
func countBatchRequestsAtPushURL(t *testing.T, apiStatus int, apiBody string) int64 {
	t.Helper()
	s := newStudio(t)
	var batchCount atomic.Int64
	otherServer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		if strings.HasSuffix(request.URL.Path, "/objects/batch") {
			batchCount.Add(1)
			body, _ := io.ReadAll(request.Body)
			_, _ = writer.Write(body) // An object without actions needs no upload.
			return
		}
		writer.WriteHeader(apiStatus)
		_, _ = writer.Write([]byte(apiBody))
	}))
	t.Cleanup(otherServer.Close)
	bob := s.join("bob", "a")
	bob.RunGit("remote", "set-url", "--push", "origin", otherServer.URL+"/"+s.Name+".git")
	bob.runCausal("setup")
	bob.RunGit("lfs", "push", "--all", "origin")
	return batchCount.Load()
}

func TestPushURLOfAServerWithoutTheAPIGetsLFSUploads(t *testing.T) {
	require.Positive(t, countBatchRequestsAtPushURL(t, http.StatusNotFound, ""))
}

func TestPushURLOfAnotherClusterGetsLFSUploads(t *testing.T) {
	require.Positive(t, countBatchRequestsAtPushURL(t, http.StatusOK, `{"replicas": [{"name": "a", "url": "http://other.invalid"}]}`))
}

func TestPushURLOfAnotherKindOfServerThatRefusesSetupGetsLFSUploads(t *testing.T) {
	require.Positive(t, countBatchRequestsAtPushURL(t, http.StatusUnauthorized, ""))
}

func TestPushURLOfAnotherClusterThatRefusesSetupGetsLFSUploads(t *testing.T) {
	require.Positive(t, countBatchRequestsAtPushURL(t, http.StatusUnauthorized, `{"code": "unauthenticated", "message": "Sign in."}`))
}

func TestPushURLOfAServerThatIsUnavailableDuringSetupGetsLFSUploads(t *testing.T) {
	require.Positive(t, countBatchRequestsAtPushURL(t, http.StatusServiceUnavailable, `{"code": "unavailable", "message": "Wait."}`))
}

func TestSecondRemoteThatIsAddedAfterAnOverrideGetsItsLFSObjects(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		bob := s.join("bob", "a")
		bob.RunGit("config", "http.extraHeader", "X-Office: north")
		bob.runCausal("setup")
		require.NotEmpty(s.t, bob.RunGit("config", "lfs.url"))
		mirror := addMirrorRemote(s.t, bob)

		bob.RunExpectingFailure("Repeat the command", "sh", "-c", command)
		bob.Run("sh", "-c", command)

		require.NotEmpty(s.t, listMirrorObjects(s.t, mirror))
		bob.RunGit("lfs", "lock", harbor)
	}, "git lfs push --all mirror", "git push mirror main",
		`printf '#!/bin/sh\necho own hook\ngit lfs pre-push "$@"\n' >.git/hooks/pre-push && git push mirror main`)
}

func TestSetupWithASecondRemoteDoesNotOverrideTheLFSURL(t *testing.T) {
	s := newStudio(t)
	alice := s.join("alice", "a")
	alice.CommitFile(".lfsconfig", "[lfs]\nurl = "+s.cluster.GetReplica("a").URL+"/other.git/info/lfs\n")
	alice.RunGit("push", "--no-verify", "origin", "HEAD:refs/heads/side")
	bob := s.join("bob", "a")
	mirror := addMirrorRemote(t, bob)

	require.Contains(t, bob.runCausal("setup"), "Remove that URL from .lfsconfig")

	bob.RunGit("lfs", "push", "--all", "mirror")
	require.NotEmpty(t, listMirrorObjects(t, mirror))
}

func TestStockLockFollowsANewRemoteURLInACloneThatOverridesTheLFSURL(t *testing.T) {
	t.Parallel()
	for name, runFirstCommand := range map[string]func(artist){
		"fetch": func(bob artist) { bob.RunGit("fetch") },
		"locks": func(bob artist) { bob.runCausal("locks") },
		"lock":  func(bob artist) { bob.RunExpectingFailure("Repeat the command", "git", "lfs", "lock", harbor) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			bob := s.join("bob", "a")
			bob.RunGit("config", "http.extraHeader", "X-Office: north")
			bob.runCausal("setup")
			alice, movedURL := s.join("alice", "a"), s.cluster.NewRepository().GetURL("a")
			alice.RunGit("remote", "set-url", "origin", movedURL)
			alice.RunGit("lfs", "push", "--all", "origin")
			alice.RunGit("push", "origin", "main")
			alice.RunGit("lfs", "lock", harbor)
			bob.RunGit("remote", "set-url", "origin", movedURL)

			runFirstCommand(bob)

			bob.RunExpectingFailure("alice", "git", "lfs", "lock", harbor)
		})
	}
}

func TestPushWithinACloneThatOverridesTheLFSURLSucceeds(t *testing.T) {
	bob := newStudio(t).join("bob", "a")
	bob.RunGit("config", "http.extraHeader", "X-Office: north")
	bob.runCausal("setup")
	bob.CommitFile("Maps/New.umap", "new v0")

	bob.RunGit("push", ".", "HEAD:refs/heads/feature")

	require.Equal(t, "new v0", bob.RunGit("cat-file", "--filters", "feature:Maps/New.umap"))
}
