package artist_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// enableSigning sets commit.gpgsign with a program that answers as gpg does, so the test needs no key.
func (a artist) enableSigning() {
	const script = "#!/bin/sh\ncat >/dev/null\nprintf '\\n[GNUPG:] SIG_CREATED \\n' >&2\n" +
		"printf -- '-----BEGIN PGP SIGNATURE-----\\n%s\\n-----END PGP SIGNATURE-----\\n' $$\n"
	program := filepath.Join(a.t.TempDir(), "sign")
	require.NoError(a.t, os.WriteFile(program, []byte(script), 0o600))
	a.Run("install", "--mode=755", program, program+".sh") // A file that this process has had open for writing can be busy.
	a.RunGit("config", "gpg.program", program+".sh")
	a.RunGit("config", "commit.gpgsign", "yes")
}

func (a artist) isSigned(revision string) bool {
	return strings.Contains(a.RunGit("cat-file", "commit", revision), "\ngpgsig ")
}

func TestSubmitKeepsItsSignedCommitAsTheSecondParentOfAMerge(t *testing.T) {
	// The server merges changes of different paths, and the clone those of one text file.
	runForEachCommand(t, func(s *studio, otherPath string) {
		alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
		oldTip := alice.CommitFile(otherPath, strings.Replace(seededNotes, "one", "alice", 1))
		alice.runCausal("submit")
		bob.enableSigning()
		bob.WriteFile(notes, strings.Replace(seededNotes, "seven", "bob", 1))
		bob.RunGit("commit", "--all", "--message", "Change the notes", "--message", "A body", "--author", "Dana <dana@example.com>")
		submitted := bob.GetRevision("HEAD")

		output := bob.runCausal("submit")

		require.Equal(s.t, otherPath != notes, strings.Contains(output, "is not signed"))
		require.Equal(s.t, bob.GetRevision("origin/main"), bob.GetRevision("HEAD"))
		require.Equal(s.t, oldTip+" "+submitted+" Dana Change the notes", bob.RunGit("log", "-1", "--format=%P %an %B"))
		require.True(s.t, bob.isSigned(submitted))
		require.Equal(s.t, otherPath == notes, bob.isSigned("HEAD"))
		require.Contains(s.t, bob.ReadFile(otherPath), "alice")
		require.Contains(s.t, bob.ReadFile(notes), "bob")
	}, "other.txt", notes)
}

func TestCarriesCopiesAndMergesAreSigned(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	alice.RunGit("switch", "--create", "props")
	alice.edit(harbor, "harbor v1")
	bob.enableSigning()
	original := bob.CommitFile(notes, "bob\n")

	bob.runCausal("lock", "--sync", harbor)

	const format = "--format=%an %ae %ai %B"
	require.Equal(t, bob.RunGit("log", "-1", format, original), bob.RunGit("log", "-1", format))
	require.Contains(t, bob.RunGit("log", "-1", "--format=%B", "HEAD~"), "Causal-Carry")
	require.True(t, bob.isSigned("HEAD") && bob.isSigned("HEAD~"))
	bob.runCausal("merge", "props")
	require.True(t, bob.isSigned("HEAD"))
	require.Equal(t, alice.GetRevision("HEAD"), bob.GetRevision("HEAD^2"))
}

func TestSubmitAsksAboutAnAmendOfACommitWhoseReplyWasLost(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.RunGit("config", "core.logAllRefUpdates", "false")
	require.NoError(t, os.RemoveAll(alice.GetPath(".git/logs")))
	alice.CommitFile("cheats.txt", "on\n")
	hasPushed := make(chan struct{})
	s.routeThroughProxy(alice, func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		select {
		case <-hasPushed:
			writer.WriteHeader(http.StatusBadGateway)
		default:
			if strings.HasSuffix(request.URL.Path, "/git-receive-pack") {
				close(hasPushed)
				dropReply(request, replica)
			}
			replica.ServeHTTP(writer, request)
		}
	})
	alice.expectRefusal(exitOutcomeUnknown, "submit")
	alice.goOnline()
	alice.RunGit("mv", "cheats.txt", "tools.txt")
	alice.RunGit("commit", "--amend", "--message", "Add the tools", "--date", "2020-01-01T00:00:00Z")

	cures := listCures(alice.RunExpectingFailure("You have rewritten or dropped pushed commits of main", "git", "causal", "submit"))

	require.Len(t, cures, 2)
	alice.Run("sh", "-c", cures[1])
	s.expectPushed("main", "tools.txt", "on\n")
	require.Empty(t, alice.RunGit("ls-tree", "origin/main", "cheats.txt"))
}

func TestSubmitAcceptsAnAmendOfACommitThatWasRefused(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.CommitFile(harbor, "harbor v1")
	alice.RunExpectingFailure("lock", "git", "causal", "submit")
	alice.RunGit("checkout", "HEAD~", "--", harbor)
	alice.WriteFile(notes, "amended\n")
	alice.RunGit("commit", "--all", "--amend", "--no-edit")

	alice.runCausal("submit")

	s.expectPushed("main", notes, "amended\n")
}

func TestStackedBranchKeepsTheRevertOfTheSubmitBelowIt(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
		bob.CommitFile("bob.txt", "bob\n")
		bob.runCausal("submit")
		first := alice.CommitFile("cheats.txt", "on\n")
		alice.RunGit("switch", "--create", "stacked")
		alice.CommitFile("later.txt", "later\n")
		alice.RunGit("switch", "main")
		alice.runCausal("submit")
		bob.Run("sh", "-c", "git pull && git revert --no-edit "+first+" && git causal submit")
		alice.RunGit("switch", "stacked")

		alice.Run("sh", "-c", command)

		bob.RunGit("pull")
		bob.expectFile("later.txt", "later\n")
		require.NoFileExists(s.t, bob.GetPath("cheats.txt"))
	}, stockSubmit, "git pull --no-edit origin main && git push origin HEAD:main", "git switch main && git merge --no-edit stacked && git causal submit")
}

func TestSubmitThatCannotUpdateTheWorkingCopyStillReplacesTheCommitsAboveAWithheldCarry(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	alice.RunGit("switch", "--create", "props")
	alice.edit(harbor, "harbor v1")
	bob.runCausal("lock", "--sync", harbor)
	alice.RunGit("switch", "main")
	alice.CommitFile(notes, strings.Replace(seededNotes, "one", "alice", 1))
	alice.runCausal("submit")
	bob.CommitFile("cheats.txt", "on\n")
	bob.WriteFile(notes, "uncommitted\n")
	require.Contains(t, bob.runCausal("submit"), "The working copy was not updated")
	bob.RunGit("restore", notes)
	bob.RunGit("rm", "cheats.txt")

	bob.runCausal("submit", "-m", "Remove the cheats")

	bob.expectFile(harbor, "harbor v1")
	s.expectPushed("main", harbor, "harbor v0")
	require.Empty(t, bob.RunGit("ls-tree", "origin/main", "cheats.txt"))
}

// git-merge(1): "if a change is made on both branches, but later reverted on one of the branches, that change will be present in the merged result".
func TestMergeOfARevertedSquashOfTextHasTheResultOfGit(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.RunGit("switch", "--create", "props")
	alice.CommitFile(notes, strings.Replace(seededNotes, "one", "cheat", 1))
	alice.runCausal("submit")
	alice.Run("sh", "-c", "git switch main && git causal merge --squash props && git revert --no-edit HEAD && git causal submit")
	expectedTree := alice.RunGit("merge-tree", "--write-tree", "HEAD", "origin/props")

	alice.runCausal("merge", "props")

	require.Equal(t, expectedTree, alice.GetRevision("HEAD^{tree}"))
	require.Contains(t, alice.ReadFile(notes), "cheat")
}

func TestMergeHookOfAnEarlierReleaseSucceedsSilently(t *testing.T) {
	alice := newStudio(t).joinWithClone("alice", "a")
	require.NoFileExists(t, alice.GetPath(".git/hooks/pre-merge-commit"))
	require.Empty(t, alice.runCausal("check-merge"))
}
