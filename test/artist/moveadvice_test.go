package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// runRemoteAdvice runs the command that follows label in the server's part of a push's output.
func (a artist) runRemoteAdvice(output, label string) {
	a.t.Helper()
	_, rest, isFound := strings.Cut(output, label)
	require.True(a.t, isFound, "output has no %q:\n%s", label, output)
	command, _, _ := strings.Cut(rest, "\n")
	a.Run("sh", "-c", command)
}

func TestAdviceOfARefusedSecondRenameLeadsToTheMovedFile(t *testing.T) {
	const bay = "Maps/Bay.umap"
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.joinWithClone("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.edit(harbor, "harbor v1")
	alice.submitMove(harbor, bay)
	bob.RunGit("mv", harbor, port)
	bob.RunGit("commit", "--quiet", "-m", "Rename the harbor")

	refusal := bob.RunExpectingFailure(harbor+" was moved to "+bay, "git", "push")
	testcluster.RequireContainsAll(t, refusal, "alice", "props", port+" would be a second copy")
	bob.runRemoteAdvice(refusal, "make the branch pushable:")
	bob.runRemoteAdvice(refusal, "as a whole:")

	bob.expectFile(bay, "harbor v1")
	bob.expectAbsent(harbor)
	bob.expectAbsent(port)
	studio.expectPushed("main", harbor, "harbor v0")
}

func TestAdviceOfAMergeThatLacksADestinationLandsTheAsset(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.RunGit("switch", "-c", "props")
	alice.submitMove(harbor, port)
	alice.submitDelete(port)
	alice.runCausal("retract", port)
	alice.RunGit("switch", "main")
	alice.RunGit("merge", "--no-ff", "--no-edit", "props")

	refusal := alice.RunExpectingFailure("would also need to change "+port, "git", "push")
	alice.runRemoteAdvice(refusal, "make the branch pushable:")
	alice.RunGit("push")

	studio.expectPushed("main", port, "harbor v0")
}
