package artist_test

import "testing"

func TestRestoreFindsTheSidecarOfARetractedVersion(t *testing.T) {
	alice := newStudio(t).startBranch("alice", "props", "main")
	alice.WriteFile(port, "port v1")
	alice.WriteFile(port+".meta", treeSidecar)
	alice.runCausal("submit", "-m", "Add the port")
	alice.runCausal("lock", port)
	alice.RunGit("rm", port+".meta")
	alice.runCausal("submit", "-m", "Remove the sidecar, as a conflict with a delete does")
	revision := alice.GetRevision("HEAD")
	alice.runCausal("retract", port)
	alice.RunGit("switch", "main")

	alice.runCausal("restore", "--overwrite", revision, port)

	alice.expectFile(port+".meta", treeSidecar)
}
