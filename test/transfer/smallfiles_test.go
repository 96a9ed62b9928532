package transfer_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/testing/testcluster"
)

// BenchmarkPushSmallFiles times one "git push" of 10,000 new LFS files of 2 KiB, with stock git-lfs over long links.
func BenchmarkPushSmallFiles(b *testing.B) {
	const fileCount = 10_000
	roundTrips, err := devcluster.ParseRoundTrips("a-b=66ms,a-c=81ms,b-c=140ms")
	require.NoError(b, err)
	repository := testcluster.Start(b, testcluster.Options{RoundTrips: roundTrips}).NewRepository()
	repository.Seed(nil)
	alice := repository.Clone("alice", "b")
	for round := 0; b.Loop(); round++ {
		b.StopTimer()
		for index := range fileCount {
			path := fmt.Sprintf("%d/%d/%d.uasset", round, index%100, index)
			alice.WriteFile(path, path+strings.Repeat(".", 2<<10))
		}
		alice.RunGit("add", "--all")
		alice.RunGit("commit", "--quiet", "--message", "Add many files")
		b.StartTimer()
		alice.RunGit("push", "--quiet")
	}
}
