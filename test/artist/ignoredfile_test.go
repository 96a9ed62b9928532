package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSubmitRefusesANamedIgnoredFile(t *testing.T) {
	const mesh = "Maps/Tree[1].obj"
	studio := newStudio(t)
	bob := studio.join("bob", "b")
	bob.WriteFile(".git/info/exclude", "*.obj\n")
	bob.runCausal("lock", harbor)
	bob.WriteFile(harbor, "harbor v1")
	bob.WriteFile(mesh, "mesh")
	bob.WriteFile("Maps/Unnamed.obj", "unnamed")
	head := bob.GetRevision("HEAD")
	arguments := []string{"submit", "-m", "Add a tree", "Maps", mesh}

	refusal := bob.expectRefusal(exitUsage, arguments...)

	require.Equal(t, head, bob.GetRevision("HEAD"))
	bob.runCure(refusal)
	bob.runCausal(arguments...)
	studio.expectPushed("main", mesh, "mesh")
	studio.expectPushed("main", harbor, "harbor v1")
	require.Empty(t, bob.RunGit("ls-tree", "HEAD", "Maps/Unnamed.obj"))
}

func TestRescueSavesAnIgnoredFileThatBlocksASync(t *testing.T) {
	t.Parallel()
	const pier = "Maps/Pier.umap"
	for _, branch := range []string{"main", "props"} {
		t.Run(branch, func(t *testing.T) {
			studio := newStudio(t)
			alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
			alice.CommitFile(pier, "alice's pier")
			alice.RunGit("push", "origin", "HEAD:refs/heads/"+branch)
			bob.WriteFile(".git/info/exclude", "Pier.umap\nprivate.txt\n")
			bob.WriteFile(pier, "bob's pier")
			bob.WriteFile("private.txt", "private")

			bob.runCure(bob.expectRefusal(exitLocalEdits, "lock", "--sync", pier))
			bob.runCausal("lock", "--sync", pier)

			bob.expectFile(pier, "alice's pier")
			studio.expectPushed(bob.RunGit("for-each-ref", "--format=%(refname:short)", "refs/heads/rescue"), pier, "bob's pier")
			require.Contains(t, bob.runCausal("rescue", "private.txt"), "Nothing to rescue")
			bob.expectFile("private.txt", "private")
		})
	}
}
