package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Only Linux stores a file name that is not UTF-8.
func TestFileWhoseNameIsNotUTF8HasOneHolderAndCanBeCarried(t *testing.T) {
	const cafe = "Maps/Caf\xe9.umap"
	s := newStudio(t)
	admin := s.join("admin", "a")
	admin.CommitFile(cafe, "cafe 0")
	admin.RunGit("push")
	alice, bob := s.joinWithClone("alice", "a"), s.startBranch("bob", "props", "main")
	bob.runCausal("lock", cafe)
	bob.WriteFile(cafe, "cafe 1")

	require.Contains(t, alice.expectRefusal(exitHeld, "lock", "Maps"), "bob")
	require.Contains(t, alice.runCausal("--json", "locks"), `"\"Maps/Caf\\xe9.umap\""`)
	bob.expectRefusal(exitLocalEdits, "unlock", "--all")
	bob.runCausal("submit", "-m", "Edit the cafe")
	s.expectLocks()

	alice.runCausal("lock", "--take", cafe)
	alice.expectFile(cafe, "cafe 1")
	alice.WriteFile(cafe, "cafe 2")
	alice.runCausal("submit", "-m", "Edit the cafe again")
	s.expectPushed("main", cafe, "cafe 2")
	s.expectLocks()
}

func TestCommandsAcceptTheQuotedFormOfANameThatIsNotUTF8(t *testing.T) {
	s := newStudio(t)
	alice := s.join("alice", "a")
	alice.CommitFile("Maps/Caf\xe9.umap", "cafe 0")
	alice.RunGit("push")
	alice.runCausal("lock", "Maps/Caf\xe9.umap")

	alice.runCausal("unlock", `"Maps/Caf\xe9.umap"`)

	s.expectLocks()
}

func TestKnownIssueFileLandsBesideADirectoryWithItsKey(t *testing.T) {
	s := newStudio(t)
	alice := s.join("alice", "a")
	alice.CommitFile("Maps/HARBOR.UMAP/Part.umap", "part")

	alice.runWronglyAccepted("push")

	s.expectPushed("main", harbor, "harbor v0")
	s.expectPushed("main", "Maps/HARBOR.UMAP/Part.umap", "part")
}
