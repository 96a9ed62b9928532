package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatusOfADirectoryMovePrintsOneCommand(t *testing.T) {
	alice := newStudio(t).startBranch("alice", "props", "main")
	alice.RunGit("mv", "Maps", "Levels")

	status := alice.runCausal("status")

	require.Equal(t, []string{"git causal lock " + docks + " " + harbor}, listCures(status))
	alice.runCure(status)
	alice.runCausal("submit", "-m", "Move the maps")
	alice.RunGit("switch", "main")
	alice.RunGit("merge", "--squash", "props")
	require.Equal(t, []string{"git causal lock --sync Levels/Docks.umap Levels/Harbor.umap"},
		listCures(alice.runCausal("status")))
}

func TestStatusAdvisesAnOverwriteOnlyForAChosenDiscard(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.runCausal("scope", "create", "release")
	alice.edit(harbor, "harbor v1")
	alice.RunGit("switch", "release")
	alice.edit(harbor, "a fix")
	alice.RunGit("switch", "main")
	alice.runCausal("lock", harbor)
	alice.RunGit("merge", "--strategy=ours", "--no-commit", "release")
	alice.RunGit("checkout", "release", "--", harbor)
	alice.RunGit("commit", "--no-edit")
	require.Equal(t, []string{"git causal merge"}, listCures(alice.runCausal("status")))
	alice.RunGit("reset", "--hard", "HEAD~1")

	alice.runCausal("merge", "release", "--theirs", harbor)

	status := alice.runCausal("status")
	require.Equal(t, []string{"git causal submit --overwrite"}, listCures(status))
	alice.runCure(status)
	studio.expectPushed("main", harbor, "a fix")
}
