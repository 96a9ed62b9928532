package artist_test

import (
	"testing"

	"causal.example/causal/internal/testing/testcluster"
)

func TestSyncAndSubmitWithSubmoduleRecursionKeepTheSubmodulesFiles(t *testing.T) {
	s, plugin := newStudio(t), seedStudio(t, testcluster.GetShared(t))
	alice := s.join("alice", "a")
	alice.RunGit("submodule", "add", plugin.GetURL("a"), "Plugin")
	alice.runCausal("submit", "-m", "Add a plugin")
	bob := s.join("bob", "a")
	bob.RunGit("submodule", "update", "--init")
	bob.RunGit("config", "--global", "submodule.recurse", "true")
	bob.runCausal("setup")
	plugin.join("carol", "a").edit(crate, "plugin v1")
	alice.enter("Plugin").RunGit("pull")
	alice.RunGit("commit", "--all", "--message", "Update the plugin")
	alice.edit(harbor, "harbor v1")
	bob.RunGit("fetch")

	bob.edit(harbor, "harbor v2")

	bob.expectFile("Plugin/"+crate, "crate v0")
	bob.RunGit("submodule", "update")
	bob.expectFile("Plugin/"+crate, "plugin v1")
	s.expectPushed("main", harbor, "harbor v2")
}

func TestSubmitHonorsTheCheckForUnpushedSubmoduleCommits(t *testing.T) {
	s, plugin := newStudio(t), seedStudio(t, testcluster.GetShared(t))
	alice := s.join("alice", "a")
	alice.RunGit("config", "push.recurseSubmodules", "check")
	alice.RunGit("submodule", "add", plugin.GetURL("a"), "Plugin")
	alice.runCausal("submit", "-m", "Add a plugin")
	alice.enter("Plugin").CommitFile(notes, "plugin notes\n")

	subdirectory := alice.enter("Maps")
	for _, command := range listCures(subdirectory.expectRefusal(exitLocalEdits, "submit", "-m", "Update the plugin")) {
		subdirectory.Run("sh", "-c", command)
	}

	bob := s.join("bob", "a")
	bob.RunGit("submodule", "update", "--init")
	bob.expectFile("Plugin/"+notes, "plugin notes\n")
}
