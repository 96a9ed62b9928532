package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// joinWithSubmodule returns two clones that have the submodule Plugin checked out.
func joinWithSubmodule(t *testing.T) (alice, bob artist) {
	s, plugin := newStudio(t), seedStudio(t, testcluster.GetShared(t))
	alice = s.join("alice", "a")
	alice.RunGit("submodule", "add", plugin.GetURL("a"), "Plugin")
	alice.runCausal("submit", "-m", "Add a plugin")
	bob = s.join("bob", "a")
	bob.RunGit("submodule", "update", "--init")
	return alice, bob
}

func TestStatusListsTheSubmoduleUpdateThatASubmitRecords(t *testing.T) {
	alice, bob := joinWithSubmodule(t)
	alice.WriteFile("Plugin/"+notes, "plugin notes\n")
	require.Contains(t, alice.expectRefusal(exitLocalEdits, "submit", "-m", "Edit the plugin", "Plugin/"+notes), "belongs to the submodule Plugin")
	alice.expectStatus()

	alice.enter("Plugin").runCausal("submit", "-m", "Edit the notes")
	alice.expectStatus("Plugin mergeable edit push")
	require.Contains(t, alice.runCausal("status"), "Plugin: uncommitted change")
	require.Contains(t, alice.runCausal("submit", "-m", "Update the plugin", "Plugin"), "submodule Plugin")
	alice.expectStatus()

	bob.RunGit("pull", "--no-recurse-submodules")
	bob.expectStatus()
	bob.RunGit("submodule", "update")
	bob.expectFile("Plugin/"+notes, "plugin notes\n")
}

func TestSubmoduleConflictIsResolvedWithBothSides(t *testing.T) {
	alice, bob := joinWithSubmodule(t)
	for name, user := range map[string]artist{"alice": alice, "bob": bob} {
		plugin := user.enter("Plugin")
		plugin.RunGit("switch", "-c", name)
		plugin.CommitFile(name+".txt", "fix")
		plugin.RunGit("push", "--set-upstream", "origin", name)
		user.RunGit("commit", "--all", "--message", "Update the plugin")
	}
	bob.RunGit("push")

	commands := listCures(alice.expectRefusal(exitLocalEdits, "merge"))
	require.Len(t, commands, 2)
	testcluster.RequireContainsAll(t, alice.runCausal("status"), "Plugin: uncommitted change, conflict", commands[0])
	require.NotContains(t, alice.expectRefusal(exitUsage, "submit"), "conflicts are resolved")
	alice.Run("sh", "-c", commands[0])
	alice.enter("Plugin").RunGit("push")
	require.Contains(t, alice.runCausal("status"), "not marked as resolved")
	alice.Run("sh", "-c", commands[1])

	bob.RunGit("pull")
	bob.RunGit("submodule", "update")
	bob.expectFile("Plugin/alice.txt", "fix")
	bob.expectFile("Plugin/bob.txt", "fix")
}
