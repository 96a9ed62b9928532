package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestCutOffOfficeMergesAndDownloadsWhatItsReplicaHas(t *testing.T) {
	t.Parallel()
	studio := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
	alice, bob := studio.join("alice", "c"), studio.join("bob", "c")
	carol := artist{studio.cluster.NewUserShell("carol"), t}
	carol.runCausal("clone", "--dir", "Maps", studio.GetURL("c"), "game")
	carol = carol.enter("game")
	carol.runCausal("setup", "--replica", studio.cluster.GetReplica("c").URL)
	studio.cluster.Partition("c")
	studio.cluster.WaitForQuorumLoss("c")

	alice.WriteFile(notes, "provisional")
	alice.runCausal("submit", "-m", "Add a note")
	require.Contains(t, bob.runCausal("merge"), "cannot reach the other offices")
	bob.expectFile(notes, "provisional")

	alice.RunGit("switch", "-c", "story")
	alice.WriteFile("story.txt", "story")
	alice.runCausal("submit", "-m", "Add the story")
	bob.runCausal("merge", "story")
	bob.expectFile("story.txt", "story")

	carol.runCausal("download", "Props")
	carol.expectFile(crate, alice.ReadFile(crate))
}

func TestOfflineSwitchUsesTheLocksOfTheNewScope(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.joinWithClone("alice", "a"), studio.join("bob", "a")
	bob.runCausal("scope", "create", "release")
	bob.RunGit("fetch")
	bob.RunGit("switch", "release")
	bob.edit(docks, "docks of the release")
	bob.runCausal("lock", harbor)
	pushBranch := func(name string) {
		bob.RunGit("switch", "-c", name, "release")
		bob.WriteFile(notes, name)
		bob.runCausal("submit", "--keep-locks", "-m", "Edit the notes")
		alice.RunGit("fetch")
	}
	pushBranch("early")
	alice.runCausal("lock", harbor)
	alice.runCausal("download")
	pushBranch("late")
	alice.goOffline()

	for _, name := range []string{"release", "early"} {
		alice.RunGit("switch", name)
		require.False(t, alice.isSafeToEdit(harbor), name)
		require.Contains(t, alice.runCausal("status", harbor), "bob", name)
	}
	alice.RunGit("switch", "late")
	refusal := alice.expectRefusal(exitRefused, "unlock", harbor)
	require.Contains(t, refusal, "cannot tell the scope")
	alice.runCure(refusal)
	require.False(t, alice.isSafeToEdit(harbor))

	alice.goOnline()
	alice.runCausal("status")
	studio.expectLocks(harbor+":alice", harbor+":bob")
}

func TestEditAfterAnOfflineUnlockOfACarryIsUnsafe(t *testing.T) {
	s := newCarryStudio(t)
	carol := s.joinWithClone("carol", "a")
	carol.runCausal("lock", "--sync", harbor)
	carol.goOffline()
	require.True(t, carol.isSafeToEdit(harbor))

	carol.runCausal("unlock", harbor)
	carol.runCausal("edit", harbor)
	carol.WriteFile(harbor, "edit of harbor v0")

	carol.expectStatus(harbor + " conflict")
	carol.goOnline()
	carol.expectStatus(harbor + " conflict")
}

func TestOfflineUnlockKeepsACarryThatOnlyTheServerCanReplace(t *testing.T) {
	// The test stops the replicas, because Git LFS bypasses the proxy of goOffline for a loopback address.
	t.Parallel()
	studio := seedStudio(t, testcluster.Start(t, testcluster.Options{}))
	alice, bob := studio.joinWithClone("alice", "a"), studio.join("bob", "a")
	bob.edit(harbor, "harbor of main")
	bob.RunGit("switch", "-c", "props")
	bob.edit(harbor, "harbor of props")
	alice.runCausal("lock", "--sync", harbor)
	alice.WriteFile(notes, "edited")
	alice.runCausal("submit", "-m", "Edit the notes", notes)
	for _, name := range []string{"a", "b", "c"} {
		studio.cluster.GetReplica(name).Kill()
	}

	testcluster.RequireContainsAll(t, alice.runCausal("unlock", harbor), "Queued", "carried files stay")
	alice.expectFile(harbor, "harbor of props")

	studio.cluster.Restart("a", "b", "c")
	alice.runCausal("submit")
	alice.expectFile(harbor, "harbor of main")
	studio.expectLocks()
	studio.expectPushed("main", harbor, "harbor of main")
}

func TestTwoWaitsOfOneWorkingCopyBothGetTheirTurn(t *testing.T) {
	t.Parallel()
	for _, holderBranch := range []string{"main", "props"} {
		t.Run(holderBranch, func(t *testing.T) {
			studio := newStudio(t)
			alice, bob := studio.joinWithClone("alice", "a"), studio.join("bob", "a")
			bob.RunGit("switch", "-C", holderBranch)
			bob.runCausal("lock", harbor, docks)
			waits := []process{alice.startCausal("lock", "--wait", harbor), alice.startCausal("lock", "--wait", docks)}
			for _, wait := range waits {
				wait.waitForOutput("number 1 in the queue")
			}
			bob.WriteFile(harbor, "harbor v1")
			bob.WriteFile(docks, "docks v1")

			bob.runCausal("submit", "-m", "Edit both maps")

			for _, wait := range waits {
				wait.expectExit(0)
			}
			studio.expectLocks(harbor+":alice", docks+":alice")
			alice.expectFile(harbor, "harbor v1")
			alice.expectFile(docks, "docks v1")
			alice.expectWritable(docks, harbor)
		})
	}
}
