package artist_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type fileReport struct {
	Path, State  string
	IsSafeToEdit bool   `json:"safe_to_edit"`
	IsSafeToPush bool   `json:"safe_to_push"`
	NextCommand  string `json:"next_command"`
}

// expectState compares the state that status reports for path, and returns the report.
func (a artist) expectState(path, expected string) fileReport {
	a.t.Helper()
	var status struct{ Files []fileReport }
	a.readJSON(&status, "status")
	for _, file := range status.Files {
		if file.Path == path {
			require.Equal(a.t, expected, file.State)
			require.False(a.t, expected == "conflict" && (file.IsSafeToEdit || file.IsSafeToPush))
			return file
		}
	}
	a.t.Fatalf("status does not list %s: %+v", path, status.Files)
	return fileReport{}
}

// resolveAsAdvised runs the command that status gives for the conflict in path.
func (a artist) resolveAsAdvised(path string) string {
	a.t.Helper()
	return a.Run("sh", "-c", a.expectState(path, "conflict").NextCommand)
}

// readRescued returns the content of path on the user's only rescue branch on the server.
func (a artist) readRescued(path string) string {
	a.t.Helper()
	fields := strings.Fields(a.RunGit("ls-remote", "origin", "refs/heads/rescue/*"))
	require.Len(a.t, fields, 2)
	return a.RunGit("cat-file", "--filters", fields[0]+":"+path)
}

func TestRescueSavesTheEditOfAConflictedStash(t *testing.T) {
	t.Parallel()
	for _, hasSetup := range []bool{true, false} {
		t.Run(fmt.Sprint("setup=", hasSetup), func(t *testing.T) {
			studio := newStudio(t)
			bob := studio.join("bob", "b")
			if hasSetup {
				bob.runCausal("setup")
			}
			bob.Run("chmod", "u+w", harbor)
			bob.WriteFile(harbor, "bob's edit")
			bob.WriteFile(notes, "bob's notes\n")
			bob.RunGit("stash")
			studio.join("alice", "a").edit(harbor, "harbor v1")
			bob.RunGit("pull")
			bob.RunExpectingFailure("CONFLICT", "git", "stash", "pop")
			bob.expectState(harbor, "conflict")

			bob.runCure(bob.runCausal("rescue"))

			bob.expectChanges("M  " + notes)
			bob.expectFile(harbor, "harbor v1")
			require.Equal(t, "bob's edit", bob.readRescued(harbor))
			bob.runCausal("submit", "-m", "Change the notes")
			bob.RunGit("push", "origin", "--delete", bob.RunGit("branch", "--list", "--format=%(refname)", "rescue/*"))
		})
	}
}

func TestRescueSavesAStashedEditOfADeletedFile(t *testing.T) {
	studio := newStudio(t)
	bob := studio.joinWithClone("bob", "b")
	bob.WriteFile(harbor, "bob's edit")
	bob.RunGit("stash")
	studio.join("alice", "a").submitDelete(harbor)
	bob.RunGit("pull")
	bob.RunExpectingFailure("CONFLICT", "git", "stash", "pop")

	bob.resolveAsAdvised(harbor)

	bob.expectChanges()
	bob.expectAbsent(harbor)
	require.Equal(t, "bob's edit", bob.readRescued(harbor))
}

func TestRescueInARebaseKeepsResolvedTextAndLaterWork(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.joinWithClone("bob", "b")
	alice.CommitFile(notes, "alice\n")
	alice.edit(harbor, "harbor v1")
	bob.WriteFile(notes, "bob\n")
	bob.RunGit("add", notes)
	bob.CommitFile(harbor, "bob's edit")
	bob.CommitFile("later.txt", "later")
	bob.RunExpectingFailure("two versions", "git", "pull", "--rebase")
	require.Empty(t, bob.expectState(notes, "conflict").NextCommand)
	bob.WriteFile(notes, "resolved\n")
	bob.resolveAsAdvised(notes)
	bob.WriteFile(harbor, "bob's second edit")

	bob.runCure(bob.resolveAsAdvised(harbor))
	bob.runCausal("submit")

	require.Equal(t, "bob's second edit", bob.readRescued(harbor))
	for path, expected := range map[string]string{harbor: "harbor v1", notes: "resolved\n", "later.txt": "later"} {
		studio.expectPushed("main", path, expected)
	}
}

func TestRescueInARebaseTakesBothHalvesOfAMove(t *testing.T) {
	studio := newStudio(t)
	bob := studio.joinWithClone("bob", "b")
	studio.join("alice", "a").edit(harbor, "harbor v1")
	bob.RunGit("rm", "--quiet", harbor)
	bob.CommitFile(movedHarbor, "bob's port")
	bob.RunExpectingFailure("CONFLICT", "git", "pull", "--rebase")

	bob.runCure(bob.resolveAsAdvised(harbor))

	require.Equal(t, bob.GetRevision("origin/main"), bob.GetRevision("main"))
	bob.expectChanges()
	require.Equal(t, "bob's port", bob.readRescued(movedHarbor))
}

func TestRescueInACherryPickLeavesNothingToCommit(t *testing.T) {
	studio := newStudio(t)
	bob := studio.joinWithClone("bob", "b")
	bob.RunGit("switch", "-c", "draft")
	revision := bob.CommitFile(harbor, "bob's edit")
	studio.join("alice", "a").edit(harbor, "harbor v1")
	bob.RunGit("switch", "main")
	bob.RunGit("pull")
	bob.RunExpectingFailure("two versions", "git", "cherry-pick", revision)

	bob.runCure(bob.resolveAsAdvised(harbor))

	require.Equal(t, "bob's edit", bob.readRescued(harbor))
	bob.edit(harbor, "harbor v2")
}

func TestRescueInACherryPickFromAnotherScopeKeepsThisScopesEdit(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.joinWithClone("bob", "b")
	alice.runCure(alice.runCausal("scope", "create", "release"))
	alice.edit(harbor, "harbor r1")
	bob.edit(harbor, "harbor v1")
	bob.RunGit("fetch")
	bob.RunExpectingFailure("two versions", "git", "cherry-pick", "origin/release")

	bob.runCure(bob.resolveAsAdvised(harbor))

	bob.expectFile(harbor, "harbor v1")
	require.Equal(t, "harbor r1", bob.readRescued(harbor))
}

func TestRescueInAStockMergeKeepsTheLaterLink(t *testing.T) {
	studio := newStudio(t)
	divergeWithLaterEdit(studio)
	bob := studio.join("bob", "b")
	bob.RunExpectingFailure("CONFLICT", "git", "merge", "origin/props")

	bob.runCure(bob.resolveAsAdvised(harbor))
	bob.runCausal("submit")

	studio.expectPushed("main", harbor, "harbor v2")
}

func TestStatusAdvisesCancelingAMergeOfAStaleCommit(t *testing.T) {
	studio := newStudio(t)
	bob := studio.joinWithClone("bob", "b")
	studio.join("alice", "a").edit(harbor, "harbor v1")
	bob.CommitFile(harbor, "bob's edit")
	bob.RunExpectingFailure("two versions", "git", "pull")

	bob.runCure(bob.resolveAsAdvised(harbor))

	bob.expectFile(harbor, "harbor v1")
	require.Equal(t, "bob's edit", bob.readRescued(harbor))
}

func TestStatusOfflineInARebaseAdvisesAWayOut(t *testing.T) {
	studio := newStudio(t)
	studio.join("alice", "a").edit(harbor, "harbor v1")
	bob := studio.joinWithClone("bob", "b")
	bob.RunGit("reset", "--hard", "HEAD~")
	bob.CommitFile(harbor, "bob's edit")
	bob.goOffline()
	bob.RunExpectingFailure("two versions", "git", "rebase", "origin/main")
	bob.expectState(harbor, "conflict")
	bob.expectRefusal(exitOffline, "rescue")

	bob.runCure(bob.runCausal("status"))

	bob.expectChanges()
	bob.expectFile(harbor, "bob's edit")
}

func TestStatusReportsConflictMarkersThatWereMarkedAsResolved(t *testing.T) {
	const markers = "<<<<<<< ours\none\n=======\ntwo\n>>>>>>> theirs\n"
	studio := newStudio(t)
	bob := studio.joinWithClone("bob", "b")
	bob.runCausal("lock", harbor)
	bob.WriteFile(harbor, markers)
	bob.WriteFile(notes, markers)
	bob.RunGit("add", "--all")
	bob.expectState(notes, "conflict")
	bob.RunGit("commit", "--quiet", "-m", "Commit the markers")

	bob.resolveAsAdvised(harbor)

	bob.expectFile(harbor, "harbor v0")
	bob.expectState(notes, "conflict")
	bob.RunGit("push")
	bob.WriteFile(notes, markers+"more\n")
	bob.expectState(notes, "mergeable")
}

func TestStatusSeesARefusedEditThatALaterCommitHides(t *testing.T) {
	t.Parallel()
	for name, hideEdit := range map[string]func(bob artist){
		"revert": func(bob artist) { bob.RunGit("revert", "--no-edit", "HEAD") },
		"merge": func(bob artist) {
			bob.RunExpectingFailure("two versions", "git", "pull")
			bob.RunGit("checkout", "--theirs", harbor)
			bob.RunGit("commit", "--all", "--no-edit")
		},
	} {
		t.Run(name, func(t *testing.T) {
			studio := newStudio(t)
			bob := studio.joinWithClone("bob", "b")
			studio.join("alice", "a").edit(harbor, "harbor v1")
			bob.CommitFile(harbor, "bob's edit")
			bob.CommitFile(notes, "bob\n")
			bob.CommitFile(harbor, "bob's second edit")
			hideEdit(bob)

			bob.runCure(bob.resolveAsAdvised(harbor))

			studio.expectPushed("main", harbor, "harbor v1")
			studio.expectPushed("main", notes, "bob\n")
		})
	}
}

func TestStatusSeesAMergeThatDiscardsAnEdit(t *testing.T) {
	studio := newStudio(t)
	squashAndRevert(studio.join("alice", "a"))
	bob := studio.join("bob", "b")
	bob.RunGit("switch", "props")
	bob.runCausal("lock", harbor)
	bob.RunGit("merge", "origin/main")

	bob.runCure(bob.resolveAsAdvised(harbor))

	studio.expectPushed("props", harbor, "harbor v0")
}

func TestAdviceResolvesAnEditOnTopOfARetractedLink(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.RunGit("switch", "-c", "props")
	alice.edit(harbor, "harbor v1")
	alice.runCausal("retract", harbor)
	alice.CommitFile(harbor, "harbor v2")

	output := alice.resolveAsAdvised(harbor)
	for _, command := range listCures(output) {
		alice.Run("sh", "-c", command)
	}
	alice.runCausal("submit", "-m", "Redo the edit")

	studio.expectPushed("props", harbor, "harbor v2")
}

func TestRescueTakesANewAssetOnlyIfItIsTheDestinationOfARedirector(t *testing.T) {
	t.Parallel()
	for content, isMove := range map[string]bool{portRedirector: true, "bob's edit": false} {
		t.Run(fmt.Sprint("move=", isMove), func(t *testing.T) {
			studio := newStudio(t)
			bob := studio.joinWithClone("bob", "b")
			studio.join("alice", "a").edit(harbor, "harbor v1")
			bob.WriteFile(harbor, content)
			bob.WriteFile(port, "bob's port")

			bob.runCure(bob.expectRefusal(exitLocalEdits, "submit", "-m", "Add the port"))

			bob.expectFile(harbor, "harbor v1")
			require.Equal(t, isMove, bob.RunGit("ls-files", port) == "")
			require.Equal(t, "bob's port", bob.readRescued(port))
		})
	}
}

func TestAdviceKeepsAnUncommittedMoveOfABinaryFileWhole(t *testing.T) {
	const source, destination = "Data/Table.bin", "Tables/Table.bin"
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.WriteFile(source, "\x00v0")
	alice.runCausal("submit", "-m", "Add a table")
	bob := studio.joinWithClone("bob", "b")
	alice.edit(source, "\x00v1")
	bob.RunGit("rm", "--quiet", source)
	bob.WriteFile(destination, "\x00bob")

	commitAndMerge := listCures(bob.expectRefusal(exitLocalEdits, "merge"))[0]
	bob.runCure(bob.RunExpectingFailure("conflicts with a newer edit", "sh", "-c", commitAndMerge))

	bob.expectChanges()
	bob.expectFile(source, "\x00v1")
	bob.expectAbsent(destination)
	require.Equal(t, "\x00bob", bob.readRescued(destination))
}

func TestContentReadThroughFiltersHasNoDownloadProgress(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	revision := alice.edit(harbor, "harbor v1")
	bob.RunGit("fetch")

	require.Equal(t, "harbor v1", bob.RunGit("cat-file", "--filters", revision+":"+harbor))
}
