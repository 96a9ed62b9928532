package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// moveAndEditDocks moves docks and its sidecars with sidecarSuffixes to port, and then edits it.
func (a artist) moveAndEditDocks(sidecarSuffixes ...string) {
	a.runCausal("lock", docks)
	for _, suffix := range append(sidecarSuffixes, "") {
		a.RunGit("mv", docks+suffix, port+suffix)
	}
	a.runCausal("submit", "-m", "Move the docks")
	a.edit(port, "moved and edited")
}

// commitConflictedMerge commits a stock merge of revision with the files that Git has left at its conflicts.
func (a artist) commitConflictedMerge(revision string) {
	a.RunGit("fetch")
	a.RunExpectingFailure("modify/delete", "git", "merge", "-X", "find-renames=90%", revision)
	a.RunGit("add", "--all")
	a.RunGit("commit", "--no-edit")
}

func TestRestoreTakesTheSidecarThatAStockMergeHasMoved(t *testing.T) {
	s := newStudio(t)
	alice := s.join("alice", "a")
	alice.submitFiles(map[string]string{docks + ".meta": formatMeta(lampGUID, "scale: 1\n")})
	bob, editedMeta := s.join("bob", "a"), formatMeta(lampGUID, "scale: 2\n")
	bob.WriteFile(docks+".meta", editedMeta)
	bob.RunGit("add", docks+".meta")
	bob.CommitFile(docks, "by bob")
	alice.moveAndEditDocks(".meta")
	bob.commitConflictedMerge("origin/main")

	bob.runCausal("restore", "--overwrite", bob.rescueAll(), docks)

	bob.runCausal("submit", "-m", "Put the edit back")
	s.expectPushed("main", port, "by bob")
	s.expectPushed("main", port+".meta", editedMeta)
}

func TestRescueThatSquashesAMergeSetsAsideItsOtherRefusedFiles(t *testing.T) {
	s := newStudio(t)
	alice := s.join("alice", "a")
	alice.runCausal("scope", "create", "release")
	alice.moveAndEditDocks()
	bob := s.startBranch("bob", "lighting", "main")
	bob.runCausal("lock", port)
	bob.RunGit("rm", port)
	bob.runCausal("submit", "-m", "Delete the port")
	bob.runCausal("retract", "--branch", "lighting")
	alice.edit(harbor, "harbor of main")
	alice.RunGit("switch", "release")
	alice.edit(docks, "docks hotfix")
	alice.edit(harbor, "harbor hotfix")
	bob.commitConflictedMerge("origin/release")

	require.Contains(t, bob.runCausal("rescue", harbor), docks)

	require.NoFileExists(t, bob.GetPath(docks))
	require.Empty(t, bob.RunGit("ls-tree", "HEAD", docks))
}

func TestRescueSavesEveryByteOfABinaryFileThatStockGitHasConverted(t *testing.T) {
	s := newStudio(t)
	alice := s.join("alice", "a")
	alice.CommitFile("Land/.gitattributes", "*.asset eol=lf lockable\n")
	alice.runCausal("submit")
	alice.edit(terrain, "\x00flat")
	bob := s.join("bob", "a")
	bob.CommitFile(terrain, terrainContent)
	alice.edit(terrain, "\x00hills")

	branch := bob.rescueAll()

	bob.expectFile(terrain, "\x00hills")
	require.Equal(t, terrainContent, bob.RunGit("cat-file", "blob", branch+":"+terrain))
}
