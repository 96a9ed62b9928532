package artist_test

import (
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAdviceToFinishAMergeCommitsNoOtherEdit(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "a")
	alice.CommitFile(notes, "alice's notes")
	alice.RunGit("push")
	bob.CommitFile(notes, "bob's notes")
	bob.RunExpectingFailure("CONFLICT", "git", "pull", "--no-rebase")
	bob.WriteFile(harbor, "unfinished")

	cures := listCures(bob.expectRefusal(exitUsage, "submit"))
	bob.WriteFile(notes, "resolved")
	bob.Run("sh", "-c", cures[1])

	require.Equal(t, harbor, bob.RunGit("diff", "--name-only", "HEAD"))
}

func TestAdviceAfterAnOfflineSubmitKeepsItsOptions(t *testing.T) {
	s := newStudio(t)
	bob := s.joinWithClone("bob", "a")
	bob.runCausal("lock", harbor)
	bob.WriteFile(harbor, "harbor v1")
	bob.goOffline()
	refusal := bob.expectRefusal(exitOffline, "submit", "--keep-locks", "-m", "Edit")
	bob.goOnline()

	bob.runCure(refusal)

	s.expectPushed("main", harbor, "harbor v1")
	s.expectLocks(harbor + ":bob")
}

func TestAdvisedSubmitInASubdirectoryNamesTheSameFile(t *testing.T) {
	const namesake = "Plugin/" + harbor
	s := newStudio(t)
	bob := s.joinWithClone("bob", "a")
	bob.edit(namesake, "plugin v0")
	bob.runCausal("lock", harbor, namesake)
	bob.WriteFile(harbor, "finished")
	bob.WriteFile(namesake, "unfinished")
	inPlugin := bob.enter("Plugin")

	inPlugin.runCure(inPlugin.expectRefusal(exitLocalEdits, "unlock", "../"+harbor))

	s.expectPushed("main", harbor, "finished")
	s.expectLocks(namesake + ":bob")
}

func TestAdviceInASubdirectoryDoesNotActOnAFileWithTheSameRelativePath(t *testing.T) {
	const pluginPath = "Plugin/" + harbor
	s := newStudio(t)
	bob := s.joinWithClone("bob", "a")
	bob.edit(pluginPath, "plugin v0")
	bob.WriteFile(harbor, "harbor v1")
	inPlugin := bob.enter("Plugin")
	advice := listCures(inPlugin.runCausal("status"))[0]
	bob.WriteFile(pluginPath, "plugin v1")

	for _, command := range []string{advice, "git causal rescue " + harbor} {
		refusal := inPlugin.RunExpectingFailure("with the path ../"+harbor, "sh", "-c", command)
		require.Contains(t, refusal, "with the path ../"+pluginPath)
	}

	inPlugin.runCausal("lock", "--sync", "../"+harbor)
	s.expectLocks(harbor + ":bob")
	inPlugin.runCausal("rescue", "../"+harbor)
	bob.expectFile(harbor, "harbor v0")
	bob.expectFile(pluginPath, "plugin v1")
}

func TestSubmitRelocksAFileSavedDuringItsPushRequest(t *testing.T) {
	s := newStudio(t)
	alice := s.join("alice", "a")
	alice.runCausal("lock", harbor)
	alice.WriteFile(harbor, "first save")
	s.routeThroughProxy(alice, func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/git-receive-pack") {
			assert.NoError(t, os.WriteFile(alice.GetPath(harbor), []byte("the second save"), 0o600))
		}
		replica.ServeHTTP(writer, request)
	})

	require.Contains(t, alice.runCausal("submit", "-m", "Edit the harbor"), "locked again")

	s.expectPushed("main", harbor, "first save")
	s.expectLocks(harbor + ":alice")
	alice.runCausal("submit", "-m", "Edit it again")
	s.expectPushed("main", harbor, "the second save")
	s.expectLocks()
}

func TestAdviceAfterALostRaceKeepsTheOptionsOfTheSubmit(t *testing.T) {
	s := newStudio(t)
	bob, secondClone := s.join("bob", "a"), s.join("bob", "a")
	secondClone.CommitFile(notes, "from the second clone\n")
	bob.RunGit("switch", "--create", "props")
	bob.runCausal("lock", harbor)
	bob.WriteFile(harbor, "harbor v1")
	var isBranchCreated atomic.Bool
	s.routeThroughProxy(bob, func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		if request.URL.Query().Get("service") == "git-receive-pack" && !isBranchCreated.Swap(true) {
			_, err := secondClone.TryRun("git", "push", "origin", "HEAD:refs/heads/props")
			assert.NoError(t, err)
		}
		// Without the branch's new tip, the submit cannot retry by itself.
		if isBranchCreated.Load() && strings.Contains(request.URL.Path, "/branch") {
			http.Error(writer, "unavailable", http.StatusNotFound)
			return
		}
		replica.ServeHTTP(writer, request)
	})

	refusal := bob.RunExpectingFailure("has moved on the server", "git", "causal", "submit", "--keep-locks", "-m", "Edit")

	require.Equal(t, []string{"git causal submit --keep-locks"}, listCures(refusal))
}

func TestAdviceOfAMergeKeepsTheLocksOfTheSubmitThatNeededIt(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "a")
	alice.CommitFile(notes, "by alice\n")
	alice.RunGit("push")
	bob.runCausal("lock", harbor)
	bob.CommitFile(harbor, "harbor v1")
	bob.CommitFile(notes, "by bob\n")
	cures := listCures(bob.RunExpectingFailure("conflict with newer ones", "git", "causal", "submit", "--keep-locks"))
	refusal := bob.RunExpectingFailure("&& git causal submit", "sh", "-c", cures[0])
	bob.WriteFile(notes, "resolved\n")

	bob.runCure(refusal)

	s.expectPushed("main", notes, "resolved\n")
	s.expectLocks(harbor + ":bob")
}
