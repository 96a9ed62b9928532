package artist_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

// startBranch returns user's stock clone on a pushed branch that starts at source.
func (s *studio) startBranch(user, branch, source string) artist {
	a := s.join(user, "a")
	a.RunGit("switch", "--no-track", "--create", branch, "origin/"+source)
	parent, _, err := s.NewClient(user, "a").GetBranch(s.t.Context(), source)
	require.NoError(s.t, err)
	a.RunGit("push", "--set-upstream", "-o", "parent-scope="+parent.Scope, "origin", branch)
	return a
}

// pushLockedEdits locks paths, pushes one commit that gives each the content, and releases them.
func (a artist) pushLockedEdits(content string, paths ...string) string {
	a.t.Helper()
	a.runCausal(append([]string{"lock"}, paths...)...)
	for _, path := range paths {
		a.WriteFile(path, content)
	}
	return a.pushWorkingCopy()
}

func (a artist) pushWorkingCopy() string {
	a.t.Helper()
	a.RunGit("add", "--all")
	a.RunGit("commit", "--quiet", "--message", "Edit")
	a.RunGit("push", "-o", "unlock")
	return a.GetRevision("HEAD")
}

// expectLiveAuthors compares the authors of the links of path that are not void, oldest first.
func (s *studio) expectLiveAuthors(path string, expected ...string) {
	s.t.Helper()
	chain, _, err := s.NewClient("carol", "c").GetChain(s.t.Context(), client.ChainQuery{Path: path})
	require.NoError(s.t, err)
	var actual []string
	for _, link := range chain.Links {
		if !link.Void {
			actual = append(actual, link.Author)
		}
	}
	require.Equal(s.t, expected, actual, "authors of the live edits of %s", path)
}

func (s *studio) listRetractAudit() (entries []api.AuditEntry) {
	log, _, err := s.NewClient("admin", "a").ListAudit(s.t.Context(), 0, 10_000)
	require.NoError(s.t, err)
	for _, entry := range log {
		if entry.Action == "retract" {
			entries = append(entries, entry)
		}
	}
	return entries
}

func TestOneCommandVoidsTheEditsOfADeletedBranchAndTheWorkComesBack(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.startBranch("alice", "props", "main"), s.join("bob", "b")
	paths := []string{crate}
	for index := range 299 {
		paths = append(paths, fmt.Sprintf("Props/Rock%03d.uasset", index))
	}
	alice.pushLockedEdits("first", paths...)
	alice.pushLockedEdits("second", crate)

	notice := alice.RunGit("push", "origin", ":props")
	testcluster.RequireContainsAll(t, notice, "300 files", crate, "and 295 more")
	require.Less(t, strings.Count(notice, "\n"), 10, notice)
	bob.expectRefusal(exitBehind, "lock", "Props")
	refusal := bob.expectRefusal(exitDenied, "retract", "--branch", "props")
	require.Contains(t, refusal, "Ask alice or an admin (admin")
	require.Contains(t, bob.expectRefusal(exitDenied, "retract", crate), "Ask alice or an admin (admin")
	require.Contains(t, alice.runCausal("retract", "--branch", "props", "--dry-run"), "Would retract the edits of 300")
	s.expectLiveAuthors(crate, "alice", "alice")

	require.Equal(t, "git causal retract --branch props --reason abandoned", listCures(notice)[0])
	report := s.join("admin", "c").runCure(refusal)
	require.Contains(t, report, "Retracted the edits of 300 files")
	require.Less(t, strings.Count(report, "\n"), 10, report)
	require.Len(t, s.listRetractAudit(), 301)
	bob.runCausal("lock", "Props", paths[299])
	require.Contains(t, alice.runCure(notice), "Nothing to retract")

	bob.runCure(report)
	bob.runCausal("submit", "-m", "Restore the crate")
	s.expectPushed("main", crate, "second")
}

func TestRetractVoidsWhatItCanAndExplainsTheRest(t *testing.T) {
	s := newStudio(t)
	const landed, movedCrate = "Maps/Landed.umap", "Maps/Crate.uasset"
	alice := s.startBranch("alice", "props", "main")
	alice.pushLockedEdits("landed", landed)
	alice.RunGit("push", "origin", "props:main")
	alice.pushLockedEdits("by alice", harbor, docks, "Maps/Free.umap", "MapsOld/Other.umap")
	alice.runCausal("lock", crate)
	alice.RunGit("mv", crate, movedCrate)
	alice.pushWorkingCopy()
	bob := s.startBranch("bob", "lighting", "props")
	bob.pushLockedEdits("by bob", harbor)
	bob.runCausal("lock", docks, crate)

	var report api.RetractReport
	alice.readJSON(&report, "retract", "--branch", "props", "maps/")
	require.Len(t, report.Voided, 1)
	require.Equal(t, []string{"Maps/Free.umap"}, report.Voided[0].Paths)
	var kept []string
	for _, edits := range report.Kept {
		for _, path := range edits.Paths {
			kept = append(kept, string(edits.Code)+" "+path)
		}
	}
	expected := []string{"held " + docks, "held " + crate, "conflict " + movedCrate, "conflict " + harbor}
	require.ElementsMatch(t, expected, kept)
	output := alice.expectRefusal(exitHeld, "retract", "--branch", "props", "Maps")
	testcluster.RequireContainsAll(t, output,
		"locked by bob", "edited again by bob on branch lighting", "moved together")
	s.expectLiveAuthors(movedCrate, "alice")

	bob.runCausal("unlock", "--all")
	bob.runCure(output)
	require.Contains(t, alice.runCausal("retract", "Maps"), "4 files")
	for _, path := range []string{harbor, docks, crate, movedCrate} {
		s.expectLiveAuthors(path)
	}
	s.expectLiveAuthors(landed, "alice")
	s.expectLiveAuthors("MapsOld/Other.umap", "alice")
}

func TestRetractOfAUserCoversScopesAndDirectoriesThatTheCloneLacks(t *testing.T) {
	s := newStudio(t)
	admin := s.join("admin", "c")
	admin.runCausal("scope", "create", "release")
	fixer := s.join("alice", "a")
	fixer.RunGit("switch", "--create", "fix")
	fixer.RunGit("push", "--set-upstream", "-o", "scope=release", "origin", "fix")
	fixer.pushLockedEdits("fix", harbor)
	s.startBranch("alice", "props", "main").pushLockedEdits("by alice", crate, "New/Rock.uasset")
	s.startBranch("bob", "lighting", "main").pushLockedEdits("by bob", docks)

	require.Contains(t, admin.runCausal("retract", "--reason", "cut", "New"), "1 file: New/Rock.uasset")
	admin.expectRefusal(exitRefused, "retract", "Unknown")
	report := admin.runCausal("retract", "--user", "Alice", "--reason", "left")
	require.Contains(t, report, "2 files: "+harbor+", "+crate)
	s.expectLiveAuthors(docks, "bob")
}

func TestRetractNeedsASelectionAndAReasonForAnotherUsersEdit(t *testing.T) {
	s := newStudio(t)
	alice, admin := s.startBranch("alice", "props", "main"), s.join("admin", "b")
	alice.pushLockedEdits("v1", harbor)
	misuses := [][]string{{}, {"--branch", "", "Maps"}}
	for _, arguments := range misuses {
		alice.expectRefusal(exitUsage, append([]string{"retract"}, arguments...)...)
	}
	for _, selection := range []string{harbor, "Maps"} {
		require.Contains(t, admin.expectRefusal(exitRefused, "retract", selection), "--reason")
		require.Contains(t, alice.expectRefusal(exitRefused, "retract", selection, "--reason", ""), "blank")
		require.Contains(t, admin.runCausal("retract", selection, "--dry-run"), "Would retract")
	}
	_, err := s.NewClient("alice", "a").Retract(t.Context(), api.RetractRequest{Path: harbor, Reason: " \t\u00a0"})
	testcluster.RequireCode(t, err, api.CodeInvalid)
	require.Empty(t, s.listRetractAudit())

	var chain api.Chain
	alice.readJSON(&chain, "retract", harbor)
	require.True(t, chain.Links[0].Void)
	require.Equal(t, []string{harbor}, chain.Voided[0].Paths)
	require.Contains(t, s.listRetractAudit()[0].Detail, "withdrawn by its author")
}

func TestForcedUpdateNamesOnlyTheEditsThatItDrops(t *testing.T) {
	s := newStudio(t)
	alice := s.startBranch("alice", "props", "main")
	alice.pushLockedEdits("kept", docks)
	dropped := alice.pushLockedEdits("dropped", harbor)
	alice.RunGit("commit", "--amend", "--message", "Reword")
	require.NotContains(t, alice.RunGit("push", "--force"), "unlanded")

	notice := alice.RunGit("push", "origin", "+HEAD~:props")
	require.NotContains(t, notice, docks)
	bob := s.join("bob", "b")
	restored := bob.Run("sh", "-c", listCures(notice)[1])
	require.Contains(t, restored, "restored/")
	require.Contains(t, alice.runCure(notice), dropped)
	s.expectLiveAuthors(harbor)
	s.expectLiveAuthors(docks, "alice")

	alice.RunGit("push", "origin", "HEAD~:main")
	require.NotContains(t, alice.RunGit("push", "origin", ":props"), "unlanded")
}

func TestDeletingABranchDoesNotAdviseVoidingEditsThatAnotherBranchHas(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.startBranch("alice", "props", "main"), s.startBranch("bob", "art", "main")
	alice.pushLockedEdits("squashed", docks, crate)
	bob.RunGit("pull", "--squash", "origin", "props")
	bob.pushWorkingCopy()
	alice.pushLockedEdits("left", harbor)
	alice.RunGit("push", "origin", "props:renamed")
	require.NotContains(t, alice.RunGit("push", "origin", ":props"), "unlanded")

	notice := alice.RunGit("push", "origin", ":renamed")

	require.Contains(t, notice, "edits of 1 file,")
	alice.runCure(notice)
	s.expectLiveAuthors(harbor)
	s.expectLiveAuthors(docks, "alice")
}

func TestAnAssetOnTheTrunkCanBeFixedWhileAnotherBranchHasItsHead(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.startBranch("alice", "props", "main"), s.joinWithClone("bob", "b")
	alice.pushLockedEdits("unfinished", harbor, docks)

	lockRefusal := bob.expectRefusal(exitBehind, "lock", harbor)
	t.Log(lockRefusal)
	commands := listCures(lockRefusal)
	index := slices.IndexFunc(commands, func(command string) bool { return strings.Contains(command, "retract") })
	require.GreaterOrEqual(t, index, 0, lockRefusal)
	request := bob.RunExpectingFailure("Ask alice or an admin (admin", "sh", "-c", commands[index])
	t.Log(request)
	report := alice.runCure(request)
	t.Log(report)
	bob.edit(harbor, "fixed")

	s.expectPushed("main", harbor, "fixed")
	s.expectPushed("main", docks, "docks v0")
	s.expectPushed("props", harbor, "unfinished")
	s.expectLiveAuthors(docks, "alice")
}

func TestAdvisedPushRestoresADeletedBranchFromAPartialClone(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.startBranch("alice", "props", "main"), s.joinWithClone("bob", "a")
	alice.pushLockedEdits("first", harbor)
	tip := alice.pushLockedEdits("second", harbor)

	notice := bob.RunGit("push", "origin", ":refs/heads/props")
	bob.Run("sh", "-c", listCures(notice)[1])

	require.Contains(t, alice.RunGit("ls-remote", "origin", "refs/heads/restored/*"), tip)
}
