package artist_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/storage/datadir"
	"causal.example/causal/internal/testing/testcluster"
)

func TestAdviceOmitsARevokedCommitAndKeepsTheSubmittersEarlierOne(t *testing.T) {
	t.Parallel()
	s := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
	bob, carol := s.joinWithClone("bob", "c"), s.Clone("carol", "c")
	bob.RunGit("switch", "-c", "side")
	bob.RunGit("push", "-u", "origin", "side")
	earlier := bob.CommitFile("earlier.txt", "earlier\n")
	bob.RunGit("push", "origin", "HEAD:refs/heads/topic")
	carol.RunGit("pull", "origin", "topic")
	s.cluster.Partition("c")
	s.cluster.WaitForQuorumLoss("c")
	s.cluster.WaitForReplicas("a", "b")
	bob.limitToReplica(s, "c")
	admin := s.NewClient("admin", "a")
	account, _, err := admin.GetUserAccount(t.Context(), "carol")
	require.NoError(t, err)
	for _, token := range account.Tokens {
		_, err := admin.RevokeToken(t.Context(), "carol", token.ID)
		require.NoError(t, err)
	}
	carol.CommitFile("revoked.txt", "revoked\n")
	carol.RunGit("push", "origin", "HEAD:side")
	bob.RunGit("pull")
	s.cluster.Heal()
	s.cluster.WaitForReplicas("c")
	testcluster.WaitUntil(t, "replica c has replayed its journal", func() bool {
		entries, err := filepath.Glob(filepath.Join(s.cluster.GetReplica("c").DataDirectory, string(datadir.PartProvisional), "*"))
		return err == nil && len(entries) == 0
	})
	bob.CommitFile("later.txt", "later\n")
	followAdvice := func(prefix string) string {
		output, err := bob.TryRun("git", "causal", "submit")
		require.Error(t, err)
		require.Contains(t, output, prefix)
		_, command, _ := strings.Cut(output, prefix)
		command, _, _ = strings.Cut(command, "\n")
		bob.Run("sh", "-c", strings.TrimSuffix(command, " && git causal submit"))
		return output
	}

	require.Contains(t, followAdvice("run this and submit again:  "), "git cherry-pick: "+earlier)

	bob.RunGit("cherry-pick", earlier)
	bob.runCausal("submit")
	clone := artist{s.Clone("alice", "c", "--branch", "side"), t}
	clone.expectFile("earlier.txt", "earlier\n")
	clone.expectFile("later.txt", "later\n")
	require.NoFileExists(t, clone.GetPath("revoked.txt"))
}

func TestRescueSavesAnEditOnARevokedCommitAndDoesNotAllowThatCommit(t *testing.T) {
	t.Parallel()
	s := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
	bob, carol := s.joinWithClone("bob", "c"), s.Clone("carol", "c")
	s.cutOffOfficeC(bob)
	admin := s.NewClient("admin", "a")
	account, _, err := admin.GetUserAccount(t.Context(), "carol")
	require.NoError(t, err)
	for _, token := range account.Tokens {
		_, err := admin.RevokeToken(t.Context(), "carol", token.ID)
		require.NoError(t, err)
	}
	carol.CommitFile("revoked.txt", "revoked\n")
	carol.RunGit("push")
	bob.RunGit("pull")
	bob.CommitFile(harbor, "harbor by bob")
	s.reconnectOfficeC()
	s.joinWithClone("alice", "c").edit(harbor, "harbor by alice")

	bob.runCausal("rescue", harbor)

	bob.RunExpectingFailure("without valid access", "git", "causal", "submit")
	branch := bob.RunGit("for-each-ref", "--format=%(refname:lstrip=3)", "refs/remotes/origin/rescue")
	artist{s.Clone("alice", "c", "--branch", branch), t}.expectFile(harbor, "harbor by bob")
}
