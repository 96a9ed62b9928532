package artist_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

const (
	oldTree = "Assets/Old/tree.png"
	newTree = "Assets/New/tree.png"

	treeSidecar = "fileFormatVersion: 2\nguid: 0123456789abcdef0123456789abcdef\n"
)

// addTree pushes a binary asset with a mergeable sidecar.
func addTree(author artist) {
	author.WriteFile(oldTree, "\x00tree v0")
	author.WriteFile(oldTree+".meta", treeSidecar)
	author.WriteFile("Assets/New/readme.txt", "new\n")
	author.runCausal("submit", "-m", "Add a tree")
}

func (a artist) moveTree() {
	a.RunGit("mv", oldTree, newTree)
	a.RunGit("mv", oldTree+".meta", newTree+".meta")
}

func (s *studio) expectPushedPaths(branch, directory string, expected ...string) {
	s.t.Helper()
	clone := s.Clone("carol", "a", "--branch", branch)
	require.ElementsMatch(s.t, expected, strings.Fields(clone.RunGit("ls-files", directory)))
}

func TestRescueKeepsAMovedFileWithItsSidecar(t *testing.T) {
	t.Parallel()
	for _, isCommitted := range []bool{true, false} {
		t.Run(fmt.Sprint("committed=", isCommitted), func(t *testing.T) {
			s := newStudio(t)
			alice := s.join("alice", "a")
			addTree(alice)
			bob := s.joinWithClone("bob", "b")
			alice.edit(oldTree, "\x00tree v1")
			bob.CommitFile(notes, "bob's notes\n")
			bob.moveTree()
			if isCommitted {
				bob.RunGit("commit", "-m", "Move the tree")
			}

			output := bob.resolveAsAdvised(oldTree)
			bob.runCausal("submit", "-m", "Submit the rest")

			testcluster.RequireContainsAll(t, output, oldTree+".meta\n", newTree+".meta\n")
			s.expectPushedPaths("main", "*tree*", oldTree, oldTree+".meta")
			s.expectPushed("main", notes, "bob's notes\n")
		})
	}
}

func TestRescueKeepsANewFileBesideAStaleDelete(t *testing.T) {
	const boss = "Props/Boss.uasset"
	s := newStudio(t)
	bob := s.joinWithClone("bob", "b")
	s.join("alice", "a").edit(crate, "crate v1")
	bob.RunGit("rm", "--quiet", crate)
	bob.CommitFile(boss, "boss v1")

	output := bob.runCure(bob.expectRefusal(exitLocalEdits, "submit"))
	bob.runCausal("submit")

	require.NotContains(t, output, boss)
	s.expectPushed("main", crate, "crate v1")
	s.expectPushed("main", boss, "boss v1")
}

func TestRescueLeavesTheChoiceBetweenTwoScopesToTheUser(t *testing.T) {
	t.Parallel()
	for index, expected := range []string{"harbor v1", "harbor r1"} {
		t.Run(expected, func(t *testing.T) {
			s := newStudio(t)
			alice, bob := s.join("alice", "a"), s.joinWithClone("bob", "b")
			alice.runCure(alice.runCausal("scope", "create", "release"))
			alice.edit(harbor, "harbor r1")
			bob.edit(harbor, "harbor v1")
			bob.RunExpectingFailure("two versions", "git", "pull", "--no-rebase", "origin", "release")
			bob.RunGit("fetch", "origin", "release:refs/remotes/origin/release")

			refusal := bob.expectRefusal(exitLocalEdits, "rescue", harbor)
			testcluster.RequireContainsAll(t, refusal, "--ours "+harbor, "--theirs "+harbor)
			bob.runCure(bob.Run("sh", "-c", listCures(refusal)[index]))

			s.expectPushed("main", harbor, expected)
			require.Empty(t, bob.RunGit("ls-remote", "origin", "refs/heads/rescue/*"))
		})
	}
}

func TestAChoiceBetweenScopesCoversAMoveAndItsSidecar(t *testing.T) {
	t.Parallel()
	for side, expected := range map[string]string{"--ours": oldTree, "--theirs": newTree} {
		t.Run(side, func(t *testing.T) {
			s := newStudio(t)
			alice := s.join("alice", "a")
			addTree(alice)
			bob := s.joinWithClone("bob", "b")
			alice.runCure(alice.runCausal("scope", "create", "release"))
			alice.runCausal("lock", oldTree)
			alice.moveTree()
			alice.runCausal("submit", "-m", "Move the tree")
			bob.edit(oldTree, "\x00tree v1")

			testcluster.RequireContainsAll(t, bob.expectRefusal(exitLocalEdits, "merge", "release"), oldTree, newTree)
			bob.runCure(bob.runCausal("merge", "release", side, oldTree))

			s.expectPushedPaths("main", "*tree*", expected, expected+".meta")
		})
	}
}

func TestMergeOfARetractedMoveLeavesTheSidecarWithItsFile(t *testing.T) {
	s := newStudio(t)
	alice := s.join("alice", "a")
	addTree(alice)
	alice.RunGit("switch", "-c", "props")
	alice.runCausal("lock", oldTree)
	alice.moveTree()
	alice.runCausal("submit", "-m", "Move the tree")
	alice.edit(docks, "docks v1")
	alice.runCausal("retract", newTree)
	bob := s.joinWithClone("bob", "b")

	bob.runCure(bob.runCausal("merge", "props"))

	s.expectPushedPaths("main", "*tree*", oldTree, oldTree+".meta")
	s.expectPushed("main", docks, "docks v1")
}

func TestAnEditOfATakenFileCanBeSubmittedAfterItsBranchIsRetracted(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.joinWithClone("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.runCausal("lock", harbor)
	alice.WriteFile(harbor, "harbor v1, with Props/Lamp.uasset")
	alice.WriteFile("Props/Lamp.uasset", "lamp")
	alice.runCausal("submit", "-m", "Add a lamp to the harbor")
	bob.runCausal("lock", "--sync", harbor)
	bob.CommitFile(harbor, "harbor v2")
	_, _ = alice.TryRun("git", "causal", "retract", "--branch", "props", "--reason", "obsolete")

	require.Contains(t, bob.runCausal("status"), "NOT safe")
	require.Contains(t, bob.expectRefusal(exitRefused, "submit"), "git causal merge")
	require.Contains(t, bob.expectRefusal(exitLocalEdits, "merge"), "git causal rescue Props/Lamp.uasset")
	bob.runCure(bob.runCausal("rescue"))

	s.expectPushed("main", harbor, "harbor v2")
	s.expectPushedPaths("main", "Props", crate)
}

func TestSquashKeepsThePositionsOfItsBranch(t *testing.T) {
	const lamp = "Props/Lamp.uasset"
	s := newStudio(t)
	alice := s.join("alice", "a")
	alice.RunGit("switch", "-c", "props")
	for _, content := range []string{"harbor v1", "harbor v2", "harbor v1"} {
		alice.edit(harbor, content)
	}
	alice.edit(docks, "docks v1")
	alice.edit(docks, "docks v0")
	alice.edit(lamp, "lamp")
	alice.submitDelete(lamp)
	bob := s.joinWithClone("bob", "b")
	oldTip := bob.GetRevision("HEAD")

	bob.runCure(bob.runCausal("merge", "--squash", "props"))

	require.Equal(t, oldTip, bob.RunGit("rev-parse", "origin/main^@"))
	bob.expectFile(harbor, "harbor v1")
	bob.runCausal("lock", harbor, docks, lamp)
}

func TestSquashWithATextConflictKeepsItsPositions(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.joinWithClone("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.CommitFile(notes, "props\n")
	alice.edit(harbor, "harbor v1")
	alice.edit(harbor, "harbor v0")
	oldTip := bob.CommitFile(notes, "main\n")

	refusal := bob.expectRefusal(exitLocalEdits, "merge", "--squash", "props")
	bob.WriteFile(notes, "main\n") // The squash then changes no file.
	bob.runCure(refusal)

	require.Equal(t, oldTip, bob.RunGit("rev-parse", "origin/main^@"))
	bob.runCausal("lock", harbor)
}

func TestStatusRefusesWhatThePushRefusesOfAMovesSource(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.joinWithClone("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.runCausal("lock", harbor)
	alice.WriteFile(harbor, portRedirector)
	alice.WriteFile(port, "port v1")
	alice.runCausal("submit", "-m", "Move the harbor")
	bob.RunGit("fetch", "origin", "props")
	bob.RunGit("checkout", "FETCH_HEAD", "--", port)
	bob.RunGit("commit", "-m", "Take only the destination")

	bob.RunExpectingFailure(harbor, "git", "push")
	bob.resolveAsAdvised(port)

	bob.expectAbsent(port)
}

func TestAFileWithTheBinaryMergeDriverIsUnmergeableForTheClient(t *testing.T) {
	const table = "Data/table.csv"
	s := newStudio(t)
	admin := s.join("admin", "a")
	admin.WriteFile(".gitattributes", testcluster.Attributes+"*.csv merge=binary\n")
	admin.WriteFile(table, "v0\n")
	admin.runCausal("submit", "-m", "Add a table")
	bob := s.joinWithClone("bob", "b")
	bob.WriteFile(table, "bob's edit\n")
	bob.RunGit("stash")
	admin.edit(table, "v1\n")
	bob.RunGit("pull")
	bob.RunExpectingFailure("CONFLICT", "git", "stash", "pop")

	bob.runCure(bob.expectRefusal(exitLocalEdits, "submit", "-m", "Edit the table"))

	require.Equal(t, "bob's edit", bob.readRescued(table))
}

func TestSubmitDoesNotLandHalfOfAMoveWhoseOtherHalfTheBranchHas(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.joinWithClone("bob", "b")
	alice.runCausal("lock", harbor)
	alice.WriteFile(harbor, portRedirector)
	alice.WriteFile(port, "port v1")
	alice.runCausal("submit", "-m", "Move the harbor")
	move := alice.GetRevision("HEAD")
	alice.submitDelete(port)
	bob.RunGit("fetch")
	bob.RunGit("cherry-pick", "-x", move)

	bob.runCausal("submit")

	bob.expectAbsent(port)
	require.Equal(t, alice.GetRevision("HEAD^{tree}"), bob.GetRevision(s.getTip("main")+"^{tree}"))
}

func TestAMoveThatGitMakesInAMergeIsUndoneWhole(t *testing.T) {
	t.Parallel()
	const bush, movedBush = "Assets/Old/bush.png", "Assets/New/bush.png"
	commitMerge := func(bob artist) { bob.RunGit("commit", "--all", "--no-edit") }
	for name, finish := range map[string]func(bob artist){
		"merge":               func(bob artist) { commitMerge(bob); bob.runCausal("merge") },
		"rescue":              func(bob artist) { commitMerge(bob); bob.runCausal("rescue", bush) },
		"rescue in the merge": func(bob artist) { bob.runCure(bob.runCausal("rescue", movedBush)) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			alice := s.join("alice", "a")
			addTree(alice)
			bob := s.joinWithClone("bob", "b")
			bob.RunGit("switch", "-c", "props")
			bob.WriteFile(bush, "\x00bush")
			bob.WriteFile(bush+".meta", strings.ReplaceAll(treeSidecar, "0", "f"))
			bob.runCausal("submit", "-m", "Add a bush")
			alice.runCausal("lock", oldTree)
			alice.moveTree()
			alice.runCausal("submit", "-m", "Move the directory")
			bob.RunExpectingFailure("file location", "git", "pull", "--no-rebase", "origin", "main")

			finish(bob)
			bob.runCausal("submit")

			s.expectPushedPaths("props", "*bush*", bush, bush+".meta")
		})
	}
}

func TestMergeOfADeleteOnBothSidesKeepsTheSimilarSidecarOfANewFile(t *testing.T) {
	const rock = "Assets/New/rock.png"
	s, alice, bob := joinWithSettings(t)
	alice.RunGit("switch", "-c", "props")
	alice.runCausal("lock", harbor)
	for _, user := range []artist{alice, bob} {
		user.RunGit("rm", "--quiet", harbor, harborMeta)
	}
	alice.runCausal("submit", "-m", "Delete the harbor")
	alice.submitFiles(map[string]string{rock: "\x00rock", rock + ".meta": formatSettings(otherGUID, 0, 1024)})
	bob.RunGit("commit", "-m", "Delete the harbor on main")
	bob.RunGit("push", "-o", "land")

	bob.runCure(bob.runCausal("merge", "props"))

	s.expectPushed("main", rock+".meta", formatSettings(otherGUID, 0, 1024))
	bob.expectAbsent(harborMeta)
}

func TestASecondSquashTakesTheLaterSidecar(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.joinWithClone("bob", "b")
	alice.RunGit("switch", "-c", "props")
	addTree(alice)
	bob.runCure(bob.runCausal("merge", "--squash", "props"))
	alice.WriteFile(oldTree+".meta", treeSidecar+"mipmaps: 1\n")
	alice.edit(oldTree, "\x00tree v1")

	bob.runCure(bob.runCausal("merge", "--squash", "props"))

	s.expectPushed("main", oldTree+".meta", treeSidecar+"mipmaps: 1\n")
}

func TestSubmitDoesNotCarryAWithheldFileAgainThatAMergeHasMoved(t *testing.T) {
	const lamp, movedLamp = "Props/Lamp.uasset", "Maps/Lamp.uasset"
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.joinWithClone("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.WriteFile(lamp, "lamp")
	alice.runCausal("submit", "-m", "Add a lamp")
	alice.RunGit("switch", "-c", "lighting")
	alice.submitMove(lamp, movedLamp)
	alice.RunGit("switch", "props")
	alice.edit(harbor, "harbor v1, with "+lamp)
	bob.runCausal("lock", "--sync", harbor)
	bob.expectFile(lamp, "lamp")

	bob.runCure(bob.runCausal("merge", "lighting"))

	bob.expectFile(harbor, "harbor v1, with "+lamp)
	bob.expectFile(movedLamp, "lamp")
	bob.expectAbsent(lamp)
}
