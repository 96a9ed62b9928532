package artist_test

import (
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreOfAnAmbiguousMoveAsksAboutItsSource(t *testing.T) {
	studio := newStudio(t)
	bob := studio.join("bob", "b")
	destinations := []string{"East/" + path.Base(crate), "West/" + path.Base(crate)}
	bob.RunGit("rm", crate)
	for _, destination := range destinations {
		bob.WriteFile(destination, "content of "+destination)
	}
	bob.RunGit("add", "--all")
	bob.RunGit("commit", "-m", "Move the crate, and create a file with its name")
	var rescued struct{ Revision string }
	bob.readJSON(&rescued, "rescue", crate)
	revision := rescued.Revision

	for _, destination := range destinations {
		require.Contains(t, bob.expectRefusal(exitRefused, "restore", revision, destination), "the same asset as "+crate)
	}
	studio.expectLocks()
	bob.expectChanges()

	bob.overwriteDestination(bob.expectRefusal(exitRefused, "restore", revision, destinations[1]), crate, "--overwrite")
	bob.runCausal("submit", "-m", "Restore my crate")
	studio.expectPushed("main", crate, "content of "+destinations[1])
}

func TestRestoreAfterARenameOfSiblingDirectoriesAsksForBothPaths(t *testing.T) {
	const oldHero, oldVillain, hero, villain = "Hero/Mesh.umap", "Villain/Mesh.umap", "CH_Hero/Mesh.umap", "CH_Villain/Mesh.umap"
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.WriteFile(oldHero, "hero v0")
	alice.WriteFile(oldVillain, "villain v0")
	alice.runCausal("submit", "-m", "Add the characters", oldHero, oldVillain)
	revision := alice.GetRevision("HEAD")
	alice.runCausal("lock", "Hero", "Villain")
	alice.RunGit("mv", "Hero", "CH_Hero")
	alice.RunGit("mv", "Villain", "CH_Villain")
	alice.WriteFile(hero, "hero v1")
	alice.WriteFile(villain, "villain v1")
	alice.runCausal("submit", "-m", "Rename the characters")

	require.Contains(t, alice.expectRefusal(exitRefused, "restore", "--overwrite", revision, oldVillain), "--to "+villain)
	cures := listCures(alice.expectRefusal(exitRefused, "restore", "--overwrite", revision, villain))
	require.Contains(t, cures, "git causal restore "+revision+" "+oldVillain+" --to "+villain)
	alice.expectRefusal(exitRefused, "restore", "--overwrite", revision, villain, "--to", villain)
	alice.expectChanges()

	alice.runCure(alice.expectRefusal(exitRefused, "restore", revision, oldVillain, "--to", villain))
	alice.runCausal("submit", "-m", "Restore the villain")
	studio.expectPushed("main", villain, "villain v0")
	studio.expectPushed("main", hero, "hero v1")
}

func TestDocumentedRecoveryOfVoidedWorkAsksBeforeItReplacesALaterEdit(t *testing.T) {
	studio := newStudio(t)
	document, err := os.ReadFile("../../docs/locking.md")
	require.NoError(t, err)
	match := regexp.MustCompile(`(?s)recover voided work.*?\n +(git [^\n]+)`).FindSubmatch(document)
	require.NotNil(t, match)
	alice := studio.startBranch("alice", "props", "main")
	revision := alice.edit(harbor, "alice's harbor")
	alice.runCausal("retract", "--branch", "props", "--reason", "Hotfix")
	bob := studio.joinWithCloneOptions("bob", "--single-branch")
	bob.edit(harbor, "bob's harbor")

	refusal, err := bob.TryRun("sh", "-c", strings.NewReplacer("PATH", harbor, "ID", revision[:12]).Replace(string(match[1])))
	require.Error(t, err)
	bob.expectFile(harbor, "bob's harbor")
	bob.runCure(refusal)
	bob.expectFile(harbor, "alice's harbor")
}
