package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSubmitRefusesANewFileInAMovedDirectoryUntilAMerge(t *testing.T) {
	// Each case has the new name of the directory, and the user who submits last.
	runForEachCommand(t, func(s *studio, arguments string) {
		const addedPath = "Docs/Drafts/new.txt"
		newDirectory, lastUser, _ := strings.Cut(arguments, " ")
		mover := s.joinWithClone("alice", "a")
		mover.CommitFile("Docs/old.txt", "old\n")
		mover.CommitFile("Docs/second.txt", "second\n")
		mover.runCausal("submit")
		adder := s.joinWithClone("bob", "a")
		mover.RunGit("mv", "Docs", newDirectory)
		mover.RunGit("commit", "--message", "Move the documents")
		adder.CommitFile(addedPath, "new\n")
		first, last := mover, adder
		if lastUser == "mover" {
			first, last = adder, mover
		}
		first.runCausal("submit")

		refusal := last.RunExpectingFailure("has added "+addedPath+" to a directory that the other has moved", "git", "causal", "submit")

		require.Contains(s.t, refusal, "git causal merge")
		conflict := last.RunExpectingFailure(addedPath+" may belong at "+newDirectory+"/Drafts/new.txt", "git", "causal", "merge")
		require.Equal(s.t, addedPath, last.RunGit("diff", "--name-only", "--diff-filter=U"))
		last.runCure(conflict)
		last.RunGit("mv", "Docs/Drafts", newDirectory)
		last.runCausal("submit", "-m", "Move the drafts")
		s.expectPushed("main", newDirectory+"/Drafts/new.txt", "new\n")
		s.expectPushed("main", newDirectory+"/old.txt", "old\n")
		require.Empty(s.t, last.RunGit("ls-tree", "origin/main", "Docs"))
	}, "docs adder", "Manual adder", "docs mover")
}

func TestSubmitAcceptsANewFileInADirectoryThatWasDeletedOrPartlyMoved(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		alice := s.joinWithClone("alice", "a")
		alice.CommitFile("Docs/first.txt", "first\n")
		alice.CommitFile("Docs/second.txt", "second\n")
		alice.runCausal("submit")
		bob := s.joinWithClone("bob", "a")
		alice.RunGit(strings.Fields(command)...)
		alice.runCausal("submit", "-m", "Change the documents")
		bob.CommitFile("Docs/new.txt", "new\n")

		bob.runCausal("submit")

		s.expectPushed("main", "Docs/new.txt", "new\n")
	}, "rm -r Docs", "mv Docs/first.txt first.txt")
}

func TestSyncStopsAtANewFileInAMovedDirectory(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.CommitFile("Docs/old.txt", "old\n")
	alice.runCausal("submit")
	bob := s.joinWithClone("bob", "a")
	alice.RunGit("mv", "Docs", "docs")
	alice.runCausal("submit", "-m", "Respell the documents")
	alice.edit(harbor, "harbor v1")
	bob.CommitFile("Docs/new.txt", "new\n")

	cures := listCures(bob.RunExpectingFailure("has added Docs/new.txt to a directory that the other has moved", "git", "causal", "lock", "--sync", harbor))
	bob.runCure(bob.RunExpectingFailure("may belong at docs/new.txt", "sh", "-c", cures[0]))
	bob.runCausal("lock", "--sync", harbor)

	bob.expectFile("Docs/new.txt", "new\n")
}

func TestSubmitStopsAtANewAssetInARenamedDirectoryThatHadOneFile(t *testing.T) {
	const added = "Docs/New.umap"
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.CommitFile("Docs/old.txt", "old\n")
	alice.runCausal("submit")
	bob := s.joinWithClone("bob", "a")
	alice.RunGit("mv", "Docs", "Manual")
	alice.runCausal("submit", "-m", "Move the documents")
	bob.CommitFile(added, "new v1")

	bob.RunExpectingFailure(`one side moved directory "Docs"`, "sh", "-c", stockSubmit)
	cures := listCures(bob.RunExpectingFailure("has added "+added+" to a directory that the other has moved", "git", "causal", "submit"))
	bob.runCure(bob.RunExpectingFailure("may belong at Manual/New.umap", "sh", "-c", cures[0]))

	bob.expectFile(added, "new v1")
	bob.runCausal("lock", added)
	bob.RunGit("mv", added, "Manual")
	bob.runCausal("submit", "-m", "Move the map")
	s.expectPushed("main", "Manual/New.umap", "new v1")
	require.Empty(t, bob.RunGit("ls-tree", "origin/main", "Docs"))
}

func TestUnrelatedEmptyFileIsNoEvidenceOfADirectoryMove(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		alice := s.joinWithClone("alice", "a")
		alice.CommitFile("Tools/__init__.py", "")
		alice.CommitFile("Tools/Export/__init__.py", "")
		alice.runCausal("submit")
		bob := s.joinWithClone("bob", "a")
		alice.RunGit("rm", "-r", "Tools")
		alice.CommitFile("Docs/.gitkeep", "")
		alice.runCausal("submit")
		bob.CommitFile("Tools/new.py", "new\n")

		bob.Run("sh", "-c", command)

		s.expectPushed("main", "Tools/new.py", "new\n")
	}, "git causal submit", "git push origin HEAD:refs/for/main")
}

func TestUncommittedFileStaysInARenamedDirectoryAsInGit(t *testing.T) {
	t.Parallel()
	for name, updateCommand := range map[string]string{"merge": "git causal merge", "pull": "git pull"} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			alice := s.joinWithClone("alice", "a")
			alice.submitFiles(map[string]string{"Docs/old.txt": "old\n", "Docs/second.txt": "second\n"})
			bob := s.joinWithClone("bob", "a")
			alice.RunGit("mv", "Docs", "Manual")
			alice.runCausal("submit", "-m", "Move the documents")
			bob.WriteFile("Docs/new.txt", "new\n")

			output, err := bob.TryRun("sh", "-c", updateCommand+" && git causal submit -m Add Docs/new.txt")

			require.NoError(t, err, output)
			s.expectPushed("main", "Docs/new.txt", "new\n")
			bob.RunGit("mv", "Docs/new.txt", "Manual")
			bob.runCausal("submit", "-m", "Move the file")
			s.expectPushed("main", "Manual/new.txt", "new\n")
			require.Empty(t, bob.RunGit("ls-tree", "origin/main", "Docs"))
		})
	}
}
