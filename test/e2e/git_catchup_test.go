package e2e_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryKindOfCloneCatchesUpOnMergedHistory(t *testing.T) {
	fixture := newHTTPFixture(t)
	writer, random := fixture.Clone("alice", "a"), rand.New(rand.NewPCG(7, 0))
	pushHistory(writer, 4)
	kinds := []struct{ cloneFlag, fetchFlag string }{
		{"--no-tags", "--quiet"}, {"--filter=blob:none", "--quiet"},
		{"--depth=2", "--quiet"}, {"--depth=1", "--depth=1"},
	}
	// Protocol 0 is always answered by git upload-pack, and gives the expected result.
	var checks []func()
	for _, kind := range kinds {
		clone := fixture.Clone("bob", "b", "--config=protocol.version=2", "--no-checkout", kind.cloneFlag)
		reference := fixture.Clone("bob", "c", "--config=protocol.version=0", "--no-checkout", kind.cloneFlag)
		checks = append(checks, func() {
			clone.RunGit("fetch", kind.fetchFlag)
			reference.RunGit("fetch", kind.fetchFlag)
			require.Equal(t, writer.GetRevision("main"), clone.GetRevision("origin/main"), kind)
			listing := []string{"rev-list", "--objects", "--missing=print", "origin/main"}
			require.Equal(t, reference.RunGit(listing...), clone.RunGit(listing...), kind)
			require.Empty(t, clone.RunGit("fsck", "--strict", "--full", "--no-dangling"), kind)
		})
	}
	for round := range 4 {
		// Some branches fork below the boundary of the shallow clones.
		writer.RunGit("switch", "--detach", fmt.Sprint("main~", random.IntN(4)))
		writer.CommitFile(fmt.Sprintf("Source/%d/side.txt", round), fmt.Sprintln(random.Int()))
		side := writer.GetRevision("HEAD")
		writer.RunGit("switch", "main")
		writer.CommitFile("Source/main.txt", fmt.Sprintln(random.IntN(2), round))
		writer.RunGit("revert", "--no-edit", "HEAD")
		writer.RunGit("merge", "--no-ff", "--no-edit", side)
		writer.RunGit("push", "origin", "main")
		for _, check := range checks {
			check()
		}
	}
	checks[len(checks)-1]() // A fetch of depth 1 also asks for a tip that the clone has.
}
