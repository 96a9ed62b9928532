package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergeAsksAboutAnUnpushedMoveOfAFileThatAnotherScopeDeleted(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.runCausal("scope", "create", "release", "--from", "origin/main")
	alice.RunGit("switch", "release")
	alice.submitDelete(harbor)
	bob := studio.joinWithClone("bob", "b")
	bob.runCausal("lock", harbor)
	bob.RunGit("mv", harbor, movedHarbor)
	bob.WriteFile(movedHarbor, "port v1")
	bob.RunGit("commit", "--all", "-m", "Move the harbor")

	require.Contains(t, bob.expectRefusal(exitLocalEdits, "merge", "release"), "--ours "+movedHarbor)
	bob.runCure(bob.runCausal("merge", "release", "--ours", movedHarbor))

	studio.expectPushed("main", movedHarbor, "port v1")
}
