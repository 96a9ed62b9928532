package artist_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

// runWronglyAccepted runs a git command that succeeds because of a known issue, and that a fix would refuse.
func (a artist) runWronglyAccepted(arguments ...string) string {
	a.t.Helper()
	output, err := a.TryRun("git", arguments...)
	testcluster.FailIfFixed(a.t, err != nil, err)
	return output
}

func (a artist) isTracked(path string) bool { return a.RunGit("ls-files", path) != "" }

// saveOverPlaceholder makes a lock crate and replace it, although the clone never had the content "crate v1".
func (s *studio) saveOverPlaceholder(a artist) {
	s.join("alice", "a").edit(crate, "crate v1")
	a.withEnvironment("GIT_LFS_SKIP_SMUDGE=1").RunGit("pull")
	a.RunGit("lfs", "lock", crate)
	require.Contains(s.t, a.ReadFile(crate), "oid sha256:")
	a.WriteFile(crate, "unrelated")
	a.RunGit("add", crate)
}

func TestKnownIssueStockPruneWithoutSetupDeletesAnUnpushedEdit(t *testing.T) {
	alice := newStudio(t).join("alice", "a")
	alice.runCausal("lock", harbor)
	alice.RunGit("switch", "--detach")
	alice.CommitFile(harbor, "harbor v1")
	alice.CommitFile(harbor, "harbor v2")
	id := client.HashObject([]byte("harbor v1")).OID
	objectPath := alice.GetPath(filepath.Join(".git/lfs/objects", id[:2], id[2:4], id))
	require.FileExists(t, objectPath)

	alice.runWronglyAccepted("lfs", "prune")

	_, err := os.Stat(objectPath)
	testcluster.FailIfFixed(t, err == nil, "the object exists")
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestKnownIssueStockAbortOverwritesAnUncommittedEdit(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	s.join("bob", "a").edit(harbor, "bob's edit")
	alice.CommitFile(harbor, "committed")
	alice.RunExpectingFailure("CONFLICT", "git", "pull", "--no-rebase")
	alice.WriteFile(harbor, "saved during the merge")

	alice.runWronglyAccepted("merge", "--abort")

	testcluster.FailIfFixed(t, alice.ReadFile(harbor) == "saved during the merge", "the edit is on disk")
	alice.expectFile(harbor, "committed")
	require.Empty(t, alice.RunGit("stash", "list"))
}

func TestKnownIssueStockRebaseOfTwoMovesCopiesTheAsset(t *testing.T) {
	s := newStudio(t)
	const alicePath, bobPath = "Coast/Harbor.umap", "Town/Harbor.umap"
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	alice.Run("mkdir", "Coast")
	bob.Run("mkdir", "Town")
	alice.runCausal("lock", harbor)
	alice.RunGit("mv", harbor, alicePath)
	alice.runCausal("submit", "-m", "Move the harbor")
	alice.edit(alicePath, "harbor v1, with a new pier")
	bob.RunGit("mv", harbor, bobPath)
	bob.CommitFile(bobPath, "harbor v1, with crates")

	bob.runWronglyAccepted("pull", "--rebase")

	testcluster.FailIfFixed(t, bob.isTracked(alicePath) != bob.isTracked(bobPath), "the asset has one path")
	bob.expectFile(alicePath, "harbor v1, with a new pier")
	bob.expectFile(bobPath, "harbor v1, with crates")
}

func TestKnownIssueRenamesWithoutEvidenceForkAnAsset(t *testing.T) {
	s := newStudio(t)
	const alicePath, bobPath = "Maps/Port.umap", "Maps/Quay.umap"
	alice, bob := s.join("alice", "a"), s.join("bob", "a")
	alice.RunGit("lfs", "lock", harbor)
	alice.RunGit("mv", harbor, alicePath)
	alice.CommitFile(alicePath, "harbor v1, with a new pier")
	alice.RunGit("push", "-o", "unlock")
	bob.RunGit("mv", harbor, bobPath)
	bob.CommitFile(bobPath, "harbor v1, with crates")
	bob.RunGit("pull", "--rebase")

	bob.runWronglyAccepted("push")

	s.expectPushed("main", alicePath, "harbor v1, with a new pier")
	s.expectPushed("main", bobPath, "harbor v1, with crates")
}

func TestKnownIssueLibgit2CannotOpenASparseClone(t *testing.T) {
	s, python := newStudio(t), findPygit2(t)
	s.join("bob", "a").edit(harbor, "harbor v1")
	alice := s.joinWithCloneOptions("alice", "--dir=Maps")

	output, err := alice.TryRun(python, "-c", libgit2Script)

	testcluster.FailIfFixed(t, err == nil && !strings.Contains(output, crate), output)
	require.ErrorContains(t, err, "sdir")
}
