package artist_test

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/testcluster"
)

// A fix reads the configuration again after the wait, and so updates the file.
func TestKnownIssueWaitAppliesTheSparseCheckoutFromItsStart(t *testing.T) {
	const audioNotes = "Audio/notes.txt"
	s := newStudio(t)
	alice := s.join("alice", "a")
	alice.submitFiles(map[string]string{audioNotes: "v1\n"})
	alice.runCausal("lock", harbor)
	bob := s.joinWithOnlyMaps("bob")
	waiter := bob.startCausal("lock", "--wait", harbor)
	waiter.waitForOutput("number 1 in the queue")
	bob.RunGit("sparse-checkout", "disable")
	bob.expectFile(audioNotes, "v1\n")

	alice.submitFiles(map[string]string{harbor: "harbor v1", audioNotes: "v2\n"})
	waiter.expectExit(0)

	_, err := os.Stat(bob.GetPath(audioNotes))
	testcluster.FailIfFixed(t, err == nil, "the file exists")
	require.Equal(t, "S "+audioNotes, bob.RunGit("ls-files", "-t", audioNotes))
	bob.RunGit("sparse-checkout", "disable")
	bob.expectFile(audioNotes, "v2\n")
}

// A fix uploads to the mirror, or refuses.
func TestKnownIssueLFSPushToAMirrorUploadsNothing(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "a")
	alice.CommitFile(".lfsconfig", "[lfs]\nurl = "+s.cluster.GetReplica("a").URL+"/other.git/info/lfs\n")
	alice.RunGit("push", "--no-verify", "origin", "HEAD:refs/heads/side")
	bob.RunGit("fetch")
	bob.runCausal("setup")
	mirror := filepath.Join(t.TempDir(), "mirror.git")
	bob.RunGit("init", "--bare", mirror)

	bob.runWronglyAccepted("lfs", "push", "--all", "file://"+mirror, "main")

	objects := listMirrorObjects(t, mirror)
	testcluster.FailIfFixed(t, len(objects) > 0, objects)
	bob.RunGit("-c", "lfs.pushurl=file://"+mirror, "lfs", "push", "--all", "file://"+mirror, "main")
	require.NotEmpty(t, listMirrorObjects(t, mirror))
}

// A fix locks in the release's scope, or asks for the scope.
func TestKnownIssueBranchFromTheCutCommitOfAReleaseJoinsTheParentScope(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.runCausal("scope", "create", "release")
	alice.RunGit("switch", "release")
	alice.submitTextFile("release.txt")
	bob := s.joinWithClone("bob", "a")
	bob.RunGit("switch", "--create", "fix", "origin/release~1")

	bob.runWronglyAccepted("causal", "lock", harbor)

	scope := s.getLockScope(harbor)
	testcluster.FailIfFixed(t, scope == "release", scope)
	require.Equal(t, api.DefaultScope, scope)
}

// A fix stops the submit, as it does if the moved assets keep their bytes.
func TestKnownIssueSubmitLeavesANewAssetInADirectoryWhoseAssetsWereMovedAndRewritten(t *testing.T) {
	const movedCrate, sign = "Town/Crate.uasset", "Props/Sign.uasset"
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.join("bob", "a")
	bob.runCausal("lock", crate)
	bob.submitFiles(map[string]string{crate: "", movedCrate: "the crate with its new package name"})
	require.Contains(t, bob.runCausal("log", crate), "moved to")
	alice.CommitFile(sign, "sign v0")

	alice.runWronglyAccepted("causal", "submit")

	s.expectPushedPaths("main", "*.uasset", movedCrate, sign)
}

// A fix also takes the sidecar that has the sprite which the scene uses.
func TestKnownIssueCarryOmitsAReferencedFileThatAnotherCommitChanged(t *testing.T) {
	const scene, sprites, spritesGUID = "Dock.unity", "Sprites.png", "2a2b3c4d5e6f708192a3b4c5d6e7f802"
	s := newStudio(t)
	alice := s.join("alice", "a")
	mainTip := alice.submitFiles(map[string]string{
		".gitattributes": alice.ReadFile(".gitattributes") + "*.unity lockable\n",
		scene:            unityHeader, sprites: "\x89PNG\r\n\x1a\n\x00", sprites + ".meta": formatMeta(spritesGUID, ""),
	})
	bob := s.joinBobAskingAboutRelated()
	alice.RunGit("switch", "--create", "sprites")
	alice.runCausal("lock", sprites)
	alice.submitFiles(map[string]string{sprites + ".meta": formatMeta(spritesGUID, "spriteMode: 2\n")})
	sceneContent := unityHeader + "{guid: " + spritesGUID + "}\n"
	alice.edit(scene, sceneContent)

	bob.edit(scene, sceneContent+"m_Fog: 1\n")

	sidecar := bob.ReadFile(sprites + ".meta")
	testcluster.FailIfFixed(t, strings.Contains(sidecar, "spriteMode"), sidecar)
	s.expectChangedPaths(mainTip, scene)
}

// A fix reports the asset as behind.
func TestKnownIssueStatusAndLockFailAfterAShallowFetch(t *testing.T) {
	s := newStudioRequiringBase(t)
	alice := s.joinWithClone("alice", "a")
	alice.submitTextFile("code.txt")
	bob := artist{s.Clone("bob", "a", "--depth=1"), t}
	bob.runCausal("setup")
	alice.edit(harbor, "harbor v1")
	alice.edit(harbor, "harbor v2")
	bob.RunGit("fetch", "--depth=1")

	output, err := bob.TryRun("git", "causal", "status", harbor)

	testcluster.FailIfFixed(t, err == nil, output)
	require.Contains(t, output, "is not in the clone")
	require.Contains(t, bob.expectRefusal(exitRefused, "lock", "--sync", harbor), "git causal setup")
	bob.RunGit("fetch", "--unshallow")
	bob.runCausal("lock", "--sync", harbor)
	bob.expectFile(harbor, "harbor v2")
}

// A fix leaves the asset read-only, since alice has neither locked nor edited it.
func TestKnownIssueUnsubmittedMergeLeavesItsAssetsWritable(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.join("bob", "a")
	alice.RunGit("switch", "--create", "props")
	alice.submitFiles(map[string]string{"code.txt": "props\n"})
	bob.edit(docks, "docks v1")
	bob.runCausal("lock", docks)
	alice.expectWritable()

	alice.runCausal("merge", "main")

	info, err := os.Stat(alice.GetPath(docks))
	require.NoError(t, err)
	testcluster.FailIfFixed(t, info.Mode()&0o222 == 0, info.Mode())
	alice.expectWritable(docks)
	alice.runCausal("submit")
	alice.expectWritable()
}

// A fix keeps alice's lock until her second save is submitted.
func TestKnownIssueSaveDuringASubmitLosesItsLockToAnotherUser(t *testing.T) {
	s := newStudio(t)
	alice, bobClient := s.join("alice", "a"), s.NewClient("bob", "a")
	oldTip := alice.GetRevision("HEAD")
	alice.runCausal("lock", harbor)
	alice.WriteFile(harbor, "first save")
	s.routeThroughProxy(alice, func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		if !strings.HasSuffix(request.URL.Path, "/git-receive-pack") {
			replica.ServeHTTP(writer, request)
			return
		}
		assert.NoError(t, os.WriteFile(alice.GetPath(harbor), []byte("the second save"), 0o600))
		reply := httptest.NewRecorder()
		replica.ServeHTTP(reply, request)
		if branch, _, err := bobClient.GetBranch(t.Context(), "main"); assert.NoError(t, err) && branch.Tip != oldTip {
			_, err = bobClient.Lock(t.Context(), api.LockRequest{Branch: "main", BaseRevision: branch.Tip, Paths: []string{harbor}})
			assert.NoError(t, err)
		}
		maps.Copy(writer.Header(), reply.Header())
		writer.WriteHeader(reply.Code)
		_, _ = reply.Body.WriteTo(writer) // The submit fails if its reply is incomplete.
	})

	output := alice.runCausal("submit", "-m", "Edit the harbor")

	testcluster.FailIfFixed(t, !strings.Contains(output, "could not be locked again"), output)
	s.expectLocks(harbor + ":bob")
	s.expectPushed("main", harbor, "first save")
	alice.expectFile(harbor, "the second save")
}

// A fix records a delete and a new file.
func TestKnownIssueDeleteAndUnrelatedFileWithTheSameNameAreRecordedAsAMove(t *testing.T) {
	const unrelatedPath = "Plugin/Harbor.umap"
	alice := newStudio(t).join("alice", "a")
	alice.runCausal("lock", harbor)

	alice.submitFiles(map[string]string{harbor: "", unrelatedPath: "the example map of a plugin"})

	log := alice.runCausal("log", harbor)
	testcluster.FailIfFixed(t, !strings.Contains(log, "moved to"), log)
	require.Contains(t, log, unrelatedPath)
}

// The new content of the redirector's path is a copy of a pushed asset, as after a squash. A fix records two edits.
func TestKnownIssueEditAndReplacedRedirectorAreRecordedAsAMove(t *testing.T) {
	alice := newStudio(t).join("alice", "a")
	alice.runCausal("lock", harbor)
	alice.submitFiles(map[string]string{harbor: portRedirector, port: "port v1"})
	alice.runCausal("lock", harbor, port)

	alice.submitFiles(map[string]string{harbor: alice.ReadFile(docks), port: "port v2"})

	log := alice.runCausal("log", harbor)
	testcluster.FailIfFixed(t, !strings.Contains(log, "moved from "+port), log)
}

// A fix refuses the submit, as it does if the commit changes both sidecars.
func TestKnownIssueSubmitPublishesACopyOfAnUnchangedSidecar(t *testing.T) {
	const copyPath = "Maps/Copy.umap"
	s, alice, _ := joinWithSettings(t)
	sidecar := alice.ReadFile(harborMeta)
	alice.WriteFile(copyPath, "an edited copy of the harbor")
	alice.WriteFile(copyPath+".meta", sidecar)

	alice.runWronglyAccepted("causal", "submit", "-m", "Copy the harbor")

	s.expectPushed("main", harborMeta, sidecar)
	s.expectPushed("main", copyPath+".meta", sidecar)
}

// A fix reads the attribute, and reports a conflict.
func TestKnownIssueStatusMissesShortConflictMarkers(t *testing.T) {
	alice := newStudio(t).joinWithClone("alice", "a")
	alice.WriteFile(".git/info/attributes", notes+" conflict-marker-size=5\n")
	alice.WriteFile(notes, "<<<<< HEAD\nours\n=====\ntheirs\n>>>>> other\n")

	var status struct{ Files []fileReport }
	alice.readJSON(&status, "status", notes)

	require.Len(t, status.Files, 1)
	testcluster.FailIfFixed(t, !status.Files[0].IsSafeToPush, status.Files)
	require.Equal(t, "mergeable", status.Files[0].State)
}

// A fix advises a stash, as it does for an ignored file.
func TestKnownIssueBlockedMergeAdvisesACommitOfAHiddenEdit(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.joinWithClone("bob", "a")
	bob.RunGit("update-index", "--skip-worktree", notes)
	bob.WriteFile(notes, seededNotes+"a private setting\n")
	alice.submitFiles(map[string]string{notes: "zero\n" + seededNotes})

	refusal := bob.expectRefusal(exitLocalEdits, "merge")

	testcluster.FailIfFixed(t, !strings.Contains(refusal, "git commit"), refusal)
	require.Contains(t, refusal, "--no-skip-worktree")
}

// A fix records the choice outside the commit's message, and accepts the submit.
func TestKnownIssueSquashThatAStockCommitConcludesIsRefused(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "a")
	alice.RunGit("switch", "--create", "props")
	alice.CommitFile(notes, "props\n")
	alice.edit(harbor, "harbor v1")
	bob.submitFiles(map[string]string{notes: "main\n"})
	bob.expectRefusal(exitLocalEdits, "merge", "--squash", "props")
	bob.CommitFile(notes, "both\n")

	output, err := bob.TryRun("git", "causal", "submit")

	testcluster.FailIfFixed(t, err == nil, output)
	require.Contains(t, output, "--land")
}

// A fix refuses the lock, so that no work is spent on a path that the push refuses.
func TestKnownIssueLockMissesACaseClashOfAFileAndADirectory(t *testing.T) {
	const clashingPath = "NOTES.TXT/Part.umap"
	alice := newStudio(t).join("alice", "a")
	alice.WriteFile(clashingPath, "part v0")

	alice.runWronglyAccepted("causal", "lock", clashingPath)

	require.Contains(t, alice.expectRefusal(exitRefused, "submit", "-m", "Add a part"), notes)
}

// A fix gives the remedy a command that waits again, or a description that matches its command.
func TestKnownIssueRemedyForAWaitCycleOnlyUnlocks(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	alice.runCausal("lock", harbor)
	bob.runCausal("lock", docks)
	waiter := alice.startCausal("lock", "--wait", docks)
	waiter.waitForOutput("number 1 in the queue")

	refusal := bob.RunExpectingFailure("Both waits would last forever", "git", "causal", "lock", "--wait", harbor)

	waiter.sendSignal(syscall.SIGKILL)
	waiter.expectExit(-1)
	testcluster.FailIfFixed(t, !strings.Contains(refusal, "and then wait again") || strings.Contains(refusal, "--wait"), refusal)
	require.Equal(t, []string{"git causal unlock " + docks}, listCures(refusal))
}

// A fix asks for the scope, or uses the locks of the release.
func TestKnownIssueOfflineCloneThatKnowsOneScopeUsesItsLocksOnARelease(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.join("bob", "a")
	alice.runCausal("lock", harbor)
	alice.runCausal("download")
	bob.runCausal("scope", "create", "release")
	bob.Run("sh", "-c", "git fetch && git switch release")
	bob.edit(docks, "docks of the release")
	bob.runCausal("lock", harbor)
	alice.Run("sh", "-c", "git fetch && git switch release")
	alice.goOffline()

	alice.runWronglyAccepted("causal", "unlock", harbor)

	alice.goOnline()
	alice.runCausal("status")
	s.expectLocks(harbor + ":bob")
}

// A fix refuses the submit until the submodule's commit is pushed.
func TestKnownIssueSubmitPublishesAnUnpushedCommitOfASubmodule(t *testing.T) {
	alice, bob := joinWithSubmodule(t)
	alice.enter("Plugin").CommitFile(notes, "plugin notes\n")

	alice.runWronglyAccepted("causal", "submit", "-m", "Update the plugin", "Plugin")

	bob.RunGit("pull", "--no-recurse-submodules")
	output, err := bob.TryRun("git", "submodule", "update")
	testcluster.FailIfFixed(t, err == nil, output)
	require.Contains(t, output, alice.enter("Plugin").GetRevision("HEAD"))
}

// A fix accepts the edit, as it does in a clone with the hook of setup.
func TestKnownIssueEditThatWasUnstagedAfterAPruneIsRefusedWithOwnHooks(t *testing.T) {
	alice := newStudio(t).joinWithOnlyMaps("alice")
	alice.WriteFile(".git/hooks/post-index-change", "#!/bin/sh\nexit 0\n")
	alice.runCausal("prune")
	alice.runCausal("lock", harbor)
	alice.WriteFile(harbor, "harbor v1")
	alice.Run("sh", "-c", "git add --all && git reset")

	output, err := alice.TryRun("git", "causal", "submit", "-m", "Light the harbor")

	testcluster.FailIfFixed(t, err == nil, output)
	require.Contains(t, output, "--overwrite-unseen")
}

// A fix reports the change as not safe to push.
func TestKnownIssueStatusCallsAnUncommittedGUIDChangeSafe(t *testing.T) {
	_, alice, _ := joinWithSettings(t)
	alice.runCausal("lock", harbor)
	alice.WriteFile(harborMeta, strings.Replace(alice.ReadFile(harborMeta), harborGUID, "3a2b3c4d5e6f708192a3b4c5d6e7f803", 1))

	var status struct{ Files []fileReport }
	alice.readJSON(&status, "status")

	require.NotEmpty(t, status.Files)
	for _, file := range status.Files {
		testcluster.FailIfFixed(t, !file.IsSafeToPush, file)
	}
	alice.RunExpectingFailure("--overwrite-guids", "git", "causal", "submit", "-m", "Import the harbor")
}
