package artist_test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// loseReplacedCommit has alice push mistake.txt to feature, and replacer replace that commit. Both fetch the result.
// After a restore that lacks all of it, bob pushes the replacement again.
func loseReplacedCommit(t *testing.T, replacer string) (_ *studio, alice artist, replacement string) {
	studio := startSingleReplicaStudio(t)
	alice, bob := studio.joinWithClone("alice", "a"), studio.joinWithClone("bob", "a")
	alice.RunGit("push", "origin", "main:feature")
	restore := studio.createBackup()
	alice.RunGit("switch", "feature")
	alice.CommitFile("mistake.txt", "text\n")
	alice.RunGit("push")
	user := map[string]artist{"alice": alice, "bob": bob}[replacer]
	user.Run("sh", "-c", "git fetch && git switch feature && git reset --hard origin/main")
	replacement = user.CommitFile("good.txt", "text\n")
	user.RunGit("push", "--force")
	alice.Run("sh", "-c", "git fetch && git reset --hard origin/feature")
	bob.Run("sh", "-c", "git fetch && git switch feature")
	restore()
	bob.runCausal("resend", "--all")
	require.Equal(t, replacement, studio.getTip("feature"))
	return studio, alice, replacement
}

func TestResendOmitsARemovedCommitWhoseReplacementAnotherUserHasResent(t *testing.T) {
	studio, alice, replacement := loseReplacedCommit(t, "alice")

	alice.runCausal("resend")

	require.Equal(t, replacement, studio.getTip("feature"))
	alice.expectNothingToResend()
}

func TestKnownIssueResendRepeatsACommitThatAnotherUserRemovedAndWhoseReplacementIsBack(t *testing.T) {
	studio, alice, replacement := loseReplacedCommit(t, "bob")

	output := alice.runCausal("resend")

	testcluster.FailIfFixed(t, studio.getTip("feature") == replacement, output)
	studio.expectPushed("feature", "mistake.txt", "text\n")
}

func TestResendKeepsLostCommitsAtAServerThatIgnoresQueriesOfRefs(t *testing.T) {
	studio, restore := startRestorableStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.edit(harbor, "harbor v1")
	restore()
	studio.routeThroughProxy(alice, func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/revisions/missing") {
			body, _ := io.ReadAll(request.Body)
			request.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(body, []byte(`"ref":`), []byte(`"new":`))))
		}
		replica.ServeHTTP(writer, request)
	})

	alice.RunExpectingFailure("The server is older than this client", "git", "causal", "resend")

	alice.RunGit("config", "--unset", "http.proxy")
	alice.runCausal("resend")
	studio.expectPushed("main", harbor, "harbor v1")
}

func TestResendCopiesNoCommitThatTheServerHasRebuilt(t *testing.T) {
	t.Parallel()
	for name, hasMissingCommit := range map[string]bool{"on the local branch": false, "in the push": true} {
		t.Run(name, func(t *testing.T) {
			studio, restore := startRestorableStudio(t)
			alice, bob, carol := studio.joinWithClone("alice", "a"), studio.joinWithClone("bob", "a"), studio.joinWithClone("carol", "a")
			submitText := func(user artist, path string) {
				user.RunGit("pull")
				user.CommitFile(path, "new\n")
				user.runCausal("submit")
			}
			submitText(alice, notes)
			if hasMissingCommit {
				submitText(carol, "carol.txt")
			}
			submitText(bob, "bob.txt")
			restore()
			submitText(studio.join("admin", "a"), "admin.txt")
			alice.runCausal("resend")
			alice.RunGit("revert", "--no-edit", "HEAD")
			alice.runCausal("submit")

			bob.runCausal("resend")
			bob.CommitFile("later.txt", "later\n")
			bob.runCausal("submit")

			studio.expectPushed("main", notes, seededNotes)
			studio.expectPushed("main", "bob.txt", "new\n")
		})
	}
}

func TestResendRepeatsAPushThatUndidARemovalInTheBackup(t *testing.T) {
	t.Parallel()
	for name, refspec := range map[string]string{"forced push": "+main:feature", "deletion": ":feature"} {
		t.Run(name, func(t *testing.T) {
			studio := startSingleReplicaStudio(t)
			alice := studio.joinWithClone("alice", "a")
			alice.RunGit("switch", "-c", "feature")
			tip := alice.CommitFile("work.txt", "work\n")
			alice.RunGit("push", "-u", "origin", "feature")
			alice.RunGit("push", "origin", refspec)
			restore := studio.createBackup()
			alice.RunGit("push", "origin", "feature")
			restore()

			alice.runCausal("resend")

			require.Equal(t, tip, studio.getTip("feature"))
			alice.expectNothingToResend()
		})
	}
}

func TestResendOmitsBothEndsOfARetractedMove(t *testing.T) {
	studio, restore := startRestorableStudio(t)
	alice, bob := studio.joinWithClone("alice", "a"), studio.joinWithClone("bob", "a")
	alice.RunGit("switch", "-c", "props")
	alice.runCausal("lock", harbor)
	alice.RunGit("mv", harbor, bay)
	alice.WriteFile(notes, "new\n")
	alice.runCausal("submit", "-m", "Move the harbor")
	alice.runCausal("retract", harbor)
	bob.edit(harbor, "harbor v1")
	restore()
	bob.runCausal("resend")

	alice.runCausal("resend")

	studio.expectPushed("props", notes, "new\n")
	studio.expectPushed("props", harbor, "harbor v0")
	require.Empty(t, alice.RunGit("ls-tree", studio.getTip("props"), bay))
}

func TestResendOfASecondCloneOmitsACommitThatWasResentAndThenRemoved(t *testing.T) {
	studio := startSingleReplicaStudio(t)
	desktop, bob := studio.joinWithClone("alice", "a"), studio.joinWithClone("bob", "a")
	desktop.Run("sh", "-c", "git switch -c feature && git push -u origin feature")
	laptop := studio.joinWithClone("alice", "a")
	restore := studio.createBackup()
	desktop.CommitFile("mistake.txt", "mistake\n")
	desktop.RunGit("push")
	bob.Run("sh", "-c", "git fetch && git switch feature")
	bob.CommitFile("bob.txt", "bob\n")
	bob.RunGit("push")
	laptop.RunGit("fetch")
	restore()
	bob.runCausal("resend")
	desktop.runCausal("resend")
	desktop.Run("sh", "-c", "git pull && git reset --hard HEAD~ && git push --force")

	laptop.runCausal("resend")

	require.Equal(t, desktop.GetRevision("HEAD"), studio.getTip("feature"))
	require.NoFileExists(t, desktop.GetPath("mistake.txt"))
}

func TestResendKeepsAnotherUsersRemovalAfterALostRemovalAndItsUndo(t *testing.T) {
	studio := startSingleReplicaStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.RunGit("switch", "-c", "feature")
	alice.CommitFile("work.txt", "work\n")
	alice.RunGit("push", "-u", "origin", "feature")
	restore := studio.createBackup()
	alice.Run("sh", "-c", "git push origin +main:feature && git push origin feature")
	restore()
	studio.join("bob", "a").RunGit("push", "origin", "+main:feature")

	alice.runCausal("resend")

	require.Equal(t, studio.getTip("main"), studio.getTip("feature"))
}
