package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/client"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/testing/testcluster"
)

// commitUnfiltered commits blobContent at path without the clean filter, as a libgit2 client does.
func (a artist) commitUnfiltered(path, blobContent string) {
	a.t.Helper()
	a.WriteFile(path, blobContent)
	a.RunGit("update-index", "--add", "--cacheinfo", "100644,"+a.RunGit("hash-object", "-w", "--no-filters", path)+","+path)
	a.RunGit("commit", "-m", "Commit without the filter")
}

// storeInLFS puts content into the clone's LFS storage, and returns its pointer.
func (a artist) storeInLFS(content string) string {
	a.Run("sh", "-c", `printf %s "$1" | git lfs clean`, "sh", content)
	return string(lfspointer.Pointer(client.HashObject([]byte(content))).Encode())
}

// blobSpellings turn a canonical pointer and its content into a blob that Git LFS would not write.
var blobSpellings = map[string]func(pointer, content string) string{
	"raw":           func(_, content string) string { return content },
	"CRLF":          func(pointer, _ string) string { return strings.ReplaceAll(pointer, "\n", "\r\n") },
	"no final LF":   func(pointer, _ string) string { return strings.TrimSuffix(pointer, "\n") },
	"older version": func(pointer, _ string) string { return strings.Replace(pointer, "git-lfs.", "hawser.", 1) },
}

func TestPushOfContentThatGitLFSWouldNotWriteIsRefusedWithACure(t *testing.T) {
	t.Parallel()
	for name, spell := range blobSpellings {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			alice := s.joinWithClone("alice", "a")
			alice.runCausal("lock", harbor)
			alice.commitUnfiltered(harbor, spell(alice.storeInLFS("harbor v1"), "harbor v1"))

			require.Contains(t, alice.expectRefusal(exitRefused, "submit"), "filter=lfs")
			refusal := alice.RunExpectingFailure("not_lfs_pointer", "git", "push")

			alice.runCure(refusal)
			alice.runCausal("submit")
			s.expectPushed("main", harbor, "harbor v1")
		})
	}
}

func TestCureForContentThatGitLFSWouldNotWriteCommitsNoUncommittedEdit(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"raw", "CRLF"} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			alice := s.joinWithClone("alice", "a")
			alice.runCausal("lock", harbor)
			alice.commitUnfiltered(harbor, blobSpellings[name](alice.storeInLFS("harbor v1"), "harbor v1"))
			alice.WriteFile(harbor, "unfinished harbor")
			alice.WriteFile(notes, "staged notes\n")
			alice.RunGit("add", notes)

			alice.runCure(alice.RunExpectingFailure("not_lfs_pointer", "git", "push"))
			alice.RunGit("push")

			s.expectPushed("main", harbor, "harbor v1")
			alice.expectFile(harbor, "unfinished harbor")
			alice.expectChanges(" M "+harbor, "M  "+notes)
			require.Empty(t, alice.RunGit("stash", "list"))
		})
	}
}

func TestOnlyTheLFSFilterOfThePushedTipRequiresAPointer(t *testing.T) {
	alice := newStudio(t).join("alice", "a")
	// Git applies neither a pattern of another letter case nor an overridden one.
	alice.CommitFile("Maps/Pier.UMAP", "pier\x00")
	alice.CommitFile("Raw/.gitattributes", "*.umap -filter\n")
	alice.CommitFile("Raw/Bay.umap", "bay\x00")
	alice.CommitFile("Maps/Empty.umap", "")
	alice.RunGit("push")

	alice.CommitFile("Raw/Cove.umap", "cove\x00")
	alice.RunGit("mv", "Raw/Cove.umap", "Maps/Cove.umap")
	alice.RunGit("commit", "-m", "Move the cove")
	alice.RunExpectingFailure("Maps/Cove.umap has filter=lfs", "git", "push")
}

func TestClonesWorkOnAHistoryWithContentThatGitLFSWouldNotWrite(t *testing.T) {
	t.Parallel()
	for name, spell := range blobSpellings {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testcluster.BuildProgram(t, "git-causal")
			cluster := testcluster.GetShared(t)
			s := &studio{Repository: cluster.NewRepository(), t: t, cluster: cluster}
			admin := s.join("admin", "a")
			admin.CommitFile(".gitattributes", testcluster.Attributes)
			admin.commitUnfiltered(harbor, spell(admin.storeInLFS("harbor v0"), "harbor v0"))
			admin.RunGit("push", "origin", "HEAD:refs/heads/main")
			original := admin.GetRevision("HEAD")
			alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
			bob.Run("touch", "-t", "200001010000", harbor)
			bob.expectChanges("M " + harbor)

			bob.WriteFile(notes, "new notes\n")
			bob.runCausal("submit", "-m", "Add notes")
			require.Equal(t, bob.GetRevision(original+":"+harbor), bob.GetRevision("origin/main:"+harbor))

			alice.edit(harbor, "harbor v1")
			bob.runCausal("lock", "--sync", harbor)
			bob.expectFile(harbor, "harbor v1")
			bob.runCausal("restore", "--overwrite", original, harbor)
			bob.runCausal("submit", "-m", "Go back")
			s.expectPushed("main", harbor, "harbor v0")
		})
	}
}

func TestDownloadAndLockRefuseAPlaceholderThatGitLFSDoesNotReplace(t *testing.T) {
	const pier = "Maps/Pier.UMAP"
	s := newStudio(t)
	alice := s.join("alice", "a")
	alice.RunGit("config", "core.ignorecase", "true")
	alice.CommitFile(pier, "pier v1")
	alice.RunGit("push")
	bob := s.joinWithClone("bob", "a")

	require.Contains(t, bob.expectRefusal(exitLocalEdits, "lock", pier), "filter=lfs does not apply")
	bob.followAttributesAdvice(bob.expectRefusal(exitLocalEdits, "download"))

	bob.expectFile(pier, "pier v1")
}

func TestDownloadReplacesAPlaceholderThatTheFilterSkips(t *testing.T) {
	s := newStudio(t)
	bob := s.joinWithClone("bob", "a")
	bob.RunGit("lfs", "install", "--local", "--skip-smudge")
	s.join("alice", "a").edit(harbor, "harbor v1")
	bob.RunGit("pull")

	bob.runCausal("download")

	bob.expectFile(harbor, "harbor v1")
}

func TestCommandsWorkWithAnLFSExtension(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	for _, user := range []artist{alice, bob} {
		for key, value := range map[string]string{"clean": "gzip -n", "smudge": "gzip -d", "priority": "0"} {
			user.RunGit("config", "lfs.extension.gzip."+key, value)
		}
	}
	revision := alice.edit(harbor, "harbor v1")
	require.Contains(t, alice.RunGit("cat-file", "blob", "HEAD:"+harbor), "ext-0-gzip")

	bob.runCausal("lock", "--sync", harbor)
	bob.expectFile(harbor, "harbor v1")
	bob.edit(harbor, "harbor v2")
	bob.runCausal("restore", "--overwrite", revision, harbor)
	bob.expectFile(harbor, "harbor v1")

	// A copied placeholder gets the decoded content, and a save over a placeholder is noticed.
	alice.withEnvironment("GIT_LFS_SKIP_SMUDGE=1").RunGit("pull")
	alice.Run("cp", harbor, "Maps/Copy.umap")
	alice.WriteFile(harbor, "saved over the placeholder")
	require.Contains(t, alice.expectRefusal(exitLocalEdits, "submit", "-m", "Edit", harbor), "saved over a placeholder")
	alice.runCausal("download")
	alice.expectFile("Maps/Copy.umap", "harbor v2")
}

func TestTransferAgentIsTurnedOffForThisServer(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.join("bob", "a")
	for _, user := range []artist{alice, bob} {
		user.RunGit("config", "lfs.customtransfer.share.path", "false")
		user.RunGit("config", "lfs.standalonetransferagent", "share")
	}

	// Git LFS uploads a file of this size. The agent is newer than alice's setup.
	largeContent := strings.Repeat("harbor v1", 1<<20)
	alice.edit(harbor, largeContent)

	require.Contains(t, bob.runCausal("setup"), "lfs.standalonetransferagent")
	bob.RunGit("pull")
	require.Len(t, bob.ReadFile(harbor), len(largeContent))
	bob.runCausal("lock", docks)
	bob.CommitFile(docks, "docks v1")
	bob.RunGit("push")
	s.expectPushed("main", docks, "docks v1")
	require.NotContains(t, bob.runCausal("setup"), "lfs.standalonetransferagent")
}

func TestMergeAsksWhichVersionOfAnExemptBinaryFileToKeep(t *testing.T) {
	t.Parallel()
	const sky = "Baked/Sky.png"
	for name, attributes := range map[string]string{"LFS": "filter=lfs merge=lfs -text", "LFS without a driver": "filter=lfs", "Git": ""} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			admin := s.join("admin", "a")
			admin.CommitFile("Baked/.gitattributes", "*.png -lockable "+attributes+"\n")
			admin.CommitFile(sky, "first\x00")
			admin.RunGit("push")
			alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
			alice.CommitFile(sky, "dawn\x00")
			alice.runCausal("submit")
			bob.CommitFile(sky, "dusk\x00")

			refusal := bob.expectRefusal(exitLocalEdits, "merge")

			require.NotContains(t, refusal, "text editor")
			bob.expectFile(sky, "dusk\x00")
			bob.runCure(refusal)
			bob.runCausal("submit")
			s.expectPushed("main", sky, "dusk\x00")
		})
	}
}

func TestStockPruneAfterSetupKeepsAReplacedStagedVersionIfItCanVerifyIt(t *testing.T) {
	alice := newStudio(t).join("alice", "a")
	alice.runCausal("setup")
	alice.runCausal("lock", harbor)
	alice.WriteFile(harbor, "staged")
	alice.RunGit("add", harbor)
	alice.edit(harbor, "harbor v1")

	output, err := alice.TryRun("git", "lfs", "prune")

	if strings.HasPrefix(alice.RunGit("lfs", "version"), "git-lfs/3.3.") { // It verifies no unreachable object.
		require.NoError(t, err)
		return
	}
	require.Error(t, err)
	require.Contains(t, output, "missing on remote")
	require.NotEmpty(t, alice.Run("find", ".git/lfs/objects", "-name", client.HashObject([]byte("staged")).OID))
}
