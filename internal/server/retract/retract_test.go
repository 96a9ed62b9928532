package retract_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/testing/testcluster"
)

// The retract reads for longer than a push takes, so that the push commits inside it in most rounds.
func TestOfARetractAndAConcurrentLandingOnlyOneSucceeds(t *testing.T) {
	t.Parallel()
	const fileCount = 2000
	repository, _ := repotest.SeedRepository(testcluster.GetShared(t))
	alice, admin := repository.Clone("alice", "a"), repository.NewClient("admin", "b")
	for round := range 4 {
		var stream strings.Builder
		tip, branch := alice.GetRevision("origin/main"), fmt.Sprint("props", round)
		for commit, count := range []int{1, fileCount} {
			fmt.Fprintf(&stream, "commit refs/heads/%s\ncommitter A <a@example.com> 1 +0000\ndata 0\n", branch)
			if commit == 0 {
				fmt.Fprintf(&stream, "from %s\n", tip)
			}
			for index := range count {
				fmt.Fprintf(&stream, "M 100644 inline %s/%d-%d.bin\ndata 6\n\x00%05d\n", branch, commit, index, index)
			}
		}
		alice.WriteFile(".git/stream", stream.String())
		alice.Run("sh", "-c", "git fast-import --quiet < .git/stream")
		alice.RunGit("push", "--no-verify", "origin", branch)

		pushResult := make(chan error)
		go func() {
			_, err := alice.TryRun("git", "push", "--no-verify", "origin", branch+"~:refs/heads/main")
			pushResult <- err
		}()
		report, err := admin.RetractUnlanded(t.Context(), api.RetractUnlandedRequest{Branch: branch, Reason: "cut"})
		isLanded := <-pushResult == nil

		require.NoError(t, err)
		isVoided := len(report.Voided) == 2
		require.NotEqual(t, isLanded, isVoided, "round %d: the first commit must be either landed or void", round)
		t.Logf("round %d: landed=%t", round, isLanded)
	}
}

func TestRepeatedRetractThatFoundNothingVoidsNoLaterEdit(t *testing.T) {
	t.Parallel()
	repository, _ := repotest.SeedRepository(testcluster.GetShared(t))
	clone, alice := repository.Clone("alice", "a"), repository.NewClient("alice", "b")
	ctx, request := client.WithRequestID(t.Context(), repository.Name), api.RetractUnlandedRequest{Branch: "props"}
	_, err := alice.RetractUnlanded(ctx, request)
	require.NoError(t, err)
	clone.CommitFile("Props/New.uasset", "new")
	clone.RunGit("push", "origin", "HEAD:refs/heads/props")

	report, err := alice.RetractUnlanded(ctx, request)

	require.NoError(t, err)
	require.Empty(t, report.Voided)
	report, err = alice.RetractUnlanded(t.Context(), request)
	require.NoError(t, err)
	require.Len(t, report.Voided, 1)
}
