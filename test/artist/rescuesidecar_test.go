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

// Git reports a conflict only in the file that both sides have changed, and keeps HEAD's version of the other.
func TestRescueOfAConflictReplacesARetractedAssetWithItsSidecar(t *testing.T) {
	const sidecar = oldTree + ".meta"
	retractedFiles := map[string]string{oldTree: "\x00alice's tree", sidecar: treeSidecar + "scale: 2\n"}
	for name, test := range map[string]struct{ editedPath, content string }{
		"asset":   {oldTree, "\x00bob's tree"},
		"sidecar": {sidecar, treeSidecar + "scale: 3\n"},
	} {
		t.Run(name, func(t *testing.T) {
			studio := newStudio(t)
			bob := studio.join("bob", "a")
			addTree(bob)
			alice := studio.startBranch("alice", "props", "main")
			alice.runCausal("lock", oldTree)
			alice.submitFiles(retractedFiles)
			alice.runCausal("retract", oldTree)
			bob.runCausal("lock", oldTree)
			bob.submitFiles(map[string]string{test.editedPath: test.content})
			alice.RunGit("fetch", "origin", "main")
			alice.RunExpectingFailure("CONFLICT", "git", "cherry-pick", "FETCH_HEAD")

			revision := alice.rescueAll()

			alice.RunGit("-c", "core.editor=true", "cherry-pick", "--continue")
			expectedFiles := map[string]string{oldTree: "\x00tree v0", sidecar: treeSidecar}
			expectedFiles[test.editedPath] = test.content
			for path, content := range expectedFiles {
				alice.expectFile(path, content)
			}
			alice.runCausal("submit")
			studio.expectPushed("props", sidecar, expectedFiles[sidecar])
			alice.runCausal("restore", "--overwrite", revision, oldTree)
			for path, content := range retractedFiles {
				alice.expectFile(path, content)
			}
		})
	}
}
