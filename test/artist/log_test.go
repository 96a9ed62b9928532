package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestLogCreditsImportedEditsToTheirAuthors(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	testcluster.BuildProgram(t, "git-causal")
	studio := &studio{Repository: cluster.NewRepository(), t: t, cluster: cluster}
	source := cluster.NewUserShell("admin")
	commitAs := func(author, message string) {
		source.RunGit("add", "--all")
		source.RunGit("commit", "--author="+author, "--date=2015-06-01T12:00:00Z", "--message="+message)
	}
	source.RunGit("init")
	source.CommitFile(".gitattributes", testcluster.Attributes)
	source.WriteFile("Old/Port.umap", "harbor v0")
	source.WriteFile(docks, "docks v0")
	source.WriteFile(crate, "crate v0")
	commitAs("Dana Founder <dana@old.example>", "Block out the port")
	source.RunGit("mv", "Old/Port.umap", harbor)
	commitAs("Eli Mover <eli@old.example>", "Rename the port")
	source.RunGit("switch", "--create", "props")
	source.WriteFile(docks, "docks v1")
	commitAs("Bob Builder <Bob@old.example>", "Build the docks")
	source.WriteFile(crate, "crate v1")
	commitAs("Dana Founder <dana@old.example>", "Dent the crate")
	source.RunGit("switch", "main")
	source.Run("env", "CAUSAL_SERVER="+cluster.GetReplica("a").URL, "CAUSAL_TOKEN="+cluster.Tokens["admin"],
		"causald", "import", studio.Name, ".")

	bob := studio.joinWithClone("bob", "a")
	require.Regexp(t, `latest +revision \w+ by Eli Mover, .*: Rename the port\n`+
		` +revision \w+ by Dana Founder, .*, as Old/Port.umap: Block out the port$`, bob.runCausal("log", harbor))
	require.Regexp(t, `latest +revision \w+ by bob on branch props, .*(years|long while) ago\n.* by Dana Founder`, bob.runCausal("log", docks))
	require.Contains(t, bob.expectRefusal(exitBehind, "lock", crate), "by <dana@old.example> on branch props")

	bob.runCausal("retract", docks)
	studio.join("admin", "a").runCure(bob.expectRefusal(exitDenied, "retract", crate))
	bob.runCausal("lock", docks, crate)
}

func TestLogFollowsAMove(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "a")
	const port = "Maps/Port.umap"
	alice.edit(harbor, "harbor v1")
	bob.runCausal("lock", "--sync", harbor)
	bob.RunGit("mv", harbor, port)
	bob.runCausal("submit", "-m", "Rename the harbor")
	bob.edit(port, "harbor v2")

	lines := strings.Split(alice.runCausal("log", port), "\n")
	require.Len(t, lines, 5, lines)
	require.Contains(t, lines[2], "by bob")
	require.Regexp(t, "by alice, .*, as "+harbor+": Edit", lines[3])
	require.Contains(t, alice.runCausal("log", harbor), "(moved to "+port+")")
}
