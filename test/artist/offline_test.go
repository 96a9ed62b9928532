package artist_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/testing/testcluster"
)

type statusOutput struct {
	IsOffline  bool `json:"is_offline"`
	AgeSeconds int  `json:"age_seconds"`
	Files      []struct {
		Path         string
		State        string
		IsSafeToEdit bool `json:"safe_to_edit"`
		IsSafeToPush bool `json:"safe_to_push"`
	}
	Notices []struct{ Kind, Path string }
}

// expectStatus compares "path state", followed by "edit" and "push" where they are safe.
func (a artist) expectStatus(expected ...string) statusOutput {
	a.t.Helper()
	var status statusOutput
	a.readJSON(&status, "status")
	var actual []string
	for _, file := range status.Files {
		line := file.Path + " " + file.State
		if file.IsSafeToEdit {
			line += " edit"
		}
		if file.IsSafeToPush {
			line += " push"
		}
		actual = append(actual, line)
	}
	if slices.Sort(actual); !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
		a.t.Fatalf("the status is %q; expected %q", actual, expected)
	}
	return status
}

// ageView makes the clone's view look as if it was last updated age ago.
func (a artist) ageView(age time.Duration) {
	a.t.Helper()
	store := localstate.NewStore(a.GetPath(".git"))
	checkpoint, err := store.ReadCheckpoint(api.DefaultScope)
	if err == nil {
		err = store.ApplyChanges(api.DefaultScope, checkpoint.Cursor, api.Changes{Cursor: checkpoint.Cursor}, time.Now().Add(-age))
	}
	require.NoError(a.t, err)
}

func TestStatusJudgesEachFileOnlineAndOffline(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	bob.edit("Props/Barrel.uasset", "barrel v1")
	bob.edit("Props/Rope.uasset", "rope v1")
	alice.RunGit("pull")
	alice.runCausal("lock", harbor)
	bob.runCausal("lock", docks)
	bob.edit(crate, "crate v1")
	alice.CommitFile(crate, "alice")
	for _, path := range []string{docks, notes, "Maps/New.umap", "Props/Rope.uasset"} {
		alice.WriteFile(path, "alice")
	}
	expected := []string{
		harbor + " locked edit push", docks + " held", crate + " conflict", notes + " mergeable edit push",
		"Maps/New.umap new edit push", "Props/Rope.uasset unlocked",
	}

	if alice.expectStatus(expected...).IsOffline {
		t.Fatal("the status is marked offline")
	}
	require.Contains(t, alice.runCausal("status", "props/barrel.uasset"), "Props/Barrel.uasset: not locked")
	alice.goOffline()
	if !alice.expectStatus(expected...).IsOffline {
		t.Fatal("the status is not marked offline")
	}
	testcluster.RequireContainsAll(t, alice.runCausal("log", crate), "offline", bob.GetRevision("HEAD"))
}

func TestEightHourAbsenceWithAForcedRelease(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.joinWithClone("alice", "a"), studio.join("bob", "b")
	bob.runCausal("lock", "Props/Barrel.uasset")
	alice.runCausal("lock", harbor, docks, crate)
	alice.runCausal("status")

	alice.goOffline()
	alice.ageView(8 * time.Hour)
	alice.CommitFile(docks, "alice's docks")
	alice.CommitFile("Maps/New.umap", "alice's new map")
	alice.WriteFile(notes, "written on the train")
	alice.WriteFile(harbor, "alice's harbor, draft")
	require.Contains(t, alice.expectRefusal(exitOffline, "submit", "-m", "Work offline"), "offline")
	alice.WriteFile(harbor, "alice's harbor")
	alice.WriteFile("scratch.txt", "uncommitted")
	testcluster.RequireContainsAll(t, alice.runCausal("locks"), "8 hours ago", "Props/Barrel.uasset", "bob", harbor)
	testcluster.RequireContainsAll(t, alice.expectRefusal(exitOffline, "lock", "Props/Barrel.uasset"), "8 hours ago", "bob")
	require.Contains(t, alice.runCausal("unlock", crate), "Queued")
	alice.expectRefusal(exitOffline, "rescue", harbor)
	studio.expectLocks(harbor+":alice", docks+":alice", crate+":alice", "Props/Barrel.uasset:bob")

	studio.join("admin", "c").runCausal("unlock", "--force", "--reason", "milestone", harbor)
	revision := bob.edit(harbor, "bob's harbor")

	alice.goOnline()
	testcluster.RequireContainsAll(t, alice.runCausal("locks"), "Released "+crate, "Your lock on "+harbor+" was forced: admin", "milestone", "conflicts with a newer edit")
	alice.expectStatus(harbor+" conflict", docks+" locked edit push", notes+" mergeable edit push", "scratch.txt new edit push",
		"Maps/New.umap new edit push")
	refusal := alice.expectRefusal(exitLocalEdits, "submit")
	testcluster.RequireContainsAll(t, alice.runCure(refusal), "rescue/alice/", revision)

	alice.expectFile(harbor, "bob's harbor")
	alice.expectChanges("?? scratch.txt")
	alice.RunGit("push")
	studio.expectPushed("main", notes, "written on the train")
	studio.expectPushed("main", docks, "alice's docks")
	rescueBranch := alice.RunGit("branch", "--list", "--format=%(refname:short)", "rescue/*")
	studio.expectPushed(rescueBranch, harbor, "alice's harbor")
	require.Contains(t, alice.runCausal("scope"), rescueBranch)
	require.Contains(t, alice.runCausal("rescue"), "Nothing to rescue")
}

func TestCloneRestoredFromAnOldBackup(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.joinWithClone("alice", "a"), studio.join("bob", "b")
	alice.runCausal("lock", harbor, docks, crate)
	alice.goOffline()
	alice.runCausal("unlock", harbor, docks)
	alice.Run("cp", "-a", ".", "../backup")

	// After the backup, every lock that it knows ends, and newer ones replace two of them.
	alice.goOnline()
	alice.edit(crate, "crate v1")
	alice.runCausal("lock", harbor)
	bob.runCausal("lock", docks)

	alice.enter("..").Run("sh", "-c", "rm -rf game && mv backup game")
	restored := alice
	restored.expectStatus(crate + " locked edit push")
	restored.goOnline()
	restored.expectStatus(harbor + " locked edit push")
	studio.expectLocks(harbor+":alice", docks+":bob")
	restored.runCure(restored.expectRefusal(exitBehind, "lock", crate))
	restored.expectFile(crate, "crate v1")
}

func TestRelockingSurvivesAQueuedRelease(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.runCausal("lock", harbor)
	alice.goOffline()
	alice.runCausal("unlock", harbor)
	alice.goOnline()

	alice.runCausal("lock", harbor)

	alice.expectStatus(harbor + " locked edit push")
	studio.expectLocks(harbor + ":alice")
}

func TestRescueOnAnUnpushedBranchKeepsOtherCommits(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.RunGit("switch", "-c", "work")
	alice.CommitFile(notes, "kept")
	alice.CommitFile(harbor, "alice's harbor")
	alice.WriteFile("Maps/New.umap", "alice's new map")
	bob.edit("Maps/New.umap", "bob's new map")
	bob.runCausal("lock", harbor)

	var rescue struct{ Branch string }
	alice.readJSON(&rescue, "rescue")
	alice.RunGit("fetch")

	alice.expectStatus(notes + " mergeable edit push")
	alice.runCausal("submit")
	studio.expectPushed("work", notes, "kept")
	studio.expectPushed("work", harbor, "harbor v0")
	studio.expectPushed(rescue.Branch, harbor, "alice's harbor")
	studio.expectPushed(rescue.Branch, "Maps/New.umap", "alice's new map")
}

func TestStatusLeavesALargeBacklogToTheBackground(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithClone("alice", "a")
	request := api.LockRequest{Branch: "main"}
	for index := range 3000 {
		request.Paths = append(request.Paths, fmt.Sprintf("Props/%d.uasset", index))
	}
	if _, err := studio.NewClient("bob", "a").Lock(t.Context(), request); err != nil {
		t.Fatal(err)
	}

	alice.expectStatus()

	store := localstate.NewStore(alice.GetPath(".git"))
	testcluster.WaitUntil(t, "the view has every lock", func() bool {
		view, err := store.ReadView(api.DefaultScope)
		return err == nil && len(view.Records) == len(request.Paths)
	})
}

func TestOnlyANewEditCancelsAQueuedForcedRelease(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.runCausal("lock", harbor, docks, crate)
	for _, path := range []string{harbor, docks, crate} {
		alice.WriteFile(path, "abandoned edit of "+path)
	}
	alice.goOffline()
	alice.runCausal("unlock", "--force", harbor, docks, crate)
	alice.WriteFile(harbor, "new edit")
	alice.RunGit("stash", "push", crate)
	alice.goOnline()
	alice.runCausal("status")
	studio.expectLocks(harbor + ":alice")
}

func TestConflictingEditsAreListedAfterAReconnectionThatAsksForTheScope(t *testing.T) {
	studio := newStudio(t)
	carol := studio.joinWithClone("carol", "a")
	carol.runCausal("scope", "create", "release")
	bob := studio.joinWithClone("bob", "a")
	bob.RunGit("switch", "--no-track", "--create", "fix")
	bob.WriteFile(harbor, "harbor by bob")
	bob.WriteFile(notes, "bob\n")
	bob.goOffline()
	bob.RunExpectingFailure("offline", "git", "causal", "submit", "-m", "Edit", notes)
	carol.edit(harbor, "harbor v1")
	bob.goOnline()

	refusal := bob.RunExpectingFailure("If it will land in default", "git", "causal", "submit", "-m", "Edit", notes)
	bob.runCure(refusal)

	require.Contains(t, bob.runCausal("submit", "-m", "Edit", notes), "edit of "+harbor+" conflicts with a newer edit")
	require.NotContains(t, bob.runCausal("lock", docks), harbor)
	studio.expectPushed("fix", notes, "bob\n")
}
