package artist_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// libgit2Script prints what an editor shows when it opens a project: the changed files, and the last commit's diff.
const libgit2Script = `import pygit2
repository = pygit2.Repository(".")
print("changed:", sorted(repository.status()))
print(repository.diff("HEAD^", "HEAD").patch)`

func findPygit2(t *testing.T) string {
	return testcluster.RequireProgram(t, "python-pygit2",
		"micromamba create --prefix PREFIX --channel conda-forge pygit2, and a link of that name to PREFIX/bin/python")
}

// runLibgit2 runs libgit2Script. libgit2 hashes a file that is as new as the index, and has no LFS filter. So in any
// clone it would list an asset that was written in the index's clock tick, unless the index gets a later time.
func (a artist) runLibgit2(python string) string {
	require.NoError(a.t, os.Chtimes(a.GetPath(".git/index"), time.Time{}, time.Now()))
	return a.Run(python, "-c", libgit2Script)
}

func TestLibgit2ShowsTheStatusAndTheLastDiffOfAWholeClone(t *testing.T) {
	studio, python := newStudio(t), findPygit2(t)
	bob := studio.join("bob", "a")
	pushNotes := func(versions ...string) {
		for _, version := range versions {
			bob.CommitFile(notes, version+"\n")
		}
		bob.RunGit("push")
	}
	pushNotes("first", "second")
	alice := studio.joinWithClone("alice", "a")
	testcluster.RequireContainsAll(t, alice.runLibgit2(python), "changed: []", "-first\n+second")

	pushNotes("third", "fourth")
	alice.RunGit("pull")
	alice.runCausal("lock", harbor)
	alice.WriteFile(harbor, "harbor v1, longer")
	testcluster.RequireContainsAll(t, alice.runLibgit2(python), "changed: ['"+harbor+"']", "-third\n+fourth")
}

// libgit2 has no sparse checkout. With a full index it would list every omitted file as deleted, ready to be committed.
func TestLibgit2OpensASparseCloneOnlyOnceItIsWhole(t *testing.T) {
	studio, python := newStudio(t), findPygit2(t)
	studio.join("bob", "a").edit(crate, "crate v1")
	alice := artist{studio.cluster.NewUserShell("alice"), t}
	alice.runCausal("clone", studio.GetURL("a"), "game", "--dir", "Maps")
	alice = alice.enter("game")
	output, err := alice.TryRun(python, "-c", libgit2Script)
	require.Error(t, err)
	require.NotContains(t, output, crate)

	alice.RunGit("sparse-checkout", "disable")
	alice.runCausal("download")
	testcluster.RequireContainsAll(t, alice.runLibgit2(python), "changed: []", "+++ b/"+crate)
}
