package artist_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestClonesFailOverToAnotherOffice(t *testing.T) {
	t.Parallel()
	studio := seedStudio(t, testcluster.Start(t, testcluster.Options{}))
	alice := studio.joinWithClone("alice", "b")
	studio.cluster.GetReplica("b").Kill()
	studio.cluster.WaitForLeader("a")

	alice.edit(harbor, "harbor v1")
	alice.RunGit("pull")
	alice.RunGit("lfs", "lock", docks)
	alice.CommitFile(docks, "docks v1")
	alice.RunGit("push")
	studio.expectPushed("main", docks, "docks v1")

	studio.cluster.Restart("b")
	alice.RunGit("fetch")
	require.Contains(t, alice.RunGit("lfs", "env"), "Endpoint="+studio.GetURL("b"))
}

func TestClonesLeaveAPausedReplica(t *testing.T) {
	t.Parallel()
	studio := seedStudio(t, testcluster.Start(t, testcluster.Options{}))
	alice := studio.joinWithClone("alice", "b")
	studio.cluster.GetReplica("b").Pause()

	alice.edit(harbor, "harbor v1")
	studio.expectPushed("main", harbor, "harbor v1")
}

func TestSubmitLeavesAReplicaThatPausesDuringThePush(t *testing.T) {
	t.Parallel()
	studio := seedStudio(t, testcluster.Start(t, testcluster.Options{}))
	alice := studio.joinWithClone("alice", "b")
	alice.WriteFile(".git/hooks/pre-push", fmt.Sprintf("#!/bin/sh\nkill -STOP %d\n", studio.cluster.GetReplica("b").GetPID()))
	alice.Run("chmod", "+x", ".git/hooks/pre-push")
	alice.Environment = append(alice.Environment, "GIT_HTTP_LOW_SPEED_TIME=10") // Replaces only the duration.

	alice.WriteFile(notes, "new\n")
	alice.runCausal("submit", "-m", "Add a note")
	studio.expectPushed("main", notes, "new\n")
}

func TestCutOffOfficeGrantsNothingAndTakesText(t *testing.T) {
	t.Parallel()
	studio := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
	alice := studio.join("alice", "c")
	alice.runCausal("lock", harbor)
	studio.cluster.Partition("c")
	studio.cluster.WaitForQuorumLoss("c")

	alice.expectRefusal(exitOffline, "lock", docks)
	testcluster.RequireContainsAll(t, alice.runCausal("locks"), "offline", harbor)
	require.Contains(t, alice.runCausal("unlock", harbor), "Queued")
	alice.WriteFile(notes, "provisional")
	require.Contains(t, alice.runCausal("submit", "-m", "Add a note"), "this office")

	studio.cluster.Heal()
	studio.cluster.WaitForReplicas("a", "b", "c")
	alice.expectStatus()
	studio.expectLocks()
}

func TestStatusReportsADivergedPushUntilItIsDeleted(t *testing.T) {
	t.Parallel()
	studio := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
	alice, bob := studio.join("alice", "c"), studio.join("bob", "a")
	studio.cluster.Partition("c")
	studio.cluster.WaitForQuorumLoss("c")
	studio.cluster.WaitForReplicas("a", "b")
	alice.WriteFile(notes, "alice\n")
	alice.runCausal("submit", "-m", "Rewrite the notes")
	bob.WriteFile(notes, "bob\n")
	bob.runCausal("submit", "-m", "Rewrite the notes too")
	studio.cluster.Heal()

	const divergedText = "diverged and is not on the branch"
	var notice string
	testcluster.WaitUntil(t, "status reports the diverged push", func() bool {
		notice = alice.runCausal("status")
		return strings.Contains(notice, divergedText)
	})
	if output := bob.runCausal("status"); strings.Contains(output, divergedText) {
		t.Fatalf("bob is told of alice's push:\n%s", output)
	}
	cures := listCures(notice)
	alice.RunExpectingFailure(notes, "sh", "-c", cures[0])
	alice.WriteFile(notes, "alice\nbob\n")
	alice.runCure(alice.expectRefusal(exitUsage, "submit"))
	alice.Run("sh", "-c", cures[1])
	studio.expectPushed("main", notes, "alice\nbob\n")
	if output := alice.runCausal("status"); strings.Contains(output, divergedText) {
		t.Fatalf("the notice remains after its ref was deleted:\n%s", output)
	}
}

func TestSubmitFinishesItsCheckoutWhenTheReplicaStopsAfterThePush(t *testing.T) {
	t.Parallel()
	studio := seedStudio(t, testcluster.Start(t, testcluster.Options{}))
	alice := studio.joinWithClone("alice", "b")
	studio.join("bob", "a").edit(docks, "docks v1")
	// The only update of origin/main is the fetch of the rebuilt commit.
	alice.WriteFile(".git/hooks/reference-transaction", fmt.Sprintf(
		"#!/bin/sh\nif grep -q refs/remotes/origin/main && [ $1 = committed ]; then rm $0; kill -9 %d; fi\n", studio.cluster.GetReplica("b").GetPID()))
	alice.Run("chmod", "+x", ".git/hooks/reference-transaction")

	alice.WriteFile(notes, "new\n")
	alice.runCausal("submit", "-m", "Add a note")

	require.NoFileExists(t, alice.GetPath(".git/hooks/reference-transaction"))
	alice.expectFile(docks, "docks v1")
	alice.expectChanges()
}
