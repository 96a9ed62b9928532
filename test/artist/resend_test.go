package artist_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

const resendAdvice = "git causal resend"

func (a artist) listKeptRefs() string {
	return a.RunGit("for-each-ref", "--format=%(refname)", "refs/causal/provisional", "refs/causal/lost")
}

// limitToReplica makes the clone's other replicas unknown to it, as if its office had no link to them.
func (a artist) limitToReplica(s *studio, replicaName string) {
	a.RunGit("config", "--replace-all", "causal.replica", s.cluster.GetReplica(replicaName).URL)
}

func startStudioWithCutOffClone(t *testing.T) (*studio, artist) {
	t.Parallel()
	studio := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
	alice := studio.joinWithClone("alice", "c")
	studio.cluster.Partition("c")
	studio.cluster.WaitForQuorumLoss("c")
	studio.cluster.WaitForReplicas("a", "b")
	return studio, alice
}

func TestCommandsLeaveACutOffReplicaForOneWithAMajority(t *testing.T) {
	studio, alice := startStudioWithCutOffClone(t)
	alice.WriteFile(notes, "new\n")
	require.NotContains(t, alice.runCausal("submit", "-m", "Add a note"), "provisional")
	studio.expectPushed("main", notes, "new\n")

	alice.edit(harbor, "harbor v1")
	alice.RunGit("pull", "--rebase")
	alice.expectFile(notes, "new\n")
	require.NotContains(t, alice.runCausal("status"), "offline")
	studio.expectPushed("main", harbor, "harbor v1")
}

func TestProvisionalPushesAreResentAfterTheirReplicaLosesItsDisk(t *testing.T) {
	studio, alice := startStudioWithCutOffClone(t)
	alice.limitToReplica(studio, "c")
	alice.WriteFile(notes, "submitted\n")
	require.Contains(t, alice.runCausal("submit", "-m", "Add a note"), "provisional")
	alice.RunGit("switch", "-c", "side")
	alice.CommitFile("side.txt", "pushed\n")
	require.Contains(t, alice.RunGit("push", "-u", "origin", "side"), "provisional")
	alice.RunGit("switch", "main")
	require.Len(t, strings.Fields(alice.listKeptRefs()), 2)
	studio.join("bob", "a").edit(docks, "docks v1")
	require.NoError(t, studio.cluster.GetReplica("c").Wipe())
	studio.cluster.Heal()
	studio.cluster.Restart("c")

	alice.RunExpectingFailure(resendAdvice, "git", "pull", "--rebase")
	require.Contains(t, alice.RunGit("pull", "--rebase"), "Add a note")
	alice.expectFile(notes, "submitted\n")
	require.Contains(t, alice.runCure(alice.runCausal("status")), "No local branch has its commits")
	alice.runCausal("submit")

	studio.expectPushed("main", notes, "submitted\n")
	studio.expectPushed("side", "side.txt", "pushed\n")
	require.Equal(t, alice.GetRevision("origin/main"), alice.GetRevision("HEAD"))
	require.Empty(t, alice.listKeptRefs())
}

func TestKeptRefEndsWhenAMajorityHasTheProvisionalPush(t *testing.T) {
	studio, alice := startStudioWithCutOffClone(t)
	alice.limitToReplica(studio, "c")
	alice.WriteFile(notes, "new\n")
	alice.runCausal("submit", "-m", "Add a note")
	require.NotContains(t, alice.runCausal("status"), resendAdvice)
	require.NotEmpty(t, alice.listKeptRefs())
	studio.cluster.Heal()
	studio.cluster.WaitForReplicas("c")

	testcluster.WaitUntil(t, "the kept ref is deleted", func() bool {
		require.NotContains(t, alice.runCausal("status"), resendAdvice)
		return alice.RunGit("for-each-ref", "refs/causal") == ""
	})
}

// startRestorableStudio returns a studio with one replica, and a function that restores its seeded state.
func startRestorableStudio(t *testing.T) (_ *studio, restore func()) {
	return startRestorableStudioWith(t, func(artist) {})
}

// startRestorableStudioWith lets the admin change the studio before its backup.
func startRestorableStudioWith(t *testing.T, prepare func(admin artist)) (_ *studio, restore func()) {
	studio := startSingleReplicaStudio(t)
	prepare(studio.join("admin", "a"))
	return studio, studio.createBackup()
}

func startSingleReplicaStudio(t *testing.T) *studio {
	t.Parallel()
	return seedStudio(t, testcluster.Start(t, testcluster.Options{VoterCount: 1}))
}

// createBackup returns a function that restores the current state of a studio with one replica.
func (s *studio) createBackup() (restore func()) {
	t, cluster, replica := s.t, s.cluster, s.cluster.GetReplica("a")
	admin, directory := testcluster.NewShell(t), filepath.Join(t.TempDir(), "backup")
	admin.Environment = append(admin.Environment, "CAUSAL_SERVER="+replica.URL, "CAUSAL_TOKEN="+cluster.Tokens["admin"])
	admin.Run("causald", "backup", directory)
	return func() {
		require.NoError(t, replica.Wipe())
		admin.Run("causald", "restore", "--keep-tokens", "--config", replica.ConfigPath, directory)
		cluster.Restart("a")
	}
}

func TestEachUserResendsTheirOwnCommitsAfterARestore(t *testing.T) {
	studio, restore := startRestorableStudio(t)
	alice, bob, carol := studio.joinWithClone(
		"alice",
		"a",
	), studio.joinWithClone(
		"bob",
		"a",
	), studio.joinWithClone(
		"carol",
		"a",
	)
	// The later clones never download the first version.
	alice.edit(harbor, "harbor v1")
	alice.edit(harbor, "harbor v2")
	bob.edit(docks, "docks v1")
	carol.WriteFile(notes, "carol\n")
	carol.runCausal("submit", "-m", "Rewrite the notes")
	bob.CommitFile("draft.txt", "never pushed\n")
	restore()

	refusal := carol.expectRefusal(exitLocalEdits, "submit")
	testcluster.RequireContainsAll(t, refusal, "restored to an earlier state", "Rewrite the notes", "alice, bob")
	carolOutput := carol.endWait(carol.runCure(refusal))
	require.Contains(t, carolOutput, "Commits of alice, bob that are still missing from main: 3")
	carol.expectFile(harbor, "harbor v0")
	bobOutput := bob.endWait(bob.runCure(bob.RunExpectingFailure("Edit "+docks, "git", "pull", "--rebase")))
	studio.expectPushed("main", docks, "docks v0")
	alice.RunGit("fetch")
	alice.RunGit("rebase")
	alice.expectFile(harbor, "harbor v2")
	alice.runCure(alice.runCausal("status"))
	require.Equal(t, "Edit draft.txt\nEdit "+docks, bob.RunGit("log", "--format=%s", "origin/main..HEAD"))
	bob.submitUnpushedWork(bobOutput, docks)
	carol.submitUnpushedWork(carolOutput)

	studio.expectLocks()
	for _, user := range []artist{alice, bob, carol} {
		require.NotContains(t, user.RunGit("pull", "--rebase"), resendAdvice)
		user.expectFile(harbor, "harbor v2")
		user.expectFile(docks, "docks v1")
		user.expectFile(notes, "carol\n")
		user.RunGit("log", "--patch")
	}
	require.Len(t, strings.Fields(studio.Clone("admin", "a").RunGit("rev-list", "--no-merges", "HEAD")), 6)
	require.Contains(t, alice.runCausal("resend"), "Nothing to resend")
}

func TestResendNamesTheAuthorOfAMissingEditThatItBuildsOn(t *testing.T) {
	studio, restore := startRestorableStudio(t)
	alice, bob := studio.joinWithClone("alice", "a"), studio.joinWithClone("bob", "a")
	alice.edit(harbor, "harbor v1")
	bob.edit(harbor, "harbor v2")
	restore()

	refusal := bob.expectRefusal(exitLocalEdits, "resend")
	testcluster.RequireContainsAll(t, refusal, harbor, "alice")
	bob.runCure(refusal)
	studio.expectPushed("main", harbor, "harbor v2")
	require.NotContains(t, alice.RunGit("pull", "--rebase"), resendAdvice)
	alice.expectFile(harbor, "harbor v2")
}

func TestResendDiscardTakesTheMissingCommitsOffTheLocalBranch(t *testing.T) {
	studio, restore := startRestorableStudio(t)
	alice := studio.joinWithClone("alice", "a")
	lostRevision := alice.edit(harbor, "harbor v1")
	alice.CommitFile("draft.txt", "never pushed\n")
	restore()

	alice.runCausal("resend", "--discard")

	alice.expectFile(harbor, "harbor v0")
	alice.expectFile("draft.txt", "never pushed\n")
	studio.expectPushed("main", harbor, "harbor v0")
	require.Equal(t, lostRevision, alice.RunGit("for-each-ref", "--format=%(objectname)", "refs/causal/archived"))
	require.NotContains(t, alice.runCausal("status"), resendAdvice)
	alice.runCausal("submit")
	studio.expectPushed("main", harbor, "harbor v0")
}

func TestResendRecoversWorkThatAStockCloneHasAlreadyDropped(t *testing.T) {
	studio, restore := startRestorableStudio(t)
	alice := studio.join("alice", "a")
	alice.edit(harbor, "harbor v1")
	alice.RunGit("switch", "-c", "props")
	alice.edit(crate, "crate v1")
	alice.RunGit("switch", "main")
	restore()
	alice.RunGit("pull", "--rebase")
	alice.expectFile(harbor, "harbor v0")

	alice.runCure(alice.runCausal("status"))
	alice.expectFile(harbor, "harbor v1")
	studio.expectPushed("main", harbor, "harbor v1")
	studio.expectPushed("props", crate, "crate v1")
	studio.expectLocks()
}

func TestResendKeepsAnEditThatConflictsWithOneMadeAfterTheRestore(t *testing.T) {
	studio, restore := startRestorableStudio(t)
	alice := studio.joinWithClone("alice", "a")
	lostRevision := alice.edit(harbor, "alice's harbor")
	restore()
	studio.join("bob", "a").edit(harbor, "bob's harbor")

	cures := listCures(alice.runCausal("resend"))
	alice.expectFile(harbor, "alice's harbor")
	alice.RunExpectingFailure("git causal rescue", "sh", "-c", cures[0])
	require.Equal(t, lostRevision, alice.RunGit("for-each-ref", "--format=%(objectname)", "refs/causal/archived"))
	studio.expectPushed("main", harbor, "bob's harbor")
	studio.expectLocks()
}

func TestResendKeepsALostMergeWithoutOtherUsersCommits(t *testing.T) {
	studio, restore := startRestorableStudio(t)
	alice, bob := studio.joinWithClone("alice", "a"), studio.joinWithClone("bob", "a")
	bob.edit(docks, "docks v1")
	alice.CommitFile(notes, "alice\n")
	alice.RunGit("pull", "--no-commit")
	alice.CommitFile("Maps/readme.txt", "changed in the merge\n")
	alice.RunGit("push")
	restore()

	alice.submitUnpushedWork(alice.endWait(alice.runCausal("resend")))
	studio.expectPushed("main", notes, "alice\n")
	studio.expectPushed("main", "Maps/readme.txt", "changed in the merge\n")
	studio.expectPushed("main", docks, "docks v0")
	require.Equal(t, alice.GetRevision("origin/main"), alice.GetRevision("HEAD"))
}

func TestRestoreIsReportedToTheHolderOfALockThatItLost(t *testing.T) {
	studio, restore := startRestorableStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.runCausal("lock", harbor)
	restore()

	alice.runCure(alice.RunGit("fetch"))
	studio.expectLocks(harbor + ":alice")
	require.NotContains(t, alice.runCausal("status"), "restored")
}

func TestResendMergesNoLockableTextByLine(t *testing.T) {
	studio, restore := startRestorableStudioWith(t, func(admin artist) {
		admin.WriteFile(".gitattributes", testcluster.Attributes+notes+" lockable\n")
		admin.runCausal("submit", "-m", "Make the notes lockable")
	})
	alice := studio.joinWithClone("alice", "a")
	alice.edit(notes, "alice\n"+seededNotes)
	restore()
	studio.join("bob", "a").edit(notes, seededNotes+"bob\n")

	alice.RunExpectingFailure(notes, "sh", "-c", listCures(alice.runCausal("resend"))[0])
	studio.expectPushed("main", notes, seededNotes+"bob\n")
	alice.expectFile(notes, "alice\n"+seededNotes)
}

func TestResendKeepsUncommittedChangesAndTheirLock(t *testing.T) {
	studio, restore := startRestorableStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.edit(harbor, "harbor v1")
	restore()
	alice.runCausal("status")
	alice.runCausal("lock", docks)
	alice.WriteFile(docks, "uncommitted docks")
	alice.WriteFile(harbor, "uncommitted harbor")

	alice.runCausal("resend")
	studio.expectPushed("main", harbor, "harbor v1")
	studio.expectLocks(docks + ":alice")
	alice.expectFile(docks, "uncommitted docks")
	alice.expectFile(harbor, "uncommitted harbor")
}

func TestResentProvisionalSubmitAddsNothingWhenItsReplicaReturns(t *testing.T) {
	studio, alice := startStudioWithCutOffClone(t)
	alice.limitToReplica(studio, "c")
	alice.WriteFile(notes, "new\n")
	alice.runCausal("submit", "-m", "Add a note")
	bob := studio.join("bob", "a")
	bob.edit(docks, "docks v1")
	alice.RunGit("config", "--add", "causal.replica", studio.cluster.GetReplica("a").URL)
	alice.submitUnpushedWork(alice.runCure(alice.expectRefusal(exitLocalEdits, "submit")))
	bob.RunGit("pull")
	bob.CommitFile(notes, seededNotes)
	bob.RunGit("push")

	studio.cluster.Heal()
	testcluster.WaitUntil(t, "the replay", func() bool {
		_, isStale, err := studio.NewClient("alice", "c").ListMissingRevisions(t.Context(), nil)
		return err == nil && !isStale
	})
	studio.expectPushed("main", notes, seededNotes)
	require.NotContains(t, alice.runCausal("status"), "diverged")
}

func TestCommitIsMissingFromTheTrunkAlthoughAnotherBranchHasItAgain(t *testing.T) {
	studio, restore := startRestorableStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.edit(harbor, "harbor v1")
	bob := studio.joinWithClone("bob", "a")
	bob.RunGit("switch", "-c", "props")
	bob.RunGit("branch", "-D", "main")
	bob.edit(crate, "crate v1")
	restore()
	bob.runCausal("resend")
	studio.expectPushed("props", harbor, "harbor v1")
	studio.expectPushed("main", harbor, "harbor v0")

	alice.runCure(alice.RunGit("fetch"))
	studio.expectPushed("main", harbor, "harbor v1")
	require.NotContains(t, alice.runCausal("status"), resendAdvice)
	studio.expectLocks()
}

func TestResendDoesNotForkAFileThatWasMovedAgainAfterTheRestore(t *testing.T) {
	studio, restore := startRestorableStudio(t)
	moveHarbor := func(user artist, destination string) {
		user.runCausal("lock", harbor)
		user.RunGit("rm", "--quiet", harbor)
		user.WriteFile(destination, "the harbor, saved as "+destination)
		user.runCausal("submit", "-m", "Move the harbor to "+destination)
	}
	alice := studio.joinWithClone("alice", "a")
	moveHarbor(alice, "Port/Harbor.umap")
	restore()
	moveHarbor(studio.joinWithClone("bob", "a"), "Bay/Harbor.umap")
	tip := studio.getTip("main")

	output := alice.runCausal("resend")

	alice.RunExpectingFailure(harbor, "sh", "-c", listCures(output)[0])
	require.Equal(t, tip, studio.getTip("main"))
	alice.expectFile("Port/Harbor.umap", "the harbor, saved as Port/Harbor.umap")
}
