package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// divergeBeforeLocks pushes an edit of town to props while it is mergeable, and then makes it lockable on main.
func divergeBeforeLocks(s *studio) (admin, bob artist) {
	admin = s.joinWithClone("admin", "a")
	addScene(admin)
	bob = s.joinWithClone("bob", "b")
	bob.RunGit("switch", "-c", "props")
	bob.WriteFile(town, formatScene("bob", "8"))
	bob.runCausal("submit", "-m", "Edit the town")
	makeScenesLockable(admin)
	return admin, bob
}

// editTownOnLighting makes an unlanded edit the head of town.
func editTownOnLighting(s *studio) {
	carol := s.joinWithClone("carol", "a")
	carol.RunGit("switch", "-c", "lighting")
	carol.edit(town, formatScene("1", "carol"))
}

func TestAChoiceInAMergeLandsOnTopOfACarriedEdit(t *testing.T) {
	s := newStudio(t)
	admin, _ := divergeBeforeLocks(s)
	editTownOnLighting(s)
	admin.runCausal("lock", "--sync", town)

	admin.runCure(admin.runCausal("merge", "props", "--theirs", town))

	s.expectPushed("main", town, formatScene("bob", "8"))
	s.expectLiveAuthors(town, "carol", "admin")
}

func TestRescueOfAMergedEditDoesNotRecordItAsMerged(t *testing.T) {
	s := newStudio(t)
	admin, bob := divergeBeforeLocks(s)
	bob.WriteFile(notes, "bob's notes\n")
	bob.runCausal("submit", "-m", "Edit the notes")
	editTownOnLighting(s)
	admin.RunGit("pull", "--no-edit", "--no-rebase", "origin", "props")

	admin.runCure(admin.expectRefusal(exitBehind, "submit"))
	admin.runCausal("submit")

	s.expectPushed("main", notes, "bob's notes\n")
	s.expectPushed("main", town, formatScene("1", "8"))
	require.Contains(t, admin.expectRefusal(exitLocalEdits, "merge", "props"), "conflicting versions of "+town)
}

func TestAMergeThatCombinesAnEditFromBeforeLocksCanBeLocked(t *testing.T) {
	s := newStudio(t)
	admin, bob := divergeBeforeLocks(s)
	admin.edit(town, formatScene("1", "admin"))
	bob.RunGit("fetch")
	_, _ = bob.TryRun("git", "merge", "--no-commit", "origin/main")
	bob.CommitFile(town, formatScene("bob", "admin"))

	bob.runCausal("lock", "--sync", town)
	bob.runCausal("submit")

	s.expectPushed("props", town, formatScene("bob", "admin"))
}

func TestTheAdvisedAbortOfAMergeSavesAnEditThatGitWouldOverwrite(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "b")
	alice.submitDelete(harbor)
	bob.CommitFile(harbor, "bob's commit")
	bob.WriteFile(harbor, "bob's uncommitted edit")
	bob.RunExpectingFailure("modify/delete", "git", "pull", "--no-rebase")
	bob.expectFile(harbor, "bob's uncommitted edit")

	for _, output := range []string{bob.runCausal("status"), bob.expectRefusal(exitUsage, "submit")} {
		require.Contains(t, listCures(output)[0], "git causal rescue "+harbor+" && git causal abort && ")
	}
	bob.runCure(bob.runCausal("status"))

	var saved []string
	for branch := range strings.FieldsSeq(bob.RunGit("for-each-ref", "--format=%(refname)", "refs/heads/rescue")) {
		saved = append(saved, bob.RunGit("cat-file", "--filters", branch+":"+harbor))
	}
	require.ElementsMatch(t, []string{"bob's commit", "bob's uncommitted edit"}, saved)
	bob.expectAbsent(harbor)
}

func TestRebaseOfASquashRemovesTheIntermediatePathOfTwoMoves(t *testing.T) {
	const bay = "Maps/Bay.umap"
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "b")
	alice.submitMove(harbor, port)
	alice.RunGit("switch", "-c", "props")
	alice.submitMove(port, bay)
	bob.RunGit("fetch")
	bob.RunGit("merge", "--squash", "origin/props")

	bob.runCausal("submit", "--land", "-m", "Land props")

	require.Equal(t, s.getTip("main"), bob.GetRevision("HEAD"))
	bob.expectFile(bay, "harbor v0")
	bob.expectAbsent(port)
}

func TestAMergeAsksBeforeAnotherScopesDeleteDiscardsARestoredFile(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "b")
	bob.runCausal("scope", "create", "release")
	bob.RunGit("switch", "release")
	alice.submitDelete(harbor)
	bob.submitDelete(harbor)
	bob.RunGit("revert", "--no-edit", "HEAD")
	bob.runCausal("submit")

	cures := listCures(bob.expectRefusal(exitLocalEdits, "merge", "main"))
	bob.runCure(bob.Run("sh", "-c", cures[1]))

	require.Equal(t, s.getTip("release"), bob.GetRevision("HEAD"))
	bob.expectAbsent(harbor)
}

func TestCorrectingAMergeDoesNotRebaseAnEditOfTheWrongVersion(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "b")
	bob.CommitFile(notes, "bob's notes\n")
	alice.edit(harbor, "harbor v1")
	bob.RunGit("pull", "--no-edit", "--no-rebase", "--strategy", "ours")
	bob.CommitFile(harbor, "bob's edit of v0")

	refusal := bob.expectRefusal(exitLocalEdits, "merge")

	require.Contains(t, refusal, "git causal rescue "+harbor)
	bob.runCure(refusal)
	bob.runCausal("submit")
	s.expectPushed("main", harbor, "harbor v1")
	s.expectPushed("main", notes, "bob's notes\n")
	require.Equal(t, "bob's edit of v0", bob.readRescued(harbor))
}

func TestASubmitOfAMergeKeepsTheCarryOfALaterEdit(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "b")
	bob.RunGit("switch", "-c", "lighting")
	bob.edit(docks, "docks v1")
	alice.edit(harbor, "harbor v1")
	alice.RunGit("switch", "-c", "props")
	alice.edit(harbor, "harbor v2")
	bob.runCausal("lock", "--sync", harbor)
	bob.runCausal("merge", "main")

	bob.runCausal("submit")

	s.expectPushed("lighting", harbor, "harbor v1")
	bob.expectFile(harbor, "harbor v2")
}

func TestAMergeOfTheOwnBranchCanTakeItsEditFromBeforeLocks(t *testing.T) {
	s := newStudio(t)
	admin, _ := divergeBeforeLocks(s)
	admin.edit(town, formatScene("1", "admin"))
	carol := s.joinWithClone("carol", "a")
	carol.RunGit("switch", "props")
	carol.RunGit("reset", "--hard", "origin/main")

	cures := listCures(carol.expectRefusal(exitLocalEdits, "merge"))
	carol.runCure(carol.Run("sh", "-c", cures[1]))

	s.expectPushed("props", town, formatScene("bob", "8"))
	s.expectLiveAuthors(town, "admin", "carol")
}

func TestAChoiceBetweenScopesDoesNotDropANewFileThatItDoesNotName(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "b")
	bob.runCausal("scope", "create", "release")
	bob.RunGit("switch", "release")
	bob.edit(harbor, "harbor v1")
	alice.WriteFile(port, "an unrelated map")
	alice.submitDelete(harbor)

	require.NotContains(t, bob.expectRefusal(exitLocalEdits, "merge", "main"), port)
	bob.runCure(bob.runCausal("merge", "main", "--ours", harbor))

	s.expectPushed("release", harbor, "harbor v1")
	s.expectPushed("release", port, "an unrelated map")
}

func TestRescueAlsoRemovesAnEditThatGitMergedIntoARenamedFile(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "b")
	bob.CommitFile(notes, "bob's notes\n")
	bob.CommitFile(harbor, "bob's harbor")
	alice.submitMove(harbor, port)
	bob.RunGit("pull", "--no-edit", "--no-rebase")
	bob.expectFile(port, "bob's harbor")

	bob.runCausal("rescue", harbor)
	bob.runCausal("submit")

	s.expectPushed("main", port, "harbor v0")
	s.expectPushed("main", notes, "bob's notes\n")
}
