package submit_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/server/repo/repotest"
)

// The two commits have one parent, author, time and subject, like a commit and its amend.
func TestSiblingCommitsOfOneSecondLandThroughTheMajorityAndACutOffReplica(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, base := repotest.SeedRepository(cluster)
	alice, bob := repository.Clone("alice", "c"), repository.Clone("bob", "a")
	commitSibling := func(path string) string {
		alice.RunGit("switch", "--detach", base)
		alice.WriteFile(path, path)
		alice.RunGit("add", path)
		alice.Run("env", "GIT_AUTHOR_DATE=1700000000 +0000", "GIT_COMMITTER_DATE=1700000000 +0000", "git", "commit", "--message", "Export")
		return alice.GetRevision("HEAD")
	}
	first, second := commitSibling("first.txt"), commitSibling("second.txt")
	repotest.CutOffReplicaC(cluster)
	bob.CommitFile("bob.txt", "bob\n")
	bob.RunGit("push")
	alice.RunGit("push", "--no-verify", repository.GetURL("a"), first+":refs/for/main")
	repotest.PushProvisionally(t, alice, second+":refs/for/main")

	repotest.HealAndReplay(cluster, alice)

	repotest.WaitForCommitOnMain(t, bob, second)
	bob.RunGit("pull")
	repotest.RequireContent(t, bob, "first.txt", "first.txt")
	repotest.RequireContent(t, bob, "second.txt", "second.txt")
	require.Empty(t, bob.RunGit("ls-remote", "origin", "refs/diverged/*"))
}
