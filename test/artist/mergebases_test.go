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
