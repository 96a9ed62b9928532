package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	lfsAttributes = " filter=lfs diff=lfs merge=lfs -text lockable\n"
	pointerPrefix = "version https://git-lfs"
)

func TestRestoreKeepsTheContentAcrossAChangeOfTheLFSFilter(t *testing.T) {
	t.Parallel()
	const prefab = "Scenes/Town.prefab"
	for name, attributes := range map[string][2]string{"removed": {lfsAttributes, " lockable\n"}, "added": {" lockable\n", lfsAttributes}} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			alice := s.joinWithClone("alice", "a")
			alice.CommitFile("Scenes/.gitattributes", "*.prefab"+attributes[0])
			revision := alice.edit(prefab, "town v1")
			alice.runCausal("lock", prefab)
			alice.CommitFile("Scenes/.gitattributes", "*.prefab"+attributes[1])
			alice.CommitFile(prefab, "town v2")
			alice.runCausal("submit")
			bob := s.joinWithClone("bob", "a")

			bob.runCausal("restore", "--overwrite", revision, prefab)
			bob.runCausal("submit", "-m", "Go back")

			s.expectPushed("main", prefab, "town v1")
			if attributes[1] == lfsAttributes {
				require.Contains(t, bob.RunGit("cat-file", "blob", "HEAD:"+prefab), pointerPrefix)
			}
		})
	}
}

func TestRestoreReplacesAnUneditedFileWhoseLineEndsGitWouldConvert(t *testing.T) {
	const scene = "Scenes/Bay.scene"
	s := newStudio(t)
	alice := s.join("alice", "a")
	alice.CommitFile("Scenes/.gitattributes", "*.scene lockable\n")
	alice.RunGit("push")
	revision := alice.edit(scene, "bay v1")
	alice.edit(scene, "bay\r\nv2\r\n")
	bob := s.join("bob", "a")
	bob.RunGit("config", "core.autocrlf", "true")

	bob.runCausal("restore", "--overwrite", revision, scene)

	bob.expectFile(scene, "bay v1")
}

func TestSubmitAppliesAttributesFromOutsideTheCone(t *testing.T) {
	const oldSound, newSound = "Audio/Old.wav", "Audio/New.wav"
	s := newStudio(t)
	alice := s.join("alice", "a")
	alice.CommitFile("Audio/.gitattributes", "*.wav"+lfsAttributes)
	alice.CommitFile(oldSound, "old v1")
	alice.RunGit("push")
	bob := s.joinWithCloneOptions("bob", "--dir", "Maps")
	bob.RunGit("lfs", "lock", oldSound)
	bob.WriteFile(oldSound, "old v2")
	bob.WriteFile(newSound, "new v1")

	bob.withEnvironment("GIT_OPTIONAL_LOCKS=0").runCausal("submit", "--overwrite-unseen", "-m", "Record sounds")

	for path, expected := range map[string]string{oldSound: "old v2", newSound: "new v1", crate: "crate v0"} {
		require.Contains(t, bob.RunGit("cat-file", "blob", "HEAD:"+path), pointerPrefix)
		s.expectPushed("main", path, expected)
	}
	bob.expectChanges()
}

func TestSubmitWithholdsAnUneditedCarryThatGitCallsModified(t *testing.T) {
	t.Parallel()
	const sky = "Art/Sky.psd"
	for _, cause := range []string{"filter", "mode"} {
		t.Run(cause, func(t *testing.T) {
			s := newStudio(t)
			alice, bob := s.startBranch("alice", "props", "main"), s.joinWithClone("bob", "a")
			alice.CommitFile(sky, "unfinished\x00")
			alice.runCausal("submit")
			if cause == "filter" {
				bob.CommitFile("Art/.gitattributes", "*.psd"+lfsAttributes)
				bob.runCausal("submit")
			}
			bob.runCausal("lock", "--sync", sky)
			bob.Run("touch", "-t", "200001010000", sky)
			if cause == "mode" {
				bob.Run("chmod", "+x", sky)
			}
			bob.expectChanges("M " + sky)
			bob.WriteFile(notes, "new notes\n")

			bob.runCausal("submit", "-m", "Edit the notes")

			require.Empty(t, bob.RunGit("ls-tree", "origin/main", sky))
			s.expectPushed("main", notes, "new notes\n")
			bob.WriteFile(sky, "finished\x00")
			bob.runCausal("submit", "-m", "Finish the sky")
			s.expectPushed("main", sky, "finished\x00")
		})
	}
}

func TestRestoreWritesTheContentOfAFileThatDownloadsExclude(t *testing.T) {
	s := newStudio(t)
	alice := s.join("alice", "a")
	revision := alice.edit(harbor, "harbor v1")
	alice.edit(harbor, "harbor v2")
	bob := s.joinWithClone("bob", "a")
	bob.RunGit("config", "lfs.fetchexclude", "*")

	bob.runCausal("restore", "--overwrite", revision, harbor)

	bob.expectFile(harbor, "harbor v1")
}
