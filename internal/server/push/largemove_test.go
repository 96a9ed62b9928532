package push_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/testcluster"
)

// BenchmarkLargeMove times each request that involves one commit which moves a whole directory.
func BenchmarkLargeMove(b *testing.B) {
	for _, fileCount := range []int{20_000, 200_000} {
		b.Run(fmt.Sprint(fileCount), func(b *testing.B) {
			for b.Loop() {
				runLargeMove(b, fileCount)
			}
		})
	}
}

func runLargeMove(b *testing.B, fileCount int) {
	repository := testcluster.Start(b, testcluster.Options{}).NewRepository()
	clone, alice := repository.Clone("alice", "a"), repository.NewClient("alice", "a")
	var stream strings.Builder
	addCommit := func(branch, commands string) {
		fmt.Fprintf(&stream, "commit refs/heads/%s\ncommitter a <a@example.com> 0 +0000\ndata %d\n%[1]s\n%[3]s",
			branch, len(branch), commands)
	}
	addCommit("main", "M 644 inline .gitattributes\ndata 16\n*.umap lockable\n")
	paths := make([]string, fileCount)
	for index := range paths {
		paths[index] = fmt.Sprintf("Old/%d/%d.umap", index/200, index)
		fmt.Fprintf(&stream, "M 644 inline %s\ndata 8\n%08d\n", paths[index], index)
	}
	addCommit("move", "from refs/heads/main\nR Old New\n")
	addCommit("squash", "from refs/heads/main\nR Old New\n")
	addCommit("half", "from refs/heads/main\nD Old\n")
	command := clone.NewCommand(b.Context(), "git", "fast-import", "--quiet")
	command.Stdin = strings.NewReader(stream.String())
	require.NoError(b, command.Run())
	push := []string{"push", "--no-verify", "origin"}
	clone.RunGit(append(push, "main")...)
	_, err := alice.Lock(b.Context(), api.LockRequest{Branch: "main", Paths: paths})
	require.NoError(b, err)

	measure := func(unit string, request func()) {
		start := time.Now()
		request()
		b.ReportMetric(time.Since(start).Seconds(), unit)
	}
	measure("s/move", func() { clone.RunGit(append(push, "move", "--push-option=unlock")...) })
	for _, unit := range []string{"s/first-refused-lock", "s/refused-lock"} {
		measure(unit, func() {
			_, err := alice.Lock(b.Context(), api.LockRequest{Branch: "main", Paths: paths[:1]})
			require.ErrorContains(b, err, "New/0/0.umap")
		})
	}
	measure("s/plan", func() {
		reply, _, err := alice.PlanCarry(b.Context(), api.CarryRequest{Branch: "main", Paths: paths[:1]})
		require.NoError(b, err)
		require.GreaterOrEqual(b, len(reply.Files), 2)
	})
	measure("s/refused-half", func() { clone.RunExpectingFailure("was moved to", "git", append(push, "half")...) })
	measure("s/squash", func() { clone.RunGit(append(push, "squash")...) })
	measure("s/fast-forward", func() { clone.RunGit(append(push, "move:main")...) })
}
