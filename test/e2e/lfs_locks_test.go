package e2e_test

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

func formatLockBody(path, ref string) string {
	return fmt.Sprintf(`{"path": %q, "ref": {"name": %q}}`, path, ref)
}

func TestStockClientsLockPushReleaseAndCatchUp(t *testing.T) {
	fixture := newHTTPFixture(t)
	alice, bob := fixture.Clone("alice", "a"), fixture.Clone("bob", "b")
	bob.RunGit("switch", "--create", "lighting")
	bob.RunGit("push", "--set-upstream", "origin", "lighting")

	alice.RunGit("lfs", "lock", mapPath)
	bob.RunExpectingFailure("alice", "git", "lfs", "lock", mapPath)
	testcluster.RequireContainsAll(t, bob.RunGit("lfs", "locks"), mapPath, "alice")
	revision := alice.CommitFile(mapPath, "harbor 1")
	alice.RunGit("-c", "lfs.locksverify=true", "push")
	alice.RunGit("lfs", "unlock", mapPath)

	bob.RunExpectingFailure(revision, "git", "lfs", "lock", mapPath)
	bob.RunGit("pull", "origin", "main")
	bob.RunGit("push")
	bob.RunGit("lfs", "lock", mapPath)
	require.Contains(t, bob.RunGit("lfs", "locks", "--verify"), "O "+mapPath)
}

func TestLockRepliesHaveTheFormThatClientsParse(t *testing.T) {
	fixture := newHTTPFixture(t)
	url := fixture.getLFSURL("b") + "/locks"
	fixture.sendRequest("alice", http.MethodGet, url, "").expect(t, http.StatusOK, `{"locks":[]}`)
	fixture.sendRequest("alice", http.MethodPost, url+"/verify", `{"ref": {"name": "refs/tags/v1"}}`).expect(t, http.StatusOK, `{"ours":[],"theirs":[]}`)

	granted := fixture.sendRequest("alice", http.MethodPost, url, formatLockBody(`maps\HARBOR.umap`, "refs/heads/main"))
	granted.expect(t, http.StatusCreated, `"path":"`+mapPath+`"`, `"owner":{"name":"alice"}`)
	require.Equal(t, "application/vnd.git-lfs+json", granted.header.Get("Content-Type"), "media type")
	require.False(t, strings.Contains(granted.body, "message"), "has a message")
	require.True(t, regexp.MustCompile(`"locked_at":"[-\d]+T[:\d]+Z"`).MatchString(granted.body), "has whole seconds")
	require.Equal(t, granted.body, fixture.sendRequest("alice", http.MethodPost, url, formatLockBody(mapPath, "refs/heads/main")).body, "repeated request")

	lockID := decodeJSON[struct{ Lock api.Lock }](t, granted.body).Lock.ID
	fixture.sendRequest("bob", http.MethodPost, url, formatLockBody(mapPath, "refs/heads/main")).expect(t, http.StatusConflict, `"code":"held"`, lockID)
	fixture.sendRequest("bob", http.MethodPost, url, formatLockBody("README.md", "refs/heads/main")).expect(t, http.StatusUnprocessableEntity, `"code":"mergeable"`)
	for _, ref := range []string{"HEAD", "refs/heads/", "refs/heads/unpushed"} {
		fixture.sendRequest("bob", http.MethodPost, url, formatLockBody("New.umap", ref)).expect(t, http.StatusUnprocessableEntity, `"code":"unknown_branch"`)
		fixture.sendRequest("bob", http.MethodPost, url+"/verify", formatLockBody("", ref)).expect(t, http.StatusOK, `"ours":[]`, lockID)
	}

	unlockURL := url + "/" + lockID + "/unlock"
	fixture.sendRequest("bob", http.MethodPost, unlockURL, `{"force": true}`).expect(t, http.StatusForbidden, "alice")
	fixture.sendRequest("admin", http.MethodPost, unlockURL, `{"force": true}`).expect(t, http.StatusOK, lockID)
	fixture.sendRequest("alice", http.MethodPost, unlockURL, "").expect(t, http.StatusNotFound, "released by admin")
	fixture.sendRequest("alice", http.MethodGet, fixture.getAPIURL("c")+"/audit", "").expect(t, http.StatusOK, "force_release")
}

func TestUnlockByPathFindsTheCallersLockAmongScopes(t *testing.T) {
	fixture := newHTTPFixture(t)
	alice := fixture.Clone("alice", "a")
	alice.RunGit("push", "-o", "scope=release", "origin", "HEAD:refs/heads/stable")
	fixture.lockPaths("bob", "stable", mapPath)
	alice.RunGit("lfs", "lock", mapPath)

	lister := fixture.NewClient("carol", "c")
	for ref, expectedCount := range map[string]int{"": 2, "refs/heads/main": 1, "refs/heads/stable": 1} {
		locks, _, err := lister.ListLFSLocks(t.Context(), client.LFSLockFilter{Ref: ref})
		require.NoError(t, err)
		require.Equal(t, expectedCount, len(locks), "lock count for ref "+ref)
	}
	alice.RunGit("lfs", "unlock", mapPath)
	locks, _, err := lister.ListLFSLocks(t.Context(), client.LFSLockFilter{})
	require.NoError(t, err)
	if len(locks) != 1 || locks[0].Owner.Name != "bob" {
		t.Errorf("locks = %+v, expected only bob's", locks)
	}
}

func TestTheBaseRevisionComesFromTheBodyOrThePassword(t *testing.T) {
	fixture := newHTTPFixture(t)
	alice := fixture.Clone("alice", "a")
	alice.RunGit("lfs", "lock", mapPath)
	revision := alice.CommitFile(mapPath, "harbor 1")
	alice.RunGit("push", "-o", "unlock")

	url, missing := fixture.getLFSURL("c")+"/locks", `"missing_revision":"`+revision
	body := fmt.Sprintf(`{"path": %q, "base_revision": %q}`, mapPath, fixture.seed)
	fixture.sendRequest("bob", http.MethodPost, url, body).expect(t, http.StatusConflict, `"code":"behind"`, missing)
	lockWithBase := func(base string) httpReply {
		credentials := base64.StdEncoding.EncodeToString([]byte("bob:" + api.JoinPassword(fixture.cluster.Tokens["bob"], base)))
		return fixture.sendRequest("bob", http.MethodPost, url, formatLockBody(mapPath, "refs/heads/main"), "Authorization", "Basic "+credentials)
	}
	lockWithBase(fixture.seed).expect(t, http.StatusConflict, missing)
	lockWithBase(revision).expect(t, http.StatusCreated)
}

func TestLongListsAreOnePageUnlessTheClientSetsALimit(t *testing.T) {
	const lockCount = 1000
	fixture := newHTTPFixture(t)
	paths := make([]string, lockCount)
	for index := range paths {
		paths[index] = fmt.Sprintf("Props/%04d.uasset", index)
	}
	fixture.lockPaths("alice", "main", paths[1:]...)
	fixture.lockPaths("bob", "main", paths[0])

	bob := fixture.Clone("bob", "b")
	require.Equal(t, lockCount, len(decodeJSON[[]api.Lock](t, bob.RunGit("lfs", "locks", "--json"))), "listed locks")
	verified := decodeJSON[map[string][]api.Lock](t, bob.RunGit("lfs", "locks", "--verify", "--json"))
	require.Equal(t, "1 999", fmt.Sprint(len(verified["ours"]), len(verified["theirs"])), "ours and theirs")

	changes, _, err := fixture.NewClient("bob", "c").GetChanges(t.Context(), client.FeedQuery{})
	require.NoError(t, err)
	require.Equal(t, "1000 true", fmt.Sprint(len(changes.Records), changes.Reset), "records and reset")

	var listedPaths []string
	for cursor, isFirst := "", true; isFirst || cursor != ""; isFirst = false {
		page := decodeJSON[struct {
			Locks      []api.Lock
			NextCursor string `json:"next_cursor"`
		}](t, fixture.sendRequest("bob", http.MethodGet, fixture.getLFSURL("c")+"/locks?limit=250&cursor="+cursor, "").body)
		require.Equal(t, 250, len(page.Locks), "page size")
		for _, lock := range page.Locks {
			listedPaths = append(listedPaths, lock.Path)
		}
		cursor = page.NextCursor
	}
	require.Equal(t, strings.Join(paths, " "), strings.Join(listedPaths, " "), "paged paths")
}

func TestAListReflectsEveryAcknowledgedChangeAtAnotherReplica(t *testing.T) {
	fixture := newHTTPFixture(t)
	writer, reader := fixture.NewClient("alice", "a"), fixture.NewClient("bob", "c")
	requireLockCount := func(expected int) {
		t.Helper()
		locks, isStale, err := reader.ListLFSLocks(t.Context(), client.LFSLockFilter{Ref: "refs/heads/main"})
		if err != nil || isStale || len(locks) != expected {
			t.Fatalf("ListLFSLocks() = %v, %v, %v; expected %d locks", locks, isStale, err, expected)
		}
	}
	for range 30 {
		lock := fixture.lockPaths("alice", "main", mapPath)[0]
		requireLockCount(1)
		_, err := writer.UnlockLFS(t.Context(), lock.ID, false)
		require.NoError(t, err)
		requireLockCount(0)
	}
}

func TestAStockLockListPrintsNoControlCharacters(t *testing.T) {
	fixture := newHTTPFixture(t)
	const path = "a\x1b[2J\nb.umap"
	fixture.AddDeletedFile(path)
	fixture.Clone("alice", "a") // A lock without a base revision needs a fetch since the delete.
	fixture.lockPaths("alice", "main", path)
	require.Contains(t, fixture.Clone("bob", "b").RunGit("lfs", "locks"), "a\ufffd[2J\ufffdb.umap")
	fixture.sendRequest("bob", http.MethodGet, fixture.getAPIURL("b")+"/locks", "").expect(t, http.StatusOK, `"a\u001b[2J\nb.umap"`)
}
