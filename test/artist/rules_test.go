package artist_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/testcluster"
)

func (s *studio) addRule(rule api.Rule) {
	s.t.Helper()
	_, err := s.NewClient("admin", "a").AddRule(s.t.Context(), rule)
	require.NoError(s.t, err)
}

func (s *studio) setBuildStatus(revision string, state api.StatusState) {
	s.t.Helper()
	_, err := s.NewClient("carol", "b").SetStatus(s.t.Context(), revision, api.CommitStatus{Context: "build", State: state})
	require.NoError(s.t, err)
}

var buildRule = api.Rule{Ref: "refs/heads/main", RequiredStatuses: []string{"build"}}

func TestLockAndSubmitNameTheRuleThatRefusesThem(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.joinWithClone("alice", "a"), studio.joinWithClone("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.runCausal("lock", harbor, crate)
	alice.WriteFile(harbor, "harbor v1")
	alice.WriteFile(crate, "crate v1")
	alice.runCausal("submit", "-m", "Edit")
	studio.addRule(api.Rule{Ref: "refs/heads/*", Path: "Maps", Allow: []string{"alice"}})
	studio.addRule(api.Rule{Ref: "refs/heads/*", Actions: []api.RefAction{api.RefActionCreate}})

	for _, flag := range []string{"--sync", "--wait"} {
		require.Contains(t, bob.expectRefusal(exitDenied, "lock", flag, harbor), "rule 1 (refs/heads/*, path Maps) allows only alice")
	}
	bob.expectFile(harbor, "harbor v0")
	bob.runCausal("lock", "--sync", crate) // Rule 2 does not apply to the private branch of the carry.
	bob.expectFile(crate, "crate v1")
	bob.WriteFile("Maps/readme.txt", "bob\n")
	require.Contains(t, bob.expectRefusal(exitDenied, "submit", "-m", "Edit"), "bob may not change Maps/readme.txt on branch main")
	bob.expectFile("Maps/readme.txt", "bob\n")
}

func TestSubmitWaitsForARequiredStatus(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithClone("alice", "a")
	studio.addRule(buildRule)
	alice.runCausal("lock", harbor, docks)
	alice.WriteFile(harbor, "harbor v1")
	alice.WriteFile(docks, "docks v1")
	refusal := alice.expectRefusal(exitRefused, "submit", "-m", "Edit", "--timeout", "1ms")
	testcluster.RequireContainsAll(t, refusal, `requires status "build"`, "git causal submit --wait")
	commit := alice.GetRevision("HEAD")
	alice.RunGit(strings.Fields(listCures(refusal)[0])[1:]...)
	require.Contains(t, alice.RunGit("ls-remote", "origin"), commit)

	submit := alice.startCausal("submit", "--wait")
	submit.waitForOutput("it is missing")
	studio.setBuildStatus(commit, api.StatusFailure)
	submit.expectExit(exitRefused)
	require.Contains(t, submit.readOutput(), "carol has reported a failure")

	studio.setBuildStatus(commit, api.StatusPending)
	submit = alice.startCausal("submit", "--wait")
	submit.waitForOutput("it is pending")
	alice.WriteFile(docks, "docks v2")
	studio.setBuildStatus(commit, api.StatusSuccess)
	submit.expectExit(0)
	studio.expectPushed("main", docks, "docks v1")
	alice.expectFile(docks, "docks v2")
	studio.expectLocks(docks + ":alice")
}

func TestAWaitingSubmitKeepsItsMergeAndTheCommitsThatFollowIt(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.joinWithClone("alice", "a"), studio.joinWithClone("bob", "b")
	bob.WriteFile(notes, "bob\n"+seededNotes)
	bob.runCausal("submit", "-m", "Prepend")
	studio.addRule(buildRule)
	alice.runCausal("lock", harbor)
	alice.WriteFile(harbor, "harbor v1")
	alice.WriteFile(notes, seededNotes+"alice\n")

	submit := alice.startCausal("submit", "--wait", "-m", "Append")
	submit.waitForOutput("Waiting for the status")
	merge := regexp.MustCompile(`On revision (\w+)`).FindStringSubmatch(submit.readOutput())[1]
	require.NotEqual(t, alice.GetRevision("HEAD"), merge)
	later := alice.CommitFile(harbor, "harbor v2")
	studio.setBuildStatus(merge, api.StatusSuccess)
	submit.expectExit(0)

	studio.expectPushed("main", notes, "bob\n"+seededNotes+"alice\n")
	require.Equal(t, later, alice.GetRevision("HEAD"))
	alice.expectFile(harbor, "harbor v2")
	studio.expectLocks(harbor + ":alice")
}

func TestRescueSetsAsideAChangeThatARuleDenies(t *testing.T) {
	studio := newStudio(t)
	bob := studio.joinWithClone("bob", "b")
	bob.runCausal("lock", harbor)
	studio.addRule(api.Rule{Ref: "refs/heads/*", Path: "Maps", Allow: []string{"alice"}})
	bob.WriteFile(harbor, "harbor v1")
	bob.WriteFile(notes, "bob\n")
	bob.expectRefusal(exitDenied, "submit", "-m", "Edit")

	bob.runCausal("rescue", harbor)
	bob.runCausal("submit")
	studio.expectPushed("main", notes, "bob\n")
	studio.expectPushed("main", harbor, "harbor v0")
}
