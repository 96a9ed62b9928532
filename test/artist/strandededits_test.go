package artist_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func listRockPaths(count int) (paths []string) {
	for index := range count {
		paths = append(paths, fmt.Sprintf("Props/Rock%d.uasset", index))
	}
	return paths
}

func TestDeletionDoesNotCallAnEditStrandedThatAnotherBranchTook(t *testing.T) {
	s := newStudio(t)
	alice, rocks := s.startBranch("alice", "props", "main"), listRockPaths(6)
	alice.pushLockedEdits("rock", rocks...)
	alice.pushLockedEdits("harbor v1", harbor)
	bob := s.startBranch("bob", "lighting", "main")
	bob.RunGit("cherry-pick", "origin/props")
	bob.RunGit("push")

	notice := alice.RunGit("push", "origin", ":props")
	alice.runCure(notice)

	require.Contains(t, notice, "6 files")
	s.expectLiveAuthors(rocks[0])
	s.expectLiveAuthors(harbor, "alice")
}

func TestAdvisedRetractKeepsAnEarlierEditThatAnotherBranchHas(t *testing.T) {
	s := newStudio(t)
	alice := s.startBranch("alice", "props", "main")
	alice.pushLockedEdits("harbor v1", harbor)
	bob := s.startBranch("bob", "lighting", "props")
	alice.pushLockedEdits("harbor v2", harbor)

	alice.runCure(alice.RunGit("push", "origin", ":props"))

	s.expectLiveAuthors(harbor, "alice")
	bob.runCausal("lock", harbor)
}

func TestAdvisedRetractKeepsAnEditOfAnEarlierBranchWithThatName(t *testing.T) {
	s := newStudio(t)
	first := s.startBranch("alice", "props", "main")
	first.pushLockedEdits("harbor v1", harbor)
	first.RunGit("push", "origin", "props:lighting", ":props")
	second, rocks := s.startBranch("alice", "props", "main"), listRockPaths(6)
	second.pushLockedEdits("rock", rocks...)

	second.runCure(second.RunGit("push", "origin", ":props"))

	s.expectLiveAuthors(rocks[0])
	s.expectLiveAuthors(harbor, "alice")
}
