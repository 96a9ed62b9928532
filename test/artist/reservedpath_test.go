package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLockReservesAnAbsentPathBesideADirectory(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.joinWithClone("alice", "a"), studio.joinWithClone("bob", "a")
	// The directory's mergeable file is then absent too, and must still be skipped.
	bob.RunGit("rm", "Maps/readme.txt")
	bob.runCausal("submit", "-m", "Delete the readme")

	require.Contains(t, alice.runCausal("lock", "Maps/", "new.bin"), "new.bin does not exist, so the lock only reserves its name")
	studio.expectLocks(harbor+":alice", docks+":alice", "new.bin:alice")
	bob.expectRefusal(exitHeld, "lock", "Props/", "NEW.bin")
	studio.expectLocks(harbor+":alice", docks+":alice", "new.bin:alice")
}

func TestLockOfAShellGlobLeavesANewTextFileMergeable(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.WriteFile("new.txt", "text\n")
	alice.WriteFile("Props/new.txt", "text\n")
	alice.WriteFile(newAsset, "barrel v0")
	alice.Run("sh", "-c", "git causal lock Props/* && git causal lock *")
	studio.expectLocks(harbor+":alice", docks+":alice", crate+":alice", newAsset+":alice")
}

func TestSidecarOfAMovedAssetGetsNoLockOfItsOwn(t *testing.T) {
	const first, second = "Maps/First.umap", "Maps/Second.umap"
	s, alice, bob := joinWithSettings(t)
	alice.Run("sh", "-c", "git switch -c props && git causal lock "+harbor+" && "+formatMoveWithSidecar(harbor, first)+" && git causal submit")
	bob.runCausal("lock", "--take", harbor)
	bob.Run("sh", "-c", formatMoveWithSidecar(first, second))

	require.NotContains(t, bob.runCausal("status"), "NOT safe")
	bob.runCausal("submit")
	alice.runCausal("lock", "--take", first+".meta")

	s.expectLocks(first+":alice", second+":alice")
	require.Equal(t, second+".meta", alice.RunGit("ls-files", "*.meta"))
}

func TestAbsentBinaryFileWithASidecarSuffixCanBeLocked(t *testing.T) {
	// The first path has no owner, and the second is in Git LFS.
	runForEachCommand(t, func(s *studio, filePath string) {
		alice := s.joinWithClone("alice", "a")
		alice.CommitFile("Maps/.gitattributes", "*.meta filter=lfs diff=lfs merge=lfs -text\n")
		alice.runCausal("submit")
		alice.runCausal("scope", "create", "release")
		alice.RunGit("switch", "release")
		alice.CommitFile(filePath, "model\x00")
		alice.runCausal("submit")
		alice.RunGit("switch", "main")
		alice.runCausal("merge", "release")

		alice.runCausal("lock", filePath)
		alice.runCausal("submit")

		require.Equal(s.t, alice.GetRevision("HEAD"), s.getTip("main"))
		alice.expectFile(filePath, "model\x00")
	}, "Models/agent.meta", harbor+".meta")
}
