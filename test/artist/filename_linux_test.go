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

func TestFileBesideADirectoryWithItsKeyIsRefused(t *testing.T) {
	runForEachCommand(t, func(s *studio, path string) {
		alice := s.join("alice", "a")
		alice.CommitFile(path, "part")

		alice.runCure(alice.RunExpectingFailure("/ clash", "git", "push"))

		alice.Run("sh", "-c", "mv "+path+" Maps/Part.umap && git add --all && git commit -m Add && git push")
		s.expectPushed("main", harbor, "harbor v0")
		s.expectPushed("main", "Maps/Part.umap", "part")
	}, "Maps/HARBOR.UMAP/Part.umap", "MAPS/Harbor.umap/Parts/Part.umap", "maps")
}

func TestMergedSubmitIsRefusedIfTheBranchHasADirectoryWithTheKeyOfItsFile(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "a")
	bob.CommitFile("Build/Linux/flags.txt", "flags\n")
	bob.RunGit("push")
	alice.CommitFile("build", "script\n")

	alice.RunExpectingFailure("build and Build/ clash", "sh", "-c", causalSubmit)
	alice.runCure(alice.RunExpectingFailure("build and Build/ clash", "sh", "-c", stockSubmit))

	alice.Run("sh", "-c", "mv build build.txt && git add --all && git commit -m Add && "+stockSubmit)
	s.expectPushed("main", "build.txt", "script\n")
}

func TestHistoryWithACorrectedDirectoryClashIsAccepted(t *testing.T) {
	s := newStudio(t)
	alice := s.join("alice", "a")
	alice.CommitFile("maps", "text\n")
	alice.RunGit("mv", "maps", "maps.txt")
	alice.RunGit("commit", "--message", "Rename")

	alice.RunGit("push")

	s.expectPushed("main", "maps.txt", "text\n")
}

func TestAdviceForAClashWorksAtARootCommit(t *testing.T) {
	s := newStudio(t)
	alice := s.join("alice", "a")
	alice.RunGit("switch", "--orphan", "vendor")
	alice.WriteFile("VERSION", "1\n")
	alice.RunGit("add", "VERSION")
	alice.CommitFile("version/main.go", "package main\n")

	alice.runCure(alice.RunExpectingFailure("/ clash", "git", "push", "origin", "vendor"))

	alice.Run("sh", "-c", "git mv VERSION VERSION.txt && git commit -m Add && git push origin vendor")
	s.expectPushed("vendor", "VERSION.txt", "1\n")
	s.expectPushed("vendor", "version/main.go", "package main\n")
}
