package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const rescuedDestination = "Props/Box.uasset"

func TestRescueKeepsTogetherAMoveThatNoSingleCommitHas(t *testing.T) {
	t.Parallel()
	const commitDelete, commitCreate = "git commit --all -m Delete", "git add " + rescuedDestination + " && git commit -m Create"
	for name, script := range map[string]string{
		"untracked destination": commitDelete,
		"uncommitted delete":    commitCreate,
		"delete then create":    commitDelete + " && " + commitCreate,
		"create then delete":    commitCreate + " && " + commitDelete,
	} {
		for role, argument := range map[string]string{"source": crate, "destination": rescuedDestination} {
			t.Run(name+"/"+role, func(t *testing.T) {
				bob := newStudio(t).join("bob", "b")
				bob.runCausal("lock", crate)
				bob.CommitFile(notes, "new\n")
				bob.Run("sh", "-c", "mv "+crate+" "+rescuedDestination+" && "+script)

				output := bob.runCausal("rescue", argument)

				bob.expectChanges()
				require.Equal(t, notes, bob.RunGit("diff", "--name-only", "origin/main"))
				require.Contains(t, output, crate+"\n  your version:")
				require.Contains(t, output, rescuedDestination+"\n  your version:")
			})
		}
	}
}

func TestRescueOfAMoveOntoARetractedDeleteRestoresTheSource(t *testing.T) {
	const source = "Sets/Crate.uasset"
	bob := newStudio(t).join("bob", "b")
	bob.RunGit("switch", "--create", "props")
	bob.runCausal("lock", crate)
	bob.RunGit("mv", crate, rescuedDestination)
	bob.runCausal("submit", "-m", "Move the crate")
	bob.runCausal("retract", crate)
	bob.RunGit("switch", "main")
	bob.CommitFile(source, "other crate v0")
	bob.runCausal("submit")
	bob.RunGit("switch", "props")
	bob.RunGit("merge", "--no-edit", "main")
	bob.RunGit("mv", source, crate)
	bob.CommitFile(crate, "other crate v1")

	bob.runCausal("rescue", crate)

	bob.expectFile(source, "other crate v0")
}

func TestRescueOfAnUncommittedMoveKeepsTheCommitsBeforeIt(t *testing.T) {
	bob := newStudio(t).join("bob", "b")
	bob.runCausal("lock", crate, harbor)
	bob.RunGit("mv", crate, rescuedDestination)
	bob.CommitFile(harbor, "harbor v1")
	expectedHead := bob.GetRevision("HEAD")
	bob.RunGit("mv", rescuedDestination, "Maps/Box.uasset")
	bob.RunGit("mv", harbor, "Props/Harbor.umap")

	bob.runCausal("rescue", "Maps/Box.uasset", "Props/Harbor.umap")

	bob.expectChanges()
	require.Equal(t, expectedHead, bob.GetRevision("HEAD"))
}
