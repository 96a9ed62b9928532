package artist_test

import "testing"

func TestBranchLandsItsTextFilesAfterTheTrunkMadeThemLockable(t *testing.T) {
	const edited, unedited = "Scenes/Bay.scene", "Scenes/Port.scene"
	s := newStudio(t)
	alice, bob := s.startBranch("alice", "feature", "main"), s.joinWithClone("bob", "b")
	alice.CommitFile(edited, "bay 1\n")
	alice.CommitFile(unedited, "port 1\n")
	alice.RunGit("push")
	bob.CommitFile("Scenes/.gitattributes", "*.scene lockable\n")
	bob.RunGit("push")

	alice.edit(edited, "bay 2\n")
	alice.runCure(alice.runCure(alice.expectRefusal(exitLocalEdits, "merge", "main")))
	bob.runCure(bob.runCausal("merge", "feature"))

	s.expectPushed("main", edited, "bay 2\n")
	s.expectPushed("main", unedited, "port 1\n")
}

func TestAdviceCorrectsConflictMarkersInAnExemptFile(t *testing.T) {
	const diagram = "Docs/Diagram.umap"
	s := newStudio(t)
	admin := s.join("admin", "a")
	admin.CommitFile("Docs/.gitattributes", "*.umap -lockable\n")
	admin.RunGit("push")
	admin.CommitFile(diagram, "diagram 0")
	admin.RunGit("push")
	alice := s.join("alice", "b")
	admin.CommitFile(diagram, "by admin")
	admin.RunGit("push")
	alice.CommitFile(diagram, "by alice")
	alice.RunExpectingFailure("CONFLICT", "git", "pull", "--no-rebase")
	alice.RunGit("commit", "--all", "--no-edit")

	alice.enter("Docs").runCure(alice.RunExpectingFailure("conflict markers", "git", "push"))
	alice.RunGit("commit", "--all", "--message", "Restore the diagram")
	alice.RunGit("push")

	s.expectPushed("main", diagram, "by alice")
}

func TestWorkingCopyThatLacksItsBranchsTextEditIsBehindOnceTheFileIsLockable(t *testing.T) {
	const scene = "Scenes/Bay.scene"
	s := newStudio(t)
	alice, admin := s.startBranch("alice", "feature", "main"), s.join("admin", "a")
	alice.CommitFile(scene, "bay 1\n")
	alice.RunGit("push")
	bob := s.joinWithClone("bob", "a")
	bob.RunGit("switch", "feature")
	alice.CommitFile(scene, "bay 2\n")
	alice.RunGit("push")
	admin.CommitFile("Scenes/.gitattributes", "*.scene lockable\n")
	admin.RunGit("push")

	bob.runCure(bob.expectRefusal(exitBehind, "lock", scene))

	bob.expectFile(scene, "bay 2\n")
	s.expectLocks(scene + ":bob")
}
