package artist_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func formatLFSObjectPath(content string) string {
	id := fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
	return ".git/lfs/objects/" + id[:2] + "/" + id[2:4] + "/" + id
}

// pushBranch pushes a branch of main that deletes a file, and adds assets and a text file that are named after it.
func (a artist) pushBranch(name string) {
	a.RunGit("switch", "--create", name, "main")
	a.WriteFile("Maps/"+name+".txt", "text of "+name)
	a.WriteFile("Props/"+name+".uasset", "prop of "+name)
	a.WriteFile("Maps/"+name+".umap", "map of "+name)
	a.WriteFile("Maps/"+name+".uasset", "asset of "+name)
	a.RunGit("rm", "Maps/readme.txt")
	a.RunGit("add", "--all")
	a.RunGit("commit", "--message", "Start "+name)
	a.RunGit("push", "origin", name)
}

// disconnect is goOffline for git-lfs too, which uses no proxy for a loopback address.
func (a artist) disconnect() {
	a.goOffline()
	a.RunGit("config", "lfs.url", a.RunGit("config", "http.proxy"))
}

func (a artist) reconnect() {
	a.goOnline()
	a.RunGit("config", "--unset", "lfs.url")
}

func (a artist) expectSwitch(branch string) {
	a.t.Helper()
	a.RunGit("switch", branch)
	a.expectFile("Maps/"+branch+".txt", "text of "+branch)
	a.expectChanges()
}

func TestSwitchWorksOfflineInAPartialClone(t *testing.T) {
	s := newStudio(t)
	alice := s.join("alice", "a")
	alice.pushBranch("cloned")
	bob := artist{s.cluster.NewUserShell("bob"), t}
	bob.runCausal("clone", "--dir", "Maps", s.GetURL("b"), "game")
	bob = bob.enter("game")

	bob.disconnect()
	bob.expectSwitch("cloned")
	bob.expectFile("Maps/cloned.umap", "map of cloned")
	require.NoFileExists(t, bob.GetPath(formatLFSObjectPath("prop of cloned")))

	bob.reconnect()
	alice.pushBranch("fetched")
	bob.RunGit("sparse-checkout", "add", "Props")
	bob.RunGit("fetch")
	bob.runCausal("prune")
	bob.disconnect()
	bob.expectSwitch("fetched")
	bob.expectFile("Props/fetched.uasset", "prop of fetched")
	bob.expectSwitch("cloned")
	bob.expectFile("Props/cloned.uasset", "prop of cloned")
}

func TestOfflineSwitchToAnUnfollowedBranchLeavesPlaceholders(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.joinWithClone("bob", "b")
	refspecs := []string{"push", "origin"}
	for index := range 16 {
		refspecs = append(refspecs, fmt.Sprint("main:refs/heads/other-", index))
	}
	alice.RunGit(refspecs...)
	alice.pushBranch("unfollowed")
	alice.pushBranch("followed")
	bob.RunGit("fetch")
	bob.RunGit("branch", "followed", "origin/followed")
	bob.runCausal("download")

	bob.disconnect()
	bob.expectSwitch("followed")
	bob.expectFile("Maps/followed.umap", "map of followed")
	bob.expectSwitch("unfollowed")
	require.Contains(t, bob.ReadFile("Maps/unfollowed.umap"), "oid sha256:")

	bob.reconnect()
	bob.WriteFile("Props/unfollowed.uasset", "saved over a placeholder")
	bob.runCausal("lock", "Maps/unfollowed.uasset")
	bob.expectFile("Maps/unfollowed.uasset", "asset of unfollowed")
	require.Contains(t, bob.runCausal("download"), "Placeholders replaced: 1.")
	bob.expectFile("Maps/unfollowed.umap", "map of unfollowed")
	bob.expectChanges("M Props/unfollowed.uasset")
}

func TestPlaceholderIsNotLockedOrSubmittedAsTheAsset(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.edit(harbor, "asset")
	alice.runCausal("lock", harbor, docks, crate)
	alice.RunGit("rm", harbor, docks, crate)
	alice.Run("rm", "-r", ".git/lfs/objects")
	alice.disconnect()
	alice.RunGit("reset", "--hard")
	alice.reconnect()
	require.Contains(t, alice.ReadFile(harbor), "oid sha256:")
	readStatus := func(path string) (status statusOutput) {
		alice.readJSON(&status, "status", path)
		require.Len(t, status.Files, 1)
		return status
	}
	require.False(t, readStatus(harbor).Files[0].IsSafeToEdit)

	s.routeThroughProxy(alice, func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/objects/batch") {
			_, _ = io.WriteString(writer, `{"objects": [{"error": {"code": 404, "message": "absent"}}]}`)
			return
		}
		replica.ServeHTTP(writer, request)
	})
	require.Contains(t, alice.expectRefusal(exitFailure, "lock", harbor), "still a placeholder")
	alice.goOnline()

	alice.WriteFile(docks, alice.ReadFile(docks)+"appended in a text editor")
	alice.WriteFile(crate, "exported again")
	require.False(t, readStatus(docks).Files[0].IsSafeToPush)
	refusal := alice.expectRefusal(exitLocalEdits, "submit", "-m", "Edit")
	require.Contains(t, refusal, docks+" and "+crate)
	alice.RunGit("add", crate)
	alice.RunGit("restore", docks)
	alice.withEnvironment("GIT_LFS_SKIP_SMUDGE=1").runCausal("download")
	alice.expectFile(harbor, "asset")
	require.True(t, readStatus(harbor).Files[0].IsSafeToEdit)
	alice.WriteFile(harbor, "edited asset")
	require.Contains(t, alice.expectRefusal(exitLocalEdits, "submit", "-m", "Edit"), "content of "+crate+":")
	alice.runCausal("submit", "--overwrite-unseen", "-m", "Edit")
	alice.expectChanges()
}

func TestPruneKeepsEveryUnpushedEdit(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.edit(harbor, "pushed")
	stage := func(worktree artist, content string) {
		worktree.WriteFile(docks, content)
		worktree.RunGit("add", docks)
	}
	stage(alice, "older stash")
	alice.RunGit("stash")
	stage(alice, "index of a stash")
	alice.WriteFile(docks, "stash")
	alice.WriteFile("Maps/New.umap", "untracked in a stash")
	alice.RunGit("stash", "--include-untracked")
	alice.RunGit("switch", "--detach")
	side := alice.CommitFile(crate, "only in the reflog")
	alice.RunGit("switch", "--detach", "main")
	alice.CommitFile(harbor, "detached")
	alice.RunGit("merge", "--no-commit", "--strategy=ours", side)
	stage(alice, "merge commit")
	alice.RunGit("commit", "--no-edit")
	alice.CommitFile(docks, "after the merge")
	alice.RunGit("worktree", "add", "--detach", "../second", "main")
	stage(alice.enter("../second"), "staged in a worktree")
	stage(alice, "staged")
	kept := []string{
		"older stash", "index of a stash", "stash", "untracked in a stash", "only in the reflog", "detached",
		"merge commit", "after the merge", "staged in a worktree", "staged",
	}
	// The server has the uploads of a refused push only until its next garbage collection.
	upload := []string{"lfs", "push", "--object-id", "origin"}
	for _, content := range kept {
		upload = append(upload, fmt.Sprintf("%x", sha256.Sum256([]byte(content))))
	}
	alice.RunGit(upload...)
	stage(alice, "never uploaded")
	stage(alice, "staged")

	alice.runCausal("prune")

	for _, content := range append(kept, "never uploaded") {
		alice.expectFile(formatLFSObjectPath(content), content)
	}
	require.NoFileExists(t, alice.GetPath(formatLFSObjectPath("harbor v0")))
	require.NoFileExists(t, alice.GetPath(formatLFSObjectPath("crate v0")))
}

func TestStatusReportsAnEditWhoseLFSObjectIsGone(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.runCausal("lock", harbor, docks, crate)
	alice.CommitFile(harbor, "committed")
	alice.CommitFile(crate, "still on disk")
	alice.WriteFile(docks, "staged")
	alice.RunGit("add", docks)
	alice.WriteFile(harbor, "newer")
	alice.WriteFile(docks, "newer")
	for _, content := range []string{"committed", "staged", "still on disk"} {
		require.NoError(t, os.Remove(alice.GetPath(formatLFSObjectPath(content))))
	}

	for _, path := range []string{harbor, docks} {
		testcluster.RequireContainsAll(t, alice.runCausal("status", path), "NOT safe", "no longer in this clone")
	}
	require.Contains(t, alice.runCausal("status", crate), "safe to edit and to push")
	alice.expectFile(formatLFSObjectPath("still on disk"), "still on disk")
}

func TestEditCanBeStashedOfflineAfterAPrune(t *testing.T) {
	alice := newStudio(t).joinWithClone("alice", "a")
	alice.WriteFile(harbor, "uncommitted")
	alice.runCausal("prune")
	alice.disconnect()

	alice.RunGit("stash")

	alice.expectFile(harbor, "harbor v0")
}
