package e2e_test

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/testing/testcluster"
)

func TestRulesHoldForStockClientsAndSurviveARestore(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	repository := cluster.NewRepository()
	repository.Seed(map[string]string{mapPath: "v0", "notes.txt": "0"})
	name, alice, bob := repository.Name, repository.Clone("alice", "b"), repository.Clone("bob", "c")
	admin, directory := newAdminShell(t, cluster, "a"), filepath.Join(t.TempDir(), "backup")
	admin.Run("causald", "group", "add", "leads", "alice", "carol")
	admin.Run("causald", "repo", "grant", name, "alice", "none")
	admin.Run("causald", "repo", "grant", name, "leads", "write")
	admin.Run("causald", "repo", "rule", "add", name, "--ref", "refs/heads/release/*", "--allow", "leads")
	admin.Run("causald", "repo", "rule", "add", name, "--ref", "refs/heads/*", "--path", "Maps/**", "--allow", "leads")
	admin.Run("causald", "repo", "rule", "add", name, "--ref", "refs/heads/main", "--require-status", "review", "--status-from", "leads", "--exclude-pusher")
	admin.RunExpectingFailure("one rule for each", "causald", "repo", "rule", "add", name, "--ref", "refs/heads/*", "--path", "a", "--path", "b")
	admin.RunExpectingFailure("one rule for each", "causald", "repo", "rule", "add", name, "--ref", "refs/heads/a", "--ref", "refs/heads/b")
	admin.RunExpectingFailure("--status-from has an empty value", "causald", "repo", "rule", "add", name,
		"--ref", "refs/heads/main", "--require-status", "build", "--status-from", "")

	commit := bob.CommitFile("notes.txt", "1")
	requireRules := func() {
		bob.RunExpectingFailure("rule 1 (refs/heads/release/*) allows only leads", "git", "push", "origin", "HEAD:refs/heads/release/2")
		bob.RunExpectingFailure("rule 2 (refs/heads/*, path Maps/**) allows only leads", "git", "lfs", "lock", mapPath)
	}
	requireRules()
	alice.RunGit("push", "origin", "HEAD:refs/heads/release/1")
	bob.RunExpectingFailure(`requires status "review" from leads, not set by bob`, "git", "push")
	statusURL := cluster.GetReplica("a").URL + "/api/v1/repos/" + name + "/statuses/" + commit
	status, reply := repotest.SendAs(t, cluster, "alice", http.MethodPost, statusURL, `{"context": "review", "state": "success"}`, func() {})
	require.Equal(t, http.StatusOK, status, reply)

	listings := [][]string{{"group", "list"}, {"repo", "roles", name}, {"repo", "rule", "list", name}, {"repo", "status", "list", name, commit}}
	readListings := func() (output string) {
		for _, arguments := range listings {
			output += admin.Run("causald", arguments...)
		}
		return output
	}
	expected := readListings()
	testcluster.RequireContainsAll(t, expected, "alice,carol", "leads (group)", "Maps/**", "leads (not the pusher)", "success")
	admin.Run("causald", "backup", directory)
	for _, branch := range []string{"lost1", "lost2", "lost3", "lost4", "lost5", "lost6"} {
		alice.RunGit("push", "origin", "HEAD:refs/heads/"+branch)
	}
	lost, _, err := repository.NewClient("bob", "b").ListPushes(t.Context(), client.PushLogQuery{})
	require.NoError(t, err)

	restoreCluster(t, cluster, directory)
	token := admin.Run("causald", "user", "bootstrap", "admin", "--config", cluster.GetReplica("a").ConfigPath)
	admin.Environment = append(admin.Environment, "CAUSAL_TOKEN="+strings.TrimSpace(token))
	admin.Run("causald", "user", "resume", "alice", "bob")

	require.Equal(t, expected, readListings())
	requireRules()
	bob.RunGit("push")
	alice.RunGit("lfs", "lock", mapPath)
	pushes := admin.Run("causald", "repo", "pushes", name)
	testcluster.RequireContainsAll(t, pushes, "refs/heads/release/1", commit)
	require.NotContains(t, pushes, "lost")
	resumed, _, err := repository.NewClient("bob", "c").ListPushes(t.Context(), client.PushLogQuery{Cursor: lost.NextCursor})
	require.NoError(t, err)
	require.True(t, resumed.IsRewound)
	require.Len(t, resumed.Entries, 1)
	require.Equal(t, commit, resumed.Entries[0].After)

	admin.Run("causald", "group", "remove", "leads", "alice")
	alice.RunExpectingFailure("has no access", "git", "push", "origin", "HEAD:refs/heads/late")
	admin.Run("causald", "repo", "rule", "remove", name, "1")
	bob.RunGit("push", "origin", "HEAD:refs/heads/release/2")
}

func TestAProvisionalPushObeysTheRulesOfItsReplay(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	bob, carol, admin := repository.Clone("bob", "c"), repository.Clone("carol", "c"), repository.NewClient("admin", "a")
	_, err := admin.EditGroup(t.Context(), "leads", api.EditGroupRequest{Add: []string{"bob", "carol"}})
	require.NoError(t, err)
	for _, rule := range []api.Rule{{Ref: "refs/heads/*", Path: "Source", Allow: []string{"leads"}}, {Ref: "refs/heads/release/*"}} {
		_, err := repository.NewClient("admin", "c").AddRule(t.Context(), rule)
		require.NoError(t, err)
	}
	repotest.CutOffReplicaC(cluster)
	_, err = admin.EditGroup(t.Context(), "leads", api.EditGroupRequest{Remove: []string{"bob"}})
	require.NoError(t, err)

	bob.CommitFile(repotest.Script, "bob\n")
	bob.RunExpectingFailure("rule 2 (refs/heads/release/*) allows nobody", "git", "push", "origin", "HEAD:refs/heads/release/1")
	repotest.PushProvisionally(t, bob, "main")
	commit := carol.CommitFile(repotest.Script, "carol\n")
	repotest.PushProvisionally(t, carol, "HEAD:refs/heads/feature")
	repotest.HealAndWaitForEmptyJournal(t, cluster)

	diverged := repotest.ListDiverged(t, repository, "")
	require.Len(t, diverged, 1)
	require.Contains(t, diverged[0].Cause, "bob may not change Source/game.txt on branch main: rule 1")
	page, _, err := admin.ListPushes(t.Context(), client.PushLogQuery{IsNewest: true, Limit: 2})
	require.NoError(t, err)
	var updates []string
	for _, entry := range page.Entries {
		updates = append(updates, strings.Join([]string{entry.User, string(entry.Kind), entry.Ref, entry.After}, " "))
	}
	require.ElementsMatch(t, []string{"bob replay " + diverged[0].Ref + " " + diverged[0].Revision, "carol replay refs/heads/feature " + commit}, updates)
}

func TestAProvisionalSubmitNeedsTheStatusOfTheSubmittedCommit(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	bob, carol, admin := repository.Clone("bob", "c"), repository.Clone("carol", "c"), repository.NewClient("admin", "c")
	carol.CommitFile("carol.txt", "carol\n")
	carol.RunGit("push")
	approved := bob.CommitFile("bob.txt", "bob\n")
	_, err := admin.AddRule(t.Context(), api.Rule{Ref: "refs/heads/main", RequiredStatuses: []string{"build"}})
	require.NoError(t, err)
	_, err = admin.SetStatus(t.Context(), approved, api.CommitStatus{Context: "build", State: api.StatusSuccess})
	require.NoError(t, err)
	bob.RunGit("push", "origin", "HEAD:refs/heads/review")
	carol.RunGit("pull", "--no-rebase", "--no-edit", "origin", "review")
	repotest.CutOffReplicaC(cluster)

	// The client's merge has the parents of the server's, and can have any content.
	carol.RunExpectingFailure(carol.GetRevision("HEAD")+" it is missing", "git", "push", "origin", "HEAD:refs/for/main")
	repotest.PushProvisionally(t, bob, "HEAD:refs/for/main")
	repotest.HealAndWaitForEmptyJournal(t, cluster)

	require.Empty(t, repotest.ListDiverged(t, repository, ""))
	bob.RunGit("fetch")
	require.Equal(t, approved, bob.GetRevision("origin/main^2"))
}
