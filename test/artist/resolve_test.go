package artist_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain/evidence/evidencetest"
	"causal.example/causal/internal/testing/testcluster"
)

const (
	town = "Scenes/Town.unity"
	port = "Maps/Port.umap"
	// movedHarbor has the file name of harbor, which is evidence of a move even if the content changes.
	movedHarbor = "Props/Harbor.umap"
)

var portRedirector = string(evidencetest.BuildRedirector("/Game/Maps/Port", nil))

// formatScene returns text whose first and last lines Git can merge independently.
func formatScene(first, last string) string { return first + "\n2\n3\n4\n5\n6\n7\n" + last + "\n" }

// addScene pushes town as mergeable text.
func addScene(author artist) {
	author.WriteFile(town, formatScene("1", "8"))
	author.runCausal("submit", "-m", "Add the town")
}

func makeScenesLockable(author artist) {
	author.WriteFile(".gitattributes", testcluster.Attributes+"*.unity lockable\n")
	author.runCausal("submit", "-m", "Make scenes lockable")
}

// submitDelete locks and deletes path on the current branch.
func (a artist) submitDelete(path string) {
	a.t.Helper()
	a.runCausal("lock", "--sync", path)
	a.RunGit("rm", "--quiet", path)
	a.runCausal("submit", "-m", "Delete "+path)
}

// submitMove locks and moves oldPath on the current branch.
func (a artist) submitMove(oldPath, newPath string) {
	a.t.Helper()
	a.runCausal("lock", "--sync", oldPath)
	a.RunGit("mv", oldPath, newPath)
	a.runCausal("submit", "-m", "Move "+oldPath)
}

func (a artist) expectAbsent(path string) {
	a.t.Helper()
	require.NoFileExists(a.t, a.GetPath(path))
	require.Empty(a.t, a.RunGit("ls-files", "--", path))
}

func TestAStaleDeleteOrMoveNeverReplacesALandedEdit(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(bob artist){
		"delete": func(bob artist) { bob.RunGit("rm", "--quiet", harbor) },
		"move":   func(bob artist) { bob.RunGit("mv", harbor, movedHarbor) },
		"rename": func(bob artist) { bob.RunGit("mv", harbor, port) },
		"move and edit": func(bob artist) {
			bob.RunGit("mv", harbor, movedHarbor)
			bob.WriteFile(movedHarbor, "bob's port")
		},
	} {
		t.Run(name, func(t *testing.T) {
			studio := newStudio(t)
			alice, bob := studio.join("alice", "a"), studio.joinWithClone("bob", "b")
			alice.edit(harbor, "harbor v1")
			carol := studio.join("carol", "c")
			carol.RunGit("switch", "-c", "cleanup")
			carol.submitDelete(harbor)
			change(bob)
			bob.expectState(harbor, "conflict")

			refusal := bob.RunExpectingFailure("git causal rescue", "git", "causal", "submit", "-m", "Tidy up")
			studio.expectPushed("main", harbor, "harbor v1")
			bob.runCure(bob.runCure(refusal))

			bob.expectFile(harbor, "harbor v1")
			for _, user := range []artist{bob, studio.join("carol", "a")} {
				user.expectAbsent(movedHarbor)
				user.expectAbsent(port)
			}
		})
	}
}

func TestAMoveDoesNotLandAfterTheFileWasMovedOrDeleted(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(alice artist){
		"moved":   func(alice artist) { alice.submitMove(harbor, "Maps/Bay.umap") },
		"deleted": func(alice artist) { alice.submitDelete(harbor) },
	} {
		for _, content := range []string{"harbor v0", "bob's port"} {
			t.Run(name+" "+content, func(t *testing.T) {
				studio := newStudio(t)
				alice, bob := studio.join("alice", "a"), studio.joinWithClone("bob", "b")
				change(alice)
				bob.RunGit("mv", harbor, movedHarbor)
				bob.CommitFile(movedHarbor, content)
				bob.expectState(harbor, "conflict")

				bob.expectRefusal(exitLocalEdits, "submit")
				bob.runCure(bob.expectRefusal(exitLocalEdits, "merge"))

				bob.expectAbsent(movedHarbor)
				require.Equal(t, alice.GetRevision("HEAD"), bob.GetRevision("HEAD"))
				require.Equal(t, content, bob.readRescued(movedHarbor))
			})
		}
	}
}

func TestRenameDetectionDoesNotMoveAnUnpushedEdit(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.joinWithClone("bob", "b")
	alice.submitMove(harbor, port)
	bob.CommitFile(harbor, "bob's edit")

	bob.expectRefusal(exitLocalEdits, "submit")
	bob.runCure(bob.expectRefusal(exitLocalEdits, "merge"))

	bob.expectFile(port, "harbor v0")
	bob.expectAbsent(harbor)
	require.Equal(t, "bob's edit", bob.readRescued(harbor))
}

func TestMergeAsksAboutAnEditFromBeforeTheFileWasLockable(t *testing.T) {
	t.Parallel()
	edited := formatScene("bob", "8")
	for index, expected := range []string{edited, formatScene("1", "8")} {
		t.Run([]string{"ours", "theirs"}[index], func(t *testing.T) {
			studio := newStudio(t)
			alice := studio.join("alice", "a")
			addScene(alice)
			bob := studio.joinWithClone("bob", "b")
			bob.RunGit("switch", "-c", "props")
			bob.WriteFile(town, edited)
			bob.runCausal("submit", "-m", "Edit the town")
			makeScenesLockable(alice)

			refusal := bob.expectRefusal(exitLocalEdits, "merge", "main")
			bob.expectFile(town, edited)
			bob.runCure(bob.Run("sh", "-c", listCures(refusal)[index]))

			studio.expectPushed("props", town, expected)
			studio.expectLocks()
			bob.runCausal("lock", town)
		})
	}
}

func TestLockableTextIsNeverMergedByLine(t *testing.T) {
	t.Parallel()
	// The second edit undoes the first, which a line merge would keep.
	firstEdit, secondEdit := formatScene("first", "8"), formatScene("1", "second")
	for name, merge := range map[string]func(bob artist){
		"git causal merge": func(bob artist) { bob.runCausal("merge", "main") },
		"git merge after setup": func(bob artist) {
			bob.runCausal("setup")
			bob.RunGit("merge", "origin/main")
		},
		"git merge, then corrected": func(bob artist) {
			bob.RunGit("merge", "origin/main")
			bob.expectFile(town, formatScene("first", "second"))
			bob.runCausal("merge")
		},
	} {
		t.Run(name, func(t *testing.T) {
			studio := newStudio(t)
			alice := studio.join("alice", "a")
			addScene(alice)
			makeScenesLockable(alice)
			alice.RunGit("switch", "-c", "props")
			alice.edit(town, firstEdit)
			alice.RunGit("switch", "main")
			alice.RunGit("merge", "--squash", "props")
			alice.runCausal("submit", "-m", "Squash props")
			alice.RunGit("switch", "props")
			alice.edit(town, secondEdit)
			bob := artist{studio.Clone("bob", "b", "--branch", "props"), t}

			merge(bob)

			bob.expectFile(town, secondEdit)
			bob.runCausal("submit")
		})
	}
}

func TestSetupKeepsLockableFilesLockableAndCodeMergeable(t *testing.T) {
	studio := newStudio(t)
	bob := studio.joinWithClone("bob", "b")
	bob.runCausal("setup")

	require.Equal(t, 1, strings.Count(bob.ReadFile(".git/info/attributes"), "\n"))
	require.Contains(t, bob.RunGit("lfs", "track"), "*.umap [lockable]")
	require.Equal(t, notes+": merge: unspecified", bob.RunGit("check-attr", "merge", notes))
}

func TestRevertOfAnOlderEditConflicts(t *testing.T) {
	t.Parallel()
	for _, isPushed := range []bool{true, false} {
		t.Run(fmt.Sprint("pushed=", isPushed), func(t *testing.T) {
			studio := newStudio(t)
			bob := studio.joinWithClone("bob", "b")
			bob.runCausal("lock", harbor)
			bob.WriteFile(notes, "changed\n")
			bob.RunGit("add", notes)
			bob.CommitFile(harbor, "harbor v1")
			bob.CommitFile(harbor, "harbor v2")
			if isPushed {
				bob.RunGit("push")
			}

			bob.RunExpectingFailure("two versions", "git", "revert", "--no-edit", "HEAD~")

			bob.expectChanges("UU "+harbor, "M  "+notes)
			bob.expectFile(harbor, "harbor v2")
			bob.runCure(bob.runCure(bob.runCausal("status")))
			bob.expectChanges()
			bob.expectFile(notes, seededNotes)
			bob.runCausal("submit")
			studio.expectPushed("main", harbor, "harbor v2")
		})
	}
}

func TestMergeDriverOrdersLinksInARebaseOfAnotherScope(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.runCure(alice.runCausal("scope", "create", "release"))
	alice.RunGit("switch", "-c", "fix", "origin/release")
	alice.edit(harbor, "harbor r1")
	alice.edit(harbor, "harbor r2")
	alice.RunGit("switch", "release")
	alice.RunGit("merge", "--squash", "fix")
	alice.runCausal("submit", "-m", "Squash the fix")
	alice.RunGit("switch", "fix")

	alice.RunGit("rebase", "release")

	alice.expectFile(harbor, "harbor r2")
}

func TestMergeDriverOfAnEarlierSetupStillMerges(t *testing.T) {
	studio := newStudio(t)
	divergeWithLaterEdit(studio)
	bob := studio.joinWithClone("bob", "b")
	bob.RunGit("config", "merge.lfs.driver", strings.TrimSuffix(bob.RunGit("config", "merge.lfs.driver"), " %O"))

	bob.RunGit("merge", "origin/props")

	bob.expectFile(harbor, "harbor v2")
}

func TestMergeTakesADeleteThatWasSquashed(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.RunGit("switch", "-c", "props")
	alice.edit(harbor, "harbor v1")
	alice.RunGit("switch", "-c", "cleanup")
	alice.submitDelete(harbor)
	alice.RunGit("switch", "main")
	alice.RunGit("merge", "--squash", "cleanup")
	alice.expectState(harbor, "carried")
	alice.runCausal("submit", "-m", "Squash the cleanup")
	bob := artist{studio.Clone("bob", "b", "--branch", "props"), t}

	bob.runCure(bob.runCausal("merge", "main"))

	bob.expectAbsent(harbor)
}

func TestMergeAsksWhereAFileMeetsADirectory(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"Maps/Cave.umap", "Maps/cave"} {
		for index, side := range []string{"ours", "theirs"} {
			t.Run(path+" "+side, func(t *testing.T) {
				studio := newStudio(t)
				alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
				alice.WriteFile(path+"/Rock.uasset", "rock")
				alice.WriteFile(path+"/readme.txt", "text")
				alice.WriteFile(notes, "main\n")
				alice.runCausal("submit", "-m", "Add a directory")
				bob.RunGit("switch", "-c", "props")
				bob.WriteFile(path, "cave")
				bob.WriteFile(notes, "props\n")
				bob.runCausal("submit", "-m", "Add a file")

				refusal := bob.expectRefusal(exitLocalEdits, "merge", "main")
				conflict := bob.RunExpectingFailure("text files have conflicts", "sh", "-c", listCures(refusal)[index])
				bob.WriteFile(notes, "resolved\n")
				bob.runCure(conflict)

				bob.expectChanges()
				info, err := os.Stat(studio.Clone("carol", "c", "--branch", "props").GetPath(path))
				require.NoError(t, err)
				require.Equal(t, side == "theirs", info.IsDir())
			})
		}
	}
}

func TestMergeTakesADirectoryThatReplacedAnEditedFile(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.RunGit("switch", "-c", "props")
	alice.edit(harbor, "harbor v1")
	alice.RunGit("switch", "main")
	alice.RunGit("merge", "--squash", "props")
	alice.runCausal("submit", "-m", "Squash props")
	alice.submitDelete(harbor)
	alice.WriteFile(harbor+"/readme.txt", "text")
	alice.runCausal("submit", "-m", "Add a directory")
	alice.RunGit("switch", "props")

	alice.runCure(alice.runCausal("merge", "main"))

	require.Equal(t, harbor+"/readme.txt", alice.RunGit("ls-files", harbor+"*"))
}

func TestTextThatBecameMergeableIsMergedByLineDespiteOutdatedAttributes(t *testing.T) {
	studio := newStudio(t)
	admin := studio.join("admin", "a")
	addScene(admin)
	makeScenesLockable(admin)
	bob := studio.joinWithClone("bob", "b")
	admin.edit(town, formatScene("admin", "8"))
	admin.WriteFile(".gitattributes", testcluster.Attributes+"*.unity -lockable\n")
	admin.runCausal("submit", "-m", "Make scenes mergeable")
	bob.WriteFile(town, formatScene("1", "bob"))

	bob.runCausal("submit", "-m", "Edit the town")

	studio.expectPushed("main", town, formatScene("admin", "bob"))
}

func TestMergeKeepsTheLiveEditBelowARetractedOne(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.RunGit("switch", "-c", "props")
	alice.submitMove(harbor, port)
	alice.edit(port, "port v1")
	alice.edit(port, "port v2")
	alice.runCausal("retract", port)
	bob := studio.joinWithClone("bob", "b")

	bob.runCure(bob.runCausal("merge", "props"))

	bob.expectAbsent(harbor)
	studio.expectPushed("main", port, "port v1")
	bob.runCausal("lock", port)
}
