package artist_test

import (
	"encoding/json"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/testcluster"
)

// carryStudio has alice's edits of the harbor and the docks on branch props, and bob on main.
type carryStudio struct {
	*studio
	alice, bob artist
	// mainTip is the tip of main before bob does anything.
	mainTip string
}

func newCarryStudio(t *testing.T) carryStudio { return addPropsBranch(newStudio(t)) }

func addPropsBranch(studio *studio) carryStudio {
	alice, bob := studio.join("alice", "a"), studio.joinWithClone("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.edit(harbor, "harbor v1")
	alice.edit(docks, "docks v1")
	return carryStudio{studio, alice, bob, bob.GetRevision("HEAD")}
}

func (s *studio) getTip(branch string) string {
	s.t.Helper()
	reply, _, err := s.NewClient("admin", "a").GetBranch(s.t.Context(), branch)
	require.NoError(s.t, err)
	return reply.Tip
}

// getPrivateBranch returns the name that the private branch of a working copy of bob has while HEAD is its tip.
func (s *studio) getPrivateBranch(a artist) string {
	s.t.Helper()
	var identity struct{ ID string }
	require.NoError(s.t, json.Unmarshal([]byte(a.ReadFile(".git/causal-identity.json")), &identity))
	name := api.FormatPrivateBranchPrefix("bob", identity.ID) + a.GetRevision("HEAD")
	require.Equal(s.t, a.GetRevision("HEAD"), s.getTip(name))
	return name
}

func (s *studio) expectNoBranch(name string) {
	s.t.Helper()
	_, _, err := s.NewClient("admin", "a").GetBranch(s.t.Context(), name)
	require.Equal(s.t, api.CodeUnknownBranch, api.GetCode(err), "branch %s", name)
}

func TestSyncAndUnlockLeaveNoTrace(t *testing.T) {
	s := newCarryStudio(t)
	refs := s.alice.RunGit("ls-remote", "origin")

	testcluster.RequireContainsAll(t, s.bob.runCausal("lock", "--sync", harbor), "by alice on branch props", "git causal retract")
	s.bob.expectFile(harbor, "harbor v1")
	s.bob.expectStatus(harbor + " locked edit push")
	private := s.getPrivateBranch(s.bob)
	require.Equal(t, refs, s.alice.RunGit("ls-remote", "origin"))

	require.Contains(t, s.bob.runCausal("unlock", harbor), "Dropped")
	s.bob.expectFile(harbor, "harbor v0")
	s.bob.expectChanges()
	require.Equal(t, s.mainTip, s.bob.GetRevision("HEAD"))
	require.Equal(t, refs, s.alice.RunGit("ls-remote", "origin"))
	s.expectNoBranch(private)
	require.NotContains(t, s.bob.RunGit("for-each-ref"), api.PrivateBranchPrefix)
	s.alice.runCausal("retract", harbor)
}

func TestUnlockDropsOnlyThatFilesCarry(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.runCausal("lock", "--sync", harbor)
	first := s.getPrivateBranch(s.bob)
	s.bob.runCausal("lock", "--sync", docks)
	second := s.getPrivateBranch(s.bob)
	s.expectNoBranch(first)
	s.bob.expectFile(harbor, "harbor v1")
	s.bob.WriteFile(docks, "docks v2")

	s.bob.runCausal("unlock", harbor)

	s.bob.expectFile(harbor, "harbor v0")
	s.expectNoBranch(second)
	third := s.getPrivateBranch(s.bob)
	s.bob.runCausal("lock", docks)
	output := s.bob.runCausal("submit", "-m", "Edit the docks")
	require.Contains(t, output, "published work from other branches:\n  "+docks+", by alice on branch props")
	s.expectPushed("main", docks, "docks v2")
	s.expectPushed("main", harbor, "harbor v0")
	s.expectNoBranch(third)
	s.expectLocks()
}

func TestSubmitOfOtherFilesWithholdsACarry(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.runCausal("lock", "--sync", harbor, docks)
	s.bob.WriteFile(harbor, "harbor v2")
	s.bob.WriteFile(notes, "bob's notes")
	s.join("carol", "c").edit(crate, "crate v1")

	require.Contains(t, s.bob.runCausal("submit", "-m", "Add notes", notes), "Not published")

	s.expectPushed("main", notes, "bob's notes")
	s.expectPushed("main", harbor, "harbor v0")
	s.expectLocks(docks+":bob", harbor+":bob")
	s.bob.expectFile(crate, "crate v1")
	s.bob.expectStatus(docks+" locked edit push", harbor+" locked edit push")
	s.bob.expectRefusal(exitUsage, "submit")

	s.bob.runCausal("submit", "-m", "Edit the harbor")
	s.expectPushed("main", harbor, "harbor v2")
	s.expectPushed("main", docks, "docks v0")
	s.expectLocks(docks + ":bob")

	require.Contains(t, s.bob.runCausal("submit", "--land"), docks+", by alice on branch props")
	s.expectPushed("main", docks, "docks v1")
	s.expectLocks()
}

func TestCarrySurvivesAPull(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"--rebase", "--no-rebase"} {
		t.Run(mode, func(t *testing.T) {
			s := newCarryStudio(t)
			s.bob.runCausal("lock", "--sync", harbor, docks)
			s.join("carol", "c").edit(crate, "crate v1")
			s.bob.RunGit("pull", mode, "--no-edit")
			s.bob.expectStatus(docks+" locked edit push", harbor+" locked edit push")

			s.bob.runCausal("unlock", docks)
			s.bob.expectFile(docks, "docks v0")
			s.bob.WriteFile(harbor, "harbor v2")
			require.Contains(t, s.bob.runCausal("submit", "-m", "Edit the harbor"), harbor+", by alice")

			s.expectPushed("main", harbor, "harbor v2")
			s.expectPushed("main", docks, "docks v0")
			s.expectPushed("main", crate, "crate v1")
			s.expectLocks()
		})
	}
}

func TestUnlockAfterAPullKeepsWhatTheBranchHasGained(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.runCausal("lock", "--sync", harbor, docks)
	s.alice.RunGit("push", "origin", "props~1:main")
	s.bob.RunGit("pull", "--no-rebase", "--no-edit")

	s.bob.runCausal("unlock", "--all")

	require.Equal(t, s.getTip("main"), s.bob.GetRevision("HEAD"))
	s.bob.expectFile(harbor, "harbor v1")
	s.bob.expectChanges()
}

func TestEditAmendedIntoACarryIsNeverDropped(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.runCausal("lock", "--sync", harbor, docks)
	s.bob.WriteFile(harbor, "harbor v2")
	s.bob.WriteFile(notes, "bob's notes")
	s.bob.RunGit("commit", "--all", "--amend", "--no-edit")

	s.bob.expectRefusal(exitLocalEdits, "unlock", harbor)
	s.bob.runCausal("unlock", "--force", harbor, docks)

	s.bob.expectFile(harbor, "harbor v2")
	s.bob.expectFile(notes, "bob's notes")
	s.bob.expectFile(docks, "docks v0")
}

func TestEditAmendedIntoACarryIsSubmitted(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.runCausal("lock", "--sync", harbor, docks)
	s.bob.WriteFile(harbor, "harbor v2")
	s.bob.RunGit("commit", "--all", "--amend", "--no-edit")
	s.bob.CommitFile(notes, "bob's notes")
	s.bob.WriteFile(notes, "uncommitted")

	status := s.bob.runCausal("status", harbor)
	require.NotContains(t, status, "conflicts")
	require.Contains(t, status, "next:  git causal submit")
	s.bob.runCausal("submit")

	s.expectPushed("main", harbor, "harbor v2")
	s.expectPushed("main", notes, "bob's notes")
	s.expectPushed("main", docks, "docks v0")
	s.bob.expectFile(notes, "uncommitted")
}

func TestStockLFSCommandsWorkAroundACarry(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.runCausal("lock", "--sync", harbor)
	private := s.getPrivateBranch(s.bob)
	s.bob.RunGit("lfs", "lock", harbor)
	s.bob.RunExpectingFailure("newer edit", "git", "lfs", "lock", docks)
	s.bob.RunGit("lfs", "unlock", harbor)
	require.Equal(t, s.mainTip, s.getTip("main"))

	// Another user cannot borrow the private branch.
	request := api.LockRequest{Branch: "main", BaseRevision: s.bob.GetRevision("HEAD"), Paths: []string{harbor}}
	_, err := s.NewClient("carol", "c").Lock(t.Context(), request)
	require.Equal(t, api.CodeBehind, api.GetCode(err))

	s.alice.runCausal("retract", harbor)
	s.bob.WriteFile(notes, "bob's notes")
	require.Contains(t, s.bob.runCausal("submit", "-m", "Add notes"), "Dropped")
	s.expectPushed("main", harbor, "harbor v0")
	s.bob.expectFile(harbor, "harbor v0")
	s.expectNoBranch(private)
}

func TestStockPushWithLandPublishesACarry(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.runCausal("lock", "--sync", harbor)
	private := s.getPrivateBranch(s.bob)
	s.bob.CommitFile(notes, "bob's notes")
	// This is the transport of a clone without setup.
	s.bob.RunExpectingFailure("-o land", "git", "-c", "remote.origin.vcs=http", "push")
	require.Contains(t, s.bob.RunGit("-c", "remote.origin.vcs=http", "push", "-o", "land"), api.FormatPublishedPrefix("alice", "props")+"1")
	s.bob.CommitFile(harbor, "harbor v2")
	s.bob.RunGit("push")

	s.bob.runCausal("unlock", harbor)

	s.bob.expectFile(harbor, "harbor v2")
	s.expectPushed("main", harbor, "harbor v2")
	s.expectNoBranch(private)
}

func TestSubmitOfASquashSaysWhoseWorkItPublishes(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.RunGit("pull", "--squash", "origin", "props")

	s.bob.RunExpectingFailure("submit --land", "git", "causal", "submit", "-m", "Land the props")
	require.Contains(t, s.bob.runCausal("submit", "--land", "Maps/Docks.umap", harbor), api.FormatPublishedPrefix("alice", "props")+"2")
}

func TestSubmitToAFeatureBranchListsOnlyUnlandedWork(t *testing.T) {
	s := newCarryStudio(t)
	prefix := api.FormatPublishedPrefix("alice", "props")
	s.bob.RunGit("push", "origin", "main:early", "main:late")
	mergeAndSubmit := func(branch string) string {
		s.bob.RunGit("switch", branch)
		s.bob.RunGit("pull", "--no-rebase", "--no-ff", "--no-edit", "origin", "props")
		return s.bob.runCausal("submit")
	}

	require.Contains(t, mergeAndSubmit("early"), prefix+"2")
	require.Contains(t, mergeAndSubmit("main"), prefix+"2")
	require.NotContains(t, mergeAndSubmit("late"), prefix)
}

func TestUnlockAndSubmitSucceedBesideAStashConflict(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.runCausal("lock", "--sync", harbor)
	s.bob.CommitFile(notes, "first")
	s.bob.WriteFile(notes, "stashed")
	s.bob.RunGit("stash")
	s.bob.CommitFile(notes, "second")
	s.bob.RunExpectingFailure("CONFLICT", "git", "stash", "pop")

	s.bob.runCausal("unlock", harbor)
	require.Contains(t, s.bob.runCausal("submit"), "unresolved conflicts")

	s.expectPushed("main", notes, "second")
	s.expectPushed("main", harbor, "harbor v0")
}

func TestCarryStaysWithItsBranch(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.runCausal("lock", "--sync", harbor, docks)
	s.bob.RunGit("switch", "-c", "work", "origin/main")
	s.bob.RunExpectingFailure("newer edit", "git", "lfs", "lock", harbor)
	s.bob.WriteFile(notes, "bob's notes")
	s.bob.runCausal("submit", "-m", "Add notes")
	s.expectPushed("work", harbor, "harbor v0")

	s.bob.runCausal("unlock", docks)

	s.bob.RunGit("switch", "main")
	s.bob.expectFile(docks, "docks v0")
	s.bob.expectFile(harbor, "harbor v1")
	s.bob.edit(harbor, "harbor v2")
	s.expectPushed("main", harbor, "harbor v2")
	s.expectPushed("main", docks, "docks v0")
}

func TestUnlockDropsACarryOffline(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.runCausal("lock", "--sync", harbor)
	private := s.getPrivateBranch(s.bob)
	s.bob.goOffline()
	s.bob.runCausal("unlock", harbor)
	s.bob.expectFile(harbor, "harbor v0")

	s.bob.goOnline()
	require.Contains(t, s.bob.runCausal("submit"), "Nothing to submit")
	s.expectNoBranch(private)
	s.expectLocks()
}

func TestTrunkIsFixedWithoutTheOtherBranchsEdit(t *testing.T) {
	s := newCarryStudio(t)
	advice := s.bob.runCausal("lock", "--sync", harbor)
	s.bob.RunGit("lfs", "unlock", harbor)
	s.alice.runCure(advice)

	s.bob.runCausal("lock", "--sync", harbor)

	s.bob.expectFile(harbor, "harbor v0")
	s.bob.WriteFile(harbor, "harbor fixed")
	require.NotContains(t, s.bob.runCausal("submit", "-m", "Fix the harbor"), "alice")
	s.expectPushed("main", harbor, "harbor fixed")
	s.expectPushed("props", harbor, "harbor v1")
	require.Equal(t, "Fix the harbor", s.bob.RunGit("log", "--format=%s", s.mainTip+"..origin/main"))
}

func TestCarryOfARevertIsPublishedOnlyWithAnEdit(t *testing.T) {
	s := newCarryStudio(t)
	s.alice.edit(harbor, "harbor v0")
	s.bob.runCausal("lock", "--sync", harbor)
	s.bob.WriteFile(notes, "bob's notes")
	s.bob.runCausal("submit", "-m", "Add notes")
	require.NotContains(t, s.bob.RunGit("log", "origin/main"), "Causal-Carry")

	s.bob.WriteFile(harbor, "harbor v2")
	s.bob.expectStatus(harbor + " locked edit push")
	s.bob.runCausal("submit", "-m", "Edit the harbor")
	s.expectPushed("main", harbor, "harbor v2")
}

func TestWaitChangesNoSharedBranch(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.runCausal("lock", "--wait", harbor)
	s.bob.expectFile(harbor, "harbor v1")
	require.Equal(t, s.mainTip, s.getTip("main"))
}

func TestSyncThatLosesTheLockDropsItsCarry(t *testing.T) {
	s := newCarryStudio(t)
	alice := s.NewClient("alice", "a")
	s.routeThroughProxy(s.bob, func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/git-receive-pack") {
			_, err := alice.Lock(t.Context(), api.LockRequest{Branch: "props", Paths: []string{harbor}})
			assert.NoError(t, err)
		}
		replica.ServeHTTP(writer, request)
	})

	s.bob.expectRefusal(exitHeld, "lock", "--sync", harbor)

	require.Equal(t, s.mainTip, s.bob.GetRevision("HEAD"))
	s.bob.expectFile(harbor, "harbor v0")
}

func TestSyncFollowsARetractThatRacesWithIt(t *testing.T) {
	s := newCarryStudio(t)
	var retract sync.Once
	s.routeThroughProxy(s.bob, func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/git-receive-pack") {
			retract.Do(func() {
				_, err := s.alice.TryRun("git", "causal", "retract", harbor)
				assert.NoError(t, err)
			})
		}
		replica.ServeHTTP(writer, request)
	})

	s.bob.runCausal("lock", "--sync", harbor)

	require.Equal(t, s.mainTip, s.bob.GetRevision("HEAD"))
	s.expectLocks(harbor + ":bob")
}

func TestKilledSubmitPublishesNoWithheldCarry(t *testing.T) {
	forEachKillPoint(t, func(studio *studio, callCount int) bool {
		s := addPropsBranch(studio)
		s.bob.runCausal("lock", "--sync", harbor, docks)
		s.bob.WriteFile(harbor, "harbor v2")
		s.join("carol", "c").edit(crate, "crate v1")

		wasKilled := s.bob.runKilledAfter(callCount, "submit", "-m", "Light the harbor")
		s.bob.runCausal("submit", "-m", "Light the harbor")

		s.expectLocks(docks + ":bob")
		s.expectPushed("main", docks, "docks v0")
		s.bob.expectFile(docks, "docks v1")
		s.bob.expectFile(harbor, "harbor v2")
		require.Equal(t, 1, strings.Count(s.bob.RunGit("log", "--no-merges", "--format=%s", "origin/main"), "Light the harbor"))
		return wasKilled
	})
}

func TestPrivateBranchesTakeOnlyTheirOwnersCarries(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.runCausal("lock", "--sync", harbor)
	private := s.getPrivateBranch(s.bob)
	s.alice.RunExpectingFailure("reserved", "git", "push", "origin", "HEAD:refs/heads/"+api.PrivateBranchPrefix+"mine")
	s.alice.RunExpectingFailure("reserved", "git", "push", "origin",
		"HEAD:refs/heads/"+api.FormatPrivateBranchPrefix("bob", "copy")+s.alice.GetRevision("HEAD"))

	edit := s.bob.CommitFile(harbor, "harbor v2")
	s.bob.RunExpectingFailure("only carries", "git", "push", "origin", "HEAD:refs/heads/"+path.Dir(private)+"/"+edit)
	s.bob.RunExpectingFailure("has moved", "git", "push", "origin", "HEAD:refs/for/"+private)
}

func TestNewPrivateBranchDeletesTheUsersExpiredOnes(t *testing.T) {
	s := newCarryStudio(t)
	old, recent := s.join("bob", "a").enter("."), s.join("bob", "c")
	old.Environment = append(slices.Clone(old.Environment), "GIT_COMMITTER_DATE=2020-01-01T00:00:00Z")
	s.alice.edit(crate, "crate v1")
	recent.runCausal("lock", "--sync", crate)
	old.runCausal("lock", "--sync", docks)
	oldBranch := s.getPrivateBranch(old)

	s.bob.runCausal("lock", "--sync", harbor)

	s.expectNoBranch(oldBranch)
	s.getPrivateBranch(recent)
	old.edit(docks, "docks v2")
}
