package artist_test

import "testing"

func TestMergeWithTwoBasesKeepsAnotherScopesMergedDelete(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "a")
	bob.runCausal("scope", "create", "release")
	bob.RunGit("switch", "release")
	// These commits become the merge bases. Git lists the newer one first, which lacks port.
	bob.pushDatedCommits(1, 4_000_000_000)
	alice.CommitFile(port, "port v0")
	alice.runCausal("submit")
	alice.RunGit("switch", "--create", "props")
	alice.runCure(alice.runCausal("merge", "release"))
	alice.RunGit("switch", "main")
	alice.runCausal("lock", port)
	alice.RunGit("rm", port)
	alice.runCausal("submit", "-m", "Delete the port")
	bob.runCure(bob.runCausal("merge", "main"))

	bob.runCure(bob.runCausal("merge", "props"))

	studio.expectPushedPaths("release", "*.umap", docks, harbor)
}

func TestMergeConflictsWhereItsSidesMergedOneDeleteDifferently(t *testing.T) {
	const script = "script.txt"
	s := startSingleReplicaStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.RunGit("switch", "--create", "props")
	alice.CommitFile(script, "script\n")
	alice.runCausal("submit")
	alice.RunGit("switch", "main")
	alice.WriteFile(script, "script\n")
	alice.RunGit("add", script)
	alice.runCausal("submit", "-m", "Copy the script")
	alice.RunGit("switch", "--create", "lighting")
	alice.runCure(alice.runCausal("merge", "props"))
	alice.RunGit("switch", "main")
	alice.RunGit("rm", script)
	alice.runCausal("submit", "-m", "Delete the script")
	// lighting takes the delete without a conflict, and props resolves its conflict by keeping the file.
	alice.RunGit("switch", "lighting")
	alice.runCure(alice.runCausal("merge", "main"))
	alice.RunGit("switch", "props")
	alice.runCure(alice.expectRefusal(exitLocalEdits, "merge", "main"))
	alice.RunGit("switch", "main")
	alice.runCure(alice.runCausal("merge", "props"))

	alice.runCure(alice.expectRefusal(exitLocalEdits, "merge", "lighting"))

	s.expectPushed("main", script, "script\n")
	// Once lighting has that resolution, its own delete is no conflict.
	alice.RunGit("switch", "lighting")
	alice.runCure(alice.runCausal("merge", "main"))
	alice.RunGit("rm", script)
	alice.runCausal("submit", "-m", "Delete the script again")
	alice.RunGit("switch", "main")
	alice.runCure(alice.runCausal("merge", "lighting"))
	s.expectPushedPaths("main", script)
}
