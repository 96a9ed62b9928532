package artist_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The server's preview has the groups of unpushed commits only, and a merge brings in pushed ones.
func TestRescueOfAMergedDeleteTakesTheAssetWithItsSidecar(t *testing.T) {
	for name, rescuedPath := range map[string]string{"asset": oldTree, "sidecar": oldTree + ".meta"} {
		for _, mergeOption := range []string{"--ff-only", "--no-ff"} {
			t.Run(name+mergeOption, func(t *testing.T) {
				studio := newStudio(t)
				bob := studio.join("bob", "a")
				addTree(bob)
				alice := studio.startBranch("alice", "props", "main")
				alice.runCausal("lock", oldTree)
				alice.RunGit("rm", oldTree, oldTree+".meta")
				alice.WriteFile(notes, "alice's notes")
				alice.runCausal("submit", "-m", "Delete the tree")
				// The links' own revision is no longer on props, so a merge of props does not choose them.
				alice.RunGit("commit", "--amend", "--message", "Delete the old tree")
				alice.RunGit("push", "--force", "origin", "props")
				bob.RunGit("fetch", "origin", "props")
				bob.RunGit("merge", mergeOption, "--no-edit", "FETCH_HEAD")
				bob.RunExpectingFailure("git causal rescue "+rescuedPath+" ", "git", "push")

				bob.runCausal("rescue", rescuedPath)

				require.FileExists(t, filepath.Join(bob.Directory, oldTree))
				require.FileExists(t, filepath.Join(bob.Directory, oldTree+".meta"))
				bob.runCausal("submit")
				studio.expectPushed("main", oldTree+".meta", treeSidecar)
				studio.expectPushed("main", notes, "alice's notes")
			})
		}
	}
}
