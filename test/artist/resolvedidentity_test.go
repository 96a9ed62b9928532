package artist_test

import (
	"strings"
	"testing"
)

// The user resolved the sidecar for a version of its asset that the corrected merge no longer has.
func TestCorrectedMergeReplacesAResolvedSidecarWithItsAsset(t *testing.T) {
	formatSidecar := func(digit string) string { return "guid: " + strings.Repeat(digit, 32) + "\n" }
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.WriteFile(harbor+".meta", formatSidecar("a"))
	alice.WriteFile(docks+".meta", formatSidecar("b"))
	alice.runCausal("submit", "-m", "Add sidecars")
	bob := studio.join("bob", "a")
	bob.RunGit("switch", "-c", "props")
	bob.RunGit("push", "-u", "origin", "props")
	alice.runCausal("lock", docks)
	alice.RunGit("rm", docks, docks+".meta")
	alice.runCausal("submit", "-m", "Delete the docks")
	bob.runCure(bob.runCausal("merge", "--squash", "main"))
	bob.runCausal("lock", docks, harbor)
	bob.RunGit("revert", "--no-edit", "HEAD")
	bob.RunGit("mv", "--force", harbor, docks)
	bob.RunGit("mv", "--force", harbor+".meta", docks+".meta")
	bob.runCausal("submit", "-m", "Replace the docks")
	alice.RunGit("fetch")
	alice.RunExpectingFailure("CONFLICT", "git", "merge", "origin/props")
	alice.RunGit("commit", "--all", "--no-edit")
	bob.runCausal("retract", docks)

	alice.runCausal("merge")

	alice.expectFile(harbor+".meta", formatSidecar("a"))
	alice.expectFile(docks, "docks v0")
	alice.expectFile(docks+".meta", formatSidecar("b"))
}
