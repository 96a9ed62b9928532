package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAbortOfAResetCherryPickKeepsAnUnrelatedCommit(t *testing.T) {
	runForEachCommand(t, func(s *studio, operation string) {
		bob := s.joinWithClone("bob", "a")
		first, second := bob.CommitFile(notes, "first\n"), bob.CommitFile(notes, "second\n")
		bob.CommitFile(notes, "third\n")
		bob.RunExpectingFailure("CONFLICT", "git", operation, first, second)
		bob.Run("sh", "-c", "git reset --hard && git mv "+notes+" renamed.txt && git commit -m Rename")
		revision := bob.GetRevision("HEAD")

		bob.runCure(bob.expectRefusal(exitUsage, "abort"))

		require.Equal(s.t, revision, bob.GetRevision("HEAD"))
		bob.runCausal("submit")
		s.expectPushed("main", "renamed.txt", "third\n")
	}, "cherry-pick", "revert")
}

func TestAbortInASparseCloneKeepsUntrackedFilesBelowAReplacedFile(t *testing.T) {
	runForEachCommand(t, func(s *studio, option string) {
		alice, bob := s.join("alice", "a"), s.joinWithClone("bob", "a")
		bob.RunGit("sparse-checkout", "set", "--sparse-index", "Maps")
		alice.CommitFile("plans", "plans\n")
		alice.RunGit("push")
		bob.RunGit("pull")
		alice.CommitFile("plans", "new plans\n")
		alice.CommitFile(notes, "by alice\n")
		alice.RunGit("push")
		bob.CommitFile(notes, "by bob\n")
		bob.RunExpectingFailure("CONFLICT", "git", "pull", option)
		bob.RunGit("rm", "--force", "plans")
		bob.WriteFile("plans/new.txt", "new\n")

		require.Contains(s.t, bob.expectRefusal(exitLocalEdits, "abort"), "plans/new.txt")

		bob.Run("mv", "plans", "saved")
		bob.runCausal("abort")
		bob.expectFile("saved/new.txt", "new\n")
		bob.expectFile(notes, "by bob\n")
	}, "--no-rebase", "--rebase")
}

func TestAbortOfASquashAppliesOrReportsTheAutostash(t *testing.T) {
	runForEachCommand(t, func(s *studio, variant string) {
		lastSave, refFormat, _ := strings.Cut(variant, " with ")
		// A Git without reftable ignores the variable.
		bob := artist{s.cluster.NewUserShell("bob"), s.t}.withEnvironment("GIT_DEFAULT_REF_FORMAT=" + refFormat)
		bob.runCausal("clone", s.GetURL("a"), "game")
		bob = bob.enter("game")
		bob.RunGit("switch", "-c", "side")
		bob.CommitFile(notes, "side\n")
		bob.RunGit("switch", "main")
		bob.CommitFile(notes, "main\n")
		bob.runCausal("lock", harbor)
		bob.WriteFile(harbor, "first save")
		bob.RunExpectingFailure("CONFLICT", "git", "merge", "--autostash", "--squash", "side")
		if lastSave != "first save" {
			bob.WriteFile(harbor, lastSave)
		}

		output := bob.runCausal("abort")

		bob.expectFile(harbor, lastSave)
		if lastSave == "first save" {
			require.Empty(s.t, bob.RunGit("stash", "list"))
			return
		}
		bob.RunGit("restore", harbor)
		bob.runCure(output)
		bob.expectFile(harbor, "first save")
	}, "first save with files", "second save with files", "first save with reftable", "second save with reftable")
}

func TestSquashOrPickOfASourcePublishesWhatAnotherBranchCarried(t *testing.T) {
	t.Parallel()
	for name, command := range map[string]string{
		"squash":       "git causal merge --squash props",
		"stock squash": "git fetch origin props && git merge --squash FETCH_HEAD && git commit --no-edit",
		"pick":         "git fetch origin props && git cherry-pick FETCH_HEAD",
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			alice, bob := s.join("alice", "a"), s.joinWithClone("bob", "a")
			alice.RunGit("switch", "-c", "props")
			alice.edit(harbor, "finished")
			bob.RunGit("switch", "-c", "side")
			bob.runCausal("lock", "--sync", harbor)
			bob.Run("sh", "-c", "git switch main && "+command)

			if name == "squash" {
				bob.runCausal("submit")
			} else { // Stock Git records no choice.
				bob.Run("sh", "-c", listCures(bob.expectRefusal(exitLocalEdits, "submit"))[1])
			}

			s.expectPushed("main", harbor, "finished")
		})
	}
}

func TestRestoreAppliesUncommittedLFSAttributes(t *testing.T) {
	const sound = "Audio/Old.sound"
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.CommitFile("Audio/.gitattributes", "*.sound"+lfsAttributes)
	revision := alice.edit(sound, "sound v1")
	alice.runCausal("lock", sound)
	alice.RunGit("rm", "-r", "Audio")
	alice.runCausal("submit", "-m", "Delete the sounds")
	alice.RunGit("checkout", revision, "--", "Audio/.gitattributes")

	alice.runCausal("restore", "--overwrite", revision, sound)

	require.Contains(t, alice.RunGit("cat-file", "blob", ":"+sound), pointerPrefix)
	alice.expectFile(sound, "sound v1")
}

func TestMergeOfARevertedDeleteKeepsARename(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.joinWithClone("bob", "a")
	bob.Run("sh", "-c", "git switch -c side && git mv "+notes+" renamed.txt && git commit -m Rename && git push -u origin side")
	alice.Run("sh", "-c", "git rm "+notes+" && git commit -m Delete && "+revertHead+" && git push")

	bob.runCausal("merge", "main")

	bob.expectFile("renamed.txt", seededNotes)
	require.False(t, bob.isTracked(notes))
}

func TestSubmitCommitsTheUpdateOfAShallowSubmodule(t *testing.T) {
	s := newStudio(t)
	plugin, alice := seedStudio(t, s.cluster), s.join("alice", "a")
	carol := plugin.join("carol", "a")
	alice.RunGit("-c", "protocol.file.allow=always", "submodule", "add", "--depth", "1", "file://"+carol.Directory, "Plugin")
	alice.runCausal("submit", "-m", "Add a plugin")
	carol.CommitFile(notes, "v1\n")
	updated := carol.CommitFile(notes, "v2\n")
	alice.RunGit("-c", "protocol.file.allow=always", "submodule", "update", "--remote", "--depth", "1")

	alice.runCausal("submit", "-m", "Update the plugin", "Plugin")

	require.Equal(t, updated, alice.RunGit("rev-parse", "origin/main:Plugin"))
}

func TestSubmitAdvisesHowToRecordASubmoduleTagOutsideItsBranches(t *testing.T) {
	s := newStudio(t)
	plugin, alice := seedStudio(t, s.cluster), s.join("alice", "a")
	carol := plugin.join("carol", "a")
	tagged := carol.CommitFile(notes, "v1\n")
	carol.RunGit("push", "origin", "HEAD:refs/tags/v1")
	alice.RunGit("submodule", "add", plugin.GetURL("a"), "Plugin")
	alice.runCausal("submit", "-m", "Add a plugin")
	alice.RunGit("config", "submodule.recurse", "true")
	alice.enter("Plugin").RunGit("checkout", "v1")

	cures := listCures(alice.expectRefusal(exitLocalEdits, "submit", "-m", "Update the plugin"))
	alice.Run("sh", "-c", cures[len(cures)-1])

	require.Equal(t, tagged, alice.RunGit("rev-parse", "origin/main:Plugin"))
}

func TestPushFromTheGitDirectoryOfASparseClone(t *testing.T) {
	s := newStudio(t)
	bob := s.joinWithCloneOptions("bob", "--dir", "Maps")
	bob.CommitFile(notes, "by bob\n")

	bob.RunGit("-C", ".git", "push")

	s.expectPushed("main", notes, "by bob\n")
	bob.WriteFile(crate, "unrelated")
	bob.Run("sh", "-c", "git add --sparse --all && git commit -m Save")
	bob.RunExpectingFailure("lacks the content", "git", "-C", ".git", "push", "--no-verify")
}

func TestPushOfAnAssetFromTheGitDirectoryUploadsIt(t *testing.T) {
	s := newStudio(t)
	bob := s.joinWithClone("bob", "a")
	bob.runCausal("lock", harbor)
	bob.CommitFile(harbor, "harbor v1")

	bob.RunGit("-C", ".git", "push")

	s.expectPushed("main", harbor, "harbor v1")
}
