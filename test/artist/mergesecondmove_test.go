package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The first move is a link of both scopes, and main lacks it. Completing it would copy the asset.
func TestMergeOfAnotherScopesSecondMoveMakesNoCopy(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"merge release", "merge --squash release"} {
		t.Run(command, func(t *testing.T) {
			studio := newStudio(t)
			studio.startBranch("carol", "props", "main").submitMove(harbor, movedHarbor)
			bob := studio.join("bob", "a")
			bob.runCausal("scope", "create", "release", "--from", "origin/props")
			bob.RunGit("switch", "release")
			bob.submitMove(movedHarbor, port)
			alice := studio.join("alice", "a")

			choice := command + " --theirs " + harbor + " --theirs " + port + " --theirs " + movedHarbor
			require.Contains(t, alice.expectRefusal(exitLocalEdits, strings.Fields(command)...), choice)
			alice.runCure(alice.expectRefusal(exitBehind, strings.Fields(choice)...))
			alice.runCausal(strings.Fields(choice)...)
			alice.runCausal("submit")

			studio.expectPushedPaths("main", "*.umap", docks, port)
		})
	}
}
