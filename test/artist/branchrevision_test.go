package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreOfABranchTakesTheTipOfTheServer(t *testing.T) {
	runForEachCommand(t, func(s *studio, revision string) {
		bob := s.join("bob", "a")
		s.join("carol", "a").edit(harbor, "landed")
		s.startBranch("alice", "props", "main").edit(harbor, "unfinished")

		bob.runCausal("restore", "--overwrite", revision, harbor)

		bob.expectFile(harbor, "landed")
	}, "main", "origin/main", "@{upstream}", "origin")
}

func TestRestoreCountsParentsInTheClone(t *testing.T) {
	s := newStudio(t)
	alice := s.join("alice", "a")
	alice.edit(harbor, "bad")
	s.join("bob", "a").edit(docks, "docks v1")

	alice.runCausal("restore", "--overwrite", "main~1", harbor)

	alice.expectFile(harbor, "harbor v0")
}

func TestRestoreNamesEveryEditThatItReplaces(t *testing.T) {
	s := newStudio(t)
	bob := s.join("bob", "a")
	s.join("carol", "a").edit(harbor, "first")
	s.join("alice", "a").edit(harbor, "second")

	output := bob.runCausal("restore", "--overwrite", "refs/heads/main", harbor)

	bob.expectFile(harbor, "harbor v0")
	require.Regexp(t, `This replaces .* by alice .*\n.*This replaces .* by carol `, output)
}

func TestNewScopeGetsNoUneditedCarry(t *testing.T) {
	s := newStudio(t)
	bob := s.join("bob", "a")
	s.startBranch("alice", "props", "main").edit(harbor, "unfinished")
	bob.runCausal("lock", "--sync", harbor)
	bob.CommitFile(notes, "unpushed\n")

	require.Contains(t, bob.runCausal("scope", "create", "by-name", "--from", "main"), "refs/heads/main")
	bob.runCure(bob.expectRefusal(exitUsage, "scope", "create", "by-head", "--from", "HEAD"))
	bob.RunGit("branch", "by-branch")
	bob.runCure(bob.expectRefusal(exitUsage, "scope", "create", "by-branch"))
	bob.CommitFile(harbor, "edited")
	bob.runCausal("scope", "create", "chosen", "--from", "refs/heads/main")

	for _, trunk := range []string{"by-name", "by-head", "by-branch"} {
		s.expectPushed(trunk, harbor, "harbor v0")
		s.expectPushed(trunk, notes, seededNotes)
	}
	s.expectPushed("chosen", harbor, "edited")
}
