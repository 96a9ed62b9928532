package artist_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// killingGit runs the real git, and kills its caller after the call whose number
// is $KILL_AFTER among those that change the clone or the server.
const killingGit = `#!/bin/sh
case $1 in
update-index | commit | push | fetch | update-ref | checkout | read-tree) echo >>"$CALL_LOG" ;;
*) exec "$REAL_GIT" "$@" ;;
esac
"$REAL_GIT" "$@"
status=$?
[ "$(wc -l <"$CALL_LOG")" -ne "$KILL_AFTER" ] || kill -9 "$PPID"
exit $status
`

// withGitWrapper makes git-causal run script as git. The script finds the real one in $REAL_GIT.
func (a artist) withGitWrapper(script string) artist {
	a.t.Helper()
	directory := a.t.TempDir()
	testcluster.WriteProgram(a.t, filepath.Join(directory, "git"), script)
	return a.withEnvironment("PATH="+directory+string(os.PathListSeparator)+a.Run("printenv", "PATH"),
		"REAL_GIT="+testcluster.RequireProgram(a.t, "git", "apt-get install git"))
}

// runKilledAfter runs git-causal with killingGit, and reports whether it was killed.
func (a artist) runKilledAfter(callCount int, arguments ...string) bool {
	a.t.Helper()
	shell := a.withGitWrapper(killingGit).
		withEnvironment("CALL_LOG="+filepath.Join(a.t.TempDir(), "calls"), fmt.Sprint("KILL_AFTER=", callCount))
	_, err := shell.TryRun("git-causal", arguments...)
	if err != nil && !strings.Contains(err.Error(), "signal: killed") {
		a.t.Fatal(err)
	}
	return err != nil
}

// forEachKillPoint runs scenario in a new repository with each call count, until
// the command under test is no longer killed.
func forEachKillPoint(t *testing.T, scenario func(studio *studio, callCount int) (wasKilled bool)) {
	t.Parallel()
	callCount := 1
	for scenario(seedStudio(t, testcluster.GetShared(t)), callCount) {
		callCount++
	}
	if callCount < 4 {
		t.Fatalf("the command was killed at only %d points", callCount-1)
	}
}

func TestKilledRescueLosesNothingAndResumes(t *testing.T) {
	forEachKillPoint(t, func(studio *studio, callCount int) bool {
		alice := studio.join("alice", "a")
		alice.CommitFile(notes, "kept")
		alice.WriteFile(harbor, "alice's harbor")
		alice.WriteFile("scratch.txt", "uncommitted")
		studio.join("bob", "b").edit(harbor, "bob's harbor")

		wasKilled := alice.runKilledAfter(callCount, "rescue")
		alice.runCausal("rescue")
		alice.runCausal("submit")

		alice.expectFile(harbor, "bob's harbor")
		alice.expectFile(notes, "kept")
		alice.expectChanges("?? scratch.txt")
		studio.expectPushed(alice.RunGit("branch", "--list", "--format=%(refname:short)", "rescue/*"), harbor, "alice's harbor")
		return wasKilled
	})
}

func TestKilledSubmitLandsOnce(t *testing.T) {
	forEachKillPoint(t, func(studio *studio, callCount int) bool {
		alice := studio.join("alice", "a")
		alice.runCausal("lock", harbor)
		alice.WriteFile(harbor, "harbor v1")
		studio.join("bob", "b").edit(docks, "docks v1")

		wasKilled := alice.runKilledAfter(callCount, "submit", "-m", "Light the harbor")
		alice.runCausal("submit", "-m", "Light the harbor")

		studio.expectLocks()
		alice.expectFile(harbor, "harbor v1")
		alice.expectStatus()
		if count := strings.Count(alice.RunGit("log", "--no-merges", "--format=%s", "origin/main"), "Light the harbor"); count != 1 {
			t.Fatalf("after a kill at call %d the commit landed %d times", callCount, count)
		}
		return wasKilled
	})
}

func TestKilledSyncResumes(t *testing.T) {
	forEachKillPoint(t, func(studio *studio, callCount int) bool {
		alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
		bob.RunGit("switch", "-c", "props")
		bob.edit(harbor, "harbor v1")
		alice.RunGit("switch", "-c", "work")
		alice.CommitFile(notes, "unpushed")

		wasKilled := alice.runKilledAfter(callCount, "lock", "--sync", harbor)
		alice.runCausal("lock", "--sync", harbor)

		alice.expectFile(harbor, "harbor v1")
		alice.expectFile(notes, "unpushed")
		alice.expectStatus(harbor+" locked edit push", notes+" mergeable edit push")
		return wasKilled
	})
}

func TestCloneResumesAFailedCheckout(t *testing.T) {
	t.Parallel()
	for _, directoryOption := range []string{"--all", "--dir=Maps"} {
		t.Run(directoryOption, func(t *testing.T) {
			studio := newStudio(t)
			alice := artist{studio.cluster.NewUserShell("alice"), t}
			cloneArguments := []string{"clone", studio.GetURL("a"), "game", directoryOption}
			// A required filter fails the checkout halfway.
			attributesPath := filepath.Join(alice.Home, ".config/git/attributes")
			alice.WriteFile(attributesPath, "readme.txt filter=broken\n")
			alice.RunGit("config", "--global", "filter.broken.required", "true")
			alice.RunGit("config", "--global", "filter.broken.smudge", "false")
			alice.expectRefusal(exitFailure, cloneArguments...)
			alice.Run("rm", attributesPath)
			game := alice.enter("game")
			game.RunGit("status")
			require.Contains(t, game.expectRefusal(exitUsage, "submit", "-m", "Delete everything"), "git causal clone")

			game.WriteFile(notes, "edited")
			require.Contains(t, alice.expectRefusal(exitLocalEdits, cloneArguments...), notes)
			game.expectFile(notes, "edited")
			game.Run("rm", notes)
			alice.runCausal(cloneArguments...)

			game.expectFile(harbor, "harbor v0")
			game.expectChanges()
			alice.expectRefusal(exitUsage, cloneArguments...)
		})
	}
}

func TestKilledSingleBranchCloneResumes(t *testing.T) {
	forEachKillPoint(t, func(studio *studio, callCount int) bool {
		alice := artist{studio.cluster.NewUserShell("alice"), t}
		arguments := []string{"clone", "--single-branch", studio.GetURL("a"), "game"}
		wasKilled := alice.runKilledAfter(callCount, arguments...)
		// A clone that was killed after its checkout is complete, and refuses the repetition.
		output, _ := alice.TryRun("git-causal", arguments...)
		t.Log(output)
		alice = alice.enter("game")
		alice.expectFile(harbor, "harbor v0")
		alice.expectChanges()
		return wasKilled
	})
}
