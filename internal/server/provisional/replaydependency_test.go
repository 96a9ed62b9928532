package provisional_test

import (
	"crypto/sha1"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/testing/testcluster"
)

func TestPushThatSharesAChangeWithADivergedPushDiverges(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	alice, bob, carol := repository.Clone("alice", "a"), repository.Clone("bob", "c"), repository.Clone("carol", "c")
	repotest.CutOffReplicaC(cluster)
	tip := alice.CommitFile(repotest.Script, "alice\n")
	alice.RunGit("push")
	carol.CommitFile(repotest.Script, "carol\n")
	carol.CommitFile("config.txt", "fixed\n")
	repotest.PushProvisionally(t, carol, "main")
	bob.CommitFile("config.txt", "fixed\n")
	bob.CommitFile("bob.txt", "bob\n")
	bob.RunGit("pull", "--no-edit")
	repotest.PushProvisionally(t, bob, "main")

	repotest.HealAndWaitForEmptyJournal(t, cluster)

	require.Equal(t, tip+"\trefs/heads/main", bob.RunGit("ls-remote", "--heads", "origin"))
	require.Contains(t, bob.RunGit("ls-remote", "origin", "refs/diverged/*"), bob.GetRevision("HEAD"))
}

func TestProvisionalSubmitDoesNotRelyOnAnotherUsersPushOfItsCommit(t *testing.T) {
	t.Parallel()
	const refusal = "only through another user's provisional push"
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	alice, bob, carol := repository.Clone("alice", "a"), repository.Clone("bob", "c"), repository.Clone("carol", "c")
	bob.CommitFile("library.txt", "library\n")
	bob.RunGit("push", "origin", "HEAD:refs/heads/topic")
	repotest.CutOffReplicaC(cluster)
	tip := alice.CommitFile(repotest.Script, "alice\n")
	alice.RunGit("push")
	carol.RunGit("pull", "origin", "topic")
	carol.CommitFile(repotest.Script, "carol\n")
	repotest.PushProvisionally(t, carol, "main")

	bob.RunExpectingFailure(refusal, "git", "push", "origin", "HEAD:refs/for/main")
	second := bob.CommitFile("caller.txt", "caller\n")
	bob.RunExpectingFailure(refusal, "git", "push", "origin", "HEAD:refs/for/main")
	// After a pull the submit is accepted, and diverges with the push that has its first commit.
	bob.RunGit("pull", "--no-edit")
	repotest.PushProvisionally(t, bob, "HEAD:refs/for/main")
	repotest.HealAndWaitForEmptyJournal(t, cluster)
	require.Equal(t, tip+"\trefs/heads/main", bob.RunGit("ls-remote", "origin", "main"))
	bob.RunGit("fetch", "origin", repotest.WaitForBobsDivergedRefs(t, repository, 1)[0].Ref)
	require.Equal(t, bob.GetRevision("HEAD"), bob.GetRevision("FETCH_HEAD^2"))

	bob.RunGit("reset", "--hard", second)
	repotest.SubmitHead(t, bob)
	bob.RunGit("fetch")
	bob.RunGit("reset", "--hard", "origin/main")
	repotest.RequireContent(t, bob, "library.txt", "library\n")
	repotest.RequireContent(t, bob, "caller.txt", "caller\n")
}

func TestReplayMergesEachPushAsGitDoes(t *testing.T) {
	t.Parallel()
	const original, fixed = "1\n2\n3\n4\n5\n6\n7\n", "one\n2\n3\n4\n5\n6\n7\n"
	const twoHunks, extended = "one\n2\n3\n4\n5\n6\nseven\n", "one\n2\n3\nfour\n5\n6\n7\n"
	cases := map[string]struct {
		majority, expected string
		provisional        []string
	}{
		"same-file":  {fixed, original, []string{fixed, original}},
		"same-hunk":  {twoHunks, "1\n2\n3\n4\n5\n6\nseven\n", []string{fixed, extended, original}},
		"later-edit": {fixed, extended, []string{fixed, extended}},
		"own-revert": {fixed, fixed, []string{"1\n2\n3\nfour\n5\n6\n7\n", original}},
	}
	cluster := repotest.StartPartitionableCluster(t)
	repository := cluster.NewRepository()
	base := repository.Seed(map[string]string{repotest.Script: original})
	alice, carol := repository.Clone("alice", "a"), repository.Clone("carol", "c")
	for branch := range cases {
		carol.RunGit("push", "origin", "HEAD:refs/heads/"+branch)
	}
	repotest.CutOffReplicaC(cluster)
	for branch, versions := range cases {
		alice.RunGit("reset", "--hard", base)
		alice.CommitFile(repotest.Script, versions.majority)
		alice.RunGit("push", "origin", "HEAD:"+branch)
		carol.RunGit("reset", "--hard", base)
		for _, content := range versions.provisional {
			carol.CommitFile(repotest.Script, content)
			repotest.PushProvisionally(t, carol, "HEAD:"+branch)
		}
	}

	repotest.HealAndWaitForEmptyJournal(t, cluster)

	carol.RunGit("fetch")
	for branch, versions := range cases {
		carol.RunGit("reset", "--hard", "origin/"+branch)
		repotest.RequireContent(t, carol, repotest.Script, versions.expected)
	}
	require.Empty(t, repotest.ListDiverged(t, repository, "carol"))
}

func TestReplayDoesNotLandOnABranchOfTheSameNameInAnotherScope(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	alice, carol := repository.Clone("alice", "a"), repository.Clone("carol", "c")
	repotest.CutOffReplicaC(cluster)
	tip := alice.CommitFile("release.txt", "release\n")
	for _, branch := range []string{"release", "fix"} {
		alice.RunGit("push", "-o", "scope=release", "origin", "HEAD:refs/heads/"+branch)
	}
	repotest.PushProvisionally(t, carol, "HEAD:refs/heads/fix")
	commit := carol.CommitFile("experiment.txt", "experiment\n")
	repotest.PushProvisionally(t, carol, "HEAD:fix")

	repotest.HealAndWaitForEmptyJournal(t, cluster)

	require.Equal(t, tip+"\trefs/heads/fix", carol.RunGit("ls-remote", "origin", "fix"))
	require.Contains(t, carol.RunGit("ls-remote", "origin", "refs/diverged/*"), commit)
}

func TestReplayMergesNoLinesOfAFileWhoseMergeAttributeIsUnset(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository := cluster.NewRepository()
	repository.Seed(map[string]string{".gitattributes": "*.sum -merge -lockable\n", "packages.sum": "1\n2\n3\n4\n5\n"})
	alice, carol := repository.Clone("alice", "a"), repository.Clone("carol", "c")
	repotest.CutOffReplicaC(cluster)
	tip := alice.CommitFile("packages.sum", "alice\n2\n3\n4\n5\n")
	alice.RunGit("push")
	commit := carol.CommitFile("packages.sum", "1\n2\n3\n4\ncarol\n")
	repotest.PushProvisionally(t, carol, "main")

	repotest.HealAndWaitForEmptyJournal(t, cluster)

	require.Equal(t, tip+"\trefs/heads/main", carol.RunGit("ls-remote", "--heads", "origin"))
	require.Contains(t, carol.RunGit("ls-remote", "origin", "refs/diverged/*"), commit)
}

func TestRemovedReplicaDoesNotJournalAPushInFlight(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, base := repotest.SeedRepository(cluster)
	repository.Clone("carol", "c")
	command := strings.Repeat("0", len(base)) + " " + base + " refs/heads/topic\x00report-status side-band-64k"
	const packHeader = "PACK\x00\x00\x00\x02\x00\x00\x00\x00"
	body := fmt.Sprintf("%04x%s0000%s%s", len(command)+4, command, packHeader, sha1.Sum([]byte(packHeader)))

	_, reply := repotest.SendAs(t, cluster, "carol", http.MethodPost, repository.GetURL("c")+"/git-receive-pack", body, func() {
		_, err := repository.NewClient("admin", "a").RemoveMember(t.Context(), "c")
		require.NoError(t, err)
		testcluster.WaitUntil(t, "replica c knows of its removal", func() bool {
			return readMetric(t, cluster, "c", "causal_raft_has_failed") == 1
		})
	})

	require.Contains(t, reply, "was removed from the cluster")
	require.Empty(t, repotest.ListJournalEntries(t, cluster))
}

func TestSubmitDoesNotLandTheProvisionalPushOfAnotherUsersRevokedToken(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	bob, carol := repository.Clone("bob", "c"), repository.Clone("carol", "c")
	repotest.CutOffReplicaC(cluster)
	repotest.RevokeTokens(t, repository, "a", "carol")
	carol.CommitFile("revoked.txt", "revoked\n")
	repotest.PushProvisionally(t, carol, "main")
	bob.RunGit("pull")
	copied := bob.CommitFile("first.txt", "first\n")
	repotest.PushProvisionally(t, bob, "HEAD:refs/for/main")
	repotest.HealAndWaitForEmptyJournal(t, cluster)
	bob.CommitFile("second.txt", "second\n")

	advice := "git fetch origin main && git rebase --onto origin/main " + copied[:12]
	bob.RunExpectingFailure(advice, "git", "push", "origin", "HEAD:refs/for/main")

	bob.Run("sh", "-c", advice)
	require.Equal(t, bob.GetRevision("HEAD"), repotest.SubmitHead(t, bob))
	repotest.RequireContent(t, bob, "first.txt", "first\n")
	repotest.RequireContent(t, bob, "second.txt", "second\n")
	require.NoFileExists(t, bob.GetPath("revoked.txt"))
}

// pullRevokedPush returns bob's clone of the cut-off replica c. It has two commits that carol pushed with a revoked token, and one of his own.
func pullRevokedPush(t *testing.T) (*testcluster.Cluster, *testcluster.Shell) {
	t.Helper()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	alice, bob, carol := repository.Clone("alice", "a"), repository.Clone("bob", "c"), repository.Clone("carol", "c")
	repotest.CutOffReplicaC(cluster)
	repotest.RevokeTokens(t, repository, "a", "carol")
	alice.CommitFile("alice.txt", "alice\n")
	alice.RunGit("push")
	carol.CommitFile("revoked1.txt", "revoked\n")
	carol.CommitFile("revoked2.txt", "revoked\n")
	repotest.PushProvisionally(t, carol, "main")
	bob.RunGit("pull")
	bob.CommitFile("bob.txt", "bob\n")
	return cluster, bob
}

func TestPushDoesNotPublishTheProvisionalPushOfAnotherUsersRevokedToken(t *testing.T) {
	t.Parallel()
	const refusal = "carol pushed provisionally without valid access"
	cluster, bob := pullRevokedPush(t)
	repotest.HealAndWaitForEmptyJournal(t, cluster)

	bob.RunExpectingFailure(refusal, "git", "push", "origin", "HEAD:refs/heads/side")
	bob.RunExpectingFailure(refusal, "git", "push", "origin", "HEAD~2:refs/heads/side")
	bob.Run("sh", "-c", "git fetch && git rebase origin/main")
	bob.RunExpectingFailure(refusal, "git", "push", "origin", "HEAD:refs/for/main")
	advice := "git fetch origin main && git rebase --onto origin/main " + bob.GetRevision("HEAD~1")[:12]
	bob.RunExpectingFailure(advice, "git", "push")

	bob.Run("sh", "-c", advice+" && git push")
	repotest.RequireContent(t, bob, "alice.txt", "alice\n")
	repotest.RequireContent(t, bob, "bob.txt", "bob\n")
	require.NoFileExists(t, bob.GetPath("revoked1.txt"))
	require.NoFileExists(t, bob.GetPath("revoked2.txt"))
}

func TestReplayDoesNotPublishTheProvisionalPushOfAnotherUsersRevokedToken(t *testing.T) {
	t.Parallel()
	cluster, bob := pullRevokedPush(t)
	repotest.PushProvisionally(t, bob, "HEAD:refs/heads/side")

	repotest.HealAndWaitForEmptyJournal(t, cluster)

	refs := bob.RunGit("ls-remote", "origin")
	require.NotContains(t, refs, "refs/heads/side")
	require.Contains(t, refs, bob.GetRevision("HEAD")+"\trefs/diverged/")
}

func TestRevokedCherryPickDoesNotBlockItsOriginal(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	alice, bob := repository.Clone("alice", "a"), repository.Clone("bob", "c")
	bob.RunGit("switch", "-c", "side")
	original := bob.CommitFile("fix.txt", "fix\n")
	bob.RunGit("push", "origin", "side")
	carol := repository.Clone("carol", "c")
	repotest.CutOffReplicaC(cluster)
	repotest.RevokeTokens(t, repository, "a", "carol")
	alice.CommitFile("alice.txt", "alice\n")
	alice.RunGit("push")
	carol.RunGit("cherry-pick", original)
	repotest.PushProvisionally(t, carol, "main")
	bob.RunGit("fetch", "origin", "main")
	picked := bob.GetRevision("FETCH_HEAD")
	repotest.HealAndWaitForEmptyJournal(t, cluster)

	bob.RunExpectingFailure("without valid access", "git", "push", "origin", picked+":refs/heads/topic")
	bob.Run("sh", "-c", "git fetch && git rebase origin/main && git push origin HEAD:main")

	require.Equal(t, "fix", bob.RunGit("show", "origin/main:fix.txt"))
}

func TestNoticeOfAPushOnARevokedCommitLeadsToARebaseThatOmitsIt(t *testing.T) {
	t.Parallel()
	cluster, bob := pullRevokedPush(t)
	repotest.PushProvisionally(t, bob, "HEAD:refs/heads/side")
	repotest.HealAndWaitForEmptyJournal(t, cluster)
	advice := "git fetch origin main && git rebase --onto origin/main " + bob.GetRevision("HEAD~1")[:12]

	output, err := bob.TryRun("git", "push", "origin", "HEAD:refs/heads/side")

	require.Error(t, err)
	require.Contains(t, output, advice)
	require.NotContains(t, output, "git pull")
	_, dismissal, _ := strings.Cut(output, "dismiss this:  ")
	dismissal, _, _ = strings.Cut(dismissal, "\n")
	bob.Run("sh", "-c", advice+" && git push origin HEAD:refs/heads/side && "+dismissal)
	require.Equal(t, "bob", bob.RunGit("show", "origin/side:bob.txt"))
	require.NotContains(t, bob.RunGit("ls-tree", "origin/side"), "revoked")
	require.Equal(t, 1, strings.Count(bob.RunGit("ls-remote", "origin"), "refs/diverged/"))
}
