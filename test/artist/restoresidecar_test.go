package artist_test

import "testing"

func TestRestoreFindsTheSidecarOfARetractedVersion(t *testing.T) {
	alice := newStudio(t).startBranch("alice", "props", "main")
	alice.WriteFile(port, "port v1")
	alice.WriteFile(port+".meta", treeSidecar)
	alice.runCausal("submit", "-m", "Add the port")
	alice.runCausal("lock", port)
	alice.RunGit("rm", port+".meta")
	alice.runCausal("submit", "--overwrite-guids", "-m", "Remove the sidecar, as a conflict with a delete does")
	revision := alice.GetRevision("HEAD")
	alice.runCausal("retract", port)
	alice.RunGit("switch", "main")

	alice.runCausal("restore", "--overwrite", revision, port)

	alice.expectFile(port+".meta", treeSidecar)
}

func TestRestoreOfAStashedVersionTakesItsSidecarFromTheStash(t *testing.T) {
	studio := newStudio(t)
	alice, meta := studio.join("alice", "a"), formatMeta(lampGUID, "scale: 1\n")
	alice.submitFiles(map[string]string{docks + ".meta": meta})
	alice.runCausal("lock", docks)
	alice.WriteFile(docks, "stashed docks")
	alice.RunGit("stash")
	alice.submitFiles(map[string]string{docks: "docks v1", docks + ".meta": formatMeta(lampGUID, "scale: 2\n")})
	alice.RunExpectingFailure("CONFLICT", "git", "stash", "pop")

	alice.runCure(alice.RunExpectingFailure(docks+".meta lacks", "git", "causal", "restore", alice.rescueAll(), docks))

	alice.expectFile(docks, "stashed docks")
	alice.expectFile(docks+".meta", meta)
}
