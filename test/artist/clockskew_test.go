package artist_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// pushDatedCommits pushes commitCount empty commits whose committer date is unixTime.
func (a artist) pushDatedCommits(commitCount int, unixTime int64) {
	for range commitCount {
		a.withEnvironment(fmt.Sprintf("GIT_COMMITTER_DATE=%d +0000", unixTime)).
			RunGit("commit", "--allow-empty", "-m", "Change nothing")
	}
	a.RunGit("push")
}

// "git rev-list --not --remotes" ends its walk by committer dates. Here it lists one pushed commit, so it
// returns as many single-parent commits as there are unpushed ones, although one of those is a merge.
func TestSyncKeepsAnUnpushedMergeDespiteClockSkew(t *testing.T) {
	studio := newStudio(t)
	studio.startBranch("carol", "props", "main").edit(docks, "docks v1")
	studio.startBranch("carol", "lighting", "main").pushDatedCommits(10, 3_000_000_000)
	alice := studio.join("alice", "a")
	alice.pushDatedCommits(1, 4_000_000_000)
	bob := studio.join("bob", "a")
	bob.withEnvironment("GIT_COMMITTER_DATE=4000000002 +0000").RunGit("merge", "-m", "Merge props first", "origin/props")
	merge := bob.GetRevision("HEAD")
	alice.pushDatedCommits(2, 2_000_000_000)
	alice = alice.withEnvironment("GIT_COMMITTER_DATE=4000000001 +0000")
	alice.RunGit("merge", "--no-edit", "origin/props")
	alice.edit(harbor, "harbor v1")

	bob.runCausal("lock", "--sync", harbor)

	bob.expectFile(harbor, "harbor v1")
	require.Equal(t, merge, bob.GetRevision("HEAD^"))
}
